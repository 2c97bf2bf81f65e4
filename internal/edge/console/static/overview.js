// The answer to whether the release can go on, and what it rests on.

/** @import { Fleet, Holder, Migration, Signal, Status } from "../types.js" */
/** @import { Child } from "./dom.js" */

import { nodes, shards } from "./cluster.js";
import { badge, bar, card, count, duration, el, fold, namespace, table, when } from "./dom.js";

/** @param {Status} status */
export function overview(status) {
  const { signal, headline, findings } = status.release;
  const lines = findings.map((f) =>
    el("p.finding", badge(f.signal, f.signal), el("span", el("b", f.fact), withCommands(f.advice))),
  );
  const atRest = el("p", "Every shard has a leader, no node is missing, and no roll or migration is under way.");
  return [
    banner(signal, headline, lines.length > 0 ? lines : [atRest]),
    fleets(status),
    migrations(status),
    nodes(status),
    shards(status),
  ];
}

/** @param {Signal} signal @param {string} headline @param {Child[]} lines */
export function banner(signal, headline, lines) {
  const section = el(`section.banner.${signal}`, el("div.light"), el("div", el("h2", headline), lines));
  section.role = "status";
  return section;
}

/** @param {string} advice */
function withCommands(advice) {
  return advice.split("`").map((part, i) => (i % 2 ? el("code", part) : part));
}

/** @param {Status} status */
function fleets(status) {
  const apps = status.leases.map((lease) => lease.versions.app);
  const stores = status.nodes.filter((n) => !n.lost && n.store_version).map((n) => n.store_version);
  const byVersion = () => status.leases.toSorted((a, b) => a.versions.app - b.versions.app);
  const section = card(
    "Fleet",
    count(apps.length, "lease"),
    fleet(status, "app", apps, "lease"),
    apps.length > 0 && fold("leases", "Leases, oldest version first", () => holders(byVersion(), "app", 200)),
    fleet(status, "store", stores, "node"),
  );
  section.classList.add("half");
  return section;
}

/** @param {Status} status @param {Fleet} name @param {number[]} versions of its members @param {string} member */
function fleet(status, name, versions, member) {
  const mostVersions = 8;
  const floor = status.floors[name];
  const raise = status.raises.find((r) => r.fleet === name);
  const target = raise?.target ?? floor;
  const all = [...new Set([floor, target, ...versions])].sort((a, b) => a - b);
  const rows = all.slice(0, mostVersions).map((version) => {
    const n = versions.filter((v) => v === version).length;
    const mark = version === floor ? badge("idle", "floor") : version === target && badge("busy", "next floor");
    const share = bar(n, versions.length, version < target ? "wait" : "busy");
    return el("div.version", el("span", el("b", `v${version}`), " ", mark), share, el("span.note", count(n, member)));
  });
  return el(
    "div.part",
    el("h3", name === "app" ? "Your processes " : "Storage nodes ", raise && badge("wait", raise.state)),
    rows,
    all.length > mostVersions && el("p.note", `and ${count(all.length - mostVersions, "newer version")}`),
    raise && (raise.holdouts.length > 0 ? holders(raise.holdouts, name, 5, "Held up by") : waits(raise.waiting_for)),
  );
}

/** @param {Holder[]} list @param {Fleet} name @param {number} most */
function holders(list, name, most, heading = "Process") {
  /** @param {Holder} h */
  const cells = (h) => [
    [h.process, h.callers.length > 0 && el("div.note.clamp", `for ${h.callers.join(", ")}`)],
    `v${h.versions[name]}`,
    h.node ? "once upgraded" : [`in ${duration(h.lapses_in_seconds)} `, h.evicted && badge("stop", "evicted")],
  ];
  return table([heading, "Version", "Lapses unless renewed"], list, cells, most);
}

/** @param {string[]} reasons */
function waits(reasons) {
  return reasons.slice(0, 3).map((reason) => el("p.note", `Waiting for ${reason}.`));
}

/** @param {Status} status */
function migrations({ migrations, policies }) {
  const latest = migrations.at(-1);
  const earlier = migrations.slice(0, -1).reverse();
  /** @param {Migration} m */
  const past = (m) => [m.name, `v${m.version}`, migrationState(m), m.inherited ? "restored" : when(m.started_at)];
  const section = card(
    "Migrations",
    migrations.length > 1 && `${migrations.length} so far`,
    latest ? migration(latest) : el("p.note", "None yet. ", el("code", "lethe migrate start"), " begins a re-key."),
    earlier.length > 0 && el("div.part", table(["Earlier", "Version", "State", "Started"], earlier, past, 5)),
    policies.length > 0 &&
      el(
        "div.part",
        table(["Policy on", "Longest life", "From floor", "State"], policies, (p) => [
          namespace(p.namespace),
          duration(p.max_ttl_seconds),
          `v${p.version}`,
          p.in_doubt ? badge("wait", `${p.state}, in doubt`) : badge(p.state === "active" ? "go" : "idle", p.state),
        ]),
      ),
  );
  section.classList.add("half");
  return section;
}

/** @param {Migration} m */
function migration(m) {
  const back = m.state === "rolling_back" || m.state === "rolled_back";
  const leftOut = m.left_out_erased + m.left_out_expired;
  const [done, total] = back ? [m.restored - m.mapped_back + leftOut, m.moved] : [m.moved, m.to_move];
  let progress = `${count(m.to_move, "row")} to move, ${count(m.collisions, "collision")}`;
  if (back)
    progress = `${count(m.restored, "row")} restored, ${leftOut.toLocaleString("en")} left out as erased or expired`;
  else if (m.state === "moved" || m.state === "committed") progress = `${count(m.moved, "row")} moved`;
  else if (m.state === "moving" || m.state === "committing") {
    progress = `${Math.min(done, total).toLocaleString("en")} of ${count(total, "row")} moved`;
  }
  const finished = ["moved", "committed", "rolled_back"].includes(m.state);
  return el(
    "div.part",
    el("h3", m.name, " ", migrationState(m), " ", el("span.note", `for v${m.version}`)),
    el("p.note", el("code", JSON.stringify(m.from)), " → ", el("code", JSON.stringify(m.to))),
    finished ? bar(1, 1, "go") : bar(m.pass?.done ?? done, m.pass ? 1 : total, "busy"),
    el("p", progress),
    m.pass && el("p.note", speed(m.pass)),
    m.refusal && el("p.refusal", `Refused: ${m.refusal}`),
    (m.state !== "moving" || m.paused) && waits(m.waiting_for),
  );
}

/** @param {NonNullable<Migration["pass"]>} pass */
function speed(pass) {
  const parts = [`The ${pass.phase} is ${Math.floor(100 * pass.done)}% done`];
  if (pass.rows_per_second > 0) parts.push(`${count(pass.rows_per_second, "row")} a second`);
  if (pass.seconds_left > 0) parts.push(`about ${duration(pass.seconds_left)} left`);
  return parts.join(", ");
}

/** @param {Migration} m */
function migrationState(m) {
  const text = m.state.replace("_", " ") + (m.dry_run ? " (dry run)" : "");
  if (m.state === "refused") return badge("stop", text);
  if (m.state === "committed" || m.state === "moved") return badge("go", text);
  if (m.state === "rolled_back" || m.state === "counted") return badge("idle", text);
  return m.paused ? badge("wait", `${text}, paused`) : badge("busy", text);
}
