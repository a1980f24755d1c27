// Shows the chart that the proxy draws, and exports it.

import { reportErrors } from "./activity.js";
import { createButton, createElement, createSvgElement, downloadFile } from "./dom.js";

/** @import { Chart, Table } from "./api.js" */

/**
 * @typedef {object} ChartSource
 * @property {(columnIndex: number) => Promise<Chart>} fetchChart
 * @property {{columnIndex?: number}} selection The chosen column, which outlasts the chart.
 * @property {string} fileName The name of an exported file, without its extension.
 */

/** The pixels of a PNG for each unit of the SVG: 300 dpi at a width of 18 cm. */
const PNG_SCALE = 3;

// The page's only conversion of text to markup. The proxy escapes every label in a chart.
const policyRules = { createHTML: (/** @type {string} */ svg) => svg };
const policy =
  Reflect.get(window, "trustedTypes")?.createPolicy("chart", policyRules) ?? policyRules;

/**
 * Charts one aggregate of `table`, which the analyst can choose.
 * @param {Table} table
 * @param {ChartSource} source
 */
export function createChart(table, { fetchChart, selection, fileName }) {
  const options = table.columns.flatMap(({ name, is_measure }, index) =>
    is_measure ? createElement("option", { value: index }, name) : [],
  );
  const measure = createElement("select", { "aria-label": "Charted column" }, ...options);
  if (selection.columnIndex !== undefined) measure.value = `${selection.columnIndex}`;
  measure.hidden = options.length === 1;
  const createExportButton = (/** @type {"svg" | "png"} */ format) => {
    const exportChart = async () => {
      const { svg } = await fetchChart(Number(measure.value));
      const image = new Blob([svg], { type: "image/svg+xml" });
      downloadFile(format === "png" ? await convertToPng(image) : image, `${fileName}.${format}`);
    };
    return createButton(`Download ${format.toUpperCase()}`, reportErrors(exportChart));
  };
  const buttons = [createExportButton("svg"), createExportButton("png")];
  const caption = createElement("figcaption", {}, measure, ...buttons);
  const plot = createElement("div", { class: "muted" });
  const redrawChart = async () => {
    const { value } = measure;
    selection.columnIndex = Number(value);
    const content = await fetchChart(Number(value)).then(parseChart, (error) => error.message);
    if (value !== measure.value) return;
    plot.replaceChildren(content);
    for (const button of buttons) button.hidden = typeof content === "string";
  };
  measure.addEventListener("change", redrawChart);
  redrawChart();
  return createElement("figure", {}, caption, plot);
}

/** @param {Chart} chart */
function parseChart({ svg, tooltips }) {
  const parsed = new DOMParser().parseFromString(policy.createHTML(svg), "image/svg+xml");
  for (const [index, mark] of parsed.querySelectorAll("rect[data-value], circle").entries()) {
    mark.append(createSvgElement("title", {}, tooltips[index]));
  }
  return parsed.documentElement;
}

/**
 * @param {Blob} svg
 * @returns {Promise<Blob>}
 */
async function convertToPng(svg) {
  const image = createElement("img", { src: URL.createObjectURL(svg) });
  await image.decode().finally(() => URL.revokeObjectURL(image.src));
  const canvas = new OffscreenCanvas(image.width * PNG_SCALE, image.height * PNG_SCALE);
  canvas.getContext("2d")?.drawImage(image, 0, 0, canvas.width, canvas.height);
  return canvas.convertToBlob();
}
