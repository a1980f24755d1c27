// The queries that this browser has run, newest first. Only their text and pin are stored, never a result.

import { createButton, createElement, getElement } from "./dom.js";
import { replaceSql } from "./editor.js";
import { selectPin } from "./settings.js";

/** @typedef {{sql: string, pin?: string | null, timestamp_ms: number}} Entry */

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

/**
 * @param {string} sql
 * @param {string | null} pin
 */
export function recordQuery(sql, pin) {
  const others = readEntries().filter((entry) => entry.sql !== sql || (entry.pin ?? null) !== pin);
  const entries = [{ sql, pin, timestamp_ms: Date.now() }, ...others].slice(0, MAX_ENTRIES);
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
  const items = readEntries().map(({ sql, pin, timestamp_ms }) => {
    const excerpt = sql.slice(0, 500);
    const restoreQuery = () => {
      replaceSql(sql);
      // An entry of an earlier release does not say whether it had a pin.
      if (pin !== undefined) selectPin(pin);
    };
    const button = createButton("", restoreQuery, { title: excerpt });
    button.append(createElement("span", {}, excerpt));
    const time = createElement("p", { class: "muted" }, TIME_FORMAT.format(timestamp_ms));
    if (pin) time.append(` · pin ${pin}`);
    return createElement("li", {}, button, time);
  });
  getElement("history", HTMLUListElement).replaceChildren(...items);
  clearButton.hidden = items.length === 0;
}
