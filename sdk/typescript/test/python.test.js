// What this package and Python's make of each other's threads. The python on the PATH needs that package, and LangGraph.

import { dev, newOwner } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { Lethe, StaleEpochError } from "@lanternway/lethe";
import { LetheSaver } from "@lanternway/lethe/langgraph";

const { endpoint } = await dev(after, "--nodes=1");
const lethe = new Lethe(endpoint);

function python(owner, program) {
  const start = `from lethe import *\nlethe, owner = Lethe("${endpoint}"), "${owner}"\nif True:`;
  return promisify(execFile)("python", ["-c", start + program]);
}

test("both read and write the same Threads", async () => {
  const [owner, large] = [newOwner(), "é😀\n".repeat(200_000)];
  const open = (threadId) => lethe.thread({ owner, threadId, keepUntilErased: true });
  const [ours, theirs] = [await open("ours"), await open("theirs")];
  await ours.append({ role: "user" }, large, null, "popped");
  await ours.pop();
  await python(
    owner,
    `
    said = [{"role": "user"}, "é😀\\n" * 200_000, None]
    ours, theirs = (lethe.thread(owner, id, keep_until_erased=True) for id in ("ours", "theirs"))
    assert ours.messages() == said
    theirs.append(*said, "popped")
    theirs.pop()
    for thread in ours, theirs:
        thread.append("from Python")`,
  );
  const records = [];
  for (const [id, thread] of Object.entries({ ours, theirs })) {
    await thread.append("from here");
    assert.deepEqual(await thread.messages(), [{ role: "user" }, large, null, "from Python", "from here"]);
    const { memories } = await lethe.list({ owner, namespace: ["threads", id], order: "key", withEmbeddings: true });
    records.push(memories.map((each) => [each.key, each.value, each.expiresWith.length, each.ancestors?.[0].key]));
  }
  assert.deepEqual(records[0], records[1]);
  await python(owner, `lethe.thread(owner, "ours", ttl=60).clear()`);
  await assert.rejects(ours.append("late"), StaleEpochError);
});

test("each saver refuses the other's thread and leaves it whole, but can delete it", async () => {
  const [owner, checkpointer] = [
    newOwner(),
    new LetheSaver({ client: lethe, owner: "{owner}/*", ttl: { defaultTtl: 5 } }),
  ];
  const on = (id) => ({ configurable: { thread_id: `${owner}/${id}` } });
  const graph = new StateGraph(MessagesAnnotation)
    .addNode("n", () => ({}))
    .addEdge(START, "n")
    .compile({ checkpointer });
  for (const id of ["ours", "doomed"]) await graph.invoke({ messages: ["hi"] }, on(id));
  await python(
    owner,
    `
    import pytest
    from langgraph.graph import START, MessagesState, StateGraph
    from lethe.langgraph import LetheSaver
    saver = LetheSaver(lethe, owner="{owner}/*", ttl={"default_ttl": 5})
    graph = StateGraph(MessagesState).add_node("n", lambda _: {}).add_edge(START, "n").compile(checkpointer=saver)
    on = lambda id: {"configurable": {"thread_id": f"{owner}/{id}"}}
    graph.invoke({"messages": ["hi"]}, on("theirs"))
    for call in (
        lambda: graph.invoke({"messages": ["more"]}, on("ours")),
        lambda: list(saver.list(on("ours"))),
        lambda: saver.prune([f"{owner}/ours"]),
        lambda: saver.copy_thread(f"{owner}/ours", f"{owner}/copy"),
    ):
        with pytest.raises(InvalidRequestError, match="LangGraph.js's LetheSaver wrote this thread"):
            call()
    saver.delete_thread(f"{owner}/doomed")`,
  );
  const before = await lethe.revisions({ owner });
  await assert.rejects(graph.invoke({ messages: ["more"] }, on("theirs")), /Python's LetheSaver wrote this thread/);
  await assert.rejects(graph.getStateHistory(on("theirs")).next(), /Python's LetheSaver wrote this thread/);
  assert.deepEqual((await lethe.revisions({ owner })).runs, before.runs);
  assert.equal((await graph.getState(on("ours"))).values.messages.length, 1);
  for (const id of ["ours", "theirs"]) await checkpointer.deleteThread(`${owner}/${id}`);
  assert.deepEqual((await lethe.list({ owner })).memories, []);
});
