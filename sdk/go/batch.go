package gavel

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
)

const (
	// Enough calls to keep a cluster busy, and too few for a gateway to take one batch for an overload.
	windowPlaces = 4096
	// A large call takes a place in the window for each so many of its bytes.
	bytesPerPlace = 1024
	// How many reads wait for workers at once, which is within what a replica lets wait. The rest take their turns.
	mostWaitingReads = 12 * windowPlaces
)

// A BatchError says which calls of a batch failed. The others have succeeded, so it matches no [Code].
type BatchError struct {
	// Failed has their errors, by their places in the batch.
	Failed map[int]*Error
}

func (e *BatchError) Error() string {
	first := slices.Min(slices.Collect(maps.Keys(e.Failed)))
	return fmt.Sprintf("%v, in call %d of a batch of which %d failed", e.Failed[first], first, len(e.Failed))
}

// SubmitJobs submits many jobs at once, with one deadline. They are independent: each has its own key, retries and
// result, as with [Client.SubmitJob]. For all or nothing, put them in one transaction.
//
// It returns the jobs in the order of their specs. Those that failed are nil, and the error is then a [*BatchError].
// If each is not nil, it is called with every result as that comes, on the caller's goroutine.
func (c *Client) SubmitJobs(ctx context.Context, specs []JobSpec, until JobWait, each func(int, *Job, error)) ([]*Job, error) {
	return callAll(ctx, c, len(specs), jobIn, each, func(i int) *call { return submitJob(specs[i], JobSaved) }, c.thenWait(until))
}

// SubmitTransactions submits many independent transactions at once, in the manner of [Client.SubmitJobs].
func (c *Client) SubmitTransactions(ctx context.Context, specs []TransactionSpec, until TransactionWait, each func(int, *Transaction, error)) ([]*Transaction, error) {
	return callAll(ctx, c, len(specs), transactionIn, each, func(i int) *call { return submitTransaction(specs[i], until) }, nil)
}

// WaitForJobs reads many jobs at once, in the manner of [Client.SubmitJobs]. With [JobSaved], it does not wait.
func (c *Client) WaitForJobs(ctx context.Context, keys []string, until JobWait, each func(int, *Job, error)) ([]*Job, error) {
	return callAll(ctx, c, len(keys), jobIn, each, func(i int) *call { return getJob(keys[i], JobSaved) }, c.thenWait(until))
}

// WaitForTransactions reads many transactions at once, in the manner of [Client.SubmitJobs].
// With [TransactionSaved], it does not wait.
func (c *Client) WaitForTransactions(ctx context.Context, keys []string, until TransactionWait, each func(int, *Transaction, error)) ([]*Transaction, error) {
	return callAll(ctx, c, len(keys), transactionIn, each, func(i int) *call { return getTransaction(keys[i], until) }, nil)
}

// thenWait returns how a batch waits for a worker, if it does. A call that waits has no answer for a long time, so no
// window could pace it. It therefore asks first for the job as saved, within the window, and then waits with a read.
// The first answer stands if the read brings none.
func (c *Client) thenWait(until JobWait) func(context.Context, *Job) *Job {
	if until <= JobSaved {
		return nil
	}
	// Those who hold a place leave by the batch's deadline.
	waiting := make(chan struct{}, mostWaitingReads)
	return func(ctx context.Context, first *Job) *Job {
		if first.State != Waiting && first.State != Running {
			return first
		}
		waiting <- struct{}{}
		defer func() { <-waiting }()
		job, err := callOne(ctx, c, jobIn, getJob(first.Key, until))
		if err != nil {
			return first
		}
		job.Duplicate = first.Duplicate
		return job
	}
}

// callAll passes each answer through then, if that is not nil, once its call has left the window.
func callAll[T any](ctx context.Context, c *Client, count int, answerIn reader[T], each func(int, *T, error), callAt func(int) *call, then func(context.Context, *T) *T) ([]*T, error) {
	ctx, release := withDeadline(ctx)
	defer release()
	// For a callback that panics.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	answers, failures, finished := make([]*T, count), make([]*Error, count), make(chan int, count)
	// One goroutine makes every first try, since jobs start in the order in which they are saved.
	go func() {
		window := &window{freed: make(chan struct{}, 1)}
		for i := range count {
			call := callAt(i)
			call.takePlaces(window)
			call.start(ctx, c)
			go func() {
				answers[i], failures[i] = finish(ctx, call, answerIn)
				call.leavePlaces()
				if then != nil && failures[i] == nil {
					answers[i] = then(ctx, answers[i])
				}
				finished <- i
			}()
		}
	}()

	failed := map[int]*Error{}
	for range count {
		i := <-finished
		if failures[i] != nil {
			failed[i] = failures[i]
		}
		if each != nil {
			each(i, answers[i], failures[i].orNil())
		}
	}
	if len(failed) > 0 {
		return answers, &BatchError{failed}
	}
	return answers, nil
}

// A window limits a batch's unanswered calls. Only one goroutine waits for room in it.
type window struct {
	taken atomic.Int64
	freed chan struct{}
}

// takePlaces waits for room in the window. Those who hold it leave by the batch's deadline.
func (c *call) takePlaces(w *window) {
	for w.taken.Load() >= windowPlaces {
		<-w.freed
	}
	w.taken.Add(c.places)
	c.window = w
}

func (c *call) leavePlaces() {
	if c.window == nil {
		return
	}
	c.window.taken.Add(-c.places)
	select {
	case c.window.freed <- struct{}{}:
	default:
	}
	c.window = nil
}
