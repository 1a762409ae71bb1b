package gavel

import (
	"context"
	"fmt"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

const (
	// How many jobs are changed between two reports of progress.
	bulkStep     uint32 = 5000
	skippedNamed int    = 100
)

// BulkOptions are for [Client.RetryJobs], [Client.DismissJobs] and [Client.CancelJobs].
type BulkOptions struct {
	// All says that a filter with neither a queue nor a prefix is meant. Otherwise such a filter is [Invalid].
	All bool
	// DryRun only counts the jobs that match.
	DryRun bool
	// OnProgress, if it is set, is given the totals after each step.
	OnProgress func(BulkResult)
}

// A BulkResult counts jobs.
type BulkResult struct {
	Matched, Changed uint64
	// Skipped has the reasons, by key, for the first 100 of those that matched and could not be changed.
	Skipped map[string]string
}

// RetryJobs retries every failed or lost job that matches by now.
// After [OutcomeUnknown], some may have been retried: call it again for the rest.
func (c *Client) RetryJobs(ctx context.Context, filter JobFilter, options BulkOptions) (BulkResult, error) {
	return c.changeJobs(ctx, pb.BulkAction_BULK_ACTION_RETRY, filter, options)
}

// DismissJobs dismisses failed or lost jobs, in the manner of [Client.RetryJobs].
func (c *Client) DismissJobs(ctx context.Context, filter JobFilter, options BulkOptions) (BulkResult, error) {
	return c.changeJobs(ctx, pb.BulkAction_BULK_ACTION_DISMISS, filter, options)
}

// CancelJobs cancels waiting or running jobs, in the manner of [Client.RetryJobs].
func (c *Client) CancelJobs(ctx context.Context, filter JobFilter, options BulkOptions) (BulkResult, error) {
	return c.changeJobs(ctx, pb.BulkAction_BULK_ACTION_CANCEL, filter, options)
}

func (c *Client) changeJobs(ctx context.Context, action pb.BulkAction, filter JobFilter, options BulkOptions) (BulkResult, error) {
	// The first call only fixes which jobs are meant, so that a late copy of it can do no harm.
	request := &pb.ChangeJobsRequest{
		Action: action, State: filter.state(), Queue: unlessEmpty(filter.Queue), Prefix: unlessEmpty(filter.Prefix),
		Error: unlessEmpty(filter.Error), All: options.All, DryRun: options.DryRun, Limit: new(uint32(0)),
	}
	total := BulkResult{Skipped: map[string]string{}}
	for {
		step := new(pb.ChangeJobsResponse)
		if err := c.unary(ctx, "ChangeJobs", "", request, step); err != nil && total.Changed > 0 {
			// A refusal would say that nothing was done.
			detail := fmt.Sprintf("%d jobs were changed, and then came %v; repeat the call for the rest", total.Changed, err)
			return total, &Error{Code: OutcomeUnknown, Detail: detail, cause: ctx.Err()}
		} else if err != nil {
			return total, err
		}

		total.add(step)
		if options.OnProgress != nil {
			options.OnProgress(total)
		}
		if step.NextPage == "" {
			return total, nil
		}
		request.Page = step.NextPage
		request.Limit = new(bulkStep)
		if options.DryRun {
			request.Limit = nil
		}
	}
}

func (r *BulkResult) add(step *pb.ChangeJobsResponse) {
	r.Matched += step.Matched
	r.Changed += step.Changed
	for _, job := range step.Skipped[:min(len(step.Skipped), skippedNamed-len(r.Skipped))] {
		r.Skipped[job.Key] = job.Reason
	}
}

func unlessEmpty(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}
