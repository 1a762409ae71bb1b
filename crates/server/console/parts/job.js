// @ts-check
// One job: its history, its attempts, and its payload or result.

import { badge, h, muted } from "../lib/dom.js";
import { moment } from "../lib/format.js";
import { jobButtons, retriedJobButtons } from "./actions.js";
import { block, jobSpec, queueLink, titled } from "./details.js";
import { timeline } from "./history.js";
import { table } from "./table.js";

/** @import { AttemptError, Column, Job, JobHistory } from "../lib/types.js" */

/** @type {Column<AttemptError>[]} */
const COLUMNS = [
  { title: "Attempt", width: 80, cell: ({ attempt }) => attempt },
  { title: "Ended", width: 190, cell: ({ at_ms }) => moment(at_ms) },
  { title: "Error", cell: ({ error }) => error },
];

/** @param {Job} job */
function attempts({ details }) {
  const list = table({ columns: COLUMNS });
  list.show(details.errors);
  return titled("Attempts that went wrong", h("div", { class: "wrapped attempts" }, list.element));
}

/** @param {JobHistory} history */
export function jobCard(history) {
  const { job } = history;
  const hasErrors = job.details.errors.length > 0;
  const what = muted("job in the queue ", queueLink(job.queue));
  const buttons = job.retried_as ? retriedJobButtons : jobButtons;
  return h(
    "section",
    { class: "card item" },
    h("header", null, h("h1", null, job.key), badge(job.state), what, buttons(job)),
    h(
      "div",
      { class: "body" },
      timeline(history, job.state, hasErrors ? "attempts" : ""),
      hasErrors && attempts(job),
      job.result_dropped
        ? h("p", { class: "notice warn" }, `Its result was dropped: ${job.result_dropped}`)
        : job.result !== null && titled("Result", block(job.result, job.result_encoding)),
      job.spec && jobSpec(job.spec),
    ),
  );
}
