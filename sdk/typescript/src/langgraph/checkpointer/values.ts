// A channel's values. A list that grows is not saved anew at each step: a record has only what is new.
//
// A value is a list of serialized items. A record has slices of the items of its base, and new items. To keep the chain
// of records short, every so many steps a leap takes the place of the steps since the last leap.

import { Buffer } from "node:buffer";
import { isDeepStrictEqual } from "node:util";
import { BaseMessage } from "@langchain/core/messages";
import { nameOf } from "../../guard/notes.js";
import type * as t from "../../types.js";
import type { Codec, Typed } from "./codec.js";
import type { Entry, Stored } from "./fields.js";
import { between, GoneError, PAGE, type Put, randomHex, type ReadOp, type Records, type Thread } from "./thread.js";

const INLINE_BYTES = 256; // so much costs less in each head than the way to a record
const NAME_BYTES = 3000; // a wide join's name holds those of all its nodes, and may not fit in a namespace
const STEPS_A_LEAP = 16;
const SPARE_LEAPS = 4; // that other processes may have added since a guess
const KINDS = ["leaps", "steps"] as const;

type Kind = (typeof KINDS)[number];
type Edit = [from: number, to: number] | Typed;

export interface Value {
  entry: Entry;
  items: Typed[];
  /** The items as of the last leap. */
  leapt: Typed[];
  /** That a read goes through. */
  leapsBytes: number;
  /** Likewise, for each. */
  stepsBytes: number[];
}

export const inline = (entry: Entry, items: Typed[]): Value => ({
  entry,
  items,
  leapt: [],
  leapsBytes: 0,
  stepsBytes: [],
});

/** The items that objects were loaded from, where those may hold more. */
const origins = new WeakMap<object, Typed>();

/** For each such item, an object that no node can reach, and the text that it would be saved as. */
const copies = new WeakMap<Typed, { object: unknown; text: string }>();

export async function load(codec: Codec, { entry, items }: Value): Promise<unknown> {
  const loaded = await codec.loadAll(items);
  loaded.forEach((object, i) => {
    if (object instanceof Object && codec.loadsInPart(items[i]!)) origins.set(object, items[i]!);
  });
  return entry.list ? loaded : loaded[0];
}

/** JavaScript's serializer keeps only a part of some objects of Python. So items that are as in the source keep its bytes. */
export async function dump(codec: Codec, value: unknown, source?: Value): Promise<Value> {
  const list = Array.isArray(value) && typeof value[0] !== "number";
  const objects = list ? (value.slice() as unknown[]) : [value];
  const items = await codec.dumpAll(objects);
  if (source?.items.some((item) => codec.loadsInPart(item)))
    return inline({ list }, await keep(codec, objects, items, source.items));
  const exact = items.map((item) => codec.exact(item));
  return inline({ list }, exact);
}

async function keep(codec: Codec, objects: unknown[], items: Typed[], stored: Typed[]): Promise<Typed[]> {
  const own = objects.map((object) => origins.get(object as object));
  await makeCopies(codec, [...stored, ...own.filter((item) => item !== undefined)]);
  const byText = new Map<string, Typed[]>(); // several may have one text, and are taken in their order
  for (const item of stored.toReversed()) {
    const text = copies.get(item)?.text ?? textOf(item);
    if (!byText.get(text)?.push(item)) byText.set(text, [item]);
  }
  const kept: Typed[] = [];
  for (const [i, item] of items.entries()) {
    const [object, origin, text] = [objects[i], own[i], textOf(item)];
    // The text alone would miss a change from Infinity to null, or within a message's set.
    const isSame = (each: Typed) => !copies.has(each) || isDeepStrictEqual(copies.get(each)!.object, object);
    if (origin && copies.get(origin)?.text === text && isSame(origin)) {
      kept.push(origin);
      continue;
    }
    const [exact, alike] = [codec.exact(item), byText.get(text) ?? []];
    let at = alike.findLastIndex(isSame);
    if (at < 0 && alike.length > 0 && !origin && (await isMessageFromText(codec, object, item))) at = alike.length - 1;
    kept.push(at < 0 ? exact : alike.splice(at, 1)[0]!);
  }
  return kept;
}

async function makeCopies(codec: Codec, items: Typed[]): Promise<void> {
  const unread = [...new Set(items)].filter((item) => !copies.has(item) && codec.loadsInPart(item));
  const loaded = await codec.loadAll(unread);
  const rewritten = await codec.dumpAll(loaded);
  unread.forEach((item, i) => copies.set(item, { object: loaded[i], text: textOf(rewritten[i]!) }));
}

/** A subgraph writes all messages back. In a step that is resumed, they come from the text of that write. */
async function isMessageFromText(codec: Codec, object: unknown, item: Typed): Promise<boolean> {
  return BaseMessage.isInstance(object) && isDeepStrictEqual(await codec.load(item), object);
}

/** The number counts the checkpoint's ancestors, so a chain's keys rise. */
export function save(
  thread: Thread,
  namespace: t.Namespace,
  number: number,
  value: Value,
  before?: Value,
): [Value, Put[]] {
  const { entry, items } = value;
  const size = bytesOf(items);
  if (size <= INLINE_BYTES || Buffer.byteLength(namespace.join("")) > NAME_BYTES) return [value, []];
  const key = `${String(number).padStart(9, "0")}.${randomHex(8)}`; // a fork has the same numbers
  const record = (kind: Kind, base: string | null, edits: Edit[]) =>
    thread.record({ namespace: [...namespace, kind], key }, { base }, edits);
  const leap = (first: string, leapsBytes: number): Value => ({
    ...inline({ ...entry, leaps: [first, key] }, items),
    leapt: items,
    leapsBytes,
  });

  // A chain ends once half of what a read would go through is out of use.
  if (entry.list && before?.entry.leaps) {
    const { leaps, steps } = before.entry;
    const step = editsOf(before.items, items);
    const stepsBytes = [...before.stepsBytes, bytesOf(step)];
    if (stepsBytes.length < STEPS_A_LEAP && stepsBytes.reduce((a, b) => a + b, before.leapsBytes) < 2 * size) {
      const chains: Entry = { ...entry, leaps, steps: [steps?.[0] ?? key, key] };
      return [{ ...before, entry: chains, items, stepsBytes }, record("steps", steps?.[1] ?? null, step)];
    }
    const edits = editsOf(before.leapt, items);
    const total = before.leapsBytes + bytesOf(edits);
    if (total < 2 * size) return [leap(leaps[0], total), record("leaps", leaps[1], edits)];
  }
  return [leap(key, size), record("leaps", null, items)];
}

export const reads = (namespace: t.Namespace, entry: Entry): ReadOp[] =>
  KINDS.flatMap((kind) => (entry[kind] ? [between([...namespace, kind], ...entry[kind])] : []));

/** Gives reads for a value or, if it is a list that has been growing, for what it has most likely become since. */
export function readsSince(namespace: t.Namespace, entry: Entry): ReadOp[] {
  // One that has not grown may be replaced at each step, and all of those would be read.
  if (!entry.leaps || (entry.leaps[0] === entry.leaps[1] && !entry.steps)) return reads(namespace, entry);
  const [first, last] = entry.leaps;
  const leaps = Math.floor((parseInt(last) - parseInt(first)) / STEPS_A_LEAP) + 1 + SPARE_LEAPS;
  return [
    between([...namespace, "leaps"], first, undefined, Math.min(leaps, PAGE)),
    between([...namespace, "steps"], last, undefined, STEPS_A_LEAP),
  ];
}

/** Gives a value's records of one kind, the first first, or undefined if one is missing. */
function chain(namespace: t.Namespace, entry: Entry, kind: Kind, found: Records): Stored[] | undefined {
  const records = [];
  for (let key: string | null | undefined = entry[kind]?.[1]; key; key = records.at(-1)!.value.base) {
    const record: Stored | undefined = found.get(nameOf({ namespace: [...namespace, kind], key }));
    if (!record) return undefined;
    records.push(record);
  }
  return records.reverse();
}

export const isAmong = (namespace: t.Namespace, entry: Entry, found: Records) =>
  KINDS.every((kind) => chain(namespace, entry, kind, found));

/** Takes what its reads have found. */
export async function assemble(thread: Thread, namespace: t.Namespace, entry: Entry, found: Records): Promise<Value> {
  const [leapRecords, stepRecords] = KINDS.map((kind) => chain(namespace, entry, kind, found));
  if (!leapRecords || !stepRecords) throw new GoneError();
  const steps = await thread.open<Edit[]>([...leapRecords, ...stepRecords]);
  const leaps = steps.splice(0, leapRecords.length);
  const leapt = leaps.reduce(apply, []);
  return {
    entry,
    items: steps.reduce(apply, leapt),
    leapt,
    leapsBytes: bytesOf(leaps.flat()),
    stepsBytes: steps.map(bytesOf),
  };
}

const textOf = ([type, data]: Typed) => `${type}:${Buffer.from(data).toString("latin1")}`;

const isItem = (edit: Edit): edit is Typed => typeof edit[0] === "string";

const bytesOf = (edits: Edit[]) => edits.reduce((sum, edit) => sum + (isItem(edit) ? edit[1].length + 1 : 0), 0);

function apply(base: Typed[], edits: Edit[]): Typed[] {
  const items: Typed[] = [];
  for (const edit of edits) {
    if (isItem(edit)) items.push(edit);
    else for (let at = edit[0]; at < edit[1]; at++) items.push(base[at]!);
  }
  return items;
}

function editsOf(base: Typed[], items: Typed[]): Edit[] {
  const isKept = ([type, data]: Typed, at: number) =>
    type === items[at]?.[0] && Buffer.compare(data, items[at][1]) === 0;
  if (base.every(isKept)) return [[0, base.length], ...items.slice(base.length)];
  const places = new Map(base.map((item, at) => [textOf(item), at]));
  const edits: Edit[] = [];
  for (const item of items) {
    const [at, last] = [places.get(textOf(item)), edits.at(-1)];
    if (at === undefined) edits.push(item);
    else if (last?.[1] === at) last[1] = at + 1;
    else edits.push([at, at + 1]);
  }
  return edits;
}
