package link

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"gavel/internal/pb"
)

const (
	firstPause       = 20 * time.Millisecond
	longestPause     = 500 * time.Millisecond
	longestHeadStart = time.Second
)

// A search dials replicas until one welcomes it.
type search struct {
	choices  []choice
	found    chan *stream
	refusals chan refusal
	cancel   context.CancelFunc
}

type refusal struct {
	endpoint string
	problem  *pb.Problem
}

// newSearch dials the endpoints in order: the next as soon as one fails, or has had its head start. That doubles,
// since slow dials are more often a crowd than several dead replicas. Each is then dialled again for as long as it fails.
func newSearch(choices []choice, creds credentials, hello *pb.Hello, headStart time.Duration) search {
	ctx, cancel := context.WithCancel(context.Background())
	s := search{choices: choices, found: make(chan *stream), refusals: make(chan refusal), cancel: cancel}
	go func() {
		for place, choice := range choices {
			// A spare gets no head start over a first choice.
			if choice.isSpare && place+1 < len(choices) && !choices[place+1].isSpare {
				go s.keepDialling(ctx, choice.endpoint, creds, hello, func() {})
				continue
			}
			slow, failed := context.WithTimeout(ctx, headStart)
			go s.keepDialling(ctx, choice.endpoint, creds, hello, failed)
			<-slow.Done()
			if ctx.Err() != nil {
				return
			} else if slow.Err() == context.DeadlineExceeded {
				headStart = min(2*headStart, longestHeadStart)
			}
		}
	}()
	return s
}

func (s search) keepDialling(ctx context.Context, endpoint string, creds credentials, hello *pb.Hello, failed func()) {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		stream, problem := dial(ctx, endpoint, creds, hello)
		if stream != nil {
			select {
			case s.found <- stream:
			case <-ctx.Done():
				stream.close()
			}
			return
		}
		failed()
		select {
		case s.refusals <- refusal{endpoint, problem}:
		case <-ctx.Done():
		}
		if !Sleep(ctx, pause) {
			return
		}
	}
}

// Sleep waits for about that long, so that crowds spread out. It returns false if the context ends first.
func Sleep(ctx context.Context, about time.Duration) bool {
	select {
	case <-time.After(Jitter(about)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Jitter is from half to one and a half times that long.
func Jitter(about time.Duration) time.Duration { return about/2 + rand.N(about) }

func unreachable(endpoint, why string) *pb.Problem {
	return pb.Problemf(pb.Code_CODE_NO_QUORUM, "cannot reach %s: %s; check that the replicas are running", endpoint, why)
}

func isUnreachable(problem *pb.Problem) bool {
	return strings.HasPrefix(problem.Detail, "cannot reach")
}

// mostTelling prefers hope to a refusal for good, and a replica's own account to a failure to reach one.
// A spare that could not be reached gives no hope.
// But a token that most replicas refuse is bad, and must not be tried for as long as another is down.
func mostTelling(choices []choice, heard map[string]*pb.Problem) *pb.Problem {
	var problems []*pb.Problem
	for _, choice := range choices {
		if problem := heard[choice.endpoint]; problem == nil {
			problems = append(problems, unreachable(choice.endpoint, "it does not answer"))
		} else if !choice.isSpare || !isUnreachable(problem) {
			problems = append(problems, problem)
		}
	}
	denials := 0
	for _, problem := range problems {
		if problem.Code == pb.Code_CODE_UNAUTHENTICATED {
			if denials++; 2*denials > len(problems) {
				return problem
			}
		}
	}
	rank := func(problem *pb.Problem) int {
		switch {
		case !problem.IsRetryable():
			return 0
		case isUnreachable(problem):
			return 1
		}
		return 2
	}
	return slices.MaxFunc(problems, func(a, b *pb.Problem) int { return rank(a) - rank(b) })
}
