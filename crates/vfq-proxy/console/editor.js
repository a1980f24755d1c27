// The SQL editor: a transparent text area over a highlighted copy of its text.

import { createButton, createElement, getElement } from "./dom.js";

const SQL_KEY = "vfq.sql";
const INITIAL_SQL = `SELECT FLOOR(age / 10) * 10 AS decade, sex, COUNT(*) AS n
FROM records
WHERE diagnosis_code LIKE 'E11%'  -- type 2 diabetes
GROUP BY decade, sex`;

const KEYWORDS =
  "all and any as asc between by case date desc else end escape false filter first from group " +
  "having in interval is last like limit not null nulls offset or order select then true when where";
const TOKEN_PATTERN = new RegExp(
  [
    String.raw`(?<comment>--.*|/\*[^]*?(?:\*/|$))`,
    "(?<string>'[^']*'?)",
    String.raw`(?<number>\b\d+(?:\.\d+)?\b)`,
    String.raw`(?<keyword>\b(?:${KEYWORDS.replaceAll(" ", "|")})\b)`,
    String.raw`(?<function>\b(?:avg|count|date_trunc|extract|floor|left|max|median|min|quantile_disc|sum)\b)`,
  ].join("|"),
  "gi",
);

/** The characters shown on each side of an error's position. */
const EXCERPT_LENGTH = 40;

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

/**
 * Inserts `name` at the cursor, with a space on each side where it would join another token.
 * @param {string} name
 */
export function insertName(name) {
  const prefix = /[^\s(.]/.test(input.value.charAt(input.selectionStart - 1)) ? " " : "";
  const suffix = /[^\s),;]/.test(input.value.charAt(input.selectionEnd)) ? " " : "";
  replaceSelection(prefix + name + suffix);
}

/** @param {string} sql */
export function replaceSql(sql) {
  input.select();
  replaceSelection(sql);
}

/**
 * Underlines `span`, or nothing, and moves the cursor there. An empty span stands for the token
 * that starts there. Returns the elements that describe the position in an error message.
 * @param {{start: number, end: number} | null} span
 */
export function markError(span) {
  // Without the last space, a final empty line would have no height.
  const text = `${input.value} `;
  if (span === null) {
    highlighting.replaceChildren(highlightSyntax(text));
    return [];
  }
  const { start } = span;
  const token = text.slice(start).match(/^(?:'[^'\n]*'|\w+|.)/su)?.[0] ?? "";
  const end = span.end > start ? span.end : start + token.length;
  const [before, marked, after] = [text.slice(0, start), text.slice(start, end), text.slice(end)];
  const mark = createElement("mark", {}, marked);
  highlighting.replaceChildren(highlightSyntax(before), mark, highlightSyntax(after));
  const revealError = () => {
    input.setSelectionRange(start, start);
    input.focus({ preventScroll: true });
    mark.scrollIntoView({ block: "center" });
  };
  revealError();

  const lines = before.split("\n");
  const linePrefix = lines[lines.length - 1];
  const position = `Line ${lines.length}, column ${[...linePrefix].length + 1}`;
  const excerpt = createElement(
    "code",
    {},
    linePrefix.slice(-EXCERPT_LENGTH),
    createElement("u", {}, marked.slice(0, EXCERPT_LENGTH)),
    marked.length > EXCERPT_LENGTH ? "…" : after.slice(0, EXCERPT_LENGTH).split("\n")[0],
  );
  return [createElement("p", { class: "position" }, createButton(position, revealError), excerpt)];
}

/** @param {string} text */
function replaceSelection(text) {
  input.focus();
  // The command is deprecated, but no other edit enters a text area's undo history.
  document.execCommand("insertText", false, text);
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
