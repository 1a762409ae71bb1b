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
	longestHeadStart = 2 * time.Second
)

// A search dials replicas until one welcomes it.
type search struct {
	choices  []choice
	creds    credentials
	hello    *pb.Hello
	found    chan *stream
	refusals chan refusal
	cancel   context.CancelFunc
}

type refusal struct {
	endpoint string
	problem  *pb.Problem
	rest     time.Duration // how long the replica asked to have before any is dialled
}

// A candidate is an endpoint in the round.
type candidate struct {
	endpoint     string
	goesWithNext bool          // a spare gets no head start over a first choice
	pause        time.Duration // before it is due again, if it fails
	rest         time.Duration // what it asked for when it last failed
	unreachable  bool          // when it last failed
	goesAlong    bool          // its latest dial was not counted among those allowed
}

func newSearch(choices []choice, creds credentials, hello *pb.Hello, headStart time.Duration) search {
	ctx, cancel := context.WithCancel(context.Background())
	s := search{choices, creds, hello, make(chan *stream), make(chan refusal), cancel}
	var due []candidate
	for place, choice := range choices {
		goesWithNext := choice.isSpare && place+1 < len(choices) && !choices[place+1].isSpare
		due = append(due, candidate{endpoint: choice.endpoint, goesWithNext: goesWithNext, pause: firstPause})
	}
	go s.goRound(ctx, due, headStart)
	return s
}

// goRound allows one more dial whenever one has failed, or has had its head start. That doubles, since slow dials are
// more often a crowd than several dead replicas. A rest takes back all that were allowed, and ends with one.
// It leaves no time for the head starts of those that are probably still down, so they go along with that one.
func (s search) goRound(ctx context.Context, due []candidate, headStart time.Duration) {
	failed, dueAgain := make(chan candidate), make(chan candidate, len(due))
	allowed, isResting, hasRested, timer := 1, false, false, time.NewTimer(headStart)
	for ctx.Err() == nil {
		for ; allowed > 0 && len(due) > 0; due = due[1:] {
			c := due[0]
			c.goesAlong = c.goesWithNext || hasRested && c.unreachable
			go s.try(ctx, c, failed, dueAgain)
			if !c.goesAlong {
				allowed, hasRested = allowed-1, false
				timer.Reset(headStart)
			}
		}
		select {
		case c := <-failed:
			if c.rest > 0 {
				allowed, isResting = 0, true
				timer.Reset(Jitter(c.rest))
			} else if !isResting && !c.goesAlong {
				allowed++
			}
		case c := <-dueAgain:
			due = append(due, c)
		case <-timer.C:
			if !isResting {
				headStart = min(2*headStart, longestHeadStart)
			}
			allowed, isResting, hasRested = allowed+1, false, isResting
		case <-ctx.Done():
		}
	}
}

func (s search) try(ctx context.Context, c candidate, failed, dueAgain chan<- candidate) {
	stream, refusal := dial(ctx, c.endpoint, s.creds, s.hello)
	if stream != nil {
		select {
		case s.found <- stream:
		case <-ctx.Done():
			stream.close()
		}
		return
	}
	c.rest, c.unreachable = refusal.rest, isUnreachable(refusal.problem)
	select {
	case failed <- c:
	case <-ctx.Done():
	}
	select {
	case s.refusals <- refusal:
	case <-ctx.Done():
	}
	if Sleep(ctx, c.pause) {
		c.pause = min(2*c.pause, longestPause)
		dueAgain <- c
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
