package gavel

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

const (
	// Long enough to hear that a transaction's shard never voted.
	defaultDeadline = 40 * time.Second
	// The replica is asked to stop waiting this long before the deadline, so that the state so far arrives in time.
	answerMargin   = 250 * time.Millisecond
	firstBackoff   = 20 * time.Millisecond
	longestBackoff = time.Second
)

// callOne makes a call as a batch would, but on the caller's goroutine.
func callOne[T any](ctx context.Context, client *Client, answerIn reader[T], c *call) (*T, error) {
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	c.start(ctx, client)
	answer, err := finish(ctx, c, answerIn)
	return answer, err.orNil()
}

// start makes the first try, unless the call cannot be sent.
func (c *call) start(ctx context.Context, client *Client) {
	isRepeat := c.completes.Sending(c.key)
	if c.isBarred = c.completes.IsBarred(); c.isBarred && isRepeat {
		detail := "the handler has been asked to stop, and an earlier call may yet commit; look the transaction up"
		c.problem = pb.Problemf(pb.Code_CODE_OUTCOME_UNKNOWN, "%s", detail)
	} else if c.isBarred {
		detail := "the handler has been asked to stop, so it can no longer complete its job; let it return"
		c.problem = pb.Problemf(pb.Code_CODE_ATTEMPT_SUPERSEDED, "%s", detail)
	}
	if c.client = client; c.problem == nil {
		c.send(ctx)
	}
}

func (c *call) send(ctx context.Context) {
	deadline, _ := ctx.Deadline()
	c.sent, c.problem = c.client.link.Call(ctx, func(latestLineage uint64) *pb.Request {
		left := max(time.Until(deadline), 0)
		request := c.build(new(uint64((left - min(answerMargin, left/2)).Milliseconds())))
		if !c.isUnary {
			latestLineage = c.client.unanswered.lineageFor(c.key, request, latestLineage)
		}
		c.lineage = cmp.Or(c.doubtedIn, latestLineage)
		request.Lineage = c.lineage
		return request
	})
}

// finish sends a started call again until there is an answer, a refusal for good, or no more time.
func finish[T any](ctx context.Context, c *call, answerIn reader[T]) (result *T, failed *Error) {
	if c.completes != nil {
		defer func() { c.tellAttempt(any(result).(*Transaction), failed) }()
	}
	if c.isBarred {
		c.leavePlaces()
		return nil, failure(ctx, c.key, c.problem, false)
	}
	inDoubt := false
	hasFreeRetry := true
	wasOverloaded := false
	backoff := firstBackoff
	for ; ; c.send(ctx) {
		problem := c.problem
		if problem == nil {
			reply := c.sent.Await(ctx)
			if answer := answerIn(reply); answer != nil {
				processBudget.recordSuccess(wasOverloaded)
				return answer, nil
			} else if problem = reply.GetProblem(); problem == nil {
				return nil, &Error{Code: OutcomeUnknown, Detail: "the replica's answer was of the wrong kind", Key: c.key}
			}
		}
		isUnknown := problem.Code == pb.Code_CODE_OUTCOME_UNKNOWN
		inDoubt = inDoubt || isUnknown
		wasOverloaded = wasOverloaded || problem.Code == pb.Code_CODE_OVERLOADED
		if isUnknown && !c.isRead {
			c.doubtedIn = c.lineage
			if !c.isUnary {
				c.client.unanswered.note(c.key, c.build(nil), c.lineage)
			}
		}
		if hasFreeRetry && isUnknown && problem.RetryAfterMs == 0 && ctx.Err() == nil {
			// The first time that a stream is lost, the wait for the next one is backoff enough.
			hasFreeRetry = false
			continue
		}
		// Or calls for one full queue, or one dead shard, would hold up the rest of their batch.
		c.leavePlaces()
		if !problem.IsRetryable() || problem.HoldsEverywhere || !backOff(ctx, problem, &backoff) {
			return nil, failure(ctx, c.key, problem, inDoubt && !holdsForEveryCopy(problem, c.isRead))
		}
	}
}

func withDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, defaultDeadline)
}

// backOff waits until a request that met this problem may be sent again. It returns false if that would be too late.
func backOff(ctx context.Context, problem *pb.Problem, backoff *time.Duration) bool {
	deadline, _ := ctx.Deadline()
	for {
		jitter := rand.Float64()
		pause := time.Duration(max(float64(*backoff)*(0.5+jitter), float64(retryAfter(problem))*(1+jitter/2)))
		// A try so close to the deadline would only turn a clear refusal into doubt.
		if time.Until(deadline) < pause+*backoff/2 {
			return false
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return false
		}
		*backoff = min(*backoff*2, longestBackoff)
		if problem.Code != pb.Code_CODE_OVERLOADED || processBudget.tryTake(*backoff == longestBackoff) {
			return true
		}
	}
}

func retryAfter(problem *pb.Problem) time.Duration {
	return time.Duration(problem.RetryAfterMs) * time.Millisecond
}

// holdsForEveryCopy reports whether a problem also speaks for the earlier tries that went unanswered.
func holdsForEveryCopy(problem *pb.Problem, isRead bool) bool {
	switch Code(problem.Name()) {
	case OutcomeUnknown, KeyReused, TooLarge, AttemptSuperseded:
		return true
	case KeyExpired:
		return isRead || !problem.EndsAtReopen
	case NotFound:
		return isRead
	}
	return false
}

// failure makes the error of a call whose last try met this problem.
func failure(ctx context.Context, key string, last *pb.Problem, inDoubt bool) *Error {
	err := &Error{Code: Code(last.Name()), Detail: last.Detail, Key: key, RetryAfter: retryAfter(last), cause: ctx.Err()}
	err.holdsEverywhere = last.HoldsEverywhere
	if inDoubt {
		const format = "an earlier try went unanswered, and the last got %s: %s; try again with the same key"
		err.Code, err.Detail = OutcomeUnknown, fmt.Sprintf(format, err.Code, err.Detail)
	}
	return err
}
