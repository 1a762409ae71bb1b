package worker

import (
	"context"
	"errors"
)

// A Hook runs around each attempt, on its handler's goroutine and within the job's timeout. It calls next once, to run
// the handler, or returns an error without doing so. Its error ends the attempt as the handler's would. It may wrap or
// replace the handler's error, but returning nil never turns a failure into a success.
type Hook func(ctx context.Context, attempt *Attempt, next func(context.Context) error) error

// Around adds a hook, before the worker runs. The first to be added is outermost.
func (w *Worker) Around(hook Hook) { w.hooks = append(w.hooks, hook) }

var errNotHandled = errors.New("a hook returned no error, though the handler had not returned")

// within calls a handler inside these hooks.
func within(ctx context.Context, hooks []Hook, handle handler, attempt *Attempt, payload []byte) ([]byte, error) {
	if len(hooks) == 0 {
		return handle(ctx, attempt, payload)
	}
	var result []byte
	inner := errNotHandled
	err := hooks[0](ctx, attempt, func(ctx context.Context) error {
		result, inner = within(ctx, hooks[1:], handle, attempt, payload)
		return inner
	})
	if err != nil {
		return nil, err
	}
	return result, inner
}
