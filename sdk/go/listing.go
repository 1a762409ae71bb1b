package gavel

import (
	"context"
	"iter"
	"strings"
	"time"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

const largestPage = 1000

// A JobFilter says which jobs to list or change.
type JobFilter struct {
	// State is [Waiting], [Running], [Failed] or [Lost].
	State JobState
	// Queue and Prefix, which is that of the jobs' keys, each narrow it unless they are empty.
	Queue, Prefix string
	// Error, unless it is empty, takes only the failed or lost jobs with that error, whatever numbers and ids are in it.
	Error string
}

// A ListedJob is a job with what only a listing tells.
type ListedJob struct {
	Job
	Payload        []byte
	Priority       int32
	ConcurrencyKey string
	// StartedAt is of its latest attempt. It and FinishedAt are zero until they have happened.
	SavedAt, StartedAt, FinishedAt time.Time
	// Errors are those of its last ten attempts that went wrong, oldest first.
	Errors []AttemptError
}

// An AttemptError has the first 128 bytes of why an attempt went wrong.
type AttemptError struct {
	Attempt uint32
	At      time.Time
	Error   string
}

// A JobPage may be short, or even empty, although there are more. On the last, NextPage is empty.
type JobPage struct {
	Jobs     []*ListedJob
	NextPage string
}

// ListJobs reads one page of up to limit jobs, at most 1,000, oldest first. page is "", or an earlier NextPage.
func (c *Client) ListJobs(ctx context.Context, filter JobFilter, limit int, page string) (*JobPage, error) {
	request := &pb.ListJobsRequest{
		State: filter.state(), Queue: filter.Queue, Prefix: filter.Prefix, Limit: new(clampedUint32(limit)), Page: page,
		Error: unlessEmpty(filter.Error),
	}
	list := new(pb.ListJobsResponse)
	if err := c.unary(ctx, "ListJobs", "", request, list); err != nil {
		return nil, err
	}
	answer := &JobPage{NextPage: list.NextPage}
	for _, job := range list.Jobs {
		answer.Jobs = append(answer.Jobs, listedJobOf(job))
	}
	return answer, nil
}

// Jobs goes through every page. A job that stays in its state throughout comes exactly once. An error comes last.
func (c *Client) Jobs(ctx context.Context, filter JobFilter) iter.Seq2[*ListedJob, error] {
	return func(yield func(*ListedJob, error) bool) {
		for next := ""; ; {
			page, err := c.ListJobs(ctx, filter, largestPage, next)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, job := range page.Jobs {
				if !yield(job, nil) {
					return
				}
			}
			if next = page.NextPage; next == "" {
				return
			}
		}
	}
}

// state is unspecified for one that is not known, which the cluster refuses.
func (f JobFilter) state() pb.JobState {
	return pb.JobState(pb.JobState_value["JOB_STATE_"+strings.ToUpper(string(f.State))])
}

func listedJobOf(message *pb.Job) *ListedJob {
	job := &ListedJob{
		Job:            *jobOf(message),
		Payload:        message.Spec.GetPayload(),
		Priority:       message.Spec.GetPriority(),
		ConcurrencyKey: message.Spec.GetConcurrencyKey(),
		SavedAt:        timeAt(message.Details.GetSavedAtMs()),
		StartedAt:      timeAt(message.Details.GetStartedAtMs()),
		FinishedAt:     timeAt(message.Details.GetFinishedAtMs()),
	}
	for _, failure := range message.Details.GetErrors() {
		job.Errors = append(job.Errors, AttemptError{failure.Attempt, timeAt(failure.AtMs), failure.Error})
	}
	return job
}
