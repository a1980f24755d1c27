// Shows one statement's answer or refusal, and errors.

import { createChart } from "./chart.js";
import { createElement } from "./dom.js";
import { formatCell, formatCount, formatExact, formatPercentage } from "./format.js";
import { createTable } from "./table.js";

/** @import { Column, ExcludedOwner, Statement, Table } from "./api.js" */
/** @import { ChartSource } from "./chart.js" */

/** @type {Column[]} */
const EXCLUDED_COLUMNS = [
  { name: "Owner", type: "integer", is_key: true },
  { name: "Kind", type: "text", is_key: true },
  { name: "Region", type: "text", is_key: true },
  { name: "Reason", type: "text", is_key: true },
  { name: "Records", type: "integer", is_key: false },
];

/**
 * @param {Statement} statement
 * @param {object} options
 * @param {ChartSource} options.chartSource
 * @param {boolean} options.showsSql Whether the editor does not already show just this statement.
 * @param {HTMLButtonElement[]} options.actions
 */
export function createStatementCard(statement, { chartSource, showsSql, actions }) {
  const { status, checkpoint, pin, table, committed_table, latency_ms } = statement;
  const facts = [
    ...(table ? [formatCount(table.row_count, "row")] : []),
    `checkpoint ${(pin ?? checkpoint).size}`,
    `${formatExact(Math.ceil(latency_ms))} ms`,
  ];
  const heading = createElement(
    "div",
    { class: "heading" },
    createElement("strong", { class: `badge if-current ${status.severity}` }, status.label),
    createElement("strong", { class: "badge if-outdated warning" }, "Earlier query: Run to update"),
    createElement("p", { class: "muted" }, facts.join(" · ")),
    ...actions,
  );
  const card = createElement("section", { class: "card statement" }, heading);
  card.append(createElement("pre", { class: showsSql ? "" : "if-outdated" }, statement.sql));
  for (const warning of statement.warnings) {
    card.append(createElement("p", { class: "card message warning", role: "note" }, warning));
  }
  if (table) card.append(createResult(table, committed_table, chartSource));
  if (committed_table) {
    const label = "Earlier Committed result";
    const title = createElement("summary", {}, label);
    card.append(createElement("details", {}, title, createTable(committed_table, label)));
  }
  card.append(createCoverage(statement), createDetails(statement));
  return card;
}

/**
 * @param {Table} table
 * @param {Table | null} committedTable
 * @param {ChartSource} chartSource
 */
function createResult(table, committedTable, chartSource) {
  const { columns, rows } = table;
  const hasKeys = columns.some((column) => column.is_key);
  // Only a table has room for marks.
  if (!hasKeys && rows.length === 1 && !table.claimed_rows?.length && !committedTable) {
    const totals = columns.map((column, index) =>
      createElement(
        "div",
        {},
        ...createDefinition(column.name, formatCell(rows[0][index], column)),
      ),
    );
    return createElement("dl", { class: "totals" }, ...totals);
  }
  const result = createElement(
    "div",
    { class: "result" },
    createTable(table, "Result", committedTable),
  );
  if (hasKeys && rows.length > 1 && columns.some((column) => column.is_measure)) {
    result.append(createChart(table, chartSource));
  }
  return result;
}

/** @param {Statement} statement */
function createCoverage({ coverage, min_coverage, included_count, owner_count, excluded }) {
  const owners = `${formatExact(included_count)} of ${formatCount(owner_count, "owner")}`;
  const meters = createElement(
    "div",
    {},
    createElement("h2", {}, "Coverage"),
    createMeter(owners, coverage.owners, min_coverage),
    createMeter("Records", coverage.rows, min_coverage),
  );
  const exclusions = createElement(
    "div",
    {},
    createElement("h2", {}, formatCount(excluded.length, "excluded owner")),
    excluded.length > 0
      ? createExclusionTable(excluded)
      : createElement(
          "p",
          { class: "muted" },
          "Every owner that the statement selects is included.",
        ),
  );
  return createElement("div", { class: "coverage" }, meters, exclusions);
}

/** @param {ExcludedOwner[]} excluded */
export function createExclusionTable(excluded) {
  const rows = excluded.map((owner) => {
    const reason = `${owner.reason} (${owner.reason_verified ? "verified" : "reported"})`;
    return [`${owner.owner_id}`, owner.kind, owner.region, reason, `${owner.row_count}`];
  });
  return createTable(
    { columns: EXCLUDED_COLUMNS, rows, row_count: rows.length },
    "Excluded owners",
  );
}

/**
 * @param {string} label
 * @param {number} fraction
 * @param {number} threshold
 */
function createMeter(label, fraction, threshold) {
  return createElement(
    "label",
    { class: fraction < threshold ? "meter low" : "meter" },
    label,
    createElement("strong", {}, formatPercentage(fraction)),
    createElement("progress", { value: fraction }),
  );
}

/** @param {Statement} statement */
function createDetails({ summary }) {
  const lines = summary.flatMap(([label, text]) => createDefinition(label, text));
  const title = createElement("summary", {}, "Checkpoint and verification details");
  const details = createElement("details", {}, title, createElement("dl", {}, ...lines));
  details.open = summary.some(([label]) => label === "Note");
  return details;
}

/**
 * @param {string} term
 * @param {string} definition
 */
function createDefinition(term, definition) {
  return [createElement("dt", {}, term), createElement("dd", {}, definition)];
}
