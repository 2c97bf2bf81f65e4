import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import * as exported from "@lanternway/lethe";
import { dev, keys, newOwner, proxy, refuse } from "./harness.js";

const { Lethe } = exported;
const { endpoint } = await dev(after);
const lethe = new Lethe(endpoint);
const newName = () => ({ owner: newOwner(), namespace: ["a", "b/c"], key: "ключ" });
const put = (namespace, key, value) => ({ put: { namespace, key, value, ttlSeconds: 60 } });

test("a value comes back", async () => {
  for (const value of [{ camelCase: [1, 0.1], 语: "🍵" }, null, false, ""]) {
    const name = newName();
    const { revision, expiresAt } = await lethe.put({ ...name, value, ttlSeconds: 60 });
    const written = new Date(expiresAt - 60_000);
    const { memory } = await lethe.get(name);
    assert.deepEqual(memory, { ...name, value, revision, expiresAt, createdAt: written, updatedAt: written });
  }
  assert.equal((await lethe.get(newName())).memory, null);
});

test("a thread has one lifetime, an order by key, and checks", async () => {
  const [owner, namespace] = [newOwner(), ["chat"]];
  const say = (key, ttlSeconds) => ({ put: { namespace, key, value: key, ttlSeconds, expiresWith: namespace } });
  const check = (key) => ({ check: { namespace, key } });
  const [, , last] = await lethe.batch({ owner, operations: [say("b", 60), say("c", 60), say("a", 600), check("b")] });
  await assert.rejects(lethe.batch({ owner, operations: [say("d", 60), check("e")] }), exported.NotFoundError);
  const shown = [];
  for await (const { key, expiresAt } of lethe.all({ owner, order: "-key", start: "b" })) shown.push(key, expiresAt);
  assert.deepEqual(shown, ["c", last.expiresAt, "b", last.expiresAt]);
  assert.deepEqual((await lethe.get({ owner, namespace, key: "b" })).memory.expiresWith, namespace);
});

test("a search takes times, fields and a half-life", async () => {
  const owner = newOwner();
  const since = new Date(Date.now() - 60_000);
  await lethe.batch({ owner, operations: [put([], "title", { title: "tea" })] });
  await lethe.batch({ owner, operations: [put([], "body", { body: "tea" })] });
  const search = async (options) => (await lethe.search({ owner, query: "tea", ...options })).memories;
  assert.deepEqual(keys(await search({ fields: ["title"], filter: { $updated_at: { $gte: since } } })), ["title"]);
  assert.deepEqual(await search({ filter: { $created_at: { $lt: since } } }), []);
  const [newer, older] = await search({ halfLifeSeconds: 1 });
  assert.ok(older.key === "title" && older.score < newer.score);
});

test("a name may be made of what JSON turns into strings", async () => {
  const [owner, key] = [newOwner(), new Date()];
  const place = { owner: { toJSON: () => owner }, namespace: ["a", new URL("lethe:label")] };
  await lethe.put({ ...place, key, value: 1, ttlSeconds: 60 });
  assert.equal((await lethe.get({ ...place, key })).memory.value, 1);
  assert.deepEqual(keys((await lethe.list(place)).memories), [key.toJSON()]);
  const [found] = await lethe.batch({ owner: place.owner, operations: [{ get: { namespace: place.namespace, key } }] });
  assert.equal(found.memory.value, 1);
});

test("lifetimes", async () => {
  const [name, expiresAt] = [newName(), new Date(Date.now() + 86_400_000)];
  assert.deepEqual((await lethe.put({ ...name, value: 1, expiresAt })).expiresAt, expiresAt);
  assert.equal((await lethe.touch({ ...name, keepUntilErased: true })).expiresAt, null);
  await assert.rejects(lethe.put({ ...name, value: 1 }), exported.ExpiryRequiredError);
  await assert.rejects(lethe.touch({ ...newName(), ttlSeconds: 1 }), exported.NotFoundError);
});

test("conditions and idempotency keys", async () => {
  const request = { ...newName(), value: 1, ttlSeconds: 60, ifRevision: 0 };
  const first = await lethe.put(request, { idempotencyKey: "once" });
  assert.deepEqual(await lethe.put(request, { idempotencyKey: "once" }), first);
  await assert.rejects(lethe.put({ ...request, value: 2 }, { idempotencyKey: "once" }), exported.ConflictError);
  await assert.rejects(lethe.put(request), exported.RevisionMismatchError);
  await lethe.clearOwner({ owner: request.owner });
  await assert.rejects(lethe.put({ ...request, ifEpoch: first.epoch }), exported.StaleEpochError);
});

test("lists", async () => {
  const owner = newOwner();
  await lethe.batch({ owner, operations: [0, 1, 2, 3, 4, 5, 6].map((i) => put(["n", `${i % 2}`], `${i}`, { i })) });
  const { cursor } = await lethe.list({ owner, limit: 4 });
  assert.deepEqual(keys((await lethe.list({ owner, cursor })).memories), [..."210"]);
  const seen = [];
  for await (const memory of lethe.all({ owner, filter: { i: { $gte: 2 } }, pageSize: 2 })) seen.push(memory);
  assert.deepEqual(keys(seen), [..."65432"]);
  assert.deepEqual((await lethe.namespaces({ owner, suffix: ["1"], maxDepth: 2 })).namespaces, [["n", "1"]]);
});

test("search", async () => {
  const common = { owner: newOwner(), namespace: [], ttlSeconds: 60 };
  await lethe.put({ ...common, key: "tea", value: "drinks green tea", embedding: [1, 0] });
  await lethe.put({ ...common, key: "cat", value: "has a cat", embedding: Float32Array.of(0, 1) });
  await lethe.put({ ...common, key: "hidden", value: "drinks tea", embedding: [1, 0], index: false });
  assert.deepEqual(keys((await lethe.search({ owner: common.owner, query: "drinking" })).memories), ["tea"]);
  const { memories } = await lethe.search({ owner: common.owner, embedding: [0, 2], withEmbeddings: true });
  assert.deepEqual(
    memories.flatMap((hit) => [hit.score, hit.embedding]),
    [1, [0, 1], 0, [1, 0]],
  );
});

test("a batch reads before it writes", async () => {
  const [owner, old] = [newOwner(), { namespace: [], key: "old" }];
  await lethe.put({ owner, ...old, value: 1, ttlSeconds: 60 });
  const operations = [put([], "new", 2), { erase: old }, { get: old }, { list: {} }];
  const [written, erased, found, page] = await lethe.batch({ owner, operations });
  assert.deepEqual([written.revision, erased.epoch, found.memory.key, keys(page.memories)], [2, 1, "old", ["old"]]);
});

test("erases", async () => {
  const owner = newOwner();
  await lethe.batch({ owner, operations: [..."abc"].map((label) => put([label], "k", 1)) });
  await lethe.eraseKey({ owner, namespace: ["a"], key: "k" });
  await lethe.eraseNamespace({ owner, namespace: ["b"] });
  await assert.rejects(lethe.eraseNamespace({ owner }), exported.InvalidRequestError);
  await assert.rejects(lethe.clearOwner({ owner, key: "k" }), exported.InvalidRequestError);
  assert.deepEqual((await lethe.namespaces({ owner })).namespaces, [["c"]]);
  const { receipt } = await lethe.clearOwner({ owner });
  assert.equal((await lethe.receipt(receipt)).epoch, 3);
  assert.deepEqual((await lethe.list({ owner })).memories, []);
});

test("bad input", async () => {
  const circular = [];
  circular.push(circular);
  for (const [change, message, code = "invalid_request"] of [
    [{ namespace: "prefs" }, /namespace/],
    [{ ifEpoc: 1 }, /if_epoc/],
    [{ ifEpoch: NaN }, /ifEpoch/],
    [{ value: undefined }, /value/],
    [{ value: circular }, /JSON/],
    [{ key: "\ud800" }, /surrogate/],
    [{ embedding: [1, null] }, /embedding/],
    [{ value: "x".repeat(2 << 20) }, /value/, "too_large"],
    [{ value: "x".repeat(20 << 20) }, /bytes/, "too_large"],
  ]) {
    await assert.rejects(lethe.put({ ...newName(), value: 1, ttlSeconds: 60, ...change }), { code, message });
  }
  for (const bad of ["localhost:1", "", [], "http://me:secret@localhost:1"]) {
    assert.throws(() => new Lethe({ endpoint: bad }), /endpoint/);
  }
});

test("each code has its error", () => {
  const source = readFileSync(new URL("../../../internal/base/memory/error.go", import.meta.url), "utf8");
  const kinds = Object.values(exported).filter((kind) => kind.prototype instanceof exported.LetheError);
  assert.deepEqual(kinds.map((kind) => new kind().code).sort(), source.match(/(?<=Code = ")\w+/g).sort());
});

test("what a request declares", async (t) => {
  const { url, seen } = await proxy(t, endpoint, [refuse(409, "newer")]);
  const client = new Lethe({ endpoint: url, version: 7, process: "chat", apiKey: "key" });
  const derivedFrom = [{ namespace: ["a"], key: "b" }];
  await assert.rejects(client.put({ ...newName(), value: 1, ttlSeconds: 1, derivedFrom }), { code: "newer" });
  const [{ headers, body }] = seen;
  assert.deepEqual(
    [headers["lethe-protocol-version"], headers["lethe-process"], headers.authorization],
    ["7", "chat", "Bearer key"],
  );
  assert.deepEqual(JSON.parse(body).derived_from, derivedFrom);
});

test("many calls at once, of which one is aborted while it waits", async () => {
  const [name, controller] = [newName(), new AbortController()];
  await lethe.put({ ...name, value: 1, ttlSeconds: 60 });
  const reads = Array.from({ length: 1000 }, () => lethe.get(name));
  const erase = lethe.eraseKey(name, controller);
  controller.abort();
  await assert.rejects(erase, { name: "AbortError" });
  assert.ok((await Promise.all(reads)).every(({ memory }) => memory));
});

test("a derived memory goes with its source", async () => {
  const { owner, ...source } = newName();
  const fact = { owner, namespace: ["facts"], key: "a" };
  const derive = () => lethe.put({ ...fact, value: 2, ttlSeconds: 60, derivedFrom: [source] });
  await lethe.put({ owner, ...source, value: 1, ttlSeconds: 60 });
  await derive();
  assert.deepEqual((await lethe.get(fact)).memory.ancestors, [source]);
  const { receipt } = await lethe.eraseKey({ owner, ...source });
  assert.equal((await lethe.get(fact)).memory, null);
  assert.equal((await lethe.receipt(receipt)).derivedErased, 1);
  await assert.rejects(derive(), exported.NotFoundError);
});

test("no integer is rounded on its way in or out", async () => {
  const name = { owner: newOwner(), namespace: [], key: "k" };
  const value = {
    id: 1234567890123456789n,
    all: [-9007199254740993n, 2 ** 60, 0.1 + 0.2],
    text: '" 1234567890123456789',
  };
  await lethe.put({ ...name, value, ttlSeconds: 60 });
  const joined = await Promise.all([lethe.get(name), lethe.get(name)]);
  for (const { memory } of [await lethe.get(name), ...joined]) assert.deepEqual(memory.value, value);
  assert.equal((await lethe.list({ owner: name.owner, filter: { id: value.id } })).memories.length, 1);
});

test("a read rejects a limit that is no number, and does not throw", async () => {
  await assert.rejects(lethe.list({ owner: newOwner(), limit: Symbol() }), TypeError);
});
