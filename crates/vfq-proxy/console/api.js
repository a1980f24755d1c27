// Calls the proxy. The types mirror src/console/event.rs.

/**
 * @typedef {object} Settings
 * @property {number} min_coverage
 * @property {boolean} holders_only
 * @property {boolean} standing_only
 * @property {boolean | null} cross_check
 * @property {number | null} min_cell_count
 * @property {number} timeout
 */

/** @typedef {{name: string, type: string, unit: string, owner_count: number}} Attribute */

/**
 * @typedef {object} Network
 * @property {string} origin
 * @property {number} owner_count
 * @property {number} row_count
 * @property {Attribute[]} attributes
 * @property {Settings} settings
 */

/** @typedef {string | null | {masked: true}} Cell */
/** @typedef {"integer" | "decimal" | "float" | "text" | "date" | "boolean"} ColumnType */
/** @typedef {{name: string, type: ColumnType, is_key: boolean}} Column */
/** @typedef {{columns: Column[], rows: Cell[][], row_count: number}} Table */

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
 * @property {string} basis
 * @property {{size: number, root: string, timestamp_ms: number}} checkpoint
 * @property {{owners: number, rows: number}} coverage
 * @property {number} min_coverage
 * @property {number} included_count
 * @property {number} owner_count
 * @property {ExcludedOwner[]} excluded
 * @property {[label: string, text: string][]} summary
 * @property {number} latency_ms
 * @property {Table | null} table
 */

/**
 * @typedef {object} Failure
 * @property {"usage" | "refused" | "verification" | "unavailable" | "other"} kind
 * @property {string} message
 * @property {{start: number, end: number} | null} span
 */

/** @typedef {{event: "progress", message: string, fraction: number | null}} Progress */

/**
 * @typedef {object} Outcome
 * @property {"outcome"} event
 * @property {string | null} answer_id
 * @property {Statement[]} statements
 * @property {Failure | null} error
 */

const TOKEN_KEY = "vfq.token";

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
 * @param {{sql: string, settings: Settings}} query
 * @param {AbortSignal} signal
 * @param {(progress: Progress) => void} onProgress
 * @returns {Promise<Outcome>}
 */
export async function sendQuery(query, signal, onProgress) {
  const response = await sendRequest("query", {
    method: "POST",
    body: JSON.stringify(query),
    signal,
  });
  for await (const line of readLines(response)) {
    /** @type {Progress | Outcome} */
    const event = JSON.parse(line);
    if (event.event === "outcome") return event;
    onProgress(event);
  }
  throw new Error("the proxy closed the connection");
}

/**
 * @param {File} file
 * @param {number | null} minCellCount
 * @param {AbortSignal} signal
 * @returns {Promise<Outcome>}
 */
export async function verifyFile(file, minCellCount, signal) {
  const route = minCellCount ? `verify?min_cell_count=${minCellCount}` : "verify";
  return (await sendRequest(route, { method: "POST", body: file, signal })).json();
}

/**
 * @param {Outcome} outcome
 * @param {"saved" | `csv/${number}`} part
 */
export async function fetchAnswerFile(outcome, part) {
  return (await sendRequest(`answers/${outcome.answer_id}/${part}`)).blob();
}

/**
 * @param {string} route
 * @param {RequestInit} options
 */
async function sendRequest(route, options = {}) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY) ?? ""}` };
  const response = await fetch(`api/${route}`, { ...options, headers }).catch((error) => {
    throw error instanceof TypeError ? new Error("vfq proxy cannot be reached") : error;
  });
  if (response.status === 401) throw new TokenError(await response.text());
  if (!response.ok) throw new Error(await response.text());
  return response;
}

/** @param {Response} response */
async function* readLines(response) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  while (reader) {
    const { done, value } = await reader.read();
    if (done) return;
    const lines = (partialLine + value).split("\n");
    partialLine = lines.pop() ?? "";
    yield* lines;
  }
}
