// The cluster at a glance: its load, its replicas and gateways, and who has led.

import { call } from "../lib/api.js";
import { STUCK_AFTER_MS, cluster, latest } from "../lib/cluster.js";
import { badge, card, choice, h, muted, patch, toned } from "../lib/dom.js";
import { bytes, compact, compare, count, duration, moment } from "../lib/format.js";
import { tile } from "../parts/details.js";
import { failureGroups, failuresTile } from "../parts/failure-groups.js";
import { epochLane, replicaLane } from "../parts/lanes.js";
import { plot } from "../parts/plot.js";
import { numberColumn, table, textColumn } from "../parts/table.js";

const SPANS = [1, 2, 5, 10].map((minutes) => [minutes * 60_000, `${minutes} min`]);
let span = 120_000;

const PLOTS = [
  {
    title: "Throughput",
    note: "a second",
    format: count,
    axis: compact,
    series: [
      { field: "transactions_per_s", label: "Decided", tone: "accent" },
      { field: "jobs_per_s", label: "Jobs finished", tone: "second" },
      { field: "refusals_per_s", label: "Refused", tone: "bad" },
    ],
  },
  {
    title: "Latency",
    note: "measured at the replicas",
    format: duration,
    series: [
      { field: "decided_p99_ms", label: "Decided p99", tone: "accent" },
      { field: "decided_p50_ms", label: "p50", tone: "accent faint" },
      { field: "job_saved_p99_ms", label: "Job saved p99", tone: "second" },
    ],
  },
  {
    title: "Open work",
    format: count,
    axis: compact,
    series: [
      { field: "open_transactions", label: "Transactions", tone: "accent" },
      { field: "open_jobs", label: "Jobs", tone: "second" },
    ],
  },
];

function tiles({ open_transactions, open_jobs, shards, workers, oldest_open_ms }, now, failures) {
  const oldest = oldest_open_ms == null ? "not yet applied" : `oldest ${duration(oldest_open_ms)}`;
  const tone = oldest_open_ms >= STUCK_AFTER_MS ? "bad" : "";
  return [
    tile("Transactions", count(now.transactions_per_s), "decided a second"),
    tile("Jobs", count(now.jobs_per_s), "finished a second"),
    tile("Time to decide", duration(now.decided_p99_ms), `p99, with p50 ${duration(now.decided_p50_ms)}`),
    tile("Open transactions", count(open_transactions), oldest, { href: "#/stuck", tone }),
    tile("Open jobs", count(open_jobs), "waiting or running", { href: "#/queues" }),
    failuresTile(failures, "#/failed"),
    tile("Shards", count(shards), "have joined", { href: "#/shards" }),
    tile("Workers", count(workers), "in session", { href: "#/queues" }),
  ];
}

function replicaColumns(period) {
  const isPresent = ({ condition }) => condition !== "silent" && condition !== "removed";
  const figure = (title, width, text) => ({ title, width, isNumber: true, cell: (it) => (isPresent(it) ? text(it) : muted("–")) });
  const name = ({ name }) => [h("b", null, name), name === cluster.view.seen_by && muted(" (this)")];
  const remark = (it) => (it.condition === "silent" && !it.votes ? "to join" : duration(it.condition_for_ms));
  const state = (it) => [badge(it.condition), !isPresent(it) && muted(" ", remark(it))];
  return [
    { title: "Replica", width: 140, cell: name },
    { title: "State", width: 164, cell: state },
    { title: () => epochLane(period()), cell: ({ name }) => replicaLane(name, period()) },
    // After a restore, an epoch has thirteen digits.
    figure("Epoch", cluster.view?.replicas.some(({ epoch }) => epoch > 99_999) ? 130 : 68, ({ epoch }) => epoch),
    figure("Lag", 84, ({ lag_ms }) => (lag_ms > 500 ? toned("warn", duration(lag_ms)) : duration(lag_ms))),
    figure("Streams", 80, ({ streams }) => count(streams)),
    figure("Disk free", 92, ({ disk_free_bytes }) => bytes(disk_free_bytes)),
    figure("Up for", 108, ({ started_at_ms }) => duration(Math.max(0, cluster.view.seen_at_ms - started_at_ms))),
    figure("Version", 80, ({ version }) => version),
  ];
}

function gatewayState({ silent, draining, home }) {
  if (silent) return badge("silent");
  if (draining) return badge("draining", "recovering");
  return home ? badge("serving", "follower") : badge("waiting", "recovering");
}

const GATEWAY_COLUMNS = [
  textColumn("Gateway", "name", { width: 140, cell: ({ name }) => h("b", null, name) }),
  { title: "State", width: 164, cell: gatewayState },
  textColumn("Address", "address"),
  textColumn("Home", "home", { hint: "The replica that it sends its work to." }),
  numberColumn("Streams", "streams", { cell: ({ silent, streams }) => count(silent ? null : streams) }),
  numberColumn("Delay", "delay_ms", {
    hint: "How much the gateway itself delays its traffic. One that is far slower than the rest is drained.",
    cell: ({ silent, delay_ms }) => duration(silent ? null : delay_ms),
  }),
  textColumn("Version", "version", { width: 108 }),
];

const EPOCH_COLUMNS = [
  { title: "Epoch", width: 140, cell: ({ epoch }) => h("b", null, epoch) },
  { title: "Leader", width: 164, cell: ({ leader }) => leader },
  { title: "Opened", cell: ({ first_at_ms }) => moment(first_at_ms) },
  { title: "Took over from", cell: ({ previous }) => previous?.leader ?? "–" },
  {
    title: "Pause before it",
    hint: "From the last leader's last entry to this one's first. An idle leader makes one every 200 ms.",
    isNumber: true,
    cell: ({ first_at_ms, previous }) => duration(previous && Math.max(0, first_at_ms - previous.last_at_ms)),
  },
  { title: "Led for", isNumber: true, cell: ({ first_at_ms, last_at_ms }) => duration(last_at_ms - first_at_ms) },
];

export function overview() {
  let [epochs, period, failures] = [[], null, null];
  const groups = failureGroups();
  const [figures, reasons] = [h("section", { class: "card tiles" }), h("div", { class: "reasons" })];
  const plots = PLOTS.map(plot);
  const replicas = table({ columns: replicaColumns(() => period) });
  const gateways = table({ columns: GATEWAY_COLUMNS, empty: "None runs by itself, so each replica serves its own connections.", pageSize: 10 });
  const reigns = table({ columns: EPOCH_COLUMNS, empty: "No leader has been elected yet.", pageSize: 5 });

  function draw() {
    const { view, samples } = cluster;
    if (!view) return;
    const [from, to] = [view.seen_at_ms - span, view.seen_at_ms];
    period = { from, to, epochs, samples: samples.filter(({ at_ms }) => at_ms >= from) };
    patch(figures, tiles(view, latest(samples, to), failures));
    plots.forEach((each) => each.show(period));
    replicas.show(view.replicas.toSorted((a, b) => compare(a.name, b.name)));
    gateways.show(view.gateways.toSorted((a, b) => compare(a.name, b.name)));
    const refusing = view.replicas.filter((it) => it.unavailable && !["silent", "removed"].includes(it.condition));
    patch(reasons, refusing.map(({ name, unavailable }) => h("p", null, h("b", null, name), `: ${unavailable.detail}`)));
  }

  async function refresh() {
    ({ epochs } = await call("epochs"));
    reigns.show(epochs.map((reign, at) => ({ ...reign, previous: epochs[at + 1] })));
    failures = groups.refresh();
    draw();
  }

  const tools = choice(SPANS, span, (chosen) => {
    span = chosen;
    draw();
  });
  const content = [
    figures,
    card({ title: "Replicas", note: "and how each has been", tools, kind: "replicas" }, replicas.element, reasons),
    h("div", { class: "columns" }, plots.map(({ element }) => element)),
    groups.element,
    card({ title: "Gateways", note: "which hold the connections", kind: "gateways" }, gateways.element),
    card({ title: "Epochs", note: "one for each leader, newest first" }, reigns.element),
  ];
  return { content, refresh };
}
