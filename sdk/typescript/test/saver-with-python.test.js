// The two packages' savers on the same threads. It needs the Python package's environment on the PATH.

import { dev, newOwner } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { AIMessage, HumanMessage, ToolMessage } from "@langchain/core/messages";
import { Command, emptyCheckpoint, interrupt, Send, START } from "@langchain/langgraph";
import { StaleEpochError } from "@lanternway/lethe";
import { LetheSaver } from "@lanternway/lethe/langgraph";
import { answer, chat, collect, on, say, STATES, texts } from "./chat.js";

const { endpoint } = await dev(after);
const saver = new LetheSaver({ client: endpoint, owner: "{owner}/*", ttl: { defaultTtl: 5 } });

const script = join(import.meta.dirname, "../../python/tests/for_typescript.py");
const child = spawn("python", [script, endpoint], { stdio: ["pipe", "pipe", "inherit"] });
const answers = createInterface({ input: child.stdout })[Symbol.asyncIterator]();
after(() => child.stdin.end());

async function python(expression) {
  child.stdin.write(`${expression}\n`);
  return JSON.parse((await answers.next()).value);
}

const newId = () => `${newOwner()}/trip`;

for (const [kind, state] of Object.entries(STATES)) {
  test(`they take turns in one conversation, and show the same history and export: ${kind}`, async () => {
    const [graph, id, said] = [chat([answer], state).compile({ checkpointer: saver }), newId(), []];
    for (let turn = 0; turn < 24; turn++) {
      const text = `turn ${turn} é😀`;
      said.push(text, ...texts(answer({ messages: [...said, text] })));
      const inPython = () => python(`texts(graphs["${kind}"].invoke(say("${text}"), on("${id}")))`);
      assert.deepEqual(
        turn % 12 < 9 && turn % 2 ? await inPython() : texts(await graph.invoke(say(text), on(id))),
        said,
      );
    }
    const history = (await collect(graph.getStateHistory(on(id)))).map(({ values }) => texts(values));
    assert.deepEqual(
      await python(`[texts(s.values) for s in graphs["${kind}"].get_state_history(on("${id}"))]`),
      history,
    );
    const [owner] = id.split("/");
    const [{ messages }] = await collect(saver.of(owner).export());
    assert.deepEqual(
      messages.map(({ content }) => content),
      said,
    );
    assert.deepEqual(await python(`next(saver.of("${owner}").export())["messages"]`), messages);
  });
}

test("each answers the other's interrupt", async () => {
  const graph = chat([answer, () => say(interrupt("where?"))]).compile({ checkpointer: saver });
  const [ours, theirs] = [newId(), newId()];
  await graph.invoke(say("book it"), on(ours));
  await python(`texts(graphs["asking"].invoke(say("book it"), on("${theirs}")))`);
  const done = texts(await graph.invoke(new Command({ resume: "Lisbon" }), on(theirs)));
  assert.deepEqual([done.length, done.at(-1)], [3, "Lisbon"]);
  assert.deepEqual(await python(`texts(graphs["asking"].invoke(Command(resume="Lisbon"), on("${ours}")))`), done);
});

test("a step's second answer never goes to its first question", async () => {
  const graph = chat([() => say(interrupt("where?") + interrupt("when?"))]).compile({ checkpointer: saver });
  const inJavaScript = {
    ask: (id) => graph.invoke(say("book it"), on(id)),
    answer: (id, resume) => graph.invoke(new Command({ resume }), on(id)).then(texts, String),
  };
  const inPython = {
    ask: (id) => python(`texts(graphs["twice"].invoke(say("book it"), on("${id}")))`),
    answer: (id, resume) => python(`texts(graphs["twice"].invoke(Command(resume="${resume}"), on("${id}")))`),
  };
  const both = [inJavaScript, inPython];
  for (const asker of both) {
    for (const [first, other] of [both, both.toReversed()]) {
      const id = newId();
      await asker.ask(id);
      await first.answer(id, "Lisbon");
      assert.match(String(await other.answer(id, " today")), /ConflictError.*earlier question/);
      assert.deepEqual(await first.answer(id, " today"), ["book it", "Lisbon today"]);
    }
  }
});

test("each carries out the other's Sends", async () => {
  const graph = chat([() => ({})])
    .addNode("echo", (text) => say(text))
    .addConditionalEdges(START, () => [new Send("echo", "one"), new Send("echo", "two")])
    .compile({ checkpointer: saver, interruptBefore: ["echo"] });
  const [ours, theirs] = [newId(), newId()];
  await graph.invoke(say("go"), on(ours));
  await python(`texts(graphs["sending"].invoke(say("go"), on("${theirs}")))`);
  assert.deepEqual(texts(await graph.invoke(null, on(theirs))), ["go", "one", "two"]);
  assert.deepEqual(await python(`texts(graphs["sending"].invoke(None, on("${ours}")))`), ["go", "one", "two"]);
});

for (const defer of [false, true]) {
  test(`they take turns in a graph with a join${defer ? " of a deferred node" : ""}`, async () => {
    const graph = chat([() => say("long"), () => ({})])
      .addNode("short", () => ({}))
      .addNode("both", () => say("both"), { defer })
      .addEdge(START, "short")
      .addEdge(["n1", "short"], "both")
      .compile({ checkpointer: saver, interruptBefore: ["n1"] });
    const [id, joining] = [newId(), `joining(defer=${defer ? "True" : "False"})`];
    await graph.invoke(say("one"), on(id));
    assert.deepEqual(await python(`texts(${joining}.invoke(None, on("${id}")))`), ["one", "long", "both"]);
    await python(`texts(${joining}.invoke(say("two"), on("${id}")))`);
    assert.deepEqual(texts(await graph.invoke(null, on(id))).slice(3), ["two", "long", "both"]);
    assert.equal(await python(`texts(${joining}.invoke(say("three"), on("${id}")))[-1]`), "long");
  });
}

test("Python reads JavaScript's values", async () => {
  const [id, call] = [newId(), { id: "c", name: "book", args: { to: "Lisbon" } }];
  const messages = [
    new HumanMessage({
      content: [{ type: "text", text: "hi" }],
      name: undefined,
      additional_kwargs: { tags: new Set([1]) },
    }),
    new AIMessage({ content: "", tool_calls: [call], id: undefined }),
    new ToolMessage({ content: "done", tool_call_id: "c" }),
  ];
  const odd = {
    no: undefined,
    list: [undefined],
    set: new Set([1]),
    map: new Map([[1, 2]]),
    bytes: new Uint8Array([7]),
  };
  const channel_values = { messages, odd, large: "x".repeat(2e6), none: null };
  await saver.put(on(id), { ...emptyCheckpoint(), channel_values }, {}, {});
  const values = `saver.get(on("${id}"))["channel_values"]`;
  assert.equal(
    await python(`repr(${values}["odd"])`),
    "{'list': [None], 'set': {1}, 'map': {1: 2}, 'bytes': b'\\x07'}",
  );
  assert.deepEqual(await python(`[len(${values}["large"]), ${values}["none"]]`), [2e6, null]);
  assert.deepEqual(
    await python(`[[m.type, m.content, getattr(m, "tool_calls", None)] for m in ${values}["messages"]]`),
    [
      ["human", [{ type: "text", text: "hi" }], null],
      ["ai", "", [{ ...call, type: "tool_call" }]],
      ["tool", "done", null],
    ],
  );
});

test("Python reads a tool's call without an id, and a null among the counts of tokens", async () => {
  const counts = { input_tokens: 1, output_tokens: 1, total_tokens: 2, input_token_details: { cache_read: null } };
  const [id, messages] = [
    newId(),
    [new AIMessage({ content: "", tool_calls: [{ name: "book", args: {} }], usage_metadata: counts })],
  ];
  await saver.put(on(id), { ...emptyCheckpoint(), channel_values: { messages } }, {}, {});
  const [{ tool_calls }] = await python(`next(saver.of("${id.split("/")[0]}").export())["messages"]`);
  assert.deepEqual(tool_calls, [{ id: null, name: "book", args: {} }]);
});

test("JavaScript reads Python's values", async () => {
  const [id, uuid] = [newId(), newOwner()];
  const odd = `{"set": {1}, "day": datetime.date(2030, 1, 2), "id": uuid.UUID("${uuid}"), "bytes": b"a", "prototype": {"constructor": 1}, 5: (1, 2)}`;
  const call = `{"id": "c", "name": "book", "args": {}}`;
  const messages = `[AIMessage("", tool_calls=[${call}]), ToolMessage("done", tool_call_id="c")]`;
  await python(`save(saver, on("${id}"), odd=${odd}, none=None, messages=${messages})`);
  const values = (await saver.get(on(id))).channel_values;
  assert.deepEqual(values.odd, {
    set: new Set([1]),
    day: [2030, 1, 2],
    id: uuid,
    bytes: new Uint8Array([97]),
    prototype: { constructor: 1 },
    5: [1, 2],
  });
  assert.equal(values.none, null);
  assert.ok(values.messages[0] instanceof AIMessage && values.messages[1] instanceof ToolMessage);
  assert.deepEqual([values.messages[0].tool_calls[0].name, values.messages[1].tool_call_id], ["book", "c"]);
});

test("Python prunes a thread of JavaScript's, and deletes its runs", async () => {
  const [graph, id] = [chat().compile({ checkpointer: saver }), newId()];
  const turn = (run_id) => graph.invoke(say(run_id), { ...on(id), metadata: { run_id } });
  await turn("first");
  const old = (await graph.getState(on(id))).config;
  await turn("second");
  await python(`saver.prune(["${id}"])`);
  await assert.rejects(graph.invoke(null, old), StaleEpochError);
  await turn("third");
  await python(`saver.of("${id.split("/")[0]}").delete_for_runs(["third"])`);
  assert.deepEqual(
    texts(await turn("fourth")).filter((_, i) => i % 2 === 0),
    ["first", "second", "fourth"],
  );
});

test("a thread with a channel that JavaScript lacks is refused", async () => {
  const id = newId();
  await python(`texts(graphs["transcript"].invoke(say("hi"), on("${id}")))`);
  await assert.rejects(saver.getTuple(on(id)), /TranscriptChannel/);
});
