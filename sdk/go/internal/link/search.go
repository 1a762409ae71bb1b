package link

// The search for another gateway: rounds of overlapping attempts, as in RFC 8305, with one wait before each round.

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

const (
	// The range of the time between attempts, averaged over a round. It doubles with each round.
	firstBackoff   = 50 * time.Millisecond
	longestBackoff = 500 * time.Millisecond
	// Every address is tried this often, whatever a gateway asks: for a worker's lease, and for a caller's 5 s.
	participantsRound = 1500 * time.Millisecond
	callersRound      = 3 * time.Second
	// The longest wait of a link that nobody is waiting for, so that thousands of idle clients let the others go first.
	idleBackoff = 2 * time.Second
	// In a crowd it is this many times the gateway's interval between pings, which makes 7.5 ms for each stream.
	crowdBackoffFactor = 100
	// Its range once that link's attempts time out. Thousands that kept their pace would keep the network full.
	firstStormBackoff   = 8 * time.Second
	longestStormBackoff = 32 * time.Second
	// A participant's first round in a shared search takes as long as it would among ten dark addresses.
	urgentRound = 900 * time.Millisecond
	// In a shared search, the addresses that the others cannot reach are all tried this often.
	unwatchedRound = 1500 * time.Millisecond
	// What is allowed for a shared search to find a gateway, out of the round that follows.
	newsTakes = 750 * time.Millisecond
	// The promises leave time for this many head starts in a round. In a longer one they are shorter.
	headStarts = 9
	// The least wait, and half the longest, before looking again for an address that is not busy.
	busyWait = 100 * time.Millisecond
	// How long a straggler is kept. If attempts are only slow, ending every one in time would let none succeed.
	stragglerTimeout = 16 * time.Second
)

type attempt struct {
	target *endpoint
	since  time.Duration
}

type search struct {
	round     []*endpoint   // those that this round has yet to try
	steppedAt time.Duration // when the search began, or its latest attempt began or ended
	latest    *attempt      // while that is open, it has a head start over the next
	// A wait lasts for this fraction of its range, which follows any change in the reason for the search.
	fraction float64
	timeouts int // how many attempts have run out of time
	// When to try the next address that a shared search does not watch. Those attempts are no part of a round.
	unwatchedAt time.Duration
}

// takeGreeting takes the first frame of an attempt's stream. It reports whether to move to it, and then to hear it.
func (p *planner) takeGreeting(a *attempt, frame *pb.Replies) bool {
	var greeting *pb.Reply
	if len(frame.Items) > 0 {
		greeting = frame.Items[0]
	}
	if why := greeting.GetProblem(); why != nil {
		p.failAttempt(a, why)
		return false
	}
	p.forgetAttempt(a)
	a.target.note(nil)
	isBetter := false
	var unavailable *pb.Problem
	if notice := greeting.GetUnavailable(); notice != nil {
		unavailable = problemIn(notice)
		// As an outage ends, the backlog makes gateways late, and all of them say that they are recovering.
		isBetter = !p.stream.isOpen || (p.isSilent() && unavailable.Code != pb.Code_CODE_RECOVERING)
	} else if welcome := greeting.GetWelcome(); welcome != nil {
		isBetter = !p.stream.isOpen || p.isSilent() || welcome.Gateway != p.stream.gateway
	}
	isUntried := greeting.GetWelcome() != nil && !p.hasStalledAt(greeting.GetWelcome().Gateway)
	if !p.wantsAnotherGateway() || (p.isStalled() && !isUntried) {
		if a.target.address == p.address && unavailable == nil {
			p.stream.aliveAt, p.stream.owesPing = p.now, true
		}
		return false
	} else if !isBetter {
		return false
	}
	if p.isSilent() {
		p.noteSilence()
	}
	// A gateway that cannot serve is only somewhere to wait, so the round goes on.
	if unavailable == nil {
		p.search = nil
	}
	p.address = a.target.address
	p.openedAt = p.now
	p.stream = closed
	p.stream.own, p.stream.unavailableSince = a.target, p.now
	p.stream.isOpen, p.stream.unavailable, p.stream.youngUntil = true, unavailable, p.now+stableAfter
	p.endpoints.forgetRefusals()
	return true
}

// hasStalledAt reports whether moving to this gateway would only begin the frame again, on a link that is no better.
func (p *planner) hasStalledAt(gateway string) bool {
	return gateway == p.stream.gateway || slices.Contains(p.stalledGateways, gateway)
}

// failAttempt is for an attempt that got no greeting. A problem that is not retryable is that gateway's last word.
func (p *planner) failAttempt(a *attempt, why *pb.Problem) {
	p.forgetAttempt(a)
	a.target.note(why)
	p.lastFailure = cmp.Or(p.endpoints.anyRefusal(), why).Detail
}

func (p *planner) forgetAttempt(a *attempt) {
	if place := slices.Index(p.attempts, a); place >= 0 {
		p.attempts = slices.Delete(p.attempts, place, place+1)
		dials.add(a.target.address, -1)
	} else if p.straggler == a {
		p.straggler = nil
	}
	if p.search != nil && p.search.latest == a {
		p.search.steppedAt, p.search.latest = p.now, nil
	}
}

// forgetAttempts is for when the link is closed.
func (p *planner) forgetAttempts() {
	for len(p.attempts) > 0 {
		p.forgetAttempt(p.attempts[0])
	}
}

func (p *planner) tendAttempts() (action, *attempt) {
	if late := p.straggler; late != nil && (p.now >= p.stragglerExpiresAt() || !p.wantsAnotherGateway()) {
		p.straggler = nil
		return doCancelAttempt, late
	} else if p.now >= p.attemptExpiresAt() {
		oldest := p.attempts[0]
		p.failAttempt(oldest, unreachable(oldest.target.address, "it does not answer"))
		if p.search != nil {
			p.search.timeouts++
			if p.straggler == nil && p.need != needsNothing {
				p.straggler = oldest
				return p.tendAttempts()
			}
		}
		return doCancelAttempt, oldest
	} else if p.wantsAnotherGateway() {
		if action, a := p.goOnSearching(); action != doNothing {
			return action, a
		}
		return p.probe()
	}
	p.search = nil
	if p.probeAt() == never && len(p.attempts) > 0 {
		oldest := p.attempts[0]
		p.forgetAttempt(oldest)
		return doCancelAttempt, oldest
	}
	return p.probe()
}

func (p *planner) probe() (action, *attempt) {
	if p.now < p.probeAt() {
		return doNothing, nil
	}
	p.stream.probedAt = p.now
	return doConnect, p.connect(p.stream.own)
}

func (p *planner) connect(target *endpoint) *attempt {
	a := &attempt{target: target, since: p.now}
	p.attempts = append(p.attempts, a)
	dials.add(target.address, 1)
	return a
}

func (p *planner) goOnSearching() (action, *attempt) {
	if p.search == nil {
		if p.now >= p.openedAt+stableAfter {
			p.attemptsMade = 0
		}
		p.endpoints.startSearch(p.address, p.stream.tryFirst)
		p.search = &search{steppedAt: p.now, fraction: rand.Float64(), unwatchedAt: never}
	}
	if a := p.tryUnwatched(); a != nil {
		return doConnect, a
	} else if p.now >= p.nextAttemptAt() {
		return p.beginAttempt()
	}
	return doNothing, nil
}

// tryUnwatched has whoever is waiting try, in turn, the addresses that the others cannot reach. No news will come of those.
func (p *planner) tryUnwatched() *attempt {
	s, watched := p.search, p.stream.watched
	var unwatched []*endpoint
	if watched != nil && p.need != needsNothing && p.sharesSearch() {
		unwatched = slices.DeleteFunc(p.endpoints.worthTrying(p.address, true), func(known *endpoint) bool {
			return slices.Contains(watched.Addresses, known.address)
		})
	}
	if len(unwatched) == 0 {
		s.unwatchedAt = never
		return nil
	}
	gap := unwatchedRound / time.Duration(len(unwatched))
	if s.unwatchedAt == never {
		s.unwatchedAt = p.now + rand.N(gap)
	}
	if s.unwatchedAt = min(s.unwatchedAt, p.now+gap); p.now < s.unwatchedAt {
		return nil
	}
	s.unwatchedAt = p.now + gap
	place := slices.IndexFunc(unwatched, isFree)
	if place < 0 {
		return nil
	}
	p.endpoints.putLast(func(known *endpoint) bool { return known == unwatched[place] })
	return p.connect(unwatched[place])
}

func isFree(known *endpoint) bool { return !dials.isBusy(known.address) }

// beginAttempt leaves busy addresses for last, and overlaps no attempt with one of them.
func (p *planner) beginAttempt() (action, *attempt) {
	s := p.search
	if len(s.round) == 0 || (p.now >= p.roundBeganAt+p.longestRound() && !slices.ContainsFunc(s.round, isFree)) {
		s.round, p.roundBeganAt = p.round(), p.now
	}
	place := slices.IndexFunc(s.round, isFree)
	if place < 0 && len(p.attempts) > 0 {
		s.steppedAt, s.latest = p.now+busyWait+rand.N(busyWait), nil
		return doNothing, nil
	}
	place = max(place, 0)
	a := p.connect(s.round[place])
	s.round, s.steppedAt, s.latest, s.fraction = slices.Delete(s.round, place, place+1), p.now, a, rand.Float64()
	p.endpoints.putLast(func(known *endpoint) bool { return known == a.target })
	p.attemptsMade++
	return doConnect, a
}

func (p *planner) longestRound() time.Duration {
	if p.need == needsDeliveries {
		return participantsRound
	}
	return callersRound
}

// sharesSearch reports whether the gateway is owed a Reached for an attempt that is greeted now, or a Moved.
func (p *planner) sharesSearch() bool {
	return p.stream.searchSpacing > 0 && p.outageSpread() > 0 && !p.isSilent()
}

func (p *planner) stragglerExpiresAt() time.Duration {
	if p.straggler == nil {
		return never
	}
	return p.straggler.since + stragglerTimeout
}

// round counts a stream that is overdue as none. A participant keeps it, but it may be a dead one to a machine which is back.
func (p *planner) round() []*endpoint {
	return p.endpoints.round(p.address, p.stream.isOpen && p.now < p.overdueAt())
}

func (p *planner) attemptExpiresAt() time.Duration {
	if len(p.attempts) == 0 {
		return never
	}
	return p.attempts[0].since + p.longestTimeout()
}

func (p *planner) nextAttemptAt() time.Duration {
	s := p.search
	if s == nil {
		return never
	}
	aloneAt := p.nextAttemptAloneAt()
	if !p.sharesSearch() {
		return aloneAt
	}
	// A worker's lease leaves no time to wait for news, so its first round is only spread out.
	spacing, isUrgent := p.stream.searchSpacing, p.need == needsDeliveries && p.backoff() == 0
	if isUrgent {
		spacing = urgentRound / time.Duration(len(p.round()))
	}
	turnAt := s.steppedAt + scaled(spacing, 2*s.fraction)
	if p.attemptsMade == 0 {
		turnAt = s.steppedAt + scaled(spacing, s.fraction)
	} else if isUrgent {
		turnAt = p.roundBeganAt + spacing*time.Duration(p.attemptsMade)
	}
	// A gateway that has stopped answering will pass on no news.
	doubtedAt := p.stream.pingSentAt + giveUpAfter - slowestPing + p.slack
	return min(max(doubtedAt, aloneAt), max(turnAt, p.headStartEndsAt()))
}

func (p *planner) headStartEndsAt() time.Duration {
	if p.search.latest == nil {
		return p.search.steppedAt
	}
	share := p.options.KeepaliveTimeout * headStarts / time.Duration(max(len(p.round())-1, headStarts))
	if p.need == needsDeliveries {
		return p.search.steppedAt + share*2/5
	}
	return p.search.steppedAt + share + p.slack
}

func (p *planner) nextAttemptAloneAt() time.Duration {
	s := p.search
	if p.need == needsNothing && len(p.attempts) > 0 {
		return never
	} else if p.need == needsNothing {
		return s.steppedAt + scaled(p.idleBackoff(), s.fraction)
	}
	earliest, longestRound := p.headStartEndsAt(), p.longestRound()
	if len(s.round) > 0 {
		return earliest
	}
	addresses := time.Duration(len(p.round()))
	if backoff := p.backoff(); backoff > 0 {
		return max(earliest, p.roundBeganAt+scaled(min(backoff*addresses, longestRound), 1-s.fraction/4))
	} else if p.need == needsDeliveries {
		return earliest
	}
	// The spread must leave time to reach the last address, if all the others are dark.
	room := longestRound - p.options.KeepaliveTimeout*min(addresses-1, headStarts)
	if p.stream.isHurried {
		room -= newsTakes
	}
	return max(earliest, s.steppedAt+scaled(min(cmp.Or(p.outageSpread(), p.slack), room), s.fraction))
}

// outageSpread is zero unless the gateway is unavailable. All its streams are then looking, and it knows how widely
// they must spread their attempts.
func (p *planner) outageSpread() time.Duration {
	if p.stream.unavailable == nil || p.stream.isToldToGo {
		return 0
	}
	return max(time.Duration(p.stream.unavailable.RetryAfterMs)*time.Millisecond, firstBackoff)
}

// backoff is the mean time between attempts, or zero until there have been enough for one round.
func (p *planner) backoff() time.Duration {
	rounds := p.attemptsMade / len(p.round())
	if rounds == 0 {
		return 0
	}
	return cmp.Or(p.outageSpread(), p.slack+doubled(firstBackoff, rounds-1, longestBackoff))
}

// idleBackoff is the longest wait before each attempt, when nobody is waiting.
func (p *planner) idleBackoff() time.Duration {
	switch spread := p.outageSpread(); {
	case p.search.timeouts > 0:
		return doubled(firstStormBackoff, p.search.timeouts-1, longestStormBackoff)
	case spread > 0:
		return doubled(spread, p.attemptsMade, 2*spread)
	case !p.stream.isOpen && p.address != "":
		return min(max(crowdBackoffFactor*p.pingAfter, idleBackoff), longestStormBackoff)
	}
	return cmp.Or(2*p.backoff(), p.slack)
}

func scaled(limit time.Duration, fraction float64) time.Duration {
	return time.Duration(float64(limit) * fraction)
}
