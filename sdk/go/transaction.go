package gavel

import (
	"fmt"
	"time"

	"gavel.example/gavel.git/sdk/go/internal/payload"
	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// A TransactionSpec is work for several shards, of which all happens or none does.
type TransactionSpec struct {
	// Key is the idempotency key, a string. If it is left out, the client makes one for each call.
	// An empty one, as from an unset variable, is refused as [Invalid].
	Key   any
	Parts []Part
	// Jobs are enqueued if and only if the transaction commits. One without a key is called KEY.job-N.
	Jobs []JobSpec
	// Completes names a running attempt, whose job succeeds if and only if the transaction commits.
	Completes *Completion
	// VoteTimeout is how long the shards have to vote. The default is 30 s.
	VoteTimeout time.Duration
	// Traceparent is a W3C traceparent for its shards and its jobs. A retry may have another, and an invalid one is ignored.
	Traceparent string
}

// A Part is one shard's share of a transaction.
type Part struct {
	Shard   string
	Payload any
}

// A Completion ends a job with a result, provided that the attempt with this token is still the current one.
// A result that is too large or cannot be encoded is dropped, as a handler's is.
type Completion struct {
	JobKey string
	Token  uint64
	Result any
}

// A TransactionState is pending until the decision, and then never changes.
type TransactionState string

const (
	Pending   TransactionState = "pending"
	Committed TransactionState = "committed"
	Aborted   TransactionState = "aborted"
)

// An AbortCause says why a transaction was aborted.
type AbortCause string

const (
	ShardRefused  AbortCause = "refused"
	ShardTimedOut AbortCause = "timed_out"
	// StaleAttempt means that the attempt that the transaction would complete was no longer the current one.
	StaleAttempt AbortCause = "stale_attempt"
	// Restored means that it was in doubt after the cluster was restored from a backup.
	Restored AbortCause = "restored"
	// AbortedByOperator means that [Client.AbortTransaction] came before the decision.
	AbortedByOperator AbortCause = "operator"
	// ShardRemoved means that one of its shards was removed while it was undecided.
	ShardRemoved AbortCause = "shard_removed"
)

// A Transaction is what the cluster has on record under a key.
type Transaction struct {
	Key   string
	State TransactionState
	// Epoch is that in which it was decided or, while it is pending, begun.
	Epoch uint64
	// Duplicate says that the key was already on record, perhaps from an earlier try of the same call.
	Duplicate bool
	// Applied says that every shard has applied the decision.
	Applied    bool
	AbortCause AbortCause
	// Retryable says that it is aborted, and that the same work may succeed under a new key. This key stays aborted.
	Retryable bool
	// Votes are in the order of the parts.
	Votes []Vote
	// Jobs are the keys of the jobs that it enqueues if it commits.
	Jobs []string
	// WrittenOff names the shards that were removed without having applied its commit. With any, it is never Applied.
	WrittenOff []string
}

// A Vote is a shard's answer to a part.
type Vote struct {
	Shard string
	// Cast is false if the shard has not voted, or had not by the decision.
	Cast bool
	Yes  bool
	// Detail is the shard's result after a yes, and its reason after a no.
	Detail []byte
	// Truncated says that the detail was longer than 4 KiB, and that this is only its start.
	Truncated bool
}

// Reason says in words why the transaction has not committed. It is empty if it has.
func (t *Transaction) Reason() string {
	for _, vote := range t.Votes {
		if t.AbortCause == ShardRefused && vote.Cast && !vote.Yes {
			return fmt.Sprintf("%s voted no: %s", vote.Shard, vote.Detail)
		} else if t.AbortCause == ShardTimedOut && !vote.Cast {
			return vote.Shard + " did not vote in time"
		}
	}
	switch {
	case t.State == Pending:
		return "it has not been decided yet"
	case t.AbortCause == AbortedByOperator:
		return "an operator aborted it"
	case t.AbortCause == ShardRemoved:
		return "one of its shards was removed"
	case t.AbortCause == StaleAttempt:
		return "the attempt that it would complete is no longer the current one"
	}
	return string(t.AbortCause)
}

func (s *TransactionSpec) message() (*pb.TransactionSpec, error) {
	key, err := givenKey(s.Key)
	if err != nil {
		return nil, err
	}
	message := &pb.TransactionSpec{Key: key, VoteTimeoutMs: optionalMillis(s.VoteTimeout), Traceparent: sendable(s.Traceparent)}
	for _, part := range s.Parts {
		encoded, err := payload.Encode(part.Payload)
		if err != nil {
			return nil, fmt.Errorf("the payload for %s: %w", part.Shard, err)
		}
		message.Parts = append(message.Parts, &pb.Part{Shard: part.Shard, Payload: encoded})
	}
	for _, job := range s.Jobs {
		encoded, err := job.message()
		if err != nil {
			return nil, err
		}
		message.Jobs = append(message.Jobs, encoded)
	}
	if s.Completes != nil {
		result := payload.EncodeResult(s.Completes.Result)
		message.Completes = &pb.Completion{JobKey: s.Completes.JobKey, Token: s.Completes.Token, Result: result}
	}
	return message, nil
}

func transactionIn(reply *pb.Reply) *Transaction { return transactionOf(reply.GetTransaction()) }

func transactionOf(message *pb.Transaction) *Transaction {
	if message == nil {
		return nil
	}
	var votes []Vote
	var writtenOff []string
	for _, part := range message.Parts {
		if part.WrittenOff {
			writtenOff = append(writtenOff, part.Shard)
		}
		votes = append(votes, Vote{part.Shard, part.Vote != nil, part.Vote.GetYes(), part.Vote.GetDetail(), part.Vote.GetTruncated()})
	}
	return &Transaction{
		Key:        message.Key,
		State:      TransactionState(pb.Name(message.State, "TRANSACTION_STATE_")),
		Epoch:      message.Epoch,
		Duplicate:  message.Duplicate,
		Applied:    message.Applied,
		AbortCause: AbortCause(pb.Name(message.AbortCause, "ABORT_CAUSE_")),
		Retryable:  message.Retryable,
		Votes:      votes,
		Jobs:       message.Jobs,
		WrittenOff: writtenOff,
	}
}
