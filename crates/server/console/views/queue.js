// @ts-check
// One queue: its counts and limits, its failures by error, and its jobs.

import { call, segment } from "../lib/api.js";
import { h, muted, patch } from "../lib/dom.js";
import { countByState } from "../lib/failures.js";
import { count, duration } from "../lib/format.js";
import { tile } from "../parts/details.js";
import { failureGroups, failuresTile } from "../parts/failure-groups.js";
import { jobList } from "../parts/job-list.js";
import { isUnserved, limitsButton, limitsInWords, pauseButton, queueBadges } from "../parts/queue-limits.js";

/** @import { Queue, View } from "../lib/types.js" */

/** @param {Queue} queue */
function tiles(queue) {
  const { ready, delayed, blocked, running, workers, oldest_wait_ms, max_running } = queue;
  return [
    tile("Ready", count(ready), ready > 0 ? `oldest ${duration(oldest_wait_ms)}` : "due to start"),
    tile("Delayed", count(delayed), "by a time or a shard"),
    tile("Blocked", count(blocked), "by a concurrency key"),
    tile("Running", count(running), max_running ? `of at most ${count(max_running)}` : "with no limit"),
    tile("Workers", count(workers), "serve this queue", { tone: isUnserved(queue) ? "bad" : "" }),
  ];
}

/** @param {string} name @returns {View} */
export function queue(name) {
  const header = h("header", null, h("h1", null, name));
  const figures = h("div", { class: "tiles" });
  const groups = failureGroups(name);
  const jobs = jobList(["waiting", "running", "failed", "lost"], { queue: name });

  async function refreshSummary() {
    /** @type {Queue} */
    const queue = await call(`queues/${segment(name)}`);
    const limits = limitsInWords(queue);
    const what = muted(limits ? `queue, limited to ${limits}` : "queue, with no limits");
    patch(
      header,
      h("h1", null, name),
      h("span", null, queueBadges(queue)),
      what,
      limitsButton(queue),
      pauseButton(queue),
    );

    const failures = groups.refresh();
    patch(figures, tiles(queue), failuresTile(failures));
    const waiting = queue.ready + queue.delayed + queue.blocked;
    jobs.showCounts({ waiting, running: queue.running, ...countByState(failures) });
  }

  const content = [h("section", { class: "card queue" }, header, figures), groups.element, jobs.element];
  return { content, refresh: () => Promise.all([refreshSummary(), jobs.refresh()]) };
}
