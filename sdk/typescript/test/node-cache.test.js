// An entry of LangGraph's node cache is held to what its run had read.

import { dev, newOwner } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Annotation, START, StateGraph } from "@langchain/langgraph";
import { InMemoryCache } from "@langchain/langgraph-checkpoint";
import { OwnerClosedError, StaleEpochError } from "@lanternway/lethe";
import { LetheSaver, LetheStore } from "@lanternway/lethe/langgraph";
import { chat, collect, on, say } from "./chat.js";

const { endpoint } = await dev(after);
const store = new LetheStore({ client: endpoint, owner: "{owner}", ttl: { defaultTtl: 5 } });

const saverOf = (defaultTtl) => new LetheSaver({ client: endpoint, owner: "{owner}/*", ttl: { defaultTtl } });

/** Its first node is cached. `calls` has what that gave each time that it ran. */
function caching(recall, next = () => {}) {
  const calls = [];
  const node = async () => ({ value: calls[calls.push(await recall()) - 1] });
  const builder = new StateGraph(Annotation.Root({ value: Annotation() }))
    .addNode("recall", node, { cachePolicy: true })
    .addNode("next", async ({ value }) => void (await next(value)))
    .addEdge(START, "recall")
    .addEdge("recall", "next");
  return { calls, graph: builder.compile({ cache: new InMemoryCache() }) };
}

/** Gives a graph that recalls the owner's item, and saves it again. */
async function recalling(owner, meanwhile = () => {}) {
  await store.put([owner], "k", { text: "secret" });
  const recall = async () => (await store.get([owner], "k"))?.value ?? {};
  return caching(recall, async (value) => {
    await meanwhile();
    await store.put([owner], "k", value);
  });
}

const ERASES = {
  owner: (owner) => store.client.clearOwner({ owner }),
  namespace: (owner) => store.client.eraseNamespace({ owner, namespace: ["{owner}"] }),
  key: (owner) => store.client.eraseKey({ owner, namespace: ["{owner}"], key: "k" }),
};

const CALLS = {
  invoke: ({ graph }) => graph.invoke({}),
  subgraph: ({ graph }) => chat([graph]).compile().invoke(say("hi")),
  stream: async ({ graph }) => collect(await graph.stream({})),
};

for (const [kind, erase] of Object.entries(ERASES)) {
  for (const [way, call] of Object.entries(CALLS)) {
    test(`a cached node brings no erased item back: ${kind}, ${way}`, async () => {
      const owner = newOwner();
      const cached = await recalling(owner);
      await call(cached);
      await call(cached);
      assert.deepEqual(cached.calls, [{ text: "secret" }]);
      await erase(owner);
      await call(cached);
      assert.deepEqual([cached.calls.length, (await store.get([owner], "k")).value], [2, {}]);
    });
  }

  test(`a hit is guarded like the read that it stands for: ${kind}`, async () => {
    const owner = newOwner();
    const steps = [() => {}, () => erase(owner)];
    const { graph, calls } = await recalling(owner, () => steps.shift()());
    await graph.invoke({});
    await assert.rejects(graph.invoke({}), StaleEpochError);
    assert.deepEqual([calls.length, await store.get([owner], "k")], [1, null]);
  });
}

test("a closing stops what a cached node had read", async () => {
  const owner = newOwner();
  const { graph } = await recalling(owner);
  await graph.invoke({});
  await store.client.eraseOwner({ owner });
  await assert.rejects(graph.invoke({}), OwnerClosedError);
});

for (const kind of ["item", "thread"]) {
  test(`a cached node serves no ${kind} that has expired`, async () => {
    const owner = newOwner();
    const [lasting, brief] = [5, 0.005].map((minutes) => chat().compile({ checkpointer: saverOf(minutes) }));
    const thread = on(`${owner}/trip`);
    const recall = async () =>
      !!(kind === "item" ? await store.get([owner], "k") : (await lasting.getState(thread)).values.messages);
    await store.put([owner], "k", {});
    await lasting.invoke(say("secret"), thread);
    const { graph, calls } = caching(recall);
    await graph.invoke({});
    await graph.invoke({});
    await store.put([owner], "k", {}, undefined, { ttl: 0.005 });
    await brief.invoke(say("bye"), { ...thread, durability: "exit" });
    while (await recall()) await sleep(50);
    await graph.invoke({});
    assert.deepEqual(calls, [true, false]);
  });
}

test("a run that has only a handed guard leaves no entry", async () => {
  const { graph, calls } = caching(() => 1);
  await store.resume(await store.guardFor(newOwner()), () => graph.invoke({}));
  await graph.invoke({});
  assert.equal(calls.length, 2);
});

test("the entry of a run that has read nothing is LangGraph's own", async () => {
  const { graph, calls } = caching(() => 1);
  await graph.invoke({});
  await graph.invoke({});
  const [entry, ...others] = Object.values(graph.cache.cache).flatMap(Object.keys);
  assert.deepEqual([calls.length, others, entry.endsWith(":lethe")], [1, [], false]);
  await graph.clearCache();
  await graph.invoke({});
  assert.equal(calls.length, 2);
});
