// Draws a grouped result as bars, or as lines over time.

import { createElement, createSvgElement } from "./dom.js";
import { formatCompact } from "./format.js";
import { arrangeSeries, MAX_SERIES } from "./series.js";

/** @import { Table } from "./api.js" */
/** @import { ChartData, Series } from "./series.js" */

/**
 * @typedef {object} Scales
 * @property {number[]} positions The horizontal center of each category.
 * @property {number[]} ticks The values that get a grid line.
 * @property {(value: number) => number} findY
 */

const WIDTH = 600;
const HEIGHT = 290;
const PLOT = { left: 46, right: WIDTH - 12, top: 10, bottom: HEIGHT - 42 };
const TICK_COUNT = 5;
const CHARACTER_WIDTH = 7;
const MAX_LABEL_LENGTH = 12;
const MAX_BAR_WIDTH = 56;

/**
 * Charts one aggregate of `table`, which the analyst can choose.
 * @param {Table} table
 */
export function createChart(table) {
  const options = table.columns.flatMap(({ name, is_key }, index) =>
    is_key ? [] : createElement("option", { value: index }, name),
  );
  const measure = createElement("select", { "aria-label": "Charted column" }, ...options);
  measure.disabled = options.length === 1;
  const legend = createElement("ul", { class: "legend" });
  const plot = createElement("div");
  const redrawChart = () => {
    const data = arrangeSeries(table, Number(measure.value));
    const entries = (data?.series ?? []).flatMap(({ name }, index) =>
      name ? createElement("li", { class: `series-${index}` }, name) : [],
    );
    legend.replaceChildren(...entries);
    const advice = `A chart needs every group key in the result, and at most ${MAX_SERIES} series.`;
    plot.replaceChildren(data ? drawChart(data) : createElement("p", { class: "muted" }, advice));
  };
  measure.addEventListener("change", redrawChart);
  redrawChart();
  return createElement("figure", {}, createElement("figcaption", {}, measure, legend), plot);
}

/** @param {ChartData} data */
function drawChart(data) {
  const scales = computeScales(data);
  const marks = data.series.map((series, index) => {
    const shapes = data.isTimeSeries ? drawLine(series, scales) : drawBars(data, index, scales);
    return createSvgElement("g", { class: `series-${index}` }, ...shapes);
  });
  const attributes = {
    viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
    role: "img",
    "aria-label": `Chart by ${data.axisName}`,
  };
  return createSvgElement(
    "svg",
    attributes,
    ...drawGrid(scales),
    ...drawCategories(data, scales),
    ...marks,
  );
}

/**
 * @param {ChartData} data
 * @returns {Scales}
 */
function computeScales({ categories, isTimeSeries, series }) {
  const values = series.flatMap(({ points }) => points.flatMap((point) => point?.value ?? []));
  const ticks = computeTicks(Math.min(0, ...values), Math.max(0, ...values));
  const findY = buildScale(ticks, PLOT.bottom, PLOT.top);
  const coordinates = isTimeSeries ? categories.map(Date.parse) : [...categories.keys()];
  const margin = isTimeSeries ? 24 : (PLOT.right - PLOT.left) / categories.length / 2;
  const findX = buildScale(coordinates, PLOT.left + margin, PLOT.right - margin);
  return { positions: coordinates.map(findX), ticks, findY };
}

/**
 * Returns the linear map of the first of `values` to `start`, and of the last to `end`.
 * @param {number[]} values
 * @param {number} start
 * @param {number} end
 */
function buildScale(values, start, end) {
  const extent = values[values.length - 1] - values[0] || 1;
  return (/** @type {number} */ value) => start + ((value - values[0]) / extent) * (end - start);
}

/**
 * Returns evenly spaced round numbers that enclose `min` and `max`.
 * @param {number} min
 * @param {number} max
 */
function computeTicks(min, max) {
  const leastStep = (max - min) / TICK_COUNT || 1;
  const magnitude = 10 ** Math.floor(Math.log10(leastStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= leastStep) ?? 10);
  const first = Math.floor(min / step);
  const length = Math.max(2, Math.ceil(max / step) - first + 1);
  return Array.from({ length }, (_, index) => (first + index) * step);
}

/** @param {Scales} scales */
function drawGrid({ ticks, findY }) {
  return ticks.flatMap((tick) => {
    const y = findY(tick);
    return [
      createSvgElement("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createSvgElement(
        "text",
        { x: PLOT.left - 8, y: y + 4, "text-anchor": "end" },
        formatCompact(tick),
      ),
    ];
  });
}

/**
 * Labels as many categories as fit.
 * @param {ChartData} data
 * @param {Scales} scales
 */
function drawCategories({ axisName, categories, omittedCount, isTimeSeries }, { positions }) {
  const isShared = (/** @type {string} */ suffix) =>
    isTimeSeries && categories.every((date) => date.endsWith(suffix));
  const suffixLength = ["-01-01", "-01"].find(isShared)?.length ?? 0;
  const elements = [];
  let freeX = 0;
  for (const [index, category] of categories.entries()) {
    const text = category.slice(0, category.length - suffixLength);
    const label = text.length > MAX_LABEL_LENGTH ? `${text.slice(0, MAX_LABEL_LENGTH - 1)}…` : text;
    const halfWidth = ((label.length + 1) * CHARACTER_WIDTH) / 2;
    if (positions[index] - halfWidth < freeX) continue;
    freeX = positions[index] + halfWidth;
    elements.push(drawLabel(label, positions[index], PLOT.bottom + 17));
  }
  const title = omittedCount ? `${axisName} (first ${categories.length})` : axisName;
  return [...elements, drawLabel(title, (PLOT.left + PLOT.right) / 2, HEIGHT - 5)];
}

/**
 * @param {string} text
 * @param {number} x
 * @param {number} y
 */
function drawLabel(text, x, y) {
  return createSvgElement("text", { x, y, "text-anchor": "middle" }, text);
}

/**
 * @param {ChartData} data
 * @param {number} seriesIndex
 * @param {Scales} scales
 */
function drawBars({ series }, seriesIndex, { positions, findY }) {
  const groupWidth = (0.8 * (PLOT.right - PLOT.left)) / positions.length;
  const width = Math.min(MAX_BAR_WIDTH, groupWidth / series.length);
  return series[seriesIndex].points.flatMap((point, index) => {
    if (!point) return [];
    const x = positions[index] + (seriesIndex - series.length / 2) * width;
    const y = findY(Math.max(0, point.value));
    const height = Math.abs(findY(point.value) - findY(0));
    const tooltip = createSvgElement("title", {}, point.tooltip);
    return createSvgElement("rect", { x, y, width: 0.92 * width, height, rx: 1.5 }, tooltip);
  });
}

/**
 * The line has a gap wherever a point is missing, so that it suggests no value for a masked cell.
 * @param {Series} series
 * @param {Scales} scales
 */
function drawLine({ points }, { positions, findY }) {
  const commands = [];
  const markers = [];
  const radius = points.length > 60 ? 1.5 : 3;
  for (const [index, point] of points.entries()) {
    if (!point) continue;
    const [cx, cy] = [positions[index], findY(point.value)];
    commands.push(`${points[index - 1] ? "L" : "M"}${cx} ${cy}`);
    markers.push(
      createSvgElement(
        "circle",
        { cx, cy, r: radius },
        createSvgElement("title", {}, point.tooltip),
      ),
    );
  }
  return [createSvgElement("path", { d: commands.join("") }), ...markers];
}
