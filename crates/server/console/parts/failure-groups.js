// @ts-check
// A card of the dead letters by their errors, where each group can be opened, retried or dismissed.

import { addressOf } from "../lib/address.js";
import { badge, card, h, patch, toned } from "../lib/dom.js";
import { jobsIn, watchFailures } from "../lib/failures.js";
import { count, plural } from "../lib/format.js";
import { bulkButtons } from "./bulk.js";
import { queueLink, relativeTime, tile } from "./details.js";
import { table } from "./table.js";

/** @import { Failures } from "../lib/failures.js" */
/** @import { Column, FailureGroup } from "../lib/types.js" */

/** @param {FailureGroup} group */
function errorLink({ state, queue, error }) {
  const link = h("a", { href: addressOf("queue", queue, { state, error }), title: error }, error || "(no message)");
  return [state === "lost" && [badge(state), " "], link];
}

/** @type {Column<FailureGroup>[]} */
const COLUMNS = [
  { title: "Jobs", width: 84, isNumber: true, cell: ({ jobs }) => h("b", null, count(jobs)) },
  { title: "Error", hint: "A * stands for a number or an id.", cell: errorLink },
  { title: "Queue", width: 150, cell: ({ queue }) => queueLink(queue) },
  { title: "Latest", width: 140, isNumber: true, cell: ({ last_at_ms }) => relativeTime(last_at_ms) },
  { title: "", width: 200, isNumber: true, cell: ({ state, queue, error }) => bulkButtons({ state, queue, error }) },
];

/** @param {?Failures} failures @param {string} [href] */
export function failuresTile(failures, href) {
  const jobs = failures && jobsIn(failures.groups);
  const figure = count(jobs) + (failures?.isWhole === false ? "+" : "");
  return tile("Failed or lost", figure, "jobs to settle", { href, tone: jobs ? "bad" : "" });
}

/** The card is hidden while there are none. `refresh` returns the latest count. @param {string} [queue] */
export function failureGroups(queue) {
  const latest = watchFailures(queue);
  const list = table({
    columns: COLUMNS.filter(({ title }) => queue === undefined || title !== "Queue"),
    text: (/** @type {FailureGroup} */ group) => `${group.queue} ${group.error}`,
    pageSize: 5,
  });
  const note = h("span");
  const element = card({ title: "Failures by error", note, tools: list.filter, kind: "failures" }, list.element);
  element.hidden = true;

  function refresh() {
    const { failures, problem } = latest();
    if (!failures) return null;
    const jobs = plural(jobsIn(failures.groups), "job");
    const staleness = problem && toned("warn", ` · not up to date: ${problem.message}`);
    patch(note, failures.isWhole ? `${jobs} to retry or dismiss` : `the oldest ${jobs}; there are more`, staleness);
    list.show(failures.groups);
    element.hidden = failures.groups.length === 0;
    return failures;
  }

  return { element, refresh };
}
