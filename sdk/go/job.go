package gavel

import (
	"fmt"
	"strings"
	"time"

	"gavel.example/gavel.git/sdk/go/internal/payload"
	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// A JobSpec is work for any worker that serves its queue.
type JobSpec struct {
	// Key is the idempotency key, a string. If it is left out, the client makes one for each call.
	// An empty one, as from an unset variable, is refused as [Invalid].
	Key     any
	Queue   string
	Payload any
	// Priority orders the jobs of a queue. Higher starts first.
	Priority int32
	// Delay is how long after it is saved the job may start.
	Delay time.Duration
	// RunAt is when the job may start, by the cluster's clock. It cannot go with Delay.
	RunAt time.Time
	// ConcurrencyKey makes the jobs that share it, in any queues, start in the order in which they were saved.
	ConcurrencyKey string
	// ConcurrencyLimit is how many jobs of that key may be under way at once. The default is 1.
	ConcurrencyLimit uint32
	// Timeout limits one attempt. The default is no limit.
	Timeout time.Duration
	// MaxAttempts defaults to 10.
	MaxAttempts uint32
	// Backoff is the wait after the first failure, doubled after each later one. The default is 1 s.
	Backoff time.Duration
	// AtMostOnce never starts the job a second time. If its worker vanishes, it ends as [Lost].
	AtMostOnce bool
	// Traceparent is a W3C traceparent for every attempt. Without one, a transaction's job has the transaction's.
	Traceparent string
}

// A JobState never changes once it is neither waiting nor running.
type JobState string

const (
	Waiting   JobState = "waiting"
	Running   JobState = "running"
	Succeeded JobState = "succeeded"
	Failed    JobState = "failed"
	Cancelled JobState = "cancelled"
	// Lost means that nobody knows whether the job has run, or whether it should. Its Error says why.
	Lost JobState = "lost"
)

// A Job is what the cluster has on record under a key.
type Job struct {
	Key   string
	State JobState
	Queue string
	// Attempts counts those given to workers, including any that did not count against MaxAttempts.
	Attempts uint32
	// Duplicate says that the key was already on record, perhaps from an earlier try of the same call.
	Duplicate bool
	// Result is set once the job has succeeded.
	Result []byte
	// ResultDropped says why, if the job has succeeded but its result could not be kept. Result is then a note of that.
	ResultDropped string
	// Error says why the latest attempt failed.
	Error string
	// RetryOf is the key of the job that a person has retried as this one.
	RetryOf string
	// RetriedAs is the key of the job that a person has retried this one as. That may have been retried in turn.
	RetriedAs string
	// WaitsFor names the shards that have yet to apply the transaction that enqueued it.
	WaitsFor []string
	// WaitReason is set while it is waiting, and DueAt if that is for a time.
	WaitReason WaitReason
	DueAt      time.Time
}

// A WaitReason says what keeps a waiting job from starting.
type WaitReason string

const (
	// WaitsForWorker means that no worker that is fit for the job has a free slot.
	WaitsForWorker WaitReason = "worker"
	// WaitsForTime stands for a Delay, a RunAt or a backoff.
	WaitsForTime WaitReason = "time"
	// WaitsForKey stands for earlier jobs with the same ConcurrencyKey.
	WaitsForKey WaitReason = "key"
	// WaitsForPause means that the job's queue is paused, and WaitsForLimit that the queue is at one of its limits.
	WaitsForPause WaitReason = "pause"
	WaitsForLimit WaitReason = "limit"
	// WaitsForShard means that a shard has yet to apply the transaction that enqueued the job.
	WaitsForShard WaitReason = "shard"
	// WaitsForReopening means that the cluster has been restored from a backup, and not reopened.
	WaitsForReopening WaitReason = "reopening"
)

func (s *JobSpec) message() (*pb.JobSpec, error) {
	key, err := givenKey(s.Key)
	if err != nil {
		return nil, err
	}
	encoded, err := payload.Encode(s.Payload)
	if err != nil {
		return nil, fmt.Errorf("the payload for queue %s: %w", s.Queue, err)
	}
	message := &pb.JobSpec{
		Key:         key,
		Queue:       s.Queue,
		Payload:     encoded,
		Priority:    s.Priority,
		DelayMs:     millis(s.Delay),
		TimeoutMs:   optionalMillis(s.Timeout),
		BackoffMs:   optionalMillis(s.Backoff),
		AtMostOnce:  s.AtMostOnce,
		Traceparent: sendable(s.Traceparent),
	}
	if s.MaxAttempts != 0 {
		message.MaxAttempts = &s.MaxAttempts
	}
	if !s.RunAt.IsZero() {
		message.RunAtMs = new(uint64(max(s.RunAt.Add(time.Millisecond-1).UnixMilli(), 0)))
	}
	if s.ConcurrencyKey != "" {
		message.ConcurrencyKey = &s.ConcurrencyKey
	}
	if s.ConcurrencyLimit != 0 {
		message.ConcurrencyLimit = &s.ConcurrencyLimit
	}
	return message, nil
}

// sendable keeps a garbled traceparent from failing the request. The cluster ignores what is not valid.
func sendable(traceparent string) string { return strings.ToValidUTF8(traceparent, "?") }

// millis rounds up, so that a job never starts early.
func millis(d time.Duration) uint64 {
	return (uint64(max(d, 0)) + uint64(time.Millisecond) - 1) / uint64(time.Millisecond)
}

func optionalMillis(d time.Duration) *uint64 {
	if d == 0 {
		return nil
	}
	return new(millis(d))
}

// timeAt gives the zero time for a field that is absent.
func timeAt(unixMillis uint64) time.Time {
	if unixMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(unixMillis))
}

func jobIn(reply *pb.Reply) *Job { return jobOf(reply.GetJob()) }

func jobOf(message *pb.Job) *Job {
	if message == nil {
		return nil
	}
	return &Job{
		Key:           message.Key,
		State:         JobState(pb.Name(message.State, "JOB_STATE_")),
		Queue:         message.Queue,
		Attempts:      message.Attempts,
		Duplicate:     message.Duplicate,
		Result:        message.Result,
		ResultDropped: message.ResultDropped,
		Error:         message.Error,
		RetryOf:       message.RetryOf,
		RetriedAs:     message.RetriedAs,
		WaitsFor:      message.WaitsFor,
		WaitReason:    WaitReason(pb.Name(message.WaitReason, "WAIT_REASON_")),
		DueAt:         timeAt(message.DueAtMs),
	}
}
