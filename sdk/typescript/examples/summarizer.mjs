// A background summarizer that cannot save what was just erased. Start `lethe dev`, then run this.

import { setTimeout as sleep } from "node:timers/promises";
import { Lethe, StaleEpochError } from "@lanternway/lethe";

const lethe = new Lethe({ version: 1 });
const DAY = 86400;

async function summarize(owner, onRead) {
  for (;;) {
    const { memories, epoch } = await lethe.list({ owner, namespace: ["turns"] });
    onRead();
    await sleep(1000); // a model thinks
    const said = memories.map((turn) => turn.value);
    const value = said.reverse().join(" ");
    try {
      await lethe.put({ owner, namespace: ["summaries"], key: "today", value, ttlSeconds: 30 * DAY, ifEpoch: epoch });
      return value;
    } catch (error) {
      if (!(error instanceof StaleEpochError)) throw error;
      console.log("Something was erased meanwhile; starting over.");
    }
  }
}

const turns = { owner: "bo", namespace: ["turns"] };
await lethe.put({ ...turns, key: "1", value: "I have a cat.", ttlSeconds: DAY });
await lethe.put({ ...turns, key: "2", value: "My PIN is 1234.", ttlSeconds: DAY });

let summary;
await new Promise((onRead) => (summary = summarize("bo", onRead)));
await lethe.eraseKey({ ...turns, key: "2" });
console.log("Saved:", await summary);
await lethe.clearOwner({ owner: "bo" });
