package main

import (
	"context"

	gavel "gavel.example/gavel.git/sdk/go"
)

// scheduleOrStuckCall returns nil for a call of another kind.
func scheduleOrStuckCall(ctx context.Context, client *gavel.Client, call order) object {
	switch call.Do {
	case "put_schedule":
		spec := gavel.ScheduleSpec{Cron: call.Cron, Timezone: call.Timezone, Job: call.Job.job(), Missed: call.Missed}
		return schedule(client.PutSchedule(ctx, call.Name, spec))
	case "get_schedule":
		return schedule(client.Schedule(ctx, call.Name))
	case "delete_schedule":
		if err := client.DeleteSchedule(ctx, call.Name); err != nil {
			return failure(err)
		}
		return object{}
	case "list_schedules":
		return describer[gavel.Schedule](schedule).all(must(client.Schedules(ctx)), nil)
	case "abort_transaction":
		return transaction(client.AbortTransaction(ctx, call.Key.(string)))
	case "preview_shard_removal":
		return removal(client.PreviewShardRemoval(ctx, call.Name))
	case "remove_shard":
		return removal(client.RemoveShard(ctx, call.Name, call.WriteOff))
	}
	return nil
}

func schedule(s *gavel.Schedule, err error) object {
	if err != nil {
		return failure(err)
	}
	return object{
		"name": s.Name, "cron": s.Cron, "timezone": s.Timezone, "missed": s.Missed, "next_at_ms": s.Next.UnixMilli(), "jobs": s.Jobs,
	}
}

func removal(r *gavel.ShardRemoval, err error) object {
	if err != nil {
		return failure(err)
	}
	keys := []string{}
	for _, part := range r.Parts {
		keys = append(keys, part.TransactionKey)
	}
	return object{"removed": r.Removed, "parts": keys, "write_off": r.WriteOff}
}
