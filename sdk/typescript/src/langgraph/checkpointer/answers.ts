// One language answers a step.
//
// Each runs the other's unfinished step anew, and so would give a later answer to its first question. LangGraph does not
// always save an answer under the root's checkpoint, so the first call with an answer saves a claim there.

import { RESUME } from "@langchain/langgraph-checkpoint";
import { ConflictError, RevisionMismatchError } from "../../errors.js";
import { RUN, type Stored } from "./fields.js";
import { type Head, nsOf } from "./heads.js";
import { gone, GoneError, nameIn, type Thread } from "./thread.js";
import { byMoment, type Task, type Write } from "./writes.js";

const [OURS, THEIRS] = ["javascript", "python"];
const CLAIM = `/${"0".repeat(16)}`; // ends the key of a record without writes, whose task is the language

/** Throws if the other language has answered the step that follows a root's checkpoint. */
export async function check(thread: Thread, head: Head): Promise<void> {
  await isAnsweredHere(thread, head, head.writes ?? []);
}

/** Does as check, and keeps the other language from answering later. */
export async function claim(thread: Thread, head: Head, tag: string | null): Promise<void> {
  const name = { namespace: thread.at("writes", nsOf(head.record)), key: head.record.key + CLAIM };
  let records = head.writes ?? [];
  while (!(await isAnsweredHere(thread, head, records))) {
    const puts = thread.record(name, { [RUN]: tag }, [OURS, "", []]).map((put) => ({ ...put, ifRevision: 0 }));
    try {
      await thread.save(puts, tag, [nameIn(head.record)]);
      return;
    } catch (error) {
      if (!(error instanceof RevisionMismatchError)) throw error;
      records = [...(await thread.gather([{ get: name }])).values()];
    }
  }
}

async function isAnsweredHere(thread: Thread, head: Head, records: Stored[]): Promise<boolean> {
  const language = await firstToAnswer(thread, records).catch((error: unknown) => {
    throw error instanceof GoneError ? gone(head.record.key) : error;
  });
  if (language === THEIRS)
    throw new ConflictError("Python has answered an earlier question of this step; go on with the step there");
  return language === OURS;
}

/** Older savers claim nothing, so a saved answer counts too. */
async function firstToAnswer(thread: Thread, records: Stored[]): Promise<string | undefined> {
  for (const record of records.toSorted(byMoment)) {
    const [task, , writes] = (await thread.open<[...Task, Write[]]>([record]))[0]!;
    if (record.key.endsWith(CLAIM)) return task;
    const answer = writes.find(([, channel]) => channel === RESUME);
    if (answer) return thread.codec.isPythons(answer[2]) ? THEIRS : OURS;
  }
  return undefined;
}
