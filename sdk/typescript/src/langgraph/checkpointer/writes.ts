// What tasks have written after a checkpoint.

import { Buffer } from "node:buffer";
import { type CheckpointPendingWrite, type PendingWrite, WRITES_IDX_MAP } from "@langchain/langgraph-checkpoint";
import { StaleEpochError } from "../../errors.js";
import { RUN, type Stored } from "./fields.js";
import { between, randomHex, type Records, type Reply, type Thread } from "./thread.js";

const FEW = 4;

export type Task = [id: string, path: string];
export type Write = [index: number, channel: string, type: string, data: Uint8Array];

export async function save(
  thread: Thread,
  ns: string,
  id: string,
  task: Task,
  writes: PendingWrite[],
  tag: string | null,
) {
  const values = await thread.codec.dumpAll(writes.map(([, value]) => value));
  const indexOf = (channel: string, i: number) =>
    Object.hasOwn(WRITES_IDX_MAP, channel) ? WRITES_IDX_MAP[channel]! : i;
  const dumped = writes.map(([channel], i): Write => [indexOf(channel, i), channel, ...thread.codec.exact(values[i]!)]);
  const name = { namespace: thread.at("writes", ns), key: `${id}/${randomHex(8)}` };
  const puts = thread.record(name, { [RUN]: tag }, [...task, dumped]);
  try {
    // A run's writes may come before their checkpoint, and it has its anchor instead.
    await thread.save(puts, tag, thread.visit ? [] : [{ namespace: thread.at("heads", ns), key: id }]);
  } catch (cause) {
    if (thread.visit || !(cause instanceof StaleEpochError)) throw cause;
    const problem = `checkpoint ${id} has been erased, has expired or is yet to be saved`;
    throw new StaleEpochError(`${problem}; outside a run, put a checkpoint before its writes`, { cause });
  }
  thread.noteWrites(
    ns,
    id,
    name.key,
    writes.map(([channel]) => channel),
  );
}

export function read(thread: Thread, ns: string, ids: string[]) {
  const [lows, highs] = ["/", "/g"].map((end) => ids.map((id) => id + end).sort(byBytes));
  return between(thread.at("writes", ns), lows![0], highs!.at(-1));
}

/** Reads the latest few, of one checkpoint or later ones. */
export const readSince = (thread: Thread, ns: string, id: string) =>
  between(thread.at("writes", ns), `${id}/`, undefined, FEW);

/** Tells whether the reply to such a read has all of a checkpoint's. */
export const hasAll = (since: string, { records, cursor }: Reply, id: string) =>
  byBytes(cursor ? records.at(-1)!.key : `${since}/`, `${id}/`) <= 0;

/** Picks the writes among some records of one graph, by the id of their checkpoint. */
export function byCheckpoint(found: Records): Map<string, Stored[]> {
  const grouped = new Map<string, Stored[]>();
  for (const record of found.values()) {
    if (record.namespace[2] !== "writes") continue;
    const id = record.key.slice(0, record.key.lastIndexOf("/"));
    if (!grouped.get(id)?.push(record)) grouped.set(id, [record]);
  }
  return grouped;
}

export const byBytes = (a: string, b: string) => (a === b ? 0 : Buffer.compare(Buffer.from(a), Buffer.from(b)));

/** Revisions alone would not do, since an import gives new ones in any order. */
export function byMoment(a: Stored, b: Stored): number {
  const momentOf = ({ value, createdAt, revision }: Stored) =>
    value.moment ?? ([createdAt.getTime() / 1000, revision] as const);
  const [first, second] = [momentOf(a), momentOf(b)];
  return first[0] - second[0] || first[1] - second[1];
}

/** Takes one checkpoint's. Of a repeated write the first counts, but of an error or an interrupt the last. */
export async function load(thread: Thread, ns: string, id: string, records: Stored[] = [], channels?: string[]) {
  const sorted = records.toSorted(byMoment);
  const kept = new Map<string, { task: string; path: string; write: Write }>();
  for (const [i, [task, path, writes]] of (await thread.open<[...Task, Write[]]>(sorted)).entries()) {
    if (!channels)
      thread.noteWrites(
        ns,
        id,
        sorted[i]!.key,
        writes.map(([, channel]) => channel),
      );
    for (const write of writes) {
      const place = `${write[0]} ${task}`;
      if (write[0] < 0 || !kept.has(place)) kept.set(place, { task, path, write });
    }
  }
  const wanted = [...kept.values()]
    .filter(({ write }) => channels?.includes(write[1]) ?? true)
    .sort((a, b) => byBytes(a.path, b.path) || byBytes(a.task, b.task) || a.write[0] - b.write[0]);
  const values = await thread.codec.loadAll(wanted.map(({ write }) => [write[2], write[3]]));
  return wanted.map(({ task, write }, i): CheckpointPendingWrite => [task, write[1], values[i]]);
}
