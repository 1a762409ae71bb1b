/**
 * A session's dispatch table, as in docs/reference/protocol/workers.md. It starts each dispatch at most once, and keeps
 * each ending until that is in the log. No I/O.
 */

import type * as pb from "../pb.js";
import type { Ending } from "./mail.js";

const STOPPED_EARLY: Ending = { case: "notStarted", value: "it was stopped before its handler was called" };

/** Whatever runs the dispatches. It answers with `Dispatches.end`, unless it has been told to abandon. */
export interface Runner {
  start(dispatch: pb.Dispatch, epoch: bigint): void;
  stop(number: bigint): void;
  abandon(number: bigint): void;
}

export class Dispatches {
  session?: bigint;
  /** This stream's cluster lets a worker declare that it ends its own attempts. An older cluster refuses that. */
  isInvited = false;
  /** The highest number that is accounted for. */
  #position = 0n;
  /** With their endings, once they have them. */
  readonly #held = new Map<bigint, Ending | undefined>();
  /** Numbers at or below the position, whose dispatches are still to come. */
  #announced = new Set<bigint>();
  #isDeclining = false;

  constructor(
    private readonly runner: Runner,
    private readonly report: (number: bigint, ending: Ending) => void,
  ) {}

  get holdsAny(): boolean {
    return this.#held.size > 0;
  }

  get awaitsAny(): boolean {
    return this.#announced.size > 0;
  }

  get position(): bigint {
    return this.#position;
  }

  /** The number through which no dispatch is needed again. */
  received(): bigint {
    return [...this.#announced].reduce((least, number) => (number <= least ? number - 1n : least), this.#position);
  }

  /** Catches up with what happened while there was no stream. */
  open({ session, position, running, stop, invitesToEndAttempts }: pb.SessionOpened): void {
    if (session !== this.session) this.close();
    this.session = session;
    this.isInvited ||= invitesToEndAttempts;

    const standing = new Set(running);
    for (const number of this.#held.keys()) if (number <= position && !standing.has(number)) this.#forget(number);
    this.#announced = new Set(running.filter((number) => this.#announced.has(number) || number > this.#position));
    if (position > this.#position) this.#position = position;

    for (const [number, ending] of this.#held) if (ending) this.report(number, ending);
    for (const number of stop) this.#stop(number);
    if (this.#isDeclining) this.declineAnnounced();
  }

  /** Gives back the jobs that are still to come, now and after any later grant. The session's end would count against them. */
  declineAnnounced(): void {
    this.#isDeclining = true;
    for (const number of this.#announced) this.#stop(number);
  }

  /** Abandons every dispatch, and forgets the session. */
  close(): void {
    for (const number of this.#held.keys()) this.#forget(number);
    this.#announced.clear();
    this.#position = 0n;
    this.session = undefined;
  }

  /** Takes a message that has passed the fence. Returns whether the worker must claim again. */
  assign({ session, epoch, dispatches, settled, revoked, stop, invitesToEndAttempts }: pb.Assignments): boolean {
    if (session !== this.session) return false;
    let expected = this.#position;
    for (const { number } of dispatches) if (number > this.#position && number !== ++expected) return true;

    const unwanted = new Set([...revoked, ...stop]);
    for (const dispatch of dispatches) {
      const { number } = dispatch;
      if (number > this.#position) this.#position = number;
      else if (!this.#announced.delete(number)) continue;

      if (unwanted.has(number)) {
        // The loops below deal with it as with any that has yet to come.
        this.#announced.add(number);
      } else {
        this.#held.set(number, undefined);
        this.runner.start(dispatch, epoch);
      }
    }
    for (const number of settled) this.#forget(number);
    for (const number of revoked) this.#forget(number);
    for (const number of stop) this.#stop(number);

    const isNewlyInvited = invitesToEndAttempts && !this.isInvited;
    this.isInvited ||= invitesToEndAttempts;
    return isNewlyInvited || stop.some((number) => number > this.#position);
  }

  end(number: bigint, ending: Ending): void {
    this.#held.set(number, ending);
    this.report(number, ending);
  }

  #stop(number: bigint): void {
    if (this.#announced.delete(number)) this.end(number, STOPPED_EARLY);
    else this.runner.stop(number);
  }

  #forget(number: bigint): void {
    this.#announced.delete(number);
    if (this.#held.delete(number)) this.runner.abandon(number);
  }
}
