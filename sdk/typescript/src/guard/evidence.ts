import type { Lethe } from "../client.js";
import { MAX_VALIDITY_MS } from "../clock.js";
import type * as t from "../types.js";

export const isWithin = (namespace: t.Namespace, outer: t.Namespace) =>
  outer.every((label, i) => label === namespace[i]);

/** Tells whether a record has lived on without a break since it had that revision. */
export const isRewrite = (now: t.Memory | null, revision: number) =>
  now !== null && (now.firstRevision ?? now.revision) <= revision;

/** Asks which of some records that were read earlier still live as they were. There must be at least one. */
export async function liveAmong(
  client: Lethe,
  owner: string,
  records: readonly { namespace: t.Namespace; revision: number }[],
  options: { validForMs?: number } = { validForMs: MAX_VALIDITY_MS },
): Promise<t.Revisions & { revisions: Set<number> }> {
  let { namespace, revision: from } = records[0]!;
  for (const record of records) {
    while (!isWithin(record.namespace, namespace)) namespace = namespace.slice(0, -1);
    from = Math.min(from, record.revision);
  }
  const live = await client.revisions({ owner, namespace, from }, options);
  return { ...live, revisions: revisionsIn(live) };
}

/** Gives the reads whose revisions no longer live, each with whether its record was only rewritten. */
export async function changed(
  client: Lethe,
  owner: string,
  reads: t.Seen[],
  validForMs?: number,
): Promise<{ read: t.Seen; livesOn: boolean }[]> {
  if (reads.length === 0) return [];
  const { revisions } = await liveAmong(client, owner, reads, { validForMs });
  const found = [];
  for (const read of reads.filter(({ revision }) => !revisions.has(revision))) {
    const { memory } = await client.get({ owner, namespace: read.namespace, key: read.key });
    found.push({ read, livesOn: isRewrite(memory, read.revision) });
  }
  return found;
}

/** Gives the reads whose records have expired or been erased since, even if their names have new ones. */
export const notLivedOn = async (client: Lethe, owner: string, reads: t.Seen[]): Promise<t.Seen[]> =>
  (await changed(client, owner, reads)).flatMap(({ read, livesOn }) => (livesOn ? [] : [read]));

export function revisionsIn({ runs }: t.Revisions): Set<number> {
  const revisions = new Set<number>();
  for (const [first, last] of runs) for (let each = first; each <= last; each++) revisions.add(each);
  return revisions;
}
