// What the cluster can show for itself: drain proofs, rollback reports and receipts.

/** @import { Migration, PastRaise, Proof, Receipt, Report } from "../types.js" */

import { admin } from "./api.js";
import { places } from "./cluster.js";
import { badge, card, count, download, el, fold, table, when } from "./dom.js";
import { banner } from "./overview.js";

/** @param {PastRaise[]} floors @param {Migration[]} migrations */
export function proofs(floors, migrations) {
  const raises = floors.map(pastRaise).reverse();
  const rollbacks = migrations.flatMap((m) => (m.report ? [rollbackReport(m.report)] : [])).reverse();
  return [
    card(
      "Floors",
      "Nothing below a floor can still act",
      raises.length ? raises : el("p.note", "No floor has been raised."),
    ),
    card(
      "Rollbacks",
      "Nothing erased came back",
      rollbacks.length ? rollbacks : el("p.note", "Nothing has been rolled back."),
    ),
  ];
}

/** A proof may have megabytes, so it is fetched once, when it is first opened. @type {Map<string, Proof>} */
const fetched = new Map();

/** @param {PastRaise} raise */
function pastRaise({ fleet, from, version, raised_at }) {
  const name = `${fleet}-floor-${version}`;
  const summary = [el("b", `The ${fleet} floor rose from ${from} to ${version}`), el("span.note", when(raised_at))];
  return fold(name, summary, () => {
    const known = fetched.get(name + raised_at);
    if (known) return drainProof(name, known);
    const waiting = el("p.note", "Fetching the proof.");
    admin("floor/proof", { fleet, version }).then(
      (/** @type {Proof} */ proof) => {
        fetched.set(name + raised_at, proof);
        waiting.parentElement?.replaceWith(el("div", drainProof(name, proof)));
      },
      (/** @type {Error} */ error) => (waiting.textContent = error.message),
    );
    return waiting;
  });
}

/** @param {string} name @param {Proof} p */
function drainProof(name, p) {
  return [
    el(
      "p",
      "Closed at tick ",
      p.closed_tick,
      ", fenced from tick ",
      p.fence_tick,
      ", raised at tick ",
      p.raised_tick,
      ".",
    ),
    download(`${name}.json`, p, "lethe floor verify"),
    p.leases.length > 0 &&
      table(["Old lease of", "Version", "Ended", "At tick"], p.leases, (l) => [
        l.process,
        `v${l.versions[p.fleet]}`,
        l.ended,
        l.at_tick,
      ]),
    table(["Shard", "Range", "Fence", "At index"], p.shards, (s) => [
      String(s.shard),
      places(s.range),
      `v${s.version}`,
      s.index,
    ]),
  ];
}

/** @param {Report} r */
function rollbackReport(r) {
  const { restored, left_out_erased, left_out_expired, epochs_audited } = r.totals;
  const summary = [el("b", r.migration), el("span.note", when(r.finished_at))];
  return fold(`rollback-${r.finished_at}`, summary, () => [
    el(
      "p",
      count(restored, "row"),
      " restored. Left out: ",
      left_out_erased,
      " erased, ",
      left_out_expired,
      " expired.",
    ),
    el("p", `Evidence was found for ${count(epochs_audited, "erase")}.`),
    download(`rollback-${r.version}.json`, r, "lethe migrate verify"),
    table(["Shard", "Range", "Audited by index", "Restored by index", "Rows", "Erased", "Expired"], r.shards, (s) => [
      String(s.shard),
      places(s.range),
      s.audited_at,
      s.restored_at,
      s.restored,
      s.left_out_erased,
      s.left_out_expired,
    ]),
  ]);
}

/** @param {Receipt} r */
export function receipt(r) {
  const lines = [
    el("p", `No reader has returned it since the erase at ${when(r.erased_at)} was acknowledged.`),
    r.purged_at && el("p", `Its bytes had left every replica's files by ${when(r.purged_at)}.`),
    r.backups_until && el("p", `Backups may hold it until ${when(r.backups_until)}. No restore brings it back.`),
    table(["Node", "State", "Purged at"], r.replicas, (replica) => [
      `${replica.node}${replica.former ? " (a former replica)" : ""}`,
      replica.purged_at ? badge("go", replica.vouched ? "disk destroyed" : "purged") : badge("wait", "not yet"),
      replica.purged_at ? when(replica.purged_at) : "–",
    ]),
  ];
  return r.state === "purged"
    ? banner("go", "Erased and purged.", lines)
    : banner("wait", "Erased, and not yet purged.", lines);
}
