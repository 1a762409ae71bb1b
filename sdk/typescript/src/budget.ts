/** The retry budget: one token bucket for all of a thread's clients, so that retries cannot sustain an overload. */

import { now } from "./time.js";

const CAPACITY = 64;
const EARNED_PER_SUCCESS = 0.25;
const EARNED_PER_MS = 4 / 1000;
/** What calls that have backed off for long leave to newer ones. */
const RESERVE = 8;

let tokens = CAPACITY;
let filledAt = now();

/** A call that took a token returns one. */
export function noteSuccess(tookToken: boolean): void {
  tokens = Math.min(tokens + EARNED_PER_SUCCESS + (tookToken ? 1 : 0), CAPACITY);
}

export function takeToken(hasWaitedLong: boolean): boolean {
  const time = now();
  tokens = Math.min(tokens + (time - filledAt) * EARNED_PER_MS, CAPACITY);
  filledAt = time;

  if (tokens < 1 + (hasWaitedLong ? RESERVE : 0)) return false;
  tokens -= 1;
  return true;
}
