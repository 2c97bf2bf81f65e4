// Every way in which a run comes by a conversation ties it to that conversation.

import { dev, newOwner } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { RunnableLambda } from "@langchain/core/runnables";
import { interrupt } from "@langchain/langgraph";
import { StaleEpochError } from "@lanternway/lethe";
import { LetheSaver, LetheStore } from "@lanternway/lethe/langgraph";
import { chat, collect, on, say, texts } from "./chat.js";

const { endpoint } = await dev(after);
const store = new LetheStore({ client: endpoint, owner: "{owner}", ttl: { defaultTtl: 5 } });
const saver = new LetheSaver({ client: endpoint, owner: "{owner}/*", ttl: { defaultTtl: 5 } });
const graph = chat().compile({ checkpointer: saver });

const trip = (owner) => on(`${owner}/trip`);
const said = async (config, of = graph) => texts((await of.getState(config)).values);
const eraseThread = (owner, id) => store.client.eraseNamespace({ owner, namespace: ["checkpoints", `{owner}/${id}`] });

const STEPS = {
  theirs: (owner) => eraseThread(owner, "trip"),
  unread: (owner) => eraseThread(owner, "unread"),
  ours: (owner) => saver.deleteThread(`${owner}/trip`),
};

for (const order of ["guard theirs", "theirs guard", "ours guard", "guard ours", "guard unread"]) {
  test(`a handed guard knows of the delete of a thread that its run has not read: ${order}`, async () => {
    const owner = newOwner();
    const [before, later] = order.split("guard").map((part) => STEPS[part.trim()]);
    await graph.invoke(say("secret"), trip(owner));
    async function request() {
      await store.get([owner], "k");
      await before?.(owner);
      return store.guardFor(owner);
    }
    const guard = await RunnableLambda.from(request).invoke(0);
    if (later !== STEPS.ours) await later?.(owner); // while the job is queued
    const job = store.resume(guard, async () => {
      if (later === STEPS.ours) await later(owner);
      await graph.invoke(say("queued"), trip(owner));
    });
    await (order.includes("theirs") ? assert.rejects(job, StaleEpochError) : job);
    assert.equal((await said(trip(owner))).includes("queued"), !order.includes("theirs"));
  });
}

for (const giver of ["outside", "within", "handed on", "older"]) {
  for (const order of ["ours", "ours ours", "theirs ours", "ours theirs", "ours theirs ours"]) {
    test(`a worker starts over a thread only if its guard's run could: ${giver}, ${order}`, async () => {
      const owner = newOwner();
      let guard;
      async function request() {
        await said(trip(owner));
        guard = await store.guardFor(owner);
      }
      await graph.invoke(say("secret"), trip(owner));
      if (giver === "within") await chat([request]).compile({ checkpointer: saver }).invoke(say("go"), trip(owner));
      else await RunnableLambda.from(request).invoke(0);
      if (giver === "handed on") guard = await store.resume(guard, () => store.guardFor(owner));
      if (giver === "older") guard = JSON.stringify({ ...JSON.parse(guard), visits: undefined });
      const job = store.resume(guard, async () => {
        for (const who of order.split(" ")) await STEPS[who](owner);
        await graph.invoke(say("summary"), trip(owner));
      });
      const isExcused = ["outside", "handed on"].includes(giver) && !order.includes("theirs");
      await (isExcused ? job : assert.rejects(job, StaleEpochError));
      assert.equal((await said(trip(owner))).includes("summary"), isExcused);
    });
  }
}

for (const isDuring of [true, false]) {
  test(`a handed guard knows whether a delete came before its run's first read, or its start: ${isDuring}`, async () => {
    const owner = newOwner();
    const erase = [
      "erase",
      "--all",
      `--endpoint=${endpoint}`,
      `--owner=${owner}`,
      '--namespace=["checkpoints","{owner}/trip"]',
    ];
    const deleteElsewhere = () => promisify(execFile)("lethe", erase);
    await graph.invoke(say("secret"), trip(owner));
    if (!isDuring) await deleteElsewhere();
    async function request() {
      if (isDuring) await deleteElsewhere();
      return store.guardFor(owner);
    }
    const guard = await RunnableLambda.from(request).invoke(0);
    const job = store.resume(guard, () => graph.invoke(say("queued"), trip(owner)));
    await (isDuring ? assert.rejects(job, StaleEpochError) : job);
    assert.equal((await said(trip(owner))).includes("queued"), !isDuring);
  });
}

test("a run that follows a read of its state at once begins with it, as an agent's does in a bundle", async (t) => {
  const owner = newOwner();
  const [config, read] = [trip(owner), saver.getTuple.bind(saver)];
  const clearDuringNextRead = () => {
    const clearing = (given) => store.client.clearOwner({ owner }).then(() => read(given));
    t.mock.method(saver, "getTuple", clearing, { times: 1 });
  };
  clearDuringNextRead();
  await graph.getState(config);
  await assert.rejects(graph.invoke(say("secret"), config), StaleEpochError);
  clearDuringNextRead();
  await graph.getState(config);
  await sleep(5);
  assert.equal(texts(await graph.invoke(say("new"), config))[0], "new");
});

const SAVES = {
  put: (owner) => store.put([owner], "summary", {}),
  "handed guard": (owner, handed) => store.guardFor(owner).then((guard) => void handed.push(guard)),
};

for (const [way, save] of Object.entries(SAVES)) {
  test(`a graph whose thread its own run has deleted saves no memory: ${way}`, async () => {
    const [owner, handed] = [newOwner(), []];
    let reach, open;
    const [reached, gate] = [new Promise((done) => (reach = done)), new Promise((done) => (open = done))];
    async function node() {
      reach();
      await gate;
      await save(owner, handed);
    }
    async function request() {
      const turn = chat([node])
        .compile({ checkpointer: saver })
        .invoke(say("secret"), { ...trip(owner), durability: "exit" });
      await reached;
      await STEPS.ours(owner);
      open();
      await assert.rejects(turn, StaleEpochError);
      await store.put([owner], "note", {});
    }
    await RunnableLambda.from(request).invoke(0);
    for (const guard of handed)
      await assert.rejects(
        store.resume(guard, () => SAVES.put(owner)),
        StaleEpochError,
      );
    assert.equal(await store.get([owner], "summary"), null);
  });
}

for (const beginsAnew of [false, true]) {
  test(`a subgraph's old snapshot cannot be put back${beginsAnew ? " into a new conversation" : ""}`, async () => {
    const owner = newOwner();
    const outer = chat([chat([() => say(interrupt("review"))]).compile()]).compile({ checkpointer: saver });
    await outer.invoke(say("secret"), trip(owner));
    const task = (await outer.getState(trip(owner))).tasks[0].state;
    await outer.updateState(task, say("edit"));
    const { values } = await outer.getState(task);
    await store.client.clearOwner({ owner });
    if (beginsAnew) await outer.invoke(say("new"), trip(owner));
    await assert.rejects(outer.updateState(task, values), StaleEpochError);
    assert.deepEqual([texts(values), await said(task, outer)], [["secret", "edit"], []]);
  });
}

const AROUND = {
  graph: (config) => graph.invoke(say("secret"), config),
  events: (config) => collect(graph.streamEvents(say("secret"), { ...config, version: "v2" })),
  update: (config) => graph.updateState(config, say("secret")),
  chain: (config) =>
    RunnableLambda.from((input) => input)
      .pipe(graph)
      .invoke(say("secret"), config),
  "events in a chain": ({ runId, ...config }) => RunnableLambda.from(() => AROUND.events(config)).invoke(0, { runId }),
};

for (const [way, call] of Object.entries(AROUND)) {
  test(`Python deletes a run by the runId in its config: ${way}`, async () => {
    const [owner, runId] = [newOwner(), randomUUID()];
    await graph.invoke(say("kept"), { ...trip(owner), runId: randomUUID() });
    const kept = await said(trip(owner));
    await call({ ...trip(owner), runId });
    assert.ok((await said(trip(owner))).includes("secret"));
    const script = join(import.meta.dirname, "../../python/tests/for_typescript.py");
    execFileSync("python", [script, endpoint], { input: `saver.of("${owner}").delete_for_runs(["${runId}"])` });
    assert.deepEqual(await said(trip(owner)), kept);
  });
}

test("a subgraph that has yet to begin is updated by its own config", async (t) => {
  const own = await dev((stop) => t.after(stop)); // since a cluster takes one way to place threads
  const checkpointer = new LetheSaver({ client: own.endpoint, ownerFrom: "user_id", ttl: { defaultTtl: 5 } });
  const outer = chat([chat().compile()]).compile({ checkpointer, interruptBefore: ["n0"] });
  const config = { configurable: { user_id: newOwner(), thread_id: "trip" } };
  await outer.invoke(say("hi"), config);
  const nested = (await outer.getState(config, { subgraphs: true })).tasks[0].state.config;
  await outer.updateState(nested, say("edit"));
  assert.deepEqual(await said(nested, outer), ["edit"]);
});
