// A run saves no memory after another has erased an item that it has read. Its turn is still saved.

import { dev, newOwner } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { RunnableLambda } from "@langchain/core/runnables";
import { Lethe, StaleEpochError } from "@lanternway/lethe";
import { LetheSaver, LetheStore } from "@lanternway/lethe/langgraph";
import { chat, on, say, texts } from "./chat.js";

const { endpoint } = await dev(after);
const store = new LetheStore({ client: endpoint, owner: "{owner}", ttl: { defaultTtl: 5 } });
const saver = new LetheSaver({ client: endpoint, owner: "{owner}/*", ttl: { defaultTtl: 5 } });
const other = new Lethe(endpoint);

const item = (owner, key) => ({ owner, namespace: ["{owner}"], key });
const turn = { namespace: ["turns"], key: "1" };
const content = { value: { text: "secret" }, ttlSeconds: 300 };

async function newUser() {
  const owner = newOwner();
  await other.put({ owner, ...turn, ...content });
  await other.put({ ...item(owner, "fact"), ...content, derivedFrom: [turn] });
  await other.put({ ...item(owner, "k"), ...content });
  return owner;
}

async function untilGone(owner, key = "k") {
  while ((await other.get(item(owner, key))).memory) await sleep(1);
}

const expire = (owner, key) => other.touch({ ...item(owner, key), ttlSeconds: 0.05 }).then(() => untilGone(owner, key));

const STEPS = {
  erase: (owner) => other.eraseKey(item(owner, "k")),
  source: (owner) => other.eraseKey({ owner, ...turn }),
  unread: (owner) => other.eraseKey(item(owner, "unread")),
  own: (owner) => Promise.all(["k", "fact"].map((key) => store.delete([owner], key))),
  rewrite: (owner) => other.put({ ...item(owner, "k"), ...content }),
  expire: (owner) => expire(owner, "k"),
  lapse: (owner) => expire(owner, "fact"),
  detach: (owner) => other.put({ ...item(owner, "fact"), ...content }),
  change: (owner) => other.put({ ...item(owner, "fact"), ...content, keepSources: true }),
  put: (owner) => store.put([owner], "note", {}),
};
const REFUSED = ["erase", "source", "erase rewrite", "erase own", "own erase", "unread put erase"];
REFUSED.push("detach source", "change detach source change", "lapse source", "source own", "own source");
const SAVED = ["unread", "own", "unread own unread", "rewrite unread", "expire unread", "unread put unread"];
SAVED.push("change unread");

for (const order of [...REFUSED, ...SAVED]) {
  test(`a run saves no summary of an item that another has erased: ${order}`, async () => {
    const owner = await newUser();
    async function answer() {
      assert.equal((await store.search([owner])).length, 2);
      for (const step of order.split(" ")) await STEPS[step](owner);
      const put = store.put([owner], "summary", content.value);
      await (REFUSED.includes(order) ? assert.rejects(put, StaleEpochError) : put);
      return say("Done.");
    }
    const graph = chat([answer]).compile({ checkpointer: saver });
    await graph.invoke(say("hi"), on(`${owner}/trip`));
    assert.equal(!!(await store.get([owner], "summary")), SAVED.includes(order));
    assert.deepEqual(texts((await graph.getState(on(`${owner}/trip`))).values), ["hi", "Done."]);
  });
}

for (const gone of ["detach", "lapse", "own"])
  for (const erased of ["source", "unread"])
    test(`a get shows which sources count: ${gone} ${erased}`, async () => {
      const owner = await newUser();
      async function node() {
        await store.get([owner], "fact");
        for (const step of [gone, erased]) await STEPS[step](owner);
        const put = store.put([owner], "summary", content.value);
        await (erased === "source" ? assert.rejects(put, StaleEpochError) : put);
      }
      await RunnableLambda.from(node).invoke(0);
      assert.equal(!!(await store.get([owner], "summary")), erased === "unread");
    });

test("nor does a worker that has its guard", async () => {
  const owner = await newUser();
  const guard = await RunnableLambda.from(() => store.get([owner], "k").then(() => store.guardFor(owner))).invoke(0);
  await STEPS.erase(owner);
  await assert.rejects(
    store.resume(guard, () => store.put([owner], "summary", {})),
    StaleEpochError,
  );
});

test("a delete whose reply is yet to come is the run's own", async () => {
  const owner = await newUser();
  async function tools() {
    await store.get([owner], "k");
    await other.get(item(owner, "k"), { validForMs: 500 }); // for which the delete's reply waits
    await Promise.all([store.delete([owner], "k"), untilGone(owner).then(() => store.put([owner], "summary", {}))]);
  }
  await RunnableLambda.from(tools).invoke(0);
  assert.ok(await store.get([owner], "summary"));
});
