// @ts-check
// Keeps a count of the dead letters by their errors. It counts in the background, since that can take seconds.

import { call } from "./api.js";
import { refreshNow, seldom } from "./refresh.js";

/** @import { FailureGroup } from "./types.js" */
/** @typedef {{ groups: FailureGroup[], isWhole: boolean }} Failures */

const RECOUNT_EVERY_MS = 3000;
/** Of each state. A page is up to a second of a replica's work. */
const MOST_PAGES = 25;

/** @param {FailureGroup[]} groups */
export const jobsIn = (groups) => groups.reduce((sum, { jobs }) => sum + jobs, 0);

/** Empty unless all have been counted. @param {?Failures} failures */
export function countByState(failures) {
  if (!failures?.isWhole) return {};
  const lost = jobsIn(failures.groups.filter(({ state }) => state === "lost"));
  return { failed: jobsIn(failures.groups) - lost, lost };
}

/** @param {FailureGroup["state"]} state @param {string} queue @returns {Promise<Failures>} */
async function countState(state, queue) {
  /** @type {Map<string, FailureGroup>} */
  const groups = new Map();
  /** @type {?string} */
  let page = "";
  for (let pages = 0; page !== null && pages < MOST_PAGES; pages += 1) {
    /** @type {{ groups: FailureGroup[], next_page: ?string }} */
    const answer = await call("failures", { query: { state, queue, page }, isSlow: true });
    for (const group of answer.groups) {
      const id = JSON.stringify([group.queue, group.error]);
      groups.set(id, { ...group, state, jobs: group.jobs + (groups.get(id)?.jobs ?? 0) });
    }
    page = answer.next_page;
  }
  return { groups: [...groups.values()], isWhole: page === null };
}

/**
 * Returns a function that gives the latest count, largest group first, and the problem if a later one has failed.
 * Counting needs a majority, and the views that use it must still work without one.
 */
export function watchFailures(queue = "") {
  /** @type {{ failures: ?Failures, problem?: Error }} */
  let latest = { failures: null };
  let isCounting = false;

  const recount = seldom(RECOUNT_EVERY_MS, async () => {
    const [failed, lost] = await Promise.all([countState("failed", queue), countState("lost", queue)]);
    const groups = [...failed.groups, ...lost.groups].sort((a, b) => b.jobs - a.jobs);
    latest = { failures: { groups, isWhole: failed.isWhole && lost.isWhole } };
    refreshNow();
  });

  async function recountIfDue() {
    isCounting = true;
    await recount().catch((problem) => {
      latest = { ...latest, problem };
    });
    isCounting = false;
  }

  return () => {
    if (!isCounting) recountIfDue();
    return latest;
  };
}
