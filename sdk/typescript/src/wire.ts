/** Translates between the SDK's types and the protocol's. What cannot be translated throws. */

import { create, type DescMessage, fromBinary, type MessageShape, toBinary } from "@bufbuild/protobuf";
import type { Job, JobSpec, Part, PartStatus, Transaction, TransactionSpec } from "./model.js";
import { encode, Payload } from "./payload.js";
import * as pb from "./pb.js";

type Enum = Record<string, string | number>;

/** An enum's value as users write it. `undefined` if it is unspecified, or newer than this SDK. */
export function nameIn<Name extends string | undefined>(type: Enum, value: number): Name {
  return (value === 0 ? undefined : type[value]?.toString().toLowerCase()) as Name;
}

export function valueIn(type: Enum, field: string, name: string): number {
  const value = type[String(name).toUpperCase()];
  if (typeof value !== "number" || value === 0) throw new RangeError(`${field} cannot be "${name}"`);
  return value;
}

/** Rounds up, so that nothing happens early. */
export function millis(field: string, value: number | undefined): bigint | undefined {
  if (value === undefined) return undefined;
  if (!Number.isFinite(value) || value < 0 || value > Number.MAX_SAFE_INTEGER) {
    throw new RangeError(`${field} cannot be ${value}`);
  }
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

export function checkedText(field: string, text: string): string {
  if (typeof text !== "string" || !text.isWellFormed()) throw new TypeError(`${field} must be well-formed text`);
  return text;
}

/** A copy that shares nothing with the caller's values. It throws if the message cannot be encoded. */
export function normalized<Schema extends DescMessage>(
  schema: Schema,
  message: MessageShape<Schema>,
): MessageShape<Schema> {
  return fromBinary(schema, toBinary(schema, message));
}

/** Every try must be the same request, so bytes that the caller may change meanwhile are copied. */
function payloadOf(value: unknown): Uint8Array {
  const bytes = encode(value);
  return bytes === value || value instanceof Payload ? Buffer.from(bytes) : bytes;
}

/** JavaScript has no compiler to notice a misspelt `atMostOnce`. */
export function refuseOthers(others: object): void {
  const [name] = Object.keys(others);
  if (name !== undefined) throw new TypeError(`there is no option "${name}" here`);
}

const JOB_OPTIONS: ReadonlySet<string> = new Set(
  Object.keys({
    queue: true,
    payload: true,
    key: true,
    priority: true,
    delayMs: true,
    runAt: true,
    concurrencyKey: true,
    concurrencyLimit: true,
    timeoutMs: true,
    maxAttempts: true,
    backoffMs: true,
    atMostOnce: true,
    traceparent: true,
  } satisfies Record<keyof JobSpec, true>),
);

/** It is on the path of every job, so it does without rest patterns and `create`, which take longer than all the rest. */
export function jobSpec(spec: JobSpec, key = spec.key): pb.JobSpec {
  for (const name in spec) if (!JOB_OPTIONS.has(name)) throw new TypeError(`there is no option "${name}" here`);
  const { runAt, concurrencyKey, atMostOnce = false } = spec;
  if (typeof atMostOnce !== "boolean") throw new TypeError("atMostOnce must be true or false");
  return {
    $typeName: "gavel.v1.JobSpec",
    key: key === undefined ? "" : checkedKey(key),
    queue: checkedText("queue", spec.queue),
    payload: payloadOf(spec.payload),
    priority: whole("priority", spec.priority, -(2 ** 31), 2 ** 31) ?? 0,
    delayMs: millis("delayMs", spec.delayMs) ?? 0n,
    runAtMs: runAt === undefined ? undefined : millis("runAt", Math.max(runAt.getTime(), 0)),
    concurrencyKey: concurrencyKey === undefined ? undefined : checkedText("concurrencyKey", concurrencyKey),
    concurrencyLimit: whole("concurrencyLimit", spec.concurrencyLimit, 0, 2 ** 32),
    timeoutMs: millis("timeoutMs", spec.timeoutMs),
    maxAttempts: whole("maxAttempts", spec.maxAttempts, 0, 2 ** 32),
    backoffMs: millis("backoffMs", spec.backoffMs),
    atMostOnce,
    traceparent: traceOf(spec.traceparent),
  };
}

function whole(field: string, value: number | undefined, least: number, below: number): number | undefined {
  if (value === undefined || (Number.isInteger(value) && value >= least && value < below)) return value;
  throw new RangeError(`${field} cannot be ${value}`);
}

/** A trace that is not valid is ignored, and never fails its request. */
function traceOf(traceparent: unknown): string {
  return typeof traceparent === "string" ? traceparent : "";
}

function part({ shard, payload, ...others }: Part): { shard: string; payload: Uint8Array } {
  refuseOthers(others);
  return { shard: checkedText("shard", shard), payload: payloadOf(payload) };
}

export function transactionSpec(spec: TransactionSpec): pb.TransactionSpec {
  const { key, parts, jobs, voteTimeoutMs, traceparent, ...others } = spec;
  refuseOthers(others);
  return create(pb.TransactionSpecSchema, {
    key,
    parts: parts?.map(part),
    jobs: jobs?.map((job) => jobSpec(job)),
    voteTimeoutMs: millis("voteTimeoutMs", voteTimeoutMs),
    traceparent: traceOf(traceparent),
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
    resultDropped: message.resultDropped || undefined,
    error: message.error || undefined,
    retryOf: message.retryOf || undefined,
    retriedAs: message.retriedAs || undefined,
    waitReason: nameIn(pb.WaitReason, message.waitReason),
    dueAt: dateOf(message.dueAtMs),
    waitsFor: message.waitsFor,
  };
}

export function transaction(message: pb.Transaction): Transaction {
  return {
    key: message.key,
    state: nameIn(pb.TransactionState, message.state),
    // At most a restore's time in milliseconds, or little over the 2^48 that an operator may name.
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
