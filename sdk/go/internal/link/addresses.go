package link

import (
	"math/rand/v2"
	"slices"
)

const mostListed = 64

// addresses are those that a link was given or has learned, and the order in which to dial them.
//
// What the replicas list may be out of reach from here, or another spelling of what was given. So the given addresses
// are the first choice until a listed one has worked, and the listed ones from then on. The others are spares.
type addresses struct {
	given, listed []string
	// The last is the one in use, and the first is the next in turn.
	known []string
	// For an address that is not listed: the listed one of the replica that last answered there.
	aliases    map[string]string
	trustsList bool
}

type choice struct {
	endpoint string
	// It may well be dead or out of reach, so nothing waits for it.
	isSpare bool
}

func newAddresses(given []string) addresses {
	known := slices.Clone(given)
	// Each process has its own order, so a failed replica's streams spread over all the others.
	rand.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
	return addresses{given: given, known: known, aliases: map[string]string{}}
}

func (a *addresses) inUse() string { return a.known[len(a.known)-1] }

func (a *addresses) replica(endpoint string) string {
	if replica, ok := a.aliases[endpoint]; ok {
		return replica
	}
	return endpoint
}

func (a *addresses) leadsTo(endpoint, address string) bool {
	return endpoint == address || a.replica(endpoint) == address
}

func (a *addresses) wasGiven(address string) bool {
	return slices.ContainsFunc(a.given, func(endpoint string) bool { return a.leadsTo(endpoint, address) })
}

func (a *addresses) adopt(endpoint string) {
	next := slices.Index(a.known, endpoint) + 1
	a.known = slices.Concat(a.known[next:], a.known[:next])
}

// learn takes the list of the replica in use, which has its own address first.
func (a *addresses) learn(listed []string) {
	if len(listed) == 0 {
		return
	}
	inUse := a.inUse()
	a.listed = listed[:min(len(listed), mostListed)]
	a.trustsList = a.trustsList || slices.Contains(a.listed, inUse)
	if slices.Contains(a.given, inUse) {
		a.aliases[inUse] = listed[0]
	}
	a.known = slices.DeleteFunc(a.known, func(endpoint string) bool {
		return endpoint != inUse && !slices.Contains(a.given, endpoint) && !slices.Contains(a.listed, endpoint)
	})
	for _, address := range a.listed {
		delete(a.aliases, address)
		if isAddress(address) && !slices.Contains(a.known, address) {
			a.known = slices.Insert(a.known, rand.N(len(a.known)), address)
		}
	}
}

func (a *addresses) isFirstChoice(endpoint string) bool {
	if a.trustsList {
		return slices.Contains(a.listed, endpoint)
	}
	return slices.Contains(a.given, endpoint)
}

// usable returns what was given, and what else is known to be worth dialling.
func (a *addresses) usable() []string {
	return slices.DeleteFunc(slices.Clone(a.known), func(endpoint string) bool {
		return !slices.Contains(a.given, endpoint) && !a.isFirstChoice(endpoint)
	})
}

// order has first choices and spares by turns, after the replica that it aims for. Second spellings come last of all.
func (a *addresses) order(aim string) (order []choice) {
	rank := func(endpoint string) (rank int) {
		replica, isAlias := a.aliases[endpoint]
		isDoubtful := a.replica(endpoint) == a.replica(a.inUse()) || isAlias && !slices.Contains(a.listed, replica)
		for _, isWorse := range []bool{!a.leadsTo(endpoint, aim), !a.isFirstChoice(endpoint), isDoubtful} {
			if rank *= 2; isWorse {
				rank++
			}
		}
		return rank
	}
	var firsts, spares, twins []choice
	seen := map[string]bool{}
	for _, endpoint := range slices.SortedStableFunc(slices.Values(a.known), func(x, y string) int { return rank(x) - rank(y) }) {
		switch {
		case seen[a.replica(endpoint)]:
			twins = append(twins, choice{endpoint, true})
		case len(firsts) == 0 || a.isFirstChoice(endpoint):
			firsts = append(firsts, choice{endpoint, false})
		default:
			spares = append(spares, choice{endpoint, true})
		}
		seen[a.replica(endpoint)] = true
	}
	for _, first := range firsts {
		if order = append(order, first); len(spares) > 0 {
			order, spares = append(order, spares[0]), spares[1:]
		}
	}
	return slices.Concat(order, spares, twins)
}
