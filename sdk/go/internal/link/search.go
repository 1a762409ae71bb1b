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
func newSearch(endpoints []string, hello *pb.Hello, headStart time.Duration) search {
	ctx, cancel := context.WithCancel(context.Background())
	s := search{found: make(chan *stream), refusals: make(chan refusal), cancel: cancel}
	go func() {
		for _, endpoint := range endpoints {
			slow, failed := context.WithTimeout(ctx, headStart)
			go s.keepDialling(ctx, endpoint, hello, failed)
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

func (s search) keepDialling(ctx context.Context, endpoint string, hello *pb.Hello, failed func()) {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		stream, problem := dial(ctx, endpoint, hello)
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

// mostTelling prefers hope to a refusal for good, and a replica's own account to a failure to reach one.
func mostTelling(endpoints []string, heard map[string]*pb.Problem) *pb.Problem {
	var problems []*pb.Problem
	for _, endpoint := range endpoints {
		problem := heard[endpoint]
		if problem == nil {
			problem = unreachable(endpoint, "it does not answer")
		}
		problems = append(problems, problem)
	}
	rank := func(problem *pb.Problem) int {
		switch {
		case !problem.IsRetryable():
			return 0
		case strings.HasPrefix(problem.Detail, "cannot reach"):
			return 1
		}
		return 2
	}
	return slices.MaxFunc(problems, func(a, b *pb.Problem) int { return rank(a) - rank(b) })
}
