// The checkpointer, under real graphs.

import { allowSavers, dev, newOwner, proxy, refuse } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { createRequire } from "node:module";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { AIMessage, HumanMessage, RemoveMessage, ToolMessage } from "@langchain/core/messages";
import { RunnableLambda } from "@langchain/core/runnables";
import {
  Annotation,
  Command,
  MemorySaver,
  START,
  Send,
  StateGraph,
  emptyCheckpoint,
  entrypoint,
  interrupt,
  task,
} from "@langchain/langgraph";
import { ExpiryRequiredError, Lethe, StaleEpochError, TooLargeError } from "@lanternway/lethe";
import { LetheSaver, LetheStore, threadId } from "@lanternway/lethe/langgraph";
import { answer, chat, collect, on, say, STATES, texts } from "./chat.js";

const { endpoint, endpoints } = await dev(after);
allowSavers(endpoint, "{owner}/*", "function");
const saverOn = (client, options) => new LetheSaver({ client, owner: "{owner}/*", ttl: { defaultTtl: 5 }, ...options });
const [saver, other] = [saverOn(endpoint), new Lethe(endpoints[1])];

const DURABILITIES = ["sync", "async", "exit"];
const pass = (forward) => forward();

/** Gives a gateway's URL that does something just before the first request with a put. */
async function beforeFirstPut(t, action) {
  const meet = async (forward) => {
    if (!seen.at(-1).body.includes('"put"')) faults.push(meet);
    else await action();
    return forward();
  };
  const faults = [meet];
  const { url, seen } = await proxy(t, endpoint, faults);
  return url;
}

function newTrip(options) {
  const owner = newOwner();
  return { owner, trip: { ...on(`${owner}/trip`), ...options } };
}

const stored = (owner) => collect(other.all({ owner }));
const storedBytes = async (owner) => JSON.stringify((await stored(owner)).map(({ value }) => value)).length;

function save(saver, config, channel_values) {
  const channel_versions = Object.fromEntries(Object.keys(channel_values).map((name) => [name, 1]));
  return saver.put(config, { ...emptyCheckpoint(), channel_values, channel_versions }, {}, channel_versions);
}

async function history(graph, config) {
  const states = await collect(graph.getStateHistory(config));
  return states.map(({ values, next, metadata, tasks }) => [
    texts(values),
    next,
    metadata.step,
    tasks.flatMap(({ interrupts }) => interrupts.map(({ value }) => value)),
  ]);
}

const goesAsInMemory = async (story) => assert.deepEqual(await story(saver), await story(new MemorySaver()));

for (const durability of DURABILITIES) {
  for (const [kind, state] of Object.entries(STATES)) {
    test(`a conversation with forks goes as in memory: ${kind}, ${durability}`, () =>
      goesAsInMemory(async (checkpointer) => {
        const [graph, { trip }] = [chat([answer], state).compile({ checkpointer }), newTrip({ durability })];
        for (let turn = 0; turn < 10; turn++) await graph.invoke(say(`turn ${turn}`), trip);
        const states = await collect(graph.getStateHistory(trip));
        const middle = states[3].config;
        await graph.invoke(null, { ...(await graph.updateState(middle, say("edited"), "n0")), durability });
        await graph.updateState(states.at(-1).config, null, "__copy__");
        await graph.updateState(middle, null, "__copy__");
        const { messages } = await graph.invoke(say("forked"), { ...middle, durability });
        await graph.invoke({ messages: [new RemoveMessage({ id: messages[1].id })] }, trip);
        return history(graph, trip);
      }));

    test(`interrupts in a subgraph go as in memory: ${kind}, ${durability}`, () =>
      goesAsInMemory(async (checkpointer) => {
        const inner = chat([answer, () => say(interrupt("where?") + interrupt("when?"))], state).compile();
        const [graph, { trip }] = [chat([inner, answer], state).compile({ checkpointer }), newTrip({ durability })];
        await graph.invoke(say("book it"), trip);
        const { tasks } = await graph.getState(trip, { subgraphs: true });
        const second = await graph.invoke(new Command({ resume: "Lisbon, " }), trip);
        assert.equal(second.__interrupt__[0].value, "when?");
        assert.ok(texts(await graph.invoke(new Command({ resume: "Friday" }), trip)).includes("Lisbon, Friday"));
        const again = await graph.invoke(null, { ...tasks[0].state.config, durability });
        return [texts(tasks[0].state.values), texts(again), await history(graph, trip)];
      }));
  }

  for (const nested of [false, true]) {
    test(`a run saves nothing after an erase: ${durability}${nested ? ", in a subgraph" : ""}`, async () => {
      const story = async (scope, earlierTurns) => {
        const { owner, trip } = newTrip({ durability });
        const store = new LetheStore({ client: other, owner: "{owner}", ttl: { defaultTtl: 5 } });
        let refusal;
        const think = async (state) => {
          if (texts(state).at(-1) === "secret") {
            await (scope === "owner" ? other.clearOwner({ owner }) : saverOn(other).deleteThread(`${owner}/trip`));
            refusal = await store.put([owner], "fact", { text: "secret" }).catch((error) => error);
          }
          return answer(state);
        };
        const nodes = nested ? [chat([think, answer]).compile(), chat().compile()] : [think, answer];
        const graph = chat(nodes).compile({ checkpointer: saver });
        if (earlierTurns) await graph.invoke(say("earlier"), trip);
        await assert.rejects(graph.invoke(say("secret"), trip), StaleEpochError);
        assert.ok(refusal instanceof StaleEpochError);
        assert.deepEqual(await stored(owner), []);
        assert.equal(texts(await graph.invoke(say("anew"), trip))[0], "anew");
      };
      await Promise.all(["owner", "thread"].flatMap((scope) => [story(scope, 0), story(scope, 1)]));
    });
  }

  test(`a run saves nothing once its thread has expired: ${durability}`, async () => {
    const { owner, trip } = newTrip({ durability });
    const expire = async (state) => {
      const [{ namespace, key }] = await stored(owner);
      do await other.touch({ owner, namespace, key, ttlSeconds: 0.001 }).catch(() => {});
      while ((await sleep(10), (await stored(owner)).length > 0)); // a save on its way may prolong it
      return answer(state);
    };
    await chat().compile({ checkpointer: saver }).invoke(say("earlier"), trip);
    const graph = chat([expire, chat().compile()]).compile({ checkpointer: saver });
    await assert.rejects(graph.invoke(say("hi"), trip), StaleEpochError);
    assert.deepEqual(await stored(owner), []);
  });

  test(`the writes of a finished task outlive the failure of another: ${durability}`, async () => {
    const [calls, { trip }] = [{ steady: 0, flaky: 0 }, newTrip({ durability })];
    const flaky = async () => {
      await sleep(20);
      if (++calls.flaky === 1) throw new RangeError();
    };
    const builder = chat([(state) => (calls.steady++, answer(state))]).addNode("flaky", flaky);
    const graph = builder.addEdge(START, "flaky").compile({ checkpointer: saver });
    await assert.rejects(graph.invoke(say("hi"), trip), RangeError);
    assert.equal((await graph.invoke(null, trip)).messages.length, 2);
    assert.deepEqual(calls, { steady: 1, flaky: 2 });
  });

  test(`a save that fails fails its run with that cause: ${durability}`, async (t) => {
    for (const route of [() => "n0", () => sleep(30, "n0")]) {
      const { url } = await proxy(t, endpoint, [pass, pass, refuse(413, "too_large")]);
      const builder = chat().addConditionalEdges(START, route);
      const graph = builder.compile({ checkpointer: saverOn(url) });
      await assert.rejects(graph.invoke(say("hi"), newTrip({ durability }).trip), TooLargeError);
    }
  });

  test(`an erased thread cannot be resumed or put back: ${durability}`, async () => {
    const { owner, trip } = newTrip({ durability });
    const graph = chat([chat().compile(), () => say(interrupt("sure?"))]).compile({ checkpointer: saver });
    const { __interrupt__ } = await graph.invoke(say("book it"), trip);
    const [state, saved] = [await graph.getState(trip), await saver.getTuple(trip)];
    await other.clearOwner({ owner });
    for (const revive of [
      () => graph.invoke(new Command({ resume: "yes" }), trip),
      () => graph.withConfig(trip).invoke(new Command({ resume: { [__interrupt__[0].id]: "yes" } })),
      () => collect(graph.streamEvents(new Command({ resume: "yes" }), { ...trip, version: "v2" })),
      () => RunnableLambda.from(() => graph.invoke(new Command({ resume: "yes" }))).invoke({}, trip),
      () => graph.invoke(state.values, { ...state.config, durability }),
      () => graph.withConfig(state.config).invoke(state.values, { durability }),
      () => graph.updateState(state.config, state.values, "n0"),
      () => saver.put(saved.config, { ...saved.checkpoint, id: "2" }, saved.metadata, {}),
      () => saver.putWrites(saved.config, [["messages", "book it"]], "task"),
    ]) {
      await assert.rejects(revive, StaleEpochError, String(revive));
      assert.deepEqual(await stored(owner), [], String(revive));
    }
  });
}

test("an update that an erase overtakes saves nothing, even if it has no parent", async (t) => {
  for (const isCopy of [false, true]) {
    const { owner, trip } = newTrip({ durability: "exit" });
    if (isCopy) await chat().compile({ checkpointer: saver }).invoke(say("secret"), trip);
    const url = await beforeFirstPut(t, () =>
      other.eraseNamespace({ owner, namespace: ["checkpoints", "{owner}/trip"] }),
    );
    const graph = chat().compile({ checkpointer: saverOn(url) });
    const update = isCopy ? graph.updateState(trip, null, "__copy__") : graph.updateState(trip, say("secret"), "n0");
    await assert.rejects(update, StaleEpochError);
    assert.deepEqual(await stored(owner), []);
  }
});

test("the CommonJS build is guarded too", async () => {
  const require = createRequire(import.meta.url);
  const [built, { owner, trip }] = [require("@langchain/langgraph"), newTrip()];
  const graph = new built.StateGraph(built.MessagesAnnotation)
    .addNode("n", () => ({}))
    .addEdge(START, "n")
    .addConditionalEdges("n", () => other.clearOwner({ owner }).then(() => built.END))
    .compile({ checkpointer: saver });
  assert.equal(require("@lanternway/lethe/langgraph").LetheSaver, LetheSaver);
  await assert.rejects(graph.updateState(trip, { messages: ["secret"] }, "n"), StaleEpochError);
  await assert.rejects(graph.invoke(new built.Command({ resume: "yes" }), trip), StaleEpochError);
  assert.deepEqual(await stored(owner), []);
});

test("other deletes, and reads of what is not there, fail no run", async () => {
  const { owner, trip } = newTrip({ durability: "sync" });
  const tidy = async (state, { configurable }) => {
    interrupt("sure?");
    await Promise.all([saver.deleteThread(`${owner}/trip2`), saver.deleteThread(`${owner}/tri`)]);
    await other.eraseKey({ owner, namespace: ["notes"], key: "1" });
    const missing = { configurable: { ...configurable, checkpoint_ns: "", checkpoint_id: "none" } };
    assert.equal(await saver.getTuple(missing), undefined);
    return answer(state);
  };
  const graph = chat([tidy, chat().compile()]).compile({ checkpointer: saver });
  await graph.invoke(say("hi"), trip);
  assert.equal((await graph.invoke(new Command({ resume: true }), trip)).messages.length, 3);
});

test("the functional API keeps the results of tasks across an interrupt", async () => {
  let calls = 0;
  const double = task("double", (n) => (calls++, 2 * n));
  const flow = entrypoint({ name: "flow", checkpointer: saver }, async (n) => (await double(n)) + interrupt("add?"));
  const { trip } = newTrip();
  await flow.invoke(20, trip);
  assert.deepEqual([await flow.invoke(new Command({ resume: 2 }), trip), calls], [42, 1]);
});

// On a busy machine, these two can hold up the event loop for longer than a call waits by default.
const patientSaver = saverOn(new Lethe({ endpoint, timeoutMs: 120_000 }));

test("a step may have more tasks than a batch has room for", async () => {
  const { trip } = newTrip();
  const graph = new StateGraph(Annotation.Root({ sum: Annotation({ reducer: (a, b) => a + b, default: () => 0 }) }))
    .addNode("add", (n) => ({ sum: n || interrupt("how much?") }))
    .addConditionalEdges(START, () => Array.from({ length: 1100 }, (_, n) => new Send("add", n)))
    .compile({ checkpointer: patientSaver });
  await graph.invoke({}, trip);
  assert.deepEqual((await graph.getState(trip)).values, { sum: (1099 * 1100) / 2 });
});

test("and so may more subgraphs save at once", async () => {
  const { thread_id } = newTrip().trip.configurable;
  const saveTwice = async (_, n) =>
    save(patientSaver, await save(patientSaver, { configurable: { thread_id, checkpoint_ns: `${n}` } }, {}), { n });
  const configs = await RunnableLambda.from(() => Promise.all(Array.from({ length: 600 }, saveTwice))).invoke({});
  assert.deepEqual((await saver.get(configs[599])).channel_values, { n: 599 });
});

test("a node begins only once its input is saved, and each of a turn's five calls is one commit", async (t) => {
  const [{ url, seen }, { trip }] = [await proxy(t, endpoint), newTrip({ durability: "sync" })];
  const look = async () => say((await collect(saver.list(trip))).map(({ metadata }) => metadata.step).join());
  const graph = chat([look]).compile({ checkpointer: saverOn(url) });
  assert.deepEqual(texts(await graph.invoke(say("hi"), trip)), ["hi", "0,-1"]);
  assert.equal(seen.filter(({ body }) => body.includes('"put"')).length, 5);
});

test("a thread has one lifetime, which a read renews if asked to", async () => {
  const { owner, trip } = newTrip();
  const deadlines = async () => [...new Set((await stored(owner)).map(({ expiresAt }) => expiresAt?.getTime()))];
  const talk = (checkpointer) => chat().compile({ checkpointer }).invoke(say("hi"), trip);
  await talk(saverOn(other, { ttl: { defaultTtl: Infinity } }));
  assert.deepEqual(await deadlines(), [undefined]);
  await talk(saver);
  const [deadline] = await deadlines();
  await saver.getTuple(trip);
  assert.deepEqual(await deadlines(), [deadline]);
  await sleep(5);
  await saverOn(other, { ttl: { defaultTtl: 5, refreshOnRead: true } }).getTuple(trip);
  assert.deepEqual(
    (await deadlines()).map((each) => each > deadline),
    [true],
  );
});

test("any list comes back, and costs what is new in it", async () => {
  const [{ owner, trip }, saved] = [newTrip(), []];
  for (let [step, items, config] = [0, [], trip]; step < 100; step++) {
    items = [...items, new Uint8Array(randomBytes(3000))];
    if (step % 7 === 0) items.splice((step * 31) % items.length, 0, ...items.splice((step * 17) % items.length, 1));
    if (step > 70) items = items.slice(-10);
    saved.push([(config = await save(saver, config, { items })), items]);
  }
  for (const [config, items] of saved) assert.deepEqual((await saver.get(config)).channel_values, { items });
  assert.ok((await storedBytes(owner)) < 100 * 3000 * 3.5);
});

test("odd values and names come back", async () => {
  const values = { "": [], constructor: [undefined, "\ud800\ufeff😀\0"], "a/b": new Set([1]), n: [1, "2"] };
  const config = await save(
    saver,
    { configurable: { thread_id: threadId(`${newOwner()}/x`, "*/é"), checkpoint_ns: "a:1|*" } },
    values,
  );
  assert.deepEqual((await saver.get(config)).channel_values, values);
});

test("each message of a list comes back as the serializer alone would give it", async () => {
  const extras = [1, '{"lc":1}', new Set([1]), undefined, { lc: 1, type: "secret" }, new HumanMessage("in"), [{}], 2];
  const messages = extras.flatMap((extra) => [
    new HumanMessage({ content: "hi", additional_kwargs: { extra } }),
    new HumanMessage({ contentBlocks: [{ type: "text", text: "hi", extra }] }),
    new AIMessage({ content: "", tool_calls: [{ id: "1", name: "book", args: { extra } }], usage_metadata: {} }),
    new ToolMessage({ content: "done", tool_call_id: "1", artifact: extra }),
  ]);
  const { channel_values } = await saver.get(await save(saver, newTrip().trip, { messages }));
  assert.deepEqual(channel_values.messages, await saver.serde.loadsTyped(...(await saver.serde.dumpsTyped(messages))));
});

test("a message that is changed in place is saved anew", async () => {
  const redact = (state) => {
    state.messages[0].content = "[redacted]";
    state.messages[1].additional_kwargs.seen = new Set([1]);
    return answer(state);
  };
  const see = (state) => (state.messages[1].additional_kwargs.seen.add(2), answer(state));
  await goesAsInMemory(async (checkpointer) => {
    const [graph, { trip }] = [chat([answer, redact, see]).compile({ checkpointer }), newTrip({ durability: "sync" })];
    await graph.invoke(say("my card is 1234"), trip);
    return (await graph.getState(trip)).values.messages.map((each) => [each.content, each.additional_kwargs]);
  });
});

test("an unchanged channel is saved once", async () => {
  const [{ owner, trip }, file] = [newTrip(), randomBytes(100_000).toString("hex")];
  const state = Annotation.Root({ file: Annotation(), count: Annotation({ reducer: (a, b) => a + b }) });
  const graph = chat([() => ({ count: 1 })], state).compile({ checkpointer: saver });
  await graph.invoke({ file }, trip);
  const before = await storedBytes(owner);
  assert.deepEqual(await graph.invoke({ count: 1 }, trip), { file, count: 3 });
  assert.ok((await storedBytes(owner)) - before < 10_000);
});

test("a large state shows whole or not at all", async (t) => {
  const [{ owner, trip }, file] = [newTrip(), new Uint8Array(randomBytes(9 << 20))];
  const first = await save(saver, trip, { file: "small" });
  let midway;
  const eraseFirst = async (forward) => {
    midway = (await saver.getTuple(trip)).config;
    await other.clearOwner({ owner });
    return forward();
  };
  const { url } = await proxy(t, endpoint, [pass, eraseFirst]);
  await assert.rejects(save(saverOn(url), trip, { file }), StaleEpochError);
  assert.deepEqual([midway, await stored(owner)], [first, []]);
  await saver.putWrites(await save(saver, trip, { file }), [["file", file.slice(0, 2 << 20)]], "task");
  const { checkpoint, pendingWrites } = await saver.getTuple(trip);
  assert.deepEqual([checkpoint.channel_values, pendingWrites], [{ file }, [["task", "file", file.slice(0, 2 << 20)]]]);
});

test("a read that an erase overtakes finds nothing", async (t) => {
  for (const replyIsOnItsWay of [false, true]) {
    const { owner, trip } = newTrip();
    await save(saver, trip, { text: "x".repeat(1000) });
    const overtake = async (forward) => {
      const reply = replyIsOnItsWay && (await forward());
      await other.clearOwner({ owner });
      return reply || forward();
    };
    assert.equal(await saverOn((await proxy(t, endpoint, [overtake])).url).getTuple(trip), undefined);
  }
});

test("nor does one that an erase overtakes while it deserializes", async () => {
  const { owner, trip } = newTrip();
  await save(saver, trip, { text: "secret" });
  const loadsTyped = (...typed) => other.clearOwner({ owner }).then(() => saver.serde.loadsTyped(...typed));
  assert.equal(await saverOn(endpoint, { serde: { loadsTyped } }).getTuple(trip), undefined);
});

test("a listing ends at an erase, and a DeltaChannel is not rebuilt from what is left", async () => {
  const { owner, trip } = newTrip();
  const config = await save(saver, await save(saver, trip, { n: 1 }), { n: 2 });
  const listing = saver.list(trip);
  assert.deepEqual((await listing.next()).value.checkpoint.channel_values, { n: 2 });
  await other.clearOwner({ owner });
  assert.deepEqual(await collect(listing), []);
  await assert.rejects(saver.getDeltaChannelHistory({ config, channels: ["messages"] }), StaleEpochError);
});

test("a thread that has lost a part says so", async () => {
  const { owner, trip } = newTrip();
  await save(saver, trip, { text: "x".repeat(1000) });
  await other.eraseNamespace({ owner, namespace: ["checkpoints", "{owner}/trip", "values"], part: true });
  await assert.rejects(saver.getTuple(trip), /NotFoundError.*only a part of its thread/);
});

test("runs lose nothing, and bring nothing back, while a node and a gateway die", async (t) => {
  const cluster = await dev((end) => t.after(end));
  const client = new Lethe({ endpoint: cluster.endpoints, timeoutMs: 60_000 });
  let turns = 0;
  const talk = async (_, user) => {
    const [{ owner, trip }, said] = [newTrip({ durability: DURABILITIES[user % 3] }), []];
    const think = async (state) => {
      if (++turns === 30) for (const role of ["node", "gateway"]) process.kill(cluster.pid(role), "SIGKILL");
      if (texts(state).at(-1) === "forget") await client.clearOwner({ owner });
      return answer(state);
    };
    const graph = chat([chat([think]).compile()]).compile({ checkpointer: saverOn(client) });
    for (let turn = 0; turn < 6; turn++) {
      if (turn === user % 6) {
        await assert.rejects(graph.invoke(say("forget"), trip), StaleEpochError);
        assert.deepEqual((await client.list({ owner })).memories, []);
        said.length = 0;
      }
      said.push(`turn ${turn}`, ...texts(answer({ messages: [...said, ""] })));
      assert.deepEqual(texts(await graph.invoke(say(`turn ${turn}`), trip)), said);
    }
    assert.deepEqual(texts((await graph.getState(trip)).values), said);
  };
  await Promise.all(Array.from({ length: 12 }, talk));
});

test("a renamed owner keeps threads, and an erase by the new name ends a run under the old", async () => {
  const [id, client] = [newOwner(), new Lethe({ endpoint, version: 4 })];
  const think = async (state) => {
    if (texts(state).at(-1) === "forget") await client.clearOwner({ owner: `new-${id}` });
  };
  const graph = chat([think]).compile({ checkpointer: saverOn(client) });
  await graph.invoke(say("a"), on(`old-${id}/trip`));
  const names = ['--from={"owner":"old-{id}"}', '--to={"owner":"new-{id}"}'];
  await promisify(execFile)("lethe", [
    "migrate",
    "start",
    "owners",
    "--version=4",
    ...names,
    "--wait",
    `--endpoint=${endpoint}`,
  ]);
  assert.deepEqual(texts(await graph.invoke(say("b"), on(`new-${id}/trip`))), ["a", "b"]);
  await assert.rejects(graph.invoke(say("forget"), on(`old-${id}/trip`)), StaleEpochError);
  assert.deepEqual((await client.list({ owner: `new-${id}` })).memories, []);
});

test("bad calls are refused", async () => {
  await Promise.all([save(saver, newTrip().trip, {}), save(saver, newTrip().trip, {})]);
  await assert.rejects(saver.getTuple(on("no-owner")), /InvalidRequestError.*has no owner/);
  await assert.rejects(chat().compile({ checkpointer: saver }).invoke(say("hi"), { configurable: {} }), /thread_id/);
  await assert.rejects(collect(saver.list({})), /scanOwners allows 0/);
  await assert.rejects(collect(saverOn(other, { scanOwners: 1 }).list({})), /scanOwners allows 1/);
  await assert.rejects(save(saver, on("acme/ana/trip"), {}), /more labels/);
  assert.throws(() => saverOn(other, { ownerFrom: "user_id" }), /either owner/);
  assert.throws(() => saverOn(other, { ttl: undefined }), ExpiryRequiredError);
  assert.throws(() => saverOn(other, { schema: "public" }), /the option schema/);
});

for (const how of ["closing", "clearing", "thread"]) {
  test(`what was erased is in neither the store nor the next prompt: ${how}`, async () => {
    const story = async (moment, durability) => {
      const { owner, trip } = newTrip({ durability });
      const ways = {
        closing: () => other.eraseOwner({ owner }),
        clearing: () => other.clearOwner({ owner }),
        thread: () => other.eraseNamespace({ owner, namespace: ["checkpoints", "{owner}/trip"] }),
      };
      let [isDue, prompt] = [false, ""];
      const at = async (now) => void (isDue && now === moment && (await ways[how]()));
      const model = async (state) => {
        prompt = texts(state).join();
        await at("during");
        return { messages: [new AIMessage(prompt.includes("diabetes") ? "You have diabetes" : "I do not know")] };
      };
      const graph = chat([() => at("before"), model, () => at("after")]).compile({ checkpointer: saver });
      await graph.invoke(say("I have diabetes"), trip);
      isDue = true;
      const turn = graph.invoke(say("Is diabetes bad?"), trip);
      await (moment === "between" ? turn : assert.rejects(turn, /StaleEpochError|OwnerClosedError/));
      await at("between");
      isDue = false;
      assert.deepEqual(await stored(owner), []);
      await other.reopenOwner({ owner });
      await graph.invoke(say("How am I?"), trip);
      assert.deepEqual(
        [prompt, texts((await graph.getState(trip)).values)],
        ["How am I?", ["How am I?", "I do not know"]],
      );
    };
    const moments = ["before", "during", "after", "between"];
    await Promise.all(moments.flatMap((moment) => DURABILITIES.map((durability) => story(moment, durability))));
  });
}

test("a delete counts from the run's start, and one just before it does not count", async () => {
  const [graph, { owner, trip }] = [chat().compile({ checkpointer: saver }), newTrip()];
  const remove = () => other.eraseNamespace({ owner, namespace: ["checkpoints", "{owner}/trip"] });
  await assert.rejects(
    RunnableLambda.from(() => remove().then(() => graph.invoke(say("secret"), trip))).invoke({}),
    StaleEpochError,
  );
  assert.deepEqual(await stored(owner), []);
  await remove();
  assert.equal(texts(await graph.invoke(say("anew"), trip)).length, 2);
});

test("a run may delete a thread from outside it and start over, unless another has deleted it too", async () => {
  for (const byAnother of [undefined, "before", "after"]) {
    const [graph, { owner, trip }] = [chat().compile({ checkpointer: saver }), newTrip()];
    const at = (now) =>
      now === byAnother && other.eraseNamespace({ owner, namespace: ["checkpoints", "{owner}/trip"] });
    const compact = RunnableLambda.from(async () => {
      await graph.invoke(say("long"), trip);
      await at("before");
      await saver.deleteThread(`${owner}/trip`);
      await at("after");
      return texts(await graph.invoke(say("summary"), trip))[0];
    }).invoke({});
    if (byAnother) await assert.rejects(compact, StaleEpochError);
    else assert.equal(await compact, "summary");
  }
});

test("a run may delete a thread several times at once, and those hide no delete of another's", async (t) => {
  for (const byAnother of [false, true]) {
    const client = new Lethe(endpoint);
    const [saver, erase] = [saverOn(client), client.eraseNamespace.bind(client)];
    const [graph, { owner, trip }] = [chat().compile({ checkpointer: saver }), newTrip()];
    let deletes, first, overlaps;
    // If the erases overlap, the first to apply is the last to be answered.
    t.mock.method(client, "eraseNamespace", async (request) => {
      if (first) return ((overlaps = true), first.then(() => erase(request)));
      const erased = await (first = erase(request));
      if (overlaps) await Promise.allSettled(deletes.slice(1));
      return erased;
    });
    const compact = RunnableLambda.from(async () => {
      await graph.invoke(say("long"), trip);
      if (byAnother) await other.eraseNamespace({ owner, namespace: ["checkpoints", "{owner}/trip"] });
      deletes = Array.from({ length: 8 }, () => saver.deleteThread(`${owner}/trip`));
      await Promise.all(deletes);
      return texts(await graph.invoke(say("summary"), trip))[0];
    }).invoke({});
    if (byAnother) await assert.rejects(compact, StaleEpochError);
    else assert.equal(await compact, "summary");
  }
});

test("a run may delete a thread through another client, unless somebody else has deleted it", async () => {
  const second = saverOn(endpoints[1]);
  for (const deleters of [[second], [saver, second, saver, second]]) {
    for (const byAnother of [false, true]) {
      const [graph, { owner, trip }] = [chat().compile({ checkpointer: saver }), newTrip()];
      const compact = RunnableLambda.from(async () => {
        await graph.invoke(say("long"), trip);
        if (byAnother) await other.eraseNamespace({ owner, namespace: ["checkpoints", "{owner}/trip"] });
        await Promise.all(deleters.map((each) => each.deleteThread(`${owner}/trip`)));
        return texts(await graph.invoke(say("summary"), trip))[0];
      }).invoke({});
      if (byAnother) await assert.rejects(compact, StaleEpochError);
      else assert.equal(await compact, "summary");
    }
  }
});

test("a graph that had begun ends at its run's own delete, also before its first save", async () => {
  for (const isInside of [false, true]) {
    const { owner, trip } = newTrip({ durability: "exit" });
    let begun, deleted;
    const [hasBegun, isDeleted] = [new Promise((done) => (begun = done)), new Promise((done) => (deleted = done))];
    const remove = () => saver.deleteThread(`${owner}/trip`);
    const graph = chat([() => (isInside ? remove() : (begun(), isDeleted))]).compile({ checkpointer: saver });
    const both = () =>
      Promise.all([graph.invoke(say("secret"), trip), isInside || hasBegun.then(remove).then(deleted)]);
    await assert.rejects(RunnableLambda.from(both).invoke({}), StaleEpochError);
    assert.deepEqual(await stored(owner), []);
  }
});

for (const durability of DURABILITIES) {
  test(`a graph in a chain that streams saves nothing in a thread that has gone: ${durability}`, async () => {
    const { owner, trip } = newTrip({ durability });
    const remove = () => saver.deleteThread(`${owner}/trip`);
    const graph = chat([remove, answer]).compile({ checkpointer: saver });
    const chain = RunnableLambda.from((input) => input).pipe(graph);
    for (const input of [say("secret"), new Command({ resume: "secret" })]) {
      await assert.rejects(chain.stream(input, trip).then(collect), StaleEpochError);
      assert.deepEqual(await stored(owner), []);
    }
  });
}

test("nor does a graph whose saver comes in its config", async () => {
  const { owner, trip } = newTrip({ durability: "exit" });
  trip.configurable.__pregel_checkpointer = saver;
  const graph = chat([() => saver.deleteThread(`${owner}/trip`)]).compile();
  await assert.rejects(graph.invoke(say("secret"), trip), StaleEpochError);
  assert.deepEqual(await stored(owner), []);
});

test("no input of a batch puts back a thread that another input has deleted", async () => {
  const [graph, { owner, trip }] = [chat().compile({ checkpointer: saver }), newTrip()];
  await graph.invoke(say("secret"), trip);
  let read;
  const isRead = new Promise((done) => (read = done));
  const remove = () => isRead.then(() => saver.deleteThread(`${owner}/trip`));
  const recall = () => graph.getState(trip).finally(read);
  const chain = RunnableLambda.from(async (step) => (await step())?.values).pipe(async (values) => {
    if (values) await graph.invoke(values, trip);
  });
  await assert.rejects(chain.batch([remove, recall]), StaleEpochError);
  assert.deepEqual(await stored(owner), []);
});

test("a state with its subgraphs is never given in part", async () => {
  const { owner, trip } = newTrip();
  const builder = chat([chat([answer, () => interrupt("sure?")]).compile()]);
  await builder.compile({ checkpointer: saver }).invoke(say("secret"), trip);
  const overtaken = saverOn(endpoint);
  overtaken.getTuple = async (config) => {
    if (config.configurable.checkpoint_ns) await other.clearOwner({ owner });
    return saver.getTuple(config);
  };
  await assert.rejects(
    builder.compile({ checkpointer: overtaken }).getState(trip, { subgraphs: true }),
    StaleEpochError,
  );
});

test("a server whose clock is behind waits, or refuses the turn", async () => {
  const graph = chat().compile({ checkpointer: saver });
  const aheadBy = async (ms) => {
    const { trip } = newTrip();
    const ticks = ((BigInt(Date.now() + ms) + 12_219_292_800_000n) * 10_000n).toString(16);
    const id = `${ticks.slice(0, 8)}-${ticks.slice(8, 12)}-6${ticks.slice(12)}-8000-000000000000`;
    await saver.put(trip, { ...emptyCheckpoint(), id }, { step: 0 }, {});
    await graph.invoke(say("kept"), trip);
    return texts((await graph.getState(trip)).values)[0];
  };
  assert.equal(await aheadBy(500), "kept");
  await assert.rejects(aheadBy(60_000), /ConflictError.*clock/);
});

test("a thread opens after a re-key has renamed its fields", async () => {
  const [{ owner, trip }, text] = [newTrip(), "x".repeat(1000)];
  await saver.putWrites(await save(saver, trip, { text }), [["text", "next"]], "task");
  for (const { namespace, key, value } of await stored(owner)) {
    const renamed = Object.entries(value).map(([name, part]) => [name.startsWith("lethe:") ? name : `${name}2`, part]);
    await other.put({ owner, namespace, key, value: Object.fromEntries(renamed), ttlSeconds: 60 });
  }
  const { checkpoint, pendingWrites } = await saver.getTuple(trip);
  assert.deepEqual([checkpoint.channel_values, pendingWrites], [{ text }, [["task", "text", "next"]]]);
});

const byConfig = saverOn(endpoint, { owner: undefined, ownerFrom: "user_id" });
const asUser = (user_id, thread_id = "main") => ({ configurable: { thread_id, user_id } });

for (const [kind, state] of Object.entries(STATES)) {
  test(`each config that a graph gives leads back to its user: ${kind}`, async () => {
    const inner = chat([answer, () => say(interrupt("where?"))], state).compile();
    const [graph, config] = [chat([inner], state).compile({ checkpointer: byConfig }), asUser(newOwner(), newOwner())];
    const textsAt = async (config) => texts((await graph.getState(config)).values);
    await graph.invoke(say("book it"), config);
    const deep = (await graph.getState(config, { subgraphs: true })).tasks[0].state;
    assert.equal(texts(deep.values)[0], "book it");
    for (const { tasks } of [await graph.getState(config), (await collect(graph.getStateHistory(config)))[0]])
      assert.deepEqual(await textsAt(tasks[0].state), texts(deep.values));
    assert.equal(texts(await graph.invoke(new Command({ resume: "Lisbon" }), config)).at(-1), "Lisbon");
    const edited = await graph.updateState((await graph.getState(config)).config, say("edited"), "n0");
    assert.equal((await textsAt(await graph.updateState(edited, null, "__copy__"))).at(-1), "edited");
    await other.clearOwner({ owner: config.configurable.user_id });
    assert.deepEqual(await textsAt(config), []);
  });

  test(`an export has the user's words: ${kind}`, async () => {
    const [graph, owner] = [chat([answer], state).compile({ checkpointer: byConfig }), newOwner()];
    let said;
    for (let turn = 0; turn < 10; turn++) said = (await graph.invoke(say(`turn ${turn}`), asUser(owner))).messages;
    const tool_calls = [{ id: "c", name: "book", args: { to: "Lisbon" } }];
    const more = [
      new AIMessage({ content: "", id: "1", tool_calls }),
      new ToolMessage({ content: "done", id: "2", tool_call_id: "c" }),
    ];
    await graph.updateState(asUser(owner), { messages: [new RemoveMessage({ id: said[1].id }), ...more] }, "n0");
    const [{ id, messages }, ...others] = await collect(byConfig.of(owner).export());
    assert.deepEqual([id, others], ["main", []]);
    assert.deepEqual(
      messages.map(({ content }) => content),
      texts((await graph.getState(asUser(owner))).values),
    );
    assert.equal(messages.filter(({ role }) => role === "user").length, 10);
    assert.deepEqual(messages.slice(-2), [
      { role: "assistant", content: "", id: "1", tool_calls },
      { role: "tool", content: "done", id: "2", tool_call_id: "c" },
    ]);
  });
}

test("one id is a thread of each user, and no call reaches beyond its user", async () => {
  const [graph, ana, ben] = [chat().compile({ checkpointer: byConfig }), newOwner(), 42];
  await graph.invoke(say("Ana's"), asUser(ana));
  assert.equal(texts(await graph.invoke(say("Ben's"), asUser(ben))).length, 2);
  await byConfig.of(ana).deleteThread("main");
  assert.deepEqual(await collect(byConfig.of(ana).list({})), []);
  assert.equal((await collect(byConfig.list({ configurable: { user_id: ben } }))).length, 3);
  assert.equal((await byConfig.of(ben).threads()).length, 1);
  for (const config of [on("main"), asUser(""), asUser({ id: 1 })])
    await assert.rejects(byConfig.getTuple(config), /"user_id"/);
  await assert.rejects(byConfig.deleteThread("main"), /saver\.of/);
  await assert.rejects(byConfig.threads(), /saver\.of/);
  await assert.rejects(byConfig.of(ana).getTuple(asUser(ben)), /only the threads/);
  await assert.rejects(saver.of(ana).deleteThread("ben/trip"), /only the threads/);
});

test("the list has the last written first, and only what lives", async () => {
  const [graph, owner] = [chat().compile({ checkpointer: saver }), newOwner()];
  const ids = async (options) => (await saver.of(owner).threads(options)).map(({ id }) => id);
  for (const name of "abcda") await graph.invoke(say(name), on(`${owner}/${name}`));
  await other.put({ owner, namespace: ["checkpoints", "model"], key: "saved", value: "no thread", ttlSeconds: 60 });
  await saver.deleteThread(`${owner}/c`);
  // As store version 5's saver left its threads.
  await other.eraseKey({ owner, namespace: ["checkpoints", "{owner}/d", "marks"], key: "saved", part: true });
  assert.deepEqual(
    await ids(),
    [..."adb"].map((name) => `${owner}/${name}`),
  );
  assert.deepEqual(await ids({ limit: 1, offset: 1 }), [`${owner}/d`]);
  await other.clearOwner({ owner });
  assert.deepEqual(await ids(), []);
});

test("a node may list, read and delete its user's other threads", async () => {
  const owner = newOwner();
  const tidy = async () => {
    for await (const { id } of saver.of(owner).export()) if (id.endsWith("old")) await saver.deleteThread(id);
  };
  await chat()
    .compile({ checkpointer: saver })
    .invoke(say("old"), on(`${owner}/old`));
  await chat([tidy, answer])
    .compile({ checkpointer: saver })
    .invoke(say("tidy up"), on(`${owner}/new`));
  assert.deepEqual(
    (await saver.of(owner).threads()).map(({ id }) => id),
    [`${owner}/new`],
  );
});
