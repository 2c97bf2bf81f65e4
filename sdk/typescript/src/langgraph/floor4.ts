// A run's guard in the conditions that store floor 4 has. They refuse more, and know nothing of the run's start.

import { NeedsFloorError } from "../errors.js";
import type * as t from "../types.js";
import { MANY_READS, nameOf, type Notes } from "./runs.js";

/** As ifEpoch: a conflict if basedOn has the put's item under another name. */
const UNDER_THE_NAME_READ = Number.MAX_SAFE_INTEGER;

export const needsFloor = (what: string) =>
  `below store floor 5 a run cannot ${what}; run \`lethe floor raise --fleet store 5\``;

export function conditioned(operations: t.Operation[], notes: Notes): t.Operation[] {
  const reads = notes.allReads();
  // Too many to name, so any erase counts.
  if (reads.length > MANY_READS) {
    if (reads.some(({ derived }) => derived))
      throw new NeedsFloorError(needsFloor(`put once it has read over ${MANY_READS} items, some of them derived`));
    const terms = { ifOwnerId: notes.ownerId, ifEpoch: notes.since() };
    return operations.map((op) => ("put" in op ? { put: { ...op.put, ...terms } } : op));
  }
  const held = new Map<string, t.Seen[]>();
  for (const read of reads) {
    const name = nameOf(read);
    if (read.epoch >= (notes.deletes.get(name)?.epoch ?? 0)) held.set(name, [...(held.get(name) ?? []), read]);
  }
  const basis = reads.map(({ namespace, key, epoch }) => ({ namespace, key, epoch }));
  return operations.map((op) => {
    if (!("put" in op)) return op;
    // The batch fails as a whole, so only its first put takes the basis.
    const put = { ...op.put, ifOwnerId: notes.ownerId, ifOwnerEpoch: notes.since(), basedOn: basis.splice(0) };
    if (!put.keepSources) return { put };
    const name = nameOf(put);
    const own = held.get(name) ?? [];
    held.delete(name);
    const derived = own.find((read) => read.derived); // only the run may have changed it since
    const ifRevision = derived && Math.max(derived.revision, notes.puts.get(name) ?? 0);
    return { put: { ...put, ifEpoch: UNDER_THE_NAME_READ, ifSourcesEpoch: own[0]?.epoch, ifRevision } };
  });
}
