// Package worker runs jobs. Give a [Worker] a handler for each queue with [Handle], and then [Worker.Run] it.
package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
	"gavel.example/gavel.git/sdk/go/internal/link"
	"gavel.example/gavel.git/sdk/go/internal/payload"
)

// A Worker takes jobs from a cluster, and keeps its lease while it runs them. The zero value is ready for handlers.
type Worker struct {
	gavel.Options
	// Name defaults to a random one. A worker that restarts under the same name gives up its old jobs at once,
	// without waiting for the lease to run out.
	Name string
	// Slots is how many jobs to run at once. The default is 1.
	Slots uint32
	// Grace is how long a shutdown may wait for jobs before it cancels them, and hands them back at no cost to their
	// attempts. The default is no limit.
	Grace time.Duration

	handlers map[string]handler
}

type handler func(context.Context, *Attempt, []byte) ([]byte, error)

// Handle makes the worker serve a queue. The job's payload is decoded from JSON, and its result encoded as JSON,
// unless their type is []byte.
//
// An error or a panic fails the attempt, and the job is tried again unless the error is [Permanent].
// See also [Snooze]. If a result is too large or cannot be encoded, the job succeeds with a note in its place.
// The context is cancelled if the job is cancelled, times out, or goes to another worker because the lease was lost.
func Handle[Payload, Result any](w *Worker, queue string, handle func(context.Context, *Attempt, Payload) (Result, error)) {
	if w.handlers[queue] != nil {
		panic(fmt.Sprintf("gavel: queue %q has a handler already", queue))
	}
	if w.handlers == nil {
		w.handlers = map[string]handler{}
	}
	w.handlers[queue] = func(ctx context.Context, attempt *Attempt, data []byte) ([]byte, error) {
		decoded, err := payload.Decode[Payload](data)
		if err != nil {
			return nil, Permanent(fmt.Errorf("the payload is not what the handler takes: %w", err))
		}
		result, err := handle(ctx, attempt, decoded)
		if err != nil {
			return nil, err
		}
		return encodeResult(result), nil
	}
}

// Run runs jobs until the context ends. It then takes no more, finishes and reports those it has, and returns nil.
// If it cannot go on, as after [gavel.ErrReplaced], it cancels them instead. No handler is running when it returns.
func (w *Worker) Run(ctx context.Context) error {
	if len(w.handlers) == 0 {
		return errors.New("gavel: the worker has no handlers; add one with worker.Handle")
	}
	l, err := link.ForParticipant(link.Options(w.Options))
	if err != nil {
		return err
	}
	// Most workers never finish a job with a transaction, and so need no client.
	var opened *gavel.Client
	client := sync.OnceValue(func() *gavel.Client {
		opened = link.NewClient(l.ForOwnCalls()).(*gavel.Client)
		return opened
	})
	err = newShift(w, l, client).run(ctx)
	if opened != nil {
		opened.Close()
	}
	return err
}

// An Attempt is one try at a job.
type Attempt struct {
	// Key is the job's idempotency key, the same for every attempt, and for a person's retry of the job.
	Key   string
	Queue string
	// Number is 1 for the first attempt.
	Number uint32
	// Token is higher than that of every earlier attempt. A system that refuses lower ones is safe from a paused worker.
	Token uint64
	// Epoch is that of the message that brought the attempt.
	Epoch uint64
	// Traceparent is the W3C traceparent that the job was submitted with, or else empty.
	Traceparent string

	client func() *gavel.Client
}

// Finish submits a transaction that ends the job with this result if it commits, which it can do only while this
// attempt is the current one. So its parts take effect once, however many attempts the job has.
//
// It returns nil only if the transaction committed, and what the handler returns is then ignored. Otherwise return the
// error, which is [Permanent] if the transaction can never work.
// Leave the transaction's key out: each attempt needs its own. Its Traceparent defaults to the attempt's.
func (a *Attempt) Finish(ctx context.Context, result any, spec gavel.TransactionSpec) error {
	if spec.Key == "" {
		// The attempt's token keeps it from having a second effect, so this is no reason to fail the job.
		spec.Key = nil
	}
	spec.Completes = &gavel.Completion{JobKey: a.Key, Token: a.Token, Result: encodeResult(result)}
	spec.Traceparent = cmp.Or(spec.Traceparent, a.Traceparent)
	outcome, err := a.client().Transact(ctx, spec)
	switch {
	case errors.Is(err, link.ErrRefused):
		return err
	case errors.Is(err, gavel.Invalid), errors.Is(err, gavel.TooLarge), errors.Is(err, gavel.KeyReused):
		return Permanent(err)
	case errors.Is(err, gavel.OutcomeUnknown):
		return marked{err, unknown}
	case err != nil || outcome.State == gavel.Committed:
		return err
	}
	err = fmt.Errorf("transaction %s has not committed: %s", outcome.Key, outcome.Reason())
	if outcome.State == gavel.Pending {
		return marked{err, unknown}
	}
	return err
}
