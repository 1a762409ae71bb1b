/** Looking for another gateway: which attempts are open, and when and where the next is made. See docs/reference/protocol. */

import { problem } from "../errors.js";
import * as pb from "../pb.js";
import type { Endpoints, Leaving } from "./endpoints.js";
import type { Stream } from "./stream.js";

const ATTEMPT_TIMEOUT = 2000;
const STRAGGLER_TIMEOUT = 16_000;
const LEAST_BACKOFF = 50;
const LONGEST_BACKOFF = 500;
const LONGEST_ROUND = { deliveries: 1500, answers: 3000, nothing: 3000 };
/** A round of more addresses lasts no longer than one of so many. */
const FULL_ROUND = 10;
const BUSY_ATTEMPTS = 16;
const BUSY_PAUSE = 100;
const IDLE_AFTER_LOSS = 2000;
const PINGS_AFTER_LOSS = 100;
const IDLE_AFTER_TIMEOUT = 8000;
const LONGEST_IDLE_WAIT = 32_000;
const SHARED_FIRST_ROUND = 900;
const UNWATCHED_ROUND = 1500;
/** How long news of a gateway that serves is taken to have been on its way. */
const NEWS_DELAY = 750;

/** How many attempts all of this thread's connections have open to each address. */
const openAttempts = new Map<string, number>();

function countAttempt(address: string, change: number): void {
  const count = (openAttempts.get(address) ?? 0) + change;
  if (count > 0) openAttempts.set(address, count);
  else openAttempts.delete(address);
}

function isBusy(address: string): boolean {
  return (openAttempts.get(address) ?? 0) >= BUSY_ATTEMPTS;
}

/** What the pace of a search depends on. */
export interface Situation {
  /** What is being waited for. */
  need: "deliveries" | "answers" | "nothing";
  leaving?: Leaving;
  hasLostStream: boolean;
  /** What the last frame asked for, which grows with the number of streams that its gateway has. */
  pingAfter: number;
  slack: number;
  /** These are 0 unless the gateway has asked for them. */
  spread: number;
  sharedSpacing: number;
  /** The addresses that a shared search covers, if not all. */
  watched?: readonly string[];
}

/** What one search passes on to the next, if the stream that it found did not last. */
export class Pace {
  attempts = 0;
  roundBegunAt = -Infinity;
}

export class Search {
  /** Whether the gateway was last heard to share it among its streams. */
  isShared = false;
  /** Each with whether it has run out of time. */
  readonly #open = new Map<Stream, boolean>();
  #round: string[] = [];
  #made = 0;
  #timeouts = 0;
  #latest?: Stream;
  #latestEndedAt = 0;
  #pausedUntil = 0;
  /** From 0 to 1, for the wait before the next attempt. */
  #draw = Math.random();
  #unwatchedDueAt?: number;
  #unwatchedTurn = 0;

  constructor(
    private readonly endpoints: Endpoints,
    private readonly pace: Pace,
    private readonly timeout: number,
    private readonly open: (address: string) => Stream,
    private readonly begunAt: number,
    private readonly followsNews = false,
  ) {}

  /** Forgets an attempt that has been greeted or has ended. Returns whether it was this search's. */
  release(stream: Stream, time: number): boolean {
    if (!this.#open.delete(stream)) return false;
    countAttempt(stream.address, -1);
    if (stream === this.#latest) this.#latestEndedAt = time;
    return true;
  }

  stop(time: number): void {
    for (const stream of this.#open.keys()) this.#abandon(stream, time);
  }

  /** Does what is due. Returns when more will be. */
  advance(situation: Situation, time: number): number {
    const expiresAt = this.#expire(situation, time);
    const dueAt = Math.max(this.#dueAt(situation), this.#pausedUntil);
    if (dueAt <= time) this.#attemptNext(situation, time);
    return Math.min(expiresAt, dueAt, this.#attemptUnwatched(situation, time));
  }

  #abandon(stream: Stream, time: number): void {
    this.release(stream, time);
    stream.close();
  }

  #expire({ need }: Situation, time: number): number {
    let nextAt = Infinity;
    for (const [stream, isStraggler] of this.#open) {
      const lateAt = stream.openedAt + Math.max(ATTEMPT_TIMEOUT, this.timeout);
      // Only one, or a few clients' stragglers would make every address busy, and none would be dialled afresh.
      const mayStraggle = need !== "nothing" && (isStraggler || ![...this.#open.values()].includes(true));
      const closeAt = mayStraggle ? Math.max(lateAt, stream.openedAt + STRAGGLER_TIMEOUT) : lateAt;
      if (time >= lateAt && !isStraggler) {
        this.#open.set(stream, true);
        this.#timeouts += 1;
        this.endpoints.noteOutcome(stream.address, problem(pb.Code.NO_QUORUM, `${stream.address} does not answer`));
      }
      if (time >= closeAt) this.#abandon(stream, time);
      else nextAt = Math.min(nextAt, time < lateAt ? lateAt : closeAt);
    }
    return nextAt;
  }

  #dueAt(situation: Situation): number {
    const { need, slack, spread, sharedSpacing } = situation;
    if (need === "nothing") {
      if (this.#open.size > 0) return Infinity;
      return Math.max(this.begunAt, this.#latestEndedAt) + this.#draw * this.#idleLimit(situation);
    }

    const { count } = this.endpoints;
    const timeout = this.timeout * Math.min((FULL_ROUND - 1) / (count - 1), 1);
    const headStart = need === "deliveries" ? 0.4 * timeout : timeout + slack;
    const latestAt = this.#latest?.openedAt ?? this.begunAt;
    const afterLatest = this.#latest && this.#open.has(this.#latest) ? latestAt + headStart : 0;
    if (sharedSpacing > 0) {
      if (need === "deliveries" && this.#made < count)
        return this.begunAt + ((this.#made + this.#draw) * SHARED_FIRST_ROUND) / count;
      return Math.max(afterLatest, latestAt + this.#draw * this.#doubledAfterFirst(sharedSpacing));
    }
    if (this.#round.length > 0) return afterLatest;

    if (this.#made === 0 && this.pace.attempts < count) {
      const room = LONGEST_ROUND.answers - (this.followsNews ? NEWS_DELAY : 0) - timeout * (count - 1);
      return this.begunAt + (need === "deliveries" ? 0 : this.#draw * Math.min(spread || slack, Math.max(room, 0)));
    }
    const length = Math.min(this.#backoff(situation) * count, LONGEST_ROUND[need]);
    return Math.max(afterLatest, this.pace.roundBegunAt + length * (1 - this.#draw / 4));
  }

  #doubledAfterFirst(wait: number): number {
    return this.#made === 0 ? wait : 2 * wait;
  }

  #backoff({ spread, slack }: Situation): number {
    const doublings = Math.max(Math.floor(this.pace.attempts / this.endpoints.count) - 1, 0);
    return Math.min((spread || slack + LEAST_BACKOFF) * 2 ** doublings, LONGEST_BACKOFF);
  }

  #idleLimit(situation: Situation): number {
    const { sharedSpacing, spread, hasLostStream, pingAfter, slack } = situation;
    if (this.#timeouts > 0) return Math.min(IDLE_AFTER_TIMEOUT * 2 ** (this.#timeouts - 1), LONGEST_IDLE_WAIT);
    if (sharedSpacing > 0 || spread > 0) return this.#doubledAfterFirst(Math.max(sharedSpacing, spread));
    if (hasLostStream) return Math.min(Math.max(PINGS_AFTER_LOSS * pingAfter, IDLE_AFTER_LOSS), LONGEST_IDLE_WAIT);
    return this.pace.attempts < this.endpoints.count ? slack : 2 * this.#backoff(situation);
  }

  #attemptNext({ need, leaving }: Situation, time: number): void {
    if (this.#round.length === 0) {
      this.#round = this.endpoints.round(leaving);
      this.pace.roundBegunAt = time;
    }
    const address = this.#round.find((each) => !isBusy(each)) ?? (this.#open.size === 0 ? this.#round[0] : undefined);
    if (address === undefined) {
      if (time >= this.pace.roundBegunAt + LONGEST_ROUND[need]) this.#round = [];
      this.#pausedUntil = time + BUSY_PAUSE * (1 + Math.random());
      return;
    }
    this.#round = this.#round.filter((each) => each !== address);
    this.#made += 1;
    this.pace.attempts += 1;
    this.#draw = Math.random();
    this.endpoints.noteTried(address);
    this.#latest = this.#attempt(address);
  }

  /** Tries, in turn, the addresses that the rest of a shared search cannot reach. Returns when the next is due. */
  #attemptUnwatched({ need, leaving, watched }: Situation, time: number): number {
    if (!watched || need === "nothing") return Infinity;
    const addresses = this.endpoints.round(leaving).filter((address) => !watched.includes(address));
    const address = addresses.sort()[this.#unwatchedTurn % addresses.length];
    if (address === undefined) return Infinity;

    const interval = UNWATCHED_ROUND / addresses.length;
    this.#unwatchedDueAt ??= time + Math.random() * interval;
    if (time >= this.#unwatchedDueAt) {
      this.#unwatchedDueAt = time + interval;
      this.#unwatchedTurn += 1;
      if (!isBusy(address)) this.#attempt(address);
    }
    return this.#unwatchedDueAt;
  }

  #attempt(address: string): Stream {
    const stream = this.open(address);
    this.#open.set(stream, false);
    countAttempt(address, 1);
    return stream;
  }
}
