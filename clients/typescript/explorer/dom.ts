export type Child = Node | string | false | undefined | Child[];
type Attributes = Record<string, string | number | boolean>;

const SVG_TAGS = new Set(["svg", "path"]);

/** Builds an element from a selector such as "td.number". Strings become text nodes, never markup. */
export function createElement(selector: string, attributes: Attributes, ...children: Child[]): Element {
  const [tag = "", ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  if (classes.length > 0) element.setAttribute("class", classes.join(" "));
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  appendChild(element, children);
  return element;
}

function appendChild(element: Element, child: Child): void {
  if (Array.isArray(child)) for (const nested of child) appendChild(element, nested);
  else if (child) element.append(child);
}

export function getElement(id: string): HTMLElement {
  return document.getElementById(id) as HTMLElement;
}

/** Changes only what differs, so that focus, tooltips and selected text survive a refresh. */
export function setContent(id: string, ...children: Child[]): void {
  patchChildren(getElement(id), createElement("div", {}, children));
}

function patchChildren(target: Element, source: Element): void {
  const [current, expected] = [[...target.childNodes], [...source.childNodes]];
  for (const surplus of current.slice(expected.length)) surplus.remove();
  for (const [index, next] of expected.entries()) {
    const previous = current[index];
    if (!previous) target.append(next);
    else if (!previous.isEqualNode(next)) patchNode(previous, next);
  }
}

function patchNode(previous: ChildNode, next: ChildNode): void {
  if (!(previous instanceof Element && next instanceof Element && previous.tagName === next.tagName)) {
    previous.replaceWith(next);
    return;
  }
  for (const name of previous.getAttributeNames()) if (!next.hasAttribute(name)) previous.removeAttribute(name);
  for (const { name, value } of next.attributes)
    if (previous.getAttribute(name) !== value) previous.setAttribute(name, value);
  patchChildren(previous, next);
}

export function renderFields(fields: Record<string, Child>): Element {
  const present = Object.entries(fields).filter(([, value]) => value);
  return createElement(
    "dl",
    {},
    present.map(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]),
  );
}
