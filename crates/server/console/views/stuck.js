// Transactions that have been open for too long, and the shards that hold them up.

import { fetchList } from "../lib/api.js";
import { STUCK_AFTER_MS } from "../lib/cluster.js";
import { badge, card, choice, h, keyLink, patch } from "../lib/dom.js";
import { count, duration, moment, plural } from "../lib/format.js";
import { table } from "../parts/table.js";

const AGES = [0, 1000, STUCK_AFTER_MS, 60_000].map((ms) => [ms, ms ? `Over ${ms / 1000} s` : "All open"]);
const LISTED = 200;
const MOST_CHIPS = 20;

const shardLink = (name, label = name) => h("a", { href: `#/stuck/${encodeURIComponent(name)}` }, label);

function awaited({ state, waits_for, in_doubt }) {
  if (in_doubt) return ["you, since the restore: see ", h("code", null, "gavel cluster doubts")];
  const shards = waits_for.map((name, at) => [at > 0 && ", ", shardLink(name)]);
  return [shards, state === "pending" ? " to vote" : " to apply the decision"];
}

const COLUMNS = [
  { title: "Transaction", cell: ({ key }) => keyLink(key) },
  { title: "State", width: 130, cell: ({ state }) => badge(state) },
  { title: "Waits for", cell: awaited },
  { title: "Since", width: 200, cell: ({ waits_since_at_ms }) => moment(waits_since_at_ms) },
  { title: "For", width: 130, isNumber: true, cell: ({ waited_ms }) => duration(waited_ms) },
];

export function stuck(shard) {
  let older_than_ms = STUCK_AFTER_MS;
  const [note, chips] = [h("span"), h("div", { class: "body chips" })];
  const list = table({ columns: COLUMNS, empty: "No transaction has been open for that long." });

  async function refresh() {
    const query = { older_than_ms, shard, limit: LISTED };
    const [{ transactions, more }, { shards }] = await Promise.all([fetchList("transactions", query), fetchList("shards")]);
    const stalled = shards.filter(({ owed_for_ms }) => owed_for_ms >= STUCK_AFTER_MS).sort((a, b) => b.backlog - a.backlog);
    const chip = ({ name, backlog }) => shardLink(name, badge(`${name} owes ${plural(backlog, "answer")}`, "bad"));
    patch(chips, stalled.slice(0, MOST_CHIPS).map(chip));
    patch(note, more ? `the oldest ${count(LISTED)}; there are more` : "oldest first", shard && [" · ", h("a", { href: "#/stuck" }, "every shard")]);
    list.show(transactions);
  }

  const tools = choice(AGES, older_than_ms, (chosen) => (older_than_ms = chosen));
  const title = shard ? `Stuck transactions with a part on ${shard}` : "Stuck transactions";
  return { content: [card({ title, note, tools }, chips, list.element)], refresh };
}
