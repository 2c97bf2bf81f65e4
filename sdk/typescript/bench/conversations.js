// Holds one conversation through LetheSaver, PostgresSaver and MemorySaver, a turn of each in turn.
//
// It checks every answer and a sample of the history. Python's bench of this name starts the stores and runs this one, with
// --typescript. It needs the package @langchain/langgraph-checkpoint-postgres.

import assert from "node:assert/strict";
import { randomInt, randomUUID } from "node:crypto";
import { AIMessage, HumanMessage } from "@langchain/core/messages";
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { PostgresSaver } from "@langchain/langgraph-checkpoint-postgres";
import { LetheSaver } from "@lanternway/lethe/langgraph";

const STEPS_A_TURN = 3; // the input, the start and the node each save a checkpoint
const MESSAGE_CHARACTERS = 250;
const ROW_BYTES = 192; // as in Python's
const TABLES = ["checkpoints", "checkpoint_blobs", "checkpoint_writes"];

const times = (length, make) => Array.from({ length }, make);
const quantile = (numbers, share) => numbers.toSorted((a, b) => a - b)[Math.floor(share * numbers.length)];

/** Words of uneven frequency compress about as prose does. */
function newScript(turns) {
  const words = times(5000, () => times(randomInt(2, 9), () => "etaoinshrdlucmfwyp"[randomInt(18)]).join(""));
  const word = () => words[Math.floor(words.length ** Math.random())];
  return times(2 * turns, () => times(100, word).join(" ").slice(0, MESSAGE_CHARACTERS));
}

/** Gives each saver's waits for a step, in milliseconds. */
async function converse(savers, owner, turns) {
  const [script, config] = [newScript(turns), { configurable: { thread_id: `${owner}/chat` }, durability: "sync" }];
  const check = (name, { messages }, count) =>
    assert.deepEqual(
      messages.map(({ content }) => content),
      script.slice(0, count),
      `${name} gave a wrong conversation`,
    );
  const builder = new StateGraph(MessagesAnnotation)
    .addNode("answer", ({ messages }) => ({ messages: [new AIMessage(script[messages.length])] }))
    .addEdge(START, "answer");
  const runs = Object.entries(savers).map(([name, checkpointer]) => ({
    name,
    graph: builder.compile({ checkpointer }),
    waits: [],
  }));
  for (let turn = 0; turn < turns; turn++) {
    for (const due = [...runs]; due.length > 0;) {
      const [{ name, graph, waits }] = due.splice(randomInt(due.length), 1);
      const began = performance.now();
      const values = await graph.invoke({ messages: [new HumanMessage(script[2 * turn])] }, config);
      waits.push((performance.now() - began) / STEPS_A_TURN);
      check(name, values, 2 * turn + 2);
    }
  }
  for (const { name, graph } of runs) {
    for (const number of times(3, () => randomInt(STEPS_A_TURN * turns))) {
      const { value } = await graph.getStateHistory(config, { filter: { step: number - 1 } }).next();
      check(name, value.values, 2 * Math.floor(number / STEPS_A_TURN) + (number % STEPS_A_TURN));
    }
  }
  return runs;
}

/** Also empties the tables, for the next run. */
async function postgresBytes({ pool }) {
  const { rows } = await pool.query("select sum(pg_total_relation_size(t)) from unnest($1::regclass[]) t", [TABLES]);
  await pool.query(`truncate ${TABLES}`);
  return Number(rows[0].sum);
}

async function letheBytes({ client }, owner) {
  let bytes = 0;
  for await (const { namespace, key, value } of client.all({ owner }))
    bytes += ROW_BYTES + JSON.stringify([owner, namespace, key, value]).length;
  return bytes;
}

const [url, uri, ...lengths] = process.argv.slice(2);
const lethe = new LetheSaver({ client: url, owner: "{owner}/*", ttl: { defaultTtl: 30 * 24 * 60 } });
const postgres = PostgresSaver.fromConnString(uri);
await postgres.setup();
await converse({ lethe, postgres }, "warm", 50);
await postgresBytes(postgres);
console.log("turns  saver     median ms  p99 ms  last ten ms  one copy, MB");
for (const turns of lengths) {
  const owner = randomUUID().replaceAll("-", "");
  const runs = await converse({ lethe, postgres, memory: new MemorySaver() }, owner, Number(turns));
  const bytes = { lethe: await letheBytes(lethe, owner), postgres: await postgresBytes(postgres) };
  for (const { name, waits } of runs) {
    const figures = [quantile(waits, 0.5), quantile(waits, 0.99), quantile(waits.slice(-10), 0.5), bytes[name] / 1e6];
    const cells = figures.map((figure, i) => (figure ? figure.toFixed(2) : "").padStart([9, 6, 11, 12][i]));
    console.log([turns.padStart(5), name.padEnd(8), ...cells].join("  "));
  }
}
await postgres.end();
