// Nodes and shards. Each is one cell, so that thousands fit; tables list those that need a look.

/** @import { Range, Shard, Status, StorageNode } from "../types.js" */

import { badge, card, count, el, fold, safe, table, when } from "./dom.js";

/** @typedef {{ tone: "go" | "wait" | "stop" | "busy" | "idle", text: string }} State */

/** Up to so many rows need no summary. */
const few = 8;

/** @param {StorageNode} n @returns {State} */
function nodeState(n) {
  if (n.lost) return { tone: n.groups ? "stop" : "idle", text: n.draining && !n.groups ? "removed" : "lost" };
  if (!n.up) return { tone: n.groups ? "stop" : "idle", text: "down" };
  if (n.draining) return n.groups ? { tone: "busy", text: "draining" } : { tone: "idle", text: "drained" };
  if (n.slow || n.disk_stalled) return { tone: "wait", text: "slow" };
  if (n.behind) return { tone: "wait", text: "behind" };
  return { tone: "go", text: "up" };
}

/** @template T @param {T[]} items @param {(item: T) => State} state */
function legend(items, state) {
  const groups = [...Map.groupBy(items.map(state), (s) => s.text)];
  return el("span.legend", ...groups.map(([text, all]) => el("span", el(`i.${all[0]?.tone}`), all.length, ` ${text}`)));
}

/** @template T @param {T[]} items @param {(item: T) => State} state */
function gravestFirst(items, state) {
  const rank = { stop: 0, wait: 1, busy: 2, go: 3, idle: 4 };
  const sorted = items.toSorted((a, b) => rank[state(a).tone] - rank[state(b).tone]);
  return { sorted, troubled: sorted.filter((item) => rank[state(item).tone] < rank.go) };
}

/** @param {State} state @param {string} name */
function cell(state, name) {
  const element = el(`i.${state.tone}`);
  element.title = safe(`${name}: ${state.text}`);
  return element;
}

/** @param {Status} status */
export function nodes(status) {
  const leads = Map.groupBy(status.shards, (shard) => shard.leader);
  const holds = Map.groupBy(
    status.shards.flatMap((shard) => shard.replicas),
    (id) => id,
  );
  /** @param {StorageNode} n */
  const cells = (n) => [
    String(n.id),
    badge(nodeState(n).tone, nodeState(n).text),
    n.address,
    n.zone || "–",
    `v${n.store_version}`,
    holds.get(n.id)?.length ?? 0,
    leads.get(n.id)?.length ?? 0,
    n.control_leader ? "leader" : n.control ? "voter" : "–",
  ];
  /** @param {StorageNode[]} some @param {number} most */
  const list = (some, most) =>
    table(["Node", "State", "Address", "Zone", "Store", "Shards", "Leads", "Control"], some, cells, most);
  const aside = legend(status.nodes, nodeState);
  if (status.nodes.length <= few) return card("Nodes", aside, list(status.nodes, few));

  const zones = [...Map.groupBy(status.nodes, (n) => n.zone)].map(([zone, all]) =>
    el(
      "div.zone",
      el("span.note", zone || "no zone"),
      el("div.cells", ...all.map((n) => cell(nodeState(n), `Node ${n.id}`))),
    ),
  );
  const { sorted, troubled } = gravestFirst(status.nodes, nodeState);
  const all = fold("nodes", `All ${count(sorted.length, "node")}`, () => list(sorted, 1000));
  return card("Nodes", aside, zones, troubled.length > 0 && list(troubled, 5), all);
}

/** @param {Range} range */
export function places({ first, last }) {
  return el("code", [first, last].map((point) => point.toString(16).padStart(8, "0")).join("–"));
}

/** @param {Status} status */
export function shards(status) {
  const up = new Set(status.nodes.filter((n) => n.up).map((n) => n.id));
  /** @param {Shard} s @returns {State} */
  const state = (s) => {
    if (!s.leader) return { tone: "stop", text: "without a leader" };
    if (!s.replicas.every((id) => up.has(id))) return { tone: "wait", text: "short of a replica" };
    return s.moving_to.length > 0 ? { tone: "busy", text: "moving" } : { tone: "go", text: "whole" };
  };
  const strip = status.shards.map((s) => {
    const element = cell(state(s), `Shard ${s.id}`);
    element.style.flexGrow = String((s.range.last - s.range.first + 1) / 4096);
    return element;
  });
  /** @param {Shard} s */
  const cells = (s) => [
    String(s.id),
    badge(state(s).tone, state(s).text),
    places(s.range),
    s.leader ? String(s.leader) : "–",
    s.replicas.join(", ") + (s.moving_to.length > 0 ? ` → ${s.moving_to.join(", ")}` : ""),
    s.unpurged_since ? when(s.unpurged_since) : "–",
  ];
  /** @param {Shard[]} some @param {number} most */
  const list = (some, most) =>
    table(["Shard", "State", "Range", "Leader", "Replicas", "Purge owed since"], some, cells, most);
  const { sorted, troubled } = gravestFirst(status.shards, state);
  return card(
    "Shards",
    legend(status.shards, state),
    el(strip.length > 64 ? "div.strip.dense" : "div.strip", strip),
    troubled.length > 0 && list(troubled, 5),
    fold("shards", `All ${count(sorted.length, "shard")}`, () => list(sorted, 500)),
  );
}
