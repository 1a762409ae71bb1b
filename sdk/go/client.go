// Package gavel is the client of a Gavel cluster, which decides transactions across shards and hands out jobs.
// Packages [gavel/worker] and [gavel/shard] are for the programs that carry them out.
//
// A payload or a result can be any value. A []byte is sent as it is, and anything else as JSON.
package gavel

import (
	"context"
	"log/slog"
	"time"

	"github.com/google/uuid"

	"gavel.example/gavel.git/sdk/go/internal/link"
	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// Options say how to reach a cluster. The zero value reaches that of `gavel dev`.
type Options struct {
	// Endpoints are the addresses of gateways or replicas, as host:port. The default is $GAVEL_ENDPOINTS, separated by commas.
	Endpoints []string
	// FixedEndpoints uses only those, as does GAVEL_FIXED_ENDPOINTS=true. Otherwise the addresses that the gateways list
	// are dialled too, so that the cluster is still found when they have been replaced.
	FixedEndpoints bool
	// Cluster is the only cluster to accept. The default is $GAVEL_CLUSTER, or else the first that is reached.
	Cluster string
	// CAFile is a secured cluster's ca.pem. With it, connections use TLS. The default is $GAVEL_CA_FILE.
	CAFile string
	// TokenFile is from `gavel token create`. The default is $GAVEL_TOKEN_FILE, or else the token in $GAVEL_TOKEN.
	// Both files are read again at each connection, so they can be replaced while the program runs.
	// An open connection is closed within about a second if a CA leaves its file.
	TokenFile string
	// KeepaliveTimeout is how long a gateway that owes an answer may be silent before another is sought.
	// The default is 250 ms. It grows on a slow network.
	KeepaliveTimeout time.Duration
	// Logger defaults to slog's. If it stalls, lines are held back, and then dropped and counted.
	Logger *slog.Logger
	// Zone is the zone that this process is in. Gateways then send it to one in that zone, unless the endpoints are
	// fixed. The default is $GAVEL_ZONE.
	Zone string
	// SkipStreamLimit lets it in beyond the replicas' --max-embedded-streams. This is for short commands.
	SkipStreamLimit bool
}

// A Client submits and reads transactions and jobs. Any number of goroutines may share one.
//
// Each call is sent again, with the same key and to whichever gateway serves, until it has an answer or its context
// ends. A context without a deadline gets 40 s. A call whose work is saved by the deadline returns the state so far.
// All the clients in a process share one budget for retries after [Overloaded].
// The errors that come of a call are of type [*Error].
type Client struct {
	link       *link.Link
	unanswered unanswered
}

// NewClient starts connecting in the background. It fails only if an endpoint is not an address, or a file cannot be read.
func NewClient(options Options) (*Client, error) {
	l, err := link.ForClient(link.Options(options))
	if err != nil {
		return nil, err
	}
	return &Client{link: l}, nil
}

func init() {
	link.NewClient = func(l *link.Link) any { return &Client{link: l} }
}

// Close fails the calls in flight, and any later ones.
func (c *Client) Close() { c.link.Close() }

// NewKey makes an idempotency key that carries its time (a UUIDv7), so that the cluster can safely forget it one day.
func NewKey() string { return uuid.Must(uuid.NewV7()).String() }

// A TransactionWait is how far a transaction must have got before a call returns.
type TransactionWait int32

// A JobWait is how far a job must have got before a call returns.
type JobWait int32

const (
	TransactionSaved   = TransactionWait(pb.TransactionWait_TRANSACTION_WAIT_SAVED)
	TransactionDecided = TransactionWait(pb.TransactionWait_TRANSACTION_WAIT_DECIDED)
	TransactionApplied = TransactionWait(pb.TransactionWait_TRANSACTION_WAIT_APPLIED)

	JobSaved    = JobWait(pb.JobWait_JOB_WAIT_SAVED)
	JobStarted  = JobWait(pb.JobWait_JOB_WAIT_STARTED)
	JobFinished = JobWait(pb.JobWait_JOB_WAIT_FINISHED)
)

// Transact submits a transaction and waits for its decision. An abort is an outcome, not an error.
func (c *Client) Transact(ctx context.Context, spec TransactionSpec) (*Transaction, error) {
	return c.SubmitTransaction(ctx, spec, TransactionDecided)
}

// SubmitTransaction submits a transaction and waits until it is saved, decided or applied.
func (c *Client) SubmitTransaction(ctx context.Context, spec TransactionSpec, until TransactionWait) (*Transaction, error) {
	return callOne(ctx, c, transactionIn, submitTransaction(spec, until))
}

// Transaction reads a transaction. The answer reflects everything that was acknowledged before the call.
func (c *Client) Transaction(ctx context.Context, key string) (*Transaction, error) {
	return c.WaitForTransaction(ctx, key, TransactionSaved)
}

// WaitForTransaction reads a transaction once it is decided or applied.
func (c *Client) WaitForTransaction(ctx context.Context, key string, until TransactionWait) (*Transaction, error) {
	return callOne(ctx, c, transactionIn, getTransaction(key, until))
}

// Enqueue submits a job and waits until it is saved.
func (c *Client) Enqueue(ctx context.Context, spec JobSpec) (*Job, error) {
	return c.SubmitJob(ctx, spec, JobSaved)
}

// SubmitJob submits a job and waits until it is saved, started or finished.
func (c *Client) SubmitJob(ctx context.Context, spec JobSpec, until JobWait) (*Job, error) {
	return callOne(ctx, c, jobIn, submitJob(spec, until))
}

// Job reads a job. The answer reflects everything that was acknowledged before the call.
func (c *Client) Job(ctx context.Context, key string) (*Job, error) {
	return c.WaitForJob(ctx, key, JobSaved)
}

// WaitForJob reads a job once it has started or finished.
func (c *Client) WaitForJob(ctx context.Context, key string, until JobWait) (*Job, error) {
	return callOne(ctx, c, jobIn, getJob(key, until))
}

// CancelJob cancels a job and returns its final state, which is another if it had already finished.
// If a person has retried it, its last retry is cancelled instead, and returned.
// After [NotFound], no cancellation is left on its way to a job that is submitted later.
func (c *Client) CancelJob(ctx context.Context, key string) (*Job, error) {
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	// A copy of a request can arrive after its answer. A late read is harmless, and a late cancellation is not.
	job, err := c.Job(ctx, key)
	for err == nil {
		if job.RetriedAs != "" {
			job, err = c.Job(ctx, job.RetriedAs)
		} else if job.State == Waiting || job.State == Running {
			job, err = callOne(ctx, c, jobIn, cancelJob(job.Key))
		} else {
			break
		}
	}
	return job, err
}
