// Loads a checkpoint. A head's content is the checkpoint without its values, the metadata, and the values that are inline.

import {
  type Checkpoint,
  type CheckpointMetadata,
  type CheckpointTuple,
  maxChannelVersion,
  TASKS,
} from "@langchain/langgraph-checkpoint";
import type { Typed } from "./codec.js";
import type { StoredHead } from "./fields.js";
import { type Head, nsOf, recordsBelow, valueReads, whileItLives } from "./heads.js";
import { type Parent, randomHex, type Records, type Thread } from "./thread.js";
import * as values from "./values.js";
import * as writes from "./writes.js";

const VERSION_DIGITS = 32; // as in LangGraph's own savers, since versions compare as text
const SHORT_VERSION = /^\d{10}\.[0-9a-f]{8}$/; // of older savers
const SENDS_IN_A_CHANNEL = 4; // the version of LangGraph's checkpoints that began this

/** The random part keeps the versions of two forks apart. */
export const nextVersion = (current: string | number = 0) =>
  `${String(parseInt(String(current || 0)) + 1).padStart(VERSION_DIGITS, "0")}.${randomHex(4)}`;

/** Gives the DeltaChannels of the graph that saved a checkpoint, but for those with a snapshot in it. */
export const deltasOf = (metadata: CheckpointMetadata | undefined) =>
  Object.keys(metadata?.counters_since_delta_snapshot ?? {});

interface Opened {
  checkpoint: Checkpoint;
  metadata: CheckpointMetadata;
  inline: Record<string, Typed[]>;
}

export async function openHead(thread: Thread, head: StoredHead): Promise<Opened> {
  if (head.value.transcripts)
    throw new TypeError("the thread has a TranscriptChannel, so only Python's saver can read it");
  const [bare, about, inline] = (await thread.open<[Typed, Typed, Opened["inline"]]>([head]))[0]!;
  const [checkpoint, metadata] = (await thread.codec.loadAll([bare, about])) as [Checkpoint, CheckpointMetadata];
  padVersions(checkpoint, !!thread.visit);
  return { checkpoint, metadata, inline };
}

/**
 * A graph triggers a node by comparing versions, so all must have the form that `nextVersion` gives. A checkpoint that
 * was copied from another saver may have only numbers. Outside a run it gets no new versions, and keeps those.
 */
function padVersions(checkpoint: Checkpoint, isInRun: boolean): void {
  const all = [checkpoint.channel_versions, ...Object.values(checkpoint.versions_seen ?? {})];
  const hasTexts = Object.values(checkpoint.channel_versions).some((version) => typeof version === "string");
  if (!isInRun && !hasTexts) return;
  for (const versions of all)
    for (const [name, version] of Object.entries(versions)) {
      if (typeof version === "number") versions[name] = String(version).padStart(VERSION_DIGITS, "0");
      else if (SHORT_VERSION.test(version)) versions[name] = "0".repeat(VERSION_DIGITS - 10) + version;
    }
}

async function assemble(
  thread: Thread,
  head: StoredHead,
  { checkpoint, inline }: Opened,
  found: Records,
): Promise<Parent> {
  const all = new Map<string, values.Value>();
  for (const [name, entry] of Object.entries(head.value.channels)) {
    const namespace = thread.at("values", nsOf(head), name);
    all.set(
      name,
      entry.leaps ? await values.assemble(thread, namespace, entry, found) : values.inline(entry, inline[name]!),
    );
  }
  const versions = { ...checkpoint.channel_versions };
  return { id: head.key, number: head.value.number, versions, values: all, revision: head.revision };
}

export async function asParent(thread: Thread, head: StoredHead): Promise<Parent> {
  const found = await thread.gather(valueReads(thread, nsOf(head), head.value.channels));
  return assemble(thread, head, await openHead(thread, head), found);
}

/** Gives undefined if it has gone, and false if it is not wanted. */
export function load(thread: Thread, head: Head, isWanted: (metadata: CheckpointMetadata) => boolean = () => true) {
  const { record } = head;
  const [ns, id, parent] = [nsOf(record), record.key, record.value.parent];
  return whileItLives(thread, head, async (): Promise<CheckpointTuple | false> => {
    const opened = await openHead(thread, record);
    const { checkpoint, metadata } = opened;
    if (!isWanted(metadata)) return false;
    const found = head.below ?? (await recordsBelow(thread, head));
    const own = await assemble(thread, record, opened, found);
    thread.known.last.set(ns, own);
    head.writes = writes.byCheckpoint(found).get(id);
    const pendingWrites = await writes.load(thread, ns, id, head.writes);
    const loaded = [];
    for (const [name, value] of own.values) loaded.push([name, await values.load(thread.codec, value)] as const);
    checkpoint.channel_values = Object.fromEntries(loaded);
    if (parent && checkpoint.v < SENDS_IN_A_CHANNEL) {
      head.below = undefined; // since more is read below it
      await takeSends(thread, ns, parent, checkpoint);
    }
    const parentConfig = parent ? thread.configOf(ns, parent) : undefined;
    return { config: thread.configOf(ns, id), checkpoint, metadata, parentConfig, pendingWrites };
  });
}

/** An older checkpoint has its Sends only in its parent's writes. */
async function takeSends(thread: Thread, ns: string, parent: string, checkpoint: Checkpoint): Promise<void> {
  const records = writes.byCheckpoint(await thread.gather([writes.read(thread, ns, [parent])])).get(parent);
  const sends = await writes.load(thread, ns, parent, records, [TASKS]);
  if (sends.length === 0) return;
  const versions = Object.values(checkpoint.channel_versions);
  checkpoint.channel_values[TASKS] = sends.map(([, , send]) => send);
  checkpoint.channel_versions[TASKS] = versions.length > 0 ? maxChannelVersion(...versions) : nextVersion();
}
