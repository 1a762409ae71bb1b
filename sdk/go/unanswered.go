package gavel

import (
	"cmp"
	"sync"
)

// At least so many of the latest unanswered keys are remembered, and at most twice as many.
const rememberedKeys = 1 << 16

// unanswered has the keys whose writes have had an unknown outcome, each with the lineage that it was first sent to.
// That keeps such a key from being new to another lineage, after a restore from a backup.
type unanswered struct {
	mu           sync.Mutex
	newer, older map[string]uint64
}

// lineageOf returns 0 for any other key.
func (u *unanswered) lineageOf(key string) uint64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return cmp.Or(u.newer[key], u.older[key])
}

func (u *unanswered) note(key string, lineage uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	first := cmp.Or(u.newer[key], u.older[key], lineage)
	if u.newer == nil || len(u.newer) == rememberedKeys {
		u.newer, u.older = map[string]uint64{}, u.newer
	}
	u.newer[key] = first
}
