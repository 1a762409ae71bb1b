/** When to ping a gateway, and when it counts as silent. The rules are numbered in docs/reference/protocol/stream.md. */

import type * as pb from "../pb.js";

const LONGEST_PING_INTERVAL = 1000;
const LONGEST_SPACING = 1000;
const LONGEST_SLACK = 1000;
/** Within the 2 s in which a call gets an error. */
const GIVE_UP_AFTER = 1900;
const LONGEST_LENIENCY = 10_000;
const MID_FRAME_ALLOWANCE = 750;
/** A stream that falls silent this soon after opening, or after a large frame, may only be stalled. */
const FRESH_FOR = 1000;
const LARGE_FRAME_BYTES = 64 << 10;
const PATIENCE_WITHOUT_A_SIGN = 1750;
const LONGEST_PATIENCE = 96_000;
const PATIENCE_LASTS = 10_000;
const PROBE_EVERY = 500;

/** Rule 6: the time that pings are given after streams have stalled. It outlasts each stream. */
export class Patience {
  length = 0;
  /** From then on, large frames are asked for in pieces. */
  hasMetSilence = false;
  /** The gateways that have been left in the middle of a frame, while this patience has lasted. */
  readonly stalledGateways = new Set<string>();
  #neededAt = 0;

  grow(timeout: number, time: number): void {
    this.length = Math.min(Math.max(4 * this.length, 1.5 * timeout), LONGEST_PATIENCE);
    this.#neededAt = time;
  }

  noteAnswer(took: number, time: number): void {
    if (took > this.length / 8) this.#neededAt = time;
    if (time <= this.#neededAt + PATIENCE_LASTS) return;
    this.length = 0;
    this.stalledGateways.clear();
  }
}

export class Keepalive {
  /** What the gateway's last frame asked for. */
  spacing = 0;
  pingAfter = 0;
  #isMidFrame = false;
  /** When anything was first awaited since the last frame, and when the ping for that was sent. */
  #waitingSince = Infinity;
  pingedAt = Infinity;
  #interval: number;
  #roundTrip = 0;
  #unavailableSince?: number;
  #lenientUntil = 0;
  #excusedUntil = 0;
  /** When another stream to the same address was last opened, and last greeted. */
  #probedAt = 0;
  #aliveAt = -Infinity;

  constructor(
    private readonly timeout: number,
    private readonly patience: Patience,
    private readonly hasParticipant: boolean,
    private freshAt: number,
  ) {
    this.#interval = timeout / 2;
  }

  get slack(): number {
    return Math.min(2 * this.spacing, LONGEST_SLACK);
  }

  noteFrame(frame: pb.Replies, bytes: number, time: number): void {
    if (this.pingedAt <= time) {
      this.#roundTrip += (time - this.pingedAt - this.#roundTrip) / 8;
      this.patience.noteAnswer(time - this.pingedAt, time);
    }
    this.#waitingSince = Infinity;
    this.pingedAt = Infinity;

    this.spacing = Math.min(frame.frameSpacingMs, LONGEST_SPACING);
    this.pingAfter = Math.min(frame.pingAfterMs, LONGEST_PING_INTERVAL);
    this.#isMidFrame = frame.isMidFrame;
    if (frame.isMidFrame || bytes >= LARGE_FRAME_BYTES) this.freshAt = time;
    const isIdle = frame.items.length === 0 && !this.hasParticipant;
    this.#interval = Math.max(isIdle ? Math.min(2 * this.#interval, LONGEST_PING_INTERVAL) : 0, this.timeout / 2);
  }

  noteGreeting(time: number): void {
    this.freshAt = time;
  }

  noteCall(): void {
    this.#interval = this.timeout / 2;
  }

  noteWaiting(time: number): void {
    this.#waitingSince = Math.min(this.#waitingSince, time);
  }

  noteUnavailable(time: number): void {
    this.#unavailableSince ??= time;
  }

  /** Every call that was held arrives at once, so the gateway may be late for a while. */
  noteWelcome(time: number): void {
    if (this.#unavailableSince === undefined) return;
    this.#lenientUntil = time + Math.min(time - this.#unavailableSince, LONGEST_LENIENCY);
    this.#unavailableSince = undefined;
  }

  /** A timer that fires late shows that this process was not running, so an answer may be waiting to be read. */
  noteTimer(lateBy: number, time: number): void {
    if (lateBy > this.timeout / 8) this.#excusedUntil = time + this.timeout / 8;
  }

  noteProbe(time: number): void {
    this.#probedAt = time;
  }

  noteAlive(time: number): void {
    this.#aliveAt = time;
  }

  noteLeftSilent(gateway: string | undefined, time: number): void {
    if (this.#waitingSince > this.freshAt + FRESH_FOR || this.#unavailableSince !== undefined) return;
    this.patience.grow(this.timeout, time);
    if (this.#isMidFrame && gateway !== undefined) this.patience.stalledGateways.add(gateway);
  }

  /** Rules 1 and 2. */
  pingDueAt(): number {
    if (this.pingedAt !== Infinity) return Infinity;
    const least = this.#unavailableSince === undefined ? this.pingAfter : LONGEST_PING_INTERVAL;
    return this.#waitingSince + Math.max(this.#interval, least);
  }

  probeDueAt(): number {
    return this.patience.length > PATIENCE_WITHOUT_A_SIGN
      ? Math.max(this.pingedAt, this.#probedAt) + PROBE_EVERY
      : Infinity;
  }

  /** Rule 3: when to look for another gateway. */
  silentAt(hasCalls: boolean): number {
    const isLenient = this.#unavailableSince !== undefined || this.pingedAt < this.#lenientUntil;
    const usual = isLenient ? Infinity : this.pingedAt + this.timeout / 2 + this.slack + 2 * this.#roundTrip;
    return Math.min(Math.max(usual, this.#earliestSilence()), this.#errorDueAt(hasCalls));
  }

  /** When a caller closes the stream. */
  giveUpAt(hasCalls: boolean): number {
    return Math.max(this.#errorDueAt(hasCalls), this.patienceEndsAt());
  }

  /** Rule 7: until when signs of life keep a silent stream open. */
  patienceEndsAt(): number {
    return Math.min(this.pingedAt + this.patience.length, this.#aliveAt + PATIENCE_WITHOUT_A_SIGN);
  }

  /** Rule 4. */
  #errorDueAt(hasCalls: boolean): number {
    const from = this.#unavailableSince !== undefined && !hasCalls ? this.pingedAt : this.#waitingSince;
    return Math.max(from + Math.max(GIVE_UP_AFTER, 1.5 * this.timeout), this.#earliestSilence());
  }

  /** Rules 5 and 6. */
  #earliestSilence(): number {
    const patientUntil = this.pingedAt + Math.min(this.patience.length, PATIENCE_WITHOUT_A_SIGN);
    const allowance = Math.max(this.#isMidFrame ? MID_FRAME_ALLOWANCE : 0, this.timeout / 2);
    return Math.max(this.pingedAt + allowance, patientUntil, this.#excusedUntil);
  }
}
