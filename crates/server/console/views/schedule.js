// @ts-check
// One schedule, and the job that it makes.

import { call, segment } from "../lib/api.js";
import { ask, h, keyLink, muted, patch } from "../lib/dom.js";
import { count, duration, moment } from "../lib/format.js";
import { change } from "../parts/change.js";
import { facts, jobSpec, relativeTime } from "../parts/details.js";

/** @import { Schedule, View } from "../lib/types.js" */

const POLICIES = { latest: "only the last gets a job", skip: "none gets a job", all: "each gets a job" };

/** @param {string} name */
function deleteButton(name) {
  const onclick = async () => {
    const text = h("p", null, h("code", null, name), " makes no more jobs. Those that it has made stay.");
    const isMeant = await ask("Delete this schedule?", "Delete", text);
    if (isMeant && (await change("DELETE", ["schedules", name]))) location.hash = "#/schedules";
  };
  return h("button", { onclick }, "Delete");
}

/** @param {?number} ms */
const when = (ms) => ms && [moment(ms).slice(0, 19), muted(", ", relativeTime(ms))];

/** @param {Schedule} schedule */
function scheduleCard(schedule) {
  const details = facts({
    Ticks: [h("code", null, schedule.cron), muted(` in ${schedule.timezone}`)],
    "Next tick": when(schedule.next_at_ms),
    "Last job": schedule.last_job && keyLink(schedule.last_job),
    "Jobs made": count(schedule.jobs),
    "Missed ticks": `Of those over ${duration(schedule.missed_after_ms)} late, ${POLICIES[schedule.missed]}`,
    "Last skipped": when(schedule.skipped_at_ms),
    Changed: [when(schedule.updated_at_ms), schedule.updated_by && ` by ${schedule.updated_by}`],
  });
  const blocked = schedule.blocked && h("p", { class: "notice bad" }, `Its tick is held up: ${schedule.blocked}`);
  const header = h("header", null, h("h1", null, schedule.name), muted("schedule"), deleteButton(schedule.name));
  return h(
    "section",
    { class: "card item" },
    header,
    h("div", { class: "body" }, blocked, details, jobSpec(schedule.job)),
  );
}

/** @param {string} name @returns {View} */
export function schedule(name) {
  const element = h("div");

  async function refresh() {
    const found = await call(`schedules/${segment(name)}`, { hasPayloads: true }).catch((error) => {
      if (error.code !== "not_found") throw error;
    });
    const absence = h("p", { class: "notice quiet" }, "There is no schedule named ", h("code", null, name), ".");
    patch(element, found ? scheduleCard(found) : absence);
  }

  return { content: [element], refresh };
}
