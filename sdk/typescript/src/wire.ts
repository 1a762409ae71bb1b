/** Translates between the SDK's types and the protocol's. What cannot be translated throws. */

import { create } from "@bufbuild/protobuf";
import type { Job, JobSpec, PartStatus, Transaction, TransactionSpec } from "./model.js";
import { encode, Payload } from "./payload.js";
import * as pb from "./pb.js";

type Enum = Record<string, string | number>;

/** An enum's value as users write it. `undefined` if it is unspecified, or newer than this SDK. */
export function nameIn<Name extends string | undefined>(type: Enum, value: number): Name {
  return (value === 0 ? undefined : type[value]?.toString().toLowerCase()) as Name;
}

export function valueIn(type: Enum, field: string, name: string): number {
  const value = type[name.toUpperCase()];
  if (typeof value !== "number") throw new RangeError(`${field} cannot be "${name}"`);
  return value;
}

/** Rounds up, so that nothing happens early. */
export function millis(field: string, value: number | undefined): bigint | undefined {
  if (value === undefined) return undefined;
  if (!Number.isFinite(value) || value < 0) throw new RangeError(`${field} cannot be ${value}`);
  return BigInt(Math.ceil(value));
}

export function dateOf(millis: bigint | undefined): Date | undefined {
  return millis ? new Date(Number(millis)) : undefined;
}

/** Half of a surrogate pair would be sent as U+FFFD, so two keys could become one. */
export function checkedKey(key: string): string {
  if (typeof key !== "string" || key === "" || !key.isWellFormed()) {
    throw new RangeError("a key must be well-formed text, and not empty; give one, or leave it out");
  }
  return key;
}

/** JavaScript has no compiler to notice a misspelt `atMostOnce`. */
export function refuseOthers(others: object): void {
  const [name] = Object.keys(others);
  if (name !== undefined) throw new TypeError(`there is no option "${name}" here`);
}

export function jobSpec(spec: JobSpec): pb.JobSpec {
  const { key, queue, payload, priority, delayMs, runAt, timeoutMs, maxAttempts, backoffMs, ...rest } = spec;
  const { concurrencyKey, concurrencyLimit, atMostOnce, traceparent, ...others } = rest;
  refuseOthers(others);
  return create(pb.JobSpecSchema, {
    key: key === undefined ? "" : checkedKey(key),
    queue,
    payload: encode(payload),
    priority,
    delayMs: millis("delayMs", delayMs),
    runAtMs: runAt && millis("runAt", Math.max(runAt.getTime(), 0)),
    concurrencyKey,
    concurrencyLimit,
    timeoutMs: millis("timeoutMs", timeoutMs),
    maxAttempts,
    backoffMs: millis("backoffMs", backoffMs),
    atMostOnce,
    traceparent,
  });
}

export function transactionSpec(spec: TransactionSpec): pb.TransactionSpec {
  const { key, parts, jobs, voteTimeoutMs, traceparent, ...others } = spec;
  refuseOthers(others);
  return create(pb.TransactionSpecSchema, {
    key,
    parts: parts?.map(({ shard, payload }) => ({ shard, payload: encode(payload) })),
    jobs: jobs?.map(jobSpec),
    voteTimeoutMs: millis("voteTimeoutMs", voteTimeoutMs),
    traceparent,
  });
}

export function job(message: pb.Job): Job {
  return {
    key: message.key,
    queue: message.queue,
    state: nameIn(pb.JobState, message.state),
    attempts: message.attempts,
    duplicate: message.duplicate,
    result: new Payload(message.result),
    error: message.error || undefined,
    retryOf: message.retryOf || undefined,
    waitReason: nameIn(pb.WaitReason, message.waitReason),
    dueAt: dateOf(message.dueAtMs),
    waitsFor: message.waitsFor,
  };
}

export function transaction(message: pb.Transaction): Transaction {
  return {
    key: message.key,
    state: nameIn(pb.TransactionState, message.state),
    epoch: Number(message.epoch),
    duplicate: message.duplicate,
    applied: message.applied,
    abortCause: nameIn(pb.AbortCause, message.abortCause),
    reason: message.abortCause === pb.AbortCause.REFUSED ? refusals(message) : ABORT_REASONS[message.abortCause],
    retryable: message.retryable,
    parts: message.parts.map(partStatus),
    jobs: message.jobs,
  };
}

function partStatus({ shard, vote, writtenOff }: pb.PartStatus): PartStatus {
  return {
    shard,
    vote: vote && { yes: vote.yes, detail: new Payload(vote.detail), truncated: vote.truncated },
    writtenOff,
  };
}

const ABORT_REASONS: Partial<Record<pb.AbortCause, string>> = {
  [pb.AbortCause.TIMED_OUT]: "a shard did not vote in time",
  [pb.AbortCause.STALE_ATTEMPT]: "the attempt that it would complete is no longer the job's current one",
  [pb.AbortCause.RESTORED]: "the cluster was restored from a backup",
  [pb.AbortCause.OPERATOR]: "an operator aborted it",
  [pb.AbortCause.SHARD_REMOVED]: "one of its shards was removed",
};

function refusals({ parts }: pb.Transaction): string {
  const said = ({ shard, vote }: pb.PartStatus) =>
    vote && !vote.yes ? [`${shard} refused: ${new TextDecoder().decode(vote.detail)}`] : [];
  return parts.flatMap(said).join("; ");
}
