// The queues, and the workers that serve them.

import { addressOf } from "../lib/address.js";
import { fetchList } from "../lib/api.js";
import { badge, card, h } from "../lib/dom.js";
import { jobsIn, watchFailures } from "../lib/failures.js";
import { compare, count, duration } from "../lib/format.js";
import { queueLink } from "../parts/details.js";
import { isUnserved, limitsInWords, queueBadges } from "../parts/queue-limits.js";
import { numberColumn, table, textColumn } from "../parts/table.js";

const EMPTY_QUEUE = { ready: 0, delayed: 0, blocked: 0, running: 0, workers: 0 };

const deadLetters = ({ name, dead, state }) => (dead ? h("a", { href: addressOf("queue", name, { state }) }, count(dead)) : count(dead));

/** A queue that has nothing but dead letters is not in the replica's list, so it is added here. */
function withFailures(queues, failures) {
  const groups = Map.groupBy(failures?.groups ?? [], ({ queue }) => queue);
  const byName = new Map([...groups.keys()].map((name) => [name, { ...EMPTY_QUEUE, name }]));
  for (const queue of queues) byName.set(queue.name, queue);
  return [...byName.values()].map((queue) => {
    const own = groups.get(queue.name) ?? [];
    return { ...queue, dead: failures?.isWhole ? jobsIn(own) : null, state: own[0]?.state };
  });
}

const QUEUE_COLUMNS = [
  textColumn("Queue", "name", { cell: (queue) => [queueLink(queue.name), queueBadges(queue)] }),
  { title: "Limits", cell: (queue) => limitsInWords(queue) || "–" },
  numberColumn("Ready", "ready", { hint: "Due, and waiting for a free slot." }),
  numberColumn("Oldest ready", "oldest_wait_ms", { cell: ({ ready, oldest_wait_ms }) => duration(ready ? oldest_wait_ms : null) }),
  numberColumn("Delayed", "delayed", { hint: "Waiting out a delay or a backoff, or for shards to apply their transactions." }),
  numberColumn("Blocked", "blocked", { hint: "Waiting for earlier jobs with their concurrency keys." }),
  numberColumn("Running", "running"),
  numberColumn("Failed or lost", "dead", { cell: deadLetters }),
  numberColumn("Workers", "workers"),
];

const WORKER_COLUMNS = [
  textColumn("Worker", "name", { cell: ({ name, failing_queues }) => [name, " ", failing_queues.length > 0 && badge("failing", "bad")] }),
  { title: "Queues", cell: ({ queues }) => queues.toSorted(compare).join(", ") },
  textColumn("Attached to", "replica", { width: 160 }),
  numberColumn("Running", "running"),
  // One that polls over HTTP is attached nowhere, and has no slot between its polls.
  numberColumn("Slots", "slots", { cell: ({ slots, replica }) => (slots || !replica ? count(slots) : badge("takes none", "warn")) }),
  numberColumn("Started", "started", { hint: "Attempts given to it in this session." }),
  numberColumn("Failed", "failed", { hint: "Those that failed, timed out or could not be started." }),
  { title: "Last error", cell: ({ last_error }) => h("span", { title: last_error }, last_error) },
];

export function queues() {
  const latestFailures = watchFailures();
  const queueList = table({
    columns: QUEUE_COLUMNS,
    empty: "No queue has jobs or workers.",
    text: ({ name }) => name,
    pageSize: 10,
  });
  const workerList = table({
    columns: WORKER_COLUMNS,
    empty: "No worker is in session. Start one with gavel worker.",
    text: ({ name, queues, replica }) => [name, replica, ...queues].join(" "),
  });

  async function refresh() {
    const [{ queues }, { workers }] = await Promise.all([fetchList("queues"), fetchList("workers")]);
    const rows = withFailures(queues, latestFailures().failures);
    queueList.show(rows.sort((a, b) => isUnserved(b) - isUnserved(a) || compare(a.name, b.name)));
    workerList.show(workers.sort((a, b) => b.failing_queues.length - a.failing_queues.length));
  }

  const content = [
    card({ title: "Queues", tools: queueList.filter, kind: "queues" }, queueList.element),
    card({ title: "Workers", tools: workerList.filter, kind: "queues" }, workerList.element),
  ];
  // The list of 2,000 workers is the largest answer that the console asks for.
  return { content, refresh, everyMs: 3000 };
}
