// One language answers a step.
//
// Each runs the other's unfinished step anew, and so would give a later answer to its first question. LangGraph does not
// always save an answer under the root's checkpoint, so the first call with an answer saves a claim there. That is a
// record without writes, whose task is the language.

import { RESUME } from "@langchain/langgraph-checkpoint";
import { ConflictError, RevisionMismatchError } from "../../errors.js";
import { emptied, RUN, type Stored, type StoredHead } from "./fields.js";
import { type Head, nsOf } from "./heads.js";
import { openHead } from "./loading.js";
import { gone, GoneError, nameIn, PAGE, randomHex, type Thread } from "./thread.js";
import { byMoment, type Task, type Write } from "./writes.js";

const [OURS, THEIRS] = ["javascript", "python"];
const FIRST_CLAIM = "0".repeat(16); // ends its key, so that only one can be made

/** Throws if the other language has answered the step that follows a root's checkpoint, and keeps it from doing so. */
export async function claim(thread: Thread, head: Head, tag: string | null, answers: boolean): Promise<void> {
  const named = (end: string) => ({
    namespace: thread.at("writes", nsOf(head.record)),
    key: `${head.record.key}/${end}`,
  });
  const save = (end: string) => {
    const puts = thread.record(named(end), { [RUN]: tag }, [OURS, "", []]).map((put) => ({ ...put, ifRevision: 0 }));
    return thread.save(puts, tag, [nameIn(head.record)]);
  };
  const asGone = (error: unknown) => {
    throw error instanceof GoneError ? gone(head.record.key) : error;
  };
  let records = [...(await writesBeforeUpdates(thread, head.record).catch(asGone)), ...(head.writes ?? [])];
  let first;
  while (!(first = await firstAnswer(thread, records).catch(asGone))) {
    try {
      if (answers) await save(FIRST_CLAIM);
      return;
    } catch (error) {
      if (!(error instanceof RevisionMismatchError)) throw error;
      records = [...(await thread.gather([{ get: named(FIRST_CLAIM) }])).values()];
    }
  }
  // A delete of that run would take it, and leave this one's work.
  if (first.value[RUN] && first.value[RUN] !== tag) await save(randomHex(8));
}

/** Throws if that is the other language's. Older savers claim nothing, so a saved answer counts too. */
async function firstAnswer(thread: Thread, records: Stored[]): Promise<Stored | undefined> {
  for (const record of records.toSorted(byMoment)) {
    const [task, , writes] = (await thread.open<[...Task, Write[]]>([record]))[0]!;
    const answer = writes.find(([, channel]) => channel === RESUME);
    const claimant = writes.length === 0 ? task : undefined;
    if (claimant === THEIRS || (answer && thread.codec.isPythons(answer[2])))
      throw new ConflictError("Python has answered an earlier question of this step; go on with the step there");
    if (claimant === OURS || answer) return record;
  }
  return undefined;
}

/** An update begins a step anew, but a subgraph with `checkpointer: true` keeps its answers. Its name has no task's id. */
async function writesBeforeUpdates(thread: Thread, head: StoredHead): Promise<Stored[]> {
  let [at, since]: [StoredHead | undefined, string?] = [head];
  while (at?.value.parent && !emptied(at) && (await openHead(thread, at)).metadata.source === "update") {
    since = at.value.parent;
    at = (await thread.get({ namespace: head.namespace, key: since })) as StoredHead | undefined;
  }
  if (!since) return [];
  const list = { namespace: thread.at("writes"), order: "key", start: since, end: head.key, limit: PAGE } as const;
  const found = [...(await thread.gather([{ list }])).values()];
  return found.filter((each) => /^[^:]+$/.test(each.namespace.at(-1)!) && !emptied(each));
}
