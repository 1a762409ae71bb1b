package worker

import (
	"sync"
	"time"
)

// A clock times an attempt from its handler's start. It lets a Finish end first, since the work is done by then.
type clock struct {
	mu sync.Mutex
	// Asks the handler to stop.
	expire func()
	// How many calls of Finish are under way or have committed.
	finishes  int
	isDue     bool
	expiredAt time.Time
}

// start returns a function that stops the clock.
func (c *clock) start(timeout time.Duration, expire func()) (stop func() bool) {
	return time.AfterFunc(timeout, func() {
		c.change(func() { c.isDue, c.expire = true, expire })
	}).Stop
}

func (c *clock) beginFinish() { c.change(func() { c.finishes++ }) }

// failFinish follows a Finish that has not committed. What a handler does after a commit is no longer timed.
func (c *clock) failFinish() { c.change(func() { c.finishes-- }) }

func (c *clock) change(apply func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	apply()
	if c.isDue && c.finishes == 0 && c.expiredAt.IsZero() {
		c.expiredAt = time.Now()
		c.expire()
	}
}

// hasOverrun reports whether the handler was asked to stop for its timeout, and at least this long ago.
func (c *clock) hasOverrun(by time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.expiredAt.IsZero() && time.Since(c.expiredAt) >= by
}
