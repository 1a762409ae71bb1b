/** Calls handlers on the program's own thread, times them, and asks them to stop. */

import { Payload } from "../payload.js";
import { at, now } from "../time.js";
import type { Attempt, Handler, Hook } from "./attempt.js";
import { endingOf, runAttempt } from "./endings.js";
import {
  type Ending,
  HANDED_BACK,
  type Offer,
  type Outcome,
  processTime,
  STOPPED,
  type ToSession,
  takeOffer,
} from "./mail.js";

/** Handlers are begun for no longer than this in one turn of the event loop, so that those which await go on too. */
const LONGEST_TURN = 20;

export type Log = (message: string, error?: unknown) => void;

/** A handler that has been called, and has not yet returned. */
class Running {
  /** Set once it has been asked to stop. Whatever it does afterwards, its work may not be done. */
  interruption?: Ending;
  #reason?: DOMException;
  #control?: AbortController;

  /** Making a signal costs more than the rest of a short job, and most handlers never ask for it. */
  get signal(): AbortSignal {
    this.#control ??= new AbortController();
    if (this.#reason) this.#control.abort(this.#reason);
    return this.#control.signal;
  }

  interrupt(ending: Ending, reason: DOMException): void {
    if (this.interruption) return;
    this.interruption = ending;
    this.#reason = reason;
    this.#control?.abort(reason);
  }
}

export class Executor {
  readonly #running = new Map<number, Running>();
  #onIdle?: () => void;
  #isClosed = false;
  #turnEndsAt?: number;

  constructor(
    private readonly handlers: ReadonlyMap<string, Handler>,
    private readonly hooks: readonly Hook[],
    private readonly log: Log,
    /** It must post at once: a message that waited for the event loop could wait for a handler that blocks. */
    private readonly post: (message: ToSession) => void,
  ) {}

  /** Each handler begins in a task of its own, so one that returns at once is reported before the next can block. */
  offer(offer: Offer): void {
    setImmediate(() => {
      if (this.#isClosed) return;
      if (this.#isTurnOver()) this.offer(offer);
      else if (takeOffer(offer)) void this.#run(offer);
    });
  }

  stop(run: number, isHandedBack: boolean): void {
    const why = isHandedBack ? "the worker is stopping" : "the job was cancelled, timed out or went to another worker";
    this.#running.get(run)?.interrupt(isHandedBack ? HANDED_BACK : STOPPED, new DOMException(why, "AbortError"));
  }

  /** Begins no more handlers, asks those that run to stop, and waits up to so long for them. */
  async close(withinMs: number): Promise<void> {
    this.#isClosed = true;
    if (this.#running.size === 0) return;
    let timer: NodeJS.Timeout | undefined;
    await new Promise<void>((resolve) => {
      this.#onIdle = resolve;
      timer = setTimeout(resolve, withinMs);
      for (const run of this.#running.keys()) this.stop(run, true);
    });
    clearTimeout(timer);
  }

  /** Once it is, every later offer of this turn waits for the next too, so they keep their order. */
  #isTurnOver(): boolean {
    if (this.#turnEndsAt !== undefined) return now() >= this.#turnEndsAt;
    this.#turnEndsAt = now() + LONGEST_TURN;
    setImmediate(() => {
      this.#turnEndsAt = undefined;
    });
    return false;
  }

  async #run(offer: Offer): Promise<void> {
    const { run, timeoutMs } = offer;
    const handler = this.handlers.get(offer.queue);
    if (!handler || (timeoutMs && processTime() >= offer.startBy)) {
      const value = handler ? "the worker could not start it in time" : "the worker has no handler for its queue";
      this.post({ do: "end", run, outcome: { case: "notStarted", value } });
      return;
    }

    const running = new Running();
    this.#running.set(run, running);
    const timer = timeoutMs ? this.#time(offer, running) : undefined;
    const attempt = attemptOf(offer, running);
    let outcome: Outcome;
    let failure: { error: unknown } | undefined;
    try {
      outcome = (await runAttempt(this.hooks, handler, attempt)).outcome;
    } catch (error) {
      outcome = endingOf(error);
      failure = outcome.case === "snoozeMs" ? undefined : { error };
    }

    clearTimeout(timer);
    this.#running.delete(run);
    this.post({ do: "end", run, outcome: running.interruption ?? outcome });
    if (this.#running.size === 0) this.#onIdle?.();
    if (failure && !running.interruption)
      this.log(`attempt ${offer.number} of job "${offer.key}" failed`, failure.error);
  }

  #time({ run, timeoutMs, key, number }: Offer, running: Running): NodeJS.Timeout {
    this.post({ do: "begin", run });
    const timeOut = () => {
      if (!this.#running.has(run) || running.interruption) return;
      running.interrupt(STOPPED, new DOMException(`the attempt timed out after ${timeoutMs} ms`, "TimeoutError"));
      this.log(`attempt ${number} of job "${key}" timed out`);
    };
    // After the sockets have been read: if the event loop was held, what the handler awaits may have come long ago.
    return at(now() + timeoutMs, () => setImmediate(timeOut));
  }
}

function attemptOf({ key, queue, payload, number, token, epoch, traceparent }: Offer, running: Running): Attempt {
  return {
    key,
    queue,
    payload: new Payload(payload),
    number,
    token,
    epoch: Number(epoch),
    traceparent: traceparent || undefined,
    get signal() {
      return running.signal;
    },
  };
}
