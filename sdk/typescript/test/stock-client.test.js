// LangGraph's own client, against the gateway's store routes.

import { dev, keys, newOwner, proxy } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client } from "@langchain/langgraph-sdk";
import { Lethe } from "@lanternway/lethe";
import { LetheStore } from "@lanternway/lethe/langgraph";

const { endpoint, endpoints } = await dev(after, "--langgraph-owner=memories/{owner}", "--default-ttl=1h");
const connect = (apiUrl) => new Client({ apiUrl, apiKey: null }).store;
const [stock, lethe] = [connect(endpoint), new Lethe(endpoint)];

test("every call", async () => {
  const root = ["memories", newOwner()];
  await stock.putItem([...root, "a b+c"], "ключ &", { text: "green tea", stars: 5 }, { ttl: 2 });
  await stock.putItem(root, "cat", { text: "a cat", stars: 3 }, { ttl: null });
  const item = await stock.getItem([...root, "a b+c"], "ключ &");
  assert.deepEqual([item.namespace, item.value.stars], [[...root, "a b+c"], 5]);
  const search = async (options) => keys((await stock.searchItems(root, options)).items);
  assert.deepEqual(await search(), ["cat", "ключ &"]);
  for (const options of [{ offset: 1 }, { filter: { stars: { $in: [5] } } }, { query: "teas", limit: 1 }]) {
    assert.deepEqual(await search(options), ["ключ &"]);
  }
  assert.deepEqual((await stock.listNamespaces({ prefix: root })).namespaces, [root, [...root, "a b+c"]]);
  await stock.deleteItem(root, "cat");
  assert.equal(await stock.getItem(root, "cat"), null);
  await assert.rejects(stock.putItem(["elsewhere"], "k", {}), /memories\/\{owner\}/);
});

test("the routes and the adapter see the same items", async () => {
  const namespace = ["memories", newOwner(), "facts"];
  const adapter = new LetheStore({ client: lethe, owner: "memories/{owner}", ttl: { defaultTtl: 1 } });
  await adapter.put(namespace, "a", { by: "adapter" });
  await stock.putItem(namespace, "b", { by: "route" });
  assert.deepEqual((await stock.getItem(namespace, "a")).value, { by: "adapter" });
  assert.deepEqual((await adapter.get(namespace, "b")).value, { by: "route" });
});

test("its automatic retry, through another gateway, does not undo an erase", async (t) => {
  const owner = newOwner();
  const eraseAndLose = async (forward) => {
    assert.equal((await forward(endpoints[1]))[0], 204);
    await lethe.clearOwner({ owner });
  };
  const { url, seen } = await proxy(t, endpoint, [eraseAndLose]);
  await assert.rejects(connect(url).putItem(["memories", owner], "k", { pin: 1234 }), /recently_erased/);
  assert.equal(seen.length, 2);
  assert.deepEqual((await lethe.list({ owner })).memories, []);
});

test("nor does it bring back an item that went with its source", async (t) => {
  const [owner, turn] = [newOwner(), { namespace: ["turns"], key: "1" }];
  await lethe.put({ owner, ...turn, value: 1234, ttlSeconds: 60 });
  await lethe.put({
    owner,
    namespace: ["memories", "{owner}"],
    key: "k",
    value: {},
    ttlSeconds: 60,
    derivedFrom: [turn],
  });
  const eraseAndLose = async (forward) => {
    assert.equal((await forward())[0], 204);
    await lethe.eraseKey({ owner, ...turn });
  };
  const { url } = await proxy(t, endpoint, [eraseAndLose]);
  await assert.rejects(connect(url).putItem(["memories", owner], "k", { pin: 1234 }), /recently_erased/);
  assert.deepEqual((await lethe.list({ owner })).memories, []);
});
