// Arranges a result for a chart: one group key on the horizontal axis, and a series for each
// combination of the other keys.

import { formatCell, isNumeric } from "./format.js";

/** @import { Cell, Table } from "./api.js" */

/** @typedef {{value: number, tooltip: string}} Point */

/**
 * @typedef {object} Series
 * @property {string} name
 * @property {(Point | null)[]} points By category. An absent, masked or NULL cell has none.
 */

/**
 * @typedef {object} ChartData
 * @property {string} axisName
 * @property {string[]} categories
 * @property {number} omittedCount The number of categories after the last one.
 * @property {boolean} isTimeSeries
 * @property {Series[]} series
 */

export const MAX_SERIES = 8;
const MAX_BARS = 240;

/**
 * Returns null if there are too many series, or if the result's keys do not identify its rows.
 * @param {Table} table
 * @param {number} measureIndex
 * @returns {ChartData | null}
 */
export function arrangeSeries({ columns, rows }, measureIndex) {
  const listValues = (/** @type {number} */ index) => [...new Set(rows.map((row) => row[index]))];
  // A date makes the best axis, then a number, then the key with the most values.
  const rankKey = (/** @type {number} */ index) =>
    ["decimal", "integer", "date"].indexOf(columns[index].type) * rows.length +
    listValues(index).length;
  const keyIndexes = [...columns.keys()].filter((index) => columns[index].is_key);
  const [axisIndex, ...seriesIndexes] = keyIndexes.sort(
    (left, right) => rankKey(right) - rankKey(left),
  );
  const formatValue = (/** @type {Cell[]} */ row, /** @type {number} */ index) =>
    formatCell(row[index], columns[index]);

  const groups = Map.groupBy(rows, (row) =>
    JSON.stringify(seriesIndexes.map((index) => row[index])),
  );
  if (groups.size > MAX_SERIES) return null;
  const keys = listValues(axisIndex);
  const isTimeSeries =
    columns[axisIndex].type === "date" && keys.length > 2 && !keys.includes(null);
  if (isNumeric(columns[axisIndex]))
    keys.sort((left, right) => Number(left ?? Infinity) - Number(right ?? Infinity));
  const shownKeys = isTimeSeries ? keys.sort() : keys.slice(0, MAX_BARS / groups.size);

  const series = [];
  for (const group of groups.values()) {
    const rowsByKey = new Map(group.map((row) => [row[axisIndex], row]));
    if (rowsByKey.size < group.length) return null;
    const points = shownKeys.map((key) => {
      const row = rowsByKey.get(key);
      if (typeof row?.[measureIndex] !== "string") return null;
      const label = keyIndexes.map((index) => formatValue(row, index)).join(", ");
      return {
        value: Number(row[measureIndex]),
        tooltip: `${label}: ${formatValue(row, measureIndex)}`,
      };
    });
    series.push({
      name: seriesIndexes.map((index) => formatValue(group[0], index)).join(", "),
      points,
    });
  }
  return {
    axisName: columns[axisIndex].name,
    categories: shownKeys.map((key) => formatCell(key, columns[axisIndex])),
    omittedCount: keys.length - shownKeys.length,
    isTimeSeries,
    series,
  };
}
