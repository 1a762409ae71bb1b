// Strips that run from `from` to `to`: how one replica has been, and who has led.

import { GAP_MS } from "../lib/cluster.js";
import { h } from "../lib/dom.js";
import { clock } from "../lib/format.js";

function stretch({ from, to }, start, end, attributes, text) {
  const percent = (ms) => `${((100 * ms) / (to - from)).toFixed(2)}%`;
  const left = Math.max(start, from);
  return h("span", { ...attributes, style: { left: percent(left - from), width: percent(end - left) } }, text);
}

export function replicaLane(name, period) {
  const spells = [];
  for (const { at_ms, replicas } of period.samples.filter(({ replicas }) => Object.hasOwn(replicas, name))) {
    const last = spells.at(-1);
    const follows = last && at_ms - last.end < GAP_MS;
    if (follows && last.condition === replicas[name]) last.end = at_ms;
    else spells.push({ condition: replicas[name], start: follows ? last.end : at_ms, end: at_ms });
  }
  const last = spells.at(-1);
  if (last && period.to - last.end < GAP_MS) last.end = period.to;
  const draw = ({ condition, start, end }) =>
    stretch(period, start, end, { class: condition, title: `${condition}, ${clock(start)} to ${clock(end)}` });
  return h("div", { class: "lane" }, spells.map(draw));
}

export function epochLane(period) {
  const draw = ({ epoch, leader, first_at_ms, last_at_ms }) =>
    stretch(period, first_at_ms, last_at_ms, { title: `Epoch ${epoch}, led by ${leader}` }, `epoch ${epoch}`);
  const recent = period.epochs.filter(({ last_at_ms }) => last_at_ms > period.from);
  return h("div", { class: "lane epochs" }, recent.reverse().map(draw));
}
