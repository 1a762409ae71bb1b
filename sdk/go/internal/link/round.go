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
	// While a dial is waiting, its replica will probably be the first to know, so every pause is the longest and this more.
	extraPause = time.Second
	// No head start keeps an endpoint waiting for longer.
	longestHoldUp = 4 * time.Second
)

// A round is what a search knows of each endpoint, and so which to dial next.
type round struct {
	stops           []*stop
	next            int  // the place after the one that was last dialled
	isSpareAhead    bool // the last dial to be given a head start was to a spare
	beginsAt        time.Time
	lastWaitEndedAt time.Time // those that were passed over until then have not been held up
}

type stop struct {
	choice
	goesWithNext  bool // a spare gets no head start over a first choice
	hasDial       bool
	holdsUpOthers bool     // its dial was given a head start, and has not been answered
	stalled       []string // what its dial was last told, if that is waiting
	problem       *pb.Problem
	failedAt      time.Time
	pause         time.Duration
	spread        float64 // stretches or shrinks the pause
}

func newRound(choices []choice, after time.Duration) round {
	r := round{beginsAt: time.Now().Add(after), lastWaitEndedAt: time.Now()}
	for place, choice := range choices {
		goesWithNext := choice.isSpare && place+1 < len(choices) && !choices[place+1].isSpare
		r.stops = append(r.stops, &stop{choice: choice, goesWithNext: goesWithNext})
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

// dueAt is when the endpoint may be dialled, if at all. Unless the way is clear of head starts, only a probe may be,
// or a first choice that is behind a spare, or one that has been held up for too long.
func (r *round) dueAt(s *stop, isClear bool) (time.Time, bool) {
	at := s.failedAt.Add(time.Duration(float64(s.pause) * s.spread))
	if mayPass := isClear || r.isProbe(s) || (r.isSpareAhead && !s.isSpare); !mayPass {
		at = later(s.failedAt, r.lastWaitEndedAt).Add(longestHoldUp)
	} else if s.problem != nil && r.isWaiting() {
		at = s.failedAt.Add(time.Duration(float64(longestPause)*s.spread) + extraPause)
	}
	isStalled := slices.ContainsFunc(r.stops, func(other *stop) bool { return slices.Contains(other.stalled, s.endpoint) })
	return later(at, r.beginsAt), !s.hasDial && !isStalled
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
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
			if s.holdsUpOthers {
				r.isSpareAhead = s.isSpare
			}
			return s
		}
	}
	return nil
}

// noteRefusal reports whether to keep the stream waiting.
// An address that is not its replica's own may lead to another replica next time.
// And each wait costs its replica reminders, so one that another speaks for in full is not kept.
func (r *round) noteRefusal(s *stop, refusal answer) bool {
	s.problem, s.holdsUpOthers = refusal.problem, false
	covers := func(other *stop) bool {
		isLeftOut := func(address string) bool { return !slices.Contains(other.stalled, address) }
		return other != s && !slices.ContainsFunc(refusal.stalled, isLeftOut)
	}
	if len(refusal.stalled) > 0 && refusal.stalled[0] == s.endpoint && !slices.ContainsFunc(r.stops, covers) {
		s.hasDial, s.stalled = true, refusal.stalled
		return true
	}
	if len(s.stalled) > 0 {
		r.lastWaitEndedAt = time.Now()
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
