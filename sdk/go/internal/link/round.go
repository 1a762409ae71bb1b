package link

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"gavel/internal/pb"
)

const (
	firstPause = 20 * time.Millisecond
	// Pauses grow until the whole round takes this long for each endpoint.
	pausePerEndpoint = 400 * time.Millisecond
	longestPause     = 2 * time.Second
)

// A round is what a search knows of each endpoint, and so which to dial next.
type round struct {
	stops []*stop
	next  int // the place after the one that was last dialled
}

type stop struct {
	choice
	replica       string // the listed address of the replica there, as far as is known
	goesWithNext  bool   // a spare gets no head start over a first choice
	hasDial       bool
	holdsUpOthers bool     // its dial was given a head start, and has not been answered
	stalled       []string // what its dial was last told, if that is waiting
	problem       *pb.Problem
	failedAt      time.Time
	pause         time.Duration
	spread        float64 // stretches or shrinks the pause
}

func newRound(choices []choice) (r round) {
	for place, choice := range choices {
		goesWithNext := choice.isSpare && place+1 < len(choices) && !choices[place+1].isSpare
		r.stops = append(r.stops, &stop{choice: choice, replica: choice.endpoint, goesWithNext: goesWithNext})
	}
	return r
}

func (r *round) stopAt(endpoint string) *stop {
	return r.stops[slices.IndexFunc(r.stops, func(s *stop) bool { return s.endpoint == endpoint })]
}

func (r *round) isWaiting() bool {
	return slices.ContainsFunc(r.stops, func(s *stop) bool { return len(s.stalled) > 0 })
}

// Long pauses leave no time for the head starts of those that are probably still down.
func (r *round) isProbe(s *stop) bool { return r.isWaiting() && isUnreachable(s.problem) }

// dueAt is when the endpoint may be dialled, if at all. Unless the way is clear of head starts, only a probe may be.
func (r *round) dueAt(s *stop, isClear bool) (time.Time, bool) {
	isStalled := slices.ContainsFunc(r.stops, func(other *stop) bool { return slices.Contains(other.stalled, s.replica) })
	pause := s.pause
	if r.isWaiting() {
		pause = longestPause
	}
	return s.failedAt.Add(time.Duration(float64(pause) * s.spread)), !s.hasDial && !isStalled && (isClear || r.isProbe(s))
}

func (r *round) dueTimes(isClear bool) (times []time.Time) {
	for _, s := range r.stops {
		if at, ok := r.dueAt(s, isClear); ok {
			times = append(times, at)
		}
	}
	return times
}

// takeDue returns the next stop that is due, if any, which now counts as being dialled.
func (r *round) takeDue(isClear bool) *stop {
	for step := range r.stops {
		place := (r.next + step) % len(r.stops)
		s := r.stops[place]
		if at, ok := r.dueAt(s, isClear); ok && !at.After(time.Now()) {
			s.hasDial, s.holdsUpOthers, r.next = true, !s.goesWithNext && !r.isProbe(s), place+1
			return s
		}
	}
	return nil
}

// noteRefusal reports whether to keep the stream waiting.
// An address that is not its replica's own may lead to another replica next time.
func (r *round) noteRefusal(s *stop, refusal answer) bool {
	s.problem, s.holdsUpOthers = refusal.problem, false
	if len(refusal.stalled) > 0 {
		if s.replica = refusal.stalled[0]; s.replica == s.endpoint {
			s.hasDial, s.stalled = true, refusal.stalled
			return true
		}
	}
	s.hasDial, s.stalled, s.failedAt, s.spread = false, nil, time.Now(), 0.5+rand.Float64()
	s.pause = min(max(2*s.pause, firstPause), time.Duration(len(r.stops))*pausePerEndpoint, longestPause)
	return false
}

func unreachable(endpoint, why string) *pb.Problem {
	return pb.Problemf(pb.Code_CODE_NO_QUORUM, "cannot reach %s: %s; check that the replicas are running", endpoint, why)
}

func isUnreachable(problem *pb.Problem) bool {
	return strings.HasPrefix(problem.GetDetail(), "cannot reach")
}

// mostTelling prefers hope to a refusal for good, and a replica's own account to a failure to reach one.
// A spare that could not be reached gives no hope.
// But a token that most replicas refuse is bad, and must not be tried for as long as another is down.
func (r *round) mostTelling() *pb.Problem {
	var problems []*pb.Problem
	for _, s := range r.stops {
		if !s.isSpare || !isUnreachable(s.problem) {
			problems = append(problems, cmp.Or(s.problem, unreachable(s.endpoint, "it does not answer")))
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
