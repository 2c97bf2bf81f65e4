// What one run of a graph has read, so that it cannot save it again after an erase.

import type { Lethe } from "../client.js";
import type * as t from "../types.js";

const MAX_BASIS = 1024;

type PutOf = Extract<t.Operation, { put: unknown }>["put"];

/** An item as a run last saw it. */
interface Item {
  /** The epoch. */
  readAt: number;
  /** The last epoch at which it is known not to have been erased. */
  livedAt: number;
  createdAt: number;
  revision: number;
  derived?: true;
}

/** An item that was saved anew has another createdAt. */
const livesOnAs = (item: Item, memory: t.Memory) =>
  memory.createdAt.getTime() === item.createdAt || memory.revision === item.revision;

/** A derived item that has expired has no sources left to keep, so its copy must replace a live one. */
function holdTo(item: Item | undefined, { namespace, key }: t.Name, contended: boolean) {
  if (!item?.derived) return {};
  return contended ? { derivedFrom: [{ namespace, key }] } : { ifRevision: item.revision };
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
  items: Map<string, Item>;
  /** The first epoch of each, also once it is deleted. */
  seen: Map<string, t.Basis>;
}

/**
 * Also gives the ifSourcesEpoch of a put that may copy a derived item under another name. The shard finds that item in the
 * basis. Of too many items, the first of each namespace stands for the plain ones, and if need be for all. Only a re-key
 * can part them.
 */
function basisOf({ seen, items }: Reading): Pick<t.Put, "basedOn" | "ifEpoch"> & { ofUnknown?: number } {
  let basedOn = [...seen.values()].sort((a, b) => b.epoch - a.epoch);
  const [earliest, derived] = [basedOn.at(-1)?.epoch, [...items].filter(([, item]) => item.derived)];
  let ofUnknown = derived.length > 0 ? Number.MAX_SAFE_INTEGER : undefined;
  if (basedOn.length > MAX_BASIS) {
    const firsts = [...new Map(basedOn.map((item) => [JSON.stringify(item.namespace), item])).values()];
    basedOn = [...new Set([...firsts, ...derived.map(([name]) => seen.get(name)!)])];
    if (basedOn.length > MAX_BASIS) {
      basedOn = firsts;
      for (const [, item] of derived) ofUnknown = Math.min(ofUnknown!, item.readAt);
    }
  }
  if (basedOn.length > MAX_BASIS) return { ifEpoch: earliest, ofUnknown };
  return basedOn.length > 0 ? { basedOn, ofUnknown } : {};
}

const nameOf = ({ namespace, key }: t.Name) => JSON.stringify([namespace, key]);

const copiedBy = (put: PutOf, reading?: Reading) => (put.keepSources ? reading?.items.get(nameOf(put)) : undefined);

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
    const reading: Reading = known ?? { ...start, deletes: new Set(), items: new Map(), seen: new Map() };
    this.#owners.set(owner, reading);
    if (ownerId) this.#byId.set(ownerId, reading);
    if (epoch < reading.first) Object.assign(reading, start); // an earlier read was slower
    for (const memory of memories) {
      const [name, { namespace, key, revision, derived }] = [nameOf(memory), memory];
      const item = reading.items.get(name);
      // If the one that it knows was derived, or may have been erased, the run may still put that one back.
      const same = item && livesOnAs(item, memory) && (derived || !item.derived);
      if (!item || (epoch <= item.livedAt && !item.derived) || same)
        reading.items.set(name, { readAt: epoch, livedAt: epoch, createdAt: +memory.createdAt, revision, derived });
      else item.derived ||= derived; // it may put back either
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

  /** Makes a batch's puts depend on what the run has read, and on whom identify found. */
  appliedTo(owner: string, ownerId: string | undefined, operations: t.Operation[], contended: boolean): t.Operation[] {
    const reading = this.#owners.get(owner);
    const first = operations.findIndex((op) => "put" in op); // the batch fails as a whole
    const { ofUnknown, ...basis } = reading && first >= 0 ? basisOf(reading) : {};
    return operations.map((op, i) => {
      if (!("put" in op)) return op;
      const item = copiedBy(op.put, reading);
      const epochs = reading && {
        ifOwnerEpoch: Math.min(reading.epoch, item?.livedAt ?? Infinity),
        ifSourcesEpoch: item?.readAt ?? (op.put.keepSources ? ofUnknown : undefined),
      };
      const forAll = i === first && { ifOwnerId: ownerId, ...basis };
      return { put: { ...op.put, ...epochs, ...holdTo(item, op.put, contended), ...forAll } };
    });
  }

  livesOn(owner: string, put: PutOf, { memory }: t.Found): boolean {
    const item = copiedBy(put, this.#owners.get(owner));
    return !item || (!!memory?.derived && livesOnAs(item, memory));
  }

  // Below store floor 3 any erase fails ifOwnerEpoch. So the run moves its epoch past
  // the erases that it can prove were not of the whole owner, nor of an item that it puts back.

  wrote(owner: string, op: t.Operation, result: unknown): void {
    const reading = this.#owners.get(owner);
    if (!reading) return;
    if ("erase" in op) {
      reading.items.delete(nameOf(op.erase));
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
