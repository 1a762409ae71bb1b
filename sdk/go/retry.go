package gavel

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"gavel/internal/link"
	"gavel/internal/pb"
)

const (
	// Long enough to hear that a transaction's shard never voted.
	defaultDeadline = 40 * time.Second
	// The replica is asked to stop waiting this long before the deadline, so that the state so far arrives in time.
	answerMargin   = 250 * time.Millisecond
	firstBackoff   = 20 * time.Millisecond
	longestBackoff = time.Second
)

// call sends a request until there is an answer, a refusal for good, or no more time.
func call[T any](ctx context.Context, c *Client, key string, answerIn func(*pb.Reply) *T, build func(waitMs *uint64) *pb.Request) (*T, error) {
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultDeadline)
		defer cancel()
	}
	if problem := checkSendable(build(nil)); problem != nil {
		return nil, failure(ctx, key, problem, false)
	}
	deadline, _ := ctx.Deadline()
	request := func() *pb.Request {
		left := max(time.Until(deadline), 0)
		return build(new(uint64((left - min(answerMargin, left/2)).Milliseconds())))
	}

	inDoubt, overloads := false, 0
	for backoff := firstBackoff; ; backoff = min(2*backoff, longestBackoff) {
		reply, problem := c.link.Call(ctx, request)
		if problem == nil {
			if answer := answerIn(reply); answer != nil {
				c.retries.earn()
				return answer, nil
			}
			return nil, &Error{Code: OutcomeUnknown, Detail: "the replica's answer was of the wrong kind", Key: key}
		}
		inDoubt = inDoubt || problem.Code == pb.Code_CODE_OUTCOME_UNKNOWN
		// A try so close to the deadline would only turn a clear refusal into doubt.
		again := problem.IsRetryable() && time.Until(deadline) > 2*backoff && link.Sleep(ctx, backoff)
		if again && problem.Code == pb.Code_CODE_OVERLOADED {
			overloads++
			again = c.retries.spend(ctx, overloads)
		}
		if !again {
			return nil, failure(ctx, key, problem, inDoubt)
		}
	}
}

// checkSendable keeps one bad request from breaking the stream that it shares with others.
func checkSendable(request *pb.Request) *pb.Problem {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return pb.Problemf(pb.Code_CODE_INVALID, "keys and names must be UTF-8: %v", err)
	} else if len(encoded) > link.LargestRequest {
		return pb.Problemf(pb.Code_CODE_TOO_LARGE, "a request's payloads may total %d bytes; send less", pb.PayloadBytes)
	}
	return nil
}

// failure makes the error of a call whose last try met this problem.
// If an earlier try is in doubt, a refusal settles nothing unless it holds for every copy of the request.
func failure(ctx context.Context, key string, last *pb.Problem, inDoubt bool) *Error {
	err := &Error{Code: Code(last.Name()), Detail: last.Detail, Key: key, cause: ctx.Err()}
	switch err.Code {
	case OutcomeUnknown, KeyReused, KeyExpired, NotFound, TooLarge:
	default:
		if inDoubt {
			const format = "an earlier try went unanswered, and the last got %s: %s; try again with the same key"
			err.Code, err.Detail = OutcomeUnknown, fmt.Sprintf(format, err.Code, err.Detail)
		}
	}
	return err
}

const (
	// More than one, so that a backlog clears faster and faster once the overload is over.
	retriesPerSuccess = 2
	mostSaved         = 64
	// With no successes at all, one retry goes this often, to see whether things are better.
	probeEvery = 250 * time.Millisecond
)

// A budget keeps retries from sustaining an overload: they go only as fast as the client's other calls succeed.
type budget struct {
	saved chan struct{}
	probe <-chan time.Time
}

func newBudget() *budget {
	b := &budget{saved: make(chan struct{}, mostSaved), probe: time.Tick(probeEvery)}
	for range mostSaved / retriesPerSuccess {
		b.earn()
	}
	return b
}

func (b *budget) earn() {
	for range retriesPerSuccess {
		select {
		case b.saved <- struct{}{}:
		default:
		}
	}
}

// spend waits until a call that has been refused so many times may go again. It returns false if the context ends first.
func (b *budget) spend(ctx context.Context, refusals int) bool {
	select {
	case <-b.saved:
	case <-b.probe:
	// The line may be full of calls that are stuck for reasons of their own, so in the end a call jumps it.
	case <-time.After(link.Jitter(time.Second << min(refusals, 5))):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
