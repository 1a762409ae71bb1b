// @ts-check
// The jobs of every queue that a person must settle.

import { countByState } from "../lib/failures.js";
import { failureGroups } from "../parts/failure-groups.js";
import { jobList } from "../parts/job-list.js";

/** @import { View } from "../lib/types.js" */

/** @param {string} which @returns {View} */
export function failed(which) {
  const groups = failureGroups();
  const jobs = jobList(["failed", "lost"], { usual: which === "lost" ? "lost" : "failed" });
  const refreshGroups = async () => jobs.showCounts(countByState(groups.refresh()));
  return { content: [groups.element, jobs.element], refresh: () => Promise.all([refreshGroups(), jobs.refresh()]) };
}
