package worker

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// Permanent marks an error as one that fails the job, however many attempts it has left. Permanent(nil) is nil.
func Permanent(err error) error {
	if err == nil {
		return nil
	}
	return marked{err, permanent}
}

// Snooze returns an error that runs the job again after the delay, and costs it no attempt. Even an at-most-once job
// starts again. [errors.Is] matches two of the same delay.
func Snooze(delay time.Duration) error { return snooze(delay) }

// IsPermanent reports whether a handler's error would fail its job for good.
func IsPermanent(err error) bool {
	_, isSnoozed := find[snooze](err)
	found, _ := find[marked](err)
	return found.mark == permanent && !isSnoozed
}

type snooze time.Duration

func (s snooze) Error() string { return fmt.Sprintf("snoozed for %v", time.Duration(s)) }

// A marked error ends its attempt in another way than as an ordinary failure.
type marked struct {
	error
	mark mark
}

type mark int

const (
	permanent mark = iota + 1
	notStarted
	handedBack
	unknown
	stopped
)

func (m marked) Unwrap() error { return m.error }

// find is errors.AsType for a handler's error, whose own Unwrap or As may panic, as those of a nil pointer do.
func find[T error](err error) (found T, ok bool) {
	defer func() { _ = recover() }()
	return errors.AsType[T](err)
}

var (
	errStopping = errors.New("the worker was stopping")
	errStopped  = errors.New("the attempt has timed out, or its job was cancelled")
	errTooLate  = errors.New("the worker was too busy to start it in time")
	errNotBegun = errors.New("it was stopped before it began")

	errNotCompleted = errors.New("the handler returned, but the transaction that was to complete its job has not committed")
)

// withCompletion returns how a handler has ended, given what has become of the transactions that would complete its job.
func withCompletion(err error, isMissing, mayCommit bool) error {
	if err == nil && isMissing {
		err = errNotCompleted
	}
	if _, isMarked := find[marked](err); mayCommit && !isMarked {
		return marked{err, unknown}
	}
	return err
}

func ending(dispatch uint64, result []byte, err error) *pb.WorkerReport_Ending {
	ending := &pb.WorkerReport_Ending{Dispatch: dispatch}
	if err == nil {
		ending.Outcome = &pb.WorkerReport_Ending_Result{Result: result}
		return ending
	}
	if delay, ok := find[snooze](err); ok {
		// Rounded up, so that the job never starts early.
		millis := (uint64(max(delay, 0)) + uint64(time.Millisecond) - 1) / uint64(time.Millisecond)
		ending.Outcome = &pb.WorkerReport_Ending_SnoozeMs{SnoozeMs: millis}
		return ending
	}
	text := fmt.Sprint(err)
	text = strings.ToValidUTF8(text[:min(len(text), pb.DetailBytes)], "?")
	switch found, _ := find[marked](err); found.mark {
	case permanent:
		ending.Outcome = &pb.WorkerReport_Ending_PermanentError{PermanentError: text}
	case notStarted:
		ending.Outcome = &pb.WorkerReport_Ending_NotStarted{NotStarted: text}
	case handedBack:
		ending.Outcome = &pb.WorkerReport_Ending_HandedBack{HandedBack: text}
	case stopped:
		ending.Outcome = &pb.WorkerReport_Ending_Stopped{Stopped: &pb.WorkerReport_Stopped{}}
	case unknown:
		ending.Outcome = &pb.WorkerReport_Ending_Unknown{Unknown: text}
	default:
		ending.Outcome = &pb.WorkerReport_Ending_Error{Error: text}
	}
	return ending
}
