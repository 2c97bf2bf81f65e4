// The graph that the saver's tests talk to.

import { AIMessage, HumanMessage } from "@langchain/core/messages";
import {
  Annotation,
  DeltaChannel,
  MessagesAnnotation,
  messagesDeltaReducer,
  START,
  StateGraph,
} from "@langchain/langgraph";

export const STATES = {
  plain: MessagesAnnotation,
  delta: Annotation.Root({ messages: new DeltaChannel(messagesDeltaReducer, { snapshotFrequency: 5 }) }),
};

export const on = (thread_id) => ({ configurable: { thread_id } });
export const say = (text) => ({ messages: [new HumanMessage(text)] });
export const texts = (values) => (values.messages ?? []).map((message) => message.content);
export const answer = ({ messages }) => ({ messages: [new AIMessage(`answer ${messages.length} ` + "x".repeat(300))] });

export function chat(nodes = [answer], state = STATES.plain) {
  return new StateGraph(state).addSequence(nodes.map((node, i) => [`n${i}`, node])).addEdge(START, "n0");
}

export async function collect(iterable) {
  const all = [];
  for await (const each of iterable) all.push(each);
  return all;
}
