// Asks for a bearer token.

import { hasToken, setToken } from "../lib/api.js";
import { ask, h } from "../lib/dom.js";

/** Resolves to whether one was given. `why` is what the replica said, if it refused one. */
export async function signIn(why) {
  const given = await ask(
    hasToken() && why ? "That token will not do" : "This cluster needs a token",
    "Use this token",
    hasToken() && why && h("p", { class: "notice bad" }, why),
    h("p", { class: "muted" }, "A viewer's can see everything, but change nothing. It is kept only in this tab."),
    // Anything else could not go in a header.
    h("input", { name: "token", type: "password", required: true, pattern: "\\s*[!-~]+\\s*", "aria-label": "Token" }),
  );
  if (given) setToken(given.get("token").trim());
  return given != null;
}
