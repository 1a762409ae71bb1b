/** Runs a handler, and turns whatever it does into what is reported. */

import { create } from "@bufbuild/protobuf";
import { isError, messageOf } from "../errors.js";
import { encode } from "../payload.js";
import * as pb from "../pb.js";
import * as wire from "../wire.js";
import {
  type Attempt,
  type Finish,
  type Handler,
  type Hook,
  kindOf,
  PermanentFailure,
  type Snooze,
} from "./attempt.js";
import type { Ending, Outcome } from "./mail.js";
import { isScalar, settleResult } from "./values.js";

const RESULT_BYTES = 64 << 10;
const ERROR_BYTES = 4 << 10;
const LONGEST_SNOOZE = 10 * 366 * 86_400_000;
const MOST_ERRORS_NAMED = 20;

/** What a handler has returned, and what that comes to. */
interface Return {
  value: unknown;
  outcome: Outcome;
}

/** Runs a handler within hooks, the first outermost. It throws whatever fails or snoozes the attempt, for `endingOf`. */
export function runAttempt(hooks: readonly Hook[], handler: Handler, attempt: Attempt): Promise<Return> {
  const [hook] = hooks;
  return hook
    ? runHook(hook, attempt, () => runAttempt(hooks.slice(1), handler, attempt))
    : runHandler(handler, attempt);
}

async function runHandler(handler: Handler, attempt: Attempt): Promise<Return> {
  const value = await handler(attempt);
  const kind = kindOfReturn(value);
  // Returning an error or a `Snooze` is a slip for throwing it, and must not pass for success.
  if (kind === "error") throw value;

  const finish = kind === "Finish" ? (value as Finish) : undefined;
  const given = finish ? finish.spec?.result : value;
  const result = resultOf(given, isScalar(given) ? undefined : await settleResult(given));
  if (!finish) return { value, outcome: { case: "result", value: result } };
  return { value, outcome: { case: "transaction", value: transactionOf(finish, attempt, result) } };
}

function kindOfReturn(value: unknown): string | undefined {
  try {
    return isError(value) ? "error" : kindOf(value);
  } catch {
    // A proxy that throws for what it does not know is a mere result.
    return undefined;
  }
}

/** It ends only once both the hook and what is within it have. */
async function runHook(hook: Hook, attempt: Attempt, runInner: () => Promise<Return>): Promise<Return> {
  let running: Promise<Return> | undefined;
  let isOver = false;
  const next = (): Promise<unknown> => {
    if (running || isOver) throw new Error("a hook may call next only once, and before it returns");
    running = runInner();
    const value = running.then((inner) => inner.value);
    // A hook that does not await it must not end the process with an unhandled rejection.
    value.catch(() => {});
    return value;
  };

  try {
    await hook(attempt, next);
  } finally {
    isOver = true;
    await running?.catch(() => {});
  }
  if (!running) throw new Error("a hook returned without calling next, so the handler did not run");
  return running;
}

/**
 * Looks within `cause` and `AggregateError.errors`. One `PermanentFailure` decides. A snooze is free, so it must not
 * hide a failure beside it.
 */
export function endingOf(thrown: unknown): Ending {
  try {
    const { all, leaves } = unwrap(thrown);
    if (all.some((error) => kindOf(error) === "PermanentFailure")) return { case: "permanentError", value: told(all) };
    if (leaves.length === 0 || leaves.some((error) => kindOf(error) !== "Snooze")) {
      return { case: "error", value: told(all) };
    }
    const delayMs = leaves.reduce((longest: number, snooze) => Math.max(longest, (snooze as Snooze).delayMs), 0);
    return { case: "snoozeMs", value: BigInt(Math.ceil(Math.min(delayMs, LONGEST_SNOOZE))) };
  } catch {
    return { case: "error", value: "the handler threw something that cannot be read" };
  }
}

/** Fits any text into an ending. */
export function clip(text: string): string {
  return text.slice(0, new TextEncoder().encodeInto(text, new Uint8Array(ERROR_BYTES)).read);
}

function unwrap(thrown: unknown): { all: unknown[]; leaves: unknown[] } {
  const all = new Set([thrown]);
  const leaves: unknown[] = [];
  // A set's iterator also visits what is added meanwhile.
  for (const error of all) {
    const inner = isError(error) && kindOf(error) !== "Snooze" ? innerErrors(error) : [];
    if (inner.length === 0) leaves.push(error);
    for (const each of inner) all.add(each);
  }
  return { all: [...all], leaves };
}

/** `error` and `suppressed` are those of the `SuppressedError` that a `using` declaration throws. */
function innerErrors({ cause, errors, error, suppressed }: Error & Record<string, unknown>): unknown[] {
  return [...[cause, error, suppressed].filter(isError), ...(Array.isArray(errors) ? errors : [])];
}

function told(errors: unknown[]): string {
  const describe = (error: unknown) => (isError(error) ? `${error.name}: ${error.message}` : messageOf(error));
  return clip(errors.slice(0, MOST_ERRORS_NAMED).map(describe).join("; "));
}

/** The work has been done, so a result that cannot be sent must not fail the job. */
function resultOf(value: unknown, settled?: Map<unknown, unknown>): Uint8Array {
  try {
    const bytes = encode(value, settled);
    if (bytes.length > RESULT_BYTES) {
      throw new RangeError(`it has ${bytes.length} bytes, and the limit is ${RESULT_BYTES}`);
    }
    // A copy, since a view crosses to the session's thread with the whole of its buffer.
    return new Uint8Array(bytes);
  } catch (error) {
    return new TextEncoder().encode(`gavel: result dropped: ${clip(messageOf(error))}`);
  }
}

function transactionOf({ spec }: Finish, attempt: Attempt, result: Uint8Array): pb.TransactionSpec {
  try {
    const { result: _, traceparent = attempt.traceparent, parts, jobs, voteTimeoutMs, ...others } = spec;
    wire.refuseOthers(others);
    const transaction = wire.transactionSpec({ parts, jobs, voteTimeoutMs, traceparent });
    transaction.completes = create(pb.CompletionSchema, { jobKey: attempt.key, token: attempt.token, result });
    // Here, so that what cannot cross to the session's thread fails only this job.
    return wire.normalized(pb.TransactionSpecSchema, transaction);
  } catch (error) {
    throw new PermanentFailure(`the handler ran, but its Finish can never work: ${messageOf(error)}`);
  }
}
