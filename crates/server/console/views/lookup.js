// @ts-check
// One key. Transactions and jobs have separate sets of keys, so it may name one of each.

import { call, Problem, segment } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { jobCard } from "../parts/job.js";
import { transactionCard } from "../parts/transaction.js";

/** @import { View } from "../lib/types.js" */

/** Resolves to the history, or to the problem that says why there is none. @param {string} kind @param {string} key */
async function read(kind, key) {
  try {
    return await call(`${kind}/${segment(key)}/history`, { query: { key }, hasPayloads: true });
  } catch (error) {
    if (error instanceof Problem && ["not_found", "key_expired", "invalid", "forbidden"].includes(error.code))
      return error;
    throw error;
  }
}

/** @param {Problem[]} problems */
function absence(problems) {
  // A token for some queues may read no transaction's history, which does not show that there is none.
  const refusal = problems.findLast(({ code }) => code === "forbidden");
  const lead = refusal ? "No transaction or job that this token may see" : "No transaction or job";
  return h("p", { class: "notice quiet" }, `${lead}: ${(refusal ?? problems[0]).message}.`);
}

/** @param {string} key @returns {View} */
export function lookup(key) {
  const transaction = transactionCard();
  const job = h("div");

  async function refresh() {
    const answers = await Promise.all([read("transactions", key), read("jobs", key)]);
    const [ofTransaction, ofJob] = answers.map((answer) => (answer instanceof Problem ? null : answer));
    patch(job, ofJob ? jobCard(ofJob) : !ofTransaction && absence(answers));
    await transaction.show(ofTransaction);
  }

  return { content: [transaction.element, job], refresh, everyMs: 2000 };
}
