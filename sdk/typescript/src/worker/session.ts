/** A worker's session: its claims, its fence, its heartbeats, and which dispatches it holds. See docs/protocol.md. */

import { randomBytes } from "node:crypto";
import { problem } from "../errors.js";
import { Link, type Participant, type Whereabouts } from "../link/link.js";
import type { Settings } from "../link/settings.js";
import * as pb from "../pb.js";
import type { Ending } from "./endings.js";

const HEARTBEATS_PER_LEASE = 5;
/** Until the first grant, which may be in a frame with a large job, and so be long on its way. */
const ASSUMED_LEASE = 1000;
const ENDINGS_PER_REPORT = 32;
/** With nothing held, a worker that is shutting down waits no longer than this for the cluster. */
const GOODBYE_WITHIN = 2000;

export interface SessionSettings {
  connection: Settings;
  name: string;
  queues: string[];
  slots: number;
}

/** A `run` names one start of a handler. Unlike a dispatch's number, it is not used again in a later session. */
export type ToHandlers =
  | { do: "start"; run: number; dispatch: pb.Dispatch; epoch: bigint }
  | { do: "abandon"; run: number }
  | { do: "learn"; whereabouts: Whereabouts }
  | { do: "exit"; why?: pb.Problem | "replaced" };

export type ToSession = { do: "end"; run: number; ending: Ending } | { do: "shutdown" };

interface Held {
  run: number;
  ending?: Ending;
}

export class Session implements Participant {
  readonly #link: Link;
  readonly #incarnation = randomBytes(8).readBigUInt64BE();
  #serial = 0n;
  #grantedSerial = 0n;
  #intent: pb.Claim["intent"] = { case: undefined };
  #session?: bigint;
  #fence?: { cluster: string; epoch: bigint };
  #life: "serving" | "draining" | "leaving" | "over" = "serving";
  #heartbeats?: NodeJS.Timeout;
  #exitTimer?: NodeJS.Timeout;

  /** The highest dispatch that is accounted for. */
  #position = 0n;
  readonly #held = new Map<bigint, Held>();
  /** Numbers at or below the position, whose dispatches are still to come. */
  #announced = new Set<bigint>();
  readonly #numbersOfRuns = new Map<number, bigint>();
  #lastRun = 0;

  constructor(
    private readonly settings: SessionSettings,
    private readonly post: (message: ToHandlers) => void,
  ) {
    this.#link = new Link(settings.connection, this);
  }

  take(messages: readonly ToSession[]): void {
    const ended: bigint[] = [];
    for (const message of messages) {
      if (message.do === "end") ended.push(...this.#noteEnding(message.run, message.ending));
      else this.#drain();
    }
    this.#report(ended);
    this.#leaveIfDone();
  }

  onWelcome(): void {
    this.#claim();
    if (!this.#heartbeats) this.#keepLease(ASSUMED_LEASE);
  }

  /** The handlers' own connection may first be needed when all the addresses that were given have gone. */
  onLearned(whereabouts: Whereabouts): void {
    this.post({ do: "learn", whereabouts });
  }

  onMessage(message: pb.Reply["body"]): void {
    if (message.case === "sessionOpened") this.#takeGrant(message.value);
    else if (message.case === "sessionRefused") this.#takeRefusal(message.value);
    else if (message.case === "assignments") this.#takeAssignments(message.value);
    else if (message.case === "problem") this.#exit(message.value);
    this.#leaveIfDone();
  }

  #claim(): void {
    if (this.#life === "leaving" || this.#life === "over") return;
    this.#serial += 1n;
    const { name, queues, slots } = this.settings;
    const claim = { name, incarnation: this.#incarnation, serial: this.#serial, intent: this.#intent };
    const received = [...this.#announced].reduce(
      (least, number) => (number <= least ? number - 1n : least),
      this.#position,
    );
    this.#link.tell({
      case: "openWorker",
      value: { claim, queues, slots: this.#life === "serving" ? slots : 0, received },
    });
  }

  #keepLease(lease: number): void {
    clearInterval(this.#heartbeats);
    const beat = () => this.#link.tell({ case: "workerReport", value: {} });
    this.#heartbeats = setInterval(beat, lease / HEARTBEATS_PER_LEASE);
  }

  #takeGrant({ cluster, epoch, session, serial, position, running, leaseMs }: pb.SessionOpened): void {
    this.#fence ??= { cluster, epoch };
    if (cluster !== this.#fence.cluster) {
      this.#exit(problem(pb.Code.INVALID, `this worker has served the cluster ${this.#fence.cluster}, not ${cluster}`));
      return;
    }
    if (epoch > this.#fence.epoch) this.#fence.epoch = epoch;
    if (session !== this.#session) {
      this.#endSession();
      this.#session = session;
      this.#keepLease(Number(leaseMs));
    }
    this.#intent = { case: "resume", value: session };
    this.#grantedSerial = serial;

    const standing = new Set(running);
    for (const number of this.#held.keys()) if (number <= position && !standing.has(number)) this.#forget(number);
    this.#announced = new Set(running.filter((number) => this.#announced.has(number) || number > this.#position));
    if (position > this.#position) this.#position = position;
    this.#report([...this.#held.keys()]);
  }

  #takeRefusal({ reason, session, detail }: pb.SessionRefused): void {
    const resumed = this.#intent.case === "resume" ? this.#intent.value : undefined;
    if (this.#life === "leaving") {
      this.#exit();
    } else if (reason === pb.SessionRefused_Reason.HELD) {
      if (resumed !== undefined) return;
      this.#intent = { case: "replace", value: session };
      this.#claim();
    } else if (reason === pb.SessionRefused_Reason.EXPIRED) {
      if (resumed !== undefined && resumed !== session) return;
      this.#intent = { case: undefined };
      this.#endSession();
      this.#claim();
    } else {
      this.#exit(reason === pb.SessionRefused_Reason.REPLACED ? "replaced" : problem(pb.Code.FORBIDDEN, detail));
    }
  }

  #takeAssignments({ cluster, epoch, session, dispatches, settled, revoked }: pb.Assignments): void {
    if (cluster !== this.#fence?.cluster || epoch < this.#fence.epoch) return;
    this.#fence.epoch = epoch;
    if (session !== this.#session) return;

    const fresh = dispatches.filter(({ number }) => number > this.#position);
    if (fresh.some(({ number }, place) => number !== this.#position + BigInt(place + 1))) {
      this.#claim();
      return;
    }
    for (const dispatch of dispatches) {
      const { number } = dispatch;
      if (!this.#announced.delete(number) && number <= this.#position) continue;
      if (number > this.#position) this.#position = number;
      if (!revoked.includes(number)) this.#start(dispatch, epoch);
    }
    for (const number of [...settled, ...revoked]) this.#forget(number);
  }

  #start(dispatch: pb.Dispatch, epoch: bigint): void {
    this.#lastRun += 1;
    this.#held.set(dispatch.number, { run: this.#lastRun });
    this.#numbersOfRuns.set(this.#lastRun, dispatch.number);
    this.post({ do: "start", run: this.#lastRun, dispatch, epoch });
  }

  #forget(number: bigint): void {
    this.#announced.delete(number);
    const held = this.#held.get(number);
    if (!held) return;
    this.#held.delete(number);
    this.#numbersOfRuns.delete(held.run);
    if (!held.ending) this.post({ do: "abandon", run: held.run });
  }

  #endSession(): void {
    for (const number of this.#held.keys()) this.#forget(number);
    this.#announced.clear();
    this.#position = 0n;
    this.#session = undefined;
  }

  /** Returns the run's dispatch, if that is still held. */
  #noteEnding(run: number, ending: Ending): bigint[] {
    const number = this.#numbersOfRuns.get(run);
    if (number === undefined) return [];
    this.#held.set(number, { run, ending });
    return [number];
  }

  /** Reports those of these dispatches that have ended. */
  #report(numbers: readonly bigint[]): void {
    const endings = numbers.map((dispatch) => ({ dispatch, outcome: this.#held.get(dispatch)?.ending }));
    const ended = endings.filter(({ outcome }) => outcome);
    while (ended.length > 0)
      this.#link.tell({ case: "workerReport", value: { endings: ended.splice(0, ENDINGS_PER_REPORT) } });
  }

  #drain(): void {
    if (this.#life !== "serving") return;
    this.#life = "draining";
    if (this.#serial === 0n) this.#exit();
    else this.#claim();
  }

  #leaveIfDone(): void {
    if (this.#life !== "draining") return;
    if (this.#held.size > 0) {
      clearTimeout(this.#exitTimer);
      this.#exitTimer = undefined;
      return;
    }
    this.#exitTimer ??= setTimeout(() => this.#exit(), GOODBYE_WITHIN);
    // An earlier claim's grant may be followed by more jobs.
    if (this.#grantedSerial !== this.#serial || this.#announced.size > 0) return;
    this.#life = "leaving";
    clearInterval(this.#heartbeats);
    this.#link.tell({ case: "workerReport", value: { goodbye: true } });
  }

  #exit(why?: pb.Problem | "replaced"): void {
    if (this.#life === "over") return;
    this.#life = "over";
    clearInterval(this.#heartbeats);
    this.#endSession();
    this.#link.close();
    this.post({ do: "exit", why });
  }
}
