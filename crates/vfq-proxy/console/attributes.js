// The attribute browser. A click inserts an attribute's name into the editor.

import { createButton, createElement, getElement } from "./dom.js";
import { insertName } from "./editor.js";
import { formatCount, formatExact } from "./format.js";

/** @import { Attribute, Network } from "./api.js" */

const list = getElement("attributes", HTMLUListElement);
const filter = getElement("attribute-filter", HTMLInputElement);
filter.addEventListener("input", applyFilter);

/** @param {Network} network */
export function showAttributes({ attributes, owner_count }) {
  list.replaceChildren(...attributes.map((attribute) => createItem(attribute, owner_count)));
  applyFilter();
}

/**
 * @param {Attribute} attribute
 * @param {number} networkOwnerCount
 */
function createItem({ name, type, unit, owner_count }, networkOwnerCount) {
  const description = unit ? `${type}, in ${unit}` : type;
  const item = createElement(
    "li",
    {},
    createButton(name, () => insertName(name), { title: "Insert into the editor" }),
    createElement("p", { class: "muted", title: description }, description),
  );
  if (owner_count < networkOwnerCount) {
    const share = `${formatExact(owner_count)} of ${formatCount(networkOwnerCount, "owner")}`;
    item.append(createElement("p", { class: "partial" }, `held by ${share}`));
  }
  return item;
}

function applyFilter() {
  const searchText = filter.value.trim().toLowerCase();
  for (const item of list.querySelectorAll("li")) {
    item.hidden = !item.textContent.toLowerCase().includes(searchText);
  }
}
