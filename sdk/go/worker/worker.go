// Package worker runs jobs. Give a [Worker] a handler for each queue with [Handle], and then [Worker.Run] it.
package worker

import (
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
	// Grace is how long a shutdown may wait for jobs before it cancels them. Each is handed back, at no cost to its
	// attempts, once its handler has returned. The default is no limit.
	Grace time.Duration

	handlers map[string]handler
	hooks    []Hook
}

type handler func(context.Context, *Attempt, []byte) ([]byte, error)

// Handle makes the worker serve a queue. The job's payload is decoded from JSON, and its result encoded as JSON,
// unless their type is []byte.
//
// An error or a panic fails the attempt, and the job is tried again unless the error is [Permanent].
// See also [Snooze]. If a result is too large or cannot be encoded, the job succeeds with a note in its place.
// The context is cancelled if the job is cancelled, times out, or goes to another worker because the lease was lost.
// Whatever the handler then returns is no result. The timeout counts from the handler's start.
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
		return payload.EncodeResult(result), nil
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

// An Attempt is one try at a job. To test a handler with no cluster, make one yourself, and see [Attempt.Finished].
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
	// The handler's context, which ends with the attempt.
	stands context.Context
	clock  *clock
	// Only in an attempt that no worker made.
	finished *recordedFinish
}
