// Builds DOM nodes. Strings become text nodes, so users' text is never parsed as markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const child of children.flat()) element.append(child);
  return element;
}

export function createHtml(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createHtml("tr", {}, cells.map((cell) => createHtml(tag, {}, cell)));
  return createHtml("table", {}, createRow("th", headings), rows.map((row) => createRow("td", row)));
}

/** Replaces an element's content only if it differs, which keeps the user's text selection. */
export function setContent(id, ...children) {
  const element = document.getElementById(id);
  const replacement = fillElement(element.cloneNode(), {}, children);
  if (!replacement.isEqualNode(element)) element.replaceChildren(...replacement.childNodes);
}
