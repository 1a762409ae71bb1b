/** Why a call or a worker fails. */

import { inspect, types } from "node:util";
import { create } from "@bufbuild/protobuf";
import * as pb from "./pb.js";

export type ErrorCode = Lowercase<keyof typeof pb.Code> | "replaced" | "quarantined";

export class GavelError extends Error {
  override name = this.constructor.name;

  constructor(
    readonly code: ErrorCode,
    readonly detail: string,
    /** That of the transaction or job that the call was about, even if the client made it. */
    readonly key?: string,
    /** The least time that the cluster asked for before another try, or 0. */
    readonly retryAfterMs = 0,
  ) {
    super(key === undefined ? `${code}: ${detail}` : `${code}: ${detail} (key ${inspect(key)})`);
  }
}

/** The call had no effect, and never will. */
export class Refused extends GavelError {}

/** The call may yet take effect. Send the same request again with this error's `key`. */
export class OutcomeUnknown extends GavelError {}

/** A later process has taken the worker's name. */
export class Replaced extends GavelError {}

/** Some calls of a batch have failed. The others have succeeded. */
export class BatchError<T> extends AggregateError {
  override name = "BatchError";

  /** `results` has each call's answer or error, in the batch's order. */
  constructor(readonly results: readonly (T | GavelError)[]) {
    const errors = results.filter((result) => result instanceof GavelError);
    super(errors, `${errors.length} of ${results.length} calls failed, the first with ${errors[0]?.message}`);
  }
}

export function problem(code: pb.Code, detail: string): pb.Problem {
  return create(pb.ProblemSchema, { code, detail });
}

const RETRYABLE: ReadonlySet<string> = new Set<ErrorCode>([
  "no_quorum",
  "recovering",
  "shard_unavailable",
  "overloaded",
  "conflict",
  "outcome_unknown",
]);

export function isRetryableCode(code: ErrorCode): boolean {
  return RETRYABLE.has(code);
}

export function isRetryable({ code }: pb.Problem): boolean {
  return isRetryableCode(nameOf(code));
}

function nameOf(code: pb.Code): ErrorCode {
  return (pb.Code[code]?.toLowerCase() ?? "unspecified") as ErrorCode;
}

const connectionRefusals = new WeakSet<GavelError>();

/** Whether a call failed because its whole connection was refused, and so through no fault of its own. */
export function refusesConnection(error: GavelError): boolean {
  return connectionRefusals.has(error);
}

export function errorOf({ code, detail, retryAfterMs, holdsEverywhere }: pb.Problem, key?: string): GavelError {
  const name = nameOf(code);
  // A code that is newer than this SDK promises nothing.
  if (name === "outcome_unknown" || name === "unspecified") {
    return new OutcomeUnknown("outcome_unknown", detail, key, retryAfterMs);
  }
  if (name === "not_found" || name === "key_expired") return new GavelError(name, detail, key);

  const refusal = new Refused(name, detail, key, retryAfterMs);
  if (holdsEverywhere) connectionRefusals.add(refusal);
  return refusal;
}

/** Also for one of another realm, as under Jest. */
export function isError(value: unknown): value is Error & Record<string, unknown> {
  return value instanceof Error || types.isNativeError(value);
}

export function messageOf(thrown: unknown): string {
  return isError(thrown) ? String(thrown.message) : inspect(thrown);
}
