// Pages beside renewals, writes, policies and re-keys.

import { dev, keys, newOwner, proxy } from "./harness.js";
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { ConflictError, Lethe, NameRetiredError } from "@lanternway/lethe";
import { LetheStore } from "@lanternway/lethe/langgraph";

const { endpoint } = await dev(after);
const lethe = new Lethe({ endpoint, version: 2 });
const open = (refreshOnRead) => new LetheStore({ client: lethe, owner: "{owner}", ttl: { refreshOnRead } });
const operate = (...command) =>
  promisify(execFile)("lethe", command, { env: { ...process.env, LETHE_ENDPOINT: endpoint } });
const KEYS = Array.from({ length: 30 }, (_, i) => `${i}`.padStart(2, "0"));

async function filled(namespace) {
  const owner = newOwner();
  const operations = KEYS.map((key) => ({ put: { namespace, key, value: { text: "tea" }, ttlSeconds: 600 } }));
  await lethe.batch({ owner, operations });
  return owner;
}

/** Dates count milliseconds, so a renewal shows only after one has passed. */
const aMoment = () => new Promise((resolve) => setTimeout(resolve, 5));

for (const query of [undefined, "tea"]) {
  test(`pages that renew miss nothing and renew nothing else, with the query ${query}`, async () => {
    const owner = await filled(["{owner}"]);
    const stored = async () => (await lethe.list({ owner, limit: 30 })).memories;
    const before = await stored();
    await aMoment();
    await open(false).search([owner], { query });
    assert.deepEqual(await stored(), before);

    const read = [];
    for (const offset of [20, 0, 10]) {
      read.push(...keys(await open(true).search([owner], { query, offset })));
      const now = await stored();
      assert.deepEqual(keys(now), KEYS.toReversed());
      assert.deepEqual(keys(now.filter(({ expiresAt }, i) => expiresAt > before[i].expiresAt)).sort(), read.sort());
    }
    assert.deepEqual(read, KEYS);
  });
}

test("a renewal gives each record its own lifetime, and only when asked", async () => {
  const [owner, namespace] = [newOwner(), ["{owner}"]];
  const stored = async (key) => (await lethe.get({ owner, namespace, key })).memory;
  const put = (key, lifetime) => lethe.put({ owner, namespace, key, value: {}, ...lifetime });
  const present = () => put("clock", { keepUntilErased: true }).then(async () => (await stored("clock")).updatedAt);
  const lifetimes = Object.entries({ a: 30, b: 300 });
  for (const [key, ttlSeconds] of lifetimes) await put(key, { ttlSeconds });
  const unrenewed = await stored("a");
  await aMoment();
  await open().search([owner]);
  assert.deepEqual(await stored("a"), unrenewed);
  const before = await present();
  await open(true).search([owner]);
  assert.equal((await stored("clock")).expiresAt, null);
  const then = await present();
  for (const [key, seconds] of lifetimes) {
    const renewedAt = (await stored(key)).expiresAt - 1000 * seconds;
    assert.ok(before <= renewedAt && renewedAt <= then, key);
  }
});

test("a renewal keeps a deadline in the year 9999", async () => {
  const [name, expiresAt] = [{ owner: newOwner(), namespace: ["{owner}"], key: "k" }, new Date("9999-12-31")];
  await lethe.put({ ...name, value: {}, expiresAt });
  assert.ok(await open(true).get([name.owner], "k"));
  assert.ok((await lethe.get(name)).memory.expiresAt >= expiresAt);
});

test("a renewal restarts a policy's clock, and does not outlast it", async () => {
  const name = { owner: newOwner(), namespace: ["{owner}", "capped"], key: "k" };
  const deadline = async () => (await lethe.get(name)).memory.expiresAt;
  await lethe.put({ ...name, value: {}, keepUntilErased: true });
  await operate("policy", "set", "{owner}/capped", "--max-ttl=1h", "--version=1", "--wait");
  const capped = await deadline();
  await open(true).get([name.owner, "capped"], "k");
  const gained = (await deadline()) - capped;
  assert.ok(gained > 0 && gained < 600_000, `${gained} ms`);
  await operate("policy", "delete", "{owner}/capped", "--wait");
  assert.equal(await deadline(), null);
});

test("all completes beside writes", async () => {
  const notes = { owner: await filled(["notes"]), namespace: ["notes"] };
  const walked = [];
  await aMoment();
  for await (const { key } of lethe.all({ ...notes, pageSize: 10 })) {
    await lethe.touch({ ...notes, key: KEYS[walked.length], ttlSeconds: 60 });
    for (const each of [key, `new ${key}`]) await lethe.put({ ...notes, key: each, value: {}, ttlSeconds: 60 });
    walked.push(key);
  }
  assert.deepEqual(walked.sort(), KEYS);
});

test("all fails when its name is retired", async () => {
  const walk = lethe.all({ owner: await filled(["drafts"]), namespace: ["drafts"], pageSize: 10 });
  await walk.next();
  const patterns = ['--from={"namespace": ["drafts"]}', '--to={"namespace": ["diary"]}'];
  await operate("migrate", "start", "diary", "--version=2", ...patterns, "--wait");
  await operate("floor", "raise", "2", "--wait");
  await operate("migrate", "commit", "diary", "--wait");
  await assert.rejects(async () => {
    while (!(await walk.next()).done);
  }, NameRetiredError);
});

test("all repeats nothing that is re-keyed and rewritten", async () => {
  const owner = await filled(["jottings"]);
  const walk = lethe.all({ owner, pageSize: 5 });
  const walked = [];
  while (walked.length < 6) walked.push((await walk.next()).value.key);
  const patterns = ['--from={"namespace": ["jottings"]}', '--to={"namespace": ["journal"]}'];
  await operate("migrate", "start", "journal", "--version=2", ...patterns, "--wait");
  await operate("floor", "raise", "2", "--wait");
  await operate("migrate", "commit", "journal", "--wait");
  const puts = KEYS.map((key) => ({ put: { namespace: ["journal"], key, value: {}, ttlSeconds: 600 } }));
  await lethe.batch({ owner, operations: [...puts, ...puts] });
  for await (const { key } of walk) walked.push(key);
  assert.deepEqual(walked.sort(), KEYS);
});

test("namespaces past one page", async () => {
  const store = new LetheStore({ client: lethe, owner: "{owner}", ttl: { defaultTtl: 5 } });
  await store.batch(
    Array.from({ length: 1002 }, (_, i) => ({ namespace: ["bo", `${1000 + i}`], key: "k", value: {} })),
  );
  assert.deepEqual((await store.listNamespaces({ prefix: ["bo"], offset: 1000 })).map(String), ["bo,2000", "bo,2001"]);
});

test("an erase or a policy on the graph's namespace does not miss", async () => {
  const owners = [newOwner(), newOwner()];
  for (const owner of owners) await open().put([owner, "notes"], "k", {}, undefined, { ttl: null });
  await assert.rejects(lethe.eraseNamespace({ owner: owners[0], namespace: [owners[0], "notes"] }), /\{owner\}/);
  await operate("policy", "set", `${owners[0]}/notes`, "--max-ttl=1h", "--version=1", "--wait");
  const [capped, kept] = await Promise.all(owners.map(async (owner) => (await lethe.list({ owner })).memories[0]));
  assert.deepEqual([capped.expiresAt - capped.updatedAt, kept.expiresAt], [3_600_000, null]);
});

test("all shows what is newer than an imported head", async () => {
  const owner = await filled(["notes"]);
  const lines = [{ key: "old", value: {}, keep_until_erased: true, updated_at: "2020-01-01T00:00:00Z" }];
  const body = JSON.stringify({ owner, lines });
  await fetch(`${endpoint}/v1/memories/import`, { method: "POST", headers: { "Lethe-Protocol-Version": "2" }, body });
  const walked = [];
  for await (const { key } of lethe.all({ owner, pageSize: 10 })) walked.push(key);
  assert.deepEqual(walked.sort(), [...KEYS, "old"]);
});

for (const order of ["key", "-key"]) {
  test(`all by ${order} never goes backwards`, async () => {
    const [owner, all, seen] = [newOwner(), ["10", "20", "30", "40", "50"], []];
    const save = (key) => lethe.put({ owner, namespace: [], key, value: 1, ttlSeconds: 60 });
    for (const key of order === "key" ? all : all.reverse()) await save(key);
    for await (const { key } of lethe.all({ owner, order })) {
      if (seen.push(key) !== 4) continue;
      await save(order === "key" ? "35" : "25");
      await lethe.eraseKey({ owner, namespace: [], key: "30" }); // which outwaits the page
      await save("30");
    }
    assert.deepEqual(seen, all);
  });
}

test("all does not go on with another owner", async (t) => {
  const ofAnother = async (forward) => {
    const [status, headers, body] = await forward();
    return [status, headers, body.replace(JSON.parse(body).owner_id, "0".repeat(32))];
  };
  const faults = [];
  const walk = new Lethe({ endpoint: (await proxy(t, endpoint, faults)).url, version: 2 }).all({
    owner: await filled([]),
  });
  await walk.next();
  faults.push(...Array(9).fill(ofAnother));
  await assert.rejects(walk.next(), ConflictError);
});
