/** Runs jobs' handlers. The session is on another thread, which says what to start and what to abandon. */

import { randomBytes } from "node:crypto";
import { hostname } from "node:os";
import { Worker as Thread } from "node:worker_threads";
import { Caller } from "../calls.js";
import { errorOf, Replaced } from "../errors.js";
import { Link } from "../link/link.js";
import { type ConnectionOptions, settingsOf } from "../link/settings.js";
import { Payload } from "../payload.js";
import { at, now } from "../time.js";
import type { Attempt, Handler } from "./attempt.js";
import { runHandler } from "./endings.js";
import { gathering } from "./mail.js";
import type { SessionSettings, ToHandlers, ToSession } from "./session.js";

const SIGNALS = ["SIGINT", "SIGTERM"] as const;
/** How long handlers that have been aborted are waited for. */
const UNWIND_WITHIN = 2000;
/** How long the cluster is given to hear of the jobs that were handed back. It covers a failover. */
const HAND_BACK_WITHIN = 5000;

export interface WorkerOptions extends ConnectionOptions {
  /** One for each queue that it serves. */
  handlers: Readonly<Record<string, Handler>>;
  /** How many jobs it runs at once. 1 by default. */
  slots?: number;
  /** A later process with the same name replaces this one. By default it is unique. */
  name?: string;
  /** How long after `shutdown` the jobs that still run are aborted and handed back. By default they are waited for. */
  graceMs?: number;
  /** Whether SIGINT and SIGTERM shut it down, as they do by default. */
  handleSignals?: boolean;
}

type Start = Extract<ToHandlers, { do: "start" }>;

export class Worker {
  readonly #settings: SessionSettings;
  readonly #handlers: Map<string, Handler>;
  readonly #graceMs: number;
  readonly #signals: readonly NodeJS.Signals[];
  readonly #shutdown = new AbortController();
  /** The runs whose endings are still wanted, and every handler that has yet to return. */
  readonly #runs = new Map<number, AbortController>();
  readonly #unfinished = new Set<Promise<void>>();
  #post?: (message: ToSession) => void;
  #isGraceOver = false;

  constructor({ handlers, slots = 1, name, graceMs = Infinity, handleSignals = true, ...connection }: WorkerOptions) {
    if (!Number.isInteger(slots) || slots < 1 || slots > 10_000) throw new RangeError("slots must be from 1 to 10,000");
    if (!(graceMs >= 0)) throw new RangeError(`graceMs cannot be ${graceMs}`);
    this.#handlers = new Map(Object.entries(handlers));
    for (const [queue, handler] of this.#handlers) {
      if (typeof handler !== "function") throw new TypeError(`the handler of "${queue}" is not a function`);
    }
    this.#graceMs = graceMs;
    this.#signals = handleSignals ? SIGNALS : [];
    this.#settings = {
      connection: settingsOf(connection),
      name: name ?? `${hostname()}-${process.pid}-${randomBytes(4).toString("hex")}`,
      queues: [...this.#handlers.keys()],
      slots,
    };
  }

  /** Serves until it has been shut down. It fails if the cluster refuses it, or with `Replaced`. */
  async run(): Promise<void> {
    if (this.#post) throw new Error("a worker runs only once");
    // The program's own flags, such as --input-type, may not suit this module.
    const thread = new Thread(new URL("./thread.js", import.meta.url), { workerData: this.#settings, execArgv: [] });
    this.#post = gathering(thread);
    const link = new Link(this.#settings.connection);
    const timers: NodeJS.Timeout[] = [];
    // A second signal finds no listener, and ends the process.
    const ignoreSignals = () => {
      for (const signal of this.#signals) process.off(signal, onSignal);
    };
    const onSignal = () => {
      ignoreSignals();
      this.shutdown();
    };
    for (const signal of this.#signals) process.on(signal, onSignal);

    try {
      await this.#serve(thread, link, timers);
    } finally {
      ignoreSignals();
      this.shutdown();
      for (const run of this.#runs.keys()) this.#abandon(run);
      const timeUp = new Promise((resolve) => timers.push(setTimeout(resolve, UNWIND_WITHIN)));
      await Promise.all([thread.terminate(), Promise.race([Promise.all(this.#unfinished), timeUp])]);
      for (const timer of timers) clearTimeout(timer);
      link.close();
    }
  }

  /** Takes no more jobs. `run` returns once those that it has are finished and reported. */
  shutdown(): void {
    this.#shutdown.abort();
  }

  #serve(thread: Thread, link: Link, timers: NodeJS.Timeout[]): Promise<void> {
    const caller = new Caller(link);
    return new Promise((resolve, reject) => {
      thread.on("error", reject).on("message", (messages: ToHandlers[]) => {
        for (const message of messages) {
          if (message.do === "start") this.#start(message, caller);
          else if (message.do === "abandon") this.#abandon(message.run);
          else if (message.do === "learn") link.learn(message.whereabouts);
          else if (message.why === "replaced") reject(new Replaced("replaced", "a later process has taken this name"));
          else if (message.why) reject(errorOf(message.why));
          else resolve();
        }
      });

      const endGrace = () => {
        this.#handBack();
        timers.push(setTimeout(resolve, HAND_BACK_WITHIN));
      };
      const drain = () => {
        this.#post?.({ do: "shutdown" });
        timers.push(at(now() + this.#graceMs, endGrace));
      };
      if (this.#shutdown.signal.aborted) drain();
      else this.#shutdown.signal.addEventListener("abort", drain);
    });
  }

  #start({ run, dispatch, epoch }: Start, caller: Caller): void {
    const handler = this.#handlers.get(dispatch.queue);
    if (!handler || this.#isGraceOver) {
      const value = handler ? "its worker is shutting down" : "its worker has no handler for its queue";
      this.#post?.({ do: "end", run, ending: { case: "notStarted", value } });
      return;
    }
    const control = new AbortController();
    this.#runs.set(run, control);
    const attempt: Attempt = {
      key: dispatch.jobKey,
      queue: dispatch.queue,
      payload: new Payload(dispatch.payload),
      number: dispatch.attempt,
      token: Number(dispatch.token),
      epoch: Number(epoch),
      traceparent: dispatch.traceparent || undefined,
      // Making a signal costs more than the rest of a short job, and most handlers never ask for it.
      get signal() {
        return control.signal;
      },
    };

    const running = runHandler(handler, attempt, caller).then((ending) => {
      this.#unfinished.delete(running);
      if (this.#runs.delete(run)) this.#post?.({ do: "end", run, ending });
    });
    this.#unfinished.add(running);
  }

  #abandon(run: number): void {
    this.#runs.get(run)?.abort();
    this.#runs.delete(run);
  }

  #handBack(): void {
    this.#isGraceOver = true;
    for (const run of this.#runs.keys()) {
      this.#abandon(run);
      this.#post?.({ do: "end", run, ending: { case: "handedBack", value: "its worker is shutting down" } });
    }
  }
}
