// The only way in which the page is built. A string always becomes a text node.

/** @typedef {Node | string | number | false | null | undefined} Child */

/** What would break a line, or reorder the text around it. */
const steering = /[\p{Cc}\p{Bidi_Control}\p{Zl}\p{Zp}]/gu;

/** Shows such characters as escapes, as the command line does. @param {string} text */
export function safe(text) {
  return text.replace(steering, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/**
 * Makes an element.
 * @param {string} kind a tag and its classes, such as "p.note"
 * @param {...(Child | Child[])} children
 */
export function el(kind, ...children) {
  const [tag = "", ...classes] = kind.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  for (const child of children.flat()) {
    if (typeof child === "string") element.append(safe(child));
    else if (typeof child === "number") element.append(child.toLocaleString("en"));
    else if (child) element.append(child);
  }
  return element;
}

/** @param {string} title @param {Child} aside @param {...(Child | Child[])} body */
export function card(title, aside, ...body) {
  return el("section.card", el("div.heading", el("h2", title), el("span.note", aside)), ...body);
}

/** @param {"go" | "wait" | "stop" | "busy" | "idle"} tone @param {string} text */
export function badge(tone, text) {
  return el(`span.badge.${tone}`, text);
}

/** @param {number} part @param {number} whole @param {string} tone */
export function bar(part, whole, tone) {
  const fill = el(`div.${tone}`);
  fill.style.width = `${Math.min(100, (100 * part) / Math.max(whole, 1))}%`;
  return el("div.bar", part > 0 && fill);
}

/**
 * Makes a table of at most so many rows, and says how many it leaves out.
 * @template T
 * @param {string[]} headings @param {T[]} items @param {(item: T) => (Child | Child[])[]} cells
 */
export function table(headings, items, cells, most = 100) {
  const head = el("tr", ...headings.map((heading) => el("th", heading)));
  const rows = items.slice(0, most).map((item) => el("tr", ...cells(item).map((cell) => el("td", cell))));
  const more = items.length > most && el("p.note", "and ", items.length - most, " more");
  return el("div.table", el("table", el("thead", head), el("tbody", rows)), more);
}

/** The keys of the folds that are open. They outlive each redrawing. @type {Set<string>} */
const opened = new Set();

/**
 * Makes a part that opens, and is built only then.
 * @param {string} key @param {Child | Child[]} summary @param {() => Child | Child[]} body
 */
export function fold(key, summary, body) {
  const details = el("details", el("summary", summary), opened.has(key) && el("div", body()));
  details.toggleAttribute("open", opened.has(key));
  details.dataset.key = key;
  details.addEventListener("toggle", () => {
    details.children[1]?.remove();
    if (!details.hasAttribute("open")) return void opened.delete(key);
    opened.add(key);
    details.append(el("div", body()));
  });
  return details;
}

/**
 * Puts parts into a container, but leaves alone those that have not changed, with their selection and focus.
 * @param {Element} container @param {Element[]} parts
 */
export function show(container, parts) {
  for (const [i, part] of parts.entries()) {
    const old = container.children[i];
    if (!old) container.append(part);
    else if (!old.isEqualNode(part)) old.replaceWith(part);
  }
  while (container.children.length > parts.length) container.lastElementChild?.remove();
}

/** @param {number} n @param {string} one @param {string} [many] */
export function count(n, one, many = `${one}s`) {
  return `${n.toLocaleString("en")} ${n === 1 ? one : many}`;
}

/** @param {string} time in RFC 3339 and UTC */
export function when(time) {
  return `${time.slice(0, 19).replace("T", " ")} UTC`;
}

/** @param {number} seconds */
export function duration(seconds) {
  /** @type {[number, string][]} */
  const units = [
    [86400, "d"],
    [3600, "h"],
    [60, "min"],
  ];
  const [size, unit] = units.find(([size]) => seconds >= 2 * size || seconds === size) ?? [1, "s"];
  return `${Math.round(seconds / size)} ${unit}`;
}

/** Joins labels by slashes where that can be read back. @param {string[]} labels */
export function namespace(labels) {
  const plain = labels.length > 0 && labels.every((label) => /^[^/[][^/]*$/.test(label));
  return plain ? labels.join("/") : JSON.stringify(labels);
}

/** Offers a proof as a file. @param {string} name @param {unknown} proof @param {string} command that checks it */
export function download(name, proof, command) {
  const button = el("button.quiet", "Download");
  button.addEventListener("click", () => {
    const link = document.createElement("a");
    link.href = URL.createObjectURL(new Blob([JSON.stringify(proof)], { type: "application/json" }));
    link.download = name;
    link.click();
    URL.revokeObjectURL(link.href);
  });
  return el("p.note", button, " and check it without a cluster: ", el("code", `${command} ${name}`));
}
