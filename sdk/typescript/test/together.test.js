// Reads that begin together share a request, and nothing else.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { Lethe } from "@lanternway/lethe";
import { dev, devOfRelease7, keys, newOwner, proxy } from "./harness.js";

const { endpoint } = await dev(after);
const long = { validForMs: 750 };

async function behindProxy(t, faults, { gateway = endpoint, timeoutMs } = {}) {
  const owner = newOwner();
  const operations = [..."ab"].map((key) => ({ put: { namespace: [], key, value: key, ttlSeconds: 60 } }));
  await new Lethe(gateway).batch({ owner, operations });
  const { url, seen } = await proxy(t, gateway, faults);
  const lethe = new Lethe({ endpoint: url, timeoutMs });
  const get = (key, options) => lethe.get({ owner, namespace: [], key }, { ...long, ...options });
  const told = (key, options) =>
    get(key, options).then(
      ({ memory }) => memory?.value ?? null,
      (error) => error.name,
    );
  const sizes = () => seen.map(({ body }) => JSON.parse(body).operations?.length ?? 1);
  return { owner, lethe, get, told, both: () => Promise.all([told("a"), told("b")]), sizes };
}

test("each gets its own result from one request, also of a gateway of release 7", async (t) => {
  for (const gateway of [endpoint, (await devOfRelease7((stop) => t.after(stop))).endpoint]) {
    const { owner, lethe, told, sizes } = await behindProxy(t, [], { gateway });
    const later = Promise.resolve("b").then(told);
    const [a, page, none, b] = await Promise.all([told("a"), lethe.list({ owner }, long), told("none"), later]);
    assert.deepEqual([a, keys(page.memories), none, b, sizes()], ["a", ["b", "a"], null, "b", [4]]);
  }
});

for (const [what, call] of Object.entries({
  "another owner's read": (lethe, owner) => lethe.list({ owner: owner + "2" }, long),
  "another validity": (lethe, owner) => lethe.list({ owner }, { validForMs: 700 }),
  "a renewal": (lethe, owner) => lethe.list({ owner, refreshTtl: true }, long),
  "a filtered list": (lethe, owner) => lethe.list({ owner, filter: { a: 1 } }, long),
  "a large list": (lethe, owner) => lethe.list({ owner, limit: 199 }, long),
  "a list with an offset": (lethe, owner) => lethe.list({ owner, offset: 1 }, long),
  "a search": (lethe, owner) => lethe.search({ owner, query: "a" }, long),
  "a write": (lethe, owner) => lethe.put({ owner, namespace: [], key: "c", value: 1, ttlSeconds: 60 }),
})) {
  test(`${what} goes alone`, async (t) => {
    const { owner, lethe, both, sizes } = await behindProxy(t);
    await Promise.all([both(), call(lethe, owner)]);
    assert.deepEqual(sizes().sort(), [1, 2]);
  });
}

test("a bad read fails alone, and in its own words", async (t) => {
  const { get, told } = await behindProxy(t);
  const alone = await get("").catch(String);
  assert.match(alone, /^InvalidRequestError/);
  assert.deepEqual(await Promise.all([told("a"), get("").catch(String)]), ["a", alone]);
});

test("lists that outgrow one reply are as long as alone", async () => {
  const [lethe, owner, value] = [new Lethe(endpoint), newOwner(), "x".repeat(100_000)];
  const put = (_, i) => ({ put: { namespace: [], key: String(i), value, ttlSeconds: 60 } });
  await lethe.batch({ owner, operations: Array.from({ length: 21 }, put) });
  const count = async () => (await lethe.list({ owner }, long)).memories.length;
  assert.deepEqual(await Promise.all([count(), count(), count(), count()]), [20, 20, 20, 20]);
});

test("none is handed the result of another", async (t) => {
  const reordered = async (forward) => {
    const results = JSON.parse((await forward())[2]).results.reverse();
    return [200, { "lethe-valid-for-ms": 750 }, JSON.stringify({ results })];
  };
  const { both } = await behindProxy(t, [reordered]);
  assert.deepEqual(await both(), ["UnavailableError", "UnavailableError"]);
});

test("each tries again by itself", async (t) => {
  for (const reply of [undefined, [502, {}, ""], [429, {}, ""], [200, {}, '{"results":[{}]}'], [200, {}, "no"]]) {
    const { both, sizes } = await behindProxy(t, [() => reply]);
    assert.deepEqual([...(await both()), ...sizes()], ["a", "b", 2, 1, 1]);
  }
});

test("a shared reply lapses", async (t) => {
  const late = (forward) => forward().finally(() => new Lethe(endpoint).eraseKey({ owner, namespace: [], key: "b" }));
  const { owner, both } = await behindProxy(t, [late]);
  assert.deepEqual(await both(), ["a", null]);
});

test("each times out", async (t) => {
  const { both } = await behindProxy(
    t,
    Array(9).fill(() => new Promise(() => {})),
    { timeoutMs: 200 },
  );
  assert.deepEqual(await both(), ["UnavailableError", "UnavailableError"]);
});

test("an aborted read leaves at once, and takes no other with it", async (t) => {
  const controller = new AbortController();
  const abortFirst = async (forward) => (controller.abort(), await aborted, forward());
  const { told, sizes } = await behindProxy(t, [abortFirst]);
  const aborted = told("a", { signal: controller.signal });
  assert.deepEqual([await told("b"), await aborted, sizes()], ["b", "AbortError", [2]]);
});

test("each is checked after the work of those before it", async (t) => {
  const { owner, get } = await behindProxy(t);
  const erasing = get("a").then(() => execFileSync("lethe", ["erase", "--endpoint", endpoint, "-o", owner, "--all"]));
  assert.equal((await get("b")).memory, null);
  await erasing;
});
