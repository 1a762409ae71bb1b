package gavel

import (
	"errors"
	"fmt"
	"time"

	"gavel.example/gavel.git/sdk/go/internal/link"
)

// A Code says why a call failed, spelled as in HTTP and on the command line. Test for one with [errors.Is].
type Code string

const (
	// OutcomeUnknown means that the request may yet take effect. Send it again with the same key.
	OutcomeUnknown Code = "outcome_unknown"
	// KeyExpired means that the key is too old to check. It may have run once, and was not run now.
	KeyExpired Code = "key_expired"
	// NotFound means that nothing had been saved under the key.
	NotFound Code = "not_found"
)

// These are refusals. See [ErrRefused].
const (
	NoQuorum         Code = "no_quorum"
	Recovering       Code = "recovering"
	ShardUnavailable Code = "shard_unavailable"
	Overloaded       Code = "overloaded"
	Conflict         Code = "conflict"
	KeyReused        Code = "key_reused"
	Invalid          Code = "invalid"
	TooLarge         Code = "too_large"
	Unauthenticated  Code = "unauthenticated"
	Forbidden        Code = "forbidden"
	// AttemptSuperseded means that the attempt which a transaction would complete is no longer its job's current one.
	AttemptSuperseded Code = "attempt_superseded"
)

func (c Code) Error() string { return string(c) }

var (
	// ErrRefused matches every error which says that the call had no effect, and never will.
	ErrRefused = errors.New("gavel: refused")
	// ErrReplaced stops a worker or a shard whose name a later process has taken.
	ErrReplaced = errors.New("gavel: replaced")
	// ErrQuarantined stops a shard whose data has lost something that it acknowledged. A person must look.
	ErrQuarantined = errors.New("gavel: quarantined")
)

// An Error says why a call failed. If the call's context had ended, it wraps the context's error.
type Error struct {
	Code Code
	// Detail says what went wrong, and what to do about it.
	Detail string
	// Key is the request's key, which the client may have made. Use it to try again.
	Key string
	// RetryAfter is the least time that the cluster asked for before another try, or zero.
	RetryAfter time.Duration
	cause      error
	// It is about the connection, and not about this call.
	holdsEverywhere bool
}

func (e *Error) Error() string {
	if e.Key == "" {
		return fmt.Sprintf("gavel: %s: %s", e.Code, e.Detail)
	}
	return fmt.Sprintf("gavel: %s: %s (key %q)", e.Code, e.Detail, e.Key)
}

func (e *Error) Unwrap() error { return e.cause }

// orNil keeps a nil *Error from becoming an error that is not nil.
func (e *Error) orNil() error {
	if e == nil {
		return nil
	}
	return e
}

// Is matches the error's code and, if that is a refusal, [ErrRefused].
func (e *Error) Is(target error) bool {
	switch e.Code {
	case NoQuorum, Recovering, ShardUnavailable, Overloaded, Conflict,
		KeyReused, Invalid, TooLarge, Unauthenticated, Forbidden, AttemptSuperseded:
		return target == e.Code || target == ErrRefused || (target == link.ErrRefused && e.holdsEverywhere)
	}
	return target == e.Code
}
