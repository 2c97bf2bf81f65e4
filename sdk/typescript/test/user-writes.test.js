// What a handle's writes leave as it is, and what they hold.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Lethe, OutcomeUnknownError, StaleEpochError } from "@lanternway/lethe";
import { dev, newOwner, proxy } from "./harness.js";

const { endpoint } = await dev(after);
const lethe = new Lethe(endpoint);

const thread = (owner, id = "trip", options = { ttlSeconds: 600 }) => lethe.user(owner, options).thread(id);

for (const ttlSeconds of [undefined, 5, 6000])
  test(`a pop by a handle with a ttl of ${ttlSeconds} keeps the thread's deadline`, async () => {
    const owner = newOwner();
    const deadline = async () => (await lethe.list({ owner })).memories[0].expiresAt;
    await thread(owner).append("one", "two");
    const before = await deadline();
    assert.equal(await thread(owner, "trip", { ttlSeconds }).pop(), "two");
    assert.deepEqual(await deadline(), before);
  });

test("the erase of a message that a handle never got does not stop it", async () => {
  for (const call of [(trip) => trip.messages(0), (trip) => trip.append("mine")]) {
    const owner = newOwner();
    await thread(owner).append("unseen");
    const trip = thread(owner);
    await call(trip);
    await lethe.eraseKey({ owner, namespace: trip.namespace, key: "000000000000" });
    await trip.append("still");
  }
});

test("a pop that loses its message to another takes the next", async (t) => {
  const owner = newOwner();
  await thread(owner).append("one", "two");
  const { url } = await proxy(t, endpoint, [(forward) => forward().finally(() => thread(owner).pop())]);
  assert.equal(await new Lethe(url).user(owner).thread("trip").pop(), "one");
});

for (const call of ["pop", "clear"])
  test(`a ${call} by a handle from before a clearing erases nothing of the new thread`, async () => {
    const owner = newOwner();
    const trip = thread(owner);
    await lethe.clearOwner({ owner });
    await thread(owner).append("new");
    await trip.messages();
    await assert.rejects(trip[call](), StaleEpochError);
    assert.ok(await thread(owner)[call]());
  });

for (const id of ["*", "{x}"])
  test(`the id ${id} is cleared as any other`, async () => {
    const owner = newOwner();
    await thread(owner).append("kept");
    const firstTurn = thread(owner, id);
    await firstTurn.messages();
    assert.equal((await thread(owner, id).clear()).found, false);
    await assert.rejects(firstTurn.append("late"), StaleEpochError);
    assert.deepEqual(await thread(owner).messages(), ["kept"]);
  });

for (const erased of ["health", "unread"])
  test(`an unanswered put is repeated after the erase of ${erased}`, async (t) => {
    const [owner, faults, name] = [newOwner(), [], { namespace: ["facts"], key: "health" }];
    const { url } = await proxy(t, endpoint, faults);
    const ana = new Lethe({ endpoint: url, timeoutMs: 2000 }).user(owner, { ttlSeconds: 600 });
    await ana.get(name);
    faults.push(...Array(1000).fill(async (forward) => void (await forward())));
    await assert.rejects(ana.put({ ...name, value: "diabetes" }), OutcomeUnknownError);
    faults.length = 0;
    assert.ok((await lethe.get({ owner, ...name })).memory);
    await lethe.eraseKey({ owner, ...name, key: erased });
    const repeat = ana.put({ ...name, value: "diabetes" });
    await (erased === "health" ? assert.rejects(repeat, StaleEpochError) : repeat);
  });

test("records below a thread hide none of its messages", async () => {
  const owner = newOwner();
  await thread(owner).append("a", "b", "c");
  const helper = lethe.user(owner, { ttlSeconds: 600 }).thread("helper", { under: thread(owner).namespace });
  await helper.append(...Array(20).keys());
  assert.deepEqual(await thread(owner).messages(2), ["b", "c"]);
  assert.equal(await thread(owner).pop(), "c");
});

test("a thread is read as before once its fields have other names", async () => {
  const [owner, messages] = [newOwner(), [5, "x".repeat(1_100_000), "popped"]];
  await thread(owner).append(...messages);
  await thread(owner).pop();
  for (const { namespace, key, value } of (await lethe.list({ owner })).memories)
    await lethe.put({ owner, namespace, key, value: { renamed: Object.values(value)[0] }, ttlSeconds: 600 });
  await thread(owner).append("bye");
  assert.deepEqual(await thread(owner).messages(), [...messages.slice(0, 2), "bye"]);
  assert.ok((await lethe.get({ owner, namespace: thread(owner).namespace, key: "000000000003" })).memory);
});
