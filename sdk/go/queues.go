package gavel

import (
	"context"
	"time"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// NoLimit lifts a queue's limit.
const NoLimit = -1

// QueueLimits hold across all of a queue's workers. A limit that is not set is [NoLimit].
type QueueLimits struct {
	Name         string
	Paused       bool
	MaxRunning   int
	MaxPerSecond float64
}

// A Queue is a queue's limits, and its counts of jobs.
type Queue struct {
	QueueLimits
	// Ready jobs are due. Delayed ones wait for a time or for shards, and Blocked ones for their concurrency keys.
	Ready, Delayed, Blocked, Running uint64
	Workers                          uint64
	// OldestWait is for how long the oldest ready job has been due.
	OldestWait time.Duration
	// FailedAttempts and FailedJobs count from when the queue last had no jobs, workers or limits.
	FailedAttempts, FailedJobs uint64
}

// Queues lists the queues that have jobs, workers or limits.
func (c *Client) Queues(ctx context.Context) ([]*Queue, error) {
	list := new(pb.ListQueuesResponse)
	if err := c.unary(ctx, "ListQueues", "", new(pb.ListQueuesRequest), list); err != nil {
		return nil, err
	}
	var queues []*Queue
	for _, queue := range list.Queues {
		queues = append(queues, queueOf(queue))
	}
	return queues, nil
}

// Queue reads one queue. One that has never been used is empty.
func (c *Client) Queue(ctx context.Context, name string) (*Queue, error) {
	queue := new(pb.ListQueuesResponse_Queue)
	if err := c.unary(ctx, "GetQueue", name, &pb.GetQueueRequest{Name: name}, queue); err != nil {
		return nil, err
	}
	return queueOf(queue), nil
}

// PauseQueue has a queue start no more jobs. It still takes them, and those that are running finish.
func (c *Client) PauseQueue(ctx context.Context, name string) (*QueueLimits, error) {
	return c.updateQueue(ctx, &pb.UpdateQueueRequest{Name: name, Paused: new(true)})
}

// ResumeQueue lets a paused queue start jobs again.
func (c *Client) ResumeQueue(ctx context.Context, name string) (*QueueLimits, error) {
	return c.updateQueue(ctx, &pb.UpdateQueueRequest{Name: name, Paused: new(false)})
}

// LimitRunning lets only so many of a queue's jobs run at once, in the whole cluster. [NoLimit] lifts the limit.
func (c *Client) LimitRunning(ctx context.Context, queue string, maxRunning int) (*QueueLimits, error) {
	if maxRunning == NoLimit {
		return c.updateQueue(ctx, &pb.UpdateQueueRequest{Name: queue, LiftMaxRunning: true})
	}
	// The cluster refuses 0.
	return c.updateQueue(ctx, &pb.UpdateQueueRequest{Name: queue, MaxRunning: new(clampedUint32(maxRunning))})
}

// LimitRate lets only so many of a queue's attempts start in a second, in the whole cluster. [NoLimit] lifts the limit.
func (c *Client) LimitRate(ctx context.Context, queue string, maxPerSecond float64) (*QueueLimits, error) {
	if maxPerSecond == NoLimit {
		return c.updateQueue(ctx, &pb.UpdateQueueRequest{Name: queue, LiftMaxPerS: true})
	}
	return c.updateQueue(ctx, &pb.UpdateQueueRequest{Name: queue, MaxPerS: &maxPerSecond})
}

func (c *Client) updateQueue(ctx context.Context, update *pb.UpdateQueueRequest) (*QueueLimits, error) {
	limits := new(pb.QueueLimits)
	if err := c.unary(ctx, "UpdateQueue", update.Name, update, limits); err != nil {
		return nil, err
	}
	return new(limitsOf(limits.Name, limits.Paused, limits.MaxRunning, limits.MaxPerS)), nil
}

func clampedUint32(n int) uint32 { return uint32(min(max(int64(n), 0), 1<<32-1)) }

func limitsOf(name string, paused bool, maxRunning *uint32, maxPerSecond *float64) QueueLimits {
	limits := QueueLimits{Name: name, Paused: paused, MaxRunning: NoLimit, MaxPerSecond: NoLimit}
	if maxRunning != nil {
		limits.MaxRunning = int(*maxRunning)
	}
	if maxPerSecond != nil {
		limits.MaxPerSecond = *maxPerSecond
	}
	return limits
}

func queueOf(q *pb.ListQueuesResponse_Queue) *Queue {
	return &Queue{
		QueueLimits:    limitsOf(q.Name, q.Paused, q.MaxRunning, q.MaxPerS),
		Ready:          q.Ready,
		Delayed:        q.Delayed,
		Blocked:        q.Blocked,
		Running:        q.Running,
		Workers:        q.Workers,
		OldestWait:     time.Duration(q.OldestWaitMs) * time.Millisecond,
		FailedAttempts: q.FailedAttempts,
		FailedJobs:     q.FailedJobs,
	}
}
