package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

const (
	// The longest time between pings, for a client in a long wait or a gateway that is unavailable.
	slowestPing = time.Second
	// The longest that a ping or a connection attempt has for its answer, unless the keepalive timeout is longer.
	longestTimeout = 2 * time.Second
	// How long a caller waits for a frame before the stream is closed. Its error is due in 2 s.
	giveUpAfter = 1900 * time.Millisecond
	// The same for a participant, which may only be too busy to read. Its heartbeats may still be getting through.
	participantsGiveUpAfter = 30 * time.Second
	// The longest that a provisional notice puts off a search. The gateway may not live to take it back.
	provisionalFor = 750 * time.Millisecond
	// An outage's backlog makes a gateway late for about as long again. No more than this is allowed for.
	longestBacklog = 10 * time.Second
	// The most time that a ping is given to follow a large frame over a thin link.
	mostPatience = 96 * time.Second
	// Beyond this the stream is silent, and is kept only while its gateway welcomes new ones, which are opened this often.
	blindPatience = 1750 * time.Millisecond
	probeEvery    = 500 * time.Millisecond
	// How long that time is still given after it was last needed.
	patienceLasts        = 10 * time.Second
	largeFrameBytes      = 64 << 10
	longestSearchSpacing = 8 * time.Second
	// A large frame fills a thin link's queue, so TCP may have to send a packet twice more.
	midFramePatience = 750 * time.Millisecond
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
	doConnect              // open an attempt's stream, beside any others
	doCancelAttempt        // close an attempt's stream
	doGiveUp               // close the current stream, which is silent
)

// A planner decides when a link pings, when it looks for another gateway, and where, as
// docs/reference/protocol describes.
// It does no I/O, and its times are since any fixed moment.
type planner struct {
	endpoints        endpoints
	options          Options
	now              time.Duration
	need             need
	hasCallsInFlight bool
	stream           streamState
	// The address of the current stream, or of the last, and when that opened.
	address      string
	openedAt     time.Duration
	search       *search
	attempts     []*attempt // those that are open, oldest first
	straggler    *attempt   // one that has run out of time and holds nothing up, but is still listened to
	attemptsMade int        // how many since the backoff was reset
	roundBeganAt time.Duration
	// The least time that a ping has for its answer, and until when. Only a thin link makes it more than zero.
	patience, patientUntil time.Duration
	stalledGateways        []string      // those that it has left in the middle of a frame, while that patience has lasted
	hasMetSilence          bool          // which may have been a large frame, so those are now wanted in pieces
	slack                  time.Duration // added to timeouts and backoffs, because the last frame came from a congested gateway
	pingAfter              time.Duration // the shortest wait before a ping that the last frame asked for, which grows with a crowd
	lastFailure            string        // why the latest stream or attempt was of no use
}

type streamState struct {
	isOpen           bool
	gateway          string
	unavailable      *pb.Problem
	unavailableSince time.Duration
	stayUntil        time.Duration // until then, that is provisional
	backlogUntil     time.Duration // until then, the gateway may be late with the calls that were held during its outage
	// The mean time between attempts while its gateway's other streams are looking too, and otherwise zero.
	searchSpacing time.Duration
	watched       *pb.Watched // the addresses that those can reach, once the gateway has said
	isHurried     bool        // their search has ended, as it does when one of them has found a gateway
	// A silence that begins before then may be the large frame that silenced the last stream, sent again.
	youngUntil time.Duration
	isMidFrame bool // its last frame said that a large one is getting through
	isToldToGo bool
	tryFirst   string
	// When somebody first waited after the last frame. It outlasts the wait, so that short deadlines hide no silence.
	waitingSince      time.Duration
	emptyFrames       int // how many in a row, with no call between them
	pingSentAt        time.Duration
	pingInterval      time.Duration // how long that ping was put off
	smoothedRoundTrip time.Duration
	own               *endpoint
	probedAt, aliveAt time.Duration // when its own address was last probed, and when that last answered
	owesPing          bool          // if what answered has been restarted, only another ping makes it reset this stream
	wasStalled        bool          // as of the last poll
}

// closed is the state while there is no stream, in which none of a stream's timers is due.
var closed = streamState{waitingSince: never, pingSentAt: never}

func (s *streamState) isYoung() bool { return s.waitingSince < s.youngUntil }

// advance comes before anything else, each time that the driver wakes.
func (p *planner) advance(now time.Duration, need need, hasCallsInFlight bool) {
	// A timer that fires late shows that this process was not running, so the answer may be waiting to be read.
	grace := p.options.KeepaliveTimeout / 8
	if due := p.silentAt(); p.now < due && now > due+grace {
		p.stream.pingSentAt += now - due + grace
	}
	p.now = now
	p.need = need
	p.hasCallsInFlight = hasCallsInFlight
}

func (p *planner) noteCall() { p.stream.emptyFrames = 0 }

// hear takes a frame from the current stream.
func (p *planner) hear(frame *pb.Replies) {
	s := &p.stream
	if s.pingSentAt != never {
		took := p.now - s.pingSentAt
		s.smoothedRoundTrip = (3*s.smoothedRoundTrip + took) / 4
		if took > p.patience/8 {
			p.patientUntil = p.now + patienceLasts
		}
	}
	s.isMidFrame = frame.IsMidFrame
	if s.isMidFrame || (s.isYoung() && proto.Size(frame) >= largeFrameBytes) {
		s.youngUntil = p.now + stableAfter
	}
	s.waitingSince = never
	s.pingSentAt = never
	p.pingAfter = min(time.Duration(frame.PingAfterMs)*time.Millisecond, slowestPing)
	p.slack = min(2*time.Duration(frame.FrameSpacingMs)*time.Millisecond, mostSlack)
	s.emptyFrames++
	if len(frame.Items) > 0 || p.need != needsAnswers {
		s.emptyFrames = 0
	}
	for _, reply := range frame.Items {
		switch body := reply.Body.(type) {
		case *pb.Reply_Welcome:
			s.gateway = body.Welcome.Gateway
			if s.unavailable != nil {
				s.unavailable, s.backlogUntil = nil, p.now+min(p.now-s.unavailableSince, longestBacklog)
			}
			p.endpoints.learn(body.Welcome.Addresses)
		case *pb.Reply_Addresses:
			p.endpoints.learn(body.Addresses.Addresses)
		case *pb.Reply_Unavailable:
			if s.unavailable == nil {
				s.unavailableSince = p.now
			}
			if !body.Unavailable.IsProvisional {
				s.stayUntil = p.now
			} else if s.unavailable == nil {
				s.stayUntil = p.now + provisionalFor
			}
			spacing := min(time.Duration(body.Unavailable.SearchSpacingMs)*time.Millisecond, longestSearchSpacing)
			if s.isHurried = s.unavailable != nil && s.searchSpacing > 0 && spacing == 0; s.isHurried {
				p.search, p.attemptsMade = nil, 0
			}
			s.unavailable, s.searchSpacing, s.watched = problemIn(body.Unavailable), spacing, body.Unavailable.Watched
			p.endpoints.learnIfIgnorant(body.Unavailable.Addresses)
		case *pb.Reply_GoAway:
			s.isToldToGo = true
			s.tryFirst = body.GoAway.TryFirst
		}
	}
}

func problemIn(notice *pb.Unavailable) *pb.Problem {
	return cmp.Or(notice.Problem, &pb.Problem{Code: pb.Code_CODE_NO_QUORUM})
}

func (p *planner) loseStream(why *pb.Problem) {
	p.stream = closed
	p.lastFailure = why.Detail
}

// noteSilence is for when the current stream is being left for its silence. A large frame
// on a thin link can look the same, and would be sent again for ever. So the timeout backs off, as TCP's does.
func (p *planner) noteSilence() {
	if p.stream.isYoung() && p.stream.unavailable == nil {
		if p.stream.isMidFrame && !slices.Contains(p.stalledGateways, p.stream.gateway) {
			p.stalledGateways = append(p.stalledGateways, p.stream.gateway)
		}
		p.patience = min(max(4*p.patience, p.options.KeepaliveTimeout*3/2), mostPatience)
		p.patientUntil = p.now + patienceLasts
	}
}

func (p *planner) longestTimeout() time.Duration {
	return max(longestTimeout, p.options.KeepaliveTimeout)
}

func (p *planner) pingInterval() time.Duration {
	doublings := p.stream.emptyFrames
	if p.stream.unavailable != nil {
		// A gateway that cannot serve will say when it can, and its network is best left to the replicas.
		doublings = math.MaxInt
	}
	return max(doubled(p.options.KeepaliveTimeout/2, doublings, slowestPing), p.pingAfter)
}

func (p *planner) pingAt() time.Duration {
	if p.stream.pingSentAt != never {
		return never
	}
	return p.stream.waitingSince + p.pingInterval()
}

// silentAt gives a stream until it is overdue in an outage and just after it: the other gateways are no better off.
func (p *planner) silentAt() time.Duration {
	if p.stream.unavailable != nil {
		return p.errorDueAt()
	}
	timeout := p.options.KeepaliveTimeout/2 + p.slack + 2*p.stream.smoothedRoundTrip
	return min(max(p.pingDueAt(min(timeout, p.longestTimeout())), p.stream.backlogUntil), p.errorDueAt())
}

// pingDueAt is when the ping has had this timeout for its answer, and any patience that needs no sign of life.
func (p *planner) pingDueAt(timeout time.Duration) time.Duration {
	if p.stream.isMidFrame {
		timeout = max(timeout, midFramePatience)
	}
	return p.stream.pingSentAt + max(timeout, min(p.patience, blindPatience))
}

func (p *planner) patienceEndsAt() time.Duration {
	return min(p.stream.pingSentAt+p.patience, p.stream.aliveAt+blindPatience)
}

// isStalled reports whether the stream is silent, but may yet get a large frame through.
func (p *planner) isStalled() bool { return p.now < p.patienceEndsAt() && p.isSilent() }

func (p *planner) probeAt() time.Duration {
	if p.patience <= blindPatience || (p.search != nil && !p.isStalled()) || p.stream.pingSentAt == never {
		return never
	}
	return max(p.stream.pingSentAt+probeEvery/2, p.stream.probedAt+probeEvery)
}

func (p *planner) overdueAt() time.Duration { return max(p.errorDueAt(), p.patienceEndsAt()) }

// errorDueAt leaves a ping that was put off that much less time, so that a call's error is no later.
func (p *planner) errorDueAt() time.Duration {
	timeout := max(giveUpAfter, p.options.KeepaliveTimeout*3/2)
	if p.stream.unavailable == nil || p.hasCallsInFlight {
		timeout -= p.stream.pingInterval
	}
	return p.pingDueAt(timeout)
}

func (p *planner) giveUpAt() time.Duration {
	if p.need == needsDeliveries {
		return max(p.overdueAt(), p.stream.pingSentAt+participantsGiveUpAfter)
	}
	return p.overdueAt()
}

func (p *planner) isSilent() bool { return p.now >= p.silentAt() }

func (p *planner) wantsAnotherGateway() bool {
	mayServeElsewhere := p.stream.unavailable != nil && p.now >= p.stream.stayUntil && p.endpoints.mayLeadElsewhere(p.address)
	return !p.stream.isOpen || p.stream.isToldToGo || p.isSilent() || mayServeElsewhere
}

// poll returns the next thing to do, and the attempt that it concerns, if any. Call it until there is none.
func (p *planner) poll() (action, *attempt) {
	if p.stream.isOpen && p.need != needsNothing {
		p.stream.waitingSince = min(p.stream.waitingSince, p.now)
	}
	p.hasMetSilence = p.hasMetSilence || p.isSilent()
	if p.stream.wasStalled && !p.isStalled() {
		// The gateways that it has been passing over will do now.
		p.search, p.attemptsMade = nil, 0
	}
	p.stream.wasStalled = p.isStalled()
	switch {
	case p.now >= p.giveUpAt():
		p.noteSilence()
		p.loseStream(unreachable(p.address, "it does not answer"))
		return doGiveUp, nil
	case p.now >= p.pingAt():
		if p.now > p.patientUntil {
			p.patience, p.stalledGateways = 0, nil
		}
		p.stream.pingSentAt, p.stream.pingInterval = p.now, p.pingInterval()
		return doPing, nil
	case p.stream.owesPing:
		p.stream.owesPing = false
		return doPing, nil
	}
	return p.tendAttempts()
}

// wakeAt is when poll will next have something to do, if nothing happens meanwhile.
func (p *planner) wakeAt() time.Duration {
	at := min(p.pingAt(), p.giveUpAt(), p.probeAt(), p.attemptExpiresAt(), p.stragglerExpiresAt(), p.nextAttemptAt())
	if p.search != nil {
		at = min(at, p.search.unwatchedAt)
	}
	if p.isStalled() {
		at = min(at, p.patienceEndsAt())
	}
	for _, change := range []time.Duration{p.silentAt(), p.overdueAt(), p.stream.stayUntil} {
		if change > p.now {
			at = min(at, change)
		}
	}
	return at
}

// problem is why calls cannot be sent now, if they cannot. One that is not retryable is final.
func (p *planner) problem() *pb.Problem {
	if p.stream.isOpen {
		return p.stream.unavailable
	}
	return cmp.Or(p.endpoints.generalRefusal(), &pb.Problem{Code: pb.Code_CODE_NO_QUORUM, Detail: p.lastFailure})
}

// doubled is first doubled so many times, but not beyond most, unless it began there.
func doubled(first time.Duration, times int, most time.Duration) time.Duration {
	return max(min(first<<min(times, 10), most), first)
}
