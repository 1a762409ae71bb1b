// @ts-check
// Small pieces that several views show: names, times, payloads and lists of facts.

import { addressOf } from "../lib/address.js";
import { cluster } from "../lib/cluster.js";
import { h, muted } from "../lib/dom.js";
import { duration, moment } from "../lib/format.js";

/** @import { JobSpec, Payload } from "../lib/types.js" */

/** A cell shows one line, and laying out a megabyte for it would be slow. */
const EXCERPT_LENGTH = 400;

/** @param {string} name */
export const queueLink = (name) => h("a", { href: addressOf("queue", name), title: name }, name);

/** By the replica's clock, since the browser's may be wrong. @param {?number} ms */
export function relativeTime(ms) {
  if (ms === null) return muted("–");
  const exact = ms - (cluster.view?.seen_at_ms ?? Date.now());
  const unit = Math.abs(exact) < 60_000 ? 1000 : 60_000;
  const ahead = Math.round(exact / unit) * unit;
  const words = ahead > 0 ? `in ${duration(ahead)}` : `${duration(-ahead)} ago`;
  // The replica's clock was read up to a second ago.
  return h("time", { title: `${moment(ms)} UTC` }, Math.abs(ahead) <= 1000 ? "now" : words);
}

/** @param {unknown} value @param {Payload["payload_encoding"]} encoding @param {number} [indent] */
const asText = (value, encoding, indent) => (encoding ? String(value) : JSON.stringify(value, null, indent));

/** A user's bytes, on one line. @param {unknown} value @param {Payload["payload_encoding"]} encoding */
export function excerpt(value, encoding) {
  if (value === null) return muted("–");
  const text = asText(value, encoding).slice(0, EXCERPT_LENGTH);
  return [encoding === "base64" && muted("base64 "), h("code", { title: text }, text)];
}

/** A user's bytes, in full. @param {unknown} value @param {Payload["payload_encoding"]} encoding */
export const block = (value, encoding) =>
  h("pre", null, encoding === "base64" && muted("base64 "), asText(value, encoding, 2));

/** @param {string} title @param {unknown[]} content */
export const titled = (title, ...content) => h("section", null, h("h2", null, title), content);

/** Those whose values are null, undefined or false are left out. @param {Record<string, unknown>} values */
export function facts(values) {
  const given = Object.entries(values).filter(([, value]) => (value ?? false) !== false);
  return h("dl", null, ...given.map(([name, value]) => [h("dt", null, name), h("dd", null, value)]));
}

/** @param {JobSpec} spec */
export function jobSpec(spec) {
  const key = spec.concurrency_key;
  const options = facts({
    Queue: queueLink(spec.queue),
    Priority: spec.priority !== 0 && spec.priority,
    "Concurrency key": key && [h("code", null, key), muted(`, ${spec.concurrency_limit ?? 1} at a time`)],
    Delay: spec.delay_ms > 0 && duration(spec.delay_ms),
    "Not before": spec.run_at,
    Timeout: spec.timeout_ms && duration(spec.timeout_ms),
    Attempts: spec.at_most_once ? "at most once" : spec.max_attempts && `up to ${spec.max_attempts}`,
    "First backoff": spec.backoff_ms !== null && duration(spec.backoff_ms),
  });
  const payload = titled("Payload", block(spec.payload, spec.payload_encoding));
  return h("div", { class: "columns" }, payload, titled("Options", options));
}

/** @param {string} label @param {string} value @param {string} note @param {{ href?: string, tone?: string }} more */
export const tile = (label, value, note, { href, tone = "" } = {}) =>
  h(
    href ? "a" : "div",
    { class: `tile ${tone}`, href },
    muted(label),
    h("strong", null, value),
    h("small", null, note),
  );
