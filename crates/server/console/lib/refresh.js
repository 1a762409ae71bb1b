// @ts-check
// Lets a part have the view refreshed before its time.

let wanted = Promise.withResolvers();

/** How many changes this page has made. What was read before the latest must not be shown again as it is. */
export let changes = 0;

export const refreshNow = () => wanted.resolve(null);

export function noteChange() {
  changes += 1;
  refreshNow();
}

/** Resolves after that long, or at once if a refresh has been asked for since it last resolved. @param {number} ms */
export async function untilRefresh(ms) {
  const timer = setTimeout(refreshNow, ms);
  await wanted.promise;
  clearTimeout(timer);
  wanted = Promise.withResolvers();
}

/** After a costly read, the page rests for this many times as long, so that open tabs cannot keep a replica busy. */
const REST_FACTOR = 10;

/**
 * Wraps a read that goes to a replica's disk. It is skipped until it is due, or its subject or the cluster is changed.
 * @param {number} everyMs
 * @param {() => Promise<void>} read
 */
export function seldom(everyMs, read) {
  let last = { subject: "", changes, dueAt: 0 };
  return async (subject = "") => {
    const began = performance.now();
    if (subject === last.subject && changes === last.changes && began < last.dueAt) return;
    last = { subject, changes, dueAt: 0 };
    await read();
    last.dueAt = began + Math.max(everyMs, REST_FACTOR * (performance.now() - began));
  };
}
