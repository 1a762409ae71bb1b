package gavel

import (
	"context"
	"strings"
	"time"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// MissedTicks says which of a run of missed ticks get jobs.
type MissedTicks string

const (
	MakeUpLatest MissedTicks = "latest"
	SkipMissed   MissedTicks = "skip"
	// MakeUpAll makes up the last 1,000 at most.
	MakeUpAll MissedTicks = "all"
)

// A ScheduleSpec makes one job at each tick of a cron expression.
type ScheduleSpec struct {
	// Cron has five fields, or six with seconds first.
	Cron string
	// Timezone is a name from the IANA database. The default is UTC.
	Timezone string
	// Job must have no Key, since each tick's job has its own.
	Job JobSpec
	// Missed defaults to [MakeUpLatest].
	Missed MissedTicks
	// MissedAfter is how long after its time a tick that has no job counts as missed. The default is a minute.
	MissedAfter time.Duration
}

// A Schedule is what the cluster has on record under a schedule's name. A time that it does not have is zero.
type Schedule struct {
	Name, Cron, Timezone string
	// Queue and Payload are those of its jobs.
	Queue       string
	Payload     []byte
	Missed      MissedTicks
	MissedAfter time.Duration
	// Next is the next tick that is to get a job. It is in the past while that is overdue.
	Next time.Time
	// Jobs counts those that it has made. Last and LastJob are the tick and the key of the latest.
	Jobs    uint64
	Last    time.Time
	LastJob string
	// Skipped is when it last passed over ticks without making their jobs.
	Skipped time.Time
	// Blocked says why it makes no jobs for now, if it does not.
	Blocked string
	Updated time.Time
	// UpdatedBy is empty in a cluster without tokens.
	UpdatedBy string
}

// PutSchedule creates or replaces a schedule. The same spec again changes nothing, so a service may put it at each start.
func (c *Client) PutSchedule(ctx context.Context, name string, spec ScheduleSpec) (*Schedule, error) {
	job, err := spec.Job.message()
	if err != nil {
		return nil, &Error{Code: Invalid, Detail: err.Error(), Key: name}
	}
	missed, isKnown := pb.MissedTicks_value["MISSED_TICKS_"+strings.ToUpper(string(spec.Missed))]
	if !isKnown && spec.Missed != "" {
		return nil, &Error{Code: Invalid, Detail: "missed must be latest, skip or all", Key: name}
	}
	message := &pb.ScheduleSpec{Cron: spec.Cron, Job: job, Missed: pb.MissedTicks(missed), MissedAfterMs: optionalMillis(spec.MissedAfter)}
	if spec.Timezone != "" {
		message.Timezone = &spec.Timezone
	}

	answer := new(pb.Schedule)
	if err := c.unary(ctx, "PutSchedule", name, &pb.PutScheduleRequest{Name: name, Spec: message}, answer); err != nil {
		return nil, err
	}
	return scheduleOf(answer), nil
}

// Schedule reads a schedule. The answer reflects everything that was acknowledged before the call.
func (c *Client) Schedule(ctx context.Context, name string) (*Schedule, error) {
	answer := new(pb.Schedule)
	if err := c.unary(ctx, "GetSchedule", name, &pb.GetScheduleRequest{Name: name}, answer); err != nil {
		return nil, err
	}
	return scheduleOf(answer), nil
}

// DeleteSchedule ends a schedule. The jobs that it has made stay.
func (c *Client) DeleteSchedule(ctx context.Context, name string) error {
	return c.unary(ctx, "DeleteSchedule", name, &pb.DeleteScheduleRequest{Name: name}, new(pb.DeleteScheduleResponse))
}

// Schedules lists every schedule, in the order of their names.
func (c *Client) Schedules(ctx context.Context) ([]*Schedule, error) {
	var schedules []*Schedule
	for request := (&pb.ListSchedulesRequest{Limit: new(uint32(1000))}); ; {
		page := new(pb.ListSchedulesResponse)
		if err := c.unary(ctx, "ListSchedules", "", request, page); err != nil {
			return nil, err
		}
		for _, schedule := range page.Schedules {
			schedules = append(schedules, scheduleOf(schedule))
		}
		if page.NextPage == "" {
			return schedules, nil
		}
		request.Page = page.NextPage
	}
}

func scheduleOf(message *pb.Schedule) *Schedule {
	spec := message.GetSpec()
	return &Schedule{
		Name:        message.Name,
		Cron:        spec.GetCron(),
		Timezone:    spec.GetTimezone(),
		Queue:       spec.GetJob().GetQueue(),
		Payload:     spec.GetJob().GetPayload(),
		Missed:      MissedTicks(pb.Name(spec.GetMissed(), "MISSED_TICKS_")),
		MissedAfter: time.Duration(spec.GetMissedAfterMs()) * time.Millisecond,
		Next:        timeOrZero(message.NextAtMs),
		Jobs:        message.Jobs,
		Last:        timeOrZero(message.LastAtMs),
		LastJob:     message.GetLastJob(),
		Skipped:     timeOrZero(message.SkippedAtMs),
		Blocked:     message.GetBlocked(),
		Updated:     timeOrZero(&message.UpdatedAtMs),
		UpdatedBy:   message.GetUpdatedBy(),
	}
}

func timeOrZero(millis *uint64) time.Time {
	if millis == nil {
		return time.Time{}
	}
	return time.UnixMilli(int64(*millis))
}
