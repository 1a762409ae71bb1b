// @ts-check
// Sends a request that changes something, until it is answered or the person gives up.

import { call, Problem, segment } from "../lib/api.js";
import { ask, h } from "../lib/dom.js";
import { noteChange } from "../lib/refresh.js";
import { signIn } from "./sign-in.js";

const IN_DOUBT = ["unreachable", "outcome_unknown"];
const TRANSIENT = [...IN_DOUBT, "no_quorum", "recovering", "overloaded"];
/** Long enough for a failover, which then needs no click. */
const RESEND_FOR_MS = 5000;
const RESEND_EVERY_MS = 250;

/** A UUIDv7. By its time, a cluster that has been restored from a backup knows that it may have lost an earlier copy. */
function timedKey() {
  const time = Date.now().toString(16).padStart(12, "0");
  const digit = () => (crypto.getRandomValues(new Uint8Array(1))[0] % 16).toString(16);
  return `${time.slice(0, 8)}-${time.slice(8)}-7xxx-8xxx-xxxxxxxxxxxx`.replaceAll("x", digit);
}

/**
 * Resolves to the answer, or to null. Every copy has the same Idempotency-Key, so a repeat is harmless.
 * @param {string} method @param {string[]} path @param {object} [body]
 */
export async function send(method, path, body) {
  const id = timedKey();
  let isInDoubt = false;
  let resendUntil = null;
  for (;;) {
    try {
      return await call(path.map(segment).join("/"), {
        method,
        body,
        headers: { "Idempotency-Key": id },
        isSlow: true,
      });
    } catch (error) {
      if (!(error instanceof Problem)) throw error;
      // An earlier copy, or somebody else, has done it.
      if (method === "DELETE" && error.code === "not_found") return {};
      isInDoubt ||= IN_DOUBT.includes(error.code);
      resendUntil ??= performance.now() + RESEND_FOR_MS;
      if (TRANSIENT.includes(error.code) && performance.now() < resendUntil) {
        await new Promise((resolve) => setTimeout(resolve, RESEND_EVERY_MS));
      } else if (await isToBeSentAgain(error, isInDoubt)) {
        resendUntil = null;
      } else {
        return null;
      }
    }
  }
}

/** @param {Problem} problem @param {boolean} isInDoubt */
function isToBeSentAgain({ code, message }, isInDoubt) {
  if (code === "unauthenticated" || code === "forbidden") return signIn(message);
  return ask(isInDoubt ? "That may or may not have worked" : "That did not work", "Try again", h("p", null, message));
}

/** Sends it, and then has the view read again. @type {typeof send} */
export const change = (method, path, body) => send(method, path, body).finally(noteChange);
