// Jobs that a person must settle.

import { call } from "../lib/api.js";
import { badge, card, choice, h, keyLink, patch } from "../lib/dom.js";
import { cancelButton, dismissButton, isOpen, retryButton } from "../parts/actions.js";
import { table } from "../parts/table.js";

const PAGE = 25;
/** This list is read from the disk. */
const RELOAD_EVERY_MS = 10_000;

const NOTES = {
  failed: "out of attempts, or failed for good; oldest first",
  lost: "nobody knows whether they ran, or whether they should; oldest first",
};

export function failed(which) {
  const state = which === "lost" ? "lost" : "failed";
  let [jobs, pages, loadedAt] = [[], [""], -Infinity];
  // By the key of the job that each repeats.
  const retries = new Map();

  function actions(job) {
    const remember = (retry) => {
      retries.set(job.key, retry);
      // The job has left the cluster's list. Its row stays until the next reload, so that the retry can be seen.
      loadedAt = performance.now();
      list.show(jobs);
    };
    const retry = retries.get(job.key);
    const reload = () => turnTo([...pages]);
    if (!retry) return [retryButton(job, remember), " ", dismissButton(job, reload)];
    const link = h("a", { href: keyLink(retry.key).hash }, "Retried");
    return [link, " ", badge(retry.state), isOpen(retry) && cancelButton(retry, remember)];
  }

  const columns = [
    { title: "Job", cell: ({ key }) => keyLink(key) },
    { title: "Queue", width: 160, cell: ({ queue }) => queue },
    { title: "Attempts", width: 90, isNumber: true, cell: ({ attempts }) => attempts },
    { title: "Last error", cell: ({ error }) => h("span", { title: error }, error) },
    { title: "", width: 230, isNumber: true, cell: actions },
  ];
  const list = table({ columns, empty: `There are no ${state} jobs.`, pageSize: PAGE });
  const pager = h("div", { class: "pager buttons", hidden: true });

  function turnTo(wanted) {
    [pages, loadedAt] = [wanted, -Infinity];
  }
  const queue = h("input", { type: "search", placeholder: "One queue", "aria-label": "Queue", oninput: () => turnTo([""]) });

  async function refresh() {
    for (const [key, retry] of retries) {
      if (isOpen(retry)) retries.set(key, await call(`jobs/${encodeURIComponent(retry.key)}`));
    }
    if (performance.now() > loadedAt + RELOAD_EVERY_MS) await load(pages);
    list.show(jobs);
  }

  async function load(asked) {
    const answer = await call("jobs", { query: { state, queue: queue.value, limit: PAGE, page: asked.at(-1) } });
    if (asked !== pages) return;
    [jobs, loadedAt] = [answer.jobs, performance.now()];
    pager.hidden = asked.length === 1 && !answer.next_page;
    patch(
      pager,
      h("button", { disabled: asked.length === 1, onclick: () => turnTo(asked.slice(0, -1)) }, "Older"),
      h("button", { disabled: !answer.next_page, onclick: () => turnTo([...asked, answer.next_page]) }, "Newer"),
    );
  }

  const states = choice([["failed", "Failed"], ["lost", "Lost"]], state, (chosen) => (location.hash = `#/failed/${chosen}`));
  const title = state === "lost" ? "Lost jobs" : "Failed jobs";
  return { content: [card({ title, note: NOTES[state], tools: [queue, states] }, list.element, pager)], refresh };
}
