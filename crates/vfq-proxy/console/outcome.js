// Keeps the outcome on the page consistent with the mask and the editor, and downloads its files.

import { reportErrors, runRequest, showError, showNote } from "./activity.js";
import { createExclusionTable, createStatementCard } from "./answer.js";
import { fetchAnswerPart, finalizeAnswer, prepareAnswerFile } from "./api.js";
import { createButton, downloadFile, getElement } from "./dom.js";
import { getSql } from "./editor.js";
import { getMinCellCount, getSettings } from "./settings.js";

/** @import { Failure, Outcome, Query } from "./api.js" */
/** @typedef {{outcome: Outcome, query: Query | null}} Shown A saved answer has no `query`. */

const SAVE_ADVICE =
  "A saved answer holds each owner's exact cells, whatever the mask. Give it only to people " +
  "who could be analysts.";

const FINALIZE_ADVICE =
  "Certifiers check every contribution, usually within 15 minutes. Owners that fail are " +
  "excluded, which can change the values.";

const statementList = getElement("statements", HTMLElement);

/** @type {Shown | null} */
let shown = null;
/** @type {{columnIndex?: number}[]} The charted column of each shown statement. */
let chartSelections = [];
/** @type {Outcome["answer_id"] | null} The answer whose file is being prepared. */
let savingAnswerId = null;

export function clearOutcome() {
  shown = null;
  chartSelections = [];
  statementList.replaceChildren();
}

/**
 * @param {Outcome} outcome
 * @param {Query | null} query
 */
export async function showOutcome(outcome, query) {
  shown = { outcome, query };
  // The mask may have changed while the request was running.
  if (outcome.answer_id && outcome.min_cell_count !== getMinCellCount()) return refreshOutcome();
  const cards = outcome.statements.map((_, index) => createCard({ outcome, query }, index));
  statementList.replaceChildren(...cards);
  markOutdated();
}

/**
 * Fetches the shown answer from the proxy again, with the current mask. No owner is asked.
 * @returns {Promise<void>}
 */
export async function refreshOutcome() {
  const previous = shown;
  if (!previous?.outcome.answer_id) return;
  try {
    const outcome = await (await fetchAnswerPart(previous.outcome, "outcome")).json();
    if (shown === previous) await showOutcome(outcome, previous.query);
  } catch (error) {
    // Cells that the current mask might hide must not stay on the page.
    if (shown === previous) clearOutcome();
    throw error;
  }
}

/** Replaces the status of an answer whose query differs from the one in the editor. */
export function markOutdated() {
  const describeQuery = (/** @type {Query} */ { sql, settings }) =>
    JSON.stringify([sql.trim(), settings.min_coverage, settings.holders_only, settings.pin]);
  const isOutdated =
    !!shown?.query &&
    describeQuery(shown.query) !== describeQuery({ sql: getSql(), settings: getSettings() });
  statementList.classList.toggle("outdated", isOutdated);
}

/**
 * @param {Shown} shown
 * @param {number} index
 */
function createCard({ outcome, query }, index) {
  const { statements } = outcome;
  const fileName = nameFile(statements[index]);
  const downloadCsv = async () =>
    downloadFile(await (await fetchAnswerPart(outcome, `csv/${index}`)).blob(), `${fileName}.csv`);
  const fetchChart = async (/** @type {number} */ columnIndex) =>
    (await fetchAnswerPart(outcome, `chart/${index}/${columnIndex}`)).json();
  const actions = [createButton("Download CSV", reportErrors(downloadCsv))];
  if (query) {
    const handleClick = reportErrors(async () => {
      if (savingAnswerId === outcome.answer_id) return;
      savingAnswerId = outcome.answer_id;
      await saveAnswer(outcome, query).finally(() => {
        if (savingAnswerId === outcome.answer_id) savingAnswerId = null;
      });
    });
    actions.push(createButton("Save answer", handleClick, { title: SAVE_ADVICE }));
  }
  if (query && outcome.can_finalize) {
    const handleClick = reportErrors(() => waitForCertified(outcome, query));
    actions.push(createButton("Wait for Certified", handleClick, { title: FINALIZE_ADVICE }));
  }
  chartSelections[index] ??= {};
  return createStatementCard(statements[index], {
    showsSql: query === null || statements.length > 1,
    actions: outcome.answer_id ? actions : [],
    chartSource: { fetchChart, selection: chartSelections[index], fileName },
  });
}

/**
 * @param {Outcome} outcome
 * @param {Query} query
 */
async function saveAnswer(outcome, query) {
  const settings = { ...query.settings, timeout: getSettings().timeout };
  const { error } = await runRequest("Saving the answer", (signal, onProgress) =>
    prepareAnswerFile(outcome, settings, signal, onProgress),
  );
  if (error) return showFailure(outcome, { ...error, title: "The answer was not saved" });
  const content = await (await fetchAnswerPart(outcome, "saved")).blob();
  // Saving can add proofs, which changes the status but no value.
  await refreshOutcome();
  downloadFile(content, `${nameFile(outcome.statements[0])}.vfq`);
  const count = outcome.statements.length;
  showNote(count > 1 ? `The file holds all ${count} statements. ${SAVE_ADVICE}` : SAVE_ADVICE);
}

/**
 * @param {Outcome} outcome
 * @param {Query} query
 */
async function waitForCertified(outcome, query) {
  const settings = { ...query.settings, min_cell_count: getMinCellCount() };
  const certified = await runRequest("Waiting for the certifiers", (signal, onProgress) =>
    finalizeAnswer(outcome, settings, signal, onProgress),
  );
  if (!certified.error) return showOutcome(certified, query);
  const excluded = certified.statements.flatMap((statement) => statement.excluded);
  const owners = [...new Map(excluded.map((owner) => [owner.owner_id, owner])).values()];
  const extras = owners.length > 0 ? [createExclusionTable(owners)] : [];
  showFailure(outcome, { ...certified.error, title: "The answer is not Certified" }, ...extras);
}

/**
 * Shows the failure of an action on `outcome`, and removes an answer that was proved false.
 * @param {Outcome} outcome
 * @param {Failure} failure
 * @param {Node[]} extras
 */
function showFailure(outcome, failure, ...extras) {
  if (failure.kind === "verification" && shown?.outcome.answer_id === outcome.answer_id) {
    clearOutcome();
  }
  showError(failure, ...extras);
}

/** @param {Outcome["statements"][number]} statement */
function nameFile({ checkpoint, pin, digest }) {
  return `answer-${pin ? `pin-${pin.name}-${pin.size}` : checkpoint.size}-${digest}`;
}
