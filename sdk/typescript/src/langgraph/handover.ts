// A run's guard as JSON, for a worker that no context reaches. It extends the HTTP API's guard.

import type { Lethe } from "../client.js";
import { InvalidRequestError } from "../errors.js";
import type * as t from "../types.js";
import { Sender } from "../guard/sender.js";
import { type Began, HANDED_VISIT, Notes, type Run } from "../guard/notes.js";

interface Handed {
  owner_id: string;
  epoch: number;
  era?: number;
  reads: t.Seen[];
  deletes: t.Dated[];
  /** An earlier release gives none. */
  began?: Began;
  /** The places of the reads of threads that a worker's own delete excuses. An earlier release gives none. */
  visits?: number[];
}

const earliest = (a: Began, b = a): Began => ({ at: Math.min(a.at, b.at), epoch: Math.min(a.epoch, b.epoch) });

/** The owner's epoch dates the run's first read. A worker needs a clock only for a thread's delete before that. */
export async function handOver(client: Lethe, run: Run, owner: string): Promise<string> {
  const guard = run.through(client);
  const notes = await new Sender(client, guard, owner).notes(guard, { namespace: [], key: "-" });
  const own = { at: (Date.now() - run.start.age.ms) / 1000, epoch: run.start.epochOf(notes.ownerId) };
  const reads = notes.allReads();
  const handed: Handed = {
    owner_id: notes.ownerId,
    epoch: notes.since(),
    era: notes.era,
    reads,
    deletes: [...notes.deletes.values()],
    began: earliest(own, notes.handedBegan),
    visits: notes.visits().map((read) => reads.indexOf(read)),
  };
  return JSON.stringify(handed);
}

/** Adds a guard to what the run knows. A run that is not new may have begun before the guard did. */
export function takeOver(run: Run, text: string, isNew: boolean): void {
  const { owner_id: ownerId, epoch, era = 0, reads, deletes, began, visits = [] } = parse(text);
  const notes = run.byId.get(ownerId) ?? new Notes(ownerId, epoch, era, run);
  run.byId.set(ownerId, notes);
  notes.unerased ||= isNew;
  notes.epoch = Math.min(notes.epoch, epoch);
  notes.era = Math.min(notes.era, era);
  notes.handedAt = Math.min(notes.handedAt, epoch);
  notes.handedBegan = earliest(notes.handedBegan, began);
  reads.forEach((read, at) =>
    notes.reads.set(`${visits.includes(at) ? HANDED_VISIT : ""}${JSON.stringify(read)}`, read),
  );
  for (const deleted of deletes) notes.deletes.set(deleted.epoch, deleted);
}

function parse(text: string): Handed {
  try {
    const handed = JSON.parse(text) as Handed;
    const hasOwner = typeof handed.owner_id === "string" && Number.isInteger(handed.epoch);
    if (hasOwner && Array.isArray(handed.reads) && Array.isArray(handed.deletes)) return handed;
  } catch {
    // not JSON
  }
  throw new InvalidRequestError("this is no guard; give resume the text that guardFor returned");
}
