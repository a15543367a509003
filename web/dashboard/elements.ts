/** A string always becomes a text node, never markup. */
export type Content = Node | string;

export function createElement(tag: string, children: Content[], className = ""): HTMLElement {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createBadge(text: string, severity: "good" | "warning" | "critical"): HTMLElement {
  return createElement("span", [text], `badge ${severity}`);
}

export function createTable(headings: string[], rows: Content[][]): HTMLElement {
  const createRow = (tag: string, cells: Content[]): HTMLElement =>
    createElement(
      "tr",
      cells.map((cell) => createElement(tag, [cell])),
    );
  return createElement("table", [
    createRow("th", headings),
    ...rows.map((row) => createRow("td", row)),
  ]);
}

export function getElement(selector: string): HTMLElement {
  const element = document.querySelector<HTMLElement>(selector);
  if (!element) throw new Error(`the page has no element ${selector}`);
  return element;
}

/** Makes target equal to source by replacing only what differs, which keeps layout work small. */
export function patchChildren(target: Node, source: Node): void {
  const newChildren = [...source.childNodes];
  for (const surplus of [...target.childNodes].slice(newChildren.length)) surplus.remove();
  for (const [index, newChild] of newChildren.entries()) {
    const oldChild = target.childNodes[index];
    if (!oldChild) target.appendChild(newChild);
    else if (oldChild.isEqualNode(newChild)) continue;
    else if (oldChild.cloneNode().isEqualNode(newChild.cloneNode()))
      patchChildren(oldChild, newChild);
    else oldChild.replaceWith(newChild);
  }
}
