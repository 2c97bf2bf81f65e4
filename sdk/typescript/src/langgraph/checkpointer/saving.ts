// Saves a checkpoint: its new values, its head and the thread's mark, in one commit that needs its parent to live.

import type { ChannelVersions, Checkpoint, CheckpointMetadata } from "@langchain/langgraph-checkpoint";
import { RevisionMismatchError } from "../../errors.js";
import { emptied, type HeadFields, NEEDS, RUN, type StoredHead } from "./fields.js";
import * as guesses from "./guesses.js";
import { find, whileItLives } from "./heads.js";
import { asParent, deltasOf } from "./loading.js";
import { gone, type Parent, type Put, type Thread } from "./thread.js";
import * as values from "./values.js";

const CHECKED_WRITES = 400; // which fit in a batch beside its puts

const NO_PARENT: Parent = { id: null, number: -1, versions: {}, values: new Map(), revision: 0 };

export interface Step {
  ns: string;
  /** The parent's id. */
  after: string | undefined;
  checkpoint: Checkpoint;
  metadata: CheckpointMetadata;
  newVersions: ChannelVersions;
  tag: string | null;
}

export async function save(thread: Thread, step: Step): Promise<void> {
  const { ns, after, checkpoint, tag } = step;
  const rebuilt = deltasOf(step.metadata).filter((name) => !Object.hasOwn(checkpoint.channel_values, name));
  const isNeeded = ([, channels]: [string, string[]]) => channels.some((name) => rebuilt.includes(name));
  const needs = thread
    .takeWrites(ns, after)
    .filter(isNeeded)
    .map(([key]) => key);
  // Those that the run has loaded come first, and their own run may have been deleted since.
  const needed = needs.slice(0, CHECKED_WRITES).map((key) => ({ namespace: thread.at("writes", ns), key }));
  // A run has read its parent while that was whole, and a prune since need not fail it.
  const mayBePruned = !!thread.visit && rebuilt.length === 0;
  let parent = after ? thread.known.last.get(ns) : NO_PARENT;
  for (;;) {
    if (!parent || (after && parent.id !== after)) parent = await readParent(thread, ns, after!, mayBePruned);
    const [own, puts] = await recordsOf(thread, step, parent, needs);
    const checks = after ? [{ namespace: thread.at("heads", ns), key: after, ifRevision: parent.revision }] : [];
    try {
      thread.known.last.set(ns, { ...own, revision: await thread.save(puts, tag, [...needed, ...checks]) });
      return guesses.note(thread, ns, { id: checkpoint.id, channels: entriesOf(own) });
    } catch (error) {
      if (!(error instanceof RevisionMismatchError && after)) throw error;
      parent = undefined;
    }
  }
}

/** A pruned one has no values, so its child saves all of its own. */
async function readParent(thread: Thread, ns: string, id: string, mayBePruned: boolean): Promise<Parent> {
  for (;;) {
    const { records, validity } = (await thread.read({ get: { namespace: thread.at("heads", ns), key: id } }))[0]!;
    const record = records[0] as StoredHead | undefined;
    if (!record) throw gone(id);
    if (emptied(record)) {
      // It may outlive a thread that was shortened.
      if (!mayBePruned || emptied(record) !== "pruned" || !(await find(thread, ns))) throw gone(id);
      return { ...NO_PARENT, id, number: record.value.number, revision: record.revision };
    }
    const parent = await whileItLives(thread, { record, validity }, () => asParent(thread, record));
    if (parent) return parent;
  }
}

const entriesOf = ({ values }: Parent) => Object.fromEntries([...values].map(([name, { entry }]) => [name, entry]));

async function recordsOf(thread: Thread, step: Step, parent: Parent, needs: string[]): Promise<[Parent, Put[]]> {
  const { ns, checkpoint, metadata, newVersions } = step;
  const { channel_values: given, ...bare } = checkpoint;
  const own: Parent = {
    ...NO_PARENT,
    id: checkpoint.id,
    number: parent.number + 1,
    versions: { ...checkpoint.channel_versions },
    values: new Map(),
  };
  const isOld = (name: string) => Object.hasOwn(own.versions, name) && !Object.hasOwn(newVersions, name);
  for (const [name, value] of parent.values)
    if (isOld(name) && parent.versions[name] === own.versions[name]) own.values.set(name, value);
  // A copy has values that are neither new nor its parent's. A thread's first input has only those that are new.
  const isFirstInput = !parent.id && metadata.source === "input";
  const changed = Object.keys(given).filter((name) => !own.values.has(name) && !(isFirstInput && isOld(name)));
  const root = thread.known.last.get(""); // from which a subgraph has its first values
  const sourceOf = (name: string) => (parent.values.get(name)?.items.length ? parent : root)?.values.get(name);
  // Nodes may change all of it in place, so nothing waits before it is serialized.
  const [content, ...dumped] = await Promise.all([
    thread.codec.dumpAll([bare, metadata]),
    ...changed.map((name) => values.dump(thread.codec, given[name], sourceOf(name))),
  ]);

  const puts: Put[] = [];
  changed.forEach((name, i) => {
    const [value, more] = values.save(
      thread,
      thread.at("values", ns, name),
      own.number,
      dumped[i]!,
      parent.values.get(name),
    );
    own.values.set(name, value);
    puts.push(...more);
  });
  const fields: HeadFields = { parent: parent.id, number: own.number, channels: entriesOf(own), [RUN]: step.tag };
  if (needs.length > 0) fields[NEEDS] = needs.map((key) => key.slice(key.lastIndexOf("/") + 1));
  const inline = [...own.values].flatMap(([name, { entry, items }]) => (entry.leaps ? [] : [[name, items] as const]));
  const head = thread.record({ namespace: thread.at("heads", ns), key: checkpoint.id }, fields, [
    ...content,
    Object.fromEntries(inline),
  ]);
  return [own, [...puts, ...head]];
}
