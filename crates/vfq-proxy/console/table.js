// Shows rows as a scrolling table.

import { createButton, createElement } from "./dom.js";
import { formatCell, formatCount, isNumeric } from "./format.js";

/** @import { Cell, Column, Table } from "./api.js" */

/** The rows that are laid out before the analyst asks for more. */
const INITIAL_ROW_COUNT = 200;

/**
 * @param {Table & {claimed_rows?: number[]}} table
 * @param {string} label
 */
export function createTable({ columns, rows, row_count, claimed_rows = [] }, label) {
  if (claimed_rows.length > 0) {
    const claimedIndexes = new Set(claimed_rows);
    columns = [...columns, { name: "assurance", type: "text", is_key: false }];
    rows = rows.map((row, index) => [...row, claimedIndexes.has(index) ? "own claim" : "proved"]);
  }
  const headings = columns.map((column) =>
    createElement("th", { scope: "col", class: getCellClass(column) }, column.name),
  );
  const createRow = (/** @type {Cell[]} */ row) =>
    createElement("tr", {}, ...row.map((cell, index) => createCell(cell, columns[index])));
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
