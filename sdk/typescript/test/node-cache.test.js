// No guard reaches LangGraph's node cache by itself, so a cached node hands its guard on with its result.

import { dev, newOwner } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Annotation, START, StateGraph } from "@langchain/langgraph";
import { InMemoryCache } from "@langchain/langgraph-checkpoint";
import { OwnerClosedError, StaleEpochError } from "@lanternway/lethe";
import { LetheStore } from "@lanternway/lethe/langgraph";

const { endpoint } = await dev(after);
const store = new LetheStore({ client: endpoint, owner: "{owner}", ttl: { defaultTtl: 5 } });

/** Gives a graph whose cache already holds the owner's item. */
async function recalling(owner, save) {
  await store.put([owner], "k", { text: "secret" });
  const recall = async () => ({ value: (await store.get([owner], "k")).value, guard: await store.guardFor(owner) });
  const graph = new StateGraph(Annotation.Root({ value: Annotation(), guard: Annotation() }))
    .addNode("recall", recall, { cachePolicy: true })
    .addNode("save", async (state) => void (await save(state)))
    .addEdge(START, "recall")
    .addEdge("recall", "save")
    .compile({ cache: new InMemoryCache() });
  await graph.invoke({});
  return graph;
}

const ERASES = {
  owner: (owner) => store.client.clearOwner({ owner }),
  namespace: (owner) => store.client.eraseNamespace({ owner, namespace: ["{owner}"] }),
  key: (owner) => store.delete([owner], "k"),
};

for (const [kind, erase] of Object.entries(ERASES)) {
  test(`a cached node that hands on its guard brings no erased item back: ${kind}`, async () => {
    const owner = newOwner();
    const graph = await recalling(owner, ({ value, guard }) =>
      store.resume(guard, () => store.put([owner], "k", value)),
    );
    await graph.invoke({});
    await erase(owner);
    await assert.rejects(graph.invoke({}), StaleEpochError);
    assert.equal(await store.get([owner], "k"), null);
  });
}

test("a closing stops what a cached node had read", async () => {
  const owner = newOwner();
  const graph = await recalling(owner, ({ value }) => store.put([owner], "k", value));
  await store.client.eraseOwner({ owner });
  await assert.rejects(graph.invoke({}), OwnerClosedError);
});
