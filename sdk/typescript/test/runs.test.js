// A graph's run beside erases, at store floors 2 and 3.

import { dev, devAtFloor2, keys, newOwner } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  Annotation,
  MemorySaver,
  RunControl,
  START,
  StateGraph,
  entrypoint,
  getStore,
  task,
} from "@langchain/langgraph";
import { Lethe, StaleEpochError } from "@lanternway/lethe";
import { LetheStore } from "@lanternway/lethe/langgraph";

/** Gives a graph that runs the nodes in turn. A function's result is dropped. */
function chain(nodes, options) {
  const quiet = (node) => (node.invoke ? node : async (_, config) => void (await node(config.store)));
  return new StateGraph(Annotation.Root({ unused: Annotation() }))
    .addSequence(nodes.map((node, i) => [`node ${i}`, quiet(node)]))
    .addEdge(START, "node 0")
    .compile(options);
}

for (const [floor, { endpoint }] of Object.entries({ 2: await devAtFloor2(after), 3: await dev(after) })) {
  const lethe = new Lethe({ endpoint, version: 2 });
  const open = () => new LetheStore({ client: lethe, owner: "memories/{owner}", ttl: { defaultTtl: 5 } });
  const store = open();

  async function newUser() {
    const owner = newOwner();
    const home = ["memories", owner];
    for (const key of "ab") await store.put(home, key, { text: key });
    return {
      owner,
      home,
      read: (given) => given.search(home),
      erase: () => lethe.eraseOwner({ owner }),
      save: (given) => given.put(home, "summary", {}),
      holds: async (...want) => assert.deepEqual(keys(await store.search(home, { limit: 100 })).sort(), want),
    };
  }

  const shapes = {
    "three nodes": ({ read, erase, save }) => [read, erase, save],
    "a subgraph reads": ({ read, erase, save }) => [chain([read]), erase, save],
    "a subgraph saves": ({ read, erase, save }) => [read, erase, chain([chain([save])])],
    "a node invokes a graph": ({ read, erase, save }) => [read, erase, () => chain([save]).invoke({})],
    "it reads again": ({ read, erase, save }) => [read, erase, read, save],
    "it saves past the graph's queue": ({ read, erase, save }) => [read, erase, () => save(store)],
    "it reads past the graph's queue": ({ read, erase, save }) => [() => read(store), erase, save],
    "it gets nothing": ({ home, erase, save }) => [(given) => given.get(home, "absent"), erase, save],
    "it lists namespaces": ({ home, erase, save }) => [() => store.listNamespaces({ prefix: home }), erase, save],
  };
  for (const [name, shape] of Object.entries(shapes)) {
    test(`floor ${floor}: a run cannot save to an owner erased since it read: ${name}`, async () => {
      const user = await newUser();
      const options = { store, checkpointer: new MemorySaver() };
      const config = { control: new RunControl(), configurable: { thread_id: "1" } }; // which the next run shares
      await assert.rejects(chain(shape(user), options).invoke({}, config), StaleEpochError);
      await user.holds();
      await chain([user.read, user.save], options).invoke({}, config);
      await user.holds("summary");
    });
  }

  test(`floor ${floor}: nor can a graph without a store of its own, or the functional API`, async () => {
    const { read, erase, save, holds } = await newUser();
    const graph = chain([chain([() => read(store)]), erase, () => save(store)]);
    await assert.rejects(graph.invoke({}), StaleEpochError);
    const flow = entrypoint({ name: "flow", store }, async () => {
      await task("read", () => read(getStore()))();
      await erase();
      await task("save", () => save(getStore()))();
    });
    await assert.rejects(flow.invoke({}), StaleEpochError);
    await holds();
  });

  test(`floor ${floor}: ordinary deletes fail no put`, async () => {
    const { home, read, save, holds } = await newUser();
    await chain([read, () => open().delete(home, "a"), save], { store }).invoke({});
    await holds("b", "summary");
    const consolidate = async (given) => {
      for (const { key } of await read(given)) await given.delete(home, key);
      await save(given);
    };
    await chain([consolidate], { store }).invoke({});
    await holds("summary");
  });

  test(`floor ${floor}: runs side by side fail only if they read before the erase`, async () => {
    const { home, read, erase, save, holds } = await newUser();
    const names = [..."01234567"];
    const late = (name) => chain([read, (s) => s.delete(home, "absent"), (s) => s.put(home, name, {})], { store });
    let resume, pause;
    const paused = new Promise((resolve) => (pause = resolve));
    const wait = () => new Promise((resolve) => ((resume = resolve), pause()));
    const early = chain([read, wait, save], { store }).invoke({});
    await paused;
    await erase();
    await store.put(home, "back", {});
    await Promise.all(names.map((name) => late(name).invoke({})));
    resume();
    await assert.rejects(early, StaleEpochError);
    await holds(...names, "back");
  });

  test(`floor ${floor}: a changed item goes with its source, and its run cannot put it back`, async () => {
    const { owner, home, read, holds } = await newUser();
    const source = { namespace: ["chat"], key: "1" };
    await lethe.put({ owner, ...source, value: "I drink tea", ttlSeconds: 60 });
    const fact = { owner, namespace: ["memories", "{owner}"], key: "fact", value: { n: 1 }, ttlSeconds: 60 };
    await lethe.put({ ...fact, derivedFrom: [source] });
    await store.put(home, "fact", { ...(await store.get(home, "fact")).value, n: 2 });
    const node = async (given) => {
      await read(given);
      await lethe.eraseKey({ owner, ...source });
      await given.put(home, "a", { text: "coffee" });
      await assert.rejects(given.put(home, "fact", { n: 3 }), StaleEpochError);
    };
    await chain([node], { store }).invoke({});
    await holds("a", "b");
  });
}
