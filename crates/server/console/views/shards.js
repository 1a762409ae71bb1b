// Every shard: a square for each, and a table with the troubled ones first.

import { fetchList } from "../lib/api.js";
import { STUCK_AFTER_MS } from "../lib/cluster.js";
import { badge, card, h, patch } from "../lib/dom.js";
import { count, duration } from "../lib/format.js";
import { numberColumn, table, textColumn } from "../parts/table.js";

// A shard is in the first of these that fits it.
const STATES = [
  { name: "quarantined", tone: "novel", fits: ({ quarantined }) => quarantined },
  { name: "stalled", tone: "bad", fits: ({ owed_for_ms }) => owed_for_ms >= STUCK_AFTER_MS },
  { name: "detached", tone: "quiet", fits: ({ replica }) => replica == null },
  { name: "slow", tone: "warn", fits: ({ owed_for_ms }) => owed_for_ms >= 1000 },
  { name: "well", tone: "good", fits: () => true },
];

const stuckAt = (name) => `#/stuck/${encodeURIComponent(name)}`;
const timeColumn = (title, field, hint) => numberColumn(title, field, { hint, width: 160, cell: (it) => duration(it[field]) });

const COLUMNS = [
  textColumn("Shard", "name", { cell: ({ name }) => h("a", { href: stuckAt(name) }, name) }),
  { title: "State", cell: ({ state }) => badge(state.name, state.tone), sortBy: ({ rank }) => rank },
  textColumn("Attached to", "replica"),
  numberColumn("Fence, at least", "fence", {
    width: 150,
    hint: "It has answered a delivery made in this epoch, so it rejects older ones. An idle shard's may be higher.",
  }),
  numberColumn("Backlog", "backlog", { hint: "Parts that wait for its vote or its acknowledgement." }),
  timeColumn("Oldest has waited", "owed_for_ms"),
  timeColumn("Since it answered", "reported_ago_ms"),
];

export function shards() {
  const [grid, legend] = [h("div", { class: "grid" }), h("div", { class: "legend" })];
  const list = table({
    columns: COLUMNS,
    empty: "No shard has joined. Start one with gavel shard.",
    text: ({ name, state, replica }) => `${name} ${state.name} ${replica ?? ""}`,
  });

  async function refresh() {
    const rows = (await fetchList("shards")).shards.map((shard) => {
      const rank = STATES.findIndex(({ fits }) => fits(shard));
      return { ...shard, rank, state: STATES[rank] };
    });
    const square = ({ name, state }) =>
      h("a", { class: state.tone, href: stuckAt(name), title: `${name}: ${state.name}`, tabindex: -1 });
    const total = (state) => h("b", null, count(rows.filter((row) => row.state === state).length));
    patch(grid, rows.map(square));
    patch(legend, STATES.toReversed().map((state) => h("span", { class: `dot ${state.tone}` }, state.name, total(state))));
    list.show(rows.toSorted((a, b) => a.rank - b.rank));
  }

  const content = [
    card({ title: "Shards", note: "a square each" }, h("div", { class: "body" }, grid, legend)),
    card({ title: "Fences and backlog", note: "troubled ones first", tools: list.filter }, list.element),
  ];
  return { content, refresh };
}
