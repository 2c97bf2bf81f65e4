// What tasks have written after a checkpoint.

import {
  type CheckpointPendingWrite,
  type PendingWrite,
  type SerializerProtocol,
  WRITES_IDX_MAP,
} from "@langchain/langgraph-checkpoint";
import { dump, type Item, load } from "./codec.js";
import type { Reading } from "./reading.js";
import { between, freshKey, type ReadOp, type Stored } from "./records.js";

export type Task = [id: string, path: string];
type Content = [...Task, writes: [index: number, channel: string, Item][]];

const SPECIAL = new Map(Object.entries(WRITES_IDX_MAP));

let calls = 0;

/** The count orders the records of one request, which are all created at the same time. */
export const keyFor = (id: string) => `${id}/${(calls++).toString(36).padStart(8, "0")}${freshKey()}`;

export async function contentOf(serde: SerializerProtocol, task: Task, writes: PendingWrite[]): Promise<Content> {
  const items = await Promise.all(writes.map(([, value]) => dump(serde, value)));
  return [...task, writes.map(([channel], at) => [SPECIAL.get(channel) ?? at, channel, items[at]!])];
}

export function read(namespace: string[], ids: string[]): ReadOp {
  const prefixes = ids.map((id) => id + "/").sort();
  return between(namespace, prefixes[0], prefixes.at(-1) + "~");
}

/** Picks the writes among some records of one graph, by the id of their checkpoint. */
export function byCheckpoint(records: Iterable<Stored>): Map<string, Stored[]> {
  const grouped = new Map<string, Stored[]>();
  for (const each of records) {
    if (each.namespace[2] !== "writes") continue;
    const id = each.key.slice(0, each.key.lastIndexOf("/"));
    (grouped.get(id) ?? grouped.set(id, []).get(id)!).push(each);
  }
  return grouped;
}

/** Takes one checkpoint's. Of a repeated write the first counts, but of an error or an interrupt the last. */
export async function loadAll(
  serde: SerializerProtocol,
  reading: Reading,
  records: Stored[] = [],
  channels?: string[],
): Promise<CheckpointPendingWrite[]> {
  const kept = new Map<string, { order: Buffer; task: string; index: number; channel: string; item: Item }>();
  for (const record of records.toSorted((a, b) => +a.createdAt - +b.createdAt || (a.key < b.key ? -1 : 1))) {
    const [task, path, writes] = await reading.open<Content>(record);
    const order = Buffer.from(`${path}\0${task}`); // LangGraph applies them by code point, as UTF-8 sorts
    for (const [index, channel, item] of writes) {
      if (index < 0 || !kept.has(`${index} ${task}`))
        kept.set(`${index} ${task}`, { order, task, index, channel, item });
    }
  }
  const wanted = [...kept.values()].filter(({ channel }) => channels?.includes(channel) ?? true);
  wanted.sort((a, b) => a.order.compare(b.order) || a.index - b.index);
  return Promise.all(wanted.map(async ({ task, channel, item }) => [task, channel, await load(serde, item)]));
}
