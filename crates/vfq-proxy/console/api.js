// Calls the proxy. The types mirror src/console/event.rs.

import { getMinCellCount } from "./settings.js";

/**
 * @typedef {object} Settings
 * @property {number} min_coverage
 * @property {boolean} holders_only
 * @property {boolean | null} cross_check
 * @property {number | null} max_unproved_share
 * @property {number | null} min_cell_count
 * @property {number} timeout
 * @property {string | null} pin
 */

/** @typedef {{sql: string, settings: Settings}} Query */
/** @typedef {{svg: string, tooltips: string[]}} Chart */
/** @typedef {{name: string, type: string, unit: string, owner_count: number}} Attribute */

/**
 * @typedef {object} Network
 * @property {string} origin
 * @property {number} owner_count
 * @property {number} row_count
 * @property {Attribute[]} attributes
 * @property {boolean} has_patient_key
 * @property {{name: string, created_at: string}[]} pins
 * @property {Settings} settings
 */

/** @typedef {string | null | {masked: true}} Cell */
/** @typedef {"integer" | "decimal" | "float" | "text" | "date" | "boolean"} ColumnType */
/** @typedef {{name: string, type: ColumnType, is_key: boolean, is_measure?: boolean}} Column */
/** @typedef {{columns: Column[], rows: Cell[][], row_count: number, claimed_rows?: number[]}} Table */

/**
 * @typedef {object} ExcludedOwner
 * @property {number} owner_id
 * @property {string} kind
 * @property {string} region
 * @property {string} reason
 * @property {boolean} reason_verified
 * @property {number} row_count
 */

/**
 * @typedef {object} Statement
 * @property {string} sql
 * @property {string} digest Identifies `sql` in the names of files and in charts.
 * @property {{label: string, severity: "success" | "warning" | "danger"}} status
 * @property {{size: number, root: string, timestamp_ms: number}} checkpoint
 * @property {{name: string, size: number} | null} pin
 * @property {{owners: number, rows: number}} coverage
 * @property {number} min_coverage
 * @property {number} included_count
 * @property {number} owner_count
 * @property {ExcludedOwner[]} excluded
 * @property {[label: string, text: string][]} summary
 * @property {string[]} warnings
 * @property {number} latency_ms
 * @property {Table | null} table
 * @property {Table | null} committed_table The Committed result, if certification has changed it.
 */

/**
 * @typedef {object} Failure
 * @property {"usage" | "refused" | "verification" | "unavailable" | "other"} kind
 * @property {string} title
 * @property {string} message
 * @property {string | null} [advice]
 * @property {string | null} [detail]
 * @property {{start: number, end: number} | null} [span]
 */

/** @typedef {{event: "progress", message: string, fraction: number | null}} Progress */
/** @typedef {(progress: Omit<Progress, "event">) => void} ProgressHandler */

/**
 * @typedef {object} Outcome
 * @property {"outcome"} event
 * @property {string | null} answer_id
 * @property {number | null} min_cell_count
 * @property {string | null} note
 * @property {boolean} can_finalize
 * @property {Statement[]} statements
 * @property {Failure | null} error
 */

const TOKEN_KEY = "vfq.token";
const UNREACHABLE_MESSAGE = "The proxy does not reply. Start vfq proxy again, then retry.";

export class TokenError extends Error {}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, encodeURIComponent(token.trim()));
}

/** @returns {Promise<Network>} */
export async function fetchNetwork() {
  return (await sendRequest("network")).json();
}

/**
 * @param {Query} query
 * @param {AbortSignal} signal
 * @param {ProgressHandler} onProgress
 */
export function sendQuery(query, signal, onProgress) {
  return runOperation("query", query, signal, onProgress);
}

/**
 * Waits until an answer is Certified. The outcome is a new answer.
 * @param {Outcome} outcome
 * @param {Settings} settings
 * @param {AbortSignal} signal
 * @param {ProgressHandler} onProgress
 */
export function finalizeAnswer(outcome, settings, signal, onProgress) {
  return runOperation(`answers/${outcome.answer_id}/certified`, settings, signal, onProgress);
}

/**
 * Asks the proxy to prepare the part `saved` of an answer.
 * @param {Outcome} outcome
 * @param {Settings} settings
 * @param {AbortSignal} signal
 * @param {ProgressHandler} onProgress
 */
export function prepareAnswerFile(outcome, settings, signal, onProgress) {
  return runOperation(`answers/${outcome.answer_id}/saved`, settings, signal, onProgress);
}

/**
 * @param {File} file
 * @param {AbortSignal} signal
 * @returns {Promise<Outcome>}
 */
export async function verifyFile(file, signal) {
  return (await sendRequest(appendMask("verify"), { method: "POST", body: file, signal })).json();
}

/**
 * Fetches a part of an answer that the proxy keeps, with the current mask.
 * @param {Outcome} outcome
 * @param {"outcome" | "saved" | `csv/${number}` | `chart/${number}/${number}`} part
 */
export function fetchAnswerPart(outcome, part) {
  return sendRequest(appendMask(`answers/${outcome.answer_id}/${part}`));
}

/** @param {string} route */
function appendMask(route) {
  const count = getMinCellCount();
  return count ? `${route}?min_cell_count=${count}` : route;
}

/**
 * @param {string} route
 * @param {object} request
 * @param {AbortSignal} signal
 * @param {ProgressHandler} onProgress
 * @returns {Promise<Outcome>}
 */
async function runOperation(route, request, signal, onProgress) {
  const body = JSON.stringify(request);
  for await (const line of readLines(await sendRequest(route, { method: "POST", body, signal }))) {
    /** @type {Progress | Outcome} */
    const event = JSON.parse(line);
    if (event.event === "outcome") return event;
    onProgress(event);
  }
  throw new Error(UNREACHABLE_MESSAGE);
}

/**
 * A browser reports every network failure as a `TypeError`.
 * @param {unknown} error
 * @returns {never}
 */
function translateNetworkError(error) {
  throw error instanceof TypeError ? new Error(UNREACHABLE_MESSAGE) : error;
}

/**
 * @param {string} route
 * @param {RequestInit} options
 */
async function sendRequest(route, options = {}) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY) ?? ""}` };
  const response = await fetch(`api/${route}`, { ...options, headers }).catch(
    translateNetworkError,
  );
  if (response.status === 401) throw new TokenError(await response.text());
  if (!response.ok) throw new Error(await response.text());
  return response;
}

/** @param {Response} response */
async function* readLines(response) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  while (reader) {
    const { done, value } = await reader.read().catch(translateNetworkError);
    if (done) return;
    const lines = (partialLine + value).split("\n");
    partialLine = lines.pop() ?? "";
    yield* lines;
  }
}
