// LangGraph.js with its conversations in Lethe. The model is scripted, so it needs only `lethe dev`.

import { randomUUID } from "node:crypto";
import { MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { LetheSaver } from "@lanternway/lethe/langgraph";

const saver = new LetheSaver({ ownerFrom: "user_id", ttl: { defaultTtl: 60 } });

let prompt = "";
function model({ messages }) {
  prompt = messages.map(({ content }) => content).join("\n");
  return { messages: [{ role: "assistant", content: "Noted." }] };
}

const graph = new StateGraph(MessagesAnnotation)
  .addNode("model", model)
  .addEdge(START, "model")
  .compile({ checkpointer: saver });
const config = { configurable: { user_id: "langgraph:ana", thread_id: randomUUID() } };
const turn = (content) => graph.invoke({ messages: [{ role: "user", content }] }, config);

await turn("I fly to Lisbon");
await turn("Where do I fly?");
console.log("Remembered:", prompt.includes("Lisbon"));
for await (const { messages } of saver.of("langgraph:ana").export()) console.log("Exported:", messages[0].content);

await saver.client.clearOwner({ owner: "langgraph:ana" });
await turn("Where do I fly?");
console.log("After the erase:", prompt.includes("Lisbon"));
