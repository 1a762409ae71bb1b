/** Many independent calls at once, with a window so that a gateway does not take one batch for an overload. */

import type { Caller, CallOptions } from "./calls.js";
import { BatchError, GavelError, Refused } from "./errors.js";
import type { Job, JobWait } from "./model.js";
import { getJob, isOpen, type KeyedCall } from "./requests.js";
import { type Deadline, hasPassed } from "./time.js";

const WINDOW = 4096;
/** How many reads wait for workers at once, which is within what a replica lets wait. The rest take their turns. */
const MOST_WAITING_READS = 12 * WINDOW;

export interface BatchOptions<T> extends CallOptions {
  /** Told of each call's end as it comes. */
  onResult?: (result: T | GavelError, index: number) => void;
}

/**
 * A call that waits for a worker has no answer for a long time, so no window could pace it. It therefore asks first
 * for the job as saved, and then waits with a read. The first answer stands if the read brings none.
 */
export async function jobBatch<Item>(
  caller: Caller,
  items: Iterable<Item>,
  callOf: (item: Item) => KeyedCall<Job>,
  until: JobWait | undefined,
  options: BatchOptions<Job>,
): Promise<Job[]> {
  if (until === undefined || until === "saved") return batch(caller, items, callOf, options);
  if (until !== "started" && until !== "finished") throw new Refused("invalid", `wait cannot be "${until}"`);

  let reading = 0;
  const line: (() => void)[] = [];
  let served = 0;
  return batch(caller, items, callOf, options, async (first, deadline) => {
    if (!isOpen(first)) return first;
    if (reading < MOST_WAITING_READS) reading += 1;
    else await new Promise<void>((resolve) => line.push(resolve));

    const later = hasPassed(deadline)
      ? first
      : await caller.send(getJob(first.key, until), deadline).catch(() => first);
    if (served < line.length) line[served++]?.();
    else reading -= 1;
    return { ...later, duplicate: first.duplicate };
  });
}

/** Each answer passes through `after`, once its call has left the window. */
export async function batch<Item, T>(
  caller: Caller,
  items: Iterable<Item>,
  callOf: (item: Item) => KeyedCall<T>,
  { onResult, ...options }: BatchOptions<T>,
  after?: (answer: T, deadline: Deadline) => Promise<T>,
): Promise<T[]> {
  const deadline = caller.deadline(options);
  let unanswered = 0;
  let onRoom = () => {};

  // All now, and each as it comes: the caller may change an item while earlier ones wait, or yield one object many times.
  const made: (KeyedCall<T> | { error: unknown })[] = [];
  for (const item of items) {
    try {
      made.push(callOf(item));
    } catch (error) {
      made.push({ error });
    }
  }

  const send = async (call: (typeof made)[number]): Promise<T> => {
    if ("error" in call) throw call.error;
    if (hasPassed(deadline)) {
      throw new Refused("overloaded", "the batch's time ran out before this call's turn", call.subject?.key);
    }
    let { weight } = call;
    unanswered += weight;
    const leaveWindow = () => {
      unanswered -= weight;
      weight = 0;
      onRoom();
    };
    const answer = await caller.send(call, deadline, leaveWindow).finally(leaveWindow);
    return after ? after(answer, deadline) : answer;
  };

  // Whatever the caller's own code throws waits until every call has ended.
  const thrown: unknown[] = [];
  const results: (T | GavelError)[] = [];
  const settle = async (call: (typeof made)[number], index: number): Promise<void> => {
    const result = await send(call).catch((error) => (error instanceof GavelError ? error : Promise.reject(error)));
    results[index] = result;
    onResult?.(result, index);
  };

  const calls: Promise<unknown>[] = [];
  for (const call of made) {
    while (unanswered >= WINDOW) {
      await new Promise<void>((resolve) => {
        onRoom = resolve;
      });
    }
    calls.push(settle(call, calls.length).catch((error) => thrown.push(error)));
  }
  await Promise.all(calls);

  if (thrown.length > 0) throw thrown[0];
  if (results.some((result) => result instanceof GavelError)) throw new BatchError(results);
  return results as T[];
}
