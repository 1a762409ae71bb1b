// A table that sorts, filters and pages. Only one page of rows is ever in the document, however many there are.

import { h, patch } from "../lib/dom.js";
import { compare, count } from "../lib/format.js";

/**
 * A column is `{ title, cell, width?, hint?, isNumber?, sortBy? }`, where `cell` and `sortBy` take a row.
 * `text` gives what the filter searches in a row. Until a heading is clicked, rows stay in the order given.
 * @param {{ columns: object[], empty?: string, text?: Function, pageSize?: number, onTurn?: () => void }} options
 */
export function table({ columns, empty, text, pageSize = 25, onTurn }) {
  let onPage = [];
  let [rows, page, sorting] = [null, 0, null];
  const filter = h("input", { type: "search", placeholder: "Filter", "aria-label": "Filter", oninput: () => turnTo(0) });
  const element = h("div");

  function turnTo(number) {
    page = number;
    draw();
    onTurn?.();
  }

  function heading(column) {
    const isSorted = sorting?.column === column;
    const onclick = () => {
      sorting = { column, sign: isSorted ? -sorting.sign : column.isNumber ? -1 : 1 };
      turnTo(0);
    };
    const attributes = {
      class: column.isNumber && "number",
      title: column.hint,
      style: { width: column.width ? `${column.width}px` : "" },
      "aria-sort": isSorted && (sorting.sign > 0 ? "ascending" : "descending"),
    };
    const title = typeof column.title === "function" ? column.title() : column.title;
    return h("th", attributes, column.sortBy ? h("button", { onclick }, title) : title);
  }

  function pager(total) {
    const [first, last] = [page * pageSize + 1, Math.min(total, (page + 1) * pageSize)];
    return h(
      "div",
      { class: "pager buttons" },
      `${count(first)} to ${count(last)} of ${count(total)}`,
      h("button", { disabled: page === 0, onclick: () => turnTo(page - 1) }, "Previous"),
      h("button", { disabled: last === total, onclick: () => turnTo(page + 1) }, "Next"),
    );
  }

  function draw() {
    if (!rows) return patch(element, h("p", { class: "empty loading" }, "Loading…"));
    const wanted = filter.value.toLowerCase();
    const shown = rows.filter((row) => !wanted || text(row).toLowerCase().includes(wanted));
    if (!shown.length) return patch(element, h("p", { class: "empty" }, rows.length ? "Nothing matches." : empty));
    if (sorting) shown.sort((a, b) => sorting.sign * compare(sorting.column.sortBy(a), sorting.column.sortBy(b)));
    page = Math.min(page, Math.ceil(shown.length / pageSize) - 1);

    // On a narrow screen, some tables put each heading beside its cell.
    const attributes = ({ title, isNumber }) => ({ class: isNumber && "number", "data-title": typeof title === "string" && title });
    const cells = (row) => columns.map((column) => h("td", attributes(column), column.cell(row)));
    onPage = shown.slice(page * pageSize, (page + 1) * pageSize);
    const body = onPage.map((row) => h("tr", null, cells(row)));
    const whole = h("table", null, h("thead", null, h("tr", null, columns.map(heading))), h("tbody", null, body));
    patch(element, h("div", { class: "scroll" }, whole), shown.length > pageSize && pager(shown.length));
  }

  function show(newRows, ifEmpty = empty) {
    empty = ifEmpty;
    rows = newRows;
    draw();
  }

  draw();
  return { element, filter, show, rowsOnPage: () => onPage };
}

/** A sortable column of a row's field. */
export const textColumn = (title, field, more) => ({
  title,
  cell: (row) => row[field] ?? "–",
  sortBy: (row) => row[field] ?? "",
  ...more,
});

export const numberColumn = (title, field, more) => ({
  title,
  cell: (row) => count(row[field]),
  sortBy: (row) => row[field] ?? -1,
  isNumber: true,
  width: 120,
  ...more,
});
