// Picks the view that the address names, and keeps it and the banner fresh.
//
// A view is a function from the rest of the address to `{ content, refresh, everyMs? }`.
// `lib` knows no part, and a part no view.

import { currentPath } from "./lib/address.js";
import { fetchList } from "./lib/api.js";
import { refreshCluster } from "./lib/cluster.js";
import { patch } from "./lib/dom.js";
import { noteChange, refreshNow, untilRefresh } from "./lib/refresh.js";
import { showCluster, showLimited, showLocked, showUnreachable } from "./parts/banner.js";
import { signIn } from "./parts/sign-in.js";
import { failed } from "./views/failed.js";
import { lookup } from "./views/lookup.js";
import { overview } from "./views/overview.js";
import { queue } from "./views/queue.js";
import { queues } from "./views/queues.js";
import { schedule } from "./views/schedule.js";
import { schedules } from "./views/schedules.js";
import { shards } from "./views/shards.js";
import { stuck } from "./views/stuck.js";

const VIEWS = new Map(Object.entries({ shards, queues, queue, schedules, schedule, stuck, failed, key: lookup }));
/** The list that the view of one thing belongs under. */
const LISTS = new Map(Object.entries({ queue: "queues", schedule: "schedules" }));
const REFRESH_EVERY_MS = 1000;

const [main, problem, search] = ["view", "problem", "lookup"].map((id) => document.getElementById(id));
const pause = (ms = REFRESH_EVERY_MS) => new Promise((resolve) => setTimeout(resolve, ms));
let current, shownPath;
let hasAskedForToken = false;

function decoded(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

function route() {
  // A view reads its query at each refresh, so it stays, and so do the focus and the scroll.
  if (currentPath() !== shownPath) {
    const [, name = "", ...rest] = currentPath().split("/");
    const subject = decoded(rest.join("/"));
    const section = LISTS.get(name) ?? name;
    current = (VIEWS.get(subject ? name : section) ?? overview)(subject);
    main.replaceChildren(...current.content);
    // The link that had the focus may have gone with the last view.
    if (shownPath != null && document.activeElement === document.body) main.focus({ preventScroll: true });
    shownPath = currentPath();
    scrollTo(0, 0);
    problem.hidden = true;
    for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#/${section}` ? "page" : null;
    watchView(current);
  }
  refreshNow();
}

// Each waits for its answer before it asks again, so a slow replica is never asked faster than it answers.
async function watchView(view) {
  for (; view === current; await untilRefresh(view.everyMs ?? REFRESH_EVERY_MS)) {
    if (document.hidden) continue;
    const error = await view.refresh().then(() => null, (error) => error);
    if (view !== current) return;
    // The banner tells of these two, unless only this view's answer is slow.
    problem.hidden = !error || error.code === "unauthenticated" || (error.code === "unreachable" && main.matches(".stale"));
    const lead = error?.code === "forbidden" ? "This token may not see this view" : "This view is not up to date";
    patch(problem, error && `${lead}: ${error.message}.`);
  }
}

async function askForToken(why) {
  hasAskedForToken = true;
  if (!(await signIn(why))) return;
  hasAskedForToken = false;
  noteChange();
}

async function checkCluster() {
  const error = await refreshCluster().catch((error) => error);
  const isLimited = error?.code === "forbidden" && (await fetchList("queues").then(() => true, () => false));
  main.classList.toggle("stale", error != null && !isLimited);
  if (!error) return showCluster();
  if (isLimited) return showLimited(() => askForToken(null));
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
