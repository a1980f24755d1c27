// Connects the page's controls to the proxy.

import { createErrorCard, createStatementCard } from "./answer.js";
import {
  fetchAnswerFile,
  fetchNetwork,
  sendQuery,
  storeToken,
  TokenError,
  verifyFile,
} from "./api.js";
import { showAttributes } from "./attributes.js";
import { createButton, downloadFile, getElement } from "./dom.js";
import { getSql, initializeEditor, markError } from "./editor.js";
import { formatCompact, formatCount } from "./format.js";

/** @import { Failure, Outcome, Settings } from "./api.js" */
/** @typedef {{sql: string, settings: Settings}} Query */

const SAVE_ADVICE =
  "The file shows each owner's exact cells. Give it only to people who could be analysts.";

const minCoverage = getElement("min-coverage", HTMLInputElement);
const minCellCount = getElement("min-cell-count", HTMLInputElement);
const holdersOnly = getElement("holders-only", HTMLInputElement);
const answerFile = getElement("answer-file", HTMLInputElement);
const activity = getElement("activity", HTMLElement);
const statementList = getElement("statements", HTMLElement);
const login = getElement("login", HTMLDialogElement);

/** @type {Settings | undefined} The proxy's defaults, once the token has been accepted. */
let defaultSettings;
/** Cancels the request in progress. */
let controller = new AbortController();

async function connectToProxy() {
  // The fragment is never sent in a request. Removing it keeps it out of copied links.
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    storeToken(token);
    history.replaceState(null, "", location.pathname);
  }
  const network = await fetchNetwork();
  login.close();
  const { origin, owner_count, row_count, settings } = network;
  const facts = [origin, formatCount(owner_count, "owner"), `${formatCompact(row_count)} records`];
  getElement("network", HTMLElement).textContent = facts.join(" · ");
  showAttributes(network);
  if (!defaultSettings) {
    minCoverage.value = `${Number((settings.min_coverage * 100).toPrecision(12))}`;
    minCellCount.value = `${settings.min_cell_count ?? ""}`;
  }
  defaultSettings = settings;
}

async function submitQuery() {
  if (!defaultSettings) return connectToProxy();
  const settings = {
    ...defaultSettings,
    min_coverage: Number((minCoverage.valueAsNumber / 100).toPrecision(12)),
    min_cell_count: minCellCount.valueAsNumber || null,
    holders_only: holdersOnly.checked,
  };
  await runQuery({ sql: getSql(), settings });
}

/** @param {Query} query */
async function runQuery(query) {
  const outcome = await runRequest("Asking the owners", (signal) =>
    sendQuery(query, signal, ({ message, fraction }) => showProgress(message, fraction)),
  );
  if (query.sql === getSql()) markError(outcome.error?.span ?? null);
  showOutcome(outcome, query);
  return outcome;
}

async function verifyChosenFile() {
  const file = answerFile.files?.[0];
  answerFile.value = "";
  if (!file) return;
  const sendFile = (/** @type {AbortSignal} */ signal) =>
    verifyFile(file, minCellCount.valueAsNumber || null, signal);
  showOutcome(await runRequest(`Verifying ${file.name}`, sendFile), null);
}

/**
 * Cancels any earlier request, and shows progress until `send` has an outcome.
 * @param {string} message
 * @param {(signal: AbortSignal) => Promise<Outcome>} send
 */
async function runRequest(message, send) {
  controller.abort();
  controller = new AbortController();
  const { signal } = controller;
  statementList.replaceChildren();
  showError(null);
  showProgress(message, null);
  try {
    return await send(signal);
  } finally {
    if (signal === controller.signal) activity.hidden = true;
  }
}

/**
 * @param {string} message
 * @param {number | null} fraction
 */
function showProgress(message, fraction) {
  const bar = getElement("progress", HTMLProgressElement);
  if (fraction === null) bar.removeAttribute("value");
  else bar.value = fraction;
  getElement("progress-message", HTMLElement).textContent = message;
  activity.hidden = false;
}

/** @param {Failure | null} failure */
function showError(failure) {
  getElement("error", HTMLElement).replaceChildren(...(failure ? [createErrorCard(failure)] : []));
}

/**
 * @param {Outcome} outcome
 * @param {Query | null} query Null if the outcome is that of a saved answer.
 */
function showOutcome(outcome, query) {
  const cards = outcome.statements.map((statement, index) => {
    const showsSql = query === null || outcome.statements.length > 1;
    if (!statement.table)
      return createStatementCard(statement, { status: "Refused", showsSql, actions: [] });
    const actions = [
      createButton(
        "Download CSV",
        reportErrors(() => downloadCsv(outcome, index)),
      ),
    ];
    if (query) {
      actions.push(
        createButton(
          "Save answer",
          reportErrors(() => saveAnswer(outcome, query)),
          { title: SAVE_ADVICE },
        ),
      );
    }
    return createStatementCard(statement, {
      status: outcome.error ? "Discredited" : "Verified",
      showsSql,
      actions,
    });
  });
  statementList.replaceChildren(...cards);
  showError(outcome.error);
}

/**
 * @param {Outcome} outcome
 * @param {number} statementIndex
 */
async function downloadCsv(outcome, statementIndex) {
  const suffix = outcome.statements.length > 1 ? `-${statementIndex + 1}` : "";
  downloadFile(
    await fetchAnswerFile(outcome, `csv/${statementIndex}`),
    `${nameFile(outcome)}${suffix}.csv`,
  );
}

/**
 * A saved answer from an on-demand view must be cross-checked. If this one was not, the query runs
 * again, and the page shows the answer that is saved.
 * @param {Outcome} outcome
 * @param {Query} query
 */
async function saveAnswer(outcome, { sql, settings }) {
  const isChecked = outcome.statements.every(({ basis }) => basis !== "on_demand");
  const checked = isChecked
    ? outcome
    : await runQuery({ sql, settings: { ...settings, cross_check: true } });
  if (checked.answer_id)
    downloadFile(await fetchAnswerFile(checked, "saved"), `${nameFile(checked)}.vfq`);
}

/** @param {Outcome} outcome */
function nameFile({ statements }) {
  return `answer-${statements[0].checkpoint.size}`;
}

/**
 * Returns an event handler that runs `action` and shows any error.
 * @param {() => Promise<unknown>} action
 */
function reportErrors(action) {
  return async (/** @type {Event | undefined} */ event = undefined) => {
    event?.preventDefault();
    try {
      await action();
    } catch (error) {
      if (error instanceof TokenError) {
        getElement("login-error", HTMLElement).textContent = login.open
          ? "The token is wrong."
          : "";
        login.showModal();
      } else if (error instanceof Error && error.name !== "AbortError") {
        login.close();
        showError({ kind: "other", message: error.message, span: null });
      }
    }
  };
}

function submitToken() {
  storeToken(getElement("token", HTMLInputElement).value);
  return connectToProxy();
}

initializeEditor();
getElement("query", HTMLFormElement).addEventListener("submit", reportErrors(submitQuery));
getElement("login-form", HTMLFormElement).addEventListener("submit", reportErrors(submitToken));
getElement("cancel", HTMLButtonElement).addEventListener("click", () => controller.abort());
getElement("verify", HTMLButtonElement).addEventListener("click", () => answerFile.click());
answerFile.addEventListener("change", reportErrors(verifyChosenFile));
window.addEventListener("hashchange", reportErrors(connectToProxy));
await reportErrors(connectToProxy)();
