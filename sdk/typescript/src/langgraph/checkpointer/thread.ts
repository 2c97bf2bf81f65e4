// The records of one thread: reading them in few requests, and saving them under a run's guard.

import { randomBytes } from "node:crypto";
import type { RunnableConfig } from "@langchain/core/runnables";
import type { ChannelVersions } from "@langchain/langgraph-checkpoint";
import type { Lethe } from "../../client.js";
import { NotFoundError, RevisionMismatchError, StaleEpochError } from "../../errors.js";
import { type Guard, memoriesOf, nameOf, type Run } from "../../guard/notes.js";
import { Sender } from "../../guard/sender.js";
import type * as t from "../../types.js";
import { currentGuard } from "../current.js";
import { type Codec, pack, unpack } from "./codec.js";
import { asSaved, emptied, type Fields, RUN, type Stored } from "./fields.js";
import { LongIntegers } from "./integers.js";
import type { Place } from "./placement.js";
import type { Value } from "./values.js";
import { Visit } from "./visits.js";

export const ROOT = "checkpoints";
export const SAVED = "saved"; // the key of a mark
export const PAGE = 1000;
/** Each may add a whole record to a reply that is full. */
export const READS_AT_ONCE = 8;

const PIECE_BYTES = 1_000_000;
const BATCH_BYTES = 6_000_000; // which leaves room for the guard
const BATCH_OPERATIONS = 490; // which leaves room for the checks
const ALWAYS_FIT = 5; // records, however large

export type ReadOp = { get: t.Get } | { list: t.List };
export type Put = t.Put & { value: Fields };
/** Records by their names. */
export type Records = Map<string, Stored>;

/** A record that another one names is not there. */
export class GoneError extends Error {}

export const gone = (id: string) =>
  new StaleEpochError(`checkpoint ${id} has been erased or has expired; drop what was read from it`);

export const randomHex = (bytes: number) => randomBytes(bytes).toString("hex");

/** Reads from the last key down to the first, which costs nothing for those below. */
export const between = (namespace: t.Namespace, first?: string, last?: string, limit = PAGE) => ({
  list: { namespace, order: "-key", start: first, end: last && `${last}\0`, limit } satisfies t.List,
});

/** What saving a checkpoint needs of the one before. */
export interface Parent {
  id: string | null;
  number: number;
  versions: ChannelVersions;
  values: Map<string, Value>;
  /** Of its head. */
  revision: number;
}

/** What a run remembers of a thread. All of it is committed, and none of it changes. */
class Known {
  /** By graph, the checkpoint that it has read or saved last. */
  readonly last = new Map<string, Parent>();
  /** By graph and checkpoint, the channels that each record of writes is for. */
  readonly writes = new Map<string, Map<string, string[]>>();
  readonly integers = new LongIntegers();
  /** The guard knows nothing of expiry. So a save without a parent needs the run's latest checkpoint to live. */
  anchor?: t.Check;
}

const knownByRun = new WeakMap<Guard, Map<string, Known>>();
/** The latest of each thread. */
const deletesByRun = new WeakMap<Run, Map<string, Promise<void>>>();

export interface Settings {
  client: Lethe;
  codec: Codec;
  lifetime: t.Lifetime;
}

export class Thread {
  readonly client: Lethe;
  readonly codec: Codec;
  readonly owner: string;
  readonly namespace: t.Namespace;
  /** Outside a run there is none, and each call knows nothing of the others. */
  readonly visit?: Visit;
  readonly known: Known;
  readonly #lifetime: t.Lifetime;

  /** The address is what a config needs to name the thread. */
  constructor(
    { client, codec, lifetime }: Settings,
    { owner, label }: Place,
    readonly address: { thread_id: string },
  ) {
    [this.client, this.#lifetime, this.owner, this.namespace] = [client, lifetime, owner, [ROOT, label]];
    const guard = currentGuard(client);
    this.visit = guard && new Visit(client, guard, owner, this.namespace);
    const threads = (guard && knownByRun.get(guard)) ?? new Map<string, Known>();
    this.known = threads.get(this.key) ?? new Known();
    this.codec = codec.noting(this.known.integers);
    if (guard) knownByRun.set(guard, threads.set(this.key, this.known));
  }

  get key(): string {
    return JSON.stringify([this.owner, this.namespace[1]]);
  }

  at(...labels: string[]): t.Namespace {
    return [...this.namespace, ...labels];
  }

  configOf(ns: string, id: string): RunnableConfig {
    return { configurable: { ...this.address, checkpoint_ns: ns, checkpoint_id: id } };
  }

  noteWrites(ns: string, id: string, key: string, channels: string[]): void {
    const name = JSON.stringify([ns, id]);
    this.known.writes.set(name, (this.known.writes.get(name) ?? new Map<string, string[]>()).set(key, channels));
  }

  takeWrites(ns: string, id: string | undefined): [key: string, channels: string[]][] {
    const name = JSON.stringify([ns, id]);
    const written = [...(this.known.writes.get(name) ?? [])];
    this.known.writes.delete(name);
    return written;
  }

  /** Gives the replies to a few reads, which are of one moment. */
  async read(...operations: ReadOp[]): Promise<Reply[]> {
    const replies = await this.client.batch({ owner: this.owner, operations });
    await this.visit?.note(replies[0]!);
    return replies.map((reply) => ({
      records: memoriesOf(reply).map(asSaved),
      cursor: "cursor" in reply ? reply.cursor : null,
      validity: reply.validity,
    }));
  }

  async get(name: t.Get): Promise<Stored | undefined> {
    return (await this.read({ get: name }))[0]!.records[0];
  }

  /** Gives all that the reads find, on all their pages. */
  async gather(operations: ReadOp[]): Promise<Records> {
    const [waiting, all] = [[...operations], [] as Reply[]];
    while (waiting.length > 0) {
      const sent = waiting.splice(0, READS_AT_ONCE);
      const replies = await this.read(...sent);
      waiting.push(...restOf(sent, replies));
      all.push(...replies);
    }
    return byName(all);
  }

  /** Gives the contents that they were made with. */
  async open<Content>(records: Stored[]): Promise<Content[]> {
    if (records.some(emptied)) throw new GoneError();
    const piecesOf = ({ value }: Stored) => (value.pieces ?? []).map((key) => ({ namespace: this.at("pieces"), key }));
    const found = await this.gather(records.flatMap(piecesOf).map((get) => ({ get })));
    const textOf = (name: t.Name) => {
      const piece = found.get(nameOf(name));
      if (!piece || emptied(piece)) throw new GoneError();
      return piece.value.text;
    };
    return records.map((record) => unpack(record.value.text ?? piecesOf(record).map(textOf).join("")) as Content);
  }

  /** Gives the puts of a record. Any pieces come first, under fresh names, so only the last put shows anything. */
  record(name: t.Name, fields: Fields, content: unknown): Put[] {
    const text = pack(content);
    if (text.length <= PIECE_BYTES / 2) return [this.#put(name, { ...fields, text })];
    const pieces = [];
    for (let at = 0; at < text.length; at += PIECE_BYTES)
      pieces.push(
        this.#put({ namespace: this.at("pieces"), key: randomHex(12) }, { text: text.slice(at, at + PIECE_BYTES) }),
      );
    return [...pieces, this.#put(name, { ...fields, pieces: pieces.map(({ key }) => key) })];
  }

  /** Saves in order, and the last ones together. Gives the revision of the last. */
  async save(puts: Put[], tag: string | null, checks: t.Check[]): Promise<number> {
    // The tag lets a delete of the run find those that no head leads to, as after a save that broke off.
    if (tag) for (const put of puts) put.value[RUN] = tag;
    const [first, last] = [puts[0]!, puts.at(-1)!];
    const isHead = last.namespace[2] === "heads";
    const mark = isHead ? [this.#put({ namespace: this.at("marks"), key: SAVED }, {})] : [];
    let made: t.Check | undefined; // until the last comes, a delete of the run takes the others for strays
    let results: t.Written[] = [];
    for (const batch of batches([...puts, ...mark])) {
      try {
        results = await this.#send(batch, made ? [made, ...checks] : checks);
      } catch (error) {
        if (made && error instanceof RevisionMismatchError && !(await this.get(nameIn(first)))) throw gone(last.key);
        throw error;
      }
      made ??= { ...nameIn(first), ifRevision: results[0]!.revision };
    }
    if (isHead) this.known.anchor = nameIn(last);
    return results.at(-1 - mark.length)!.revision;
  }

  /** A run's deletes of one thread take turns, or each would take the other for a stranger's. */
  erase(): Promise<void> {
    const run = this.visit?.guard.run;
    if (!run) return this.#erase();
    const deletes = deletesByRun.get(run) ?? new Map<string, Promise<void>>();
    const turn = Promise.allSettled([deletes.get(this.key)]).then(() => this.#erase());
    deletesByRun.set(run, deletes.set(this.key, turn));
    return turn;
  }

  async #erase(): Promise<void> {
    const erased = await this.client.eraseNamespace({ owner: this.owner, namespace: this.namespace });
    if (!(await this.visit?.excuse(erased))) return;
    const { guard } = this.visit!;
    for (const each of guard.run.sharing(this.owner, guard)) knownByRun.get(each)?.delete(this.key);
  }

  async #send(puts: Put[], given: t.Check[]): Promise<t.Written[]> {
    const sender = new Sender(this.client, this.visit?.guard, this.owner);
    for (;;) {
      const { anchor } = this.known;
      const checks = given.length > 0 || !anchor ? given : [anchor];
      try {
        const results = await sender.send([...checks.map((check) => ({ check })), ...puts.map((put) => ({ put }))]);
        return results.slice(checks.length) as t.Written[];
      } catch (error) {
        if (!(error instanceof NotFoundError) || checks.length === 0) throw error;
        // Otherwise the run has gone on, and a prune may have followed.
        if (given.length > 0 || anchor === this.known.anchor) throw gone(checks.at(-1)!.key);
      }
    }
  }

  #put(name: t.Name, value: Fields): Put {
    return { ...name, value, ...this.#lifetime, expiresWith: this.namespace, index: false };
  }
}

export interface Reply {
  records: Stored[];
  cursor: string | null;
  validity: t.Read["validity"];
}

export const nameIn = ({ namespace, key }: t.Name): t.Name => ({ namespace, key });

export const byName = (replies: Reply[]): Records =>
  new Map(replies.flatMap(({ records }) => records.map((record) => [nameOf(record), record] as const)));

/** Gives the reads of the next pages. */
export const restOf = (sent: ReadOp[], replies: Reply[]): ReadOp[] =>
  sent.flatMap((op, i) =>
    "list" in op && replies[i]!.cursor ? [{ list: { ...op.list, cursor: replies[i]!.cursor } }] : [],
  );

/** Fills them from the end, so that the last puts share one. */
function batches(puts: Put[]): Put[][] {
  if (puts.length <= ALWAYS_FIT) return [puts];
  const all: Put[][] = [[]];
  let total = 0;
  for (const put of puts.toReversed()) {
    const size = Buffer.byteLength(JSON.stringify(put));
    if (total + size > BATCH_BYTES || all[0]!.length === BATCH_OPERATIONS) {
      all.unshift([]);
      total = 0;
    }
    all[0]!.unshift(put);
    total += size;
  }
  return all;
}
