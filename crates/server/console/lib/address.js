// @ts-check
// The address after the #, which holds all that a link needs: `#/VIEW/SUBJECT?QUERY`.

/** @typedef {Record<string, string | undefined>} Query */

/** Leaves out the members that are undefined. @param {Query} query */
export const defined = (query) =>
  new URLSearchParams(Object.entries(query).flatMap(([name, value]) => (value === undefined ? [] : [[name, value]])));

/** @param {string} path @param {Query} query */
function withQuery(path, query) {
  const text = String(defined(query));
  return text ? `${path}?${text}` : path;
}

/** @param {string} view @param {string} subject @param {Query} query */
export const addressOf = (view, subject, query = {}) => withQuery(`#/${view}/${encodeURIComponent(subject)}`, query);

export const currentPath = () => location.hash.split("?")[0];

/** @returns {Query} */
export const currentQuery = () => Object.fromEntries(new URLSearchParams(location.hash.slice(currentPath().length)));

/** Stays in the view, and adds a step to the browser's history. @param {Query} changes */
export function changeQuery(changes) {
  location.hash = withQuery(currentPath(), { ...currentQuery(), ...changes });
}
