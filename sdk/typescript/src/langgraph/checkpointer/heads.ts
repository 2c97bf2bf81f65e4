// Finds a checkpoint's head, and hands on what was read below it only while it lives.

import type { Validity } from "../../clock.js";
import { NotFoundError } from "../../errors.js";
import { nameOf } from "../../guard/notes.js";
import type * as t from "../../types.js";
import { waitPast } from "./clocks.js";
import { emptied, type Entry, RUN, type Stored, type StoredHead } from "./fields.js";
import * as guesses from "./guesses.js";
import {
  between,
  byName,
  GoneError,
  nameIn,
  PAGE,
  type ReadOp,
  READS_AT_ONCE,
  type Records,
  type Reply,
  restOf,
  SAVED,
  type Thread,
} from "./thread.js";
import * as values from "./values.js";
import * as writes from "./writes.js";

export interface Head {
  record: StoredHead;
  validity: Validity;
  /** Its writes and values, if they came in one reply with it. */
  below?: Records;
  /** Those that have been loaded with it. */
  writes?: Stored[];
}

export const nsOf = (head: Stored) => head.namespace.at(-1)!;

/** Without an id it finds the latest. */
export async function find(thread: Thread, ns: string, id?: string): Promise<Head | undefined> {
  const namespace = thread.at("heads", ns);
  let op: ReadOp | undefined = id ? { get: { namespace, key: id } } : between(namespace, undefined, undefined, 1);
  while (op) {
    const { records, cursor, validity }: Reply = (await thread.read(op))[0]!;
    const record = records.find((each) => !emptied(each)) as StoredHead | undefined;
    if (record) return { record, validity };
    op = cursor ? { list: { ...between(namespace).list, cursor } } : undefined;
  }
  return undefined;
}

/** The latest may be a subgraph's, and replays and prunes compare its id with the root's. */
const latestOfAll = (thread: Thread) => between(thread.at("heads"), undefined, undefined, 1);

export async function waitPastAll(thread: Thread): Promise<void> {
  for (const { key } of (await thread.read(latestOfAll(thread)))[0]!.records) await waitPast(key);
}

/** Asks for its records too, if this process has seen the thread. With waits, it does as waitPastAll. */
export async function findLatest(thread: Thread, ns: string, waits: boolean): Promise<Head | undefined> {
  const ops = [between(thread.at("heads", ns), undefined, undefined, 1), ...(waits ? [latestOfAll(thread)] : [])];
  const guess = guesses.recall(thread, ns);
  let ahead = guess
    ? [writes.readSince(thread, ns, guess.id), ...valueReads(thread, ns, guess.channels, values.readsSince)]
    : [];
  if (ops.length + ahead.length > READS_AT_ONCE) ahead = [];
  const replies = await thread.read(...ops, ...ahead);
  for (const { key } of waits ? replies[1]!.records : []) await waitPast(key);
  const record = replies[0]!.records[0] as StoredHead | undefined;
  if (!record) return undefined;
  if (emptied(record)) return find(thread, ns);
  const [found, { channels }] = [byName(replies), record.value];
  guesses.note(thread, ns, { id: record.key, channels });
  const hasWrites = ahead.length > 0 && writes.hasAll(guess!.id, replies[ops.length]!, record.key);
  const hasValue = ([name, entry]: [string, Entry]) => values.isAmong(thread.at("values", ns, name), entry, found);
  const isWhole = hasWrites && Object.entries(channels).every(hasValue);
  return { record, validity: replies[0]!.validity, below: isWhole ? found : undefined };
}

export const valueReads = (thread: Thread, ns: string, channels: Record<string, Entry>, reads = values.reads) =>
  Object.entries(channels).flatMap(([name, entry]) => reads(thread.at("values", ns, name), entry));

/** Reads the head again beside them, if one reply can hold all. That spares a second look at it. */
export async function recordsBelow(thread: Thread, head: Head): Promise<Records> {
  const { record } = head;
  const ops = [
    writes.read(thread, nsOf(record), [record.key]),
    ...valueReads(thread, nsOf(record), record.value.channels),
  ];
  if (ops.length >= READS_AT_ONCE) return thread.gather(ops);
  const [again, ...pages] = await thread.read({ get: nameIn(record) }, ...ops);
  if (!isSame(again!.records[0], record)) throw new GoneError();
  const rest = restOf(ops, pages);
  if (rest.length > 0) return new Map([...byName(pages), ...(await thread.gather(rest))]);
  head.validity = again!.validity;
  return (head.below = byName(pages));
}

/**
 * Gives what was read below a head, or undefined if that has gone by the end.
 *
 * Nothing tells writes that have gone from none, so only what came in one reply with the head needs no second look.
 * Only writes may go before their head, with a later run that made them. Then it reads again.
 */
export async function whileItLives<T>(thread: Thread, head: Head, read: () => Promise<T>): Promise<T | undefined> {
  const { record } = head;
  for (;;) {
    const result = await read().catch((error: unknown) => {
      if (error instanceof GoneError) return error;
      throw error;
    });
    const isBroken = result instanceof GoneError;
    if (!isBroken && head.below && !head.validity.lapsed) return result;
    const ownWrites = head.writes?.length ? [writes.read(thread, nsOf(record), [record.key])] : [];
    const now = await thread.gather([{ get: nameIn(record) }, ...ownWrites]);
    if (!isSame(now.get(nameOf(record)), record)) return undefined;
    if (head.writes?.some((each) => !now.has(nameOf(each)))) {
      head.below = head.writes = undefined;
      continue;
    }
    if (!isBroken) return result;
    throw new NotFoundError(
      `checkpoint ${record.key} has lost a record, so an erase or a policy has covered only a part of its thread; delete the thread`,
    );
  }
}

export const isSame = (now: Stored | undefined, head: t.Memory) =>
  now !== undefined && !emptied(now) && now.createdAt.getTime() === head.createdAt.getTime();

/**
 * Throws if a thread without checkpoints has had some. Those of subgraphs may come before the root's first.
 *
 * An older saver left no mark, and the values of a first checkpoint may come before it. Records with a run's tag lack
 * the mark only where a restore has repeated a delete of runs.
 */
export async function checkNew(thread: Thread): Promise<void> {
  const latest = (...labels: string[]) => between(thread.at(...labels), undefined, undefined, 1);
  const theMark = { get: { namespace: thread.at("marks"), key: SAVED } };
  const replies = await thread.read(latest("heads", ""), latest("values", ""), latest("heads"), theMark);
  const [root, value, head, mark] = replies.map(({ records }) => records[0]);
  let isBroken = !root && !!value && parseInt(value.key) > 0 && !emptied(value) && (!!mark || !(RUN in value.value));
  if (mark && !head) {
    // A delete of runs leaves the marks. It sets this one apart, so it may outlive the thread, like what was emptied.
    const { records } = (await thread.read({ list: { namespace: thread.namespace, limit: PAGE } }))[0]!;
    isBroken ||= !records.every((each) => each.namespace[2] === "marks" || (!mark.expiresWith && emptied(each)));
  }
  if (!isBroken) return;
  throw new NotFoundError(
    `thread ${thread.address.thread_id} has records but no checkpoint: a copy into it has not ended, or an erase, ` +
      "a policy or a restore has covered only a part of it; delete the thread to start anew",
  );
}
