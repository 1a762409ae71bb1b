// What every view knows of the cluster. Samples are kept here too, so they outlast a restart of this page's replica.

import { call } from "./api.js";

const KEPT_MS = 600_000;

/** @type {{ view: ?{ seen_at_ms: number }, samples: object[] }} */
export const cluster = { view: null, samples: [] };

export async function refreshCluster() {
  const after_ms = cluster.samples.at(-1)?.at_ms ?? 0;
  const [view, { samples }] = await Promise.all([call("cluster"), call("activity", { query: { after_ms } })]);
  cluster.view = view;
  cluster.samples = [...cluster.samples, ...samples].filter(({ at_ms }) => at_ms > view.seen_at_ms - KEPT_MS);
}

/** Samples further apart than this have a gap between them, in which this page's replica was not running. */
export const GAP_MS = 2500;

/** The newest sample, unless it is too old to pass for the present. */
export const latest = (samples, now) => samples.findLast(({ at_ms }) => now - at_ms < GAP_MS) ?? {};

/** As the replicas count it. */
export const STUCK_AFTER_MS = 5000;
