/** Runs jobs' handlers. The session is on another thread, which says what to start and what to stop. */

import { randomBytes } from "node:crypto";
import { existsSync } from "node:fs";
import { hostname } from "node:os";
import { Worker as Thread } from "node:worker_threads";
import { errorOf, GavelError, Replaced } from "../errors.js";
import { type ConnectionOptions, settingsOf } from "../link/settings.js";
import { checkedText } from "../wire.js";
import type { Attempt, Handler, Hook } from "./attempt.js";
import { runAttempt } from "./endings.js";
import { Executor, type Log } from "./executor.js";
import { threadFile } from "./folder.cjs";
import {
  type Exit,
  HAND_BACK_WITHIN,
  LOOP_CHECK_EVERY,
  type SessionSettings,
  sharedCounters,
  type ToHandlers,
  type ToSession,
} from "./mail.js";

const SIGNALS = ["SIGINT", "SIGTERM"] as const;
/** A terminal sends Ctrl-C to the whole group, and `npm` passes it on as well. That is one signal, and not two. */
const SAME_SIGNAL_WITHIN = 50;
const PRELOAD = /(?<=^|\s)(-r|--require|--import|--(experimental-)?loader)(=|\s+)("(\\.|[^"\\])*"|\S+)/g;
const MOST_SLOTS = 10_000;
const MOST_QUEUES = 1024;
/** How long `run` waits for handlers that it has had to abandon. */
const UNWIND_WITHIN = 2000;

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
  /** Told of failed attempts, and of trouble in reaching the cluster. By default they go to standard error. */
  log?: Log;
}

export class Worker {
  readonly #settings: SessionSettings;
  readonly #handlers: ReadonlyMap<string, Handler>;
  readonly #hooks: Hook[] = [];
  readonly #executor: Executor;
  readonly #log: Log;
  readonly #signals: readonly NodeJS.Signals[];
  #thread?: Thread;
  #isShutDown = false;

  constructor(options: WorkerOptions) {
    const { handlers, slots = 1, name, graceMs = Infinity, ...rest } = options;
    const { handleSignals = true, log = logToConsole, ...connection } = rest;
    if (!Number.isInteger(slots) || slots < 1 || slots > MOST_SLOTS) {
      throw new RangeError("slots must be from 1 to 10,000");
    }
    if (typeof graceMs !== "number" || !(graceMs >= 0)) throw new RangeError(`graceMs cannot be ${graceMs}`);
    if (typeof log !== "function") throw new TypeError("log must be a function");
    this.#handlers = handlersOf(handlers);

    this.#log = (message, error) => {
      try {
        log(message, error);
      } catch {
        // A logger that fails, as on an error that it cannot print, must not take the other jobs with it.
      }
    };
    this.#executor = new Executor(this.#handlers, this.#hooks, this.#log, (message) => this.#post(message));
    this.#signals = handleSignals ? SIGNALS : [];
    this.#settings = {
      connection: settingsOf(connection),
      name: checkedText("name", name ?? `${hostname()}-${process.pid}-${randomBytes(4).toString("hex")}`),
      queues: [...this.#handlers.keys()],
      slots,
      graceMs,
      loopTurns: sharedCounters(1),
      isOver: sharedCounters(1),
    };
  }

  /** Adds a hook around each attempt. The first that is added is outermost. */
  around(hook: Hook): this {
    if (typeof hook !== "function") throw new TypeError("a hook must be a function");
    if (this.#thread) throw new Error("add hooks before the worker runs");
    this.#hooks.push(hook);
    return this;
  }

  /**
   * For tests: runs the hooks and the handler of the attempt's queue, with no cluster. It gives the handler's result,
   * or its `Finish`, which is not sent. It throws whatever would fail or snooze the attempt.
   */
  async rehearse(attempt: Attempt): Promise<unknown> {
    const handler = this.#handlers.get(attempt.queue);
    if (!handler) throw new RangeError(`the worker has no handler for the queue "${attempt.queue}"`);
    return (await runAttempt(this.#hooks, handler, attempt)).value;
  }

  /** Serves until it has been shut down. It fails if the cluster refuses it, or with `Replaced`. */
  async run(): Promise<void> {
    if (this.#thread) throw new Error("a worker runs only once");
    if (this.#isShutDown) return;
    // The program's own flags, such as --input-type, may not suit this module.
    const thread = new Thread(checkedThreadFile(), {
      workerData: this.#settings,
      execArgv: [],
      env: threadEnvironment(),
    });
    this.#thread = thread;
    const showTurn = setInterval(() => Atomics.add(this.#settings.loopTurns, 0, 1), LOOP_CHECK_EVERY / 2);
    const ignoreSignals = this.#listenForSignals();

    let lingers = false;
    try {
      lingers = await this.#serve(thread);
    } finally {
      clearInterval(showTurn);
      ignoreSignals();
      if (lingers) this.#linger(thread);
      else await Promise.all([thread.terminate(), this.#executor.close(UNWIND_WITHIN)]);
    }
  }

  /** The session keeps its lease, but not the process. Handing back what still runs is that one's last act. */
  #linger(thread: Thread): void {
    this.#log("a handler has not stopped, so the worker keeps its job until it does, or the process ends");
    const handBack = () => {
      this.#post({ do: "give up" });
      Atomics.wait(this.#settings.isOver, 0, 0, HAND_BACK_WITHIN);
    };
    process.once("exit", handBack);
    thread.once("exit", () => process.off("exit", handBack));
    thread.on("message", (messages: ToHandlers[]) => {
      if (messages.some((message) => message.do === "exit")) void thread.terminate();
    });
    thread.unref();
  }

  /** Takes no more jobs. `run` returns once those that it has are finished and reported. */
  shutdown(): void {
    this.#isShutDown = true;
    this.#post({ do: "shutdown" });
  }

  #post(message: ToSession): void {
    this.#thread?.postMessage(message);
  }

  /** Returns how to stop listening. After that a signal finds no listener, and ends the process. */
  #listenForSignals(): () => void {
    const stop = () => {
      for (const signal of this.#signals) process.off(signal, onSignal);
    };
    const onSignal = () => {
      this.shutdown();
      setTimeout(stop, SAME_SIGNAL_WITHIN).unref();
    };
    for (const signal of this.#signals) process.on(signal, onSignal);
    return stop;
  }

  /** Gives whether the session goes on. */
  #serve(thread: Thread): Promise<boolean> {
    return new Promise((resolve, reject) => {
      thread.on("error", reject);
      thread.on("exit", () => reject(new Error("the thread that held the worker's session has ended")));
      thread.on("message", (messages: ToHandlers[]) => {
        for (const message of messages) {
          if (message.do === "start") this.#executor.offer(message);
          else if (message.do === "stop") this.#executor.stop(message.run, message.isHandedBack);
          else if (message.do === "log") this.#log(message.message);
          else if (message.do === "linger") resolve(!messages.some((later) => later.do === "exit"));
          else if (message.why) reject(errorAfter(message.why));
          else resolve(false);
        }
      });
    });
  }
}

/** What the program preloads, such as an agent that opens a port, must not run again. Yarn's Plug'n'Play finds the modules. */
function threadEnvironment(): NodeJS.ProcessEnv {
  const options = process.env.NODE_OPTIONS?.replace(PRELOAD, (option) => (option.includes(".pnp.") ? option : ""));
  return { ...process.env, NODE_OPTIONS: options ?? "" };
}

function checkedThreadFile(): string {
  if (threadFile && existsSync(threadFile)) return threadFile;
  throw new Error('a worker needs the files of its package; tell your bundler that "gavel-sdk" is external');
}

function handlersOf(handlers: WorkerOptions["handlers"]): Map<string, Handler> {
  const byQueue = new Map(Object.entries(handlers ?? {}));
  if (byQueue.size === 0 || byQueue.size > MOST_QUEUES) {
    throw new RangeError("handlers must be an object with a function for each of 1 to 1,024 queues");
  }
  for (const [queue, handler] of byQueue) {
    checkedText("a queue's name", queue);
    if (typeof handler !== "function") throw new TypeError(`the handler of "${queue}" is not a function`);
  }
  return byQueue;
}

function errorAfter(why: Exit): GavelError {
  if (why.code === "replaced") return new Replaced(why.code, why.detail);
  return "$typeName" in why ? errorOf(why) : new GavelError(why.code, why.detail);
}

function logToConsole(message: string, error?: unknown): void {
  console.warn("gavel: %s", message, ...(error === undefined ? [] : [error]));
}
