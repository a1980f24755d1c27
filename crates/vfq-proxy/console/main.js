// Connects the page's controls to the proxy.

import { cancelRequest, reportErrors, runRequest, showError, showNote } from "./activity.js";
import { fetchNetwork, sendQuery, storeToken, verifyFile } from "./api.js";
import { showAttributes } from "./attributes.js";
import { getElement } from "./dom.js";
import { getSql, initializeEditor, markError } from "./editor.js";
import { formatCompact, formatCount } from "./format.js";
import { initializeHistory, recordQuery } from "./history.js";
import { clearOutcome, markOutdated, refreshOutcome, showOutcome } from "./outcome.js";
import { getSettings, hasSettings, initializeSettings, showPins } from "./settings.js";

const queryForm = getElement("query", HTMLFormElement);
const answerFile = getElement("answer-file", HTMLInputElement);

/** @type {HTMLButtonElement | null} */
let clickedButton = null;

async function connectToProxy() {
  // The fragment is never sent in a request. Removing it keeps it out of copied links.
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    storeToken(token);
    history.replaceState(null, "", location.pathname);
  }
  const network = await fetchNetwork();
  getElement("login", HTMLDialogElement).close();
  showNetwork(network);
  initializeSettings(network.settings, reportErrors(refreshOutcome));
}

/** @param {import("./api.js").Network} network */
function showNetwork(network) {
  const { origin, owner_count, row_count } = network;
  const facts = [origin, formatCount(owner_count, "owner"), `${formatCompact(row_count)} records`];
  getElement("network", HTMLElement).textContent = facts.join(" · ");
  getElement("mask-unit", HTMLElement).textContent = network.has_patient_key
    ? "patients"
    : "records";
  showAttributes(network);
  showPins(network.pins);
}

async function submitQuery() {
  if (!hasSettings()) return connectToProxy();
  const query = { sql: getSql(), settings: getSettings() };
  clearOutcome();
  markError(null);
  recordQuery(query.sql, query.settings.pin);
  const outcome = await runRequest("Asking the owners", (signal, onProgress) =>
    sendQuery(query, signal, onProgress),
  );
  const span = query.sql === getSql() ? outcome.error?.span : null;
  showError(outcome.error, ...markError(span ?? null));
  await showOutcome(outcome, query);
  // The query has updated the proxy's state.
  showNetwork(await fetchNetwork());
}

async function verifyChosenFile() {
  const file = answerFile.files?.[0];
  answerFile.value = "";
  if (!file) return;
  if (!hasSettings()) await connectToProxy();
  clearOutcome();
  const outcome = await runRequest(`Verifying ${file.name}`, (signal) => verifyFile(file, signal));
  showError(outcome.error);
  showNote(outcome.answer_id && `This is the saved answer ${file.name}. ${outcome.note ?? ""}`);
  await showOutcome(outcome, null);
}

/**
 * The first click of a double click can move another button under the pointer.
 * @param {MouseEvent} event
 */
function ignoreMisdirectedClick(event) {
  const button = event.target instanceof Element ? event.target.closest("button") : null;
  if (event.detail < 2) {
    clickedButton = button;
  } else if (button && button !== clickedButton) {
    event.preventDefault();
    event.stopPropagation();
  }
}

function submitToken() {
  storeToken(getElement("token", HTMLInputElement).value);
  return connectToProxy();
}

initializeEditor();
initializeHistory();
queryForm.addEventListener("submit", reportErrors(submitQuery));
queryForm.addEventListener("input", markOutdated);
getElement("login-form", HTMLFormElement).addEventListener("submit", reportErrors(submitToken));
getElement("cancel", HTMLButtonElement).addEventListener("click", cancelRequest);
document.addEventListener("click", ignoreMisdirectedClick, { capture: true });
getElement("verify", HTMLButtonElement).addEventListener("click", () => answerFile.click());
answerFile.addEventListener("change", reportErrors(verifyChosenFile));
window.addEventListener("hashchange", reportErrors(connectToProxy));
await reportErrors(connectToProxy)();
