package gavel

import (
	"sync"
	"time"
)

const (
	// The most retries that can be saved up, and what the budget starts with.
	budgetCapacity = 64
	// What any success earns, and so how many retries may be refused for each.
	tokensPerSuccess = 0.25
	// Added whatever happens. Without it, a process whose calls are all waiting would never have another success.
	tokensPerSecond = 4
	// What calls that have waited long must leave for newer ones. Otherwise those stuck on one full queue would take all.
	budgetReserve = 8
)

// processBudget is shared by every Client.
var processBudget = retryBudget{tokens: budgetCapacity, refilledAt: time.Now()}

// A retryBudget keeps retries from sustaining an overload. It is a token bucket, after gRPC's retry throttling:
// a retry after Overloaded takes a token, and returns it if it succeeds.
type retryBudget struct {
	mu         sync.Mutex
	tokens     float64
	refilledAt time.Time
}

func (b *retryBudget) recordSuccess(hasToken bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if hasToken {
		b.tokens++
	}
	b.tokens = min(b.tokens+tokensPerSuccess, budgetCapacity)
}

// tryTake takes a token for one retry, if there is one.
func (b *retryBudget) tryTake(hasWaitedLong bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.tokens = min(b.tokens+now.Sub(b.refilledAt).Seconds()*tokensPerSecond, budgetCapacity)
	b.refilledAt = now
	if b.tokens < 1 || hasWaitedLong && b.tokens < budgetReserve+1 {
		return false
	}
	b.tokens--
	return true
}
