// The two packages' savers on the same threads. It needs the Python package's environment on the PATH.

import { dev, newOwner, openBug } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { AIMessage, AIMessageChunk, ChatMessage, HumanMessage, ToolMessage } from "@langchain/core/messages";
import { Annotation, Command, emptyCheckpoint, interrupt, Send, START, StateGraph } from "@langchain/langgraph";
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

test("a subgraph's second answer never goes to its first question", async () => {
  const ask = (question) => () => say(`${question} ${interrupt(question)}`);
  const graph = chat([chat([ask("pay?"), ask("receipt?")]).compile()]).compile({ checkpointer: saver });
  const paying = (id, input, more = "") => `graphs["paying"].invoke(${input}, on("${id}")${more})`;
  const refusals = {
    exit: (id) => paying(id, `Command(resume="no")`, `, durability="exit"`),
    byId: (id) => paying(id, `Command(resume={${paying(id, "None")}["__interrupt__"][0].id: "no"})`),
  };
  for (const refusal of Object.values(refusals)) {
    const id = newId();
    await graph.invoke(say("book it"), on(id));
    await python(refusal(id));
    for (const config of [on(id), (await graph.getState(on(id))).config])
      await assert.rejects(graph.invoke(new Command({ resume: "yes" }), config), /earlier question/);
    assert.deepEqual(await python(`texts(${paying(id, `Command(resume="yes")`)})`), [
      "book it",
      "pay? no",
      "receipt? yes",
    ]);
  }
});

test("of two first answers at once, only one language's is taken", async () => {
  const graph = chat([() => say(interrupt("where?") + interrupt("when?"))]).compile({ checkpointer: saver });
  for (let round = 0; round < 10; round++) {
    const id = newId();
    await graph.invoke(say("book it"), on(id));
    const outcomes = await Promise.all([
      python(`texts(graphs["twice"].invoke(Command(resume="Porto"), on("${id}")))`),
      graph.invoke(new Command({ resume: "Lisbon" }), on(id)).then(texts, String),
    ]);
    assert.equal(outcomes.filter((outcome) => /ConflictError/.test(outcome)).length, 1);
  }
});

test("the other language reruns a step only until it has an answer", async () => {
  const graph = chat([() => say(interrupt("where?") + interrupt("when?"))]).compile({ checkpointer: saver });
  const inJavaScript = (id, resume) =>
    graph.invoke(resume ? new Command({ resume }) : null, on(id)).then(texts, String);
  const inPython = (id, resume) =>
    python(`texts(graphs["twice"].invoke(${resume ? `Command(resume="${resume}")` : "None"}, on("${id}")))`);
  for (const [first, other] of [
    [inJavaScript, inPython],
    [inPython, inJavaScript],
  ]) {
    const id = newId();
    await graph.invoke(say("book it"), on(id));
    assert.deepEqual(await other(id), ["book it"]);
    await first(id, "Lisbon");
    assert.match(String(await other(id)), /ConflictError.*earlier question/);
    assert.deepEqual(await first(id, " today"), ["book it", "Lisbon today"]);
  }
});

/** Gives, for each language, a call that answers with the same graph, as a run of that id. */
const answering = (name, graph) => [
  (id, resume, run = randomUUID()) =>
    graph.invoke(new Command({ resume }), { ...on(id), runId: run, durability: "exit" }).then(texts, String),
  (id, resume, run = randomUUID()) =>
    python(
      `texts(graphs["${name}"].invoke(Command(resume="${resume}"), on("${id}") | {"run_id": "${run}"}, durability="exit"))`,
    ),
];

test("a step stays with its language after a delete of the run that answered first", async () => {
  const ask = (question) => () => say(`${question} ${interrupt(question)}`);
  const graph = chat([chat(["pay?", "receipt?", "news?"].map(ask)).compile()]).compile({ checkpointer: saver });
  const languages = answering("three", graph);
  for (const [first, other] of [languages, languages.toReversed()]) {
    const [id, run] = [newId(), randomUUID()];
    await graph.invoke(say("book it"), on(id));
    await first(id, "no", run);
    await first(id, "yes");
    await python(`saver.of("${id.split("/")[0]}").delete_for_runs(["${run}"])`);
    assert.match(String(await other(id, "gladly")), /ConflictError.*earlier question/);
    assert.deepEqual(await first(id, "gladly"), ["book it", "pay? no", "receipt? yes", "news? gladly"]);
  }
});

test("a subgraph that keeps its answers across updates stays with its language", async () => {
  const keeping = chat([() => say(interrupt("pay?") + interrupt("receipt?"))]).compile({ checkpointer: true });
  const graph = chat([keeping]).compile({ checkpointer: saver });
  const languages = answering("keeping", graph);
  for (const [first, other] of [languages, languages.toReversed()]) {
    const id = newId();
    await graph.invoke(say("book it"), on(id));
    await first(id, "no");
    for (const note of ["a note", "another"]) await graph.updateState(on(id), say(note), START);
    assert.match(String(await other(id, ", yes")), /ConflictError.*earlier question/);
    assert.equal((await first(id, ", yes")).at(-1), "no, yes");
    await graph.invoke(say("and another trip"), on(id));
    await graph.updateState(on(id), say("a note"), START);
    assert.doesNotMatch(String(await other(id, "no")), /Error/);
  }
});

const ODD_MESSAGES = `[
  ToolMessage("", tool_call_id="1", id="set", artifact={"seats": {12}, "far": float("inf"), 5: 1.0}),
  ToolMessage("", tool_call_id="2", id="bytes", artifact=b"\\x89PNG"),
  HumanMessage("\\ufeff" + "name,seat " * 30, id="mark"),
  AIMessage("", id="lc", tool_calls=[{"id": "3", "name": "head", "args": {"lc": 12}}]),
]`.replaceAll("\n", "");

const startsWithOddMessages = (id) =>
  python(`repr(saver.get(on("${id}"))["channel_values"]["messages"][:4]) == repr(${ODD_MESSAGES})`);

test("JavaScript's turns leave Python's messages as they are, also through a subgraph that waits", async () => {
  const [id, waiting] = [newId(), chat([() => say(interrupt("sure?"))]).compile()];
  await python(`texts(graphs["plain"].invoke({"messages": ${ODD_MESSAGES}}, on("${id}")))`);
  const state = await chat().compile({ checkpointer: saver }).invoke(say("thanks"), on(id));
  assert.equal(texts(state)[2][0], "\ufeff");
  assert.ok(await startsWithOddMessages(id));
  const graph = chat([waiting]).compile({ checkpointer: saver });
  await graph.invoke(say("book it"), on(id));
  assert.equal(texts(await graph.invoke(new Command({ resume: "yes" }), on(id))).at(-1), "yes");
  assert.ok(await startsWithOddMessages(id));
});

test("so does a subgraph that has ended beside a node that waits", async () => {
  const id = newId();
  await python(`texts(graphs["plain"].invoke({"messages": ${ODD_MESSAGES}}, on("${id}")))`);
  const graph = chat([chat().compile()])
    .addNode("waiting", () => say(interrupt("sure?")))
    .addEdge(START, "waiting")
    .compile({ checkpointer: saver });
  await graph.invoke(say("book it"), on(id));
  assert.equal(texts(await graph.invoke(new Command({ resume: "yes" }), on(id))).at(-1), "yes");
  assert.ok(await startsWithOddMessages(id));
});

test("a snapshot of a DeltaChannel leaves Python's messages as they are", async () => {
  const usage_metadata = { input_tokens: 3, output_tokens: null };
  const said = () => [
    new AIMessageChunk({ content: [{ type: "text", text: "One moment" }], id: randomUUID(), usage_metadata }),
    new AIMessage({ content: "", id: randomUUID(), tool_calls: [{ name: "book", args: { seat: 1.5 } }] }),
    new ToolMessage({ content: "Booked", id: randomUUID(), tool_call_id: "1", artifact: { seat: null } }),
  ];
  const [id, graph] = [newId(), chat([() => ({ messages: said() })], STATES.delta).compile({ checkpointer: saver })];
  await python(`texts(graphs["delta"].invoke({"messages": ${ODD_MESSAGES}}, on("${id}")))`);
  let state;
  for (let turn = 0; turn < 10; turn++) state = await graph.invoke(say("thanks"), on(id));
  const messages = `graphs["delta"].get_state(on("${id}")).values["messages"]`;
  assert.ok(await python(`repr(${messages}[:4]) == repr(${ODD_MESSAGES})`), "JavaScript has changed them");
  const parts = ({ type, content, id, tool_calls = [] }) => [type, content, id, tool_calls.map(({ args }) => args)];
  const inPython = `[[m.type.replace("AIMessageChunk", "ai"), m.content, m.id, [c["args"] for c in getattr(m, "tool_calls", [])]] for m in ${messages}]`;
  assert.deepEqual(await python(inPython), state.messages.map(parts));
  assert.deepEqual((await graph.getState(on(id))).values.messages.map(parts), state.messages.map(parts));
});

const blocks = () => [{ type: "text", text: "Booked" }];
const CUSTOM_CALL = { id: "1", name: "book", args: {}, isCustomTool: true };
const MADE_OTHERWISE = {
  "of blocks": () => new AIMessage({ contentBlocks: blocks() }),
  "a tool's, of blocks": () => new ToolMessage({ contentBlocks: blocks(), tool_call_id: "1" }),
  "without content": () => new AIMessage({ tool_calls: [{ id: "1", name: "book", args: {} }] }),
  "with more in a call": () => new AIMessage({ contentBlocks: blocks(), tool_calls: [CUSTOM_CALL] }),
  "with half a token": () => new AIMessage({ content: "Booked", usage_metadata: { input_tokens: 1.5 } }),
  "a user's, with a number for a name": () => new HumanMessage({ content: "Booked", name: 5 }),
  "cut within an emoji": () => new AIMessage("Booked 😀".slice(0, -1)),
};

for (const [kind, state] of Object.entries(STATES)) {
  for (const [name, make] of Object.entries(MADE_OTHERWISE)) {
    test(`both read the content of JavaScript's message: ${kind}, ${name}`, async () => {
      const [id, graph] = [newId(), chat([answer], state).compile({ checkpointer: saver })];
      await python(`texts(graphs["${kind}"].invoke(say("book it"), on("${id}")))`);
      await graph.invoke({ messages: [make()] }, on(id));
      for (let turn = 0; turn < 6; turn++) await graph.invoke(say("thanks"), on(id));
      assert.deepEqual(texts((await graph.getState(on(id))).values)[2], make().content);
      assert.deepEqual(await python(`texts(graphs["${kind}"].get_state(on("${id}")).values)[2]`), make().content);
    });
  }
}

test("Python's snapshot keeps the fields of a call that only JavaScript knows", async () => {
  const [id, graph] = [newId(), chat([answer], STATES.delta).compile({ checkpointer: saver })];
  await graph.invoke({ messages: [new AIMessage({ content: "", tool_calls: [CUSTOM_CALL] })] }, on(id));
  for (let turn = 0; turn < 6; turn++) await python(`texts(graphs["delta"].invoke(say("thanks"), on("${id}")))`);
  const { messages } = (await graph.getState(on(id))).values;
  assert.deepEqual([messages.length, messages[0].tool_calls], [14, [CUSTOM_CALL]]);
});

const WITHOUT_PYTHONS_FORM = {
  "of another kind": () => new ChatMessage("Be brief", "developer"),
  "cut within an emoji": MADE_OTHERWISE["cut within an emoji"],
};

for (const [name, make] of Object.entries(WITHOUT_PYTHONS_FORM)) {
  test(`a snapshot leaves Python's messages as they are, beside any of JavaScript's: ${name}`, async () => {
    const [id, graph] = [newId(), chat([answer], STATES.delta).compile({ checkpointer: saver })];
    await python(`texts(graphs["delta"].invoke({"messages": ${ODD_MESSAGES}}, on("${id}")))`);
    await graph.invoke({ messages: [make()] }, on(id));
    for (let snapshots = 0; snapshots < 2; snapshots++) {
      for (let turn = 0; turn < 6; turn++) await graph.invoke(say("thanks"), on(id));
      const messages = `graphs["delta"].get_state(on("${id}")).values["messages"]`;
      assert.ok(await python(`repr(${messages}[:4]) == repr(${ODD_MESSAGES})`), "JavaScript has changed them");
      assert.equal(await python(`${messages}[5].content`), make().content);
    }
  });
}

/** Gives a graph of one step, whose channels take any value. */
const changing = (node) =>
  new StateGraph(Annotation.Root({ value: Annotation(), said: Annotation() }))
    .addNode("step", node)
    .addEdge(START, "step")
    .compile({ checkpointer: saver });

const valueIn = (id) => `saver.get(on("${id}"))["channel_values"]["value"]`;

test("a change that serializes like Python's value is saved", async () => {
  const id = newId();
  await python(`save(saver, on("${id}"), value=[{"limit": float("inf")}, {"limit": float("-inf")}])`);
  await changing(({ value }) => ({ value: [{ limit: null }, value[1]] })).invoke({ said: "go" }, on(id));
  assert.equal(await python(`repr(${valueIn(id)})`), "[{'limit': None}, {'limit': -inf}]");
});

test("JavaScript never saves an integer that it has rounded", async () => {
  const id = newId();
  await python(`save(saver, on("${id}"), value={"id": 1234567890123456789, "time": 1700000000000})`);
  const quoting = changing(({ value }) => ({ said: `1234567890123456789 at ${value.time + 1}` }));
  assert.equal((await quoting.invoke({ said: "go" }, on(id))).said, "1234567890123456789 at 1700000000001");
  for (const durability of ["sync", "async", "exit"]) {
    const paying = changing(({ value }) => ({ value: { ...value, paid: durability } }));
    await paying.invoke({ said: "pay" }, { ...on(id), durability });
    assert.deepEqual(await python(`[str(${valueIn(id)}[name]) for name in ("id", "paid")]`), [
      "1234567890123456789",
      durability,
    ]);
  }
  await quoting.updateState(on(id), { value: [(await quoting.getState(on(id))).values.value.id] });
  assert.equal(await python(`str(${valueIn(id)})`), "[1234567890123456789]");
});

const lookup = (...ids) => `[ToolMessage("", tool_call_id="1", artifact=[${ids}])]`;

test("a long integer in a message passes through a subgraph that asks", async () => {
  const [id, graph] = [
    newId(),
    chat([chat([() => say(interrupt("pay?"))]).compile()]).compile({ checkpointer: saver }),
  ];
  await python(`texts(graphs["plain"].invoke({"messages": ${lookup("2**60 + 1")}}, on("${id}")))`);
  await graph.invoke(say("book it"), on(id));
  assert.equal(texts(await graph.invoke(new Command({ resume: "yes" }), on(id))).at(-1), "yes");
  assert.ok(await python(`saver.get(on("${id}"))["channel_values"]["messages"][0].artifact == [2**60 + 1]`));
});

test("integers that round to one number are never taken for each other", async () => {
  const id = newId();
  const run = (change) =>
    changing(({ value }) => ({ value: change(value) })).invoke({ said: "go" }, { ...on(id), durability: "exit" });
  const left = () => python(`[each["id"] - 2**60 for each in ${valueIn(id)}]`);
  await python(`save(saver, on("${id}"), value=[{"id": 2**60 + i} for i in (1, 2, 3, 4)])`);
  await run((queue) => queue.slice(1).reverse());
  assert.deepEqual(await left(), [4, 3, 2]);
  await assert.rejects(
    run((queue) => structuredClone(queue.slice(1))),
    /rounds to one number/,
  );
  assert.deepEqual(await left(), [4, 3, 2]);
});

openBug("Python takes the answer that JavaScript could not save", /earlier question/, async () => {
  const [id, graph] = [
    newId(),
    chat([chat([() => say(interrupt("pay?"))]).compile()]).compile({ checkpointer: saver }),
  ];
  await python(`texts(graphs["paying"].invoke({"messages": ${lookup("2**60 + 1", "2**60 + 2")}}, on("${id}")))`);
  await graph.invoke(new Command({ resume: "yes" }), on(id)).catch(String);
  const outcome = String(await python(`texts(graphs["paying"].invoke(Command(resume="yes"), on("${id}")))`));
  assert.ok(!outcome.includes("ConflictError"), outcome);
});

test("Python's turns leave JavaScript's messages as they are, whatever their numbers", async () => {
  const [id, graph] = [newId(), chat().compile({ checkpointer: saver })];
  const call = { id: "1", name: "pay", args: { wei: 1e20, unit: { lc: 12 } } };
  const usage_metadata = { input_tokens: 1, output_tokens: undefined, total_tokens: NaN };
  await graph.invoke({ messages: [new AIMessage({ content: "", tool_calls: [call], usage_metadata })] }, on(id));
  const before = (await graph.getState(on(id))).values.messages;
  const turn = `graphs["plain"].invoke(say("hello"), on("${id}"))`;
  assert.equal(
    await python(`repr(${turn}["messages"][0].tool_calls[0]["args"])`),
    "{'wei': 1e+20, 'unit': {'lc': 12}}",
  );
  assert.deepEqual((await graph.getState(on(id))).values.messages.slice(0, 2), before);
});
