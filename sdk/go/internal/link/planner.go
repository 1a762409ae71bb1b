package link

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"gavel/internal/pb"
)

const (
	// The longest time between pings, for a client in a long wait or a gateway that is unavailable.
	slowestPing = time.Second
	// The longest that a ping or a connection attempt has for its answer, unless the keepalive timeout is longer.
	longestTimeout = 2 * time.Second
	// The range of the limit on the random wait before an attempt (exponential backoff with full jitter).
	firstBackoff   = 50 * time.Millisecond
	longestBackoff = time.Second
	// That limit for a link that nobody is waiting for, so that thousands of idle clients let the others go first.
	idleBackoff = 2 * time.Second
	// Its range once that link's attempts time out. Thousands that kept their pace would keep the network full.
	firstStormBackoff   = 8 * time.Second
	longestStormBackoff = 32 * time.Second
	// The most that a congested gateway can add to timeouts and backoffs.
	mostSlack = time.Second
	// How long a stream must last to reset the backoff, or gateways that drop each stream would be called in a tight loop.
	stableAfter = time.Second
	// A time that does not come, even when a timeout is added to it.
	never = time.Duration(math.MaxInt64 / 2)
)

// A need is what a link's users need of it.
type need int

const (
	needsNothing    need = iota
	needsAnswers         // a call is in flight, or is waiting for a gateway that serves
	needsDeliveries      // it has a shard or a worker
)

// An action is what the planner asks of the driver.
type action int

const (
	doNothing       action = iota
	doPing                 // send an empty frame on the current stream
	doConnect              // open a stream to the search's target
	doCancelAttempt        // close that stream
	doGiveUp               // close the current stream, which is silent
)

// A planner decides when a link pings, when it looks for another gateway, and where, as docs/protocol.md describes.
// It does no I/O, and its times are since any fixed moment.
type planner struct {
	endpoints endpoints
	options   Options
	now       time.Duration
	need      need
	stream    streamState
	// The address of the current stream, or of the last, and when that opened.
	address      string
	openedAt     time.Duration
	search       *search
	attempts     int           // how many have been made since the backoff was reset
	timeouts     int           // how many attempts of this search have run out of time
	slack        time.Duration // added to timeouts and backoffs, because the last frame came from a congested gateway
	greetingTime time.Duration // how long the last greeting took to come
	lastFailure  string        // why the latest stream or attempt was of no use
}

type streamState struct {
	isOpen       bool
	gateway      string
	unavailable  *pb.Problem
	isToldToStay bool
	isToldToGo   bool
	tryFirst     string
	// When somebody first waited after the last frame. It outlasts the wait, so that short deadlines hide no silence.
	waitingSince      time.Duration
	emptyFrames       int           // how many in a row, with no call between them
	pingAfter         time.Duration // the shortest wait before a ping that the gateway has asked for
	pingSentAt        time.Duration
	smoothedRoundTrip time.Duration
}

// closed is the state while there is no stream, in which none of a stream's timers is due.
var closed = streamState{waitingSince: never, pingSentAt: never}

// A search is making an attempt if it has a target. Otherwise it waits for a fraction of the backoff's limit.
type search struct {
	since    time.Duration
	fraction float64
	target   *endpoint
	timeout  time.Duration
}

// advance comes before anything else, each time that the driver wakes.
func (p *planner) advance(now time.Duration, need need) {
	// A timer that fires late shows that this process was not running, so the answer may be waiting to be read.
	grace := p.options.KeepaliveTimeout / 8
	if due := p.silentAt(); p.now < due && now > due+grace {
		p.stream.pingSentAt += now - due + grace
	}
	p.now = now
	p.need = need
}

func (p *planner) noteCall() { p.stream.emptyFrames = 0 }

// hear takes a frame from the current stream.
func (p *planner) hear(frame *pb.Replies) {
	s := &p.stream
	if s.pingSentAt != never {
		s.smoothedRoundTrip = (3*s.smoothedRoundTrip + p.now - s.pingSentAt) / 4
	}
	s.waitingSince = never
	s.pingSentAt = never
	s.pingAfter = min(time.Duration(frame.PingAfterMs)*time.Millisecond, slowestPing)
	p.slack = min(2*time.Duration(frame.FrameSpacingMs)*time.Millisecond, mostSlack)
	s.emptyFrames++
	if len(frame.Items) > 0 || p.need != needsAnswers {
		s.emptyFrames = 0
	}
	for _, reply := range frame.Items {
		switch body := reply.Body.(type) {
		case *pb.Reply_Welcome:
			s.gateway = body.Welcome.Gateway
			s.unavailable = nil
			p.endpoints.learn(body.Welcome.Addresses)
		case *pb.Reply_Addresses:
			p.endpoints.learn(body.Addresses.Addresses)
		case *pb.Reply_Unavailable:
			s.unavailable = cmp.Or(body.Unavailable.Problem, &pb.Problem{Code: pb.Code_CODE_NO_QUORUM})
			s.isToldToStay = body.Unavailable.IsProvisional
		case *pb.Reply_GoAway:
			s.isToldToGo = true
			s.tryFirst = body.GoAway.TryFirst
		}
	}
}

func (p *planner) loseStream(why *pb.Problem) {
	p.stream = closed
	p.lastFailure = why.Detail
}

// takeGreeting takes the first frame of the attempt's stream. It reports whether to move to it, and then to hear it.
func (p *planner) takeGreeting(frame *pb.Replies) bool {
	var greeting *pb.Reply
	if len(frame.Items) > 0 {
		greeting = frame.Items[0]
	}
	p.greetingTime = p.now - p.search.since
	if why := greeting.GetProblem(); why != nil {
		p.failAttempt(why)
		return false
	}
	p.search.target.failures = 0
	p.search.target.refusal = nil
	isBetter := false
	if notice := greeting.GetUnavailable(); notice != nil {
		// As an outage ends, the backlog makes gateways late, and all of them say that they are recovering.
		isRecovering := notice.GetProblem().GetCode() == pb.Code_CODE_RECOVERING
		isBetter = !p.stream.isOpen || (p.isSilent() && !isRecovering)
	} else if welcome := greeting.GetWelcome(); welcome != nil {
		isBetter = !p.stream.isOpen || p.isSilent() || welcome.Gateway != p.stream.gateway
	}
	if !isBetter {
		p.backOff()
		return false
	}
	p.address = p.search.target.address
	p.openedAt = p.now
	p.stream = streamState{isOpen: true, waitingSince: never, pingSentAt: never}
	p.search = nil
	p.endpoints.forgetRefusals()
	return true
}

// failAttempt is for an attempt that got no greeting. A problem that is not retryable is that gateway's last word.
func (p *planner) failAttempt(why *pb.Problem) {
	p.endpoints.noteFailure(p.search.target, why)
	p.lastFailure = why.Detail
	p.backOff()
}

func (p *planner) backOff() { p.search = &search{since: p.now, fraction: rand.Float64()} }

func (p *planner) backoffLimit() time.Duration {
	switch s := p.stream; {
	case p.need == needsNothing && p.timeouts > 0:
		return doubled(firstStormBackoff, p.timeouts-1, longestStormBackoff)
	case s.unavailable != nil && !s.isToldToGo:
		// All of this gateway's streams are looking, and it knows how widely they must spread their attempts.
		spread := max(time.Duration(s.unavailable.RetryAfterMs)*time.Millisecond, firstBackoff)
		return doubled(spread, p.attempts, 2*spread)
	case !s.isOpen && p.need == needsNothing && p.address != "":
		return idleBackoff
	case p.attempts < len(p.endpoints.known):
		return p.slack
	}
	return p.slack + doubled(firstBackoff, p.attempts-len(p.endpoints.known), longestBackoff)
}

func (p *planner) longestTimeout() time.Duration {
	return max(longestTimeout, p.options.KeepaliveTimeout)
}

func (p *planner) pingAt() time.Duration {
	if p.stream.pingSentAt != never {
		return never
	}
	doublings := p.stream.emptyFrames
	if p.stream.unavailable != nil {
		// A gateway that cannot serve will say when it can, and its network is best left to the replicas.
		doublings = math.MaxInt
	}
	return p.stream.waitingSince + max(doubled(p.options.KeepaliveTimeout/2, doublings, slowestPing), p.stream.pingAfter)
}

func (p *planner) silentAt() time.Duration {
	timeout := p.options.KeepaliveTimeout/2 + p.slack + 2*p.stream.smoothedRoundTrip
	return p.stream.pingSentAt + min(timeout, p.longestTimeout())
}

// giveUpAt leaves a ping that was put off that much less time, so that a call's error is no later.
func (p *planner) giveUpAt() time.Duration {
	return p.stream.pingSentAt + p.longestTimeout() - p.stream.pingAfter
}

func (p *planner) nextStepAt() time.Duration {
	if p.search == nil {
		return never
	} else if p.search.target != nil {
		return p.search.since + p.search.timeout
	}
	return p.search.since + time.Duration(p.search.fraction*float64(p.backoffLimit()))
}

// isSilent is false for a stream that is unavailable, which would gain nothing by moving to another like it.
func (p *planner) isSilent() bool { return p.stream.unavailable == nil && p.now >= p.silentAt() }

func (p *planner) wantsAnotherGateway() bool {
	mayServeElsewhere := p.stream.unavailable != nil && !p.stream.isToldToStay && p.endpoints.mayLeadElsewhere(p.address)
	return !p.stream.isOpen || p.stream.isToldToGo || p.isSilent() || mayServeElsewhere
}

// poll returns the next thing to do. Call it until there is none.
func (p *planner) poll() action {
	if p.stream.isOpen && p.need != needsNothing {
		p.stream.waitingSince = min(p.stream.waitingSince, p.now)
	}
	switch {
	case p.now >= p.giveUpAt():
		p.loseStream(unreachable(p.address, "it does not answer"))
		return doGiveUp
	case p.now >= p.pingAt():
		p.stream.pingSentAt = p.now
		return doPing
	case p.wantsAnotherGateway():
		return p.goOnSearching()
	case p.search != nil:
		p.search = nil
		return doCancelAttempt
	}
	return doNothing
}

func (p *planner) goOnSearching() action {
	if p.search == nil {
		if p.now >= p.openedAt+stableAfter {
			p.attempts = 0
		}
		p.timeouts = 0
		p.endpoints.startRound(p.address, p.stream.tryFirst)
		p.backOff()
	}
	if p.now < p.nextStepAt() {
		return doNothing
	}
	if p.search.target != nil {
		p.timeouts++
		if p.search.target.isGiven {
			// The given addresses may all have been retired, and must not hold up the learned ones.
			p.endpoints.putLast(func(known *endpoint) bool { return known.isGiven })
		}
		p.failAttempt(unreachable(p.search.target.address, "it does not answer"))
		return doCancelAttempt
	}
	target := p.endpoints.takeNext(p.address, p.stream.isOpen)
	shortest := min(max(3*p.greetingTime+2*p.slack, p.options.KeepaliveTimeout), p.longestTimeout())
	// When attempts time out everywhere, the likely cause is a storm of them, and each that is given up is wasted.
	timeout := doubled(shortest, max(target.failures, p.timeouts-1), longestTimeout)
	p.attempts++
	p.search = &search{since: p.now, target: target, timeout: timeout}
	return doConnect
}

// wakeAt is when poll will next have something to do, if nothing happens meanwhile.
func (p *planner) wakeAt() time.Duration {
	at := min(p.pingAt(), p.giveUpAt(), p.nextStepAt())
	if p.now >= p.silentAt() {
		return at
	}
	return min(at, p.silentAt())
}

// problem is why calls cannot be sent now, if they cannot. One that is not retryable is final.
func (p *planner) problem() *pb.Problem {
	if p.stream.isOpen {
		return p.stream.unavailable
	}
	return cmp.Or(p.endpoints.finalRefusal(), &pb.Problem{Code: pb.Code_CODE_NO_QUORUM, Detail: p.lastFailure})
}

// doubled is first doubled so many times, but not beyond most, unless it began there.
func doubled(first time.Duration, times int, most time.Duration) time.Duration {
	return max(min(first<<min(times, 10), most), first)
}
