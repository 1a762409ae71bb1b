// The queues, and the workers that serve them.

import { call } from "../lib/api.js";
import { badge, card, h } from "../lib/dom.js";
import { compare, count } from "../lib/format.js";
import { numberColumn, table, textColumn } from "../parts/table.js";

const isUnserved = ({ ready, workers }) => ready > 0 && workers === 0;

const QUEUE_COLUMNS = [
  textColumn("Queue", "name", { cell: (queue) => [queue.name, " ", isUnserved(queue) && badge("no worker", "bad")] }),
  numberColumn("Ready", "ready", { hint: "Due, and waiting for a free slot." }),
  numberColumn("Delayed", "delayed", { hint: "Waiting out a delay or a backoff, or for shards to apply their transactions." }),
  numberColumn("Running", "running"),
  numberColumn("Workers", "workers"),
];

const WORKER_COLUMNS = [
  textColumn("Worker", "name", { cell: ({ name, failing_queues }) => [name, " ", failing_queues.length > 0 && badge("failing", "bad")] }),
  { title: "Queues", cell: ({ queues }) => queues.toSorted(compare).join(", ") },
  textColumn("Attached to", "replica", { width: 160 }),
  numberColumn("Running", "running"),
  numberColumn("Slots", "slots", { cell: ({ slots }) => (slots ? count(slots) : badge("takes none", "warn")) }),
  numberColumn("Started", "started", { hint: "Attempts given to it in this session." }),
  numberColumn("Failed", "failed", { hint: "Those that failed, timed out or could not be started." }),
  { title: "Last error", cell: ({ last_error }) => h("span", { title: last_error }, last_error) },
];

export function queues() {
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
    const [{ queues }, { workers }] = await Promise.all([call("queues"), call("workers")]);
    queueList.show(queues.sort((a, b) => isUnserved(b) - isUnserved(a) || compare(a.name, b.name)));
    workerList.show(workers.sort((a, b) => b.failing_queues.length - a.failing_queues.length));
  }

  const content = [
    card({ title: "Queues", tools: queueList.filter }, queueList.element),
    card({ title: "Workers", tools: workerList.filter }, workerList.element),
  ];
  // The list of 2,000 workers is the largest answer that the console asks for.
  return { content, refresh, everyMs: 3000 };
}
