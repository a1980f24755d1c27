// The toolbar's settings. They survive a reload, and the mask also applies to new tabs.

import { createElement, getElement } from "./dom.js";

/** @import { Network, Settings } from "./api.js" */

const SETTINGS_KEY = "vfq.settings";
const MASK_KEY = "vfq.min_cell_count";

const minCoverage = getElement("min-coverage", HTMLInputElement);
const minCellCount = getElement("min-cell-count", HTMLInputElement);
const holdersOnly = getElement("holders-only", HTMLInputElement);
const crossCheck = getElement("cross-check", HTMLInputElement);
const timeout = getElement("timeout", HTMLInputElement);
const pin = getElement("pin", HTMLSelectElement);

/** @type {Settings | undefined} The proxy's defaults, once the token has been accepted. */
let defaults;
/** @type {number | null} The last valid mask, so that a typing error does not unmask cells. */
let mask = Number(localStorage.getItem(MASK_KEY)) || null;

/**
 * @param {Settings} proxyDefaults
 * @param {() => void} onMaskChange
 */
export function initializeSettings(proxyDefaults, onMaskChange) {
  if (defaults) return;
  defaults = proxyDefaults;
  /** @type {Settings} */
  const initial = { ...defaults, ...JSON.parse(sessionStorage.getItem(SETTINGS_KEY) ?? "{}") };
  // Loading the page never weakens a mask: neither the tab's, the browser's nor the proxy's.
  mask = Math.max(initial.min_cell_count ?? 0, mask ?? 0, defaults.min_cell_count ?? 0) || null;
  minCoverage.value = `${Number((initial.min_coverage * 100).toPrecision(12))}`;
  minCellCount.value = `${mask ?? ""}`;
  holdersOnly.checked = initial.holders_only;
  crossCheck.checked = initial.cross_check === true;
  timeout.value = `${initial.timeout}`;
  storeSetting("min_cell_count");

  /** @type {[HTMLInputElement | HTMLSelectElement, keyof Settings][]} */
  const inputs = [
    [pin, "pin"],
    [minCoverage, "min_coverage"],
    [holdersOnly, "holders_only"],
    [crossCheck, "cross_check"],
    [timeout, "timeout"],
  ];
  for (const [input, name] of inputs) {
    input.addEventListener("input", () => input.validity.valid && storeSetting(name));
  }
  // The wheel changes the value of a focused number input.
  for (const input of [minCoverage, minCellCount, timeout]) {
    input.addEventListener("wheel", () => input.blur());
  }
  const updateMask = (/** @type {boolean} */ isFinal) => {
    const count = Math.min(Math.ceil(minCellCount.valueAsNumber) || 0, Number(minCellCount.max));
    // An invalid or incomplete value, such as the 2 of 20, can raise the mask but never lower it.
    const updated =
      (minCellCount.reportValidity() && isFinal ? count : Math.max(count, mask ?? 0)) || null;
    if (updated === mask) return;
    mask = updated;
    localStorage.setItem(MASK_KEY, `${mask ?? 0}`);
    storeSetting("min_cell_count");
    onMaskChange();
  };
  minCellCount.addEventListener("input", () => updateMask(false));
  minCellCount.addEventListener("change", () => updateMask(true));
}

/**
 * Offers `pins`. A selected pin stays selected after its removal, so that no query becomes a
 * current one unnoticed.
 * @param {Network["pins"]} pins
 */
export function showPins(pins) {
  const selected = JSON.parse(sessionStorage.getItem(SETTINGS_KEY) ?? "{}").pin ?? "";
  const labels = new Map([["", "current"]]);
  if (selected) labels.set(selected, `pin ${selected} (removed)`);
  for (const { name, created_at } of pins) labels.set(name, `pin ${name} (${created_at})`);
  pin.replaceChildren(
    ...[...labels].map(([value, text]) => createElement("option", { value }, text)),
  );
  pin.value = selected;
  getElement("pin-label", HTMLLabelElement).hidden = labels.size === 1;
}

/**
 * Selects the pin `name`, even if it was removed, or the current rows.
 * @param {string | null} name
 */
export function selectPin(name) {
  if (name && ![...pin.options].some((option) => option.value === name)) {
    pin.append(createElement("option", { value: name }, `pin ${name} (removed)`));
    getElement("pin-label", HTMLLabelElement).hidden = false;
  }
  pin.value = name ?? "";
  pin.dispatchEvent(new Event("input", { bubbles: true }));
}

/** @returns {Settings} */
export function getSettings() {
  if (!defaults) throw new Error("The page is not connected to the proxy. Reload it.");
  return {
    ...defaults,
    min_coverage: Number((minCoverage.valueAsNumber / 100).toPrecision(12)),
    min_cell_count: mask,
    holders_only: holdersOnly.checked,
    cross_check: crossCheck.checked || (defaults.cross_check === false ? false : null),
    timeout: timeout.validity.valid ? timeout.valueAsNumber : defaults.timeout,
    pin: pin.value || null,
  };
}

export function hasSettings() {
  return defaults !== undefined;
}

export function getMinCellCount() {
  return mask;
}

/** @param {keyof Settings} name */
function storeSetting(name) {
  const stored = JSON.parse(sessionStorage.getItem(SETTINGS_KEY) ?? "{}");
  sessionStorage.setItem(SETTINGS_KEY, JSON.stringify({ ...stored, [name]: getSettings()[name] }));
}
