// Package completing lets an attempt own the transactions that would complete it, whichever client or goroutine of its
// process sends them. None is sent once its handler has been asked to stop, since that may have left the work half
// done. And a handler that has begun one succeeds only by a commit.
package completing

import (
	"context"
	"sync"
	"time"
)

// How long a stopped attempt is remembered, for the goroutines that its handler has left. By then the cluster knows.
const rememberedFor = time.Minute

type id struct {
	jobKey string
	token  uint64
}

var local sync.Map // id to *Attempt

// An Attempt records how far one has got with completing its job. Nil stands for one of another process.
type Attempt struct {
	id     id
	stands context.Context

	mu           sync.Mutex
	begun        int
	hasCommitted bool
	// By key, how many calls may yet lead to a commit.
	undecided map[string]int
}

// Register comes before the handler is called. The context ends when that is asked to stop.
func Register(stands context.Context, jobKey string, token uint64) *Attempt {
	a := &Attempt{id: id{jobKey, token}, stands: stands}
	local.Store(a.id, a)
	return a
}

// Conclude follows the handler's end. It reports whether a completion was begun and none has committed, and whether
// one still may.
func (a *Attempt) Conclude() (isMissing, mayCommit bool) {
	if a.stands.Err() == nil {
		local.CompareAndDelete(a.id, a)
	} else {
		time.AfterFunc(rememberedFor, func() { local.CompareAndDelete(a.id, a) })
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.begun > 0 && !a.hasCommitted, len(a.undecided) > 0 && !a.hasCommitted
}

// Find returns nil unless the attempt is this process's.
func Find(jobKey string, token uint64) *Attempt {
	found, _ := local.Load(id{jobKey, token})
	a, _ := found.(*Attempt)
	return a
}

func (a *Attempt) change(apply func()) {
	if a != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		apply()
	}
}

// Begin notes that the handler means to complete its job.
func (a *Attempt) Begin() { a.change(func() { a.begun++ }) }

// Withdraw undoes Begin, for a function that is to be called again.
func (a *Attempt) Withdraw() { a.change(func() { a.begun-- }) }

// IsBarred reports whether it is too late to send a completion.
func (a *Attempt) IsBarred() (isBarred bool) {
	a.change(func() { isBarred = a.stands.Err() != nil && !a.hasCommitted })
	return isBarred
}

// Sending comes before a call. It reports whether an earlier one under that key may yet commit.
func (a *Attempt) Sending(key string) (isRepeat bool) {
	a.change(func() {
		if a.undecided == nil {
			a.undecided = map[string]int{}
		}
		isRepeat = a.undecided[key] > 0
		a.undecided[key]++
	})
	return isRepeat
}

// Refused follows a call that has had no effect. That says nothing of others under its key.
func (a *Attempt) Refused(key string) {
	a.change(func() {
		if a.undecided[key] <= 1 {
			delete(a.undecided, key)
		} else {
			a.undecided[key]--
		}
	})
}

// Decided follows a call that has brought a decision.
func (a *Attempt) Decided(key string, isCommitted bool) {
	a.change(func() {
		delete(a.undecided, key)
		a.hasCommitted = a.hasCommitted || isCommitted
	})
}
