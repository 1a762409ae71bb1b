/** Running queues: their limits, their listings, and changes to many jobs at once. docs/guides/queues.md has the rules. */

import type { MessageInitShape } from "@bufbuild/protobuf";
import type { Caller, CallOptions } from "./calls.js";
import type { Job } from "./model.js";
import { Payload } from "./payload.js";
import * as pb from "./pb.js";
import * as wire from "./wire.js";

const LARGEST_PAGE = 1000;
/** So that progress is reported while a large change goes on. */
const JOBS_PER_STEP = 5000;

export interface QueueLimits {
  name: string;
  paused: boolean;
  maxRunning?: number;
  maxPerS?: number;
}

export interface Queue extends QueueLimits {
  ready: number;
  delayed: number;
  running: number;
  /** They wait for their concurrency keys. */
  blocked: number;
  workers: number;
  oldestWaitMs: number;
  failedAttempts: number;
  failedJobs: number;
}

export interface JobFilter<State = "waiting" | "running" | "failed" | "lost"> {
  state: State;
  queue?: string;
  /** Of the jobs' keys. */
  prefix?: string;
  /** Only the failed or lost jobs whose errors have the same pattern as this one. */
  error?: string;
}

export interface ListedJob extends Job {
  payload: Payload;
  savedAt?: Date;
  startedAt?: Date;
  finishedAt?: Date;
  /** Of its last ten attempts that went wrong. */
  errors: { attempt: number; at: Date; error: string }[];
}

/** With neither a queue nor a prefix, `all` must be set. */
type Selection<State> = JobFilter<State> & { all?: boolean };

export interface BulkOptions extends CallOptions {
  /** Only count the jobs. */
  dryRun?: boolean;
  /** Told the totals after each step. The deadline is for one step. */
  onProgress?: (soFar: Readonly<BulkResult>) => void;
}

export interface BulkResult {
  matched: number;
  changed: number;
  /** Why jobs could not be changed, by their keys. */
  skipped: Map<string, string>;
}

export class Queues {
  constructor(private readonly caller: Caller) {}

  async get(name: string, options?: CallOptions): Promise<Queue> {
    return queueOf(await this.caller.unary(pb.Gavel.method.getQueue, () => ({ name }), options));
  }

  async list(options?: CallOptions): Promise<Queue[]> {
    return (await this.caller.unary(pb.Gavel.method.listQueues, () => ({}), options)).queues.map(queueOf);
  }

  pause(name: string, options?: CallOptions): Promise<QueueLimits> {
    return this.#update({ name, paused: true }, options);
  }

  resume(name: string, options?: CallOptions): Promise<QueueLimits> {
    return this.#update({ name, paused: false }, options);
  }

  /** `null` lifts the limit. */
  limitRunning(name: string, maxRunning: number | null, options?: CallOptions): Promise<QueueLimits> {
    return this.#update(maxRunning === null ? { name, liftMaxRunning: true } : { name, maxRunning }, options);
  }

  /** `null` lifts the limit. */
  limitRate(name: string, maxPerS: number | null, options?: CallOptions): Promise<QueueLimits> {
    return this.#update(maxPerS === null ? { name, liftMaxPerS: true } : { name, maxPerS }, options);
  }

  /** Every job that matches. The deadline is for each page. */
  async *jobs({ state, queue, prefix, error, ...others }: JobFilter, options?: CallOptions): AsyncGenerator<ListedJob> {
    let page = "";
    const request = () => {
      wire.refuseOthers(others);
      return { state: wire.valueIn(pb.JobState, "state", state), queue, prefix, error, limit: LARGEST_PAGE, page };
    };
    do {
      const listed = await this.caller.unary(pb.Gavel.method.listJobs, request, options);
      yield* listed.jobs.map(listedJobOf);
      page = listed.nextPage;
    } while (page);
  }

  retryJobs(selection: Selection<"failed" | "lost">, options?: BulkOptions): Promise<BulkResult> {
    return this.#change(pb.BulkAction.RETRY, selection, options);
  }

  dismissJobs(selection: Selection<"failed" | "lost">, options?: BulkOptions): Promise<BulkResult> {
    return this.#change(pb.BulkAction.DISMISS, selection, options);
  }

  cancelJobs(selection: Selection<"waiting" | "running">, options?: BulkOptions): Promise<BulkResult> {
    return this.#change(pb.BulkAction.CANCEL, selection, options);
  }

  async #update(
    change: MessageInitShape<typeof pb.UpdateQueueRequestSchema>,
    options?: CallOptions,
  ): Promise<QueueLimits> {
    return limitsOf(await this.caller.unary(pb.Gavel.method.updateQueue, () => change, options));
  }

  async #change(
    action: pb.BulkAction,
    { state, queue, prefix, error, all, ...others }: Selection<string>,
    { dryRun, onProgress, ...options }: BulkOptions = {},
  ): Promise<BulkResult> {
    const total: BulkResult = { matched: 0, changed: 0, skipped: new Map() };
    const step = (limit: number, page: string) => {
      const request = () => {
        wire.refuseOthers(others);
        return {
          action,
          state: wire.valueIn(pb.JobState, "state", state),
          queue,
          prefix,
          error,
          all,
          dryRun,
          limit,
          page,
        };
      };
      return this.caller.unary(pb.Gavel.method.changeJobs, request, options);
    };

    // The first page fixes which jobs are meant, and changes none. So a late copy of a step takes no newer job.
    let page = (await step(0, "")).nextPage;
    while (page) {
      const { matched, changed, skipped, nextPage } = await step(JOBS_PER_STEP, page);
      total.matched += Number(matched);
      total.changed += Number(changed);
      for (const { key, reason } of skipped) total.skipped.set(key, reason);
      onProgress?.(total);
      page = nextPage;
    }
    return total;
  }
}

function limitsOf({ name, paused, maxRunning, maxPerS }: QueueLimits): QueueLimits {
  return { name, paused, maxRunning, maxPerS };
}

function queueOf(queue: pb.ListQueuesResponse_Queue): Queue {
  return {
    ...limitsOf(queue),
    ready: Number(queue.ready),
    delayed: Number(queue.delayed),
    running: Number(queue.running),
    blocked: Number(queue.blocked),
    workers: Number(queue.workers),
    oldestWaitMs: Number(queue.oldestWaitMs),
    failedAttempts: Number(queue.failedAttempts),
    failedJobs: Number(queue.failedJobs),
  };
}

function listedJobOf(job: pb.Job): ListedJob {
  const errors = job.details?.errors ?? [];
  return {
    ...wire.job(job),
    payload: new Payload(job.spec?.payload ?? new Uint8Array()),
    savedAt: wire.dateOf(job.details?.savedAtMs),
    startedAt: wire.dateOf(job.details?.startedAtMs),
    finishedAt: wire.dateOf(job.details?.finishedAtMs),
    errors: errors.map(({ attempt, atMs, error }) => ({ attempt, at: new Date(Number(atMs)), error })),
  };
}
