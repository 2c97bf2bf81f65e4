// What one run has read and deleted. It goes with each put, and the shard judges it.

import type { Lethe } from "../client.js";
import { Stopwatch } from "../clock.js";
import { confirmedErases } from "../erases.js";
import type * as t from "../types.js";

/** Beyond these, a put first tries with only those that matter, which works unless a re-key has been open. */
const FEW_READS = 16;
/** Likewise, if a re-key was open at the first read, or its era is not known. */
export const MANY_READS = 1024;

export const nameOf = ({ namespace, key }: t.Name) => JSON.stringify([namespace, key]);

/** A read of this name and revision stands for one of a conversation, whatever that holds. */
export const isOfThread = ({ key, revision }: t.Seen) => key === "-" && revision === 1;

/** These begin the keys of the reads of threads that the run's own delete can excuse: its own, and a guard's. */
export const [VISIT, HANDED_VISIT] = ["thread ", "thread handed "];

const byAge = (a: t.Seen, b: t.Seen) => a.epoch - b.epoch || a.revision - b.revision;

/** Gives the first in each namespace. Most reads share the very array with others, and so need no text made of it. */
function firsts(reads: t.Seen[]): t.Seen[] {
  const seen = new Set<unknown>();
  const isNew = (mark: unknown) => seen.size < seen.add(mark).size;
  return reads.filter(({ namespace }) => isNew(namespace) && isNew(JSON.stringify(namespace)));
}

const isSame = (a: t.Namespace, b: t.Namespace) => a.length === b.length && a.every((label, i) => label === b[i]);

/** The moment at which a run was called. */
export class Start {
  readonly age = new Stopwatch();
  readonly erases = confirmedErases();

  /** Gives one that the owner had surely reached by then. */
  epochOf(ownerId: string): number {
    return Math.max(0, ...this.erases.filter((each) => each.ownerId === ownerId).map(({ epoch }) => epoch));
  }
}

/** A run's start, as another process can use it. */
export interface Began {
  /** In seconds, on the wall clock. */
  at: number;
  /** One that the owner had surely reached by then. */
  epoch: number;
}

/** What a run knows of one owner. */
export class Notes {
  /** A read has shown that the owner was not erased since the run began. */
  unerased = false;
  /** The first of each item, in each form that it was seen in. */
  readonly reads = new Map<string, t.Seen>();
  /** All of the run's, by the epoch that each made. The shard would take a missing one for another's. */
  readonly deletes = new Map<number, t.Dated>();
  /** A record of each thread that it has read, which expires with the thread. */
  readonly witnesses = new Map<string, t.Seen>();
  /** An epoch up to which no other has erased a read's item. */
  readonly cleared = new WeakMap<t.Seen, number>();
  /** Those of the hits that it has deleted, by revision. */
  readonly sources = new Map<number, t.Seen["ancestors"]>();
  /** The epoch of the earliest guard that it has resumed. */
  handedAt = Infinity;
  /** The earliest start of the runs that gave those guards. */
  handedBegan: Began = { at: Infinity, epoch: Infinity };

  constructor(
    readonly ownerId: string,
    /** Of its first read. */
    public epoch: number,
    /** Likewise. */
    public era: number,
    private readonly run: Run,
  ) {}

  /** The epoch after which an erase of the owner counts. In doubt, it is one that surely preceded the run. */
  since(): number {
    return this.unerased ? this.epoch : Math.min(this.epoch, this.run.start.epochOf(this.ownerId));
  }

  /** The earliest first. */
  allReads(): t.Seen[] {
    return [...new Set([...this.reads.values(), ...this.run.heldByCaller(this.ownerId)])].sort(byAge);
  }

  /** Gives the reads of threads that the caller's own delete would excuse. */
  visits(): t.Seen[] {
    if (this.run.hasManyInputs) return [];
    const held = new Set(this.run.heldByCaller(this.ownerId).map(nameOf));
    return [...this.reads].flatMap(([key, read]) => (key.startsWith(VISIT) && !held.has(nameOf(read)) ? [read] : []));
  }

  guard(puts: t.Name[], whole: boolean): t.Guard {
    const names = new Set(puts.map(nameOf));
    // As they are sent: a key may be a Date, for example.
    const keys = new Set([...names].map((name) => (JSON.parse(name) as unknown[])[1]));
    const mayBePut = (key: unknown) => typeof key !== "string" || keys.has(key);
    const isPut = (name: t.Name) => mayBePut(name.key) && names.has(nameOf(name));
    let [reads, deletes] = [this.allReads(), [...this.deletes.values()]];
    const isBetweenRekeys = this.era % 2 === 1;
    const partial = !whole && Math.max(reads.length, deletes.length) > (isBetweenRekeys ? FEW_READS : MANY_READS);
    if (partial) [reads, deletes] = [[...new Set([...firsts(reads), ...reads.filter(isPut)])], deletes.filter(isPut)];
    reads = reads.map((read) => (isPut(read) ? read : { ...read, ancestors: undefined }));
    return { ownerId: this.ownerId, epoch: this.since(), era: this.era, reads, deletes, partial };
  }
}

/** Its nodes may use it through several clients. */
export class Run {
  readonly byId = new Map<string, Notes>();
  readonly guards = new Map<Lethe, Guard>();
  /** The senders whose deletes of items are under way. */
  readonly deleting = new Set<object>();

  constructor(
    readonly start: Start,
    /** It serves a whole batch, and cannot tell which input has made a call. */
    readonly hasManyInputs = false,
    /** Gives the reads that still count for the part that calls, though the run has since deleted what they saw. */
    readonly heldByCaller: (ownerId: string) => t.Seen[] = () => [],
  ) {}

  through(client: Lethe): Guard {
    return this.guards.get(client) ?? this.guards.set(client, new Guard(this)).get(client)!;
  }

  /** Gives the guards of the clients to which a name means the same owner as to this one. */
  sharing(owner: string, guard: Guard): Guard[] {
    return [...this.guards.values()].filter((each) => each.owners.get(owner) === guard.owners.get(owner));
  }
}

/** A run as one client sees it. Another may lead to another cluster, so they share owners by id, not by name. */
export class Guard {
  /** By name. A renamed owner's names share theirs. */
  readonly owners = new Map<string, Notes>();

  constructor(readonly run: Run) {}

  read(owner: string, { ownerId, epoch, era = 0, ownerErasedSecondsAgo }: t.Read, memories: t.Memory[]): void {
    const notes = this.run.byId.get(ownerId) ?? new Notes(ownerId, epoch, era, this.run);
    this.run.byId.set(ownerId, notes);
    this.owners.set(owner, notes);
    notes.epoch = Math.min(notes.epoch, epoch);
    notes.era = Math.min(notes.era, era);
    // Only durations are compared, and a delay on the way can only make the erase seem later.
    notes.unerased ||= 1000 * (ownerErasedSecondsAgo ?? Infinity) > this.run.start.age.ms;
    let namespace: t.Namespace = [];
    let scope = "[]";
    for (const memory of memories) {
      const { key, revision, createdAt, derived, ancestors } = memory;
      if (!isSame(namespace, memory.namespace)) {
        namespace = [...memory.namespace];
        scope = JSON.stringify(namespace);
      }
      const read = { namespace, key, epoch, era, revision, derived, ancestors };
      // A hit shows no sources, so each of its revisions may have had others.
      const sources = derived ? JSON.stringify(ancestors ?? revision) : "";
      const form = `${scope}${createdAt.getTime()} ${sources} ${key}`;
      if (byAge(read, notes.reads.get(form) ?? read) <= 0) notes.reads.set(form, read);
    }
  }

  note(owner: string, op: t.Operation, result: unknown): void {
    const notes = this.owners.get(owner);
    if ("erase" in op) {
      const { namespace, key } = op.erase;
      const { epoch, era } = result as t.Erased;
      notes?.deletes.set(epoch, { namespace: [...namespace], key, epoch, era });
    } else if (!("put" in op || "check" in op || result instanceof Error)) {
      this.read(owner, result as t.Read, memoriesOf(result as t.Found | t.Page));
    }
  }
}

export const memoriesOf = (reply: t.Found | t.Page): t.Memory[] =>
  "memories" in reply ? reply.memories : reply.memory ? [reply.memory] : [];
