/** Cron schedules, each tick of which makes one job. docs/guides/schedules.md has the rules. */

import type { Caller, CallOptions } from "./calls.js";
import type { JobSpec } from "./model.js";
import { Payload } from "./payload.js";
import * as pb from "./pb.js";
import * as wire from "./wire.js";

/** Which of a run of missed ticks get jobs. */
type MissedTicks = "latest" | "skip" | "all";

export interface ScheduleSpec {
  /** Five fields, or six with seconds first. */
  cron: string;
  /** A name from the IANA database. UTC by default. */
  timezone?: string;
  job: Omit<JobSpec, "key">;
  missed?: MissedTicks;
  missedAfterMs?: number;
}

export interface Schedule {
  name: string;
  cron: string;
  timezone: string;
  missed: MissedTicks;
  queue: string;
  payload: Payload;
  nextAt?: Date;
  /** How many it has made, and the tick and the key of the latest. */
  jobs: number;
  lastAt?: Date;
  lastJob?: string;
  /** Why it makes no jobs for now. */
  blocked?: string;
}

export class Schedules {
  constructor(private readonly caller: Caller) {}

  /** Makes or replaces one. Putting the same again changes nothing. */
  async put(name: string, spec: ScheduleSpec, options?: CallOptions): Promise<Schedule> {
    const request = () => {
      const { cron, timezone, job, missed = "latest", missedAfterMs, ...others } = spec;
      wire.refuseOthers(others);
      const ticks = {
        missed: wire.valueIn(pb.MissedTicks, "missed", missed),
        missedAfterMs: wire.millis("missedAfterMs", missedAfterMs),
      };
      return { name, spec: { cron, timezone, job: wire.jobSpec(job), ...ticks } };
    };
    return scheduleOf(await this.caller.unary(pb.Gavel.method.putSchedule, request, options));
  }

  async get(name: string, options?: CallOptions): Promise<Schedule> {
    return scheduleOf(await this.caller.unary(pb.Gavel.method.getSchedule, () => ({ name }), options));
  }

  async delete(name: string, options?: CallOptions): Promise<void> {
    await this.caller.unary(pb.Gavel.method.deleteSchedule, () => ({ name }), options);
  }

  /** In the order of their names. */
  async list(options?: CallOptions): Promise<Schedule[]> {
    const schedules: Schedule[] = [];
    let page = "";
    const request = () => ({ page });
    do {
      const listed = await this.caller.unary(pb.Gavel.method.listSchedules, request, options);
      schedules.push(...listed.schedules.map(scheduleOf));
      page = listed.nextPage;
    } while (page);
    return schedules;
  }
}

function scheduleOf({ name, spec, nextAtMs, jobs, lastAtMs, lastJob, blocked }: pb.Schedule): Schedule {
  return {
    name,
    cron: spec?.cron ?? "",
    timezone: spec?.timezone ?? "UTC",
    missed: wire.nameIn(pb.MissedTicks, spec?.missed || pb.MissedTicks.LATEST),
    queue: spec?.job?.queue ?? "",
    payload: new Payload(spec?.job?.payload ?? new Uint8Array()),
    nextAt: wire.dateOf(nextAtMs),
    jobs: Number(jobs),
    lastAt: wire.dateOf(lastAtMs),
    lastJob,
    blocked,
  };
}
