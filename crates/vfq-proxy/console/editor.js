// The SQL editor: a transparent text area over a highlighted copy of its text.

import { createElement, getElement } from "./dom.js";

const SQL_KEY = "vfq.sql";
const INITIAL_SQL = `SELECT FLOOR(age / 10) * 10 AS decade, sex, COUNT(*) AS n
FROM records
WHERE diagnosis_code LIKE 'E11%'  -- type 2 diabetes
GROUP BY decade, sex`;

const KEYWORDS =
  "all and any as asc between by date desc escape false first from group having in is last like " +
  "limit not null nulls offset or order select true where";
const TOKEN_PATTERN = new RegExp(
  [
    String.raw`(?<comment>--.*|/\*[^]*?(?:\*/|$))`,
    "(?<string>'[^']*'?)",
    String.raw`(?<number>\b\d+(?:\.\d+)?\b)`,
    String.raw`(?<keyword>\b(?:${KEYWORDS.replaceAll(" ", "|")})\b)`,
    String.raw`(?<function>\b(?:avg|count|date_trunc|floor|left|sum)\b)`,
  ].join("|"),
  "gi",
);

const input = getElement("sql", HTMLTextAreaElement);
const highlighting = getElement("highlighting", HTMLPreElement);

export function initializeEditor() {
  input.value = sessionStorage.getItem(SQL_KEY) ?? INITIAL_SQL;
  input.addEventListener("input", handleEdit);
  input.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) input.form?.requestSubmit();
  });
  markError(null);
}

export function getSql() {
  return input.value;
}

/** @param {string} text */
export function insertText(text) {
  input.setRangeText(text, input.selectionStart, input.selectionEnd, "end");
  input.focus();
  handleEdit();
}

/**
 * Underlines `span`, or nothing. An empty span stands for the word that starts there.
 * @param {{start: number, end: number} | null} span
 */
export function markError(span) {
  // Without the last space, a final empty line would have no height.
  const text = `${input.value} `;
  if (span === null) return highlighting.replaceChildren(highlightSyntax(text));
  const end = Math.max(span.end, span.start + 1 + text.slice(span.start + 1).search(/\W/));
  highlighting.replaceChildren(
    highlightSyntax(text.slice(0, span.start)),
    createElement("mark", {}, text.slice(span.start, end)),
    highlightSyntax(text.slice(end)),
  );
}

function handleEdit() {
  sessionStorage.setItem(SQL_KEY, input.value);
  markError(null);
}

/** @param {string} text */
function highlightSyntax(text) {
  const fragment = document.createDocumentFragment();
  let end = 0;
  for (const match of text.matchAll(TOKEN_PATTERN)) {
    const [kind] = Object.entries(match.groups ?? {}).find(([, token]) => token) ?? [""];
    fragment.append(text.slice(end, match.index), createElement("span", { class: kind }, match[0]));
    end = match.index + match[0].length;
  }
  fragment.append(text.slice(end));
  return fragment;
}
