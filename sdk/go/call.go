package gavel

import (
	"errors"
	"fmt"
	"reflect"

	"google.golang.org/protobuf/proto"

	"gavel.example/gavel.git/sdk/go/internal/completing"
	"gavel.example/gavel.git/sdk/go/internal/link"
	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// A call is one request about a key, through all its tries.
type call struct {
	key    string
	build  func(waitMs *uint64) *pb.Request
	isRead bool
	// The key of a unary call only names it in errors, so no lineage is noted under it.
	isUnary bool
	// How many places it takes in a batch's window, and that window once it has them.
	places int64
	window *window
	// The attempt that it would complete, if that is this process's.
	completes *completing.Attempt
	// That attempt's handler had been asked to stop, so the call is never sent.
	isBarred bool

	client *Client
	// The latest try, or else why there is none.
	sent    link.Sent
	problem *pb.Problem
	// That of the latest try, and of the first that may have taken effect. The call keeps to the second even if the
	// client's notes are crowded out.
	lineage, doubtedIn uint64
}

// A reader returns the answer in a reply, or nil if that is of another kind.
type reader[T any] func(*pb.Reply) *T

// newCall keeps one bad request from breaking the stream that it shares with others.
func newCall(key string, build func(waitMs *uint64) *pb.Request) *call {
	sample := build(nil)
	c := &call{key: key, build: build, isRead: sample.GetGetJob() != nil || sample.GetGetTransaction() != nil}
	if encoded, err := proto.Marshal(sample); err != nil {
		c.problem = pb.Problemf(pb.Code_CODE_INVALID, "keys and names must be UTF-8: %v", err)
	} else if len(encoded) > link.LargestRequest {
		c.problem = pb.Problemf(pb.Code_CODE_TOO_LARGE, "a request's payloads may total %d bytes; send less", pb.PayloadBytes)
	} else {
		c.places = int64(1 + len(encoded)/bytesPerPlace)
	}
	return c
}

// unsendable is the call for a spec that cannot be made into a request.
func unsendable(key any, why error) *call {
	text, _ := givenKey(key)
	return &call{key: text, problem: pb.Problemf(pb.Code_CODE_INVALID, "%v", why)}
}

// givenKey returns "" only for a key that was left out. That is why a spec's Key is not of type string: an empty one
// would pass for none, and a caller's own retry would run the work twice.
func givenKey(key any) (string, error) {
	switch value := reflect.ValueOf(key); {
	case key == nil:
		return "", nil
	case value.Kind() != reflect.String:
		return "", fmt.Errorf("a key must be a string, not %T", key)
	case value.Len() == 0:
		return "", errors.New("a key was given but is empty, so a repeat could not be noticed; give one, or leave it out")
	default:
		return value.String(), nil
	}
}

// submission is the call that sends a spec. key points to the spec's own, which it makes if that was left out.
func submission[M interface{ GetKey() string }](key *any, encode func() (M, error), wrap func(M, *uint64) *pb.Request) *call {
	isKeyNew := *key == nil
	if isKeyNew {
		*key = NewKey()
	}
	message, err := encode()
	if err != nil {
		return unsendable(*key, err)
	}
	return newCall(message.GetKey(), func(waitMs *uint64) *pb.Request {
		request := wrap(message, waitMs)
		request.IsKeyNew = isKeyNew
		return request
	})
}

func submitTransaction(spec TransactionSpec, until TransactionWait) *call {
	c := submitBranches(spec, "", until)
	c.completes.Begin()
	return c
}

// submitBranches sends a transaction whose parts have been prepared under that name, if there is one.
func submitBranches(spec TransactionSpec, name string, until TransactionWait) *call {
	encode := func() (*pb.TransactionSpec, error) {
		message, err := spec.message()
		if err == nil {
			message.Branch = name
		}
		return message, err
	}
	c := submission(&spec.Key, encode, func(message *pb.TransactionSpec, waitMs *uint64) *pb.Request {
		submit := &pb.SubmitTransactionRequest{Transaction: message, Wait: pb.TransactionWait(until), WaitMs: waitMs}
		return &pb.Request{Body: &pb.Request_SubmitTransaction{SubmitTransaction: submit}}
	})
	if spec.Completes != nil {
		c.completes = completing.Find(spec.Completes.JobKey, spec.Completes.Token)
	}
	return c
}

// tellAttempt follows the end of a call that would complete one.
func (c *call) tellAttempt(outcome *Transaction, failure *Error) {
	if failure != nil && failure.Is(ErrRefused) {
		c.completes.Refused(c.key)
	} else if failure == nil && outcome.State != Pending {
		c.completes.Decided(c.key, outcome.State == Committed)
	}
}

func getTransaction(key string, until TransactionWait) *call {
	return newCall(key, func(waitMs *uint64) *pb.Request {
		get := &pb.GetTransactionRequest{Key: key, Wait: pb.TransactionWait(until), WaitMs: waitMs}
		return &pb.Request{Body: &pb.Request_GetTransaction{GetTransaction: get}}
	})
}

func submitJob(spec JobSpec, until JobWait) *call {
	return submission(&spec.Key, spec.message, func(message *pb.JobSpec, waitMs *uint64) *pb.Request {
		submit := &pb.SubmitJobRequest{Job: message, Wait: pb.JobWait(until), WaitMs: waitMs}
		return &pb.Request{Body: &pb.Request_SubmitJob{SubmitJob: submit}}
	})
}

func getJob(key string, until JobWait) *call {
	return newCall(key, func(waitMs *uint64) *pb.Request {
		get := &pb.GetJobRequest{Key: key, Wait: pb.JobWait(until), WaitMs: waitMs}
		return &pb.Request{Body: &pb.Request_GetJob{GetJob: get}}
	})
}

func cancelJob(key string) *call {
	return newCall(key, func(*uint64) *pb.Request {
		return &pb.Request{Body: &pb.Request_CancelJob{CancelJob: &pb.CancelJobRequest{Key: key}}}
	})
}
