package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
	"gavel.example/gavel.git/sdk/go/internal/link"
	"gavel.example/gavel.git/sdk/go/internal/payload"
)

const (
	forEver = 10 * 365 * 24 * time.Hour
	// How long each call lasts if the handler's context has no deadline. A shard that has never joined gets only one.
	round          = time.Minute
	firstBackoff   = 20 * time.Millisecond
	longestBackoff = time.Second
)

// Finish submits a transaction that ends the job with this result if it commits, which it can do only while this
// attempt is the current one. So its parts take effect once, however many attempts the job has.
//
// It returns nil only if the transaction committed, and what the handler returns is then ignored. Otherwise the attempt
// has failed. Return the error, which is [Permanent] if the transaction can never work.
//
// It is sent again for as long as the attempt stands and ctx lasts, and the job's timeout does not interrupt it.
// A shard that has never joined is waited for only for a minute, or until ctx's deadline if it has one.
// Leave the transaction's key out: each attempt needs its own, and another after an abort that is Retryable.
// Its Traceparent defaults to the attempt's.
func (a *Attempt) Finish(ctx context.Context, result any, spec gavel.TransactionSpec) error {
	if a.client == nil {
		a.finished = &recordedFinish{result, spec}
		return nil
	}
	if spec.Key == "" {
		// The attempt's token keeps it from having a second effect, so this is no reason to fail the job.
		spec.Key = nil
	}
	spec.Completes = &gavel.Completion{JobKey: a.Key, Token: a.Token, Result: payload.EncodeResult(result)}
	spec.Traceparent = cmp.Or(spec.Traceparent, a.Traceparent)

	a.clock.beginFinish()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(a.stands, cancel)()
	err := complete(ctx, a.client(), spec)
	if err != nil {
		a.clock.failFinish()
	}
	return err
}

type recordedFinish struct {
	result any
	spec   gavel.TransactionSpec
}

// Finished is for tests. In an Attempt that no worker made, [Attempt.Finish] sends nothing and returns nil, and this
// returns what it was given.
func (a *Attempt) Finished() (result any, spec gavel.TransactionSpec, ok bool) {
	if a.finished == nil {
		return nil, spec, false
	}
	return a.finished.result, a.finished.spec, true
}

// complete sends a transaction until it commits, another try would be in vain, or the context ends.
func complete(ctx context.Context, client *gavel.Client, spec gavel.TransactionSpec) error {
	mayChangeKey := spec.Key == nil
	// Whether a copy under the present key may yet commit.
	inDoubt := false
	for backoff := firstBackoff; ; backoff = min(2*backoff, longestBackoff) {
		outcome, err := transact(ctx, client, spec)
		var mayPass bool
		if failure, ok := errors.AsType[*gavel.Error](err); ok {
			spec.Key = failure.Key
			inDoubt = inDoubt || failure.Code == gavel.OutcomeUnknown
			mayPass = isPassing(failure)
		} else if outcome.State == gavel.Committed {
			return nil
		} else {
			err = fmt.Errorf("transaction %s has not committed: %s", outcome.Key, outcome.Reason())
			inDoubt = outcome.State == gavel.Pending
			mayPass = inDoubt || (outcome.Retryable && mayChangeKey)
			if spec.Key = nil; inDoubt {
				spec.Key = outcome.Key
			}
		}

		if !mayPass || !pause(ctx, backoff) {
			return classify(err, inDoubt)
		}
	}
}

func transact(ctx context.Context, client *gavel.Client, spec gavel.TransactionSpec) (*gavel.Transaction, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, round)
		defer cancel()
	}
	return client.Transact(ctx, spec)
}

// isPassing reports whether a failure is worth waiting out. The name of a shard that has never joined may be a mistake.
func isPassing(failure *gavel.Error) bool {
	switch failure.Code {
	case gavel.ShardUnavailable:
		return !strings.Contains(failure.Detail, `" has not joined`)
	case gavel.NoQuorum, gavel.Recovering, gavel.Overloaded, gavel.Conflict, gavel.OutcomeUnknown:
		return true
	}
	return false
}

// pause waits for about this long, and reports whether the context has lasted.
func pause(ctx context.Context, about time.Duration) bool {
	select {
	case <-time.After(about/2 + rand.N(about)):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// classify marks the error of a Finish with what it means for the job.
func classify(err error, inDoubt bool) error {
	isHopeless := errors.Is(err, gavel.Invalid) || errors.Is(err, gavel.TooLarge) || errors.Is(err, gavel.KeyReused)
	switch {
	case inDoubt:
		return marked{err, unknown}
	case isHopeless && !errors.Is(err, link.ErrRefused):
		return Permanent(err)
	}
	return err
}
