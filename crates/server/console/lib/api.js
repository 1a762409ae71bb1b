// Calls the replica or gateway that served this page, and no other.

const ANSWER_WITHIN_MS = 3000;
/** A replica searches for up to 2 s, and changes jobs in bulk for 5, once it has had its turn. */
const SLOW_ANSWER_WITHIN_MS = 15_000;
const TOKEN = "gavel-token";

/** The replica said no. `code` is the protocol's. */
export class Problem extends Error {
  constructor(code, detail) {
    super(detail);
    this.code = code;
  }
}

export const hasToken = () => sessionStorage.getItem(TOKEN) != null;
export const setToken = (token) => sessionStorage.setItem(TOKEN, token);

/** Keeps every digit of the long numbers that a payload may hold. */
const exactly = (_, value, context) =>
  typeof value === "number" && context && !Number.isSafeInteger(value) && context.source.length > 15
    ? JSON.rawJSON(context.source)
    : value;

/**
 * @param {string} path
 * @param {{ method?: string, query?: object, headers?: object, body?: object, hasPayloads?: boolean, isSlow?: boolean }} options
 */
export async function call(path, { method = "GET", query = {}, headers = {}, body: sent, hasPayloads, isSlow } = {}) {
  if (sent) headers["content-type"] = "application/json";
  if (hasToken()) headers.authorization = `Bearer ${sessionStorage.getItem(TOKEN)}`;
  const signal = AbortSignal.timeout(isSlow ? SLOW_ANSWER_WITHIN_MS : ANSWER_WITHIN_MS);
  const request = { method, headers, signal, cache: "no-store", body: JSON.stringify(sent) };
  let response, body;
  try {
    response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, request);
    body = JSON.parse(await response.text(), hasPayloads ? exactly : undefined);
  } catch {
    throw new Problem("unreachable", "there was no answer");
  }
  if (!response.ok) throw new Problem(body.code, body.detail);
  return body;
}

/** A list that is still shown in an outage, as this page's replica has it. @param {string} path */
export async function fetchList(path, query = {}) {
  try {
    return await call(path, { query });
  } catch (problem) {
    if (!["no_quorum", "recovering", "overloaded"].includes(problem.code)) throw problem;
    return call(path, { query: { ...query, stale: true } });
  }
}

export function segment(key) {
  // A browser takes these for steps in the path, however they are escaped.
  if (key === "." || key === "..") throw new Problem("invalid", "a browser cannot ask for this key; use the gavel command");
  return encodeURIComponent(key);
}
