//go:build cluster

// These tests need a cluster at $GAVEL_ENDPOINTS, which sdk/test provides.

package worker_test

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"testing"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
	"gavel.example/gavel.git/sdk/go/worker"
)

// start runs a worker on a new queue. stop shuts it down, and returns what Run did.
func start[P, R any](t *testing.T, w *worker.Worker, handle func(context.Context, *worker.Attempt, P) (R, error)) (client *gavel.Client, queue string, stop func() error) {
	client, err := gavel.NewClient(gavel.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	queue = gavel.NewKey()
	worker.Handle(w, queue, handle)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() { done <- w.Run(ctx) }()
	return client, queue, func() error { cancel(); return <-done }
}

func TestNoPayloadOrHandlerLeavesAJobRunning(t *testing.T) {
	client, queue, stop := start(t, &worker.Worker{}, func(_ context.Context, _ *worker.Attempt, how string) (any, error) {
		switch how {
		case "exit":
			runtime.Goexit()
		case "binary":
			return nil, errors.New("not \xff text")
		}
		return make(chan int), nil
	})
	defer stop()
	for payload, want := range map[any]string{
		7: "not what the handler takes", "exit": "ended its goroutine", "binary": "not ? text",
	} {
		job, err := client.SubmitJob(t.Context(), gavel.JobSpec{Queue: queue, Payload: payload, MaxAttempts: 1}, gavel.JobFinished)
		if err != nil || job.State != gavel.Failed || !strings.Contains(job.Error, want) {
			t.Errorf("%v: got %+v, %v; want a failure with %q", payload, job, err, want)
		}
	}
	job, err := client.SubmitJob(t.Context(), gavel.JobSpec{Queue: queue, Payload: "channel"}, gavel.JobFinished)
	if err != nil || job.State != gavel.Succeeded || job.ResultDropped == "" ||
		string(job.Result) != "gavel: result dropped: "+job.ResultDropped {
		t.Errorf("got %+v, %v; want a success with a note", job, err)
	}
}

func TestAJobThatOutlastsTheGraceIsCancelledAndNotReported(t *testing.T) {
	started := make(chan struct{})
	client, queue, stop := start(t, &worker.Worker{Grace: 50 * time.Millisecond}, func(ctx context.Context, _ *worker.Attempt, _ []byte) (any, error) {
		close(started)
		<-ctx.Done()
		return "half done", nil
	})
	job, err := client.Enqueue(t.Context(), gavel.JobSpec{Queue: queue, AtMostOnce: true})
	if err != nil {
		t.Fatal(err)
	}
	<-started
	if err := stop(); err != nil {
		t.Fatal(err)
	}
	if job, err := client.WaitForJob(t.Context(), job.Key, gavel.JobFinished); err != nil || job.State != gavel.Lost {
		t.Errorf("got %+v, %v; want it lost", job, err)
	}
}

func TestHooksNestAroundAHandlerAndPassItTheirContext(t *testing.T) {
	type path struct{}
	w := &worker.Worker{}
	for _, label := range []string{"outer", "inner"} {
		w.Around(func(ctx context.Context, _ *worker.Attempt, next func(context.Context) error) error {
			before, _ := ctx.Value(path{}).(string)
			return next(context.WithValue(ctx, path{}, before+"/"+label))
		})
	}
	client, queue, stop := start(t, w, func(ctx context.Context, _ *worker.Attempt, _ []byte) (any, error) {
		return ctx.Value(path{}), nil
	})
	defer stop()
	job, err := client.SubmitJob(t.Context(), gavel.JobSpec{Queue: queue}, gavel.JobFinished)
	if err != nil || string(job.Result) != `"/outer/inner"` {
		t.Errorf("got %+v, %v", job, err)
	}
}
