// What .ci/install-sdks runs on the oldest peers that package.json allows.

import assert from "node:assert/strict";
import { RunnableLambda } from "@langchain/core/runnables";
import { emptyCheckpoint } from "@langchain/langgraph-checkpoint";
import { StaleEpochError } from "@lanternway/lethe";
import { LetheSaver, LetheStore } from "@lanternway/lethe/langgraph";

const [store, home] = [new LetheStore({ owner: "{owner}", ttl: { defaultTtl: 5 } }), ["typescript"]];
const summarize = RunnableLambda.from(async () => {
  const { value } = await store.get(home, "fact");
  await store.client.clearOwner({ owner: "typescript" });
  await store.put(home, "summary", value);
});

await store.put(home, "fact", { text: "tea" });
await assert.rejects(summarize.invoke({}), StaleEpochError);
assert.deepEqual(await store.search(home), []);

const saver = new LetheSaver({ ownerFrom: "user_id", ttl: { defaultTtl: 5 } });
const checkpoint = { ...emptyCheckpoint(), channel_values: { messages: ["tea"] } };
await saver.put({ configurable: { user_id: "typescript", thread_id: "1" } }, checkpoint, {}, {});
assert.deepEqual((await saver.of("typescript").export().next()).value.messages, [{ role: "user", content: "tea" }]);
