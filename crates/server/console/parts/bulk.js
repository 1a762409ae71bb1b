// @ts-check
// Retries, dismisses or cancels every job that matches a filter: it counts them, asks, and then shows its progress.

import { ask, h, patch } from "../lib/dom.js";
import { count, plural } from "../lib/format.js";
import { noteChange } from "../lib/refresh.js";
import { send } from "./change.js";
import { facts } from "./details.js";

/** @import { JobFilter } from "../lib/types.js" */
/** @typedef {keyof typeof WORDS} Action */
/** @typedef {{ matched: number, changed: number, skipped: { key: string, reason: string }[], next_page: ?string }} Totals */

/** The jobs that are changed between two moves of the bar, and so the most that are changed after Stop. */
const STEP = 1000;
const SKIPPED_NAMED = 5;

const WORDS = {
  retry: { verb: "Retry", doing: "Retrying", done: "Retried", effect: "Each runs again, as a new job." },
  dismiss: {
    verb: "Dismiss",
    doing: "Dismissing",
    done: "Dismissed",
    effect: "They leave the list without running. Each can still be found by its key, and retried.",
  },
  cancel: {
    verb: "Cancel",
    doing: "Cancelling",
    done: "Cancelled",
    effect: "They will not start again, and the workers that are running any are told to stop. This cannot be undone.",
  },
};

/**
 * Goes through a request's pages behind a dialog. The totals have a `next_page` if it was stopped before the end.
 * @param {string} title @param {Action} action @param {{ page: string, dry_run?: boolean, limit?: number }} request
 * @param {number} [expected]
 */
async function inSteps(title, action, request, expected) {
  const bar = h("progress", { max: expected, value: expected && 0, "aria-label": title });
  const figure = h("p", { class: "muted" }, "Starting…");
  const stop = h("div", { class: "buttons" }, h("button", null, "Stop"));
  const dialog = h("dialog", null, h("form", { method: "dialog" }, h("h1", null, title), bar, figure, stop));
  document.body.appendChild(dialog).showModal();

  /** @type {Totals} */
  const totals = { matched: 0, changed: 0, skipped: [], next_page: request.page };
  while (dialog.open && totals.next_page !== null) {
    /** @type {?Totals} */
    const step = await send("POST", ["bulk", action], { ...request, page: totals.next_page });
    if (!step) break;
    totals.matched += step.matched;
    totals.changed += step.changed;
    totals.skipped.push(...step.skipped);
    totals.next_page = step.next_page;
    if (expected) bar.value = totals.matched;
    patch(figure, expected ? `${count(totals.matched)} of ${count(expected)}` : `${count(totals.matched)} so far`);
  }
  dialog.close();
  dialog.remove();
  return totals;
}

/** @param {Action} action @param {JobFilter} filter @param {number} jobs */
function confirm(action, { state, queue, prefix, error }, jobs) {
  const { verb, effect } = WORDS[action];
  const which = facts({ Queue: queue ?? "every queue", "Keys begin with": prefix, "Errors like": error });
  const isRisky = action === "retry" && state === "lost";
  const risk = isRisky && h("p", { class: "notice warn" }, "Lost jobs may have run. Check before you retry.");
  const title = `${verb} ${plural(jobs, `${state} job`)}?`;
  return ask(title, `${verb} ${plural(jobs, "job")}`, which, h("p", null, effect), risk);
}

/** @param {Action} action @param {Totals} totals @param {number} expected */
function report(action, { matched, changed, skipped, next_page }, expected) {
  const notes = skipped.slice(0, SKIPPED_NAMED).map(({ key, reason }) => [h("code", null, key), `: ${reason}`]);
  if (matched > changed) notes.unshift([`${plural(matched - changed, "job")} could not be changed, such as:`]);
  if (next_page !== null) {
    notes.push(["It was stopped before the end. Do it again for the rest."]);
  } else if (matched < expected) {
    notes.push(["None is left. The others had left the list by then."]);
  }
  const title = `${WORDS[action].done} ${count(changed)} of ${plural(expected, "job")}`;
  return ask(title, null, ...notes.map((note) => h("p", null, note)));
}

/** @param {Action} action @param {JobFilter} filter */
async function changeAll(action, filter) {
  const selection = { ...filter, all: filter.queue === undefined && filter.prefix === undefined };
  // The first page fixes which jobs are meant, so one that is saved, or fails, while the person thinks is left alone.
  const start = await send("POST", ["bulk", action], { ...selection, limit: 0 });
  if (!start) return;
  const request = { ...selection, page: start.next_page };

  const { matched, next_page } = await inSteps("Counting the jobs", action, { ...request, dry_run: true });
  if (next_page !== null) return;
  if (matched === 0) return ask("No job matches any longer", null);
  if (!(await confirm(action, filter, matched))) return;

  const totals = await inSteps(WORDS[action].doing, action, { ...request, limit: STEP }, matched);
  noteChange();
  await report(action, totals, matched);
}

let isBusy = false;

/** @param {Action} action @param {JobFilter} filter */
function bulkButton(action, filter) {
  const onclick = async () => {
    // No dialog is open until the first answer, so a double click would begin twice.
    if (isBusy) return;
    isBusy = true;
    await changeAll(action, filter);
    isBusy = false;
  };
  return h("button", { onclick }, `${WORDS[action].verb} all`);
}

/** A button for each thing that can be done to such jobs. @param {JobFilter} filter */
export function bulkButtons(filter) {
  const isDead = filter.state === "failed" || filter.state === "lost";
  return isDead ? [bulkButton("retry", filter), bulkButton("dismiss", filter)] : [bulkButton("cancel", filter)];
}
