import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Lethe, StaleEpochError } from "@lanternway/lethe";
import { dev, keys, newOwner, proxy, refuse } from "./harness.js";

const { endpoint } = await dev(after);
const lethe = new Lethe(endpoint);

const TRIP = ["threads", "trip"];
const LARGE = { text: '"\\é😀'.repeat(300_000) };
const FACT = { namespace: ["facts"], key: "home", value: "Lisbon", ttlSeconds: 60 };

const open = (owner, client = lethe, options) =>
  client.thread({ owner, threadId: "trip", ttlSeconds: 600, ...options });
const stored = async (owner, namespace) => keys((await lethe.list({ owner, namespace, order: "key" })).memories);
const pass = (forward) => forward();
const following = (action) => (forward) => action().then(() => forward());
const lose = (forward) => forward().then(() => {});
const range = (from, to) => Array.from({ length: to - from }, (_, i) => from + i);

/** Gives a handle whose next requests meet the faults that the test adds, and another on the same thread. */
async function behindProxy(t, options) {
  const [owner, faults] = [newOwner(), []];
  const client = new Lethe({ endpoint: (await proxy(t, endpoint, faults)).url, ...options });
  return { owner, faults, thread: await open(owner, client), rival: await open(owner) };
}

test("it acts as a list through any handle", async () => {
  const [owner, model, values] = [newOwner(), [], [1, null, "é\ud800", { text: 2 }, { pieces: 1 }, [1.5], ""]];
  const handles = [await open(owner), await open(owner), await open(owner)];
  for (const step of range(0, 40)) {
    const messages = values.slice(step % 7, (step % 7) + (step % 4));
    if (step % 5 === 0) assert.deepEqual(await handles[step % 3].pop(), model.pop());
    else await handles[step % 3].append(...messages).then(() => model.push(...messages));
    const limit = [undefined, 0, 1, 3, 5000, Infinity][step % 6];
    assert.deepEqual(await handles[step % 2].messages(limit), model.toReversed().slice(0, limit).reverse());
  }
});

test("an erase ends a handle for good, even of an empty thread", async () => {
  for (const said of [[], ["hello"]]) {
    for (const erase of [(owner) => lethe.eraseOwner({ owner }), async (owner) => (await open(owner)).clear()]) {
      const owner = newOwner();
      const thread = await open(owner);
      await thread.append(...said);
      await erase(owner);
      for (const since of [[], ["anew"]]) {
        await (await open(owner)).append(...since);
        for (const write of ["clear", "pop", "append", "put"])
          await assert.rejects(thread[write](FACT), StaleEpochError);
        assert.deepEqual([await thread.messages(), await stored(owner, ["facts"])], [since, []]);
      }
    }
  }
});

test("its own clear, its expiry and other erases fail no handle", async () => {
  const owner = newOwner();
  const thread = await open(owner);
  await thread.append("forgotten");
  await thread.clear();
  assert.deepEqual(await stored(owner), []);
  await thread.append("old");
  await (await open(owner, lethe, { ttlSeconds: 0.05 })).append("last");
  for (let left; (left = await thread.messages()).length > 0;) assert.deepEqual(left, ["old", "last"]);
  await thread.append("a", "b", "c");
  await (await open(owner, lethe, { threadId: "tri" })).clear();
  for (const key of ["000000000001", "-head"]) await lethe.eraseKey({ owner, namespace: TRIP, key });
  await thread.put(FACT);
  await thread.put({ ...FACT, namespace: TRIP, key: "1st summary" });
  await thread.append("d");
  assert.deepEqual([await thread.messages(), await stored(owner, ["facts"])], [["a", "c", "d"], ["home"]]);
  assert.equal(await thread.pop(), "d");
});

test("a clear erases while puts are refused, and hides no other erase", async (t) => {
  for (const other of ["none", "thread", "owner"]) {
    const { owner, faults, thread, rival } = await behindProxy(t);
    if (other === "thread") await rival.clear();
    await rival.append("secret");
    if (other === "owner")
      faults.push(
        pass,
        following(() => lethe.eraseOwner({ owner })),
      );
    else faults.push(refuse(403, "forbidden"));
    await thread.clear();
    assert.deepEqual(await stored(owner), []);
    await (other === "none" ? thread.append("x") : assert.rejects(thread.append("x"), StaleEpochError));
  }
});

test("large messages come and go whole", async () => {
  const owner = newOwner();
  const thread = await open(owner);
  for (const n of range(0, 3)) await thread.append(LARGE, n);
  assert.deepEqual(await thread.messages(4), [LARGE, 1, LARGE, 2]);
  assert.deepEqual([await thread.pop(), await thread.pop()], [2, LARGE]);
  assert.deepEqual((await lethe.list({ owner, order: "key", start: "000000000004" })).memories, []);
  await lethe.eraseKey({ owner, namespace: TRIP, key: "000000000000.001" });
  assert.deepEqual(await thread.messages(), [0, LARGE, 1]);
});

test("bad input is refused, and saves nothing", async () => {
  const owner = newOwner();
  const thread = await open(owner);
  await assert.rejects(thread.append("a", "x".repeat(8 << 20)), /TooLargeError.*limit is 8388608/);
  await assert.rejects(thread.append(...range(0, 1000)), /TooLargeError.*append fewer/);
  for (const bad of [undefined, 1n, () => {}])
    await assert.rejects(thread.append("a", bad), /InvalidRequestError.*JSON/);
  for (const bad of [-1, 1.5, NaN, "1", null]) await assert.rejects(thread.messages(bad), /InvalidRequestError.*limit/);
  await assert.rejects(open(owner, lethe, { threadId: "" }), /InvalidRequestError.*threadId/);
  await assert.rejects(open(owner, lethe, { keepUntilErased: true }), /InvalidRequestError.*only one/);
  await assert.rejects(open(owner, lethe, { ttl: 5 }), /InvalidRequestError.*no option ttl/);
  await assert.rejects(open(owner, lethe, { ttlSeconds: undefined }), /ExpiryRequiredError/);
  assert.deepEqual(await stored(owner), []);
});

test("a read of many pages shows nothing that was erased meanwhile", async (t) => {
  const { faults, thread, rival } = await behindProxy(t);
  await rival.append(...range(0, 600));
  await rival.append(...range(600, 1200));
  assert.deepEqual(await thread.messages(), range(0, 1200));
  faults.push(
    pass,
    following(() => rival.pop()),
  );
  assert.deepEqual(await thread.messages(), range(0, 1199));
  faults.push(
    pass,
    following(() => rival.clear()),
  );
  assert.deepEqual(await thread.messages(), []);
});

test("a lost reply repeats nothing, and a pop that is overtaken takes the new last", async (t) => {
  const { faults, thread, rival } = await behindProxy(t);
  faults.push(
    lose,
    following(() => rival.append("c")),
  );
  await thread.append("a", "b");
  faults.push(pass, lose);
  assert.equal(await thread.pop(), "c");
  faults.push(
    pass,
    following(() => rival.append("d")),
  );
  assert.deepEqual([await thread.pop(), await thread.messages()], ["d", ["a", "b"]]);
});

test("a writer that always loses gives up", async (t) => {
  const { faults, thread, rival } = await behindProxy(t, { timeoutMs: 1000 });
  const overtake = following(() => (faults.push(overtake), rival.append("first")));
  faults.push(overtake);
  await assert.rejects(thread.append("x"), /ConflictError.*changed nothing/);
  assert.ok(!(await rival.messages()).includes("x"));
});

test("calls on one handle keep their order, and take their messages as they were", async () => {
  const [thread, message] = [await open(newOwner()), {}];
  const append = (n) => thread.append(Object.assign(message, { n }));
  await Promise.all([append(-1), thread.clear(), ...range(0, 20).map(append), thread.pop()]);
  assert.deepEqual(
    await thread.messages(),
    range(0, 19).map((n) => ({ n })),
  );
});

test("rivals lose and repeat nothing while a node and a gateway die", async (t) => {
  const [cluster, owner, sent, popped] = [await dev((end) => t.after(end)), newOwner(), [], []];
  const client = new Lethe({ endpoint: cluster.endpoints, timeoutMs: 60_000 });
  const write = async (name) => {
    const thread = await open(owner, client);
    for (const turn of range(0, 10)) {
      const pair = [`${name} ${turn} a`, `${name} ${turn} b`];
      if (sent.push(...pair) === 40) for (const role of ["node", "gateway"]) process.kill(cluster.pid(role), "SIGKILL");
      await thread.append(...pair);
      if (turn % 5 === 3) popped.push(await thread.pop());
    }
  };
  await Promise.all(range(0, 6).map(write));
  const left = await (await open(owner, client)).messages();
  assert.deepEqual([...left, ...popped].sort(), sent.sort());
  assert.deepEqual(
    left.toSorted((a, b) => a[0] - b[0]),
    left.toSorted(),
  );
  assert.ok(left.every((each, at) => each.endsWith("a") || left[at - 1] === each.replace("b", "a")));
});
