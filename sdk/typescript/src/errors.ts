/** Why a call or a worker fails. */

import { inspect } from "node:util";
import { create } from "@bufbuild/protobuf";
import * as pb from "./pb.js";

export type ErrorCode = Lowercase<keyof typeof pb.Code> | "replaced";

export class GavelError extends Error {
  override name = this.constructor.name;

  constructor(
    readonly code: ErrorCode,
    readonly detail: string,
    /** That of the transaction or job that the call was about, even if the client made it. */
    readonly key?: string,
  ) {
    super(`${code}: ${detail}`);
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

export function isRetryable({ code }: pb.Problem): boolean {
  const { NO_QUORUM, RECOVERING, SHARD_UNAVAILABLE, OVERLOADED, CONFLICT, OUTCOME_UNKNOWN } = pb.Code;
  return [NO_QUORUM, RECOVERING, SHARD_UNAVAILABLE, OVERLOADED, CONFLICT, OUTCOME_UNKNOWN].includes(code);
}

export function errorOf({ code, detail }: pb.Problem, key?: string): GavelError {
  const name = (pb.Code[code]?.toLowerCase() ?? "unspecified") as ErrorCode;
  switch (name) {
    // A code that is newer than this SDK promises nothing.
    case "unspecified":
    case "outcome_unknown":
      return new OutcomeUnknown("outcome_unknown", detail, key);
    case "not_found":
    case "key_expired":
      return new GavelError(name, detail, key);
    default:
      return new Refused(name, detail, key);
  }
}

export function messageOf(thrown: unknown): string {
  return thrown instanceof Error ? thrown.message : inspect(thrown);
}
