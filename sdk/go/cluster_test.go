//go:build cluster

// These tests need a cluster at $GAVEL_ENDPOINTS, which sdk/test provides.

package gavel_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"gavel"
)

func connect(t *testing.T) *gavel.Client {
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
