/** Transactions and jobs, as they are submitted and as they are reported. docs/guides/jobs.md explains the options. */

import type { Payload } from "./payload.js";

export interface JobSpec {
  queue: string;
  payload?: unknown;
  /** The idempotency key. Give your own if your program may crash and try again. */
  key?: string;
  /** Within a queue, higher starts first. */
  priority?: number;
  delayMs?: number;
  runAt?: Date;
  /** Jobs that share one start in the order in which they were saved. */
  concurrencyKey?: string;
  concurrencyLimit?: number;
  /** For one attempt. */
  timeoutMs?: number;
  maxAttempts?: number;
  backoffMs?: number;
  /** Never start it again if it may have run. */
  atMostOnce?: boolean;
  traceparent?: string;
}

export interface Part {
  shard: string;
  payload: unknown;
}

export interface TransactionSpec {
  /** The idempotency key. Give your own if your program may crash and try again. */
  key?: string;
  parts?: readonly Part[];
  /** They are enqueued if and only if it commits. */
  jobs?: readonly JobSpec[];
  voteTimeoutMs?: number;
  traceparent?: string;
}

export type JobWait = "saved" | "started" | "finished";
export type TransactionWait = "saved" | "decided" | "applied";
export type JobState = "waiting" | "running" | "succeeded" | "failed" | "cancelled" | "lost";

export interface Job {
  key: string;
  queue: string;
  state: JobState;
  attempts: number;
  /** The key was on record before this try, which may be because of this call's own earlier try. */
  duplicate: boolean;
  result: Payload;
  /** Why, if it has succeeded but its result could not be kept. `result` is then a note of that, and not JSON. */
  resultDropped?: string;
  /** Why the latest attempt failed. */
  error?: string;
  /** The failed or lost job that this one repeats. */
  retryOf?: string;
  /** The job that a person has retried this one as. That may have been retried in turn. */
  retriedAs?: string;
  waitReason?: "worker" | "time" | "key" | "pause" | "limit" | "shard" | "reopening";
  dueAt?: Date;
  /** The shards that have yet to apply the transaction that enqueued it. */
  waitsFor: string[];
}

export interface PartStatus {
  shard: string;
  /** Absent if it had not voted when the transaction was decided. `detail` is its result, or its reason as text. */
  vote?: { yes: boolean; detail: Payload; truncated: boolean };
  /** It has committed, and its shard was removed without having applied it. */
  writtenOff: boolean;
}

export interface Transaction {
  key: string;
  state: "pending" | "committed" | "aborted";
  epoch: number;
  duplicate: boolean;
  /** Every shard has applied the decision. */
  applied: boolean;
  abortCause?: "refused" | "timed_out" | "stale_attempt" | "restored" | "operator" | "shard_removed";
  /** Why it aborted, in words. */
  reason?: string;
  /** It has aborted, and the same work may succeed under a new key. */
  retryable: boolean;
  parts: PartStatus[];
  /** The keys of its jobs. */
  jobs: string[];
}
