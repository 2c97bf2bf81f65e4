// Finds the threads of an owner.

import type { Lethe } from "../../client.js";
import { UnavailableError } from "../../errors.js";
import type * as t from "../../types.js";
import { livesOn, TRIES } from "../../user/reading.js";
import { find } from "./heads.js";
import { PAGE, ROOT, SAVED, type Thread } from "./thread.js";

export async function labelsOf(client: Lethe, owner: string): Promise<string[]> {
  const labels = [];
  for (let cursor: string | null | undefined; cursor !== null;) {
    const page: t.Namespaces = await client.namespaces({ owner, prefix: [ROOT], maxDepth: 2, limit: PAGE, cursor });
    labels.push(...page.namespaces.flatMap((namespace) => namespace.slice(1)));
    cursor = page.cursor;
  }
  return labels;
}

export interface Listed {
  thread: Thread;
  updatedAt: Date;
}

/** Gives so many of those that have a checkpoint, the last written first. */
export async function latestThreads(
  client: Lethe,
  owner: string,
  number: number,
  threadAt: (label: string) => Thread,
): Promise<Listed[]> {
  for (let tries = 0; tries < TRIES; tries++) {
    const first = await client.get({ owner, namespace: [ROOT], key: SAVED });
    const [listed, heads]: [Listed[], t.Memory[]] = [[], []];
    for (const last of await lastWrites(client, owner, threadAt)) {
      if (listed.length >= number) break;
      const thread = threadAt(last.namespace[1]!);
      const head = await find(thread, ""); // a delete of all its runs leaves the mark
      if (!head) continue;
      listed.push({ thread, updatedAt: last.updatedAt });
      heads.push(head.record);
    }
    if (!first.validity.lapsed || (await livesOn(client, owner, first, heads))) return listed;
  }
  throw new UnavailableError("a thread was erased or lapsed each time that the list was read; ask for fewer");
}

/** Gives each thread's mark, or its latest head if an older saver has left none. The latest comes first. */
async function lastWrites(client: Lethe, owner: string, threadAt: (label: string) => Thread): Promise<t.Memory[]> {
  const byLabel = new Map<string, t.Memory>();
  for await (const mark of client.all({
    owner,
    namespace: [ROOT],
    order: "key",
    start: SAVED,
    end: `${SAVED}\0`,
    pageSize: PAGE,
  }))
    if (mark.namespace.length === 3 && mark.namespace[2] === "marks") byLabel.set(mark.namespace[1]!, mark);
  for (const label of await labelsOf(client, owner)) {
    const head = byLabel.has(label) ? undefined : await find(threadAt(label), "");
    if (head) byLabel.set(label, head.record);
  }
  return [...byLabel.values()].sort((a, b) => b.updatedAt.getTime() - a.updatedAt.getTime() || b.revision - a.revision);
}
