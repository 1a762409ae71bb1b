// One key. Transactions and jobs have separate sets of keys, so it may name one of each.

import { call, segment } from "../lib/api.js";
import { badge, h, keyLink, muted, patch } from "../lib/dom.js";
import { duration, moment } from "../lib/format.js";
import { canBeRetried, cancelButton, dismissButton, isOpen, retryButton } from "../parts/actions.js";

/** A failed job never changes, but it may be retried. */
const REREAD_FINISHED_MS = 10_000;

function history({ events, waiting }, state) {
  const saved = events[0].at_ms;
  const line = ({ kind, text, at_ms, epoch, job }) => {
    const tone = kind === "decided" || kind === "finished" ? state : at_ms == null ? "" : "accent";
    return h(
      "li",
      null,
      muted(at_ms != null && moment(at_ms)),
      h("span", { class: "number muted" }, at_ms != null && kind !== "saved" && `+${duration(Math.max(0, at_ms - saved))}`),
      muted(epoch != null && `epoch ${epoch}`),
      h("p", { class: tone }, text, job && [" ", keyLink(job)]),
    );
  };
  const now = waiting && h("li", null, muted("now"), muted(), muted(), h("p", { class: "warn" }, h("b", null, waiting)));
  return h("ol", { class: "history" }, events.map(line), now);
}

const data = (title, value) => value != null && [h("h2", null, title), h("pre", null, JSON.stringify(value, null, 2))];

function item(found, changed) {
  const { job, transaction } = found;
  const { key, state } = job ?? transaction;
  const what = job ? `job in the queue ${job.queue}` : "transaction";
  const resultTitle = job?.result_encoding === "base64" ? "Result, in base64" : "Result";
  const remedies = job && canBeRetried(job) && [retryButton(job, changed), dismissButton(job, changed)];
  const tools = job && [remedies, isOpen(job) && cancelButton(job, changed)];
  return h(
    "section",
    { class: "card item" },
    h("header", null, h("h1", null, key), badge(state), muted(what), tools),
    h("div", { class: "body" }, history(found, state), data(resultTitle, job?.result), data("As submitted", job?.spec)),
  );
}

export function lookup(key) {
  const element = h("div", { class: "stack" });
  let dueAt = 0;
  const changed = () => (dueAt = 0);

  function ask(kind) {
    return call(`${kind}/${segment(key)}/history`, { hasPayloads: true }).catch((error) => {
      if (["not_found", "key_expired", "invalid"].includes(error.code)) return error;
      throw error;
    });
  }

  async function refresh() {
    if (performance.now() < dueAt) return;
    const answers = await Promise.all(["transactions", "jobs"].map(ask));
    const found = answers.filter(({ events }) => events);
    if (found.length > 0 && !found.some(({ waiting }) => waiting)) dueAt = performance.now() + REREAD_FINISHED_MS;
    const nothing = () => h("p", { class: "notice quiet" }, `No transaction or job: ${answers[0].message}.`);
    patch(element, found.length > 0 ? found.map((each) => item(each, changed)) : nothing());
  }

  return { content: [element], refresh };
}
