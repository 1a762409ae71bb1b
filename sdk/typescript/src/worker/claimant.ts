/** One process's claim on a worker's name, and its epoch fence. See docs/reference/protocol/sessions.md. No I/O. */

import { randomBytes } from "node:crypto";
import * as pb from "../pb.js";
import { now } from "../time.js";
import type { Exit } from "./mail.js";

/** Serials count the worker's age in milliseconds from here, so that the cluster leaves its name to a later one. */
const SERIAL_AT_AGE_ZERO = 1n << 62n;
/** A session that is this much higher than another is no successor of it. */
const ALIAS_DISTANCE = 1n << 52n;

/** What to do about a refusal. */
export type Reaction = "ignore" | "claim" | "claim later" | "start afresh" | Exit;

export class Claimant {
  readonly #startedAt = now();
  readonly #incarnation = randomBytes(8).readBigUInt64BE();
  #serial = 0n;
  #grantedSerial = 0n;
  #intent: pb.Claim["intent"] = { case: undefined };
  #lastSession?: bigint;
  #cluster?: string;
  #epoch = 0n;
  /** The fence's epoch when the latest claim was made. */
  #claimedInEpoch = 0n;

  constructor(private readonly name: string) {}

  get hasClaimed(): boolean {
    return this.#serial > 0n;
  }

  get isLatestGranted(): boolean {
    return this.hasClaimed && this.#grantedSerial === this.#serial;
  }

  nextClaim(): Omit<pb.Claim, "$typeName"> {
    const dated = SERIAL_AT_AGE_ZERO + BigInt(Math.floor(now() - this.#startedAt));
    this.#serial = dated > this.#serial ? dated : this.#serial + 1n;
    this.#claimedInEpoch = this.#epoch;
    return { name: this.name, incarnation: this.#incarnation, serial: this.#serial, intent: this.#intent };
  }

  /** Lets a message through the fence, which rises to its epoch, unless it is from an older one or another cluster. */
  admit(cluster: string, epoch: bigint): boolean {
    if (cluster !== this.#cluster || epoch < this.#epoch) return false;
    this.#epoch = epoch;
    return true;
  }

  /** Returns why the worker must stop, if it must. */
  takeGrant({ cluster, epoch, session, serial }: pb.SessionOpened): Exit | undefined {
    this.#cluster ??= cluster;
    if (cluster !== this.#cluster) {
      return { code: "quarantined", detail: `this worker has served the cluster ${this.#cluster}, not ${cluster}` };
    }
    // A claim goes through the log after all that the worker had heard. The fence would drop all work, unnoticed.
    if (serial === this.#serial && epoch < this.#claimedInEpoch) {
      const advice = 'see "A shard that is ahead of the cluster" in the operations guide';
      const detail = `the cluster has gone back from epoch ${this.#claimedInEpoch} to ${epoch}; ${advice}`;
      return { code: "quarantined", detail };
    }

    this.admit(cluster, epoch);
    this.#intent = { case: "resume", value: session };
    this.#lastSession = session;
    this.#grantedSerial = serial;
    return undefined;
  }

  takeRefusal({ reason, session }: pb.SessionRefused): Reaction {
    const resumed = this.#intent.case === "resume" ? this.#intent.value : undefined;
    switch (reason) {
      case pb.SessionRefused_Reason.HELD:
        // It answers an earlier claim. Dropping a live session for it could start its jobs a second time.
        if (resumed !== undefined) return "ignore";
        if (this.#isSuccessor(session)) return this.#replaced();
        this.#intent = { case: "replace", value: session };
        return "claim";
      case pb.SessionRefused_Reason.EXPIRED:
        if (resumed !== undefined && resumed !== session) return "ignore";
        this.#intent = { case: undefined };
        return "start afresh";
      case pb.SessionRefused_Reason.CHALLENGED:
        return "claim";
      case pb.SessionRefused_Reason.CONTESTED:
        return "claim later";
      default:
        return this.#replaced();
    }
  }

  #isSuccessor(session: bigint): boolean {
    const last = this.#lastSession;
    return last !== undefined && session > last && session - last < ALIAS_DISTANCE;
  }

  #replaced(): Exit {
    return { code: "replaced", detail: `another process has taken the name "${this.name}"; give each its own` };
  }
}
