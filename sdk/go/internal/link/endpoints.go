package link

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// endpoints are the gateways that a link knows of, and the order in which to try them.
type endpoints struct {
	known  []*endpoint // the next to be tried is first
	learns bool
}

type endpoint struct {
	address  string
	isGiven  bool
	isListed bool
	// It is listed once among others, so it leads to one gateway alone.
	isExclusive bool
	isDrill     bool        // its last failure was a drill's refusal
	failures    int         // how many attempts in a row have got no greeting
	refusal     *pb.Problem // its last word, if that was that it will never serve this link
}

func newEndpoints(given []string, learns bool) endpoints {
	e := endpoints{learns: learns}
	for _, place := range rand.Perm(len(given)) {
		e.known = append(e.known, &endpoint{address: given[place], isGiven: true})
	}
	return e
}

func (e *endpoints) addresses() (addresses []string) {
	for _, known := range e.known {
		addresses = append(addresses, known.address)
	}
	return addresses
}

// areAllDrills reports whether every address that was given has last answered as a drill does.
func (e *endpoints) areAllDrills() bool {
	return !slices.ContainsFunc(e.known, func(known *endpoint) bool { return known.isGiven && !known.isDrill })
}

func (e *endpoints) learn(listed []string) {
	e.known = slices.DeleteFunc(e.known, func(known *endpoint) bool {
		return !known.isGiven && !slices.Contains(listed, known.address)
	})
	for _, address := range listed {
		if e.learns && isAddress(address) && !slices.Contains(e.addresses(), address) {
			e.known = slices.Insert(e.known, rand.N(len(e.known)+1), &endpoint{address: address})
		}
	}
	for _, known := range e.known {
		first := slices.Index(listed, known.address)
		known.isListed = first >= 0
		known.isExclusive = known.isListed && len(listed) > 1 && !slices.Contains(listed[first+1:], known.address)
	}
}

// learnIfIgnorant takes the list of a gateway that cannot serve, which may be older than any other.
func (e *endpoints) learnIfIgnorant(listed []string) {
	if !slices.ContainsFunc(e.known, func(known *endpoint) bool { return known.isListed }) {
		e.learn(listed)
	}
}

func (e *endpoints) mayHaveSeveral() bool { return e.learns || len(e.known) > 1 }

// mayLeadElsewhere reports whether any address could lead to another gateway than the one at current.
func (e *endpoints) mayLeadElsewhere(current string) bool {
	return slices.ContainsFunc(e.known, func(known *endpoint) bool {
		return known.address != current || !known.isExclusive
	})
}

// putLast moves some endpoints to the end of the round, and otherwise keeps its order.
func (e *endpoints) putLast(isMoved func(*endpoint) bool) {
	moved := slices.DeleteFunc(slices.Clone(e.known), func(known *endpoint) bool { return !isMoved(known) })
	e.known = append(slices.DeleteFunc(e.known, isMoved), moved...)
}

// startSearch puts those that are not listed after the rest, then those that failed, and the one that is being left last.
func (e *endpoints) startSearch(leaving, tryFirst string) {
	e.putLast(func(known *endpoint) bool { return !known.isListed })
	e.putLast(func(known *endpoint) bool { return known.failures > 0 })
	e.putLast(func(known *endpoint) bool { return known.address == leaving })
	e.putLast(func(known *endpoint) bool { return known.address != tryFirst })
}

// worthTrying passes over the current stream's address if it is listed, since it is then no balancer's, unless there is
// no other.
func (e *endpoints) worthTrying(last string, hasStream bool) []*endpoint {
	return slices.DeleteFunc(slices.Clone(e.known), func(known *endpoint) bool {
		return hasStream && known.isListed && known.address == last && len(e.known) > 1
	})
}

// round is the order of one round of attempts.
func (e *endpoints) round(last string, hasStream bool) []*endpoint {
	round := e.worthTrying(last, hasStream)
	// Given and learned addresses take turns, since all the given ones may be retired, or all the learned out of reach.
	turns, turnOf := map[bool]int{}, map[*endpoint]int{}
	for _, known := range round {
		turns[known.isGiven]++
		turnOf[known] = turns[known.isGiven]
	}
	slices.SortStableFunc(round, func(a, b *endpoint) int { return cmp.Compare(turnOf[a], turnOf[b]) })
	return round
}

// note records how an attempt ended: with a greeting, or else with this problem.
func (tried *endpoint) note(failure *pb.Problem) {
	tried.failures++
	if failure != nil {
		tried.isDrill = failure.Code == pb.Code_CODE_CONFLICT
	}
	tried.refusal = nil
	if failure == nil {
		tried.failures = 0
	} else if !failure.IsRetryable() || failure.Code == pb.Code_CODE_OVERLOADED {
		tried.refusal = failure
	}
}

// forgetRefusals is for when a gateway has taken the stream. The others may have changed their minds too, as with a new token.
func (e *endpoints) forgetRefusals() {
	for _, known := range e.known {
		known.refusal = nil
	}
}

// anyRefusal says more of why there is no stream than an endpoint that does not answer.
func (e *endpoints) anyRefusal() *pb.Problem {
	for _, known := range e.known {
		if known.refusal != nil {
			return known.refusal
		}
	}
	return nil
}

// generalRefusal is why calls fail at once, if every gateway has refused or would, or most have refused the token.
// A learned address that gives no answer may only be out of reach from here, and is not counted.
func (e *endpoints) generalRefusal() *pb.Problem {
	var refusals, ofToken []*pb.Problem
	others := 0
	for _, known := range e.known {
		if known.refusal.GetHoldsEverywhere() {
			return known.refusal
		}
		if known.refusal != nil {
			refusals = append(refusals, known.refusal)
		} else if known.isGiven || known.failures == 0 {
			others++
		}
		if known.refusal.GetCode() == pb.Code_CODE_UNAUTHENTICATED {
			ofToken = append(ofToken, known.refusal)
		}
	}
	if 2*len(ofToken) > len(refusals)+others {
		return ofToken[0]
	} else if others == 0 {
		// One that is only full may have room later.
		mildest := proto.CloneOf(refusals[max(slices.IndexFunc(refusals, (*pb.Problem).IsRetryable), 0)])
		mildest.HoldsEverywhere = true
		return mildest
	}
	return nil
}
