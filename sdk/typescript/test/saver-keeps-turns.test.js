// A turn that was confirmed stays readable, whatever its state holds and wherever its thread came from.

import { dev, newOwner } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, test } from "node:test";
import { Annotation, MemorySaver, MessagesAnnotation } from "@langchain/langgraph";
import { LetheSaver } from "@lanternway/lethe/langgraph";
import { Codec } from "../dist/langgraph/checkpointer/codec.js";
import { chat, collect, on, say, STATES, texts } from "./chat.js";

const { endpoint } = await dev(after);
const saver = new LetheSaver({ client: endpoint, owner: "{owner}/*", ttl: { defaultTtl: 5 } });

const script = join(import.meta.dirname, "../../python/tests/for_typescript.py");
const python = (input) => JSON.parse(execFileSync("python", [script, endpoint], { input }));

const newId = () => `${newOwner()}/trip`;
const reply = (state) => say(`re ${texts(state).at(-1)}`);
const chatWith = (fields) =>
  chat([reply], Annotation.Root({ ...MessagesAnnotation.spec, ...fields })).compile({ checkpointer: saver });
const turns = (...said) => said.flatMap((text) => [text, `re ${text}`]);

const TIDYINGS = {
  prune: (id) => `saver.prune(["${id}"])`,
  "delete of a run": (id) => `saver.of("${id.split("/")[0]}").delete_for_runs(["one"])`,
};

for (const [kind, tidying] of Object.entries(TIDYINGS)) {
  test(`a thread with a reducer that has given undefined goes on after a ${kind}`, async () => {
    const [graph, id] = [chatWith({ coupon: Annotation({ reducer: (old, given) => given ?? old }) }), newId()];
    const turn = (text) =>
      graph.invoke({ ...say(text), coupon: undefined }, { ...on(id), durability: "exit", metadata: { run_id: text } });
    await turn("one");
    await turn("two");
    assert.equal(python(tidying(id)), null);
    assert.equal((await collect(graph.getStateHistory(on(id)))).length, 1);
    assert.deepEqual(texts(await turn("three")), turns("one", "two", "three"));
  });
}

test("a turn of a graph without the DeltaChannel hides no gap", async () => {
  const [graph, id] = [chat([reply], STATES.delta).compile({ checkpointer: saver }), newId()];
  const titler = chat([() => ({})], Annotation.Root({ title: Annotation() })).compile({ checkpointer: saver });
  for (const text of ["one", "two"]) await graph.invoke(say(text), on(id));
  const key = (await graph.getState(on(id))).config.configurable.checkpoint_id;
  await titler.invoke({ title: "A trip" }, on(id));
  assert.deepEqual(texts((await graph.getState(on(id))).values), turns("one", "two"));
  const namespace = ["checkpoints", "{owner}/trip", "heads", ""];
  await saver.client.eraseKey({ owner: id.split("/")[0], namespace, key, part: true });
  await assert.rejects(graph.getState(on(id)), /only a part of its thread/);
});

/** Gives a thread with one turn, whose versions are numbers. */
async function copiedThread() {
  const [former, id] = [new MemorySaver(), newId()];
  await chat([reply]).compile({ checkpointer: former }).invoke(say("one"), on(id));
  for (const { checkpoint, metadata, parentConfig } of (await collect(former.list(on(id)))).reverse())
    await saver.put(parentConfig ?? on(id), checkpoint, metadata, checkpoint.channel_versions);
  return id;
}

test("a thread that was copied from another saver takes turns", async () => {
  const [graph, id] = [chatWith({}), await copiedThread()];
  await graph.invoke(say("two"), on(id));
  assert.deepEqual(texts(await graph.invoke(say("three"), on(id))), turns("one", "two", "three"));
  const inPython = python(`texts(graphs["plain"].invoke(say("two"), on("${await copiedThread()}")))`);
  assert.deepEqual([inPython.slice(0, 3), inPython.length], [[...turns("one"), "two"], 4]);
});

test("so does one to which an older saver has added versions of its own", async () => {
  const [graph, id] = [chatWith({}), await copiedThread()];
  const { config, checkpoint, metadata } = await saver.getTuple(on(id));
  const added = { messages: saver.getNextVersion(checkpoint.channel_versions.messages) };
  Object.assign(checkpoint.channel_versions, added);
  await saver.put(config, { ...checkpoint, id: `${checkpoint.id.slice(0, -12)}ffffffffffff` }, metadata, added);
  assert.deepEqual(texts(await graph.invoke(say("two"), on(id))), turns("one", "two"));
});

/** As savers did that stored no text for a function. */
async function dumpAsBefore(value) {
  return this.serde.dumpsTyped(value);
}

for (const savedBy of ["this saver", "an older saver"]) {
  test(`a function in the state is left out, if it was saved by ${savedBy}`, async (t) => {
    const [graph, id] = [chatWith({ onProgress: Annotation(), steps: Annotation() }), newId()];
    if (savedBy === "an older saver") t.mock.method(Codec.prototype, "dump", dumpAsBefore);
    await graph.invoke({ ...say("one"), onProgress: () => {}, steps: ["first", () => {}] }, on(id));
    t.mock.restoreAll();
    const { values } = await graph.getState(on(id));
    assert.deepEqual([values.onProgress, values.steps], [undefined, ["first", undefined]]);
    assert.equal((await collect(graph.getStateHistory(on(id)))).length, 3);
    assert.equal(python(`len(list(saver.list(on("${id}"))))`), 3);
    assert.deepEqual(texts(await graph.invoke(say("two"), on(id))), turns("one", "two"));
  });
}
