// @ts-check
// The cron schedules, by name.

import { addressOf } from "../lib/address.js";
import { badge, card, h } from "../lib/dom.js";
import { count } from "../lib/format.js";
import { queueLink, relativeTime } from "../parts/details.js";
import { pagedTable } from "../parts/paged.js";

/** @import { Column, Schedule, View } from "../lib/types.js" */

/** @param {Schedule} schedule */
const nameLink = ({ name, blocked }) => [
  h("a", { href: addressOf("schedule", name), title: name }, name),
  blocked && [" ", badge("blocked", "bad")],
];

/** @param {Schedule} schedule */
const lastJob = ({ last_job, last_at_ms }) =>
  last_job ? h("a", { href: addressOf("key", last_job) }, relativeTime(last_at_ms)) : relativeTime(null);

/** @type {Column<Schedule>[]} */
const COLUMNS = [
  { title: "Schedule", cell: nameLink },
  { title: "Cron", cell: ({ cron }) => h("code", { title: cron }, cron) },
  { title: "Time zone", cell: ({ timezone }) => timezone },
  { title: "Queue", cell: ({ job }) => queueLink(job.queue) },
  { title: "Next tick", width: 140, isNumber: true, cell: ({ next_at_ms }) => relativeTime(next_at_ms) },
  { title: "Last job", width: 140, isNumber: true, cell: lastJob },
  { title: "Jobs made", width: 110, isNumber: true, cell: ({ jobs }) => count(jobs) },
];

/** @returns {View} */
export function schedules() {
  const list = pagedTable("schedules", {
    columns: COLUMNS,
    empty: "There are no schedules. Make one with gavel schedule put.",
  });
  return {
    content: [card({ title: "Schedules", note: "each makes a job at every tick", kind: "schedules" }, list.elements)],
    refresh: list.refresh,
  };
}
