// @ts-check
// One transaction: its history, its parts with their payloads and votes, and its jobs with their states.

import { call, segment } from "../lib/api.js";
import { ask, badge, h, keyLink, muted, patch } from "../lib/dom.js";
import { refreshNow } from "../lib/refresh.js";
import { change } from "./change.js";
import { block, excerpt, queueLink, titled } from "./details.js";
import { timeline } from "./history.js";
import { table } from "./table.js";

/** @import { Column, JobHistory, JobSpec, Part, Payload, TransactionHistory } from "../lib/types.js" */
/** @typedef {Part & { submitted?: Payload }} PartRow */
/** @typedef {{ key: string, spec?: ?JobSpec, history?: ?JobHistory, isEnqueued: boolean }} JobRow */

const JOBS_PER_PAGE = 10;

/** @param {Part} part */
function vote({ vote, written_off }) {
  if (written_off) return badge("written off", "bad");
  return vote ? badge(vote, vote === "yes" ? "good" : "bad") : muted("none");
}

/** @type {Column<PartRow>[]} */
const PART_COLUMNS = [
  { title: "Shard", width: 180, cell: ({ shard }) => shard },
  { title: "Vote", width: 110, cell: vote },
  {
    title: "Payload",
    cell: ({ submitted }) =>
      submitted ? block(submitted.payload, submitted.payload_encoding) : muted("not kept after the decision"),
  },
  { title: "Answer", cell: ({ reason, result, result_encoding }) => reason ?? excerpt(result, result_encoding) },
];

/** @param {JobRow} row */
function jobState({ history, isEnqueued }) {
  if (history) return badge(history.job.state);
  if (history === null) return badge("expired", "quiet");
  return isEnqueued ? muted("…") : badge("if it commits", "quiet");
}

/** @param {JobRow} row */
function news({ history }) {
  if (!history) return muted("–");
  const { job, waiting } = history;
  if (job.state === "succeeded") return excerpt(job.result, job.result_encoding);
  return h("span", { title: waiting ?? job.error }, waiting ?? job.error);
}

/** @param {JobRow} row */
function queue({ history, spec }) {
  const name = history?.job.queue ?? spec?.queue;
  return name && queueLink(name);
}

/** @type {Column<JobRow>[]} */
const JOB_COLUMNS = [
  { title: "Job", width: 200, cell: ({ key, isEnqueued }) => (isEnqueued ? keyLink(key) : h("code", null, key)) },
  { title: "State", width: 130, cell: jobState },
  { title: "Queue", width: 130, cell: queue },
  {
    title: "Payload",
    hint: "It is not kept once the job has succeeded or been cancelled.",
    cell: ({ spec }) => excerpt(spec?.payload ?? null, spec?.payload_encoding ?? null),
  },
  { title: "Latest", hint: "What it waits for, or else its result or its error.", cell: news },
];

/** @param {string} key */
function abortButton(key) {
  const onclick = async () => {
    const effect = " is aborted on every shard, and enqueues no job. If it has been decided meanwhile, that stands.";
    const isMeant = await ask("Abort this transaction?", "Abort", h("p", null, h("code", null, key), effect));
    if (isMeant) await change("POST", ["transactions", key, "abort"]);
  };
  return h("button", { onclick }, "Abort");
}

/** Null once it has been forgotten. @param {string} key @returns {Promise<?JobHistory>} */
async function readJob(key) {
  return call(`jobs/${segment(key)}/history`, { query: { key }, hasPayloads: true }).catch((error) => {
    if (error.code === "not_found" || error.code === "key_expired") return null;
    throw error;
  });
}

export function transactionCard() {
  /** @type {Map<string, ?JobHistory>} */
  const histories = new Map();
  const parts = table({ columns: PART_COLUMNS });
  const jobs = table({ columns: JOB_COLUMNS, pageSize: JOBS_PER_PAGE, onTurn: refreshNow });
  const [header, events] = [h("header"), h("div")];
  const partSection = titled("Parts", h("div", { class: "wrapped parts" }, parts.element));
  const jobSection = titled("Jobs", h("div", { class: "jobs" }, jobs.element));
  const body = h("div", { class: "body" }, events, partSection, jobSection);
  const element = h("section", { class: "card item", hidden: true }, header, body);

  /** Reads only the jobs on the table's page, since there may be a thousand. @param {TransactionHistory} history */
  async function showJobs({ transaction, submitted }) {
    const isEnqueued = transaction.state === "committed";
    /** @type {(key: string, at: number) => JobRow} */
    const row = (key, at) => {
      const history = histories.get(key);
      return { key, history, isEnqueued, spec: submitted?.jobs[at] ?? history?.job.spec };
    };
    jobSection.hidden = transaction.jobs.length === 0;
    jobs.show(transaction.jobs.map(row));
    if (!isEnqueued) return;

    for (const { key, history } of jobs.rowsOnPage()) {
      if (history === undefined || history?.waiting) histories.set(key, await readJob(key));
    }
    jobs.show(transaction.jobs.map(row));
  }

  /** @param {?TransactionHistory} history */
  async function show(history) {
    element.hidden = !history;
    if (!history) return;
    const { transaction, submitted } = history;
    const { key, state } = transaction;
    patch(header, h("h1", null, key), badge(state), muted("transaction"), state === "pending" && abortButton(key));
    patch(events, timeline(history, state, "enqueued"));
    partSection.hidden = transaction.parts.length === 0;
    parts.show(transaction.parts.map((part, at) => ({ ...part, submitted: submitted?.parts[at] })));
    await showJobs(history);
  }

  return { element, show };
}
