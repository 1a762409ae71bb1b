/** What a handler is given, and the ways in which it can end. */

import type { JobSpec, Part } from "../model.js";
import type { Payload } from "../payload.js";

export interface Attempt {
  /** The job's. It stays the same if a person retries the job. */
  key: string;
  queue: string;
  payload: Payload;
  /** From 1. */
  number: number;
  /** The fencing token, which is higher than that of every earlier attempt. */
  token: number;
  epoch: number;
  traceparent?: string;
  /** Aborted when the attempt is cancelled, times out, is lost with its lease, or is handed back. */
  signal: AbortSignal;
}

/** What it returns is the job's result, or a `Finish`. If it throws, the job is tried again after its backoff. */
export type Handler = (attempt: Attempt) => unknown;

/** Throw it to fail the job at once. */
export class PermanentFailure extends Error {
  override name = "PermanentFailure";
}

/** Throw it to have the job run again later, at the cost of no attempt. */
export class Snooze extends Error {
  override name = "Snooze";

  constructor(readonly delayMs: number) {
    super(`snoozed for ${delayMs} ms`);
    if (!(delayMs >= 0 && delayMs <= Number.MAX_SAFE_INTEGER)) throw new RangeError(`delayMs cannot be ${delayMs}`);
  }
}

/** Return it to end the job with a transaction, which commits only while this attempt is the current one. */
export class Finish {
  constructor(readonly spec: { parts?: readonly Part[]; jobs?: readonly JobSpec[]; result?: unknown }) {}
}
