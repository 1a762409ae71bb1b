package gavel

// Two rules keep a transaction with branches whole. No branch commits before the first has, so the first database knows
// the outcome even if the cluster is lost. And a branch that has been submitted is rolled back only on the cluster's
// word that it never commits. Whatever is left undone, the adapters finish.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	firstAttemptBackoff   = 4 * time.Millisecond
	longestAttemptBackoff = 200 * time.Millisecond
	// How long ending a branch may take, even once the caller's context has ended.
	endingTimeout = 5 * time.Second
)

// RunOptions are those of [Client.RunTransaction], and mean what they do in a [TransactionSpec].
type RunOptions struct {
	Key         any
	Traceparent string
}

// RunTransaction calls the function, and commits all or none of the SQL that it runs on the connections that it joins.
//
// The function is not called for a key that has an outcome. It is called again after a serialization failure, a
// deadlock or a lock timeout, or if the attempt was given up for lost. If it returns any other error, all is rolled
// back and the key is still free. After [OutcomeUnknown], call this again with the same key.
func (c *Client) RunTransaction(ctx context.Context, options RunOptions, function func(*Tx) error) (*Transaction, error) {
	key, err := givenKey(options.Key)
	if err != nil {
		return nil, &Error{Code: Invalid, Detail: err.Error()}
	}
	// The default deadline is for each call to the cluster, and for beginning attempts. A function may take longer.
	repeats, cancel := withDeadline(ctx)
	defer cancel()
	if earlier, err := c.outcomeOnRecord(ctx, key); earlier != nil || err != nil {
		return earlier, err
	}
	// Any call brings the gateway's greeting, which names the cluster, even one that the token does not allow.
	if !c.isGreeted() {
		if _, err := c.Transaction(ctx, NewKey()); !c.isGreeted() {
			return nil, err
		}
	}

	for backoff := firstAttemptBackoff; ; backoff = min(2*backoff, longestAttemptBackoff) {
		a := attempt{client: c, tx: &Tx{spec: TransactionSpec{Key: options.Key, Traceparent: options.Traceparent}}}
		outcome, failure := a.run(ctx, function)
		if failure == nil || a.mayCommit {
			return outcome, failure
		}
		// Some of this attempt may have committed, which no later outcome must hide.
		if a.tx.has(broken) {
			if sqlState(failure) == noSuchCursor {
				return nil, failure
			}
			return nil, &Error{Code: Invalid, Detail: fmt.Sprintf("%s. It failed with: %v", endedEarly, failure), cause: failure}
		}
		// Another attempt's commit may be the very reason for the failure, as when both insert one row.
		earlier, err := c.outcomeOnRecord(ctx, key)
		if earlier != nil && a.tx.has(unproven) {
			detail := "this attempt has lost a connection, and another has an outcome; call again to read it"
			return nil, &Error{Code: OutcomeUnknown, Detail: detail, Key: key, cause: failure}
		} else if earlier != nil {
			return earlier, nil
		} else if err != nil {
			detail := fmt.Sprintf("this attempt failed with %v, and reading its key with %v", failure, err)
			return nil, &Error{Code: OutcomeUnknown, Detail: detail, Key: key, cause: ctx.Err()}
		}
		if a.isDoomed {
			detail := "its branches were prepared for too long, and have been rolled back; try again"
			failure = &Error{Code: Conflict, Detail: detail, Key: key}
		} else if !a.tx.mayBeRepeated(failure) {
			return nil, failure
		}
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-repeats.Done():
			return nil, failure
		}
		a.tx.completing.Withdraw()
	}
}

func (c *Client) isGreeted() bool {
	cluster, _, lineage := c.link.Greeting()
	return cluster != "" && lineage != 0
}

// outcomeOnRecord returns nothing if the key is free, or was left out.
func (c *Client) outcomeOnRecord(ctx context.Context, key string) (*Transaction, error) {
	if key == "" {
		return nil, nil
	}
	found, err := c.WaitForTransaction(ctx, key, TransactionApplied)
	if errors.Is(err, NotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	found.Duplicate = true
	return onceVisible(found)
}

// Until a branch has committed, a restore could still take the cluster's answer back.
func onceVisible(t *Transaction) (*Transaction, error) {
	if t.State == Aborted || t.Applied || len(t.WrittenOff) > 0 {
		return t, nil
	}
	detail := fmt.Sprintf("it is %s, but not yet applied on every shard; try again with the same key", t.State)
	return nil, &Error{Code: OutcomeUnknown, Detail: detail, Key: t.Key}
}

type attempt struct {
	client *Client
	tx     *Tx
	// It has been sent, and not refused.
	mayCommit bool
	isDoomed  bool
}

func (a *attempt) run(ctx context.Context, function func(*Tx) error) (*Transaction, error) {
	tx := a.tx
	tx.cluster, tx.identity, _ = a.client.link.Greeting()
	tx.lineage = func() uint64 {
		_, _, lineage := a.client.link.Greeting()
		return lineage
	}
	defer a.leave(ctx)
	if err := function(tx); err != nil {
		return nil, err
	}
	if tx.close(); tx.mistake != "" {
		return nil, &Error{Code: Invalid, Detail: tx.mistake}
	}
	ctx, cancel := withDeadline(ctx)
	defer cancel()

	for _, b := range tx.branches {
		tx.spec.Parts = append(tx.spec.Parts, Part{b.shard, []byte{}})
	}
	if len(tx.branches) > 0 {
		tx.nameFor(tx.branches[0])
	} else {
		tx.name = "" // A join that failed may have made one.
	}
	if err := onEach(tx.branches, func(place int, b *branch) error { return tx.prepare(ctx, place, b) }); err != nil {
		return nil, err
	}

	a.mayCommit = true
	outcome, err := a.submit(ctx, TransactionDecided)
	if err != nil {
		// An adapter has taken the branches for orphans. That leaves the key free.
		a.isDoomed = errors.Is(err, AttemptSuperseded) && !tx.completing.IsBarred()
		a.mayCommit = !errors.Is(err, ErrRefused)
		return nil, err
	}
	if outcome.State == Aborted {
		// No outcome for a handler to overlook: if its worker got the job back, a return would count as success.
		a.mayCommit = false
		return nil, &Error{Code: AttemptSuperseded, Detail: "nothing was committed: " + outcome.Reason(), Key: outcome.Key}
	}
	if len(tx.branches) == 0 {
		return outcome, nil
	} else if outcome.State != Committed || outcome.Applied {
		return onceVisible(outcome)
	}
	return a.commit(ctx, outcome)
}

func (a *attempt) submit(ctx context.Context, until TransactionWait) (*Transaction, error) {
	return callOne(ctx, a.client, transactionIn, submitBranches(a.tx.spec, a.tx.name, until))
}

func (a *attempt) commit(ctx context.Context, outcome *Transaction) (*Transaction, error) {
	ending, cancel := forEnding(ctx)
	defer cancel()
	commit := func(_ int, b *branch) error { return b.end(ending, "COMMIT") }
	firstErr := commit(0, a.tx.branches[0])
	if firstErr == nil && onEach(a.tx.branches[1:], commit) == nil {
		outcome.Applied = true
		return outcome, nil
	}

	// The same request again, since a read could find another attempt under the key after a restore.
	a.tx.spec.Key = outcome.Key
	later, err := a.submit(ctx, TransactionApplied)
	outcome.Applied = err == nil && later.Applied && later.State == Committed
	if firstErr == nil {
		return outcome, nil
	}
	return onceVisible(outcome)
}

// leave ends the attempt, also after a panic.
func (a *attempt) leave(ctx context.Context) {
	a.tx.close()
	ending, cancel := forEnding(ctx)
	defer cancel()
	for place, b := range a.tx.branches {
		// Only one party can end the first. If that was not this one, the rest are left to follow it.
		if a.mayCommit || (b.end(ending, "ROLLBACK") != nil && place == 0 && b.isPrepared && !a.isDoomed) {
			break
		}
	}
	for _, b := range a.tx.branches {
		b.leave(ending)
	}
}

func forEnding(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), endingTimeout)
}

// onEach takes a step on all the branches at once, and returns the error of the earliest that has one.
func onEach(branches []*branch, step func(place int, b *branch) error) error {
	if len(branches) == 0 {
		return nil
	}
	errs := make([]error, len(branches))
	var others sync.WaitGroup
	for place := 1; place < len(branches); place++ {
		others.Go(func() { errs[place] = step(place, branches[place]) })
	}
	errs[0] = step(0, branches[0])
	others.Wait()
	return cmp.Or(errs...)
}
