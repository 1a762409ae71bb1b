// @ts-check
// What has happened to a transaction or a job, and what holds it up now.

import { h, keyLink, muted } from "../lib/dom.js";
import { duration, moment } from "../lib/format.js";

/** @import { History, HistoryEvent } from "../lib/types.js" */

/** @param {History} history @param {string} state @param {string} omitted The kind of event that a table tells of. */
export function timeline({ events, waiting, causes }, state, omitted) {
  const saved = events[0].at_ms ?? 0;
  /** @param {HistoryEvent} event */
  const line = ({ kind, text, at_ms, epoch, job }) => {
    const isOutcome = kind === "decided" || kind === "finished";
    const since = at_ms !== null && kind !== "saved" && `+${duration(Math.max(0, at_ms - saved))}`;
    return h(
      "li",
      null,
      muted(at_ms !== null && moment(at_ms)),
      h("span", { class: "number muted" }, since),
      muted(epoch !== null && `epoch ${epoch}`),
      h("p", { class: isOutcome ? state : at_ms !== null && "accent" }, text, job && [" ", keyLink(job)]),
    );
  };
  const why = causes.map((cause) => h("span", { class: "cause" }, cause));
  const now = h("li", null, muted("now"), muted(), muted(), h("p", { class: "warn" }, h("b", null, waiting), why));
  return h("ol", { class: "history" }, events.filter(({ kind }) => kind !== omitted).map(line), waiting && now);
}
