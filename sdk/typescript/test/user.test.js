// The guarded handle and its threads.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ExpiryRequiredError, InvalidRequestError, Lethe, StaleEpochError, TooLargeError } from "@lanternway/lethe";
import { dev, newOwner, proxy } from "./harness.js";

const { endpoint } = await dev(after);
const lethe = new Lethe(endpoint);

const LARGE = "né😀".repeat(400_000) + "😀".repeat(200_000);
const health = { namespace: ["facts"], key: "health" };
const unread = { namespace: ["facts"], key: "unread" };
const note = { namespace: ["notes"], key: "1", value: "has diabetes" };
const refused = (save) => assert.rejects(save, StaleEpochError);
const range = (from, to) => Array.from({ length: to - from }, (_, i) => from + i);

/** Gives a new owner, and a function that makes a new handle at each call. */
function newUser(client = lethe) {
  const owner = newOwner();
  return { owner, user: (ttlSeconds = 600) => client.user(owner, { ttlSeconds }) };
}

async function everything(owner) {
  const values = [];
  for await (const { value } of lethe.all({ owner })) values.push(value);
  return JSON.stringify(values);
}

test("a thread keeps its messages in order", async () => {
  const { user } = newUser();
  const trip = user().thread("trip");
  assert.deepEqual([await trip.messages(), await trip.pop()], [[], undefined]);
  await trip.append("a", { b: [1] });
  await user().thread("trip").append(null);
  await trip.append(4);
  assert.deepEqual(await trip.messages(), ["a", { b: [1] }, null, 4]);
  assert.deepEqual([await trip.messages(2), await trip.messages(0), await trip.pop()], [[null, 4], [], 4]);
  await trip.clear();
  await trip.append("anew");
  assert.deepEqual(await user().thread("trip").messages(), ["anew"]);
});

test("a thread of many pages and large messages", async () => {
  const { owner, user } = newUser();
  const trip = user().thread("trip");
  for (const first of [0, 800, 1600]) await trip.append(...range(first, first + 800));
  await trip.append(LARGE);
  await trip.append("!" + LARGE);
  assert.deepEqual(await trip.messages(), [...range(0, 2400), LARGE, "!" + LARGE]);
  assert.deepEqual(await trip.messages(3), [2399, LARGE, "!" + LARGE]);
  await trip.pop();
  await lethe.eraseKey({ owner, ...unread });
  assert.equal(await trip.pop(), LARGE);
  assert.doesNotMatch(await everything(owner), /né/);
  await assert.rejects(trip.append(...range(0, 1000)), TooLargeError);
});

test("threads are listed by their last write, and exported", async () => {
  const { owner, user } = newUser();
  const ana = user();
  for (const id of ["a", "b", "c", "gone", "a"]) await ana.thread(id).append(`to ${id}`);
  await ana.thread("apart", { under: ["elsewhere"] }).append(1);
  await lethe.eraseNamespace({ owner, namespace: ana.thread("gone").namespace });
  const ids = async (options) => (await ana.threads(options)).map(({ id }) => id);
  assert.deepEqual(await ids(), ["a", "c", "b"]);
  assert.deepEqual(await ids({ limit: 1, offset: 1 }), ["c"]);
  assert.deepEqual(await ids({ under: ["elsewhere"] }), ["apart"]);
  const exported = [];
  for await (const { messages } of ana.export()) exported.push(messages);
  assert.deepEqual(exported, [["to a", "to a"], ["to c"], ["to b"]]);
});

test("Python and TypeScript open each other's threads", async () => {
  const { owner, user } = newUser();
  const messages = [{ role: "user", content: "olá" }, null, LARGE];
  await user()
    .thread("trip")
    .append(...messages, "popped");
  const program = `
import sys, lethe
ana = lethe.Lethe(sys.argv[1]).user(sys.argv[2], ttl=600)
trip = ana.thread(ana.threads()[0].id)
assert trip.pop() == "popped"
ana.thread("copy").append(*trip.messages())
trip.append(2**64)`;
  execFileSync("python", ["-c", program, endpoint, owner]); // from the PATH, with the package
  const exported = [];
  for await (const { id, messages } of user().export()) exported.push([id, messages]);
  assert.deepEqual(exported, [
    ["trip", [...messages, 2n ** 64n]],
    ["copy", messages],
  ]);
});

test("a thread expires as a whole, and its handle goes on", async () => {
  const { owner, user } = newUser();
  await user().thread("trip").append("old");
  const trip = user(0.5).thread("trip");
  await trip.append("new");
  await sleep(700);
  assert.deepEqual([await user().threads(), await user().thread("trip").messages()], [[], []]);
  await lethe.eraseKey({ owner, ...unread });
  await trip.append("later");
});

test("bad arguments are refused", async () => {
  const { owner, user } = newUser();
  await assert.rejects(lethe.user(owner).thread("trip").append(1), ExpiryRequiredError);
  for (const call of [
    () => lethe.user(owner, { ttlSeconds: 1, keepUntilErased: true }),
    () => user().thread(""),
    () => user().thread("trip", { under: "threads" }),
    () => user().thread("trip").messages(-1),
    () => user().threads({ offset: 0.5 }),
    () => user().thread("trip").append(undefined),
  ])
    await assert.rejects(async () => call(), InvalidRequestError);
});

test("a put has the handle's lifetime unless it gives its own", async () => {
  const ana = newUser().user();
  assert.notEqual((await ana.put(note)).expiresAt, null);
  assert.equal((await ana.put({ ...note, keepUntilErased: true })).expiresAt, null);
});

test("the guard begins when the handle is made", async () => {
  const { owner, user } = newUser();
  const [blind, reading] = [user(), user()];
  await lethe.clearOwner({ owner });
  await reading.thread("trip").messages();
  await refused(blind.put(note));
  await refused(reading.thread("trip").append("I have diabetes"));
  await user().thread("trip").append("Hello");
});

const source = { namespace: ["turns"], key: "1" };
for (const [scope, erase] of Object.entries({
  key: (owner) => lethe.eraseKey({ owner, ...health }),
  namespace: (owner) => lethe.eraseNamespace({ owner, namespace: ["facts"] }),
  source: (owner) => lethe.eraseKey({ owner, ...source }),
  owner: (owner) => lethe.clearOwner({ owner }),
})) {
  test(`nothing is saved once what was read is erased by its ${scope}`, async () => {
    for (const read of [{ get: health }, { list: { namespace: ["facts"] } }, { search: { query: "diabetes" } }]) {
      const { owner, user } = newUser();
      await user().put({ ...source, value: "said" });
      await user().put({ ...health, value: "diabetes", derivedFrom: scope === "source" ? [source] : [] });
      const ana = user();
      await ana.batch([read]);
      await erase(owner);
      await user().put({ ...health, value: "fine" });
      await ana.get(health); // which renews nothing
      await refused(ana.put(note));
      await refused(ana.thread("trip").append("You have diabetes"));
      assert.doesNotMatch(await everything(owner), /diabetes/);
    }
  });
}

test("other changes stop no save", async () => {
  const { owner, user } = newUser();
  await user().put({ ...health, value: 1 });
  const ana = user();
  const trip = ana.thread("trip");
  await trip.append((await ana.get(health)).memory.value);
  await user().put({ ...health, value: 2 });
  await lethe.eraseKey({ owner, ...unread });
  await user().thread("trip").append("between");
  await trip.append("still");
  assert.deepEqual(await trip.messages(), [1, "between", "still"]);
});

for (const erase of ["pop", "clear"]) {
  test(`another's ${erase} stops a handle that has read the thread`, async () => {
    const { user } = newUser();
    await user().thread("trip").append("secret");
    const trip = user().thread("trip");
    await trip.messages();
    await user().thread("trip")[erase]();
    await user().thread("trip").append("new");
    for (const write of [trip.append("about the secret"), trip.pop(), trip.clear()].map(refused)) await write;
    assert.deepEqual(await user().thread("trip").messages(), ["new"]);
  });
}

test("a compaction does not undo another's clear", async () => {
  const { owner, user } = newUser();
  await user().thread("trip").append("secret");
  const trip = user().thread("trip");
  const history = await trip.messages();
  await trip.clear();
  await lethe.eraseKey({ owner, ...unread });
  await trip.append(...history);
  await trip.clear();
  await user().thread("trip").clear();
  await refused(trip.append(...history));
});

test("the erase of a source counts after the handle has erased a memory and saved it afresh", async () => {
  const { owner, user } = newUser();
  await user().put({ ...source, value: "said" });
  await user().put({ ...health, value: "diabetes", derivedFrom: [source] });
  const ana = user();
  await ana.get(health);
  await ana.eraseKey(health);
  await ana.put({ ...health, value: "afresh" });
  await lethe.eraseKey({ owner, ...source });
  await refused(ana.put(note));
});

test("a source that came after the read counts", async () => {
  for (const [savedAnew, erasesToo] of [0, 1, 2, 3].map((bits) => [bits & 1, bits & 2])) {
    const { owner, user } = newUser();
    await user().put({ ...source, value: "said" });
    await user().put({ ...health, value: "diabetes" });
    const ana = user();
    await ana.get(health);
    await user().put({ ...health, value: "diabetes", derivedFrom: [source] });
    await lethe.eraseKey({ owner, ...source });
    if (savedAnew) await user().put({ ...health, value: "fine" });
    if (erasesToo) await ana.eraseKey(health);
    await refused(ana.put({ ...health, value: "diabetes" }));
  }
});

test("the list and the export follow a lifetime that a touch has changed", async () => {
  const { owner, user } = newUser();
  const [kept, ended] = [user(1.5).thread("kept"), user().thread("ended")];
  await kept.append("kept");
  await ended.append("ended");
  await lethe.touch({ owner, namespace: kept.namespace, key: "-head", ttlSeconds: 600 });
  await lethe.touch({ owner, namespace: ended.namespace, key: "-head", ttlSeconds: 0.5 });
  await sleep(1600);
  assert.deepEqual(
    (await user().threads()).map(({ id }) => id),
    ["kept"],
  );
  assert.deepEqual((await user().export().next()).value?.messages, ["kept"]);
});

test("an erase stops a handle once too many of its messages have expired to ask about", async () => {
  const { owner, user } = newUser();
  const trip = user().thread("trip");
  await trip.append(...Array(201).keys());
  await lethe.touch({ owner, namespace: trip.namespace, key: "-head", ttlSeconds: 0.01 });
  await sleep(100);
  await lethe.eraseKey({ owner, namespace: ["facts"], key: "unread" });
  await refused(trip.append("late"));
});

test("the clear of an empty thread stops its first turn", async () => {
  const { user } = newUser();
  const trip = user().thread("trip");
  await trip.messages();
  await user().thread("trip").clear();
  await refused(trip.append("secret"));
});

test("a handle goes on after it clears a thread in which it has read a derived memory", async () => {
  const ana = newUser().user();
  const trip = ana.thread("trip");
  await ana.put({ ...source, value: "said" });
  await ana.put({ namespace: trip.namespace, key: "title", value: "Trip", derivedFrom: [source] });
  await ana.list();
  await trip.clear();
  await trip.append("anew");
});

test("a changed copy keeps its sources", async () => {
  const { owner, user } = newUser();
  await user().put({ ...source, value: "said" });
  await user().put({ ...health, value: "diabetes", derivedFrom: [source] });
  const ana = user();
  await ana.put({ ...health, value: (await ana.search({ query: "diabetes" })).memories[0].value + ", type 2" });
  await lethe.eraseKey({ owner, ...source });
  assert.doesNotMatch(await everything(owner), /diabetes/);
  await refused(ana.put(note));
});

test("a save is refused just if another has erased what the handle held", async () => {
  let state = 7;
  const pick = (choices) => choices[(state = (state * 48271) % 0x7fffffff) % choices.length];
  const play = async (steps) => {
    const { user } = newUser();
    const [stored, handles] = [new Set(), new Map()];
    for (const [which, key, verb] of steps) {
      const mine = handles.get(which) ?? { ana: user(), held: new Set(), missed: false };
      const name = { namespace: [key[0]], key };
      handles.set(which, mine);
      if (verb === "get") {
        assert.equal(!!(await mine.ana.get(name)).memory, stored.has(key));
        if (stored.has(key)) mine.held.add(key);
      } else if (verb === "erase") {
        await mine.ana.eraseKey(name);
        stored.delete(key);
        for (const theirs of handles.values()) theirs.missed ||= theirs !== mine && theirs.held.has(key);
      } else if (mine.missed) {
        await refused(mine.ana.put({ ...name, value: 1 }));
        handles.delete(which);
      } else {
        await mine.ana.put({ ...name, value: 1 });
        for (const set of [stored, mine.held]) set.add(key);
      }
    }
  };
  const verbs = ["get", "get", "put", "put", "put", "erase"];
  const step = () => [pick([0, 1, 2]), pick(["ax", "ay", "az", "bx", "by"]), pick(verbs)];
  await Promise.all(range(0, 12).map(() => play(range(0, 80).map(step))));
});

test("writers at once lose and repeat nothing", async () => {
  const { user } = newUser();
  const shared = user().thread("trip");
  const write = async (writer) => {
    const trip = writer < 3 ? shared : user().thread("trip");
    for (const n of range(0, 15)) await trip.append([writer, n]);
  };
  await Promise.all(range(0, 6).map(write));
  const messages = await shared.messages();
  for (const writer of range(0, 6))
    assert.deepEqual(
      messages.filter(([each]) => each === writer).map(([, n]) => n),
      range(0, 15),
    );
});

test("a long read shows nothing that was erased between its pages", async (t) => {
  const { owner, user } = newUser();
  const trip = user().thread("trip");
  await trip.append(...range(0, 900));
  await trip.append(...range(900, 1100), "secret");
  const eraseBeforeTheSecondPage = async (forward) => {
    if (seen.at(-1).body.includes('"cursor"')) await trip.pop();
    else faults.push(eraseBeforeTheSecondPage);
    return forward();
  };
  const faults = [eraseBeforeTheSecondPage];
  const { url, seen } = await proxy(t, endpoint, faults);
  assert.deepEqual(await new Lethe(url).user(owner).thread("trip").messages(), range(0, 1100));
});
