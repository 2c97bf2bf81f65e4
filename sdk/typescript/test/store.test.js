import { allowTemplates, dev, keys, newOwner, proxy, refuse } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { json } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Annotation, START, StateGraph } from "@langchain/langgraph";
import { ExpiryRequiredError, InvalidRequestError, Lethe, OutcomeUnknownError, TooLargeError } from "@lanternway/lethe";
import { LetheStore } from "@lanternway/lethe/langgraph";
import { textsAt } from "../dist/langgraph/fields.js";

const { endpoint } = await dev(after);
const lethe = new Lethe(endpoint);
const open = (options) =>
  new LetheStore({ client: lethe, owner: ["memories/{owner}", "{owner}"], ttl: { defaultTtl: 5 }, ...options });
const store = open();

test("a graph remembers until its user is erased", async () => {
  const owner = newOwner();
  const graph = new StateGraph(Annotation.Root({ said: Annotation(), recalled: Annotation() }))
    .addNode("turn", async ({ said }, config) => {
      const items = await config.store.search(["memories", owner], { query: said, limit: 1 });
      await config.store.put(["memories", owner], said, { text: said });
      return { recalled: keys(items) };
    })
    .addEdge(START, "turn")
    .compile({ store });
  const say = async (said) => (await graph.invoke({ said })).recalled;
  await say("I drink tea");
  await say("My cat is Tom");
  assert.deepEqual(await say("Drinks?"), ["I drink tea"]);
  await lethe.clearOwner({ owner });
  assert.deepEqual(await say("Drinks?"), []);
});

test("an item with nothing to index is not indexed", async () => {
  const owner = newOwner();
  await store.put([owner], "none", { text: "tea" }, []);
  await store.put([owner], "all", { text: "tea", n: 1 }, ["text"]);
  await assert.rejects(store.put([owner], "part", { text: "tea", passport: "X1" }, ["text"]), /passport/);
  const index = { embed: (texts) => texts.map(() => [1]), fields: ["title"] };
  await open({ index }).put([owner], "untitled", { text: "tea" });
  assert.deepEqual(keys((await store.search([owner], { query: "tea" })).filter((hit) => hit.score)), ["all"]);
});

test("no gateway may embed an item whose own embeddings are all zeros", async (t) => {
  const zeros = open({ index: { embed: (texts) => texts.map(() => [0]), fields: ["title"] } });
  const batch = t.mock.method(zeros.client, "batch");
  await zeros.put([newOwner()], "all", { title: "tea", n: 1 });
  await zeros.put([newOwner()], "part", { title: "tea", passport: "X1" });
  assert.deepEqual(
    batch.mock.calls.map((call) => call.arguments[0].operations[0].put.embed),
    [undefined, false],
  );
});

test("a filter that JSON would change is refused", async () => {
  const owner = newOwner();
  const emptied = [/a/, new Map([["a", 1]]), { $ne: Promise.resolve(1) }, { $in: Array(1) }];
  for (const n of [undefined, NaN, { $ne: undefined }, { $ne: Infinity }, { $in: [1, undefined] }, ...emptied]) {
    await assert.rejects(lethe.list({ owner, filter: { n } }), InvalidRequestError);
    await assert.rejects(store.search([owner], { filter: { n } }), InvalidRequestError);
  }
  assert.deepEqual((await lethe.list({ owner, filter: { n: { $ne: null } } })).memories, []);
  assert.deepEqual((await lethe.list({ owner, filter: { n: { toJSON: () => 1, zone: undefined } } })).memories, []);
});

test("the owner's label is a placeholder", async () => {
  const owner = newOwner();
  await store.put(["memories", owner, "facts"], "a", {});
  await store.put([owner, "{owner}"], "b", {});
  assert.deepEqual((await lethe.namespaces({ owner })).namespaces.map(String), [
    "memories,{owner},facts",
    "{owner},{owner}",
  ]);
  assert.deepEqual((await store.get([owner, "{owner}"], "b")).namespace, [owner, "{owner}"]);
  await store.delete([owner, "{owner}"], "b");
  assert.equal(await store.get([owner, "{owner}"], "b"), null);
});

test("a prefix without an owner is refused", async () => {
  for (const prefix of [[], ["memories"], ["memories", "*"], ["*", "ana"]]) {
    await assert.rejects(store.listNamespaces({ prefix }), /memories\/\{owner\}/);
  }
});

test("a scan is bounded", async () => {
  allowTemplates(endpoint, "scanned/{owner}");
  const scanning = open({ owner: "scanned/{owner}", scanOwners: 1000 });
  for (const user of "ba") await scanning.put(["scanned", user], user, {});
  assert.deepEqual(keys(await scanning.search(["scanned"])).sort(), ["a", "b"]);
  assert.deepEqual((await scanning.listNamespaces({ prefix: ["scanned"] })).map(String), ["scanned,a", "scanned,b"]);
  await assert.rejects(open({ scanOwners: 1 }).search([]), /scanOwners/);
});

test("namespaces", async () => {
  const owner = newOwner();
  const prefix = ["memories", owner];
  for (const below of [[], ["a", "x"], ["a", "y"], ["b", owner]]) await store.put([...prefix, ...below], "k", {});
  const list = async (options) =>
    (await store.listNamespaces({ prefix, ...options })).map((labels) => labels.join("/").replaceAll(owner, "me"));
  assert.deepEqual(await list({ maxDepth: 3, offset: 1 }), ["memories/me/a", "memories/me/b"]);
  assert.deepEqual(await list({ suffix: ["*", "y"] }), ["memories/me/a/y"]);
  assert.deepEqual(await list({ suffix: [owner] }), ["memories/me", "memories/me/b/me"]);
  assert.deepEqual(await list({ maxDepth: 1 }), ["memories"]);
});

test("lifetimes", async () => {
  const owner = newOwner();
  const stored = async () => (await lethe.list({ owner })).memories;
  const lifetimes = (memories) => memories.map(({ expiresAt, updatedAt }) => expiresAt && expiresAt - updatedAt);
  await assert.rejects(open({ ttl: undefined }).put([owner], "k", {}), ExpiryRequiredError);
  await store.put([owner], "for good", {}, undefined, { ttl: Infinity });
  await store.put([owner], "given", {}, undefined, { ttl: 0.5 });
  await store.put([owner], "default", {});
  await store.put([owner], "null", {}, undefined, { ttl: null });
  assert.deepEqual(lifetimes(await stored()), [null, 300_000, 30_000, null]);
});

test("a batch reads first, and the last put wins", async () => {
  const [a, b] = [0, 1].map(() => ({ namespace: [newOwner()], key: "k" }));
  await store.put(a.namespace, "k", { n: 0 });
  const results = await store.batch([{ ...a, value: { n: 1 } }, { ...b, value: {} }, a, { ...a, value: { n: 2 } }]);
  assert.deepEqual(results[2].value, { n: 0 });
  assert.deepEqual(
    (await store.batch([a, b])).map(({ value }) => value),
    [{ n: 2 }, {}],
  );
});

test("a refused batch applies nothing", async () => {
  const namespace = [newOwner()];
  await store.put(namespace, "old", {});
  const writes = [
    { namespace, key: "old", value: null },
    { namespace, key: "new", value: { text: "x".repeat(1_100_000) } },
  ];
  for (const reads of [0, 998]) {
    const searches = Array(reads).fill({ namespacePrefix: namespace, query: "tea" });
    await assert.rejects(store.batch([...searches, ...writes]), TooLargeError);
    assert.deepEqual(keys(await store.search(namespace)), ["old"]);
  }
});

test("writes go in parts if the gateway's embeddings are too much", async (t) => {
  const model = http.createServer(async (request, response) => {
    const { input } = await json(request);
    response.end(JSON.stringify({ data: input.map((_, index) => ({ index, embedding: Array(16_384).fill(1) })) }));
  });
  await once(model.listen(0, "127.0.0.1"), "listening");
  t.after(() => model.close().closeAllConnections());
  const embedding = [`--embed-url=http://127.0.0.1:${model.address().port}`, "--embed-model=wide"];
  const cluster = await dev((stop) => t.after(stop), "--nodes=1", ...embedding);
  const [embedded, namespace] = [open({ client: new Lethe(cluster.endpoint) }), [newOwner()]];
  await embedded.batch(Array.from({ length: 130 }, (_, i) => ({ namespace, key: `k${i}`, value: { a: "b" } })));
  assert.equal((await embedded.search(namespace, { limit: 1000 })).length, 130);
});

test("an error after a write leaves it in doubt", async () => {
  const embedded = open({ index: { dims: 2, embeddings: { embedQuery: async () => [1, 1] } } });
  const put = (owner, key) => ({ namespace: [owner], key, value: {}, index: false });
  for (const rest of [
    (owner) => [{ namespacePrefix: [owner], query: "tea" }],
    (owner) => [put(owner + "2", "")],
    (owner) => [...Array.from({ length: 1000 }, (_, i) => put(owner, `${i}`)), put(owner, "")],
  ]) {
    const owner = newOwner();
    await lethe.put({ owner, namespace: ["{owner}"], key: "earlier", value: {}, ttlSeconds: 60, embedding: [1, 0, 0] });
    await assert.rejects(
      embedded.batch([put(owner, "new"), ...rest(owner)]),
      (error) => error instanceof OutcomeUnknownError && error.cause instanceof InvalidRequestError,
    );
    assert.ok(await store.get([owner], "new"));
  }
});

test("one owner's refusal does not hide another's write in doubt", async (t) => {
  const [refused, lost] = [newOwner(), newOwner()];
  const { url, seen } = await proxy(t, endpoint, Array(100).fill(answer));
  function answer() {
    return seen.at(-1).body.includes(lost) ? undefined : refuse(403, "forbidden")();
  }
  const behind = open({ client: new Lethe({ endpoint: url, timeoutMs: 200 }) });
  const puts = [refused, lost].map((owner) => ({ namespace: [owner], key: "k", value: {} }));
  await assert.rejects(behind.batch(puts), OutcomeUnknownError);
});

test("pages keep the cluster's order after an import", async () => {
  const owner = newOwner();
  for (const key of "cd") await store.put([owner], key, {});
  const line = { namespace: ["{owner}"], value: {}, ttl_seconds: 86_400, updated_at: new Date(Date.now() - 3_600_000) };
  const body = JSON.stringify({ owner, lines: [..."ab"].map((key) => ({ ...line, key })) });
  await fetch(endpoint + "/v1/memories/import", { method: "POST", body });
  const page = async (offset) => keys(await store.search([owner], { query: "cats", limit: 2, offset }));
  assert.deepEqual([...(await page(0)), ...(await page(2))], [..."badc"]);
});

test("an item is not held past its erase while more is read", async (t) => {
  const owner = newOwner();
  await store.put([owner], "k", {});
  const erase = async (forward) => {
    await lethe.clearOwner({ owner });
    return forward();
  };
  const { url } = await proxy(t, endpoint, [(forward) => forward(), erase]);
  const listing = { matchConditions: [{ matchType: "prefix", path: [owner] }], limit: 10, offset: 0 };
  assert.deepEqual(await open({ client: url }).batch([listing, { namespace: [newOwner()], key: "k" }]), [[], null]);
});

test("more than a page, and more than a request holds", async () => {
  const [owner, other] = [newOwner(), newOwner()];
  const label = (i) => `${i}`.padStart(4, "0");
  await store.batch(
    Array.from({ length: 1100 }, (_, i) => ({ namespace: [owner, label(i)], key: `${i}`, value: { text: "tea" } })),
  );
  assert.deepEqual(keys(await store.search([owner], { offset: 998, limit: 4 })), ["101", "100", "99", "98"]);
  assert.equal((await store.search([owner], { query: "tea", limit: 2000 })).filter((hit) => hit.score).length, 1100);
  assert.deepEqual(
    (await store.listNamespaces({ prefix: [owner], offset: 999, limit: 2 })).map((labels) => labels[1]),
    ["0999", "1000"],
  );
  await store.batch(
    [..."0123456789"].map((key) => ({ namespace: [other], key, value: { text: "x".repeat(900_000) } })),
  );
  assert.equal((await store.search([other])).length, 10);
});

test("text matches come before the newest others", async () => {
  const owner = newOwner();
  for (const text of ["tea", "cat", "dog"]) await store.put([owner], text, { text });
  const hits = await store.search([owner], { query: "tea" });
  assert.deepEqual(
    hits.flatMap((hit) => [hit.key, "score" in hit]),
    ["tea", true, "dog", false, "cat", false],
  );
});

test("an index", async () => {
  const owner = newOwner();
  const embedQuery = async (text) => [text.split("a").length - 1, text.split("b").length - 1];
  const index = {
    dims: 2,
    fields: ["x"],
    embeddings: { embedQuery, embedDocuments: (texts) => Promise.all(texts.map(embedQuery)) },
  };
  const indexed = open({ index });
  await indexed.put([owner], "default", { x: "a", y: "b" });
  await indexed.put([owner], "chosen", { x: "a", y: "b" }, ["y"]);
  await indexed.put([owner], "hidden", { x: "b" }, false);
  await indexed.put([owner], "worded", { x: "?", y: "bb" });
  const hits = await indexed.search([owner], { query: "bb" });
  assert.deepEqual(
    hits.flatMap((hit) => [hit.key, hit.score]),
    ["chosen", 1, "default", 0],
  );
  assert.deepEqual(await indexed.search([owner], { query: "zero" }), []);
  assert.ok(keys(await open({ index, fuse: true }).search([owner], { query: "bb" })).includes("worded"));
});

test("paths of fields", () => {
  const value = { a: [{ b: "x" }, { b: 2 }], c: { d: "y" }, e: null };
  const paths = {
    "a[*].b": ["x", "2"],
    "a[-1]": ['{"b":2}'],
    "{c.d, e, f}": ["y"],
    "c.*": ["y"],
    "e.f": [],
    $: [JSON.stringify(value)],
  };
  for (const [path, texts] of Object.entries(paths)) assert.deepEqual(textsAt(value, path), texts);
});

const lose = async (forward) => void (await forward());
const letLapse = async (forward) => (await Promise.all([forward(), sleep(1000)]))[0];
const wroteButCannotShow = { name: OutcomeUnknownError.name, message: /writes may have been applied/ };

for (const fault of [lose, letLapse]) {
  test(`no read shows its own batch's write: ${fault.name}`, async (t) => {
    const cases = [{ n: 2 }, null].flatMap((value) => [
      [value, "get"],
      [value, "search"],
    ]);
    const tries = cases.map(async ([value, kind]) => {
      const namespace = [newOwner()];
      await store.put(namespace, "k", { n: 1 });
      const slow = open({ client: (await proxy(t, endpoint, [fault])).url });
      const read = kind === "get" ? { namespace, key: "k" } : { namespacePrefix: namespace };
      await assert.rejects(slow.batch([read, { namespace, key: "k", value }]), wroteButCannotShow);
      assert.deepEqual((await store.get(namespace, "k"))?.value ?? null, value);
    });
    await Promise.all(tries);
  });
}

test("a read that lapses while another owner is written is only confirmed", async (t) => {
  for (const key of ["k", "another"]) {
    const [namespace, away] = [[newOwner()], [newOwner()]];
    await store.put(namespace, "k", { n: 1 });
    const slowAway = (forward) => (seen.at(-1).body.includes(away[0]) ? letLapse(forward) : forward());
    const { url, seen } = await proxy(t, endpoint, [slowAway, slowAway]);
    const sent = open({ client: url }).batch([
      { namespace, key: "k" },
      { namespace, key, value: { n: 2 } },
      { namespace: away, key: "k", value: {} },
    ]);
    if (key === "k") await assert.rejects(sent, wroteButCannotShow);
    else assert.deepEqual((await sent)[0].value, { n: 1 });
  }
});

test("a read that its batch leaves alone outlasts a lost reply", async (t) => {
  const namespace = [newOwner()];
  await store.put(namespace, "k", { n: 1 });
  const lossy = open({ client: (await proxy(t, endpoint, [lose])).url });
  const [item] = await lossy.batch([
    { namespace, key: "k" },
    { namespace, key: "another", value: {} },
  ]);
  assert.deepEqual(item.value, { n: 1 });
});

test("no later page shows its own batch's write", async () => {
  for (const [count, text] of [
    [1100, ""],
    [6, "tea ".repeat(225_000)],
  ]) {
    const namespace = [newOwner()];
    await store.batch(Array.from({ length: count }, (_, i) => ({ namespace, key: `${i}`, value: { text } })));
    const search = { namespacePrefix: namespace, limit: 2000 };
    await store.batch([search, { namespace, key: "0", value: { new: true } }]).then(
      ([hits]) => assert.deepEqual([hits.length, hits.filter(({ value }) => value.new)], [count, []]),
      (error) => assert.ok(error instanceof OutcomeUnknownError, error),
    );
    assert.deepEqual((await store.get(namespace, "0")).value, { new: true });
  }
});

test("options of the PostgreSQL store are honoured or refused", async () => {
  const embed = async (texts) => texts.map((text) => ["a", "b"].map((letter) => Number(text.includes(letter))));
  const index = { dims: 2, embed, fields: "text", indexType: "hnsw", distanceMetric: "cosine" };
  for (const given of [index, { ...index, embed: { embedDocuments: embed } }]) {
    const [owner, indexed] = [newOwner(), open({ index: given, ttl: { defaultTtl: 5, sweepIntervalMinutes: 1 } })];
    await indexed.put([owner], "default", { text: "a", other: "b" });
    await indexed.put([owner], "chosen", { text: "a", other: "b" }, "other");
    const hits = await indexed.search([owner], { query: "a", mode: "vector" });
    assert.deepEqual(
      hits.map(({ key, score }) => `${key} ${score}`),
      ["default 1", "chosen 0"],
    );
  }
  assert.throws(() => open({ index: { ...index, distanceMetric: "l2" } }), /distanceMetric/);
  assert.throws(() => open({ index: { dims: 2 } }), /embed/);
  assert.throws(() => open({ ttl: { default_ttl: 5 } }), /default_ttl/);
  assert.throws(() => open({ textSearchLanguage: "french" }), /textSearchLanguage/);
  await assert.rejects(store.search(["ana"], { similarityThreshold: 0.5 }), /similarityThreshold/);
  await assert.rejects(store.search(["ana"], { mode: "vector" }), /mode/);
});

test("a search renews if it is asked to", async () => {
  const owner = newOwner();
  const deadline = async () => +(await lethe.list({ owner })).memories[0].expiresAt;
  await store.put([owner], "k", {});
  const first = await deadline();
  await new Promise((resolve) => setTimeout(resolve, 1100));
  await open({ ttl: { refreshOnRead: true } }).search([owner], { refreshTtl: false });
  assert.equal(await deadline(), first);
  await store.search([owner], { refreshTtl: true });
  assert.ok((await deadline()) > first);
});

test("a long query is searched by its beginning", async () => {
  const owner = newOwner();
  await store.put([owner], "k", { text: "tea" });
  const [hit] = await store.search([owner], { query: `tea  ${"😀".repeat(36_000)}` });
  assert.ok(hit.score > 0);
});

test("tenants share an owner only if the template says so", async () => {
  const owner = newOwner();
  allowTemplates(endpoint, "apart/{tenant}/{user}", "shared/{any}/{owner}");
  const tenants = open({ owner: ["apart/{tenant}/{user}", "shared/{any}/{owner}"], scanOwners: 100_000 });
  for (const root of ["apart", "shared"]) {
    for (const tenant of ["acme", "beta"]) await tenants.put([root, tenant, owner], tenant, {});
  }
  const shared = (await lethe.list({ owner })).memories.map(({ namespace }) => String(namespace));
  assert.deepEqual(shared, ["shared,beta,{owner}", "shared,acme,{owner}"]);
  const apart = await tenants.listNamespaces({ prefix: ["apart", "*", owner] });
  assert.deepEqual(apart.map(String), [`apart,acme,${owner}`, `apart,beta,${owner}`]);
  assert.deepEqual(keys(await tenants.search(["apart", "beta"])), ["beta"]);
  await lethe.clearOwner({ owner: `acme:${owner}` });
  assert.equal(await tenants.get(["apart", "acme", owner], "acme"), null);
  assert.deepEqual((await tenants.get(["apart", "beta", owner], "beta")).namespace, ["apart", "beta", owner]);
  await assert.rejects(tenants.batch([{ namespace: ["apart", "a:b", "c"], key: "k" }]), /last part/);
  assert.throws(() => open({ owner: "memories/*/{owner}" }), /\{any\}/);
  for (const template of ["{user}", "{tenant}/{owner}", "{any}", "{a}/*/{b}"]) {
    assert.throws(() => open({ owner: template }), /template/);
  }
});

test("a listing of namespaces may take longer than a reply is valid", async (t) => {
  const owner = newOwner();
  await store.batch(Array.from({ length: 1001 }, (_, i) => ({ namespace: [owner, String(i)], key: "k", value: {} })));
  const slowly = (forward) => sleep(400).then(() => forward());
  const { url } = await proxy(t, endpoint, Array(100).fill(slowly));
  assert.equal((await open({ client: url }).listNamespaces({ prefix: [owner], limit: 9999 })).length, 1001);
});

for (const query of [undefined, "tea"]) {
  test(`a search by ${query} may take longer than a reply is valid, and shows nothing that has gone`, async (t) => {
    const owner = newOwner();
    const names = Array.from({ length: 2100 }, (_, i) => String(i));
    await store.batch(names.map((key) => ({ namespace: [owner], key, value: { text: "tea", n: 1 } })));
    let changed = false;
    const slowly = async (forward) => {
      if (!changed && new Set(seen.map(({ body }) => body)).size > 1) {
        changed = true;
        await store.delete([owner], "2099");
        await lethe.touch({ owner, namespace: ["{owner}"], key: "2098", ttlSeconds: 0.01 });
        await store.put([owner], "2097", { text: "tea", n: 2 });
        await store.put([owner], "2096", { text: "tea", n: 0 });
      }
      if (/"cursor":"|"offset":1000/.test(seen.at(-1).body) && seen.at(-1).body.includes('"limit":1000'))
        await sleep(500);
      else await sleep(100);
      return forward();
    };
    const { url, seen } = await proxy(t, endpoint, Array(100).fill(slowly));
    const found = await open({ client: url }).search([owner], { query, filter: { n: { $gt: 0 } }, limit: 2050 });
    assert.deepEqual(keys(found), ["2097", ...names.slice(47, 2096).reverse()]);
    assert.equal(found[0].value.n, 2);
  });
}

for (const erased of [1, 300]) {
  test(`a search by query misses no item when ${erased} go between its pages`, async (t) => {
    const owner = newOwner();
    const items = (label, length) =>
      Array.from({ length }, (_, i) => ({ namespace: [owner, label], key: label + i, value: { text: "tea" } }));
    await store.batch(items("rest", 1100));
    await store.batch(items("best", erased));
    let gone;
    const eraseBeforeTheSecond = async (forward) => {
      if (/"offset":[1-9]/.test(seen.at(-1).body))
        await (gone ??= lethe.eraseNamespace({ owner, namespace: ["{owner}", "best"] }).then(() => sleep(400)));
      return forward();
    };
    const { url, seen } = await proxy(t, endpoint, Array(100).fill(eraseBeforeTheSecond));
    const found = await open({ client: url }).search([owner], { query: "tea", limit: 9999 });
    assert.deepEqual(keys(found), keys(items("rest", 1100)).reverse());
  });
}

for (const swaps of [1, 100]) {
  test(`a search by query misses no item that changes places between its pages ${swaps} times`, async (t) => {
    const owner = newOwner();
    const item = (key, text) => ({ namespace: [owner], key, value: { text } });
    const names = Array.from({ length: 1100 }, (_, i) => String(i));
    const ends = ["first", "last"];
    const putEnds = () => store.batch([item(ends[0], "tea tea tea"), item(ends[1], "tea x y")]);
    await store.batch(names.map((key) => item(key, "tea tea x")));
    await putEnds();
    let left = swaps;
    const swap = async (forward) => {
      if (/"offset":[1-9]/.test(seen.at(-1).body) && left-- > 0) {
        ends.reverse();
        await putEnds();
      }
      return forward();
    };
    const { url, seen } = await proxy(t, endpoint, Array(100).fill(swap));
    const found = open({ client: url }).search([owner], { query: "tea", limit: 9999 });
    if (swaps > 1) await assert.rejects(found, { code: "unavailable", message: /kept changing/ });
    else assert.deepEqual(keys(await found), ["last", ...names.reverse(), "first"]);
  });
}

test("a search's limit may be given as text, alone as in a batch", async () => {
  const owner = newOwner();
  for (const key of "abc") await store.put([owner], key, {});
  const search = { namespacePrefix: [owner], limit: "2" }; // as from a URL
  const found = [...(await store.batch([search])), ...(await store.batch([search, search]))];
  assert.deepEqual(found.map(keys), Array(3).fill(["c", "b"]));
});
