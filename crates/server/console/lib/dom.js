// Builds elements. Every string becomes a text node, so nothing from the cluster is ever parsed as markup.

const present = (children) => children.flat(Infinity).filter((child) => child != null && child !== false);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (name.startsWith("on")) element[name] = value;
    else if (name === "style") Object.assign(element.style, value);
    else if (value != null && value !== false) element.setAttribute(name, value);
  }
  element.append(...present(children));
  return element;
}

export const h = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Makes these the children of `parent`, touching only what differs, so that focus and selected text survive. */
export function patch(parent, ...children) {
  const wanted = present(children).map((child) => (child instanceof Node ? child : new Text(child)));
  wanted.forEach((child, at) => {
    const old = parent.childNodes[at];
    if (!old) parent.append(child);
    else if (!old.cloneNode().isEqualNode(child.cloneNode())) old.replaceWith(child);
    else if (old instanceof Element) {
      old.onclick = child.onclick;
      patch(old, [...child.childNodes]);
    }
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

export const muted = (...text) => h("span", { class: "muted" }, text);
export const toned = (tone, ...text) => h("span", { class: `toned ${tone}` }, text);
export const badge = (text, tone = text) => h("span", { class: `badge ${tone}` }, text);
export const keyLink = (key) => h("a", { class: "key", href: `#/key/${encodeURIComponent(key)}`, title: key }, key);

/** @type {(heading: { title: string, note?: unknown, tools?: unknown, kind?: string }, ...content: unknown[]) => HTMLElement} */
export const card = ({ title, note, tools, kind = "" }, ...content) =>
  h("section", { class: `card ${kind}` }, h("header", null, h("h2", null, title), muted(note), tools), content);

/** A row of buttons, one of them pressed. Each option is a value and its label. */
export function choice(options, chosen, choose) {
  const button = ([value, label]) => {
    const onclick = ({ currentTarget }) => {
      buttons.forEach((each) => each.setAttribute("aria-pressed", each === currentTarget));
      choose(value);
    };
    return h("button", { type: "button", "aria-pressed": String(value === chosen), onclick }, label);
  };
  const buttons = options.map(button);
  return h("div", { class: "choice" }, buttons);
}

/** Shows a dialog. Resolves to its form's data, or to null if it is dismissed. With no `verb`, it only tells. */
export function ask(title, verb, ...content) {
  const dismiss = h("button", { type: "button", onclick: () => dialog.close() }, verb ? "Not now" : "Close");
  const buttons = h("div", { class: "buttons" }, dismiss, verb && h("button", { class: "primary", value: "yes" }, verb));
  const form = h("form", { method: "dialog" }, h("h1", null, title), content, buttons);
  const dialog = document.body.appendChild(h("dialog", { "aria-label": title }, form));
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      resolve(dialog.returnValue ? new FormData(form) : null);
      dialog.remove();
    };
  });
}
