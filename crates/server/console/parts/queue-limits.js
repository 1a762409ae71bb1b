// @ts-check
// Shows and changes a queue's pause and limits.

import { ask, badge, h } from "../lib/dom.js";
import { count } from "../lib/format.js";
import { change } from "./change.js";

/** @import { Queue } from "../lib/types.js" */

const LIMITS = /** @type {const} */ ([
  { name: "max_running", label: "Most jobs running at once", min: 1, max: 2 ** 32 - 1, step: 1 },
  { name: "max_per_s", label: "Most attempts started in a second", min: 0.001, max: 1e9, step: "any" },
]);

/** @param {Queue} queue */
export const isUnserved = ({ ready, workers }) => ready > 0 && workers === 0;

/** @param {Queue} queue */
export const queueBadges = (queue) => [
  queue.paused && [" ", badge("paused", "warn")],
  isUnserved(queue) && [" ", badge("no worker", "bad")],
];

/** Empty if it has none. @param {Queue} queue */
export function limitsInWords({ max_running, max_per_s }) {
  const limits = [max_running && `${count(max_running)} at once`, max_per_s && `${count(max_per_s)} a second`];
  return limits.filter(Boolean).join(", ");
}

/** @param {Queue} queue */
export function pauseButton({ name, paused }) {
  const verb = paused ? "Resume" : "Pause";
  const effect = paused ? " starts its jobs again." : " takes jobs, and starts none. Those that are running finish.";
  const onclick = async () => {
    const isMeant = await ask(`${verb} this queue?`, verb, h("p", null, h("code", null, name), effect));
    if (isMeant) await change("PUT", ["queues", name], { paused: !paused });
  };
  return h("button", { onclick }, verb);
}

/** @param {Queue} queue */
export function limitsButton(queue) {
  const onclick = async () => {
    const fields = LIMITS.map(({ label, ...field }) =>
      h(
        "label",
        null,
        label,
        h("input", { ...field, type: "number", value: queue[field.name], placeholder: "No limit" }),
      ),
    );
    const note = h("p", { class: "muted" }, "They count across all workers. Empty a field to lift its limit.");
    /** @type {?FormData} */
    const form = await ask("Limit this queue", "Save", fields, note);
    if (!form) return;

    const given = LIMITS.map(({ name }) => ({ name, limit: form.get(name) === "" ? null : Number(form.get(name)) }));
    // A field that was left alone must not undo what somebody else has set meanwhile.
    const edited = given.filter(({ name, limit }) => limit !== queue[name]).map(({ name, limit }) => [name, limit]);
    if (edited.length > 0) await change("PUT", ["queues", queue.name], Object.fromEntries(edited));
  };
  return h("button", { onclick }, "Limits");
}
