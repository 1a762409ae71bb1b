/** The session's view of the attempts that have no final ending yet. Nothing here waits for the program's event loop. */

import type * as pb from "../pb.js";
import { at, now } from "../time.js";
import type { Completer } from "./completion.js";
import type { Runner } from "./dispatches.js";
import {
  type Ending,
  HANDED_BACK,
  OFFERS_PER_ARRAY,
  type Outcome,
  processTime,
  STOPPED,
  STOPPING,
  sharedCounters,
  type ToHandlers,
  takeOffer,
} from "./mail.js";

const OVERRAN: Ending = { case: "overran", value: { $typeName: "gavel.v1.WorkerReport.Overran" } };

interface Run {
  run: number;
  offers: Int32Array;
  dispatch: bigint;
  timeoutMs: number;
  timesOutAt: number;
  /** Once it is not "standing", nothing that the handler does will count. */
  state: "standing" | "stopping" | "overran";
  overrunTimer?: NodeJS.Timeout;
  /** Set once the handler has returned a transaction. */
  completion?: AbortController;
}

export class Runs implements Runner {
  readonly #byRun = new Map<number, Run>();
  readonly #byDispatch = new Map<bigint, Run>();
  #nextRun = 0;
  #offers = sharedCounters(0);
  /** Why dispatches are sent straight back, if they are. */
  #refusal?: string;

  constructor(
    private readonly post: (message: ToHandlers) => void,
    private readonly end: (dispatch: bigint, ending: Ending) => void,
    private readonly completer: Completer,
  ) {}

  start(dispatch: pb.Dispatch, epoch: bigint): void {
    if (this.#refusal) {
      this.end(dispatch.number, { case: "notStarted", value: this.#refusal });
      return;
    }
    const run = this.#nextRun++;
    if (run % OFFERS_PER_ARRAY === 0) this.#offers = sharedCounters(OFFERS_PER_ARRAY);
    const offers = this.#offers;
    const timeoutMs = Number(dispatch.timeoutMs);
    const held: Run = { run, offers, dispatch: dispatch.number, timeoutMs, timesOutAt: Infinity, state: "standing" };
    this.#byRun.set(run, held);
    this.#byDispatch.set(dispatch.number, held);

    const { jobKey: key, queue, payload, attempt: number, token, traceparent } = dispatch;
    const startBy = timeoutMs ? processTime() + Number(dispatch.startWithinMs) : 0;
    this.post({ do: "start", run, offers, key, queue, payload, number, token, epoch, traceparent, timeoutMs, startBy });
  }

  /** The cluster holds the attempt's key and slot until it hears that the handler has stopped. */
  stop(dispatch: bigint): void {
    const held = this.#byDispatch.get(dispatch);
    if (held?.state !== "standing") return;
    if (takeOffer(held)) {
      this.#finish(held, { case: "notStarted", value: "it was stopped before its handler was called" });
    } else if (held.completion) {
      this.#finish(held, STOPPED);
    } else {
      held.state = "stopping";
      this.post({ do: "stop", run: held.run, isHandedBack: false });
    }
  }

  abandon(dispatch: bigint): void {
    const held = this.#byDispatch.get(dispatch);
    if (!held) return;
    this.#forget(held);
    if (!takeOffer(held)) this.post({ do: "stop", run: held.run, isHandedBack: false });
  }

  /** The program's thread times the handler out. This one reports it if that has no effect for a lease. */
  noteBeginning(run: number, leaseMs: number): void {
    const held = this.#byRun.get(run);
    if (!held) return;
    held.timesOutAt = now() + held.timeoutMs;
    // After the mail has been read, in case the whole process was paused.
    held.overrunTimer = at(held.timesOutAt + leaseMs, () => setImmediate(() => this.#reportOverrun(held)));
  }

  noteOutcome(run: number, outcome: Outcome): void {
    const held = this.#byRun.get(run);
    if (!held) return;
    // A handler that ended before it heard of a stop has done its work, so the cluster is left to judge its ending.
    const isCutShort = outcome.case === "transaction" || outcome.case === "handedBack";
    if (held.state === "overran" || (held.state === "stopping" && isCutShort)) this.#finish(held, STOPPED);
    else if (outcome.case === "transaction") void this.#complete(held, outcome.value);
    else this.#finish(held, outcome);
  }

  /** Sends back, at no cost to them, the jobs that have not begun. */
  takeBackUnbegun(why: string): void {
    for (const held of this.#byRun.values())
      if (takeOffer(held)) this.#finish(held, { case: "notStarted", value: why });
  }

  /** Starts no more handlers, and asks those that run to stop. */
  interruptAll(): void {
    this.#refusal = STOPPING;
    this.takeBackUnbegun(STOPPING);
    for (const { run } of this.#byRun.values()) this.post({ do: "stop", run, isHandedBack: true });
  }

  get hasAny(): boolean {
    return this.#byRun.size > 0;
  }

  /** Ends the attempts whose handlers have returned a transaction and, only as the process ends, those that still run. */
  giveUp(isProcessEnding: boolean): void {
    for (const held of this.#byRun.values()) {
      if (!held.completion && !isProcessEnding) continue;
      const isAtFault = held.state !== "standing" || now() >= held.timesOutAt;
      this.#finish(held, isAtFault ? STOPPED : HANDED_BACK);
    }
  }

  #reportOverrun(held: Run): void {
    if (!this.#byRun.has(held.run) || held.state !== "standing" || held.completion) return;
    held.state = "overran";
    this.end(held.dispatch, OVERRAN);
  }

  async #complete(held: Run, transaction: pb.TransactionSpec): Promise<void> {
    held.timesOutAt = Infinity;
    held.completion = new AbortController();
    const ending = await this.completer.complete(transaction, held.completion.signal);
    held.completion = undefined;
    if (this.#byRun.has(held.run)) this.#finish(held, ending);
  }

  #finish(held: Run, ending: Ending): void {
    this.#forget(held);
    this.end(held.dispatch, ending);
  }

  #forget(held: Run): void {
    clearTimeout(held.overrunTimer);
    held.completion?.abort("the attempt is over");
    this.#byRun.delete(held.run);
    this.#byDispatch.delete(held.dispatch);
  }
}
