// @ts-check
// A card of the jobs in one state, with a search by the start of their keys, and what can be done to one or to all.

import { changeQuery, currentQuery } from "../lib/address.js";
import { card, h, keyLink, muted, patch } from "../lib/dom.js";
import { compact } from "../lib/format.js";
import { jobButtons } from "./actions.js";
import { bulkButtons } from "./bulk.js";
import { excerpt, queueLink, relativeTime } from "./details.js";
import { pagedTable } from "./paged.js";

/** @import { Column, Job, JobFilter, ListedState } from "../lib/types.js" */

const WAIT_REASONS = new Map([
  ["worker", "a free worker"],
  ["pause", "the queue to resume"],
  ["limit", "the queue's limit"],
  ["reopening", "the cluster to reopen"],
]);

/** @param {Job} job */
function waitsFor({ wait_reason, due_at_ms, waits_for, spec }) {
  if (wait_reason === "time") return ["its time, ", relativeTime(due_at_ms)];
  if (wait_reason === "key") return ["its turn in ", h("code", null, spec?.concurrency_key)];
  return WAIT_REASONS.get(wait_reason ?? "") ?? waits_for.join(", ");
}

/** @param {ListedState} state @param {boolean} namesQueue @returns {Column<Job>[]} */
function columnsFor(state, namesQueue) {
  /** @type {(title: string, field: "saved_at_ms" | "started_at_ms" | "finished_at_ms") => Column<Job>} */
  const time = (title, field) => ({ title, width: 130, isNumber: true, cell: (it) => relativeTime(it.details[field]) });
  /** @type {Column<Job>} */
  const error = { title: "Last error", cell: ({ error }) => (error ? h("span", { title: error }, error) : muted("–")) };
  /** @type {Column<Job>} */
  const queue = { title: "Queue", width: 130, cell: ({ queue }) => queueLink(queue) };
  // An error needs the room most.
  const width = state === "waiting" ? undefined : 170;
  const ended = [error, time("Ended", "finished_at_ms")];
  const byState = {
    waiting: [{ title: "Waits for", cell: waitsFor }, time("Saved", "saved_at_ms")],
    running: [error, time("Started", "started_at_ms")],
    failed: ended,
    lost: ended,
  };
  return [
    { title: "Job", width, cell: ({ key }) => keyLink(key) },
    ...(namesQueue ? [queue] : []),
    { title: "Payload", width, cell: ({ spec }) => spec && excerpt(spec.payload, spec.payload_encoding) },
    { title: "Attempts", width: 84, isNumber: true, cell: ({ attempts }) => attempts },
    ...byState[state],
    { title: "", width: 160, isNumber: true, cell: jobButtons },
  ];
}

/**
 * The state, the prefix, the error and the page are read from the address.
 * @param {ListedState[]} states @param {{ queue?: string, usual?: ListedState }} options
 */
export function jobList(states, { queue, usual = states[0] }) {
  /** @type {?{ filter: JobFilter, refresh: () => Promise<void> }} */
  let shown = null;

  /** @param {ListedState} state */
  const tab = (state) => h("button", { onclick: () => changeQuery({ state, error: undefined, page: undefined }) });
  const tabs = states.map(tab);
  const label = "Keys that begin with";
  const search = h("input", { type: "search", placeholder: `${label}…`, "aria-label": label, spellcheck: "false" });
  const applySearch = () => changeQuery({ prefix: search.value || undefined, page: undefined });
  search.onchange = applySearch;
  search.oninput = () => search.value || applySearch();
  const [buttons, narrowing, body] = [h("div", { class: "buttons" }), h("div", { class: "body chips" }), h("div")];
  const choice = h("div", { class: "choice", role: "group", "aria-label": "State" }, tabs);
  const tools = [choice, search, buttons];
  const element = card({ title: "Jobs", note: "oldest first", tools, kind: "jobs" }, narrowing, body);

  /** @param {JobFilter} filter */
  function showFilter(filter) {
    const { state, prefix, error } = filter;
    const empty = (prefix ?? error) === undefined ? `There are no ${state} jobs.` : `No ${state} job matches.`;
    const list = pagedTable("jobs", { columns: columnsFor(state, !queue), empty, filter });
    body.replaceChildren(...list.elements);
    search.value = prefix ?? "";
    for (const [at, tab] of tabs.entries()) tab.setAttribute("aria-pressed", String(states[at] === state));
    patch(buttons, bulkButtons(filter));
    const widen = h("button", { onclick: () => changeQuery({ error: undefined, page: undefined }) }, "Any error");
    patch(narrowing, error !== undefined && [muted("With errors like"), h("code", null, error), widen]);
    return { filter, refresh: list.refresh };
  }

  /** @param {Partial<Record<ListedState, number>>} counts */
  function showCounts(counts) {
    for (const [at, state] of states.entries()) {
      const jobs = counts[state];
      patch(tabs[at], state[0].toUpperCase() + state.slice(1), jobs !== undefined && h("small", null, compact(jobs)));
    }
  }

  function refresh() {
    const { state, prefix, error } = currentQuery();
    const filter = { state: states.find((it) => it === state) ?? usual, queue, prefix: prefix || undefined, error };
    if (!shown || JSON.stringify(filter) !== JSON.stringify(shown.filter)) shown = showFilter(filter);
    return shown.refresh();
  }

  showCounts({});
  return { element, refresh, showCounts };
}
