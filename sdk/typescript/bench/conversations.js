// One side of sdk/python/bench/conversations_js.py: takes a turn for each line of its input, and gives the wait.
// Each saver has a process of its own, since importing Lethe's wraps LangChain, and would slow the others too.

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { AIMessage, HumanMessage } from "@langchain/core/messages";
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";

const [kind, address, durability] = process.argv.slice(2);

const savers = {
  memory: () => new MemorySaver(),
  async lethe() {
    const { LetheSaver } = await import("@lanternway/lethe/langgraph");
    return new LetheSaver({ client: address, owner: "{owner}/*", ttl: { defaultTtl: 43200 } });
  },
  async postgres() {
    const { PostgresSaver } = await import("@langchain/langgraph-checkpoint-postgres");
    const saver = PostgresSaver.fromConnString(address, { schema: "javascript" });
    await saver.setup();
    return saver;
  },
};

/** Has the fields that a model's has. */
const reply = (content) =>
  new AIMessage({
    content,
    additional_kwargs: { refusal: null },
    response_metadata: { model_name: "a-model", finish_reason: "stop" },
    usage_metadata: {
      input_tokens: 900,
      output_tokens: 60,
      total_tokens: 960,
      input_token_details: { cache_read: 800 },
    },
  });

let script;
const graph = new StateGraph(MessagesAnnotation)
  .addNode("answer", ({ messages }) => ({ messages: [reply(script[messages.length])] }))
  .addEdge(START, "answer")
  .compile({ checkpointer: await savers[kind]() });

for await (const line of createInterface({ input: process.stdin })) {
  const { thread_id, turn, ...more } = JSON.parse(line);
  script = more.script ?? script;
  const began = performance.now();
  const input = { messages: [new HumanMessage(script[2 * turn])] };
  const { messages } = await graph.invoke(input, { configurable: { thread_id }, durability });
  const wait = performance.now() - began;
  assert.deepEqual(
    messages.map(({ content }) => content),
    script.slice(0, 2 * turn + 2),
  );
  console.log(wait);
}
process.exit(); // PostgreSQL's pool would keep it alive
