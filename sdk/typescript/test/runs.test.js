// What counts as a run, and a few whole graphs beside erases. The guard's own stories are among the shard's tests.

import { dev, devOfRelease7, keys, newOwner, proxy } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { CallbackManager } from "@langchain/core/callbacks/manager";
import { awaitAllCallbacks, consumeCallback } from "@langchain/core/callbacks/promises";
import { InMemoryChatMessageHistory } from "@langchain/core/chat_history";
import { setContextVariable } from "@langchain/core/context";
import { BaseRetriever } from "@langchain/core/retrievers";
import {
  Runnable,
  RunnableBranch,
  RunnableLambda,
  RunnableMap,
  RunnableWithMessageHistory,
} from "@langchain/core/runnables";
import { tool } from "@langchain/core/tools";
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
import { Lethe, OwnerClosedError, StaleEpochError } from "@lanternway/lethe";
import { LetheStore } from "@lanternway/lethe/langgraph";
import * as langchain from "langchain";
import { traceable } from "langsmith/traceable";

/** Gives a graph that runs the nodes in turn. A function's result is dropped. */
function chain(nodes, options) {
  const quiet = (node) => (node.invoke ? node : async (_, config) => void (await node(config.store)));
  return new StateGraph(Annotation.Root({ unused: Annotation() }))
    .addSequence(nodes.map((node, i) => [`node ${i}`, quiet(node)]))
    .addEdge(START, "node 0")
    .compile(options);
}

/** Calls its graphs in turn, without telling LangChain. */
class Untraced extends Runnable {
  constructor(...graphs) {
    super();
    this.graphs = graphs;
  }

  async invoke(input, config) {
    for (const graph of this.graphs) await graph.invoke(input, config);
  }
}

/** Gives a node that calls a tool with a config which replaces all that it would inherit. */
const apart = (call) => () =>
  tool(async () => void (await call()), { name: "tool", schema: { type: "object" } }).invoke(
    {},
    { callbacks: [], configurable: {} },
  );

const migrate = (endpoint, ...args) =>
  promisify(execFile)("lethe", ["migrate", ...args, "--wait", `--endpoint=${endpoint}`]);

function rename(endpoint, from, to) {
  const pattern = (owner) => JSON.stringify({ owner });
  return migrate(endpoint, "start", "owners", "--version=4", `--from=${pattern(from)}`, `--to=${pattern(to)}`);
}

async function expire(lethe, name) {
  await lethe.touch({ ...name, ttlSeconds: 0.05 });
  while ((await lethe.get(name)).memory);
}

const storeOn = (client) => new LetheStore({ client, owner: "memories/{owner}", ttl: { defaultTtl: 5 } });

const clusters = { 7: await devOfRelease7(after), 8: await dev(after) };

for (const { endpoint } of Object.values(clusters)) await rename(endpoint, "old-{id}", "new-{id}");

for (const [floor, { endpoint }] of Object.entries(clusters)) {
  const lethe = new Lethe({ endpoint, version: 2 });
  const open = () => storeOn(lethe);
  const store = open();

  async function newUser(owner = newOwner()) {
    const home = ["memories", owner];
    for (const key of "ab") await store.put(home, key, { text: key });
    return {
      owner,
      home,
      read: (given) => given.search(home),
      erase: () => lethe.clearOwner({ owner }),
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
    "a tool saves": ({ read, erase, save }) => [read, erase, apart(() => save(store))],
    "a graph in a tool reads": ({ read, erase, save }) => [
      apart(() => chain([read], { store }).invoke({})),
      erase,
      save,
    ],
    "a second store saves": ({ read, erase, save }) => [read, erase, () => save(open())],
    "a second client saves": ({ read, erase, save }) => [
      read,
      erase,
      () => save(storeOn(new Lethe({ endpoint, version: 2 }))),
    ],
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

  test(`floor ${floor}: nor can a run's callback handlers, in the background or not`, async () => {
    const calls = [
      (graph, config) => graph.invoke({}, config),
      async (graph, config) => {
        for await (const chunk of await graph.stream({}, config)) assert.ok(chunk);
      },
    ];
    for (const awaitHandlers of [false, true]) {
      for (const call of calls) {
        const { read, erase, save, holds } = await newUser();
        const handleChainEnd = (_, __, parent) => parent ?? save(store).catch(() => {});
        for (const [node, ...want] of [[erase], [read, "summary"]]) {
          let release;
          const ahead = new Promise((resolve) => (release = resolve));
          await consumeCallback(() => ahead, false); // the queue is busy with another's
          await call(chain([node, read], { store }), { callbacks: [{ handleChainEnd, awaitHandlers }] });
          release();
          await awaitAllCallbacks();
          await holds(...want);
        }
      }
    }
  });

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

  test(`floor ${floor}: nor can a graph whose subgraphs, or whose tools, alone have the store`, async () => {
    const { read, erase, save, holds } = await newUser();
    for (const within of [(call) => chain([call], { store }), (call) => apart(() => call(store))]) {
      await assert.rejects(chain([within(read), erase, within(save)]).invoke({}), StaleEpochError);
      await holds();
    }
  });

  test(`floor ${floor}: nor can a sequence of graphs, or a function that streams`, async () => {
    const graphs = (steps) =>
      steps.map((step) => chain([step], { store }).pipe(() => ({}))).reduce((all, next) => all.pipe(next));
    const streaming = (steps) =>
      RunnableLambda.from(async function* () {
        for (const step of steps) yield [await step(store)];
      });
    for (const call of [
      (steps) => graphs(steps).invoke({}),
      (steps) => graphs(steps).batch([{}]),
      async (steps) => (await streaming(steps).stream({})).pipeTo(new WritableStream()),
      async (steps) =>
        (
          await graphs([() => {}])
            .pipe(streaming(steps))
            .stream({})
        ).pipeTo(new WritableStream()),
    ]) {
      const { read, erase, save, holds } = await newUser();
      await assert.rejects(call([read, erase, save]), StaleEpochError);
      await holds();
      await call([read, save]);
      await holds("summary");
    }
  });

  const graphOf = (...steps) => chain(steps, { store });
  const fails = () => Promise.reject(new Error("the model is away"));
  const inTurn = (first, last) =>
    graphOf(first)
      .invoke({})
      .then(() => graphOf(last).invoke({}));
  const wholes = {
    "a branch": (first, last) =>
      RunnableBranch.from([[graphOf(first).pipe(() => true), graphOf(last).pipe(() => true)], fails]).invoke({}),
    "a map": (first, last) => {
      let done;
      const ready = new Promise((resolve) => (done = resolve));
      return RunnableMap.from({ first: graphOf(first, done), last: graphOf(() => ready, last) }).invoke({});
    },
    "a retry": (first, last) => {
      const attempts = [graphOf(last), graphOf(first, fails)];
      return RunnableLambda.from((input) => attempts.pop().invoke(input))
        .withRetry({ stopAfterAttempt: 2 })
        .invoke({});
    },
    "a batch with fallbacks": (first, last) =>
      graphOf(first, fails)
        .withFallbacks([graphOf(last)])
        .batch([{}]),
    "a tool that yields": (first, last) => {
      async function* call() {
        yield await first(store);
        await last(store);
      }
      return tool(call, { name: "tool", schema: { type: "object" } }).invoke({});
    },
    "a retriever": (first, last) => {
      class Both extends BaseRetriever {
        _getRelevantDocuments = () => inTurn(first, last).then(() => []);
      }
      return new Both().invoke("tea");
    },
    "a program's own runnable": (first, last) => {
      class Both extends Runnable {
        invoke = (input) => this._callWithConfig(() => inTurn(first, last), input);
      }
      return new Both().invoke({});
    },
    "an untraced runnable in a lambda": (first, last) =>
      RunnableLambda.from(() => new Untraced(graphOf(first), graphOf(last))).invoke({}),
    "a graph's transform": async (first, last) => {
      for await (const chunk of graphOf(first, last).transform(ReadableStream.from([{}]), {})) assert.ok(chunk);
    },
  };
  for (const [name, call] of Object.entries(wholes)) {
    test(`floor ${floor}: nor can the parts of ${name}`, async () => {
      const { read, erase, save, holds } = await newUser();
      await assert.rejects(call((given) => read(given).then(erase), save));
      await holds();
      await call(read, save);
      await holds("summary");
    });
  }

  test(`floor ${floor}: nor can a graph of LangGraph's CommonJS build`, async () => {
    const { read, erase, save, holds } = await newUser();
    const { entrypoint, task } = createRequire(import.meta.url)("@langchain/langgraph");
    const flow = entrypoint({ name: "flow", store }, async (_, config) => {
      for (const step of [read, erase, save]) await task("step", () => step(config.store))();
    });
    await assert.rejects(flow.invoke({}), StaleEpochError);
    await holds();
  });

  test(`floor ${floor}: runs stay apart in a traced function, and beside a context variable`, async () => {
    const serve = async () => {
      const { read, erase, save, holds } = await newUser();
      await assert.rejects(chain([read, erase, save], { store }).invoke({}), StaleEpochError);
      await chain([read, save], { store }).invoke({});
      await holds("summary");
    };
    await traceable(serve)();
    setContextVariable("tenant", "acme");
    await serve();
  });

  test(`floor ${floor}: the guard does not follow a run to another cluster`, async () => {
    const { owner, home, read, erase, save } = await newUser();
    const abroad = storeOn(new Lethe({ endpoint: clusters[15 - floor].endpoint, version: 2 }));
    await abroad.client.clearOwner({ owner });
    await chain([read, erase, () => save(abroad)], { store }).invoke({});
    assert.deepEqual(keys(await abroad.search(home)), ["summary"]);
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
      await given.put(home, "a", { text: "coffee" });
      await lethe.eraseKey({ owner, ...source });
      await assert.rejects(given.put(home, "fact", { n: 3 }), StaleEpochError);
    };
    await chain([node], { store }).invoke({});
    await holds("a", "b");
  });

  test(`floor ${floor}: nor once it has expired, though a plain item may be put back`, async () => {
    for (const [bySearch, anew] of [[], [true], [false, true], [true, true]]) {
      const { owner, home, holds } = await newUser();
      const [a, b, fact] = ["a", "b", "fact"].map((key) => ({ namespace: ["memories", "{owner}"], key }));
      await lethe.put({ owner, ...fact, value: { n: 1 }, ttlSeconds: 60, derivedFrom: [b] });
      const node = async (given) => {
        await (bySearch ? given.search(home) : Promise.all([given.get(home, "a"), given.get(home, "fact")]));
        for (const name of [a, fact]) await expire(lethe, { owner, ...name });
        if (anew) await lethe.put({ owner, ...fact, value: { n: 0 }, ttlSeconds: 60 }).then(() => given.search(home));
        await given.put(home, "a", { text: "coffee" });
        await assert.rejects(given.put(home, "fact", { n: 2 }), StaleEpochError);
        await given.delete(home, "fact");
        await given.put(home, "fact", { n: 3 });
      };
      await chain([node], { store }).invoke({});
      await holds("a", "b", "fact");
    }
  });

  test(`floor ${floor}: nor in the batch that deletes its source`, async () => {
    const { owner, home, read, holds } = await newUser();
    const [a, fact] = ["a", "fact"].map((key) => ({ namespace: ["memories", "{owner}"], key }));
    await lethe.put({ owner, ...fact, value: { n: 1 }, ttlSeconds: 60, derivedFrom: [a] });
    const operations = Object.entries({ a: null, fact: {} }).map(([key, value]) => ({ namespace: home, key, value }));
    await assert.rejects(chain([read, () => store.batch(operations)], { store }).invoke({}), StaleEpochError);
    await holds("a", "b", "fact");
  });

  /** Gives a user whose item "fact" is derived from "a". */
  async function withFact() {
    const user = await newUser();
    const stored = (key) => ({ namespace: ["memories", "{owner}"], key });
    const fact = { owner: user.owner, ...stored("fact") };
    const derive = (...sources) => lethe.put({ ...fact, value: {}, ttlSeconds: 60, derivedFrom: sources.map(stored) });
    await derive("a");
    return {
      ...user,
      derive,
      get: (given) => given.get(user.home, "fact"),
      change: (given) => given.put(user.home, "fact", { changed: true }),
      has: async (...want) => assert.deepEqual(keys((await lethe.get(fact)).memory.ancestors ?? []), want),
    };
  }

  test(`floor ${floor}: a run changes a derived item again and again, or starts it afresh`, async () => {
    const { home, read, change, has } = await withFact();
    const twice = (given) => Promise.all([change(given), change(given)]);
    await chain([read, change, twice, read, change], { store }).invoke({});
    await has("a");
    const second = storeOn(new Lethe({ endpoint, version: 2 }));
    await chain([read, () => second.delete(home, "fact"), change], { store }).invoke({});
    await has();
  });

  for (const how of ["get", "read"]) {
    test(`floor ${floor}: a copy has the sources that were read, or is refused: ${how}`, async () => {
      const { get, derive, change, has, ...user } = await withFact();
      const saved = how === "get";
      const run = chain([user[how] ?? get, () => derive("b"), get, change], { store }).invoke({});
      await (saved ? run : assert.rejects(run, { code: "stale_epoch", message: /gets the item/ }));
      await has(...(saved ? "ab" : "b"));
      await chain([get, change], { store }).invoke({});
    });
  }

  test(`floor ${floor}: a read beside its delete does not keep an item from starting afresh`, async () => {
    for (const bySearch of [false, true]) {
      const { home, change, has } = await withFact();
      const read = bySearch ? { namespacePrefix: home } : { namespace: home, key: "fact" };
      await chain([() => store.batch([read, { namespace: home, key: "fact", value: null }]), change], { store }).invoke(
        {},
      );
      await has();
    }
  });

  test(`floor ${floor}: a search beside a put of its derived item comes first, and counts`, async () => {
    const { home, derive, change, has } = await withFact();
    async function both() {
      const [found] = await store.batch([{ namespacePrefix: home }, { namespace: home, key: "fact", value: { n: 2 } }]);
      assert.deepEqual(found.find(({ key }) => key === "fact").value, {});
    }
    await assert.rejects(chain([both, () => derive(), change], { store }).invoke({}), StaleEpochError);
    await has();
  });

  test(`floor ${floor}: an item is held by each read of it since the run's delete`, async () => {
    const { home, get, derive, change } = await withFact();
    const own = (given) => given.delete(home, "fact");
    const anothers = () => lethe.eraseKey({ owner: home[1], namespace: ["memories", "{owner}"], key: "fact" });
    const nodes = [get, own, () => derive(), get, () => derive("a"), get, anothers, change];
    await assert.rejects(chain(nodes, { store }).invoke({}), StaleEpochError);
  });

  test(`floor ${floor}: a run cannot put back an item that went with its source and was saved anew`, async () => {
    const { home, get, derive, change } = await withFact();
    const nodes = [get, (given) => given.delete(home, "a"), () => derive("b"), get, change];
    await assert.rejects(chain(nodes, { store }).invoke({}), StaleEpochError);
    assert.deepEqual((await get(store)).value, {});
  });

  test(`floor ${floor}: a search of derived items in a run is one request`, async (t) => {
    const [{ home }, { url, seen }] = [await withFact(), await proxy(t, endpoint)];
    await chain([(given) => given.search(home)], { store: storeOn(url) }).invoke({});
    assert.ok(!seen.some(({ body }) => /"get"|"with_embeddings":true/.test(body)));
    assert.equal(new Set(seen.map(({ body }) => body)).size, 1);
  });

  test(`floor ${floor}: each hit of an item counts, though the run has got it before`, async () => {
    const { home, read, get, change, derive } = await withFact();
    const nodes = [read, get, () => derive("b"), read, () => derive(), () => open().delete(home, "b"), change];
    await assert.rejects(chain(nodes, { store }).invoke({}), StaleEpochError);
  });

  test(`floor ${floor}: a run is held to each namespace that it read`, async () => {
    const { owner, read, save } = await newUser();
    const erase = () => lethe.eraseNamespace({ owner, namespace: ["memories"] });
    await assert.rejects(chain([read, erase, save], { store }).invoke({}), StaleEpochError);
  });

  test(`floor ${floor}: a run that has read many items saves nothing that was erased`, async () => {
    const { home, save, change } = await withFact();
    await store.batch(Array.from({ length: 1100 }, (_, i) => ({ namespace: home, key: `${i}`, value: {} })));
    const nodes = [(given) => given.search(home, { limit: 2000 }), (given) => given.delete(home, "a"), save, change];
    await assert.rejects(chain(nodes, { store }).invoke({}), StaleEpochError);
    assert.ok(await store.get(home, "summary"));
    // With only plain items left, an erase of their namespace counts too.
    await chain([nodes[0], save], { store }).invoke({});
    const erase = () => lethe.eraseNamespace({ owner: home[1], namespace: ["memories"] });
    await assert.rejects(chain([nodes[0], erase, save], { store }).invoke({}), StaleEpochError);
  });

  test(`floor ${floor}: a put outlasts a lost reply`, async (t) => {
    const { read, save, holds } = await newUser();
    const faults = [];
    const lossy = storeOn(new Lethe({ endpoint: (await proxy(t, endpoint, faults)).url, version: 2 }));
    const lose = () => faults.push(async (forward) => void (await forward()));
    await chain([read, lose, save], { store: lossy }).invoke({});
    await holds("a", "b", "summary");
  });

  test(`floor ${floor}: a run knows a derived item under its other name`, async (t) => {
    const { endpoint } = await (floor === "8"
      ? dev((end) => t.after(end), "--nodes=1")
      : devOfRelease7((end) => t.after(end)));
    const pattern = (label) => JSON.stringify({ namespace: ["memories", "{{owner}}", label] });
    await migrate(endpoint, "start", "move", "--version=4", `--from=${pattern("old")}`, `--to=${pattern("new")}`);
    const moving = storeOn(endpoint);
    for (const count of [1, 1100]) {
      const owner = newOwner();
      const at = (label) => ["memories", owner, label];
      const old = (key) => ({ namespace: ["memories", "{owner}", "old"], key, value: {}, ttlSeconds: 60 });
      const turn = { namespace: ["chat"], key: "1" };
      await moving.client.put({ owner, ...turn, value: "I drink tea", ttlSeconds: 60 });
      const facts = Array.from({ length: count }, (_, i) => ({ put: { ...old(`${i}`), derivedFrom: [turn] } }));
      while (facts.length > 0) await moving.client.batch({ owner, operations: facts.splice(0, 550) });
      async function node() {
        await moving.search(at("old"), { limit: count });
        await moving.client.put({ owner, ...old("0") });
        await assert.rejects(moving.put(at("new"), "0", { copy: true }), StaleEpochError);
        await moving.delete(at("new"), "0");
        await moving.put(at("old"), "0", { afresh: true });
      }
      await chain([node]).invoke({});
      assert.deepEqual((await moving.get(at("new"), "0")).value, { afresh: true });
    }
  });

  test(`floor ${floor}: a batch that deletes and then puts starts the item afresh`, async () => {
    const { owner, home, read } = await newUser();
    const [turn, fact] = ["chat", "{owner}"].map((label) => ({ namespace: ["memories", label], key: "k" }));
    const summary = { owner, namespace: [], key: "summary" };
    await lethe.put({ owner, ...turn, value: {}, ttlSeconds: 60 });
    await lethe.put({ owner, ...fact, value: {}, ttlSeconds: 60, derivedFrom: [turn] });
    await lethe.put({ ...summary, value: {}, ttlSeconds: 60, derivedFrom: [fact] });
    const afresh = () => store.batch([null, { n: 2 }].map((value) => ({ namespace: home, key: "k", value })));
    await chain([read, afresh], { store }).invoke({});
    assert.equal((await lethe.get(summary)).memory, null);
    await lethe.eraseKey({ owner, ...turn });
    assert.deepEqual((await store.get(home, "k")).value, { n: 2 });
  });

  const underTwoNames = {
    "it lists": (first) => [first.read, first.erase],
    "it searches": (first) => [(given) => given.search(first.home, { query: "a" }), first.erase],
    "it gets nothing": (first) => [(given) => given.get(first.home, "absent"), first.erase],
    "it lists namespaces": (first) => [() => store.listNamespaces({ prefix: first.home }), first.erase],
    "it reads again under the other": (first, second) => [first.read, first.erase, second.read],
  };
  for (const [name, shape] of Object.entries(underTwoNames)) {
    test(`floor ${floor}: a run cannot save under another name of an erased owner: ${name}`, async () => {
      for (const [from, to] of [
        ["old-", "new-"],
        ["new-", "old-"],
      ]) {
        const id = newOwner();
        const [first, second] = [await newUser(from + id), await newUser(to + id)];
        await assert.rejects(chain([...shape(first, second), second.save], { store }).invoke({}), StaleEpochError);
        await second.holds();
        await chain([first.read, second.save], { store }).invoke({});
        await first.holds("summary");
      }
    });
  }

  test(`floor ${floor}: under two names too, deletes and other owners fail no put`, async () => {
    const id = newOwner();
    const [first, second, stranger] = [await newUser("old-" + id), await newUser("new-" + id), await newUser()];
    const deletes = [(given) => given.delete(second.home, "absent"), () => open().delete(first.home, "a")];
    await chain([first.read, ...deletes, second.save], { store }).invoke({});
    await first.holds("b", "summary");
    await stranger.erase();
    await chain([first.read, first.erase, stranger.save], { store }).invoke({});
    await stranger.holds("summary");
  });
}

test("a run is held to a rename that starts during it", async (t) => {
  const { endpoint } = await dev((cleanUp) => t.after(cleanUp));
  const lethe = new Lethe({ endpoint });
  const [store, ana, bea] = [storeOn(lethe), ["memories", "ana"], ["memories", "bea"]];
  await store.put(ana, "a", {});
  await lethe.clearOwner({ owner: "bea" }); // so that this name's epoch would let the put through
  const nodes = [
    (given) => Promise.all([given.search(ana), given.search(bea)]),
    () => rename(endpoint, "ana", "bea"),
    () => lethe.clearOwner({ owner: "ana" }),
    (given) => given.put(bea, "summary", {}),
  ];
  await assert.rejects(chain(nodes, { store }).invoke({}), StaleEpochError);
  assert.deepEqual(await store.search(bea), []);
});

for (const erased of [false, true]) {
  test(`a rename between the question and the put, ${erased ? "with" : "without"} an erase`, async (t) => {
    const { endpoint } = await dev((cleanUp) => t.after(cleanUp));
    const faults = [];
    const { url } = await proxy(t, endpoint, faults);
    const [store, ana, bea] = [storeOn(url), ["memories", "ana"], ["memories", "bea"]];
    await store.put(ana, "a", {});
    async function overtaken(forward) {
      await rename(endpoint, "ana", "bea");
      if (erased) await new Lethe({ endpoint }).clearOwner({ owner: "ana" });
      return forward();
    }
    const nodes = [
      (given) => given.search(ana),
      () => faults.push((forward) => forward(), overtaken),
      (given) => given.put(bea, "summary", {}),
    ];
    const run = chain(nodes, { store }).invoke({});
    await (erased ? assert.rejects(run, StaleEpochError) : run);
    assert.deepEqual(keys(await store.search(ana)).sort(), erased ? [] : ["a", "summary"]);
  });
}

for (const [items, namespaces] of [
  [2, 1],
  [1100, 3],
  [1100, 1100],
]) {
  test(`a run cannot save after an erase of a namespace that it read: ${items} items in ${namespaces}`, async () => {
    const lethe = new Lethe({ endpoint: clusters[8].endpoint, version: 2 });
    const store = storeOn(lethe);
    for (const erased of ["memories", "memories/{owner}/read/0", "memories/{owner}/unread"]) {
      const [owner, refused] = [newOwner(), !erased.endsWith("unread")];
      const home = ["memories", owner];
      const put = (_, i) => ({ namespace: [...home, "read", `${i % namespaces}`], key: `${i}`, value: {} });
      await store.batch(Array.from({ length: items }, put));
      const save = (given) => given.put(home, "summary", {});
      const nodes = [
        async (given) => assert.equal((await given.search([...home, "read"], { limit: items })).length, items),
        () => lethe.eraseNamespace({ owner, namespace: erased.split("/") }),
        () => storeOn(lethe).delete(home, "absent"),
        save,
      ];
      const run = chain(nodes, { store }).invoke({});
      await (refused ? assert.rejects(run, StaleEpochError) : run);
      assert.equal((await store.get(home, "summary")) === null, refused);
      await chain([(given) => given.search(home), save], { store }).invoke({});
    }
  });
}

test("a run that began before an erase saves nothing", async () => {
  const store = storeOn(new Lethe({ endpoint: clusters[8].endpoint, version: 2 }));
  for (const reads of [false, true]) {
    const owner = newOwner();
    const home = ["memories", owner];
    const [erase, save] = [() => store.client.clearOwner({ owner }), (given) => given.put(home, "said", {})];
    const later = (given) => reads && given.search(home);
    await assert.rejects(chain([erase, later, save], { store }).invoke({}), StaleEpochError);
    assert.deepEqual(await store.search(home), []);
    for (let i = 0; i < 20; i++) {
      await erase();
      await chain([later, save], { store }).invoke({});
    }
    assert.deepEqual(keys(await store.search(home)), ["said"]);
  }
});

test("no delay moves a run's start", async (t) => {
  const slowRequest = (forward) => sleep(300).then(() => forward());
  const slowReply = (forward) => forward().then((reply) => sleep(300, reply));
  for (const delay of [slowRequest, slowReply]) {
    const [owner, faults] = [newOwner(), []];
    const store = storeOn((await proxy(t, clusters[8].endpoint, faults)).url);
    const erase = () => store.client.clearOwner({ owner });
    const save = (given) => (faults.push(delay, delay), given.put(["memories", owner], "said", {}));
    await assert.rejects(chain([erase, save], { store }).invoke({}), StaleEpochError);
    await erase();
    await chain([save], { store }).invoke({});
  }
});

test("no delay fails a run that follows an erase by its own process", async (t) => {
  const [owner, faults] = [newOwner(), []];
  const store = storeOn((await proxy(t, clusters[8].endpoint, faults)).url);
  await store.client.clearOwner({ owner });
  faults.push(...Array(100).fill((forward) => forward().then((reply) => sleep(300, reply))));
  await chain([(given) => given.put(["memories", owner], "said", {})], { store }).invoke({});
});

test("a run begins before it loads its checkpoint, or has its turn in a batch", async () => {
  const [store, owner] = [storeOn(new Lethe({ endpoint: clusters[8].endpoint, version: 2 })), newOwner()];
  const [erase, save] = [() => store.client.clearOwner({ owner }), () => store.put(["memories", owner], "said", {})];
  class Slow extends MemorySaver {
    getTuple = (config) => erase().then(() => super.getTuple(config));
  }
  const config = { configurable: { thread_id: "1" }, version: "v2" };
  for (const how of ["invoke", "stream", "streamEvents"]) {
    await assert.rejects(async () => {
      for await (const chunk of await chain([save], { checkpointer: new Slow() })[how]({}, config)) assert.ok(chunk);
    }, StaleEpochError);
  }
  const turns = [erase, save, save, save];
  const batch = () => chain([() => turns.shift()()]).batch([{}, {}], { maxConcurrency: 1 });
  await assert.rejects(batch(), StaleEpochError);
  assert.deepEqual(await store.search(["memories", owner]), []);
  await batch();
});

test("a run is held to what a name meant when it read", async (t) => {
  const { endpoint } = await dev((cleanUp) => t.after(cleanUp));
  const [store, owner, home] = [storeOn(endpoint), "ana", ["memories", "ana"]];
  const stored = (label) => ["memories", "{{owner}}", label];
  const names = [
    `--from=${JSON.stringify({ namespace: stored("old") })}`,
    `--to=${JSON.stringify({ namespace: stored("new") })}`,
  ];
  for (const key of ["old", "new"]) {
    const [turn, lasting] = [
      { namespace: ["chat"], key },
      { owner, value: {}, ttlSeconds: 600 },
    ];
    await store.client.put({ ...lasting, ...turn });
    await store.client.put({ ...lasting, namespace: ["memories", "{owner}", key], key: "fact", derivedFrom: [turn] });
  }
  const nodes = [
    () => store.get([...home, "new"], "fact"),
    () => store.client.eraseKey({ owner, namespace: ["chat"], key: "new" }),
    () => migrate(endpoint, "start", "move", "--version=4", ...names),
    () => store.put([...home, "new"], "fact", { copy: true }),
  ];
  await assert.rejects(chain(nodes).invoke({}), /another item/);

  await migrate(endpoint, "rollback", "move"); // once no re-key is open, a run may read any number of items
  await store.batch(Array.from({ length: 8200 }, (_, i) => ({ namespace: home, key: `${i}`, value: {} })));
  async function read() {
    for (let offset = 0; offset < 8200; offset += 100) await store.search(home, { limit: 100, offset });
  }
  await chain([read, () => store.put(home, "summary", {})]).invoke({});
});

test("only a run that has not read the owner pays a read", async (t) => {
  const { url, seen } = await proxy(t, clusters[8].endpoint);
  const [store, home, shared] = [storeOn(url), ["memories", newOwner()], ["memories", newOwner()]];
  async function requests(...homes) {
    const before = seen.length;
    const reads = homes.map((each) => (given) => given.search(each));
    await chain([...reads, (given) => given.put(home, "a", {})], { store }).invoke({});
    return seen.length - before - homes.length;
  }
  assert.deepEqual([await requests(), await requests(home), await requests(shared)], [2, 1, 2]);
});

test("a sequence of the CommonJS build is one run", async () => {
  const { RunnableLambda, RunnableSequence } = createRequire(import.meta.url)("@langchain/core/runnables");
  const [store, owner] = [storeOn(new Lethe({ endpoint: clusters[8].endpoint, version: 2 })), newOwner()];
  const steps = [
    () => store.search(["memories", owner]),
    () => store.client.clearOwner({ owner }),
    () => store.put(["memories", owner], "summary", {}),
  ];
  await assert.rejects(RunnableSequence.from(steps).invoke({}), StaleEpochError);
  const streams = RunnableLambda.from(async function* () {
    for (const step of steps) yield { result: await step() };
  });
  await assert.rejects(async () => {
    for await (const chunk of await streams.stream({})) assert.ok(chunk);
  }, StaleEpochError);
});

const agentCalls = {
  invoke: (agent, ...args) => agent.invoke(...args),
  async stream(agent, ...args) {
    for await (const chunk of await agent.stream(...args)) void chunk;
  },
  streamEvents: async (agent, input, config) => (await agent.streamEvents(input, { ...config, version: "v3" })).output,
};
const agentBuilds = { ES: langchain, CommonJS: createRequire(import.meta.url)("langchain") };
for (const [build, { createAgent, createMiddleware, FakeToolCallingModel }] of Object.entries(agentBuilds))
  for (const [name, call] of Object.entries(agentCalls))
    test(`an agent's run begins at its ${name}, before it reads its checkpoint, in the ${build} build`, async () => {
      const lethe = new Lethe({ endpoint: clusters[8].endpoint, version: 2 });
      const [store, owner, refusals] = [storeOn(lethe), newOwner(), []];
      let erase;
      class ErasingSaver extends MemorySaver {
        async getTuple(config) {
          await (erase ??= lethe.clearOwner({ owner }).then(() => sleep(300)));
          return super.getTuple(config);
        }
      }
      const beforeModel = ({ messages }) =>
        store.put(["memories", owner], messages.at(-1).content, {}).catch((error) => void refusals.push(error.code));
      const agent = createAgent({
        model: new FakeToolCallingModel(),
        middleware: [createMiddleware({ name: "remember", beforeModel })],
        checkpointer: new ErasingSaver(),
      });

      for (const said of ["before", "after"])
        await call(agent, { messages: said }, { configurable: { thread_id: said } });
      const saved = (await store.search(["memories", owner])).map((item) => item.key);
      assert.deepEqual([saved, refusals], [["after"], ["stale_epoch"]]);
    });

const historyCalls = {
  ...agentCalls,
  batch: (runnable, input, config) => runnable.batch([input], config),
  async streamEvents(runnable, input, config) {
    for await (const event of runnable.streamEvents(input, { ...config, version: "v2" })) void event;
  },
};
for (const [name, call] of Object.entries(historyCalls))
  test(`a run begins at its ${name}, before its message history is fetched`, async () => {
    const lethe = new Lethe({ endpoint: clusters[8].endpoint, version: 2 });
    const [store, owner, refusals] = [storeOn(lethe), newOwner(), []];
    let erase;
    const runnable = new RunnableWithMessageHistory({
      runnable: RunnableLambda.from(async ({ said }) => {
        await store.put(["memories", owner], said, {}).catch((error) => refusals.push(error.code));
        return "Noted.";
      }),
      inputMessagesKey: "said",
      historyMessagesKey: "history",
      async getMessageHistory() {
        await (erase ??= lethe.clearOwner({ owner }));
        return new InMemoryChatMessageHistory();
      },
    });

    for (const said of ["before", "after"]) await call(runnable, { said }, { configurable: { sessionId: said } });
    const saved = (await store.search(["memories", owner])).map((item) => item.key);
    assert.deepEqual([saved, refusals], [["after"], ["stale_epoch"]]);
  });

test("an untraced runnable saves nothing for an erased owner", async () => {
  const lethe = new Lethe({ endpoint: clusters[8].endpoint, version: 2 });
  const [store, owner] = [storeOn(lethe), newOwner()];
  const home = ["memories", owner];
  const steps = [() => store.search(home), () => lethe.eraseOwner({ owner }), () => store.put(home, "summary", {})];
  const graphs = steps.map((step) => chain([step], { store }));
  await assert.rejects(new Untraced(...graphs).invoke({}), OwnerClosedError);
  assert.deepEqual(await store.search(home), []);
});

test("the store loads where nothing can be required, as in an ES bundle", async () => {
  const program = `
    const { prototype } = require("node:module"), load = prototype.require;
    prototype.require = function (name) {
      if (name.startsWith("@langchain/")) throw new Error("Dynamic require is not supported");
      return load.call(this, name);
    };
    import("@lanternway/lethe/langgraph");`;
  await promisify(execFile)(process.execPath, ["--input-type=commonjs", "--eval", program]);
});

test("an ES program's bundle gets no CommonJS build, which may not resolve", async () => {
  const folder = new URL(".", import.meta.resolve("@lanternway/lethe/langgraph"));
  const imported = ["./store.js"];
  for (const name of imported) {
    assert.doesNotMatch(name, /\.cjs$/);
    const text = await readFile(new URL(name, folder), "utf8");
    for (const [, next] of text.matchAll(/from "(\.\/[^"]+)"/g)) if (!imported.includes(next)) imported.push(next);
  }
  assert.ok(imported.includes("./current.js"));
});

test("a CommonJS program gets the same store", () => {
  assert.equal(createRequire(import.meta.url)("@lanternway/lethe/langgraph").LetheStore, LetheStore);
});

test("a handler that is added or changed after a start hears of the end", async () => {
  const [manager, heard] = [new CallbackManager(), []];
  const started = await manager.handleChainStart({ id: ["chain"] }, {});
  const handler = {
    awaitHandlers: true,
    ignoreChain: true,
    handleChainEnd() {
      heard.push(this === handler);
    },
  };
  manager.addHandler(handler);
  for (const each of started.handlers) each.ignoreChain = false;
  await started.handleChainEnd({});
  assert.deepEqual(heard, [true]);
});
