// Keeps a run from saving a memory that quotes one which somebody else has erased since the run read it.
//
// The shard holds a put to the erases of its own item and of namespaces. For all other items, the put names an epoch up
// to which none of them was erased. Only if the owner has had an erase since does the run look at what that took.

import { setTimeout as sleep } from "node:timers/promises";
import type { Lethe } from "../client.js";
import { MAX_VALIDITY_MS, Stopwatch } from "../clock.js";
import { ConflictError, ForbiddenError, LetheError, RevisionMismatchError, StaleEpochError } from "../errors.js";
import type * as t from "../types.js";
import { changed } from "./evidence.js";
import { isOfThread, nameOf, type Notes } from "./notes.js";
import { on, Sender } from "./sender.js";

const PATIENCE_MS = 10_000;
const PAUSE_MS = 5;
/** Later ones ask for a long validity, for which erasers wait, so that the put gets its turn. */
const QUICK_ROUNDS = 2;
const NO_REVISION = Number.MAX_SAFE_INTEGER;
/** A guard that was handed over may have any age. */
export const EVER_SECONDS = 10 * 365 * 86400;

interface Reader {
  client: Lethe;
  owner: string;
  /** That it has just seen. */
  epoch: number;
}

/** For a run's puts to the store. Its checkpoints go without this rule, or housekeeping would drop turns. */
export class MemorySender extends Sender {
  override async send(operations: t.Operation[]): Promise<unknown[]> {
    const deleted = operations.flatMap((op) => ("erase" in op ? [nameOf(op.erase)] : []));
    if (this.guard && deleted.length > 0) {
      await this.#noteSources(new Set(deleted)).catch(on(LetheError, () => {}));
      this.guard.run.deleting.add(this);
    }
    try {
      return await super.send(operations);
    } finally {
      this.guard?.run.deleting.delete(this);
    }
  }

  /** A search shows none, and after the delete nothing will. If this fails, they stay in doubt. */
  async #noteSources(deleted: Set<string>): Promise<void> {
    const notes = this.guard!.owners.get(this.owner);
    if (!notes) return;
    const isDeletedHit = (read: t.Seen) => read.derived && !read.ancestors?.length && deleted.delete(nameOf(read));
    const hits = [...notes.reads.values()].filter(isDeletedHit);
    if (hits.length === 0) return;
    const operations = hits.map(({ namespace, key }) => ({ get: { namespace, key } }));
    for (const { memory } of await this.client.batch({ owner: this.owner, operations }))
      if (memory) notes.sources.set(memory.revision, memory.ancestors);
  }

  protected override async attempt(notes: Notes, operations: t.Operation[], puts: t.Name[], whole: boolean) {
    const waited = new Stopwatch();
    for (let round = 1; waited.ms < PATIENCE_MS; round++) {
      const unerased = unerasedUntil(notes);
      if (unerased.size === 0) return super.attempt(notes, operations, puts, whole);
      const ifEpoch = [...unerased.values()].reduce((a, b) => Math.min(a, b));
      const held = operations.map((op) => ("put" in op ? { put: { ...op.put, ifEpoch } } : op));
      try {
        return await super.attempt(notes, held, puts, whole);
      } catch (error) {
        if (!(error instanceof StaleEpochError)) throw error;
        const reader = await this.#reader(notes);
        // If the owner is still at the put's epoch, the refusal was the guard's.
        if (!reader || reader.epoch <= ifEpoch) throw error;
        await this.#awaitOwnDeletes(waited);
        await clear(reader, notes, error, round > QUICK_ROUNDS ? MAX_VALIDITY_MS : undefined);
      }
    }
    throw new ConflictError("others kept erasing the owner's memories, and this put changed nothing; try again");
  }

  /** This key may be unable to read. Then the run has read the owner with another. */
  async #reader(notes: Notes): Promise<Reader | undefined> {
    const others = [...this.guard!.run.guards].flatMap(([client, { owners }]) =>
      [...owners].flatMap(([owner, of]) => (of === notes && client !== this.client ? [{ client, owner }] : [])),
    );
    for (const { client, owner } of [{ client: this.client, owner: this.owner }, ...others]) {
      try {
        return { client, owner, epoch: (await client.get({ owner, namespace: [], key: "-" })).epoch };
      } catch (error) {
        if (!(error instanceof ForbiddenError)) throw error;
      }
    }
    return undefined;
  }

  /** Until its reply comes, the delete of a parallel task looks like another's. */
  async #awaitOwnDeletes(waited: Stopwatch): Promise<void> {
    const { deleting } = this.guard!.run;
    const deletesToo = deleting.delete(this); // or two could wait for each other
    while (deleting.size > 0 && waited.ms < PATIENCE_MS) await sleep(PAUSE_MS);
    if (deletesToo) deleting.add(this);
  }
}

/** Notes that no other has erased the items that were read, or their sources, up to the reader's epoch. Or it throws. */
async function clear(reader: Reader, notes: Notes, refusal: Error, validForMs?: number): Promise<void> {
  // The refusal may name a wider cause.
  const stale = (cause: string) =>
    new StaleEpochError(`${cause}; redo the work in a new run (the cluster said: ${refusal.message})`);
  const doubtful = [...unerasedUntil(notes)].flatMap(([read, until]) => (until < reader.epoch ? [read] : []));
  for (const { read, livesOn } of await changed(reader.client, reader.owner, doubtful, validForMs)) {
    if (!livesOn && (await erasedByAnother(reader, notes, read, read.epoch)))
      throw stale("an item has gone since the run read it, as another has erased it");
    const sources = read.ancestors?.length ? read.ancestors : (notes.sources.get(read.revision) ?? []);
    for (const source of sources)
      if (await erasedByAnother(reader, notes, source, read.epoch))
        throw stale("a source that an item had when the run read it was erased");
    if (!read.derived || sources.length > 0) continue;
    if (!livesOn) throw stale("an item has gone since the run read it, and may have gone with a source");
    await checkSourcesKept(reader, notes, read);
  }
  for (const read of doubtful) notes.cleared.set(read, reader.epoch);
}

/** The run's own delete excuses only itself. */
async function erasedByAnother({ client, owner }: Reader, notes: Notes, name: t.Name, since: number): Promise<boolean> {
  const request = { owner, namespace: name.namespace, key: name.key, erasedWithinSeconds: EVER_SECONDS };
  let last = await client.lastErase(request);
  while (last && last.epoch > since) {
    if (!notes.deletes.has(last.epoch)) return true;
    last = await client.lastErase({ ...request, erasedBeforeEpoch: last.epoch });
  }
  return false;
}

/** Only the shard knows whether a rewrite has dropped one. Its guard tells a put, also one that cannot apply. */
async function checkSourcesKept({ client, owner }: Reader, notes: Notes, read: t.Seen): Promise<void> {
  const { namespace, key } = read;
  const never = { namespace, key, value: {}, ttlSeconds: 1, index: false, ifRevision: NO_REVISION };
  const guard = { ownerId: notes.ownerId, epoch: notes.since(), era: notes.era, reads: [read], deletes: [] };
  await client.batch({ owner, operations: [{ put: never }], guard }).catch(on(RevisionMismatchError, () => {}));
}

/** Gives, for each read of an item, the last epoch up to which surely no other has erased it. */
function unerasedUntil(notes: Notes): Map<t.Seen, number> {
  const pastOwn = new Map<number, number>(); // from an epoch, through the run's own deletes that directly follow it
  for (const epoch of [...notes.deletes.keys()].sort((a, b) => b - a))
    pastOwn.set(epoch - 1, pastOwn.get(epoch) ?? epoch);
  const unerased = new Map<t.Seen, number>();
  for (const read of notes.reads.values()) {
    const epoch = notes.cleared.get(read) ?? read.epoch;
    if (!isOfThread(read)) unerased.set(read, pastOwn.get(epoch) ?? epoch);
  }
  return unerased;
}
