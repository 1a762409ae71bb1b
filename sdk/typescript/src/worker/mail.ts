/** What passes between the session's thread and the program's, on which the handlers run. */

import type { Settings } from "../link/settings.js";
import type * as pb from "../pb.js";

export type Ending = pb.WorkerReport_Ending["outcome"];

/** What a handler has come to: an ending, or the transaction that is to complete its job. */
export type Outcome = Ending | { case: "transaction"; value: pb.TransactionSpec };

export const STOPPED: Ending = { case: "stopped", value: { $typeName: "gavel.v1.WorkerReport.Stopped" } };
export const STOPPING = "the worker was stopping";
export const HANDED_BACK: Ending = { case: "handedBack", value: STOPPING };

export interface SessionSettings {
  connection: Settings;
  name: string;
  queues: string[];
  slots: number;
  graceMs: number;
  /** One shared counter, which the program's thread raises whenever its event loop turns. */
  loopTurns: Int32Array;
  /** One shared flag, which the session's thread sets once it has left. */
  isOver: Int32Array;
}

/** How long the cluster has to hear of the last endings. */
export const HAND_BACK_WITHIN = 5000;

/** How often `loopTurns` is raised, and looked at. */
export const LOOP_CHECK_EVERY = 500;

/** A `run` names one offer of a job to a handler. Unlike a dispatch's number, it is not used again in a later session. */
export interface Offer {
  do: "start";
  run: number;
  /** See `takeOffer`. */
  offers: Int32Array;
  key: string;
  queue: string;
  payload: Uint8Array;
  number: number;
  token: bigint;
  epoch: bigint;
  traceparent: string;
  /** 0 if the attempt is not the worker's to time. */
  timeoutMs: number;
  /** With a timeout: by `processTime`, when it is too late to begin. */
  startBy: number;
}

export type ToHandlers =
  | Offer
  | { do: "stop"; run: number; isHandedBack: boolean }
  | { do: "log"; message: string }
  /** Only handlers that ignore their stop are left. The program need not wait, but the session goes on. */
  | { do: "linger" }
  | { do: "exit"; why?: Exit };

export type Exit = pb.Problem | { code: "replaced" | "quarantined"; detail: string };

export type ToSession =
  | { do: "begin"; run: number }
  | { do: "end"; run: number; outcome: Outcome }
  | { do: "shutdown" }
  /** The process is ending. */
  | { do: "give up" };

/** How many consecutive runs share one array of `offers`. */
export const OFFERS_PER_ARRAY = 4096;

/**
 * Returns true to only one thread for each run. The program's calls it to begin the handler, and the session's to take
 * the job back. So a job that is reported as not started has not, and will not, however long the event loop is held.
 */
export function takeOffer({ offers, run }: Pick<Offer, "offers" | "run">): boolean {
  return Atomics.exchange(offers, run % OFFERS_PER_ARRAY, 1) === 0;
}

export function sharedCounters(count: number): Int32Array {
  return new Int32Array(new SharedArrayBuffer(count * Int32Array.BYTES_PER_ELEMENT));
}

/** Milliseconds on a monotonic clock that every thread shares. */
export function processTime(): number {
  return Number(process.hrtime.bigint()) / 1e6;
}
