// A graph's queue sends operations on in its own context. The guard still knows which graph has asked for them.

import { dev, newOwner } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { StaleEpochError } from "@lanternway/lethe";
import { LetheSaver, LetheStore } from "@lanternway/lethe/langgraph";
import { chat, on, say } from "./chat.js";

const { endpoint } = await dev(after);
const store = new LetheStore({ client: endpoint, owner: "{owner}", ttl: { defaultTtl: 5 } });
const saver = new LetheSaver({ client: endpoint, owner: "{owner}/*", ttl: { defaultTtl: 5 } });

test("a nested graph whose thread its run has deleted saves nothing through the outer graph's store", async () => {
  const owner = newOwner();
  let reach, open;
  const [reached, gate] = [new Promise((done) => (reach = done)), new Promise((done) => (open = done))];
  async function supervise(_, { store: outers }) {
    async function work() {
      reach();
      await gate;
      await outers.put([owner], "summary", {});
    }
    const inner = chat([work]).compile({ checkpointer: saver });
    const turn = inner.invoke(say("secret"), { ...on(`${owner}/side`), durability: "exit" });
    await reached;
    await saver.deleteThread(`${owner}/side`);
    open();
    await assert.rejects(turn, StaleEpochError);
    await outers.put([owner], "note", {});
  }
  await chat([supervise]).compile({ store }).invoke(say("hi"));
  const keys = (await store.search([owner])).map(({ key }) => key);
  assert.deepEqual(keys, ["note"]);
});
