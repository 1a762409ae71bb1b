/** Many independent calls at once, with a window so that a gateway does not take one batch for an overload. */

import type { Caller, CallOptions } from "./calls.js";
import { BatchError, GavelError, Refused } from "./errors.js";
import type { KeyedCall } from "./requests.js";
import { hasPassed } from "./time.js";

const WINDOW = 4096;

export interface BatchOptions<T> extends CallOptions {
  /** Told of each call's end as it comes. */
  onResult?: (result: T | GavelError, index: number) => void;
}

export async function batch<Item, T>(
  caller: Caller,
  items: Iterable<Item>,
  callOf: (item: Item) => KeyedCall<T>,
  { onResult, ...options }: BatchOptions<T>,
): Promise<T[]> {
  const deadline = caller.deadline(options);
  let unanswered = 0;
  let onRoom = () => {};

  const send = async (item: Item): Promise<T> => {
    const call = callOf(item);
    if (hasPassed(deadline)) {
      throw new Refused("overloaded", "the batch's time ran out before this call's turn", call.subject?.key);
    }
    let { weight } = call;
    unanswered += weight;
    return caller.send(call, deadline, () => {
      unanswered -= weight;
      weight = 0;
      onRoom();
    });
  };

  // Whatever the caller's own code throws waits until every call has ended.
  const thrown: unknown[] = [];
  const results: (T | GavelError)[] = [];
  const settle = async (item: Item, index: number): Promise<void> => {
    const result = await send(item).catch((error) => (error instanceof GavelError ? error : Promise.reject(error)));
    results[index] = result;
    onResult?.(result, index);
  };

  const calls: Promise<unknown>[] = [];
  for (const item of [...items]) {
    while (unanswered >= WINDOW) {
      await new Promise<void>((resolve) => {
        onRoom = resolve;
      });
    }
    calls.push(settle(item, calls.length).catch((error) => thrown.push(error)));
  }
  await Promise.all(calls);

  if (thrown.length > 0) throw thrown[0];
  if (results.some((result) => result instanceof GavelError)) throw new BatchError(results);
  return results as T[];
}
