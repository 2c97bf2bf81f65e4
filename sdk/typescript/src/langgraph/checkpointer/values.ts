// A channel's values. A list that grows is not saved anew at each step: a record has only what is new.
//
// A value is a list of items; one that is no list has a single item. A record has slices of the items of its base, and new
// items. Reading thus follows a chain of records. To keep that short, every so many steps a leap takes the place of the steps
// since the last leap.

import type { SerializerProtocol } from "@langchain/langgraph-checkpoint";
import { nameOf } from "../runs.js";
import { dump, type Item } from "./codec.js";
import { alike, likeness, loadList } from "./messages.js";
import type { Reading } from "./reading.js";
import { between, broken, type ReadOp, type Stored } from "./records.js";

const INLINE_SIZE = 256; // so much costs less in each head than the way to a record
const STEPS_A_LEAP = 16;
const KINDS = ["leaps", "steps"] as const;

type Kind = (typeof KINDS)[number];
type Edit = Item | [from: number, to: number];

/** What a head has of a value: the first and last key of each kind of record. With none, the value is inline. */
export type Entry = { list?: true } & { [K in Kind]?: [first: string, last: string] };

export interface Link {
  base?: string;
}

/** Adds a record to a save, and gives its key. */
export type AddRecord = (kind: Kind, link: Link, edits: Edit[]) => string;

export class Value {
  /** The items as of the last leap. */
  #leapt: Item[] = [];
  /** Of each record that a read goes through. */
  #sizes: Record<Kind, number[]> = { leaps: [], steps: [] };
  /** The objects that its items stand for, as they were then. */
  #known = new Map<unknown, { looks?: unknown[]; item: Item }>();

  constructor(
    public entry: Entry,
    public items: Item[] = [],
  ) {}

  static async of(serde: SerializerProtocol, object: unknown, before?: Value): Promise<Value> {
    if (!Array.isArray(object) || object.constructor !== Array || typeof object[0] === "number")
      return new Value({}, [await dump(serde, object)]);
    const value = new Value({ list: true }, Array<Item>(object.length));
    const dumps: Promise<void>[] = [];
    for (const [at, each] of (object as unknown[]).entries()) {
      const [looks, known] = [likeness(each), before && before.#known.get(each)];
      const keep = (item: Item) => void value.#known.set(each, { looks, item: (value.items[at] = item) });
      if (known && alike(looks, known.looks)) keep(known.item);
      else dumps.push(dump(serde, each).then(keep));
    }
    await Promise.all(dumps);
    return value;
  }

  static reads(namespace: string[], entry: Entry): ReadOp[] {
    return KINDS.flatMap((kind) => (entry[kind] ? [between([...namespace, kind], ...entry[kind])] : []));
  }

  /** Takes what its reads have found. */
  async assemble(reading: Reading, namespace: string[], found: Map<string, Stored<Link>>): Promise<this> {
    for (const kind of KINDS) {
      const chain: Stored<Link>[] = [];
      for (let key = this.entry[kind]?.[1]; key; key = chain.at(-1)!.value.base) {
        const record = found.get(nameOf({ namespace: [...namespace, kind], key }));
        if (!record) throw broken();
        chain.push(record);
      }
      for (const record of chain.reverse()) {
        const edits = await reading.open<Edit[]>(record);
        this.items = applied(this.items, edits);
        this.#sizes[kind].push(sizeOf(edits));
      }
      if (kind === "leaps") this.#leapt = this.items;
    }
    return this;
  }

  async load(serde: SerializerProtocol): Promise<unknown> {
    const objects = await loadList(serde, this.items);
    if (!this.entry.list) return objects[0];
    objects.forEach((each, at) => this.#known.set(each, { looks: likeness(each), item: this.items[at]! }));
    return objects;
  }

  /** Makes its record, unless it is inline. A chain ends once half of what a read would go through is out of use. */
  save(before: Value | undefined, add: AddRecord): void {
    const size = sizeOf(this.items);
    if (size <= INLINE_SIZE) return;
    if (before?.entry.leaps && (this.#step(before, 2 * size, add) || this.#leap(before, 2 * size, add))) return;
    this.#leap(new Value({}), Infinity, add);
  }

  #step(before: Value, room: number, add: AddRecord): boolean {
    const edits = editsOf(before.items, this.items);
    const [leaps, steps] = [before.#sizes.leaps, [...before.#sizes.steps, sizeOf(edits)]];
    if (steps.length === STEPS_A_LEAP || sum(leaps) + sum(steps) >= room) return false;
    const key = add("steps", { base: before.entry.steps?.[1] }, edits);
    this.entry = { ...this.entry, leaps: before.entry.leaps, steps: [before.entry.steps?.[0] ?? key, key] };
    [this.#leapt, this.#sizes] = [before.#leapt, { leaps, steps }];
    return true;
  }

  #leap(before: Value, room: number, add: AddRecord): boolean {
    const edits = editsOf(before.#leapt, this.items);
    const leaps = [...before.#sizes.leaps, sizeOf(edits)];
    if (sum(leaps) >= room) return false;
    const key = add("leaps", { base: before.entry.leaps?.[1] }, edits);
    this.entry = { ...this.entry, leaps: [before.entry.leaps?.[0] ?? key, key] };
    [this.#leapt, this.#sizes] = [this.items, { leaps, steps: [] }];
    return true;
  }
}

const sum = (numbers: number[]) => numbers.reduce((total, each) => total + each, 0);

const sizeOf = (edits: Edit[]) => sum(edits.map((edit) => edit.length));

function editsOf(base: Item[], items: Item[]): Edit[] {
  if (base.every((item, at) => item === items[at])) return [[0, base.length], ...items.slice(base.length)];
  const places = new Map(base.map((item, at) => [item, at]));
  const edits: Edit[] = [];
  for (const item of items) {
    const [at, last] = [places.get(item), edits.at(-1)];
    if (Array.isArray(last) && base[last[1]] === item) last[1]++;
    else edits.push(at === undefined ? item : [at, at + 1]);
  }
  return edits;
}

function applied(base: Item[], edits: Edit[]): Item[] {
  const items: Item[] = [];
  for (const edit of edits) {
    if (typeof edit === "string") items.push(edit);
    else for (let at = edit[0]; at < edit[1]; at++) items.push(base[at]!);
  }
  return items;
}
