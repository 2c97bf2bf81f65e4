// A thread's messages as plain JSON, for the user whose they are.

import { type BaseMessage, type BaseMessageLike, coerceMessageLikeToMessage } from "@langchain/core/messages";
import { isDeltaSnapshot } from "@langchain/langgraph-checkpoint";
import { find } from "./heads.js";
import { deltas } from "./history.js";
import { deltasOf, load } from "./loading.js";
import type { Thread } from "./thread.js";

export interface PlainMessage {
  /** "user", "assistant", "system" or "tool", as a rule. */
  role: string;
  content: unknown;
  id?: string;
  name?: string;
  tool_calls?: { id?: string; name: string; args: unknown }[];
  tool_call_id?: string;
}

const ROLES: Record<string, string> = { human: "user", ai: "assistant" };
const [OVERWRITE, REMOVE_ALL] = ["__overwrite__", "__remove_all__"];

/** Gives those of the latest checkpoint, or undefined if the thread has gone. */
export async function plainMessages(thread: Thread, channel: string): Promise<PlainMessage[] | undefined> {
  for (let head; (head = await find(thread, ""));) {
    const found = await load(thread, head);
    if (!found) continue;
    const { channel_values: state } = found.checkpoint;
    if (channel in state || !deltasOf(found.metadata).includes(channel)) return listOf(state[channel]).map(plain);
    const history = (await deltas(thread, head, [channel]))?.[channel];
    if (history)
      return replay(
        listOf(history.seed),
        history.writes.map(([, , write]) => write),
      ).map(plain);
  }
  return undefined;
}

function listOf(value: unknown): BaseMessage[] {
  const given = isDeltaSnapshot(value) ? value.value : (value ?? []);
  return [given].flat().map((each) => coerceMessageLikeToMessage(each as BaseMessageLike));
}

/** The saver knows no graph, so it does as LangGraph's reducer of messages. */
function replay(seed: BaseMessage[], writes: unknown[]): BaseMessage[] {
  const byId = new Map<unknown, BaseMessage>();
  for (const write of [seed, ...writes]) {
    const isOverwrite = typeof write === "object" && write !== null && OVERWRITE in write;
    if (isOverwrite) byId.clear();
    for (const message of listOf(isOverwrite ? Reflect.get(write, OVERWRITE) : write)) {
      if (message.type !== "remove") byId.set(message.id ?? message, message);
      else if (message.id === REMOVE_ALL) byId.clear();
      else byId.delete(message.id);
    }
  }
  return [...byId.values()];
}

function plain(message: BaseMessage): PlainMessage {
  const { role, tool_calls: calls, tool_call_id } = message as Partial<PlainMessage>;
  const tool_calls = calls?.length ? calls.map(({ id, name, args }) => ({ id, name, args })) : undefined;
  const more = Object.entries({ id: message.id, name: message.name, tool_calls, tool_call_id }).filter(
    ([, part]) => part,
  );
  return { role: role ?? ROLES[message.type] ?? message.type, content: message.content, ...Object.fromEntries(more) };
}
