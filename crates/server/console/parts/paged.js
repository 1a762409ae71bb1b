// @ts-check
// A table whose pages come from a replica, one at a time. The page is part of the address.

import { changeQuery, currentQuery, defined } from "../lib/address.js";
import { call, Problem } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { seldom } from "../lib/refresh.js";
import { table } from "./table.js";

/** @import { Query } from "../lib/address.js" */
/** @import { Column } from "../lib/types.js" */

const PAGE_SIZE = 25;
const RELOAD_EVERY_MS = 2000;

/**
 * @template Row
 * @param {"jobs" | "schedules"} path It also names the list in the answer.
 * @param {{ columns: Column<Row>[], empty: string, filter?: Query }} options
 */
export function pagedTable(path, { columns, empty, filter }) {
  const list = table({ columns, pageSize: PAGE_SIZE });
  const pager = h("div", { class: "pager buttons", hidden: true });
  /** A replica pages only forwards, so this remembers the page before each. @type {Map<string, string | undefined>} */
  const previous = new Map();

  /** @param {string | undefined} page @param {?string} next */
  function showPager(page, next) {
    const onwards = () => {
      previous.set(next ?? "", page);
      changeQuery({ page: next ?? undefined });
    };
    const backwards = () => changeQuery({ page: previous.get(page ?? "") });
    pager.hidden = !page && !next;
    patch(
      pager,
      h("button", { disabled: !page, onclick: () => changeQuery({ page: undefined }) }, "First"),
      h("button", { disabled: !page || !previous.has(page), onclick: backwards }, "Previous"),
      h("button", { disabled: !next, onclick: onwards }, "Next"),
    );
  }

  const load = seldom(RELOAD_EVERY_MS, async () => {
    const address = location.hash;
    const { page } = currentQuery();
    /** @type {?string} */
    let next = page ?? "";
    /** @type {Row[]} */
    let rows = [];
    // A long search gives empty pages before it finds anything.
    while (rows.length === 0 && next !== null) {
      const query = defined({ ...filter, limit: String(PAGE_SIZE), page: next });
      const answer = await call(path, { query, hasPayloads: true, isSlow: true });
      if (location.hash !== address) return;
      rows = answer[path];
      next = answer.next_page;
    }
    list.show(rows, page ? "There are no more." : empty);
    showPager(page, next);
  });

  async function refresh() {
    try {
      await load(location.hash);
    } catch (error) {
      if (!(error instanceof Problem && error.code === "invalid")) throw error;
      list.show([], `This address is not valid: ${error.message}.`);
      showPager(currentQuery().page, null);
    }
  }

  return { elements: [list.element, pager], refresh };
}
