// A run's own deletes, the start of its streams, and its guard in the hands of a worker.

import { dev, freePorts, newOwner, proxy, refuse } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { RunnableLambda } from "@langchain/core/runnables";
import { Annotation, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { BelowFloorError, InvalidRequestError, Lethe, StaleEpochError } from "@lanternway/lethe";
import { LetheStore } from "@lanternway/lethe/langgraph";

const { endpoint } = await dev(after);
const other = new Lethe(endpoint);
const store = new LetheStore({ client: endpoint, owner: "{owner}", ttl: { defaultTtl: 5 } });

const inRun = (work) => RunnableLambda.from(work).invoke({});
const namespace = ["{owner}", "notes"];

const graphOf = (node, options) =>
  new StateGraph(Annotation.Root({ unused: Annotation() }))
    .addNode("node", async () => void (await node()))
    .addEdge(START, "node")
    .compile(options);

for (const order of ["ours", "ours ours", "theirs ours", "ours theirs", "ours theirs ours"]) {
  test(`a run's own delete excuses only itself: ${order}`, async () => {
    const owner = newOwner();
    const home = [owner, "notes"];
    const steps = { ours: () => store.delete(home, "k"), theirs: () => other.eraseKey({ owner, namespace, key: "k" }) };
    await store.put(home, "k", { text: "secret" });
    const run = inRun(async () => {
      const { value } = await store.get(home, "k");
      for (const step of order.split(" ")) await steps[step]();
      await store.put(home, "k", value);
    });
    await (order.includes("theirs") ? assert.rejects(run, StaleEpochError) : run);
  });
}

const STREAMS = {
  stream: (graph) => graph.stream({}),
  "events 1": (graph) => graph.streamEvents({}, { version: "v1" }),
  "events 2": (graph) => graph.streamEvents({}, { version: "v2" }),
  "events 3": (graph) => graph.streamEvents({}, { version: "v3" }),
  log: (graph) => graph.streamLog({}),
  transform: (graph) => graph.transform([{}]),
};

for (const [kind, begin] of Object.entries(STREAMS)) {
  test(`a stream begins its run at the call: ${kind}`, async () => {
    const owner = newOwner();
    let erased, outcome;
    const erase = new Promise((resolve) => (erased = resolve));
    const stream = begin(
      graphOf(async () => {
        await erase;
        outcome = await store.put([owner], "k", {}).catch((error) => error);
      }),
    );
    erased(await other.clearOwner({ owner }));
    for await (const chunk of await stream) void chunk;
    assert.ok(outcome instanceof StaleEpochError);
  });
}

test("a streamed config has nothing of its run", async () => {
  const owner = newOwner();
  const graph = graphOf(() => store.put([owner], "k", {}), { checkpointer: new MemorySaver() });
  let config = { configurable: { thread_id: "trip" } };
  for await (const event of await graph.stream({}, { ...config, streamMode: "checkpoints" })) config = event.config;
  await other.clearOwner({ owner });
  await graph.invoke({}, { configurable: config.configurable });
  assert.ok(await store.get([owner], "k"));
});

const ERASES = {
  "another item": (owner) => other.eraseKey({ owner, namespace, key: "unread" }),
  "the item": (owner) => other.eraseKey({ owner, namespace, key: "k" }),
  "its namespace": (owner) => other.eraseNamespace({ owner, namespace }),
  "the owner": (owner) => other.clearOwner({ owner }),
};

for (const [erased, erase] of Object.entries(ERASES)) {
  test(`a worker is held to a guard after the erase of ${erased}`, async () => {
    const owner = newOwner();
    const put = () => store.put([owner, "notes"], "k", { text: "secret" });
    await put();
    const guard = await inRun(() => store.get([owner, "notes"], "k").then(() => store.guardFor(owner)));
    assert.doesNotMatch(guard, /secret/);
    await erase(owner);
    const jobs = [
      () => store.resume(guard, put),
      () => store.resume(guard, () => graphOf(put).invoke({})),
      () => inRun(() => store.resume(guard, put)),
    ];
    for (const job of jobs) await (erased === "another item" ? job() : assert.rejects(job, StaleEpochError));
    await put(); // the next job is not held
  });
}

for (const [kind, begin] of Object.entries(STREAMS)) {
  test(`a stream that is read after its worker has returned is held to the guard: ${kind}`, async () => {
    const owner = newOwner();
    const guard = await store.guardFor(owner);
    await other.clearOwner({ owner });
    let outcome;
    const graph = graphOf(async () => (outcome = await store.put([owner], "k", {}).catch((error) => error)));
    const [stream] = await store.resume(guard, () => [begin(graph)]);
    for await (const chunk of await stream) void chunk;
    assert.ok(outcome instanceof StaleEpochError);
  });
}

test("a guard has its run's own deletes, and nothing else is resumed", async () => {
  const owner = newOwner();
  const put = () => store.put([owner], "k", {});
  await put();
  const guard = await inRun(async () => {
    await store.get([owner], "k");
    await store.delete([owner], "k");
    return store.guardFor(owner);
  });
  await store.resume(guard, put);
  for (const text of [undefined, "", "{}", "null"]) await assert.rejects(store.resume(text, put), InvalidRequestError);
});

test("a dead gateway hides no floor", async (t) => {
  const { url } = await proxy(t, endpoint, Array(2).fill(refuse(403, "below_floor")));
  const dead = `http://127.0.0.1:${await freePorts()}`;
  const began = Date.now();
  for (const endpoint of [
    [url, dead],
    [dead, url],
  ])
    await assert.rejects(new Lethe({ endpoint, timeoutMs: 20_000 }).list({ owner: newOwner() }), BelowFloorError);
  assert.ok(Date.now() - began < 10_000);
});

for (const key of ["k", new Date(0)]) {
  test(`a partial guard has the read of the item that is put: ${typeof key}`, async () => {
    const owner = newOwner();
    const home = [owner, "notes"];
    const put = (key) => ({ namespace: home, key, value: { text: "secret" } });
    await store.batch([...Array.from({ length: 30 }, (_, i) => put(String(i))), put(key)]);
    const run = inRun(async () => {
      await store.search(home, { limit: 50 });
      await other.eraseKey({ owner, namespace, key });
      await store.batch([put("1")]);
      await store.batch([put(key)]);
    });
    await assert.rejects(run, /another has erased it/);
  });
}
