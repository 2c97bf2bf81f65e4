// Saves and loads the checkpoints of one thread. It is the namespace checkpoints/THREAD, and below it lie:
//
// heads/NS            a record for each checkpoint, by its id; it makes the others count
// values/NS/CHANNEL   the channel's values, each as a change to an earlier one
// writes/NS           a record for each call of putWrites
// pieces              the content of any of those that is too large for one record

import { isDeepStrictEqual } from "node:util";
import type { RunnableConfig } from "@langchain/core/runnables";
import {
  type ChannelVersions,
  type Checkpoint,
  type CheckpointMetadata,
  type CheckpointTuple,
  type DeltaChannelHistory,
  maxChannelVersion,
  type PendingWrite,
  type SerializerProtocol,
  TASKS,
} from "@langchain/langgraph-checkpoint";
import type * as t from "../../types.js";
import { memoriesOf } from "../runs.js";
import { dump, type Item, load } from "./codec.js";
import { Outbox } from "./outbox.js";
import { Reading } from "./reading.js";
import { between, broken, freshKey, gone, PAGE, type ReadOp, type Records, type Stored } from "./records.js";
import { type Entry, type Link, Value } from "./values.js";
import * as writes from "./writes.js";

const FIRST_PAGE = 64;

interface HeadFields {
  parent?: string;
  /** Of its ancestors. */
  number: number;
  channels: Record<string, Entry>;
}

type Head = Stored<HeadFields>;
type Content = [withoutValues: Item, metadata: Item, inline: Record<string, Item[]>];
export type Found = Reading<HeadFields>;

/** What saving a checkpoint needs of the one before. */
interface Parent {
  id?: string;
  number: number;
  versions: ChannelVersions;
  values: Map<string, Value>;
}

const nsOf = (head: Head) => head.namespace.at(-1)!;

export class Checkpoints {
  readonly #outbox = new Outbox((operations) => this.records.save(operations));
  /** That it has read or saved, of each graph and subgraph. */
  readonly #last = new Map<string, Parent>();

  constructor(
    private readonly threadId: string,
    readonly records: Records,
    private readonly serde: SerializerProtocol,
  ) {}

  /** Without an id it finds the latest. */
  async find(ns: string, id?: string, refreshTtl?: true): Promise<Found | undefined> {
    const where = { namespace: this.records.at("heads", ns), refreshTtl };
    const op: ReadOp = id ? { get: { ...where, key: id } } : { list: { ...where, order: "-key", limit: 1 } };
    const reply = await this.records.read(op);
    const [head] = memoriesOf(reply) as Head[];
    return head && new Reading(this.records, head, reply.validity);
  }

  /** The latest first. */
  async *all(ns: string | undefined, range: Pick<t.List, "start" | "end">): AsyncGenerator<Found, undefined> {
    const list: t.List = { namespace: this.records.at("heads").concat(ns ?? []), order: "-key", ...range };
    do {
      const page = await this.records.read({ list: { ...list, limit: list.cursor ? PAGE : FIRST_PAGE } });
      for (const head of page.memories) yield new Reading(this.records, head as Head, page.validity);
      list.cursor = page.cursor;
    } while (list.cursor);
  }

  async matches(found: Found, filter: Record<string, unknown>): Promise<boolean> {
    const metadata = await load<typeof filter>(this.serde, (await found.open<Content>(found.head))[1]);
    return Object.entries(filter).every(([name, wanted]) => isDeepStrictEqual(metadata[name], wanted));
  }

  async load(found: Found): Promise<CheckpointTuple> {
    const [ns, id, parent] = [nsOf(found.head), found.head.key, found.head.value.parent];
    const { own, checkpoint, metadata, written } = await this.#assemble(found, found.head, [this.#writes(ns, [id])]);
    const loaded = [...own.values].map(async ([name, value]) => [name, await value.load(this.serde)] as const);
    checkpoint.channel_values = Object.fromEntries(await Promise.all(loaded));
    if (checkpoint.v < 4 && parent) await this.#addSends(found, parent, checkpoint);
    this.#last.set(ns, own);
    return {
      config: this.#config(ns, id),
      checkpoint,
      metadata: await load<CheckpointMetadata>(this.serde, metadata),
      pendingWrites: await writes.loadAll(this.serde, found, written.get(id)),
      ...(parent && { parentConfig: this.#config(ns, parent) }),
    };
  }

  /** Before LangGraph's format 4, a checkpoint's sends were among the writes of its parent. */
  async #addSends(found: Found, parent: string, { channel_values, channel_versions }: Checkpoint): Promise<void> {
    const records = await found.gather([this.#writes(nsOf(found.head), [parent])]);
    const sends = await writes.loadAll(this.serde, found, [...records.values()], [TASKS]);
    channel_values[TASKS] = sends.map(([, , send]) => send);
    channel_versions[TASKS] = maxChannelVersion(1, ...Object.values(channel_versions));
  }

  async #assemble(found: Found, head: Head, more: ReadOp[] = []) {
    const [bare, metadata, inline] = await found.open<Content>(head);
    const channels = Object.entries(head.value.channels);
    const at = (name: string) => this.records.at("values", nsOf(head), name);
    const below = await found.gather<Link>(
      more.concat(...channels.map(([name, entry]) => Value.reads(at(name), entry))),
    );
    const checkpoint = await load<Checkpoint>(this.serde, bare);
    const own = asParent(checkpoint, head.value.number);
    for (const [name, entry] of channels)
      own.values.set(name, await new Value(entry, entry.leaps ? [] : inline[name]).assemble(found, at(name), below));
    return { own, checkpoint, metadata, written: writes.byCheckpoint(below.values()) };
  }

  /** Gives what DeltaChannels are rebuilt from: the nearest ancestor's value, and all writes since. */
  async deltas(found: Found, channels: string[]): Promise<Record<string, DeltaChannelHistory>> {
    const histories = noHistories(channels);
    const ancestors = await replayed(found, channels);
    if (ancestors.length === 0) return histories;
    const ids = ancestors.map(({ head }) => head.key);
    const written = writes.byCheckpoint((await found.gather([this.#writes(nsOf(found.head), ids)])).values());
    for (const { head, names } of ancestors.reverse()) {
      const seeded = names.filter((name) => Object.hasOwn(head.value.channels, name));
      const seeds = seeded.length > 0 ? (await this.#assemble(found, head)).own.values : undefined;
      for (const name of seeded) histories[name]!.seed = await seeds!.get(name)!.load(this.serde);
      for (const write of await writes.loadAll(this.serde, found, written.get(head.key), names))
        histories[write[1]]!.writes.push(write);
    }
    return histories;
  }

  async save(
    ns: string,
    after: string | undefined,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    changed: ChannelVersions,
  ): Promise<RunnableConfig> {
    const isCopy = metadata.source === "fork"; // LangGraph names no channel as changed then
    if (isCopy && !after && !this.records.anchor) throw gone(); // nothing would tie it to what it copies
    const parent = await this.#parent(ns, after);
    const own = asParent(checkpoint, parent.number + 1);
    const { channel_values, ...bare } = checkpoint;
    const puts: t.Put[] = [];
    const valueOf = async (name: string): Promise<Value> => {
      const before = parent.values.get(name);
      if (before && !Object.hasOwn(changed, name) && parent.versions[name] === own.versions[name]) return before;
      const value = await Value.of(this.serde, channel_values[name], before);
      value.save(before, (kind, link, edits) => {
        const key = `${String(own.number).padStart(9, "0")}.${freshKey()}`; // a fork has the same numbers
        puts.push(...this.records.record({ namespace: this.records.at("values", ns, name, kind), key }, link, edits));
        return key;
      });
      return value;
    };
    const names = Object.keys(channel_values).filter((name) => after || isCopy || Object.hasOwn(changed, name));
    const values = await Promise.all(names.map(async (name) => [name, await valueOf(name)] as const));
    own.values = new Map(values);

    const channels = Object.fromEntries(values.map(([name, { entry }]) => [name, entry]));
    const inline = Object.fromEntries(
      values.flatMap(([name, { entry, items }]) => (entry.leaps ? [] : [[name, items]])),
    );
    const content: Content = [await dump(this.serde, bare), await dump(this.serde, metadata), inline];
    const fields: HeadFields = { parent: after, number: own.number, channels };
    puts.push(...this.records.record(this.#head(ns, checkpoint.id), fields, content));
    await this.#outbox.checkpoint(puts, after ? this.#head(ns, after) : undefined);
    this.#last.set(ns, own);
    return this.#config(ns, checkpoint.id);
  }

  async #parent(ns: string, id?: string): Promise<Parent> {
    if (!id) return { number: -1, versions: {}, values: new Map() };
    if (this.#last.get(ns)?.id === id) return this.#last.get(ns)!;
    await this.#outbox.idle;
    const found = await this.find(ns, id);
    const parent = await found?.whileItLives(this.#assemble(found, found.head));
    if (!parent) throw gone();
    return parent.own;
  }

  /** A run's writes may come before their checkpoint, and it has its guard and its anchor instead. */
  async saveWrites(ns: string, id: string, task: writes.Task, given: PendingWrite[]): Promise<void> {
    const name = { namespace: this.records.at("writes", ns), key: writes.keyFor(id) };
    const puts = this.records.record(name, {}, await writes.contentOf(this.serde, task, given));
    await this.#outbox.writes(puts, this.#head(ns, id), this.records.guard !== undefined);
  }

  #head(ns: string, id: string): t.Name {
    return { namespace: this.records.at("heads", ns), key: id };
  }

  #writes(ns: string, ids: string[]): ReadOp {
    return writes.read(this.records.at("writes", ns), ids);
  }

  #config(ns: string, id: string): RunnableConfig {
    return { configurable: { thread_id: this.threadId, checkpoint_ns: ns, checkpoint_id: id } };
  }
}

function asParent({ id, channel_versions }: Checkpoint, number: number): Parent {
  return { id, number, versions: { ...channel_versions }, values: new Map() };
}

export const noHistories = (channels: string[]): Record<string, DeltaChannelHistory> =>
  Object.fromEntries(channels.map((name) => [name, { writes: [] }]));

/** Gives the ancestors that some DeltaChannels are rebuilt from, the nearest first, each with those that need it. */
async function replayed(found: Found, names: string[]): Promise<{ head: Head; names: string[] }[]> {
  const [ancestors, known] = [[] as { head: Head; names: string[] }[], new Map<string, Head>()];
  for (let id = found.head.value.parent; id && names.length > 0;) {
    if (!known.has(id)) {
      const [page] = await found.read([between(found.head.namespace, undefined, id, known.size ? PAGE : FIRST_PAGE)]);
      for (const each of memoriesOf(page!)) known.set(each.key, each as Head);
    }
    const head = known.get(id);
    if (!head) throw broken();
    ancestors.push({ head, names });
    names = names.filter((name) => !Object.hasOwn(head.value.channels, name));
    id = head.value.parent;
  }
  return ancestors;
}
