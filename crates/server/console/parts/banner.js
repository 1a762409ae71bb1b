// The line above every view: whether the cluster takes writes, and whether this page can still tell.

import { cluster } from "../lib/cluster.js";
import { h, muted, patch } from "../lib/dom.js";
import { clock } from "../lib/format.js";

const CUT_OFF = "This gateway cannot reach any replica";

function show(tone, headline, detail, ...notices) {
  const verdict = h("div", { class: `verdict ${tone}` }, h("h1", null, headline), muted(detail));
  patch(document.getElementById("banner"), verdict, notices);
  document.title = `${headline} · Gavel`;
}

export function showCluster() {
  const { takes_writes, summary, warnings, replicas, seen_by, cluster: id } = cluster.view;
  const own = replicas.find(({ name }) => name === seen_by);
  const notices = warnings.map((warning) => h("p", { class: "notice warn" }, warning));
  if (own?.unavailable) {
    const text = `This page comes from ${seen_by}, which is not serving, so its lists may be out of date.`;
    notices.unshift(h("p", { class: "notice warn" }, text, linksToOthers(seen_by)));
  }
  const isWhole = replicas.every(({ condition }) => ["leader", "follower", "removed"].includes(condition));
  if (takes_writes) show(isWhole && !notices.length ? "good" : "warn", "Taking writes", summary, notices);
  else show("bad", own?.lag_ms == null ? `${seen_by} is cut off` : "Not taking writes", summary, notices);
  patch(document.getElementById("source"), `Cluster ${id}, as ${seen_by} sees it. Times are UTC.`);
}

export function showUnreachable(error) {
  // Only a gateway refuses to show the cluster for this reason.
  const isCutOff = error.code === "no_quorum";
  if (!cluster.view) return show("bad", isCutOff ? CUT_OFF : `${location.host} is not answering`, "Still trying.");
  const { replicas, seen_at_ms, gateways } = cluster.view;
  const source = [...gateways, ...replicas].find(({ address }) => address === location.host)?.name ?? location.host;
  const detail = `What you see is from ${clock(seen_at_ms)}, and is not being updated. Still trying.`;
  const advice = "This page comes from that one node. The cluster may be well without it.";
  show("bad", isCutOff ? CUT_OFF : `${source} is not answering`, detail, h("p", { class: "notice bad" }, advice, linksToOthers(source)));
}

export function showLocked(onclick) {
  show("quiet", "This cluster needs a token", h("button", { onclick }, "Give one"));
}

export function showLimited(onclick) {
  const detail = ["It cannot see the rest of the cluster. ", h("a", { href: "#/queues" }, "See its queues"), " "];
  show("quiet", "This token is for some queues", [detail, h("button", { onclick }, "Give another")]);
}

function linksToOthers(source) {
  const { replicas } = cluster.view;
  const others = replicas.filter(({ name, address, condition }) => name !== source && address && condition !== "removed");
  const link = ({ name, address }) => h("a", { href: `${location.protocol}//${address}/${location.hash}` }, name);
  return others.length > 0 && [" Open it on", others.map(link)];
}
