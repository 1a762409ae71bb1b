package gavel

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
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
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	sample := build(nil)
	isRead := sample.GetGetJob() != nil || sample.GetGetTransaction() != nil
	if problem := checkSendable(sample); problem != nil {
		return nil, failure(ctx, key, problem, false)
	}
	deadline, _ := ctx.Deadline()
	// The call keeps to the lineage of its first try that may have taken effect, even if the client's notes are crowded out.
	var lineage, doubtedIn uint64
	request := func(latestLineage uint64) *pb.Request {
		left := max(time.Until(deadline), 0)
		built := build(new(uint64((left - min(answerMargin, left/2)).Milliseconds())))
		lineage = cmp.Or(doubtedIn, c.unanswered.lineageOf(key), latestLineage)
		built.Lineage = lineage
		return built
	}

	inDoubt := false
	hasFreeRetry := true
	backoff := firstBackoff
	for {
		reply, problem := c.link.Call(ctx, request)
		if problem == nil {
			if answer := answerIn(reply); answer != nil {
				processBudget.recordSuccess()
				return answer, nil
			}
			return nil, &Error{Code: OutcomeUnknown, Detail: "the replica's answer was of the wrong kind", Key: key}
		}
		isUnknown := problem.Code == pb.Code_CODE_OUTCOME_UNKNOWN
		inDoubt = inDoubt || isUnknown
		if isUnknown && !isRead {
			doubtedIn = lineage
			c.unanswered.note(key, lineage)
		}
		if hasFreeRetry && isUnknown && problem.RetryAfterMs == 0 && ctx.Err() == nil {
			// The first time that a stream is lost, the wait for the next one is backoff enough.
			hasFreeRetry = false
		} else if !problem.IsRetryable() || !backOff(ctx, problem, &backoff) {
			return nil, failure(ctx, key, problem, inDoubt && !holdsForEveryCopy(problem, isRead))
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

// holdsForEveryCopy reports whether a problem also speaks for the earlier tries that went unanswered.
func holdsForEveryCopy(problem *pb.Problem, isRead bool) bool {
	switch Code(problem.Name()) {
	case OutcomeUnknown, KeyReused, TooLarge:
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
	if inDoubt {
		const format = "an earlier try went unanswered, and the last got %s: %s; try again with the same key"
		err.Code, err.Detail = OutcomeUnknown, fmt.Sprintf(format, err.Code, err.Detail)
	}
	return err
}
