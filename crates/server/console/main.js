// Picks the view that the address names, and keeps it and the banner fresh.
//
// A view is a function from the rest of the address to `{ content, refresh, everyMs? }`.
// `lib` knows no part, and a part no view.

import { refreshCluster } from "./lib/cluster.js";
import { showCluster, showLocked, showUnreachable } from "./parts/banner.js";
import { signIn } from "./parts/sign-in.js";
import { failed } from "./views/failed.js";
import { lookup } from "./views/lookup.js";
import { overview } from "./views/overview.js";
import { queues } from "./views/queues.js";
import { shards } from "./views/shards.js";
import { stuck } from "./views/stuck.js";

const VIEWS = new Map(Object.entries({ shards, queues, stuck, failed, key: lookup }));
const REFRESH_EVERY_MS = 1000;

const [main, problem, search] = ["view", "problem", "lookup"].map((id) => document.getElementById(id));
const pause = (ms = REFRESH_EVERY_MS) => new Promise((resolve) => setTimeout(resolve, ms));
let current;
let hasAskedForToken = false;

function decoded(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

function route() {
  const [, name = "", ...rest] = location.hash.split("/");
  current = (VIEWS.get(name) ?? overview)(decoded(rest.join("/")));
  main.replaceChildren(...current.content);
  problem.hidden = true;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#/${name}` ? "page" : null;
  watchView(current);
}

// Each waits for its answer before it asks again, so a slow replica is never asked faster than it answers.
async function watchView(view) {
  for (; view === current; await pause(view.everyMs)) {
    if (document.hidden) continue;
    const error = await view.refresh().catch((error) => error);
    if (view !== current) return;
    // The banner tells of these two.
    problem.hidden = !error || error.code === "unreachable" || error.code === "unauthenticated";
    problem.textContent = error ? `This view is not up to date: ${error.message}.` : "";
  }
}

async function askForToken(why) {
  hasAskedForToken = true;
  if (await signIn(why)) hasAskedForToken = false;
}

async function checkCluster() {
  const error = await refreshCluster().catch((error) => error);
  main.classList.toggle("stale", error != null);
  if (!error) return showCluster();
  if (error.code !== "unauthenticated" && error.code !== "forbidden") return showUnreachable(error);
  showLocked(() => askForToken(error.message));
  if (!hasAskedForToken) await askForToken(error.message);
}

function setUpControls() {
  search.onsubmit = (event) => {
    event.preventDefault();
    const address = `#/key/${encodeURIComponent(search.key.value)}`;
    if (location.hash === address) route();
    else location.hash = address;
  };
  document.onkeydown = (event) => {
    if (event.key !== "/" || event.target instanceof HTMLInputElement) return;
    event.preventDefault();
    search.key.select();
  };
  const { dataset } = document.documentElement;
  dataset.theme = localStorage.getItem("gavel-theme") ?? "";
  document.getElementById("theme").onclick = () => {
    const isDark = dataset.theme ? dataset.theme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
    dataset.theme = isDark ? "light" : "dark";
    localStorage.setItem("gavel-theme", dataset.theme);
  };
  window.onhashchange = route;
}

setUpControls();
await checkCluster();
route();
for (;;) {
  await pause();
  if (!document.hidden) await checkCluster();
}
