//go:build cluster

// These tests need a cluster at $GAVEL_ENDPOINTS, which sdk/test provides.

package gavel_test

import (
	"context"
	"errors"
	"testing"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
)

func connect(t testing.TB) *gavel.Client {
	client, err := gavel.NewClient(gavel.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	if _, err := client.Job(t.Context(), "absent"); !errors.Is(err, gavel.NotFound) {
		t.Fatal(err)
	}
	return client
}

func TestCancellingACallLeavesDoubtOnlyIfItWasSent(t *testing.T) {
	client, job := connect(t), gavel.JobSpec{Queue: gavel.NewKey()}
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(500*time.Millisecond, cancel)
	for _, want := range []error{gavel.OutcomeUnknown, gavel.ErrRefused} {
		_, err := client.SubmitJob(ctx, job, gavel.JobFinished)
		if !errors.Is(err, want) || !errors.Is(err, context.Canceled) {
			t.Errorf("got %v, want %v because of the context", err, want)
		}
	}
}

func TestWhatCannotBeSentIsRefused(t *testing.T) {
	client := connect(t)
	for _, job := range []gavel.JobSpec{{Queue: "q", Key: "\xff"}, {Queue: "q", Payload: make(chan int)}} {
		if _, err := client.Enqueue(t.Context(), job); !errors.Is(err, gavel.Invalid) {
			t.Errorf("%+v: got %v, want it invalid", job, err)
		}
	}
	client.Close()
	if _, err := client.Enqueue(t.Context(), gavel.JobSpec{Queue: "q"}); !errors.Is(err, gavel.ErrRefused) {
		t.Errorf("after Close: got %v, want it refused", err)
	}
}

func TestOnlyAKeyThatIsLeftOutIsMade(t *testing.T) {
	type orderID string
	client, queue := connect(t), gavel.NewKey()
	for _, key := range []any{"", orderID(""), 0, (*string)(nil), []byte{}} {
		job := gavel.JobSpec{Key: key, Queue: queue}
		_, ofJob := client.Enqueue(t.Context(), job)
		_, ofTransaction := client.Transact(t.Context(), gavel.TransactionSpec{Key: key, Jobs: []gavel.JobSpec{{Queue: queue}}})
		_, ofItsJob := client.Transact(t.Context(), gavel.TransactionSpec{Jobs: []gavel.JobSpec{job}})
		for _, err := range []error{ofJob, ofTransaction, ofItsJob} {
			if !errors.Is(err, gavel.Invalid) {
				t.Errorf("the key %#v: got %v, want it invalid", key, err)
			}
		}
	}
	if job, err := client.Enqueue(t.Context(), gavel.JobSpec{Key: orderID(queue), Queue: queue}); err != nil || job.Key != queue {
		t.Errorf("a key of the caller's own type: got %+v, %v", job, err)
	}
}
