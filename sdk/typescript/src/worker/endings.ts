/** Runs a handler, and turns whatever it does into the ending that is reported. */

import { create } from "@bufbuild/protobuf";
import type { Caller } from "../calls.js";
import { GavelError, messageOf, Refused } from "../errors.js";
import { encode } from "../payload.js";
import * as pb from "../pb.js";
import { transact } from "../requests.js";
import { type Attempt, Finish, type Handler, PermanentFailure, Snooze } from "./attempt.js";

const RESULT_BYTES = 64 << 10;
const ERROR_BYTES = 4 << 10;

export type Ending = pb.WorkerReport_Ending["outcome"];

/** Never fails. */
export async function runHandler(handler: Handler, attempt: Attempt, caller: Caller): Promise<Ending> {
  try {
    const returned = await handler(attempt);
    // Returning one is surely a slip for throwing it, and must not pass for success.
    if (returned instanceof Error) throw returned;
    return returned instanceof Finish
      ? await finish(returned, attempt, caller)
      : { case: "result", value: resultOf(returned) };
  } catch (thrown) {
    if (thrown instanceof Snooze) return { case: "snoozeMs", value: BigInt(Math.ceil(thrown.delayMs)) };
    if (thrown instanceof PermanentFailure) return { case: "permanentError", value: cut(thrown.message) };
    return { case: "error", value: cut(thrown instanceof Error ? String(thrown) : messageOf(thrown)) };
  }
}

/** The work has been done, so a result that cannot be sent must not fail the job. */
function resultOf(value: unknown): Uint8Array {
  try {
    const bytes = encode(value);
    if (bytes.length > RESULT_BYTES)
      throw new RangeError(`it has ${bytes.length} bytes, and the limit is ${RESULT_BYTES}`);
    // A copy, since a view crosses to the session's thread with the whole of its buffer.
    return new Uint8Array(bytes);
  } catch (error) {
    return new TextEncoder().encode(`gavel: result dropped: ${cut(messageOf(error))}`);
  }
}

function cut(text: string): string {
  return text.slice(0, new TextEncoder().encodeInto(text, new Uint8Array(ERROR_BYTES)).read);
}

async function finish({ spec: { result, ...spec } }: Finish, attempt: Attempt, caller: Caller): Promise<Ending> {
  const completes = create(pb.CompletionSchema, {
    jobKey: attempt.key,
    token: BigInt(attempt.token),
    result: resultOf(result),
  });
  try {
    const call = transact({ ...spec, key: undefined, traceparent: attempt.traceparent }, "decided", completes);
    const { state, reason } = await caller.send(call, caller.deadline({ signal: attempt.signal }));
    if (state === "committed") return { case: "result", value: completes.result };
    if (state === "aborted") return { case: "error", value: cut(`its transaction aborted: ${reason}`) };
    return { case: "unknown", value: "its transaction was not decided in time" };
  } catch (error) {
    const value = cut(`its transaction failed: ${messageOf(error)}`);
    const canNeverWork = error instanceof GavelError && ["invalid", "too_large", "key_reused"].includes(error.code);
    if (canNeverWork) return { case: "permanentError", value };
    return { case: error instanceof Refused ? "error" : "unknown", value };
  }
}
