/** Looks through what a handler has returned for work that is not done, so that success is never guessed. */

import { ChildProcess } from "node:child_process";
import { EventEmitter } from "node:events";
import { ClientRequest } from "node:http";
import { Writable } from "node:stream";
import { inspect, types } from "node:util";
import { Worker as Thread } from "node:worker_threads";
import { isError } from "../errors.js";
import { isPlainObject } from "../payload.js";
import { kindOf, PermanentFailure } from "./attempt.js";

/** Where a value is, which says how likely it is that the handler put it there. */
enum Place {
  /** It is the result, or in arrays that are. */
  Top,
  /** Within plain objects, maps and sets, which may also be a library's response, with its callbacks. */
  Data,
  /** Within an instance of some class. */
  Instance,
}

/**
 * Awaits the promises within a result, as `items.map(async ...)` leaves them, and returns the value of each.
 * It throws what they throw, or `PermanentFailure` if the result holds work that nothing will ever do.
 */
export async function settleResult(result: unknown): Promise<Map<unknown, unknown>> {
  const settled = new Map<unknown, unknown>();
  const seen = new Set<unknown>();
  const failures: unknown[] = [];

  // Each value is searched as soon as it comes: a promise within it that rejected unwatched would end the process.
  const follow = async (promise: unknown): Promise<void> => {
    let value: unknown;
    try {
      value = await promise;
    } catch (error) {
      failures.push(error);
      return;
    }
    settled.set(promise, value);
    await settle(value);
  };
  const settle = async (value: unknown): Promise<void> => {
    const { promises, sign } = search(value, seen);
    if (sign) failures.push(new PermanentFailure(`the handler's work is not done: its result is or holds ${sign}`));
    // All of them, even after a failure: the attempt has not stopped until they have.
    await Promise.all(promises.map(follow));
  };

  await settle(result);
  if (failures.length > 1) throw new AggregateError(failures, "parts of the handler's result failed");
  if (failures.length > 0) throw failures[0];
  return settled;
}

export function isScalar(value: unknown): boolean {
  return value === null || (typeof value !== "object" && typeof value !== "function");
}

function search(within: unknown, seen: Set<unknown>): { promises: unknown[]; sign?: string } {
  const promises: unknown[] = [];
  let sign: string | undefined;
  const stack = [{ value: within, place: Place.Top }];
  for (let next = stack.pop(); next; next = stack.pop()) {
    const { value, place } = next;
    if (isScalar(value) || seen.has(value)) continue;
    seen.add(value);

    try {
      // An instance's promise may be one that never settles, such as that of a connection's end.
      if (place !== Place.Instance && typeof (value as PromiseLike<unknown>).then === "function") {
        promises.push(value);
        continue;
      }
      // The job fails for it, and the process must not end too.
      if (types.isPromise(value) && !isFulfilled(value)) value.catch(() => {});
      sign ??= signOf(value as object, place);
      const [members, kind] = contentsOf(value as object);
      for (const member of members) if (!isScalar(member)) stack.push({ value: member, place: Math.max(place, kind) });
    } catch {
      // What cannot be read, such as a revoked proxy, says nothing of the work. It drops the result, as that is encoded.
    }
  }
  return { promises, sign };
}

function signOf(value: object, place: Place): string | undefined {
  const kind = kindOf(value);
  if (kind) return `a ${kind}, which counts only by itself`;
  if (types.isGeneratorObject(value)) return "a generator, which nothing runs; use return, not yield";
  if (types.isPromise(value) && !isFulfilled(value)) return "an object with a promise that was not awaited";
  if (place === Place.Instance) return undefined;

  if (isQuery(value)) return "a query, which was not executed";
  if (isError(value)) return `an error that was not thrown: ${value.message}`;
  if (place === Place.Data) return undefined;

  if (typeof value === "function") return `the function or class "${value.name}", which was not called`;
  if (value instanceof ChildProcess && value.exitCode === null && value.signalCode === null) return "a running process";
  if (value instanceof Writable && !value.writableFinished) return "a stream that has not finished";
  if (value instanceof Thread && value.threadId !== -1) return "a running thread";
  if (value instanceof ClientRequest && !value.destroyed && !Reflect.get(value, "res")) return "an unanswered request";
  if (["Timeout", "Immediate"].includes(Object.getPrototypeOf(value)?.constructor?.name)) return "a timer";
  if (isObservable(value)) return "an observable, to which nothing subscribes";
  if (Object.prototype.toString.call(value) === "[object Iterator Helper]") return "an iterator, which nothing runs";
  return undefined;
}

/** Kysely's or TypeORM's. Those of Knex, Drizzle, Prisma and Mongoose have a `then`, and so are run. */
function isQuery(value: object): boolean {
  const has = (method: string) => method in value && typeof Reflect.get(value, method) === "function";
  return has("execute") && (has("toOperationNode") || has("getQueryAndParameters"));
}

/** Such as NestJS's HTTP client returns. RxJS uses the symbol if some library has defined it. */
function isObservable(value: object): boolean {
  return (
    (Reflect.get(Symbol, "observable") ?? "@@observable") in value &&
    typeof Reflect.get(value, "subscribe") === "function"
  );
}

/** Only `inspect` can tell without waiting. */
function isFulfilled(promise: Promise<unknown>): boolean {
  return !/^[^{]*\{\s*<(pending|rejected)>/.test(inspect(promise, { depth: 0 }));
}

function contentsOf(value: object): [Iterable<unknown>, Place] {
  if (Array.isArray(value)) return [value, Place.Top];
  if (types.isMap(value) || types.isSet(value)) return [value.values(), Place.Data];

  // Connections, requests and ORMs' rows lead to other jobs' work.
  const isLibrarys = value instanceof EventEmitter || value instanceof EventTarget || "toJSON" in value;
  if (isLibrarys || typeof value === "function" || ArrayBuffer.isView(value)) return [[], Place.Instance];

  // By their descriptors, so as to run no getter.
  const members = Object.keys(value).map((name) => Object.getOwnPropertyDescriptor(value, name)?.value);
  return [members, isPlainObject(value) ? Place.Data : Place.Instance];
}
