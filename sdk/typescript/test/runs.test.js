// A graph's run beside erases, at store floors 2 and 3.

import { dev, devAtFloor2, keys, newOwner, openBug, proxy } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { setContextVariable } from "@langchain/core/context";
import { BaseRetriever } from "@langchain/core/retrievers";
import { Runnable, RunnableBranch, RunnableLambda, RunnableMap } from "@langchain/core/runnables";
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
import { Lethe, NameRetiredError, StaleEpochError } from "@lanternway/lethe";
import { LetheStore } from "@lanternway/lethe/langgraph";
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

/** For a put that the guard may refuse. */
const succeeds = (put) =>
  put.then(
    () => true,
    (error) => (assert.ok(error instanceof StaleEpochError, error), false),
  );

const pass = (forward) => forward();

/** Each step acts before the next request with its words. Requests cannot be counted, as a reply may lapse. */
async function proxyThatActs(t, endpoint) {
  const steps = [];
  const faults = [fault];
  const { url, seen } = await proxy(t, endpoint, faults);
  async function fault(forward) {
    faults.push(fault);
    if (steps[0]?.[0].every((word) => seen.at(-1).body.includes(word))) await steps.shift()[1]();
    return forward();
  }
  return { url, before: (...more) => steps.push(...more) };
}

const storeOn = (client) => new LetheStore({ client, owner: "memories/{owner}", ttl: { defaultTtl: 5 } });

const clusters = { 2: await devAtFloor2(after), 3: await dev(after) };
const moving = new Lethe({ endpoint: await withTwoNames() });

/** Starts a cluster in which the namespaces "old" and "new" are one. */
async function withTwoNames() {
  const { endpoint } = await dev(after, "--nodes=1");
  const pattern = (label) => JSON.stringify({ namespace: ["memories", "{{owner}}", label] });
  await migrate(endpoint, "start", "move", "--version=4", `--from=${pattern("old")}`, `--to=${pattern("new")}`);
  return endpoint;
}

await migrate(clusters[2].endpoint, "rollback", "dialogue"); // one migration is open at a time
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
    const abroad = storeOn(new Lethe({ endpoint: clusters[5 - floor].endpoint, version: 2 }));
    await abroad.client.eraseOwner({ owner });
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
      await lethe.eraseKey({ owner, ...source });
      await given.put(home, "a", { text: "coffee" });
      await assert.rejects(given.put(home, "fact", { n: 3 }), StaleEpochError);
    };
    await chain([node], { store }).invoke({});
    await holds("a", "b");
  });

  test(`floor ${floor}: nor once another has saved it anew, though another's change is no obstacle`, async () => {
    for (const [erased, readsAgain] of [["1"], ["1", true], ["another"], ["another", true]]) {
      const { owner, home, read } = await newUser();
      const source = { namespace: ["chat"], key: "1" };
      await lethe.put({ owner, ...source, value: "I drink tea", ttlSeconds: 60 });
      const fact = { owner, namespace: ["memories", "{owner}"], key: "fact", ttlSeconds: 60 };
      await lethe.put({ ...fact, value: { n: 1 }, derivedFrom: [source] });
      const node = async (given) => {
        await read(given);
        await lethe.eraseKey({ owner, ...source, key: erased });
        await lethe.put({ ...fact, value: { n: 0 }, keepSources: true });
        if (readsAgain) await read(given);
        await given.put(home, "fact", { n: 2 });
      };
      const run = chain([node], { store }).invoke({});
      await (erased === source.key ? assert.rejects(run, StaleEpochError) : run);
      assert.deepEqual((await store.get(home, "fact")).value, { n: erased === source.key ? 0 : 2 });
    }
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

  test(`floor ${floor}: no put of a run leaves derived text without its sources`, async () => {
    const { owner, home, read, holds } = await newUser();
    const source = { namespace: ["chat"], key: "1" };
    const item = (key) => ({ owner, namespace: ["memories", "{owner}"], key, value: {}, ttlSeconds: 60 });
    await lethe.put({ ...item(), ...source });
    await lethe.put({ ...item("b"), derivedFrom: [source] });
    const node = async (given) => {
      await read(given);
      await lethe.put(item("b"));
      await assert.rejects(given.put(home, "b", {}), StaleEpochError);
      await given.delete(home, "a");
      await lethe.put({ ...item("a"), derivedFrom: [source] });
      await given.put(home, "a", { changed: true });
    };
    await chain([node], { store }).invoke({});
    await lethe.eraseKey({ owner, ...source });
    await holds("b");
  });

  /** Their item "fact" is derived from a turn. */
  async function withFact() {
    const user = await newUser();
    const { owner } = user;
    const [turn, named] = [{ namespace: ["chat"], key: "1" }, (key) => ({ namespace: ["memories", "{owner}"], key })];
    const save = (name, derivedFrom) => lethe.put({ owner, ...name, value: { tea: 0 }, ttlSeconds: 60, derivedFrom });
    await save(turn);
    await save(named("fact"), [turn]);
    return {
      ...user,
      fact: { owner, ...named("fact") },
      change: () => lethe.put({ owner, ...named("fact"), value: {}, ttlSeconds: 60, keepSources: true }),
      saveTurn: () => save(turn),
      eraseTurn: () => lethe.eraseKey({ owner, ...turn }),
      rederive: (...sources) => save(named("fact"), sources.map(named)),
      ancestors: async () => keys((await lethe.get({ owner, ...named("fact") })).memory.ancestors ?? []).sort(),
      /** It was made plain, and no run has put it since. */
      async isUntouched() {
        const { value, ancestors = [] } = (await lethe.get({ owner, ...named("fact") })).memory;
        assert.deepEqual([value, keys(ancestors)], [{ tea: 0 }, []]);
      },
    };
  }

  const searches = {
    list: (home) => store.search(home),
    search: (home) => store.search(home, { query: "tea" }),
    "search beside a write": (home) =>
      store.batch([{ namespacePrefix: home }, { namespace: home, key: "a", value: {} }]),
  };
  for (const [name, search] of Object.entries(searches)) {
    test(`floor ${floor}: a run saves a hit of a ${name} that another has changed, but not made plain`, async () => {
      const { home, change, rederive, ancestors, isUntouched } = await withFact();
      const [read, copy] = [() => search(home), () => store.put(home, "fact", {})];
      await chain([read, change, copy, change, copy]).invoke({});
      assert.deepEqual(await ancestors(), ["1"]);
      await assert.rejects(chain([read, () => rederive(), copy]).invoke({}), StaleEpochError);
      await isUntouched();
    });

    openBug("a copy of a hit goes with its source though the item was given others", /outlives/, async () => {
      const { home, rederive, eraseTurn, holds } = await withFact();
      await chain([() => search(home), () => rederive("a"), () => store.put(home, "fact", {})]).invoke({});
      await eraseTurn();
      assert.equal(await store.get(home, "fact"), null, "the copy outlives its source");
      await holds("a", "b");
    });
  }

  const get = (home) => store.get(home, "fact");
  const reads = { get, "search and a get": (home) => store.search(home).then(() => get(home)) };
  for (const [name, read] of Object.entries(reads)) {
    test(`floor ${floor}: a copy has the sources that a ${name} found, and the present ones`, async () => {
      for (const [sources, readsAgain] of [[[]], [["a"]], [[], true], [["a"], true]]) {
        const { owner, home, rederive, ancestors, eraseTurn, holds } = await withFact();
        async function node() {
          await read(home);
          await rederive(...sources);
          await lethe.eraseKey({ owner, namespace: ["memories", "{owner}"], key: "b" });
          if (readsAgain) await store.get(home, "fact");
          for (const n of [2, 3]) await store.put(home, "fact", { n });
        }
        await chain([node]).invoke({});
        assert.deepEqual(await ancestors(), ["1", ...sources]);
        await eraseTurn();
        await holds("a");
      }
    });

    test(`floor ${floor}: no copy from a ${name} is saved once a source that its item lost is erased`, async () => {
      for (const then of ["nothing", "saveTurn", "read"]) {
        const user = await withFact();
        const { home, rederive, eraseTurn } = user;
        const nodes = [() => read(home), () => rederive("a"), eraseTurn, () => user[then]?.(store)];
        await assert.rejects(chain([...nodes, () => store.put(home, "fact", {})]).invoke({}), StaleEpochError);
        assert.deepEqual((await store.get(home, "fact")).value, { tea: 0 });
      }
    });
  }

  test(`floor ${floor}: nor by the batch that deletes that source`, async () => {
    const { home, read, rederive } = await withFact();
    await rederive("a");
    const operations = Object.entries({ a: null, fact: {} }).map(([key, value]) => ({ namespace: home, key, value }));
    const nodes = [() => read(store), () => rederive(), () => store.batch(operations)];
    await assert.rejects(chain(nodes).invoke({}), StaleEpochError);
  });

  test(`floor ${floor}: a read beside its delete does not keep an item from starting afresh`, async () => {
    for (const [hasRead, read] of [false, true].flatMap((has) => ["get", "search"].map((read) => [has, read]))) {
      const { home, ancestors } = await withFact();
      async function node(given) {
        if (hasRead) await given.get(home, "a");
        await Promise.all([read === "get" ? given.get(home, "fact") : given.search(home), given.delete(home, "fact")]);
        await given.put(home, "fact", {});
      }
      await chain([node], { store }).invoke({});
      assert.deepEqual(await ancestors(), []);
    }
  });

  test(`floor ${floor}: an item that is read after the run's delete is held again`, async () => {
    const { home, rederive, ancestors } = await withFact();
    const [remove, read] = [() => store.delete(home, "fact"), () => store.get(home, "fact")];
    await chain([remove, () => rederive("a"), read, () => rederive(), () => store.put(home, "fact", {})]).invoke({});
    assert.deepEqual(await ancestors(), ["a"]);
  });

  test(`floor ${floor}: a search beside a put of its derived item comes first`, async () => {
    const { home, rederive, isUntouched } = await withFact();
    const put = { namespace: home, key: "fact", value: {} };
    async function node() {
      const [found] = await store.batch([{ namespacePrefix: home, filter: { tea: 0 } }, put]);
      assert.deepEqual(keys(found), ["fact"]);
      await rederive();
      await assert.rejects(store.batch([put]), StaleEpochError); // the copy would have no sources
    }
    await chain([node]).invoke({});
    await isUntouched();
  });

  for (const name of ["get", "search"]) {
    const read = (slow, home) => (name === "get" ? slow.get(home, "fact") : slow.search(home));

    async function slowly(t) {
      const { url, before } = await proxyThatActs(t, endpoint);
      return { slow: storeOn(new Lethe({ endpoint: url, version: 2 })), before };
    }

    test(`floor ${floor}: a copy from a ${name} goes with a source that is lost at the last moment`, async (t) => {
      const { slow, before } = await slowly(t);
      for (const [anew, erased] of [[], [true], [false, true], [true, true]]) {
        const { home, fact, change, rederive, eraseTurn, ancestors } = await withFact();
        async function overtake() {
          if (anew) await expire(lethe, fact);
          await rederive();
          if (erased) await eraseTurn();
        }
        const act = () => before([['"get"'], () => {}], [['"put"'], overtake]); // the put that follows the get
        const run = chain([() => read(slow, home), change, act, () => slow.put(home, "fact", { n: 2 })]).invoke({});
        await (erased ? assert.rejects(run, StaleEpochError) : run);
        assert.deepEqual(await ancestors(), erased ? [] : ["1"]);
      }
    });

    test(`floor ${floor}: no batch after a ${name} deletes a source that comes and goes, and saves its copy`, async (t) => {
      const [{ slow, before }, { home, rederive }] = [await slowly(t), await withFact()];
      const operations = Object.entries({ a: null, fact: {} }).map(([key, value]) => ({ namespace: home, key, value }));
      const act = () => before([['"get"'], () => rederive("a")], [['"put"'], () => rederive()]);
      await rederive("a");
      const nodes = [() => read(slow, home), () => rederive(), act, () => slow.batch(operations)];
      await assert.rejects(chain(nodes).invoke({}), StaleEpochError);
      assert.deepEqual((await store.get(home, "fact")).value, { tea: 0 });
    });

    test(`floor ${floor}: a changed item from a ${name} is saved though others write before each attempt`, async (t) => {
      for (const [deletes, changes] of [
        [1000, 0],
        [0, 1000],
        [20, 20],
      ]) {
        if (floor === "2" && deletes) continue; // there any erase fails the attempt
        const [{ slow, before }, { home, fact, change, ancestors }] = [await slowly(t), await withFact()];
        async function overtake(attempt) {
          if (attempt < deletes) await lethe.eraseKey({ ...fact, key: "absent" });
          if (attempt < changes) await change();
          before([['"put"'], () => overtake(attempt + 1)]);
        }
        await chain([() => read(slow, home), change, () => overtake(0), () => slow.put(home, "fact", { n: 2 })]).invoke(
          {},
        );
        assert.deepEqual([(await store.get(home, "fact")).value, await ancestors()], [{ n: 2 }, ["1"]]);
      }
    });
  }

  test(`floor ${floor}: a search of derived items in a run is one request`, async (t) => {
    const [{ url, seen }, { home }] = [await proxy(t, endpoint), await withFact()];
    await chain([() => storeOn(new Lethe({ endpoint: url, version: 2 })).search(home)]).invoke({});
    assert.ok(!seen.some(({ body }) => /"get"|"with_embeddings":true/.test(body)));
    assert.equal(new Set(seen.map(({ body }) => body)).size, 1);
    assert.equal(seen.filter(({ headers }) => !headers["lethe-valid-for-ms"]).length, 1); // others follow a lapse
  });

  test(`floor ${floor}: an item that a run deletes through a second client can be put`, async () => {
    const { owner, home, read, holds } = await newUser();
    const namespace = ["memories", "{owner}"];
    await lethe.put({ owner, namespace, key: "b", value: {}, ttlSeconds: 60, derivedFrom: [{ namespace, key: "a" }] });
    const second = storeOn(new Lethe({ endpoint, version: 2 }));
    await chain([read, () => second.delete(home, "b"), () => store.put(home, "b", {})], { store }).invoke({});
    await holds("a", "b");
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
    await chain([first.read, first.erase, stranger.erase, stranger.save], { store }).invoke({});
    await stranger.holds("summary");
  });
}

test("a run is held to a rename that starts during it", async (t) => {
  const { endpoint } = await dev((cleanUp) => t.after(cleanUp));
  const lethe = new Lethe({ endpoint });
  const [store, ana, bea] = [storeOn(lethe), ["memories", "ana"], ["memories", "bea"]];
  await store.put(ana, "a", {});
  await lethe.eraseOwner({ owner: "bea" }); // so that this name's epoch would let the put through
  const nodes = [
    (given) => Promise.all([given.search(ana), given.search(bea)]),
    () => rename(endpoint, "ana", "bea"),
    () => lethe.eraseOwner({ owner: "ana" }),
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
      if (erased) await new Lethe({ endpoint }).eraseOwner({ owner: "ana" });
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
    const lethe = new Lethe({ endpoint: clusters[3].endpoint, version: 2 });
    const store = storeOn(lethe);
    for (const erased of ["memories", "memories/{owner}/read/0", "memories/{owner}/unread"]) {
      const [owner, refused] = [newOwner(), !erased.endsWith("unread") || namespaces > 1024];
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

test("a run knows an item under both names of its namespace", async (t) => {
  const { endpoint } = await dev((cleanUp) => t.after(cleanUp));
  const [lethe, stored] = [new Lethe({ endpoint }), (label) => ["memories", "{owner}", label]];
  const pattern = (label) => JSON.stringify({ namespace: ["memories", "{{owner}}", label] });
  await migrate(endpoint, "start", "move", "--version=4", `--from=${pattern("old")}`, `--to=${pattern("new")}`);
  const store = storeOn(lethe);
  async function derived() {
    const [owner, source] = [newOwner(), { namespace: ["chat"], key: "1" }];
    const [item, at] = [{ namespace: stored("old"), key: "k" }, (label) => ["memories", owner, label]];
    const save = (name, derivedFrom) => lethe.put({ owner, ...name, value: {}, ttlSeconds: 60, derivedFrom });
    await save(source);
    await save(item, [source]);
    await save({ namespace: [], key: "summary" }, [item]);
    const [read, put] = [() => store.get(at("old"), "k"), () => store.put(at("new"), "k", {})];
    return { at, read, put, erase: () => lethe.eraseKey({ owner, ...source }) };
  }
  const afresh = await derived();
  await chain([afresh.read, () => store.delete(afresh.at("old"), "k"), afresh.put]).invoke({});
  assert.ok(await afresh.read());
  const { at, read, put, erase } = await derived();
  await store.batch(Array.from({ length: 1100 }, (_, i) => ({ namespace: at("old"), key: `${i}`, value: {} })));
  const run = chain([() => store.search(at("old"), { limit: 1101 }), read, erase, put]).invoke({});
  await assert.rejects(run, StaleEpochError);
});

/** Gives a user of the cluster with two names, who has some plain items and then some that are derived from a turn. */
async function movingUser(plain, derived) {
  const [owner, store, turn] = [newOwner(), storeOn(moving), { namespace: ["chat"], key: "1" }];
  const at = (label) => ["memories", owner, label];
  const old = (key) => ({ namespace: ["memories", "{owner}", "old"], key });
  const put = (name, derivedFrom) => ({ put: { ...name, value: {}, ttlSeconds: 60, derivedFrom } });
  const facts = Array.from({ length: derived }, (_, i) => `fact ${i}`);
  const others = Array.from({ length: plain }, (_, i) => put(old(`${i}`)));
  const operations = [put(turn), ...others, ...facts.map((key) => put(old(key), [turn]))];
  while (operations.length > 0) await moving.batch({ owner, operations: operations.splice(0, 1000) });
  return {
    store,
    at,
    facts,
    save: (key, ...sources) => moving.batch({ owner, operations: [put(old(key), sources.map(old))] }),
    expire: (key) => expire(moving, { owner, ...old(key) }),
    read: () => store.search(at("old"), { limit: plain + derived }),
    erase: () => moving.eraseKey({ owner, ...turn }),
    copy: () => store.put(at("new"), "fact 0", { copy: true }),
    copies: async () => (await store.search(at("new"), { filter: { copy: true }, limit: 1000 })).length,
  };
}

for (const [plain, derived] of [
  [0, 1],
  [1100, 1],
  [1, 1100],
]) {
  test(`a run puts no erased item back under its other name: ${derived} derived, ${plain} plain`, async () => {
    const { read, erase, copy } = await movingUser(plain, derived); // the oldest item stands for its namespace
    await assert.rejects(chain([read, erase, copy]).invoke({}), StaleEpochError);
  });
}

test("nor one that has expired", async () => {
  const { read, expire, copy } = await movingUser(0, 1);
  await assert.rejects(chain([read, () => expire("fact 0"), copy]).invoke({}), StaleEpochError);
});

test("a copy under its other name has the sources that were read", async () => {
  for (const [erased, readsAgain] of [[], [true], [false, true], [true, true]]) {
    const { store, at, save, erase, copy, copies } = await movingUser(0, 1);
    const meanwhile = [
      () => save("fact 0"),
      () => erased && erase(),
      () => readsAgain && store.get(at("new"), "fact 0"),
    ];
    const run = chain([() => store.get(at("old"), "fact 0"), ...meanwhile, copy]).invoke({});
    await (erased ? assert.rejects(run, StaleEpochError) : run);
    await erase();
    assert.equal(await copies(), 0);
  }
});

test("a hit's copy under its other name goes with its source", async () => {
  for (const meanwhile of ["nothing", "changed", "made plain"]) {
    const { read, save, erase, copy, copies } = await movingUser(0, 1);
    const act = () => meanwhile !== "nothing" && save("fact 0", ...(meanwhile === "changed" ? ["fact 0"] : []));
    const saved = await succeeds(chain([read, act, copy]).invoke({}));
    assert.ok(saved || meanwhile === "made plain");
    assert.equal(await copies(), Number(saved));
    await erase();
    assert.equal(await copies(), 0);
  }
});

test("one batch puts many derived items under their other names", async () => {
  for (const deletes of [false, true]) {
    const { store, at, facts, read, erase, copies } = await movingUser(0, 450);
    const all = (label, value) => facts.map((key) => ({ namespace: at(label), key, value }));
    await chain([
      read,
      () => store.batch([...(deletes ? all("old", null) : []), ...all("new", { copy: true })]),
    ]).invoke({});
    await erase();
    assert.equal(await copies(), deletes ? 450 : 0);
  }
});

test("a run that holds a derived item starts one afresh under its other name", async () => {
  for (const label of ["old", "new"]) {
    const { store, at, read, save, copy, copies } = await movingUser(0, 2);
    await save("summary", "fact 0");
    await chain([() => store.search(at("old")), read, () => store.delete(at(label), "fact 0"), copy]).invoke({});
    assert.equal(await copies(), 1);
  }
});

openBug("a runnable of a program's own class is a run", /Missing expected rejection/, async () => {
  const owner = newOwner();
  const [store, home] = [storeOn(moving), ["memories", owner]];
  const steps = [() => store.search(home), () => moving.eraseOwner({ owner }), () => store.put(home, "summary", {})];
  await store.put(home, "a", {});
  await assert.rejects(new Untraced(...steps.map((step) => chain([step]))).invoke({}), StaleEpochError);
});

openBug("a run starts a derived item afresh that it deleted under its other name", StaleEpochError, async () => {
  const { store, at, read } = await movingUser(0, 1);
  await chain([read, () => store.delete(at("new"), "fact 0"), () => store.put(at("old"), "fact 0", {})]).invoke({});
});

openBug("a run saves a changed item though the name of its source is retired", NameRetiredError, async (t) => {
  const { endpoint } = await dev((end) => t.after(end), "--nodes=1");
  const [lethe, owner, turn] = [new Lethe({ endpoint, version: 4 }), newOwner(), { namespace: ["chat"], key: "1" }];
  const [store, home] = [storeOn(lethe), ["memories", owner]];
  const fact = { owner, namespace: ["memories", "{owner}"], key: "fact", value: {}, ttlSeconds: 60 };
  await lethe.put({ ...fact, ...turn });
  await lethe.put({ ...fact, derivedFrom: [turn] });
  await migrate(endpoint, "start", "move", "--version=4", '--from={"namespace":["chat"]}', '--to={"namespace":["t"]}');
  await chain([
    () => store.get(home, "fact"),
    () => migrate(endpoint, "rollback", "move"),
    () => lethe.put({ ...fact, keepSources: true }),
    () => store.put(home, "fact", {}),
  ]).invoke({});
});

test("a run that holds too many derived items to name saves a new one", async () => {
  const { store, at, read, erase } = await movingUser(0, 1100);
  await chain([read, erase, () => store.put(at("other"), "summary", {})]).invoke({});
});

test("floor 2: a run that holds too many derived items to name saves none anew", async () => {
  const lethe = new Lethe({ endpoint: clusters[2].endpoint, version: 2 });
  const store = storeOn(lethe);
  for (const erased of ["namespace", "source", "source, by the run"]) {
    const [owner, stored] = [newOwner(), (label) => ["memories", "{owner}", label]];
    const [at, turn] = [(label) => ["memories", owner, label], { namespace: stored("chat"), key: "1" }];
    const fact = (_, i) => ({
      put: { namespace: stored("old"), key: `${i}`, value: {}, ttlSeconds: 60, derivedFrom: [turn] },
    });
    for (const label of ["prefs", "chat"]) await store.put(at(label), "1", {});
    const facts = Array.from({ length: 1100 }, fact);
    while (facts.length > 0) await lethe.batch({ owner, operations: facts.splice(0, 1000) });
    const erase = {
      namespace: () => lethe.eraseNamespace({ owner, namespace: stored("old") }),
      source: () => lethe.eraseKey({ owner, ...turn }),
      "source, by the run": () => store.delete(at("chat"), "1"),
    };
    const nodes = [() => store.search(at("old"), { limit: 1100 }), erase[erased], () => store.put(at("new"), "7", {})];
    await assert.rejects(chain(nodes).invoke({}), StaleEpochError, erased);
    assert.equal(await store.get(at("new"), "7"), null);
  }
});

test("a run that holds too many derived items to name keeps the sources of each", async () => {
  const { store, at, read, save, erase, copies } = await movingUser(0, 1100);
  await succeeds(
    chain([read, () => save("fact 500"), () => store.put(at("new"), "fact 500", { copy: true })]).invoke({}),
  );
  await erase();
  assert.equal(await copies(), 0);
});

test("a run that holds too many derived items to name puts them under their other names", async () => {
  const { store, at, facts, read, erase, copies } = await movingUser(0, 1100);
  const puts = facts.filter((_, i) => i % 5 === 0).map((key) => ({ namespace: at("new"), key, value: { copy: true } }));
  await chain([read, () => store.batch(puts)]).invoke({});
  assert.equal(await copies(), puts.length);
  await erase();
  assert.equal(await copies(), 0);
});

test("a run that has read many items saves after it deletes a source, but no derived item that has gone", async () => {
  const [lethe, owner] = [new Lethe({ endpoint: clusters[3].endpoint, version: 2 }), newOwner()];
  const [store, home, namespace] = [storeOn(lethe), ["memories", owner], ["memories", "{owner}"]];
  const derive = (key, source) =>
    lethe.put({ owner, namespace, key, value: {}, ttlSeconds: 60, derivedFrom: [{ namespace, key: source }] });
  await store.batch(Array.from({ length: 1100 }, (_, i) => ({ namespace: home, key: `${i}`, value: {} })));
  await derive("fact", "0");
  async function node() {
    await store.search(home, { limit: 1101 });
    await lethe.eraseKey({ owner, namespace, key: "1" });
    await derive("1", "2");
    await store.get(home, "1");
    await lethe.eraseKey({ owner, namespace, key: "1" });
    await assert.rejects(store.put(home, "1", {}), StaleEpochError);
    await store.delete(home, "0");
    await derive("3", "4");
    await store.delete(home, "4");
    await derive("3", "5");
    for (let reads = 0; reads < 2; reads++) await store.get(home, "3");
    await assert.rejects(store.put(home, "3", {}), StaleEpochError);
    await store.put(home, "merged", {});
  }
  await chain([node]).invoke({});
});

for (const ownClient of [false, true]) {
  test(`below floor 3 a put waits for the run's own delete${ownClient ? ", through a second client" : ""}`, async (t) => {
    const faults = [];
    const { url } = await proxy(t, clusters[2].endpoint, faults);
    const open = () => storeOn(new Lethe({ endpoint: url, version: 2 }));
    const [store, home] = [open(), ["memories", newOwner()]];
    const deleter = ownClient ? open() : store;
    await store.put(home, "only", {});
    async function node() {
      await store.search(home);
      await deleter.search(home);
      let looked, put;
      const hasLooked = new Promise((resolve) => (looked = resolve));
      const deleted = new Promise((resolve) => (put = resolve));
      const holdReply = (forward) => forward().finally(() => (put(), hasLooked.then(() => sleep(200))));
      faults.push(holdReply, pass, (forward) => forward().finally(looked));
      await Promise.all([deleter.delete(home, "only"), deleted.then(() => store.put(home, "merged", {}))]);
    }
    await chain([node]).invoke({});
    assert.deepEqual(keys(await store.search(home)), ["merged"]);
  });
}

test("only a run that has read another owner pays a read", async (t) => {
  const { url, seen } = await proxy(t, clusters[3].endpoint);
  const [store, home, shared] = [storeOn(url), ["memories", newOwner()], ["memories", newOwner()]];
  async function requests(...homes) {
    const before = seen.length;
    const reads = homes.map((each) => (given) => given.search(each));
    await chain([...reads, (given) => given.put(home, "a", {})], { store }).invoke({});
    return seen.length - before - homes.length;
  }
  assert.deepEqual([await requests(), await requests(home), await requests(shared)], [1, 1, 2]);
});

test("a sequence of the CommonJS build is one run", async () => {
  const { RunnableLambda, RunnableSequence } = createRequire(import.meta.url)("@langchain/core/runnables");
  const [store, owner] = [storeOn(new Lethe({ endpoint: clusters[3].endpoint, version: 2 })), newOwner()];
  const steps = [
    () => store.search(["memories", owner]),
    () => store.client.eraseOwner({ owner }),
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
