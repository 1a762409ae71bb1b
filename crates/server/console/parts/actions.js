// The things that the console can change. Each asks first, and is harmless to repeat.

import { call, segment } from "../lib/api.js";
import { ask, h } from "../lib/dom.js";
import { signIn } from "./sign-in.js";

/** Resolves to the job that the replica answers with, or to null if the person gives up. */
async function act(key, verb) {
  const headers = { "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-") };
  for (;;) {
    try {
      return await call(`jobs/${segment(key)}/${verb}`, { method: "POST", headers });
    } catch (error) {
      const isDenied = error.code === "unauthenticated" || error.code === "forbidden";
      const isInDoubt = error.code === "unreachable" || error.code === "outcome_unknown";
      const title = isInDoubt ? "That may or may not have worked" : "That did not work";
      if (!(await (isDenied ? signIn(error.message) : ask(title, "Try again", h("p", null, error.message))))) return null;
    }
  }
}

export function retryButton({ key, state }, then) {
  const onclick = async () => {
    const text = h("p", null, "This runs ", h("code", null, key), " again as a new job. Its handler is given the same key and payload.");
    const risk = state === "lost" && h("p", { class: "notice warn" }, "The lost job may have run. Check before you retry.");
    const retry = (await ask("Retry this job?", "Retry", text, risk)) && (await act(key, "retry"));
    if (retry) then(retry);
  };
  return h("button", { onclick }, "Retry");
}

export function dismissButton({ key }, then) {
  const onclick = async () => {
    const text = h("p", null, h("code", null, key), " leaves the list without running. It can still be found by its key, and retried.");
    const job = (await ask("Dismiss this job?", "Dismiss", text)) && (await act(key, "dismiss"));
    if (job) then(job);
  };
  return h("button", { onclick }, "Dismiss");
}

export function cancelButton({ key }, then) {
  const onclick = async () => {
    const text = h("p", null, h("code", null, key), " will not start again. If it is running, its worker is told to stop.");
    const job = (await ask("Cancel this job?", "Cancel the job", text)) && (await act(key, "cancel"));
    if (job) then(job);
  };
  return h("button", { onclick }, "Cancel");
}

export const isOpen = ({ state }) => state === "waiting" || state === "running";
export const canBeRetried = ({ state }) => state === "failed" || state === "lost";
