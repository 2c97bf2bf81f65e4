// Shows one view at a time, and reads it again every two seconds.

import { admin, getReceipt, Refusal, useKey } from "./api.js";
import { el, show } from "./dom.js";
import { presentMemories, startMemories } from "./memories.js";
import { banner, overview } from "./overview.js";
import { proofs, receipt } from "./proofs.js";

const refreshMs = 2000;

/** @param {string} id */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

let receiptAsked = "";

/** @type {Record<string, (present: (parts: Element[]) => void) => Promise<void>>} */
const views = {
  overview: async (present) => present(overview(await admin("status"))),
  proofs: async (present) => {
    const [floors, status] = await Promise.all([admin("floor/raises"), admin("status")]);
    present(proofs(floors.raises, status.migrations));
  },
  receipts: async (present) => present(receiptAsked ? [receipt(await getReceipt(receiptAsked))] : []),
  memories: (present) => presentMemories(present, restart),
};

function currentView() {
  const name = location.hash.slice(1);
  return Object.hasOwn(views, name) ? name : "overview";
}

/** Rises whenever what is on its way is no longer wanted. */
let generation = 0;

/** Clears the view, since what it shows may be stale or another key's, and reads it anew. */
function restart() {
  const name = currentView();
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#${name}` ? "page" : null;
  }
  for (const view of ["receipts", "memories"]) byId(`${view}-form`).hidden = view !== name;
  show(byId("view"), []);
  void refresh(++generation);
}

/** @param {number} mine its generation */
async function refresh(mine) {
  if (mine !== generation || document.hidden) return;
  /** @param {Element[]} parts */
  const present = (parts) => {
    if (mine !== generation) return;
    show(byId("view"), parts);
    byId("key-form").hidden = true;
  };
  try {
    await views[currentView()]?.(present);
  } catch (error) {
    if (mine !== generation) return;
    const code = error instanceof Refusal ? error.code : "unavailable";
    const passing = ["unavailable", "overloaded", "outcome_unknown", "below_floor"].includes(code);
    const message = error instanceof Error ? error.message : String(error);
    // An old answer is never left standing: it could say "go", or hold an erased memory.
    if (byId("forget-key").hidden && code === "unauthenticated") present([]);
    else present([banner("stop", passing ? "No answer; trying again." : "Refused.", [el("p", message)])]);
    byId("key-form").hidden = code !== "unauthenticated" && code !== "forbidden";
    if (!passing) return;
  }
  setTimeout(refresh, refreshMs, mine);
}

/** @param {string} id @param {(field: (name: string) => string) => void} take */
function onSubmit(id, take) {
  const form = /** @type {HTMLFormElement} */ (byId(id));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const data = new FormData(form);
    take((name) => String(data.get(name)));
    restart();
  });
}

/** @param {string} key */
function changeKey(key) {
  const form = /** @type {HTMLFormElement} */ (byId("key-form"));
  useKey(key);
  form.reset();
  form.hidden = true;
  byId("forget-key").hidden = !key;
}

onSubmit("key-form", (field) => changeKey(field("key").trim()));
onSubmit("memories-form", (field) => startMemories(field("owner"), field("query")));
onSubmit("receipts-form", (field) => {
  receiptAsked = field("receipt").trim();
});
byId("forget-key").addEventListener("click", () => {
  changeKey("");
  restart();
});
addEventListener("hashchange", restart);
document.addEventListener("visibilitychange", restart);
restart();
