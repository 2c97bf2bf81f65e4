// Reads of many checkpoints.

import { isDeepStrictEqual } from "node:util";
import type { CheckpointMetadata, CheckpointTuple, DeltaChannelHistory } from "@langchain/langgraph-checkpoint";
import { nameOf } from "../../guard/notes.js";
import type * as t from "../../types.js";
import { emptied, NEEDS, RUN, type Stored, type StoredHead } from "./fields.js";
import { type Head, nsOf, whileItLives } from "./heads.js";
import { asParent, deltasOf, load, openHead } from "./loading.js";
import { between, gone, GoneError, PAGE, type Thread } from "./thread.js";
import * as values from "./values.js";
import * as writes from "./writes.js";

const FIRST_PAGE = 64;

/** A way through a thread's checkpoints, the latest first. Each is loaded when it is due, so it is valid then. */
export class Listing {
  #ahead: Head[] = [];
  #cursor: string | null | undefined;
  #hasGiven = false;

  constructor(
    private readonly thread: Thread,
    private readonly range: Pick<t.List, "namespace" | "start" | "end">,
    private readonly filter: object = {},
  ) {}

  /** Gives the id of the next. */
  async peek(): Promise<string | undefined> {
    while (this.#ahead.length === 0 && this.#cursor !== null) {
      const list = {
        ...this.range,
        order: "-key",
        limit: this.#cursor ? PAGE : FIRST_PAGE,
        cursor: this.#cursor,
      } as const;
      const { records, cursor, validity } = (await this.thread.read({ list }))[0]!;
      this.#ahead = (records as StoredHead[]).flatMap((record) => (emptied(record) ? [] : [{ record, validity }]));
      this.#cursor = cursor;
    }
    return this.#ahead[0]?.record.key;
  }

  /** Gives that one, unless it has gone or the filter leaves it out. */
  async take(): Promise<CheckpointTuple | false | undefined> {
    const isWanted = (metadata: CheckpointMetadata) =>
      Object.entries(this.filter).every(([name, value]) => isDeepStrictEqual(Reflect.get(metadata, name), value));
    const found = await load(this.thread, this.#ahead.shift()!, isWanted);
    this.#hasGiven ||= !!found;
    // A prune may have kept only later ones.
    if (found === undefined && !this.#hasGiven) [this.#ahead, this.#cursor] = [[], undefined];
    return found;
  }
}

export async function nextOf(listings: Listing[]): Promise<CheckpointTuple | undefined> {
  for (;;) {
    let latest: { id: string; listing: Listing } | undefined;
    for (const listing of listings) {
      const id = await listing.peek();
      if (id !== undefined && (!latest || writes.byBytes(id, latest.id) > 0)) latest = { id, listing };
    }
    if (!latest) return undefined;
    const found = await latest.listing.take();
    if (found) return found;
  }
}

/** Gives the checkpoint that a subgraph replays from. If that was pruned, it must not start from any other. */
export async function replayStart(thread: Thread, ns: string, before: string): Promise<CheckpointTuple | undefined> {
  const namespace = thread.at("heads", ns);
  const [last, first] = await thread.read(
    { list: { namespace, order: "-key", end: before, limit: 1 } },
    { list: { namespace, order: "key", limit: 1 } },
  );
  const [record, oldest] = [last!.records[0], first!.records[0]] as (StoredHead | undefined)[];
  if (!record) {
    if (oldest?.value.parent && !(RUN in oldest.value)) throw gone(oldest.value.parent); // an older saver's prune left no trace
    return undefined;
  }
  const found = await load(thread, { record, validity: last!.validity });
  if (!found) throw gone(record.key);
  return found;
}

type Histories = Record<string, DeltaChannelHistory>;

/** Gives what DeltaChannels are rebuilt from, or undefined if the checkpoint has gone. */
export const deltas = (thread: Thread, head: Head, channels: string[]) =>
  whileItLives(thread, { ...head, below: undefined }, async (): Promise<Histories> => {
    const [ns, ancestors] = [nsOf(head.record), await replayed(thread, head.record, channels)];
    const histories: Histories = Object.fromEntries(channels.map((name) => [name, { writes: [] }]));
    if (ancestors.length === 0) return histories;
    const found = await thread.gather([
      writes.read(
        thread,
        ns,
        ancestors.map(({ record }) => record.key),
      ),
    ]);
    const byCheckpoint = writes.byCheckpoint(found);
    for (const { record, child, names } of ancestors.reverse()) {
      const isThere = (key: string) =>
        found.has(nameOf({ namespace: thread.at("writes", ns), key: `${record.key}/${key}` }));
      if (!(child.value[NEEDS] ?? []).every(isThere)) throw new GoneError();
      const seeded = names.filter((name) => fills(record, name));
      const seeds = seeded.length > 0 ? (await asParent(thread, record)).values : undefined;
      for (const name of seeded) histories[name]!.seed = await values.load(thread.codec, seeds!.get(name)!);
      for (const write of await writes.load(thread, ns, record.key, byCheckpoint.get(record.key), names))
        histories[write[1]]!.writes.push(write);
    }
    return histories;
  });

const fills = (head: StoredHead, channel: string) => Object.hasOwn(head.value.channels, channel);

/** Gives the ancestors that DeltaChannels are rebuilt from, the nearest first, each with the names that need it. */
async function replayed(thread: Thread, head: StoredHead, channels: string[]) {
  const ancestors: { record: StoredHead; child: StoredHead; names: string[] }[] = [];
  const known = new Map<string, Stored>();
  for (let [child, names] = [head, channels]; names.length > 0 && child.value.parent;) {
    const id = child.value.parent;
    if (!known.has(id)) {
      const [page] = await thread.read(between(head.namespace, undefined, id, known.size > 0 ? PAGE : 4 * FIRST_PAGE));
      for (const each of page!.records) known.set(each.key, each);
    }
    const record = known.get(id) as StoredHead | undefined;
    if (!record || emptied(record)) {
      if (await needsParent(thread, child, names, [...known.values()])) throw new GoneError();
      break;
    }
    ancestors.push({ record, child, names });
    [child, names] = [record, names.filter((name) => !fills(record, name))];
  }
  return ancestors;
}

/**
 * LangGraph also asks for the history of a channel whose reducer has given undefined. That was empty at this head, so
 * only a DeltaChannel needs the parent. One without a version has yet to be written. The graph that saved the head may
 * lack a DeltaChannel, so the nearest head before the gap counts too.
 */
async function needsParent(thread: Thread, head: StoredHead, channels: string[], known: Stored[]): Promise<boolean> {
  const { checkpoint, metadata } = await openHead(thread, head);
  const unfilled = channels.filter((name) => Object.hasOwn(checkpoint.channel_versions, name) && !fills(head, name));
  const hasDelta = (deltas: string[]) => deltas.some((name) => unfilled.includes(name));
  if (unfilled.length === 0) return false;
  if (hasDelta(deltasOf(metadata))) return true;
  const earlier = known.find((each) => each.key < head.key && !emptied(each)); // they come from the latest down
  return !!earlier && hasDelta(deltasOf((await openHead(thread, earlier as StoredHead)).metadata));
}
