// Building elements. Every string becomes a text node, so nothing from the cluster can be markup.

/**
 * An element, such as `el("p", {className: "note"}, "text")`.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 */
export function el(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties);
  return fill(element, ...children);
}

/** @param {string} className @param {Child[]} children */
export function div(className, ...children) {
  return el("div", { className }, ...children);
}

/** @param {string} className @param {Child[]} children */
export function span(className, ...children) {
  return el("span", { className }, ...children);
}

/**
 * Replaces an element's children.
 * @template {Element} Parent
 * @param {Parent} parent
 * @param {Child[]} children
 */
export function fill(parent, ...children) {
  parent.replaceChildren(...nodes(children));
  return parent;
}

/**
 * As `fill`, unless that would change nothing. A refresh then spares the user's selection and focus.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function refresh(parent, ...children) {
  const next = fill(/** @type {Element} */ (parent.cloneNode()), children);
  if (!parent.isEqualNode(next)) parent.replaceChildren(...next.childNodes);
}

/** @param {Child} child @returns {(Node | string)[]} */
function nodes(child) {
  if (Array.isArray(child)) return child.flatMap(nodes);
  if (child === false || child === null || child === undefined) return [];
  return [child instanceof Node ? child : String(child)];
}

/**
 * Sets lengths that depend on data, each as a part of the whole.
 * @template {HTMLElement} Target
 * @param {Target} element
 * @param {Record<string, number>} parts
 */
export function placed(element, parts) {
  for (const [name, part] of Object.entries(parts)) {
    element.style.setProperty(name, `${(100 * part).toFixed(3)}%`);
  }
  return element;
}

/** A query string, without what is unset. @param {Query} query */
export function search(query) {
  const set = Object.entries(query).filter(([, value]) => (value ?? "") !== "");
  const text = new URLSearchParams(set.map(([name, value]) => [name, String(value)])).toString();
  return text && `?${text}`;
}

/** Notes choices in this page's URL, for a reload, a shared link or Back. @param {Query} query */
export function remember(query) {
  const [path, old] = location.hash.split("?");
  const all = { ...Object.fromEntries(new URLSearchParams(old)), ...query };
  history.replaceState(null, "", path + search(all));
}

/** A link to a page. @param {string} page @param {Query} query @param {Child[]} children */
export function link(page, query, ...children) {
  return el("a", { href: `#/${page}${search(query)}` }, ...children);
}
