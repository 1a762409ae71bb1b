/** Times are milliseconds on the monotonic clock. */

/** Node runs a longer timer at once. */
const LONGEST_TIMER = 2 ** 31 - 1;

export function now(): number {
  return performance.now();
}

/** A time that is over 24 days away never comes. */
export function at(time: number, action: () => void): NodeJS.Timeout {
  const delay = Math.max(Math.ceil(time - now()), 0);
  return delay > LONGEST_TIMER ? setInterval(() => {}, LONGEST_TIMER) : setTimeout(action, delay);
}

/** When a call is given up: at a time, or when its caller says so. */
export interface Deadline {
  time: number;
  signal?: AbortSignal;
}

export function hasPassed({ time, signal }: Deadline): boolean {
  return now() >= time || signal?.aborted === true;
}

/** Each signal gets one listener for all its calls. Node warns of more than ten, and searches them all to add one. */
const actionsBySignal = new WeakMap<AbortSignal, Set<() => void>>();

function actionsOf(signal: AbortSignal): Set<() => void> {
  const known = actionsBySignal.get(signal);
  if (known) return known;
  const actions = new Set<() => void>();
  actionsBySignal.set(signal, actions);
  signal.addEventListener("abort", () => [...actions].map((action) => action()), { once: true });
  return actions;
}

/** Runs `action` at the deadline, unless the function that it returns has been called. */
export function onDeadline(deadline: Deadline, action: () => void): () => void {
  const { time, signal } = deadline;
  const cancel = () => {
    clearTimeout(timer);
    // Through the deadline, which keeps the signal from being collected, as that of `AbortSignal.timeout` can be.
    if (deadline.signal) actionsOf(deadline.signal).delete(fire);
  };
  const fire = () => {
    cancel();
    action();
  };
  const timer = at(signal?.aborted ? 0 : time, fire);
  if (signal) actionsOf(signal).add(fire);
  return cancel;
}

export function sleepUntil(deadline: Deadline): Promise<void> {
  return new Promise((resolve) => onDeadline(deadline, resolve));
}
