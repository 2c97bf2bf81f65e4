import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Lethe, OutcomeUnknownError, OverloadedError, UnavailableError } from "@lanternway/lethe";
import { dev, freePorts, keys, newOwner, proxy, refuse } from "./harness.js";

const { endpoint } = await dev(after);
const lethe = new Lethe(endpoint);
const save = (client, owner, label = "a", key = "k", options = {}) =>
  client.put({ owner, namespace: [label], key, value: 1, ttlSeconds: 60 }, options);
const keysOf = async (owner, options) => keys((await lethe.list({ owner }, options)).memories);

for (const validForMs of [undefined, 750]) {
  // The reader stands still with the record parsed for exactly as long as the erase takes.
  test(`a paused reader, asking for ${validForMs ?? "the default"}`, async (t) => {
    const owner = newOwner();
    await save(lethe, owner, "secret", "secret");
    await save(lethe, owner, "kept", "kept");
    const parse = JSON.parse;
    const pause = (text) => {
      const body = parse(text);
      assert.equal(body.memories.length, 2);
      execFileSync("lethe", ["erase", "--endpoint", endpoint, "--owner", owner, "--namespace", "secret", "--all"]);
      return body;
    };
    t.mock.method(JSON, "parse", pause, { times: 1 });
    assert.deepEqual(await keysOf(owner, { validForMs }), ["kept"]);
  });
}

test("a paused loop", async () => {
  const [owner, seen] = [newOwner(), []];
  for (const [i, label] of ["kept", "secret", "kept"].entries()) await save(lethe, owner, label, `${i + 1}`);
  for await (const memory of lethe.all({ owner })) {
    if (seen.push(memory.key) === 1) await lethe.eraseNamespace({ owner, namespace: ["secret"] });
  }
  assert.deepEqual(seen, ["3", "1"]);
});

test("an erase waits out the validity", async () => {
  const owner = newOwner();
  await save(lethe, owner);
  const { validity } = await lethe.list({ owner }, { validForMs: 2000 });
  await lethe.clearOwner({ owner });
  assert.ok(validity.lapsed);
});

test("a suspend, which only the wall clock sees, ends a validity", async (t) => {
  const { validity } = await lethe.list({ owner: newOwner() }, { validForMs: 750 });
  const later = Date.now() + 750;
  t.mock.method(Date, "now", () => later);
  assert.ok(validity.lapsed);
});

test("a reply without validity is not trusted, nor is another server's 200", async (t) => {
  const { url } = await proxy(t, endpoint, [async (forward) => [200, {}, (await forward())[2]], () => [200, {}, "{}"]]);
  await assert.rejects(new Lethe(url).list({ owner: newOwner() }), /Lethe-Valid-For-Ms/);
  await assert.rejects(new Lethe(url).clearOwner({ owner: newOwner() }), OutcomeUnknownError);
});

test("another request's reply is not handed on", async (t) => {
  const name = { owner: "ana", namespace: ["a"], key: "k" };
  const read = { memory: name, memories: [name], epoch: 0 };
  const reply = () => [200, { "lethe-valid-for-ms": 750 }, JSON.stringify({ ...read, results: [read] })];
  const client = new Lethe((await proxy(t, endpoint, Array(9).fill(reply))).url);
  for (const call of [
    () => client.get({ ...name, owner: "bo" }),
    () => client.get({ ...name, key: "other" }),
    () => client.get({ ...name, namespace: [] }),
    () => client.list({ owner: "bo" }),
    () => client.search({ owner: "ana", namespace: ["b"], query: "tea" }),
    () => client.batch({ owner: "bo", operations: [{ get: { namespace: ["a"], key: "k" } }] }),
    () => client.batch({ owner: "ana", operations: [] }),
  ])
    await assert.rejects(call, /another request's reply/);
  await assert.rejects(save(client, "ana"), OutcomeUnknownError);
  await assert.rejects(client.clearOwner({ owner: "ana" }), OutcomeUnknownError);
});

test("a retry does not undo an erase", async (t) => {
  const owner = newOwner();
  const eraseAndLose = async (forward) => {
    await forward();
    await lethe.clearOwner({ owner });
  };
  const { url } = await proxy(t, endpoint, [eraseAndLose]);
  assert.equal((await save(new Lethe(url), owner)).revision, 1);
  assert.deepEqual(await keysOf(owner), []);
});

test("a batch that lapses writes once", async (t) => {
  const owner = newOwner();
  await save(lethe, owner);
  const late = async (forward) => {
    const reply = await forward();
    await lethe.clearOwner({ owner });
    return reply;
  };
  const { url } = await proxy(t, endpoint, [late]);
  const operations = [{ list: {} }, { put: { namespace: [], key: "new", value: 1, ttlSeconds: 60 } }];
  await assert.rejects(new Lethe(url).batch({ owner, operations }), (error) => {
    const [page, written] = error.results;
    assert.deepEqual([error.code, page.code, written.revision], ["outcome_unknown", "not_repeatable", 2]);
    return true;
  });
  assert.deepEqual(await keysOf(owner), []);
});

test("replies that lapse put off the timeout only once", async (t) => {
  const late = (forward) => forward().then((reply) => new Promise((resolve) => setTimeout(resolve, 800, reply)));
  const { url, seen } = await proxy(t, endpoint, Array(8).fill(late));
  const get = new Lethe({ endpoint: url, timeoutMs: 1000 }).get({ owner: newOwner(), namespace: [], key: "k" });
  await assert.rejects(get, { code: "unavailable" });
  assert.ok(seen.length <= 3, `${seen.length} attempts`);
});

test("a renewal with no time to read again is unavailable", async (t) => {
  const { url } = await proxy(t, endpoint, Array(100).fill(refuse(409, "not_repeatable")));
  const list = new Lethe({ endpoint: url, timeoutMs: 200 }).list({ owner: newOwner(), refreshTtl: true });
  await assert.rejects(list, { code: "unavailable" });
});

test("a write in doubt stays in doubt", async (t) => {
  for (const first of [() => {}, refuse(503, "outcome_unknown"), () => [502, {}, "Bad Gateway"]]) {
    const { url } = await proxy(t, endpoint, [first, refuse(403, "below_floor")]);
    await assert.rejects(save(new Lethe(url), newOwner()), OutcomeUnknownError);
  }
});

test("a write that is aborted after its send is in doubt", async (t) => {
  const controller = new AbortController();
  const { url } = await proxy(t, endpoint, [() => controller.abort()]);
  await assert.rejects(save(new Lethe(url), newOwner(), "a", "k", { signal: controller.signal }), OutcomeUnknownError);
});

test("a write that was never taken says so", async (t) => {
  const { url, seen } = await proxy(
    t,
    endpoint,
    Array(100).fill(refuse(429, "overloaded", { "lethe-direct": "true" })),
  );
  await assert.rejects(save(new Lethe({ endpoint: url, timeoutMs: 500 }), newOwner()), OverloadedError);
  assert.ok(seen.length > 1 && seen.length < 10);
  const closed = `http://127.0.0.1:${await freePorts()}`;
  await assert.rejects(save(new Lethe({ endpoint: closed, timeoutMs: 100 }), newOwner()), UnavailableError);
});

test("a silent gateway is left", async (t) => {
  const { url, seen } = await proxy(t, endpoint, [() => new Promise(() => {})]);
  const client = new Lethe({ endpoint: [url, endpoint], timeoutMs: 2000 });
  await save(client, newOwner());
  await save(client, newOwner());
  assert.equal(seen.length, 1);
});

for (const skew of [-3_600_000, 3_600_000]) {
  test(`a clock that is off by ${skew} ms does not stop writes`, async (t) => {
    const now = Date.now;
    t.mock.method(Date, "now", () => now() + skew);
    assert.equal((await save(new Lethe(endpoint), newOwner())).revision, 1);
  });
}

for (const skew of [-60_000, 120_000]) {
  test(`a proxy's clock that is off by ${skew} ms is not taken for the cluster's`, async (t) => {
    const redate = async (forward) => {
      const [status, headers, body] = await forward();
      return [status, { ...headers, date: new Date(Date.now() + skew).toUTCString() }, body];
    };
    const { url, seen } = await proxy(t, endpoint, Array(9).fill(redate));
    const [client, name] = [new Lethe(url), { owner: newOwner(), namespace: [], key: "k", value: 1, ttlSeconds: 60 }];
    await assert.rejects(client.put({ ...name, ifRevision: 7 }), { code: "revision_mismatch" });
    assert.equal((await client.put(name)).revision, 1);
    assert.ok(Date.parse(seen.at(-1).headers["lethe-not-after"]) < Date.now() + 60_000);
  });
}

test("each write applies once while a gateway and a node die", async (t) => {
  const cluster = await dev((stop) => t.after(stop));
  const client = new Lethe({ endpoint: cluster.endpoints, timeoutMs: 60_000 });
  const victims = { 30: cluster.pid("gateway"), 60: cluster.pid("node") };
  const work = async (owner) => {
    const name = { owner, namespace: [], key: "k" };
    for (let i = 1; i <= 100; i++) {
      if (owner === "0" && victims[i]) process.kill(victims[i], "SIGKILL");
      assert.equal((await client.put({ ...name, value: i, ttlSeconds: 600 })).revision, i);
      assert.equal((await client.get(name)).memory.value, i);
    }
  };
  await Promise.all([..."01234567"].map(work));
});

test("a proxy's JSON does not say that a write failed", async (t) => {
  for (const code of [502, "BadGateway"]) {
    const lose = async (forward) => (await forward(), refuse(502, code)());
    const { url } = await proxy(t, endpoint, Array(100).fill(lose));
    await assert.rejects(save(new Lethe({ endpoint: url, timeoutMs: 500 }), newOwner()), OutcomeUnknownError);
  }
});

test("a gateway that cannot serve is left", async (t) => {
  const foreign = [() => [404, {}, ""], () => [200, {}, "{}"], refuse(404, 404), refuse(404, "NoSuchRoute")];
  for (const fault of [...foreign, refuse(403, "below_floor")]) {
    const [owner, { url, seen }] = [newOwner(), await proxy(t, endpoint, Array(100).fill(fault))];
    const client = new Lethe({ endpoint: [url, endpoint] });
    await save(client, owner);
    assert.deepEqual(keys((await client.list({ owner })).memories), ["k"]);
    assert.equal(seen.length, 1);
    await assert.rejects(new Lethe({ endpoint: [url, url] }).list({ owner }));
    assert.equal(seen.length, 3, "each is asked once");
  }
});

test("a spare copy of a read renews nothing", async (t) => {
  const name = { owner: newOwner(), namespace: ["a"], key: "k" };
  await save(lethe, name.owner);
  const read = { get: { namespace: ["a"], key: "k", refreshTtl: true } };
  for (const renew of [
    (client) => client.get({ ...name, refreshTtl: true }),
    async (client) => (await client.batch({ owner: name.owner, operations: [read] }))[0],
  ]) {
    let heldUp;
    const { url } = await proxy(t, endpoint, [(forward) => void (heldUp = forward)]);
    const shown = (await renew(new Lethe(url))).memory.expiresAt;
    await lethe.clearOwner({ owner: newOwner() }); // so that some milliseconds pass
    assert.equal((await heldUp())[0], 200);
    assert.deepEqual((await lethe.get(name)).memory.expiresAt, shown);
  }
});

test("a read renews what has come into its page since a lost reply", async (t) => {
  const owner = newOwner();
  const written = await save(lethe, owner, "a", "old");
  await save(lethe, owner, "a", "new");
  const lose = async (forward) => {
    await forward();
    await lethe.eraseKey({ owner, namespace: ["a"], key: "new" });
  };
  const { url } = await proxy(t, endpoint, [lose]);
  const [memory] = (await new Lethe(url).list({ owner, limit: 1, refreshTtl: true })).memories;
  assert.ok(memory.key === "old" && memory.expiresAt > written.expiresAt);
});

test("a clock that is put right lets no write apply late", async (t) => {
  const { url, seen } = await proxy(t, endpoint);
  const [client, now] = [new Lethe(url), Date.now];
  const behind = t.mock.method(Date, "now", () => now() - 300_000);
  await save(client, newOwner());
  behind.mock.restore();
  await save(client, newOwner());
  assert.ok(Date.parse(seen.at(-1).headers["lethe-not-after"]) < Date.now() + 16_000);
});

test("an abort's reason says nothing of a write in doubt", async (t) => {
  const refusal = await lethe.touch({ owner: newOwner(), namespace: [], key: "k", ttlSeconds: 1 }).catch((e) => e);
  for (const reason of [refusal, Object.assign(new OutcomeUnknownError("another's"), { results: [] })]) {
    const controller = new AbortController();
    const { url } = await proxy(t, endpoint, [(forward) => forward().then(() => controller.abort(reason))]);
    const error = await save(new Lethe(url), newOwner(), "a", "k", { signal: controller.signal }).catch((e) => e);
    assert.ok(error instanceof OutcomeUnknownError && error.cause === reason && !error.results);
  }
});

test("a wrong path says nothing of a write in doubt", async (t) => {
  const lose = (forward) => forward().then(() => {});
  const through = async (faults) => new Lethe({ endpoint: [(await proxy(t, endpoint, faults)).url, endpoint + "/v1"] });
  assert.equal((await save(await through([lose]), newOwner())).revision, 1);
  await assert.rejects(save(await through([lose, refuse(409, "below_floor")]), newOwner()), OutcomeUnknownError);
});

test("neither a proxy's 408 nor a key's rate ends a call, and the rate sends none to another gateway", async (t) => {
  await save(new Lethe((await proxy(t, endpoint, [() => [408, {}, ""]])).url), newOwner());
  const atRate = () => [429, {}, JSON.stringify({ error: { code: "overloaded", message: "no", scope: "rate" } })];
  const [first, second] = [await proxy(t, endpoint, [atRate]), await proxy(t, endpoint)];
  await save(new Lethe({ endpoint: [first.url, second.url] }), newOwner());
  assert.equal(second.seen.length, 0);
});

test("a write that a proxy repeats is not said to have failed", async (t) => {
  for (const [status, code] of Object.entries({
    429: "overloaded",
    503: "unavailable",
    403: "below_floor",
    401: "unauthenticated",
  })) {
    const refusal = refuse(Number(status), code);
    const { url } = await proxy(t, endpoint, [(forward) => forward().then(refusal), ...Array(100).fill(refusal)]);
    await assert.rejects(save(new Lethe({ endpoint: url, timeoutMs: 300 }), newOwner()), OutcomeUnknownError);
  }
});

test("a write asks whether it has reached the gateway directly", async (t) => {
  const { url, seen } = await proxy(t, endpoint);
  await save(new Lethe(url), newOwner());
  assert.equal(seen.at(-1).headers.connection, "keep-alive, lethe-direct");
});

test("a last attempt gets only the time that is left", async (t) => {
  const { url, seen } = await proxy(t, endpoint, [() => sleep(1210)]);
  await new Lethe({ endpoint: url, timeoutMs: 2000 })
    .list({ owner: newOwner() })
    .catch((error) => assert.ok(error instanceof UnavailableError));
  for (const { headers } of seen.slice(1, 2)) assert.ok(Number(headers["lethe-timeout-ms"]) <= 800);
});

test("only a write that allows it is unhurried, and stays so when repeated", async (t) => {
  const { url, seen } = await proxy(t, endpoint, [() => undefined]);
  const [lethe, put] = [new Lethe(url), { owner: newOwner(), namespace: [], key: "k", value: 1, ttlSeconds: 60 }];
  await lethe.put(put, { unhurried: true });
  await lethe.put(put);
  assert.deepEqual(
    seen.map(({ headers }) => headers["lethe-unhurried"]),
    ["1", "1", undefined],
  );
});
