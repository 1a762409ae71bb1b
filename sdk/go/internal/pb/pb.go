// Package pb holds the protocol's messages, which sdk/generate makes from proto/, and its limits.
package pb

import (
	"fmt"
	"strings"
)

// Version is the version of the protocol that this SDK speaks.
const Version = 2

// The sizes that every replica enforces.
const (
	PayloadBytes = 1 << 20  // all the payloads of one request
	ResultBytes  = 64 << 10 // a job's result
	DetailBytes  = 4 << 10  // a vote's detail, or a job's error
	FrameBytes   = 4 << 20
	FrameItems   = 4096
)

// Name spells an enum's value as HTTP and the command line do: JOB_STATE_LOST becomes "lost". Zero has no name.
func Name(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(value.String(), prefix), "UNSPECIFIED"))
}

// Problemf makes a Problem.
func Problemf(code Code, format string, args ...any) *Problem {
	return &Problem{Code: code, Detail: fmt.Sprintf(format, args...)}
}

// Name spells the problem's code as HTTP and the command line do.
func (p *Problem) Name() string { return Name(p.GetCode(), "CODE_") }

// IsRetryable reports whether the same request may succeed later.
func (p *Problem) IsRetryable() bool {
	switch p.GetCode() {
	case Code_CODE_NO_QUORUM, Code_CODE_RECOVERING, Code_CODE_SHARD_UNAVAILABLE, Code_CODE_OVERLOADED,
		Code_CODE_CONFLICT, Code_CODE_OUTCOME_UNKNOWN:
		return true
	}
	return false
}
