/** What a handler is given, and the ways in which it can end. */

import type { JobSpec, Part } from "../model.js";
import { encode, Payload } from "../payload.js";
import { refuseOthers } from "../wire.js";

export interface Attempt {
  /** The job's. It stays the same if a person retries the job. */
  key: string;
  queue: string;
  payload: Payload;
  /** From 1. */
  number: number;
  /** The fencing token, which is higher than that of every earlier attempt. After a restore it can pass 2^53. */
  token: bigint;
  epoch: number;
  traceparent?: string;
  /** Aborted when the attempt is cancelled, times out, goes to another worker, or is handed back. */
  signal: AbortSignal;
}

/** What it returns is the job's result, or a `Finish`. If it throws, the job is tried again after its backoff. */
export type Handler = (attempt: Attempt) => unknown;

/**
 * Runs around each attempt, and calls `next` once to run the handler. If it throws, that is the attempt's failure.
 * Otherwise the attempt ends as the handler did, whatever the hook returns or catches.
 */
export type Hook = (attempt: Attempt, next: () => Promise<unknown>) => unknown;

/** Makes an attempt for `Worker.rehearse`, or to call a handler with. The payload is encoded as a client would encode it. */
export function testAttempt(given: Partial<Omit<Attempt, "payload">> & { payload?: unknown } = {}): Attempt {
  const { key = "test-job", queue = "test", number = 1, token = 1n, epoch = 1, ...rest } = given;
  const { payload, traceparent, signal = new AbortController().signal, ...others } = rest;
  refuseOthers(others);
  return { key, queue, payload: new Payload(encode(payload)), number, token, epoch, traceparent, signal };
}

/** npm may install two copies of this package, and `instanceof` would take the other's `Finish` for a mere result. */
const KIND = Symbol.for("gavel-sdk.kind");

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

export interface FinishSpec {
  parts?: readonly Part[];
  jobs?: readonly JobSpec[];
  result?: unknown;
  voteTimeoutMs?: number;
  /** By default the attempt's. */
  traceparent?: string;
}

/** Return it to end the job with a transaction, which commits only while this attempt is the current one. */
export class Finish {
  constructor(readonly spec: FinishSpec) {}
}

for (const [kind, { prototype }] of Object.entries({ PermanentFailure, Snooze, Finish })) {
  Object.defineProperty(prototype, KIND, { value: kind });
}

/** Which of the SDK's own classes a value belongs to, if any. */
export function kindOf(value: unknown): "PermanentFailure" | "Snooze" | "Finish" | undefined {
  const kind = (value as { [KIND]?: unknown } | null | undefined)?.[KIND];
  return kind === "PermanentFailure" || kind === "Snooze" || kind === "Finish" ? kind : undefined;
}
