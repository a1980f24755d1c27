// Shows rows as a scrolling table.

import { createButton, createElement } from "./dom.js";
import { formatCell, formatCount, isNumeric } from "./format.js";

/** @import { Cell, Column, Table } from "./api.js" */

/** The rows that are laid out before the analyst asks for more. */
const INITIAL_ROW_COUNT = 200;

/**
 * @param {Table} table
 * @param {string} label
 * @param {Table | null} earlierTable Marks each cell that differs from this table's.
 */
export function createTable(
  { columns, rows, row_count, claimed_rows = [] },
  label,
  earlierTable = null,
) {
  const findEarlierRow = earlierTable && indexRows(earlierTable, rows);
  if (claimed_rows.length > 0) {
    const claimedIndexes = new Set(claimed_rows);
    columns = [...columns, { name: "assurance", type: "text", is_key: false }];
    rows = rows.map((row, index) => [...row, claimedIndexes.has(index) ? "own claim" : "proved"]);
  }
  const headings = columns.map((column) =>
    createElement("th", { scope: "col", class: getCellClass(column) }, column.name),
  );
  const createRow = (/** @type {Cell[]} */ row) => {
    const cells = row.map((cell, index) => createCell(cell, columns[index]));
    for (const [index, earlier] of findEarlierRow?.(row)?.entries() ?? []) {
      const text = formatCell(earlier, columns[index]);
      if (text === formatCell(row[index], columns[index])) continue;
      cells[index].classList.add("changed");
      cells[index].append(" ", createElement("small", {}, `(was ${text})`));
    }
    return createElement("tr", {}, ...cells);
  };
  const head = createElement("thead", {}, createElement("tr", {}, ...headings));
  const body = createElement("tbody", {}, ...rows.slice(0, INITIAL_ROW_COUNT).map(createRow));
  const table = createElement("table", { "aria-label": label }, head, body);
  const container = createElement("div", { class: "table", tabindex: 0 }, table);

  const remainingRows = rows.slice(INITIAL_ROW_COUNT);
  if (remainingRows.length > 0) {
    const button = createButton(`Show ${formatCount(remainingRows.length, "more row")}`, () => {
      body.append(...remainingRows.map(createRow));
      button.remove();
    });
    container.append(button);
  }
  if (rows.length < row_count) {
    const text = `Only the CSV has the last ${formatCount(row_count - rows.length, "row")}.`;
    container.append(createElement("p", { class: "muted" }, text));
  }
  return container;
}

/**
 * Returns a function that finds the row of `table` with the keys of one of `laterRows`, if those
 * identify one row on each side.
 * @param {Table} table
 * @param {Cell[][]} laterRows
 */
function indexRows({ columns, rows }, laterRows) {
  // An outer SELECT declares no keys, so its other columns stand for them.
  const hasKeys = columns.some((column) => column.is_key);
  const isKey = columns.map((column) =>
    hasKeys ? column.is_key : rows.length > 1 && !column.is_measure,
  );
  const getKey = (/** @type {Cell[]} */ row) =>
    JSON.stringify(row.filter((_, index) => isKey[index]));
  const indexes = [rows, laterRows].map((side) => Map.groupBy(side, getKey));
  return (/** @type {Cell[]} */ row) => {
    const [earlier, later] = indexes.map((index) => index.get(getKey(row)));
    return earlier?.length === 1 && later?.length === 1 ? earlier[0] : undefined;
  };
}

/**
 * @param {Cell} cell
 * @param {Column} column
 */
function createCell(cell, column) {
  const element = createElement("td", { class: getCellClass(column) }, formatCell(cell, column));
  element.classList.toggle("missing", typeof cell !== "string");
  return element;
}

/** @param {Column} column */
function getCellClass(column) {
  return isNumeric(column) ? "numeric" : "";
}
