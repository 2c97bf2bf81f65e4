// Seeded random histories, which must go as with LangGraph's own saver.

import { dev, newOwner, seeded, SEEDS } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { AIMessage, HumanMessage, RemoveMessage } from "@langchain/core/messages";
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { LetheSaver } from "@lanternway/lethe/langgraph";
import { chat, collect, say, STATES, texts } from "./chat.js";

const { endpoint } = await dev(after);
const saver = new LetheSaver({ client: endpoint, ownerFrom: "user_id", ttl: { defaultTtl: 5 } });

const newThread = () => ({ configurable: { user_id: newOwner(), thread_id: "trip" } });

const FILES = [
  null,
  [],
  [null, "x".repeat(300), "é"],
  [1, "a"],
  { a: [1.5] },
  new Set([1]),
  { b: new Uint8Array(400) },
];

/** A node that edits the conversation, and then two subgraphs side by side, which may ask questions. */
function builder(kind) {
  function think({ seed, messages }) {
    const pick = seeded(seed);
    const { id } = pick(messages);
    const said = new AIMessage({ id: `ai${seed}`, content: "x".repeat(pick([1, 200, 900])) });
    const edits = pick([[], [], [new RemoveMessage({ id })], [new AIMessage({ id, content: `edit ${seed}` })]]);
    return { messages: [...edits, said], ...pick([{}, { file: pick(FILES) }]) };
  }

  function side(name, offset) {
    function ask(state) {
      const questions = seeded(state.seed + offset)([[], [], [], ["a"], ["a", "b"]]);
      return { [name]: [...(state[name] ?? []), ...questions.map((each) => interrupt(`${name} ${each}`))] };
    }
    const note = (state) => ({ [name]: [...state[name].slice(-5), `${state.seed}`.repeat(20)] });
    const output = Annotation.Root({ [name]: Annotation() });
    return new StateGraph({ stateSchema: Annotation.Root({ ...output.spec, seed: Annotation() }), output })
      .addSequence({ ask, note })
      .addEdge(START, "ask")
      .compile();
  }

  const fields = Object.fromEntries(["seed", "file", "left", "right"].map((name) => [name, Annotation()]));
  return new StateGraph(Annotation.Root({ ...STATES[kind].spec, ...fields }))
    .addNode({ think, one: side("left", 1), two: side("right", 2) })
    .addEdge(START, "think")
    .addEdge("think", "one")
    .addEdge("think", "two");
}

function shown({ values, next, tasks, metadata }) {
  const messages = values.messages?.map(({ id, content }) => [id, content]);
  const questions = tasks.map(({ name, interrupts }) => [name, interrupts.map(({ value }) => value)]);
  return { ...values, messages, next, questions, step: metadata?.step };
}

async function story(seed, kind, checkpointer) {
  const [pick, graph, thread] = [seeded(seed), builder(kind).compile({ checkpointer }), newThread()];
  const [seen, forks] = [[], []];
  let state = await graph.getState(thread);
  for (let turn = 0; turn < 24; turn++) {
    const action = forks.length > 0 ? pick(["say", "say", "say", "say", "fork", "update"]) : "say";
    const fork = { configurable: { ...thread.configurable, checkpoint_ns: "", checkpoint_id: pick(forks) } };
    const config = action === "say" ? thread : pick([fork, fork, state.next.length > 0 ? fork : thread]);
    const input = {
      messages: [new HumanMessage({ id: `h${turn}`, content: "hi ".repeat(99) })],
      seed: 100 * seed + turn,
    };
    const [question] = action === "say" ? state.tasks.flatMap(({ interrupts }) => interrupts) : [];
    const answer = question && new Command({ resume: { [question.id]: `yes ${turn}` } });
    const durability = pick(["sync", "async", "exit"]);
    if (action === "update") await graph.updateState(config, input, "think");
    else await graph.invoke(answer ?? input, { ...config, durability });
    state = await graph.getState(thread);
    seen.push({ turn, action, ...shown(state) });
    if (state.next.length === 0) forks.push(state.config.configurable.checkpoint_id);
  }
  const history = await collect(graph.getStateHistory(thread));
  return [...seen, history.length, ...history.filter(({ next }) => next.length === 0).map(shown)];
}

for (const kind of Object.keys(STATES)) {
  for (const seed of SEEDS) {
    test(`a random history goes as in memory: ${kind}, seed ${seed}`, async () => {
      const [want, got] = [await story(seed, kind, new MemorySaver()), await story(seed, kind, saver)];
      want.forEach((wanted, step) => assert.deepEqual(got[step], wanted));
    });
  }
}

// Releases of LangGraph that the saver refuses fail the rest.

function parallel(second) {
  const state = Annotation.Root({ ...STATES.plain.spec, note: Annotation() });
  return chat([() => say("first")], state)
    .addNode("second", second)
    .addEdge(START, "second");
}

test("an update keeps the message of a node whose neighbour waits", async () => {
  const graph = parallel(() => say(interrupt("sure?"))).compile({ checkpointer: saver });
  const thread = newThread();
  await graph.invoke(say("hi"), thread);
  await graph.updateState(thread, { note: "seen" }, "second");
  assert.deepEqual(texts((await graph.getState(thread)).values), ["hi", "first"]);
});

test("an update after parallel nodes must name one", async () => {
  const graph = parallel(() => ({ note: "second" }))
    .addNode("third", () => ({}))
    .addEdge(["n0", "second"], "third")
    .compile({ checkpointer: saver, interruptBefore: ["third"] });
  const thread = newThread();
  await graph.invoke(say("hi"), thread);
  await assert.rejects(graph.updateState(thread, { note: "seen" }), /Ambiguous update/);
});

test("a call from a named checkpoint finds its user", async () => {
  const [graph, thread] = [chat([() => ({})]).compile({ checkpointer: saver }), newThread()];
  await graph.invoke(say("one"), thread);
  const { config } = await graph.getState(thread);
  await graph.invoke(say("two"), thread);
  assert.deepEqual(texts(await graph.invoke(say("three"), config)), ["one", "three"]);
});

test("an export has the messages of a DeltaChannel after an update", async () => {
  const [graph, thread] = [chat([() => ({})], STATES.delta).compile({ checkpointer: saver }), newThread()];
  await graph.invoke(say("one"), thread);
  await graph.updateState(thread, say("two"));
  const [exported] = await collect(saver.of(thread.configurable.user_id).export());
  assert.deepEqual(texts(exported), ["one", "two"]);
});
