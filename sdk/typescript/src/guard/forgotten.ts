// Keeps a run from saving a memory that quotes one which somebody else has erased since the run read it.
//
// The shard holds a put to the erases of its own item and of namespaces. For all other items, the put names an epoch up
// to which none of them was erased. Only if the owner has had an erase since does the run look at what that took.

import { setTimeout as sleep } from "node:timers/promises";
import type { Lethe } from "../client.js";
import { Stopwatch } from "../clock.js";
import { ConflictError, ForbiddenError, StaleEpochError } from "../errors.js";
import type * as t from "../types.js";
import { notLivedOn } from "./evidence.js";
import { isOfThread, nameOf, type Notes } from "./notes.js";
import { Sender } from "./sender.js";

const PATIENCE_MS = 10_000;
const PAUSE_MS = 5;
/** In that refusal. Any other is the guard's, and final. */
const OF_THE_EPOCH = "the owner is at epoch";
/** A guard that was handed over may have any age. */
const EVER_SECONDS = 10 * 365 * 86400;

const stale = (cause: string) => new StaleEpochError(`${cause}; redo the work in a new run`);

interface Reader {
  client: Lethe;
  owner: string;
  /** That it has just seen. */
  epoch: number;
}

/** For a run's puts to the store. Its checkpoints go without this rule, or housekeeping would drop turns. */
export class MemorySender extends Sender {
  override async send(operations: t.Operation[]): Promise<unknown[]> {
    if (operations.some((op) => "erase" in op)) this.guard?.run.deleting.add(this);
    try {
      return await super.send(operations);
    } finally {
      this.guard?.run.deleting.delete(this);
    }
  }

  protected override async attempt(notes: Notes, operations: t.Operation[], puts: t.Name[], whole: boolean) {
    for (const waited = new Stopwatch(); waited.ms < PATIENCE_MS;) {
      const unerased = unerasedUntil(notes);
      if (unerased.size === 0) return super.attempt(notes, operations, puts, whole);
      const ifEpoch = [...unerased.values()].reduce((a, b) => Math.min(a, b));
      const held = operations.map((op) => ("put" in op ? { put: { ...op.put, ifEpoch } } : op));
      try {
        return await super.attempt(notes, held, puts, whole);
      } catch (error) {
        if (!(error instanceof StaleEpochError && error.message.includes(OF_THE_EPOCH))) throw error;
        const reader = await this.#reader(notes);
        if (!reader) throw error;
        await this.#awaitOwnDeletes(waited);
        await clear(reader, notes);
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

/** Notes that no other has erased the items that were read up to the reader's epoch, or throws. */
async function clear(reader: Reader, notes: Notes): Promise<void> {
  const doubtful = [...unerasedUntil(notes)].flatMap(([read, until]) => (until < reader.epoch ? [read] : []));
  for (const read of await notLivedOn(reader.client, reader.owner, doubtful)) {
    if (await erasedByAnother(reader, notes, read))
      throw stale("an item has gone since the run read it, as another has erased it");
    const takesIt = (deleted: t.Dated) => deleted.epoch > read.epoch && nameOf(deleted) === nameOf(read);
    if (read.derived && ![...notes.deletes.values()].some(takesIt))
      throw stale("an item has gone since the run read it, and may have gone with a source");
  }
  for (const read of doubtful) notes.cleared.set(read, reader.epoch);
}

/** The run's own delete excuses only itself. */
async function erasedByAnother({ client, owner }: Reader, notes: Notes, read: t.Seen): Promise<boolean> {
  const request = { owner, namespace: read.namespace, key: read.key, erasedWithinSeconds: EVER_SECONDS };
  let last = await client.lastErase(request);
  while (last && last.epoch > read.epoch) {
    if (!notes.deletes.has(last.epoch)) return true;
    last = await client.lastErase({ ...request, erasedBeforeEpoch: last.epoch });
  }
  return false;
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
