// @ts-check
// What can be done to one job. Each asks first.

import { ask, h, keyLink } from "../lib/dom.js";
import { change } from "./change.js";

/** @import { Job } from "../lib/types.js" */

const OUTCOME_SHOWN_MS = 10_000;

const WORDS = {
  retry: { verb: "Retry", effect: " runs again as a new job. Its handler is given the same key and payload." },
  dismiss: {
    verb: "Dismiss",
    effect: " leaves the list without running. It can still be found by its key, and retried.",
  },
  cancel: { verb: "Cancel", effect: " will not start again. If it is running, its worker is told to stop." },
};

/** The job's row has left its list by now, so this says where it went. @param {keyof typeof WORDS} action @param {Job} job */
function showOutcome(action, { key, state, duplicate }) {
  const link = keyLink(key);
  const retry = duplicate ? ["Already retried as ", link, ` (${state})`] : ["Retried as ", link];
  const cancellation = state === "cancelled" ? ["Cancelled ", link] : ["Not cancelled: ", link, ` is ${state}`];
  const outcome = h("p", null, { retry, dismiss: ["Dismissed ", link], cancel: cancellation }[action]);
  document.getElementById("outcome")?.replaceChildren(outcome);
  setTimeout(() => outcome.remove(), OUTCOME_SHOWN_MS);
}

/** @param {keyof typeof WORDS} action @param {Job} job @param {string} effect */
function button(action, { key, state }, effect = WORDS[action].effect) {
  const { verb } = WORDS[action];
  const onclick = async () => {
    const text = h("p", null, h("code", null, key), effect);
    const isRisky = action === "retry" && state === "lost";
    const risk = isRisky && h("p", { class: "notice warn" }, "The lost job may have run. Check before you retry.");
    if (!(await ask(`${verb} this job?`, `${verb} the job`, text, risk))) return;
    const job = await change("POST", ["jobs", key, action]);
    if (job) showOutcome(action, job);
  };
  return h("button", { onclick }, verb);
}

/** @param {Job} job */
export function jobButtons(job) {
  if (job.state === "waiting" || job.state === "running") return [button("cancel", job)];
  return job.state === "failed" || job.state === "lost" ? [button("retry", job), button("dismiss", job)] : [];
}

/** A job that has been retried is on no list, so it cannot be dismissed. @param {Job} job */
export function retriedJobButtons(job) {
  const effect =
    " has been retried already. If its last retry has failed, been lost or been cancelled, that is retried.";
  const cancel = button("cancel", job, " has been retried. Its last retry is cancelled, unless that has finished.");
  return job.state === "failed" || job.state === "lost" ? [button("retry", job, effect), cancel] : [cancel];
}
