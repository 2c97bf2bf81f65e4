// One owner's memories. The page on show is read again and again, so what dies leaves it.

/** @import { Page } from "../types.js" */

import { read } from "./api.js";
import { card, el, namespace, table, when } from "./dom.js";

const limit = 20;

let owner = "";
let query = "";
/** The cursors that led to the page on show. @type {string[]} */
let trail = [];

/** @param {string} whose @param {string} words */
export function startMemories(whose, words) {
  [owner, query, trail] = [whose, words.trim(), []];
}

/** @param {(parts: Element[]) => void} present @param {() => void} turned is called when another page is wanted */
export async function presentMemories(present, turned) {
  if (!owner) return;
  /** @param {Page} reply */
  const build = (reply) => [page(reply, turned)];
  if (query) await read("memories/search", { owner, query, limit }, build, present);
  else await read("memories/list", { owner, limit, cursor: trail.at(-1) }, build, present);
}

/** @param {Page} reply @param {() => void} turned */
function page({ memories, cursor, epoch }, turned) {
  /** @param {string} label @param {string[]} to */
  const turn = (label, to) => {
    const button = el("button.quiet", label);
    button.addEventListener("click", () => {
      trail = to;
      turned();
    });
    return button;
  };
  const list = table(["Namespace", "Key", "Value", "Written", "Expires"], memories, (m) => [
    namespace(m.namespace),
    m.key,
    el("code.value", JSON.stringify(m.value)),
    el("time", when(m.updated_at)),
    el("time", m.expires_at ? when(m.expires_at) : "until erased"),
  ]);
  return card(
    owner,
    `${query ? "Best match" : "Last written"} first · epoch ${epoch}`,
    memories.length > 0 ? list : el("p.note", "No live memories."),
    el(
      "div.fields",
      trail.length > 0 && turn("Newer", trail.slice(0, -1)),
      cursor && turn("Older", [...trail, cursor]),
    ),
  );
}
