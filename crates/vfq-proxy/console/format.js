// Formats values for people. Exact numbers stay strings throughout.

/** @import { Cell, Column } from "./api.js" */

const COMPACT_FORMAT = new Intl.NumberFormat("en-US", {
  notation: "compact",
  maximumSignificantDigits: 3,
});

/** @param {Column} column */
export function isNumeric(column) {
  return ["integer", "decimal", "float"].includes(column.type);
}

/**
 * Separates the thousands of an exact number.
 * @param {number | string} number
 */
export function formatExact(number) {
  return `${number}`.replace(/\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","));
}

/** @param {number} number */
export function formatCompact(number) {
  return COMPACT_FORMAT.format(number);
}

/**
 * Rounds down, so that 100% means all.
 * @param {number} fraction
 */
export function formatPercentage(fraction) {
  return `${Math.floor(fraction * 1000 + 1e-9) / 10}%`;
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${formatExact(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * @param {Cell} cell
 * @param {Column} column
 */
export function formatCell(cell, column) {
  if (cell === null) return "NULL";
  if (typeof cell !== "string") return "masked";
  return column.is_key || !isNumeric(column) ? cell : formatExact(cell);
}
