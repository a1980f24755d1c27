// The queries that this browser has run, newest first. Only their text is stored, never a result.

import { createButton, createElement, getElement } from "./dom.js";
import { replaceSql } from "./editor.js";

/** @typedef {{sql: string, timestamp_ms: number}} Entry */

const HISTORY_KEY = "vfq.history.v1";
const MAX_ENTRIES = 50;
/** Leaves half of a browser's usual storage quota free. */
const MAX_STORED_CHARACTERS = 2_500_000;
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

const clearButton = getElement("clear-history", HTMLButtonElement);

export function initializeHistory() {
  clearButton.addEventListener("click", () => storeEntries([]));
  window.addEventListener("storage", showHistory);
  showHistory();
}

/** @param {string} sql */
export function recordQuery(sql) {
  const others = readEntries().filter((entry) => entry.sql !== sql);
  const entries = [{ sql, timestamp_ms: Date.now() }, ...others].slice(0, MAX_ENTRIES);
  while (JSON.stringify(entries).length > MAX_STORED_CHARACTERS) entries.pop();
  if (entries.length > 0) storeEntries(entries);
}

/** @returns {Entry[]} */
function readEntries() {
  return JSON.parse(localStorage.getItem(HISTORY_KEY) ?? "[]");
}

/** @param {Entry[]} entries */
function storeEntries(entries) {
  localStorage.setItem(HISTORY_KEY, JSON.stringify(entries));
  showHistory();
}

function showHistory() {
  const items = readEntries().map(({ sql, timestamp_ms }) => {
    const excerpt = sql.slice(0, 500);
    const button = createButton("", () => replaceSql(sql), { title: excerpt });
    button.append(createElement("span", {}, excerpt));
    const time = createElement("p", { class: "muted" }, TIME_FORMAT.format(timestamp_ms));
    return createElement("li", {}, button, time);
  });
  getElement("history", HTMLUListElement).replaceChildren(...items);
  clearButton.hidden = items.length === 0;
}
