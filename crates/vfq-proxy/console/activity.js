// Shows the progress of the one request that can be running, and any failure.

import { TokenError } from "./api.js";
import { createElement, getElement } from "./dom.js";

/** @import { Failure, Outcome, ProgressHandler } from "./api.js" */

const activity = getElement("activity", HTMLElement);
const login = getElement("login", HTMLDialogElement);

let controller = new AbortController();

export function cancelRequest() {
  controller.abort();
}

/**
 * Cancels any earlier request, and shows progress until `send` has an outcome.
 * @param {string} message
 * @param {(signal: AbortSignal, onProgress: ProgressHandler) => Promise<Outcome>} send
 */
export async function runRequest(message, send) {
  cancelRequest();
  controller = new AbortController();
  const { signal } = controller;
  showError(null);
  showNote(null);
  showProgress({ message, fraction: null });
  try {
    return await send(signal, showProgress);
  } finally {
    if (signal === controller.signal) activity.hidden = true;
  }
}

/**
 * @param {Failure | null} failure
 * @param {Node[]} extras
 */
export function showError(failure, ...extras) {
  const container = getElement("error", HTMLElement);
  if (!failure) return container.replaceChildren();
  const { kind, title, message, advice, detail } = failure;
  const card = createElement(
    "div",
    { class: `card message ${kind === "refused" ? "warning" : "danger"}`, role: "alert" },
    createElement("strong", {}, title),
    createElement("p", {}, message),
    ...extras,
  );
  if (advice) card.append(createElement("p", {}, advice));
  if (detail) {
    const summary = createElement("summary", {}, "Technical details");
    card.append(createElement("details", {}, summary, detail));
  }
  container.replaceChildren(card);
  card.scrollIntoView({ block: "nearest" });
}

/** @param {string | null} text */
export function showNote(text) {
  const note = getElement("note", HTMLElement);
  note.textContent = text;
  note.hidden = !text;
}

/**
 * Returns an event handler that runs `action` and shows any error.
 * @param {() => Promise<unknown>} action
 */
export function reportErrors(action) {
  return async (/** @type {Event | undefined} */ event = undefined) => {
    event?.preventDefault();
    try {
      await action();
    } catch (error) {
      if (error instanceof TokenError) {
        const message = login.open ? "The token is wrong." : "";
        getElement("login-error", HTMLElement).textContent = message;
        login.showModal();
      } else if (error instanceof Error && error.name !== "AbortError") {
        login.close();
        showError({ kind: "other", title: "The request failed", message: error.message });
      }
    }
  };
}

/** @type {ProgressHandler} */
function showProgress({ message, fraction }) {
  const bar = getElement("progress", HTMLProgressElement);
  if (fraction === null) bar.removeAttribute("value");
  else bar.value = fraction;
  getElement("progress-message", HTMLElement).textContent = message;
  activity.hidden = false;
}
