/** Times are milliseconds on the monotonic clock. */

/** Node runs a longer timer at once. */
const LONGEST_TIMER = 2 ** 31 - 1;

export function now(): number {
  return performance.now();
}

export function at(time: number, action: () => void): NodeJS.Timeout {
  return setTimeout(action, Math.min(Math.max(Math.ceil(time - now()), 0), LONGEST_TIMER));
}

/** When a call is given up: at a time, or when its caller says so. */
export interface Deadline {
  time: number;
  signal?: AbortSignal;
}

export function hasPassed({ time, signal }: Deadline): boolean {
  return now() >= time || signal?.aborted === true;
}

/** Runs `action` at the deadline, unless the function that it returns has been called. */
export function onDeadline({ time, signal }: Deadline, action: () => void): () => void {
  const cancel = () => {
    clearTimeout(timer);
    signal?.removeEventListener("abort", fire);
  };
  const fire = () => {
    cancel();
    action();
  };
  const timer = at(signal?.aborted ? 0 : time, fire);
  signal?.addEventListener("abort", fire);
  return cancel;
}
