// Reads any number of pages, and hands them on only while all of them are valid.

import type { Lethe } from "../client.js";
import { MAX_VALIDITY_MS, Stopwatch } from "../clock.js";
import { UnavailableError } from "../errors.js";
import type * as t from "../types.js";
import { HEAD, latest, MOST_PIECES, Tail } from "./layout.js";

/** Where a thread is, and how long a call on it keeps trying. */
export interface Place {
  client: Lethe;
  owner: string;
  namespace: t.Namespace;
  timeoutMs: number;
}

export interface Snapshot {
  head: t.Found<{ next: number }>;
  tail: Tail;
}

/** Reads a thread's head, and at least so many of its messages. */
export async function read(place: Place, wanted: number): Promise<Snapshot> {
  const { client, owner, namespace, timeoutMs } = place;
  const operations = [{ get: { namespace, key: HEAD } }, { list: latest(namespace, wanted) }] as const;
  const began = new Stopwatch();
  do {
    const [head, first] = await client.batch({ owner, operations });
    const snapshot = { head, tail: new Tail(namespace) } as Snapshot;
    let page = first;
    for (;;) {
      snapshot.tail.extend(page.memories);
      const missing = wanted - snapshot.tail.messages.length;
      if (!page.cursor || missing <= 0) break;
      page = await client.list({ owner, ...latest(namespace, missing + MOST_PIECES), cursor: page.cursor });
    }
    if ((page === first && !head.validity.lapsed) || (await holds(place, snapshot))) return snapshot;
  } while (began.ms < timeoutMs);
  throw new UnavailableError("parts of the thread were erased each time that it was read; ask for less of it");
}

/** Asks whether all of its messages still live. */
async function holds({ client, owner, namespace }: Place, { head, tail }: Snapshot): Promise<boolean> {
  const revisions = tail.messages.map(({ revision }) => revision).sort((a, b) => a - b);
  if (revisions.length === 0) return true;
  const live = await client.revisions({ owner, namespace, from: revisions[0] }, { validForMs: MAX_VALIDITY_MS });
  let confirmed = 0;
  for (const [first, last] of live.runs.sort(([a], [b]) => a - b))
    while (revisions[confirmed]! >= first && revisions[confirmed]! <= last) confirmed++;
  return (
    live.ownerId === head.ownerId && live.era === head.era && confirmed === revisions.length && !live.validity.lapsed
  );
}
