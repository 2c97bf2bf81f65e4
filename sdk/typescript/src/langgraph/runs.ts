// What one run of a graph has read, so that it cannot save it again after an erase.

import type { Lethe } from "../client.js";
import type * as t from "../types.js";

const MAX_BASIS = 1024;
/** No epoch or revision gets this far. */
const NEVER = Number.MAX_SAFE_INTEGER;
/** As ifEpoch: refuse the put if the basis has its item under another name. */
const ASK_OTHER_NAMES = NEVER;

type PutOf = Extract<t.Operation, { put: unknown }>["put"];

/** Another memory, with a revision of the item that had it as an ancestor. */
export interface Ancestor extends t.Name {
  revision: number;
}

/** What a run may hold a copy of, from all its reads of one item. */
interface Item {
  /** The epoch. */
  readAt: number;
  lastReadAt: number;
  /** The last epoch at which it is known not to have been erased. */
  livedAt: number;
  createdAt: Date;
  /** If it is still the item's, that has all of these ancestors. */
  revision: number;
  ancestors: Map<string, Ancestor>;
  /** It had ancestors that the read did not show. */
  untraced: boolean;
}

const nameOf = ({ namespace, key }: t.Name) => JSON.stringify([namespace, key]);

function itemOf({ createdAt, revision, derived, ancestors }: t.Memory, epoch: number): Item {
  return {
    readAt: epoch,
    lastReadAt: epoch,
    livedAt: epoch,
    createdAt: new Date(createdAt), // the graph gets the memory's own
    revision,
    ancestors: new Map(ancestors?.map((name) => [nameOf(name), { ...name, revision }])),
    untraced: !!derived && !ancestors,
  };
}

const isDerived = (item?: Item): item is Item => !!item && (item.untraced || item.ancestors.size > 0);

/** An item that was saved anew has another createdAt. */
const livesOnAs = (item: Item, later: t.Memory | Item) =>
  +later.createdAt === +item.createdAt || later.revision === item.revision;

/** If the item may have been erased, or had ancestors that the later lacks, the run may put back either. */
function joined(item: Item, later: Item): Item {
  const keepsAncestors = !item.untraced && [...item.ancestors.keys()].every((name) => later.ancestors.has(name));
  if (keepsAncestors && (livesOnAs(item, later) || (later.readAt <= item.livedAt && item.ancestors.size === 0)))
    return later;
  return {
    ...item,
    readAt: Math.min(item.readAt, later.readAt),
    lastReadAt: Math.max(item.lastReadAt, later.lastReadAt),
    revision: Math.min(item.revision, later.revision),
    ancestors: new Map([...later.ancestors, ...item.ancestors]),
    untraced: item.untraced || later.untraced,
  };
}

/** A copy keeps its ancestors: it replaces the revision that has them, or else names them. They need not be live. */
function holdTo(item: Item | undefined, checkedAt?: number) {
  if (!isDerived(item)) return {};
  if (checkedAt === undefined) return { ifRevision: item.revision };
  const ancestors = [...item.ancestors.values()].map(({ namespace, key }) => ({ namespace, key }));
  return { ancestors, ifEpoch: checkedAt };
}

/** What a run knows of one owner. */
interface Reading {
  /** The epoch of its first read. */
  first: number;
  /** The owner was not erased between that one and this. */
  epoch: number;
  /** It was given out no later than that epoch. */
  revision: number;
  /** The epochs that the run's own deletes made. */
  deletes: Set<number>;
  /** The last of those for each item. */
  deletedAt: Map<string, number>;
  items: Map<string, Item>;
  /** The first epoch of each, also once it is deleted. */
  seen: Map<string, t.Basis>;
  /** Names that a re-key has given to those of items. */
  aliases: Map<string, string>;
}

/**
 * Of too many items, the first of each namespace stands for the plain ones. Only a re-key can part them.
 * If it must stand for the derived ones too, this also gives those.
 */
function basisOf({ seen, items }: Reading): [Pick<t.Put, "basedOn" | "ifEpoch">, t.Basis[]] {
  let basedOn = [...seen.values()].sort((a, b) => b.epoch - a.epoch);
  let leftOut: t.Basis[] = [];
  const earliest = basedOn.at(-1)?.epoch;
  if (basedOn.length > MAX_BASIS) {
    const derived = [...items].flatMap(([name, item]) => (isDerived(item) ? seen.get(name)! : []));
    const firsts = [...new Map(basedOn.map((item) => [JSON.stringify(item.namespace), item])).values()];
    basedOn = [...new Set([...firsts, ...derived])];
    if (basedOn.length > MAX_BASIS) [basedOn, leftOut] = [firsts, derived];
  }
  if (basedOn.length > MAX_BASIS) return [{ ifEpoch: earliest }, leftOut];
  return [basedOn.length > 0 ? { basedOn } : {}, leftOut];
}

const nameIn = ({ aliases }: Reading, name: t.Name) => aliases.get(nameOf(name)) ?? nameOf(name);

const copiedBy = (put: PutOf, reading?: Reading) =>
  put.keepSources ? reading?.items.get(nameIn(reading, put)) : undefined;

/** The run's delete ends the reads from before it, also those that are noted later. */
function note({ items, deletedAt }: Reading, name: string, item: Item): void {
  const known = items.get(name);
  if (item.lastReadAt >= (deletedAt.get(name) ?? 0)) items.set(name, known ? joined(known, item) : item);
}

function noteDelete(reading: Reading, deleted: t.Name, epoch: number): void {
  const [{ items, deletedAt }, name] = [reading, nameIn(reading, deleted)];
  const item = items.get(name);
  deletedAt.set(name, Math.max(epoch, deletedAt.get(name) ?? 0));
  items.delete(name);
  if (item) note(reading, name, item);
}

/** Takes the two for one item from now on. */
function unite(reading: Reading, alias: t.Name, read: t.Name): void {
  const { aliases, deletedAt, items } = reading;
  const name = nameIn(reading, read);
  const both = new Set([nameIn(reading, alias), name]);
  for (const [each, of] of aliases) if (both.has(of)) aliases.set(each, name);
  aliases.set(nameOf(alias), name);
  deletedAt.set(name, Math.max(...[...both].map((each) => deletedAt.get(each) ?? 0)));
  const held = [...both].flatMap((each) => items.get(each) ?? []).sort((a, b) => a.revision - b.revision);
  for (const each of both) items.delete(each);
  for (const item of held) note(reading, name, item);
}

export class Run {
  readonly #byId = new Map<string | undefined, Reading>();
  readonly #guards = new Map<Lethe, Guard>();
  readonly #deleting = new Set<Promise<unknown>>();

  through(client: Lethe): Guard {
    if (!this.#guards.has(client)) this.#guards.set(client, new Guard(this.#byId, this.#deleting));
    return this.#guards.get(client)!;
  }
}

/** A run as one client sees it. Another may lead to another cluster, so they share owners by id, not by name. */
export class Guard {
  /** By name. A renamed owner's names share one. */
  readonly #owners = new Map<string, Reading>();
  readonly #byId: Map<string | undefined, Reading>;
  /** Deletes that were answered before any read of their owner. */
  readonly #early = new Map<string, t.Basis[]>();

  /** The set has the run's batches with deletes that are under way. */
  constructor(
    byId: Map<string | undefined, Reading>,
    readonly deleting: Set<Promise<unknown>>,
  ) {
    this.#byId = byId;
  }

  read(owner: string, { epoch, ownerId }: t.Read, memories: readonly t.Memory[]): void {
    const start = { first: epoch, epoch, revision: 0 };
    const known = this.#byId.get(ownerId) ?? this.#owners.get(owner);
    const reading: Reading = known ?? {
      ...start,
      deletes: new Set(),
      deletedAt: new Map(),
      items: new Map(),
      seen: new Map(),
      aliases: new Map(),
    };
    this.#owners.set(owner, reading);
    if (ownerId) this.#byId.set(ownerId, reading);
    if (epoch < reading.first) Object.assign(reading, start); // an earlier read was slower
    for (const deleted of this.#early.get(owner) ?? []) noteDelete(reading, deleted, deleted.epoch);
    this.#early.delete(owner);
    for (const memory of memories) {
      const [name, { namespace, key, revision }] = [nameOf(memory), memory];
      note(reading, nameIn(reading, memory), itemOf(memory, epoch));
      reading.seen.set(name, { namespace, key, epoch: Math.min(epoch, reading.seen.get(name)?.epoch ?? epoch) });
      if (epoch <= reading.epoch) reading.revision = Math.max(reading.revision, revision);
    }
  }

  /** If so, this name may stand for one of them: in another client, or by a re-key since its last use. */
  hasReadOthers(owner: string): boolean {
    const own = this.#owners.get(owner);
    return [...this.#byId.values()].some((reading) => reading !== own);
  }

  /** Notes whom a name stands for. It does not count as a read of them. */
  identify(owner: string, { ownerId }: t.Read): void {
    const reading = this.#byId.get(ownerId);
    if (reading) this.#owners.set(owner, reading);
  }

  /** The derived items that a put has no room to name, in parts. */
  *leftOut(owner: string): Generator<t.Basis[]> {
    const reading = this.#owners.get(owner);
    const derived = reading ? basisOf(reading)[1] : [];
    while (derived.length > 0) yield derived.splice(0, MAX_BASIS);
  }

  /** A batch that cannot apply. Its refusal tells which of the puts the basis has under other names. */
  question(owner: string, puts: PutOf[], basedOn: t.Basis[]): t.Operation[] {
    const conditions = { ifEpoch: ASK_OTHER_NAMES, ifOwnerEpoch: NEVER, ifRevision: NEVER };
    return puts
      .filter((put) => !this.#owners.get(owner)!.aliases.has(nameOf(put)))
      .map((put, i) => ({ put: { ...put, ...conditions, ...(i === 0 && { basedOn }) } }));
  }

  /** Notes the puts that a shard has found in the basis under other names, if that is what it says. */
  learnNames(owner: string, refused: t.Operation[], conflict: string): boolean {
    const pairs = [...(conflict.split("as operation=memory:")[1] ?? "").matchAll(/(\d+)=(\d+)/g)];
    const puts = refused.map((op) => ("put" in op ? op.put : undefined));
    const basis = puts.flatMap((put) => put?.basedOn ?? []);
    for (const [, operation, memory] of pairs)
      unite(this.#owners.get(owner)!, puts[Number(operation) - 1]!, basis[Number(memory) - 1]!);
    return pairs.length > 0;
  }

  /** Makes a batch's puts depend on what the run has read, on whom identify found, and on when it checked them. */
  appliedTo(owner: string, ownerId: string | undefined, operations: t.Operation[], checkedAt?: number): t.Operation[] {
    const reading = this.#owners.get(owner);
    const first = operations.findIndex((op) => "put" in op); // the batch fails as a whole
    const [basis, leftOut] = reading && first >= 0 ? basisOf(reading) : [{}, []];
    // Below store floor 3 no other names are told, so any erase since must fail what may be a copy of those.
    const leftOutAt = leftOut.reduce((first, { epoch }) => Math.min(first, epoch), NEVER);
    const deleted = new Set<string>();
    return operations.map((op, i) => {
      if (reading && "erase" in op) deleted.add(nameIn(reading, op.erase));
      if (!("put" in op)) return op;
      const put = reading && deleted.has(nameIn(reading, op.put)) ? { ...op.put, keepSources: undefined } : op.put;
      const item = copiedBy(put, reading);
      const asks = "basedOn" in basis && put.keepSources && !reading?.aliases.has(nameOf(put));
      const epochs = reading && {
        ifEpoch: asks ? ASK_OTHER_NAMES : undefined,
        ifOwnerEpoch: Math.min(reading.epoch, item?.livedAt ?? (put.keepSources ? leftOutAt : NEVER)),
        ifSourcesEpoch: item?.readAt,
      };
      const forAll = i === first && { ifOwnerId: ownerId, ...basis };
      return { put: { ...put, ...epochs, ...holdTo(item, checkedAt), ...forAll } };
    });
  }

  copiesDerived(owner: string, put: PutOf): boolean {
    return isDerived(copiedBy(put, this.#owners.get(owner)));
  }

  /** Those that the item no longer has, and that an erase may have met. Null if no copy of it may be saved. */
  lostAncestors(owner: string, put: PutOf, { memory, epoch }: t.Found, deleted: t.Name[]): Ancestor[] | null {
    const item = copiedBy(put, this.#owners.get(owner));
    if (!item) return [];
    if (!memory || !livesOnAs(item, memory)) return null;
    const present = itemOf(memory, epoch).ancestors;
    if (item.untraced) item.ancestors = new Map([...present, ...item.ancestors]); // for those that were not shown
    if (item.ancestors.size === 0) return null; // its copy would have no sources
    const lost = [...item.ancestors].flatMap(([name, ancestor]) => (present.has(name) ? [] : ancestor));
    // No condition counts the erases of its own batch.
    if (deleted.some((name) => lost.length > 0 || item.ancestors.has(nameOf(name)))) return null;
    if (lost.length === 0) item.revision = memory.revision;
    return epoch > item.readAt ? lost : [];
  }

  // Below store floor 3 any erase fails ifOwnerEpoch. So the run moves its epoch past
  // the erases that it can prove were not of the whole owner, nor of an item that it puts back.

  wrote(owner: string, op: t.Operation, result: unknown): void {
    const reading = this.#owners.get(owner);
    if (!reading && "erase" in op) {
      if (!this.#early.has(owner)) this.#early.set(owner, []);
      this.#early.get(owner)!.push({ ...op.erase, epoch: (result as t.Erased).epoch });
    }
    if (!reading) return;
    if ("erase" in op) {
      noteDelete(reading, op.erase, (result as t.Erased).epoch);
      reading.deletes.add((result as t.Erased).epoch);
    } else if ("put" in op && op.put.ifOwnerEpoch !== undefined) {
      const { epoch, revision } = result as t.Written;
      reading.epoch = Math.max(reading.epoch, epoch);
      reading.revision = Math.max(reading.revision, revision);
      Object.assign(copiedBy(op.put, reading) ?? {}, { livedAt: epoch, revision });
    }
    while (reading.deletes.has(reading.epoch + 1)) reading.epoch++;
  }

  /** An erase of the owner would have left no memory from before it. */
  catchUp(owner: string, newest: t.Page): void {
    const reading = this.#owners.get(owner)!;
    if (newest.memories.some(({ revision }) => revision <= reading.revision))
      reading.epoch = Math.max(reading.epoch, newest.epoch);
  }

  /** The puts of items that an erase which the run has got past may have taken. */
  inDoubt(owner: string, operations: t.Operation[]): PutOf[] {
    const reading = this.#owners.get(owner)!;
    const puts = operations.flatMap((op) => ("put" in op ? [op.put] : []));
    return puts.filter((put) => (copiedBy(put, reading)?.livedAt ?? Infinity) < reading.epoch);
  }

  lookAgain(owner: string, put: PutOf, { memory, epoch }: t.Found): void {
    const item = copiedBy(put, this.#owners.get(owner));
    if (item && memory && livesOnAs(item, memory)) item.livedAt = Math.max(item.livedAt, epoch);
  }
}
