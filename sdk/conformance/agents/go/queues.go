package main

import (
	"cmp"
	"context"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
)

// controls are an order's fields for running queues.
type controls struct {
	RunAt            time.Time `json:"run_at"`
	ConcurrencyKey   string    `json:"concurrency_key"`
	ConcurrencyLimit uint32    `json:"concurrency_limit"`
	NewKey           *string   `json:"new_key"`
	MaxRunning       *int      `json:"max_running"`
	MaxPerSecond     *float64  `json:"max_per_s"`
	DryRun           bool      `json:"dry_run"`
	All              bool
	State            gavel.JobState
	Prefix           string
	Error            string
}

func runQueues(ctx context.Context, client *gavel.Client, call order) object {
	filter := gavel.JobFilter{State: call.State, Queue: call.Queue, Prefix: call.Prefix, Error: call.Error}
	options := gavel.BulkOptions{All: call.All, DryRun: call.DryRun}
	options.OnProgress = func(soFar gavel.BulkResult) { say(object{"progress": soFar.Matched}) }
	switch call.Do {
	case "retry_job":
		if call.NewKey != nil {
			return job(client.RetryJobAs(ctx, call.Key.(string), *call.NewKey))
		}
		return job(client.RetryJob(ctx, call.Key.(string)))
	case "dismiss_job":
		return job(client.DismissJob(ctx, call.Key.(string)))
	case "iter_jobs":
		return allJobs(ctx, client, filter)
	case "retry_jobs":
		return bulk(client.RetryJobs(ctx, filter, options))
	case "dismiss_jobs":
		return bulk(client.DismissJobs(ctx, filter, options))
	case "cancel_jobs":
		return bulk(client.CancelJobs(ctx, filter, options))
	case "list_queues":
		return describer[gavel.Queue](queue).all(must(client.Queues(ctx)), nil)
	case "get_queue":
		return queue(client.Queue(ctx, call.Queue))
	case "pause_queue":
		return limits(client.PauseQueue(ctx, call.Queue))
	case "resume_queue":
		return limits(client.ResumeQueue(ctx, call.Queue))
	case "limit_running":
		return limits(client.LimitRunning(ctx, call.Queue, *cmp.Or(call.MaxRunning, new(gavel.NoLimit))))
	case "limit_rate":
		return limits(client.LimitRate(ctx, call.Queue, *cmp.Or(call.MaxPerSecond, new(float64(gavel.NoLimit)))))
	}
	panic("unknown call " + call.Do)
}

func allJobs(ctx context.Context, client *gavel.Client, filter gavel.JobFilter) object {
	results := []object{}
	for listed, err := range client.Jobs(ctx, filter) {
		if err != nil {
			return failure(err)
		}
		failures := []object{}
		for _, failed := range listed.Errors {
			failures = append(failures, object{"attempt": failed.Attempt, "at": unixMillis(failed.At), "error": failed.Error})
		}
		described := job(&listed.Job, nil)
		described["payload"], described["errors"] = string(listed.Payload), failures
		described["saved_at"], described["finished_at"] = unixMillis(listed.SavedAt), unixMillis(listed.FinishedAt)
		results = append(results, described)
	}
	return object{"results": results}
}

func bulk(result gavel.BulkResult, err error) object {
	if err != nil {
		return failure(err)
	}
	return object{"matched": result.Matched, "changed": result.Changed, "skipped": result.Skipped}
}

func limits(l *gavel.QueueLimits, err error) object {
	if err != nil {
		return failure(err)
	}
	return object{"name": l.Name, "paused": l.Paused, "max_running": orNull(l.MaxRunning), "max_per_s": orNull(l.MaxPerSecond)}
}

func queue(q *gavel.Queue, err error) object {
	if err != nil {
		return failure(err)
	}
	described := limits(&q.QueueLimits, nil)
	described["ready"], described["blocked"], described["running"] = q.Ready, q.Blocked, q.Running
	return described
}

func orNull[T int | float64](limit T) any {
	if limit == gavel.NoLimit {
		return nil
	}
	return limit
}

func unixMillis(t time.Time) any {
	if t.IsZero() {
		return nil
	}
	return t.UnixMilli()
}
