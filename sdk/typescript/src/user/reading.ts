// Reads any number of pages, and hands them on only while all of them are valid.

import type { Lethe } from "../client.js";
import { MAX_VALIDITY_MS } from "../clock.js";
import { UnavailableError } from "../errors.js";
import { isRewrite, liveAmong } from "../guard/evidence.js";
import type * as t from "../types.js";

/** Of a page's records, and of a batch's operations. */
export const MOST = 1000;

export const TRIES = 8;

/** A list, to be read until it has shown so many records that count. */
export interface Wanted {
  list: t.List;
  number: number;
  counts?: (record: t.Memory) => boolean;
}

/** Builds before the last look at the validity, since that may be slow. */
export async function readWhole<T>(
  client: Lethe,
  owner: string,
  get: t.Name,
  { list, number, counts = () => true }: Wanted,
  build: (found: t.Found, records: t.Memory[]) => T,
): Promise<T> {
  for (let tries = 0; tries < TRIES; tries++) {
    const operations = [{ get }, { list: { ...list, limit: Math.min(number, MOST) } }] as const;
    const [found, first] = await client.batch({ owner, operations });
    const records = [...first.memories];
    let [page, counted] = [first, 0];
    while (page.cursor !== null && (counted += page.memories.filter(counts).length) < number) {
      page = await client.list({ ...list, owner, cursor: page.cursor, limit: Math.min(number - counted + 40, MOST) });
      records.push(...page.memories);
    }
    const result = build(found, records);
    if ((page === first && !found.validity.lapsed) || (await livesOn(client, owner, found, records))) return result;
  }
  throw new UnavailableError("a part was erased or lapsed each time that it was read; ask for less at a time");
}

/** Makes it valid again by a short reply. A record may have been rewritten, but not have gone. */
export async function livesOn(client: Lethe, owner: string, found: t.Found, listed: t.Memory[]): Promise<boolean> {
  const records = found.memory ? [...listed, found.memory] : listed;
  if (records.length === 0) return true;
  const live = await liveAmong(client, owner, records);
  const changed = records.filter(({ revision }) => !live.revisions.has(revision));
  if (live.ownerId !== found.ownerId || live.era !== (found.era ?? 0) || changed.length > MOST) return false;
  if (changed.length > 0) {
    const operations = changed.map(({ namespace, key }) => ({ get: { namespace, key } }));
    const now = await client.batch({ owner, operations }, { validForMs: MAX_VALIDITY_MS });
    if (!now.every(({ memory }, i) => isRewrite(memory, changed[i]!.revision))) return false;
  }
  return !live.validity.lapsed;
}
