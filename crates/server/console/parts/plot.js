// A plot of the last few minutes' samples. A line breaks where nothing is known, and a dashed one marks each election.

import { GAP_MS, latest } from "../lib/cluster.js";
import { card, h, patch, svg } from "../lib/dom.js";
import { clock } from "../lib/format.js";

const MARGIN = { left: 58, right: 14, top: 8, bottom: 20 };
const HEIGHT = 150;

/** A round number, no lower than `most`, whose half is round too. */
function ceiling(most) {
  const power = 10 ** Math.floor(Math.log10(Math.max(most, 2)));
  return power * [2, 4, 6, 8, 10].find((step) => step * power >= most);
}

function path(samples, field, x, y) {
  const step = (sample, at) => {
    if (sample[field] == null) return "";
    const previous = samples[at - 1];
    const continues = previous?.[field] != null && sample.at_ms - previous.at_ms < GAP_MS;
    // A line of no length still shows, as a dot.
    return `${continues ? "L" : "M"}${x(sample.at_ms).toFixed(1)} ${y(sample[field]).toFixed(1)}${continues ? "" : "h0"}`;
  };
  return samples.map(step).join("");
}

/** Each series is `{ field, label, tone }`. `format` writes a value, and `axis` a round one. */
export function plot({ title, note, series, format, axis = format }) {
  let [data, pointer] = [null, null];
  const point = (place) => {
    pointer = place;
    if (data) draw();
  };
  const canvas = svg("svg", {
    role: "img",
    "aria-label": title,
    onpointermove: ({ clientX }) => point(clientX - canvas.getBoundingClientRect().left),
    onpointerleave: () => point(null),
  });
  const legend = h("div", { class: "legend" });

  function draw() {
    const { samples, epochs, from, to } = data;
    const [left, right, floor] = [MARGIN.left, canvas.clientWidth - MARGIN.right, HEIGHT - MARGIN.bottom];
    const top = ceiling(Math.max(0, ...samples.flatMap((sample) => series.map(({ field }) => sample[field] ?? 0))));
    const x = (ms) => left + ((ms - from) / (to - from)) * (right - left);
    const y = (value) => floor - (value / top) * (floor - MARGIN.top);
    const upright = (kind, ms) => svg("line", { class: kind, x1: x(ms), x2: x(ms), y1: MARGIN.top, y2: floor });
    const distance = ({ at_ms }) => Math.abs(x(at_ms) - pointer);
    const pointed = pointer == null ? null : samples.toSorted((a, b) => distance(a) - distance(b))[0];

    const rule = (value) => [
      svg("line", { class: "rule", x1: left, x2: right, y1: y(value), y2: y(value) }),
      svg("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, value ? axis(value) : "0"),
    ];
    const time = (ms, anchor) => svg("text", { x: x(ms), y: HEIGHT - 4, "text-anchor": anchor }, clock(ms));
    patch(
      canvas,
      [0, top / 2, top].map(rule),
      pointed ? time(pointed.at_ms, "middle") : [time(from, "start"), time((from + to) / 2, "middle"), time(to, "end")],
      epochs.filter(({ first_at_ms }) => first_at_ms > from).map(({ first_at_ms }) => upright("election", first_at_ms)),
      series.map(({ field, tone }) => svg("path", { class: `series ${tone}`, d: path(samples, field, x, y) })).reverse(),
      pointed && upright("cursor", pointed.at_ms),
    );
    const read = pointed ?? latest(samples, to);
    const entry = ({ field, label, tone }) => h("span", { class: `dot ${tone}` }, label, h("b", null, format(read[field])));
    patch(legend, series.map(entry));
  }

  function show(newData) {
    data = newData;
    draw();
  }

  return { element: card({ title, note, kind: "plot" }, canvas, legend), show };
}
