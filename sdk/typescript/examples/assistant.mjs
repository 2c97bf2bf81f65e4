// An assistant that remembers, recalls and forgets. Start `lethe dev`, then run this.

import { Lethe } from "@lanternway/lethe";

const lethe = new Lethe({ version: 1 });
const facts = { owner: "ana", namespace: ["facts"] };

await lethe.put({ ...facts, key: "drink", value: { text: "Ana drinks green tea" }, keepUntilErased: true });
await lethe.put({ ...facts, key: "trip", value: { text: "Ana flies to Lisbon on Friday" }, ttlSeconds: 7 * 86400 });

// One request recalls all that a turn needs.
const [best, trip] = await lethe.batch({
  owner: "ana",
  operations: [
    { search: { namespace: ["facts"], query: "What should I drink?", limit: 1 } },
    { get: { namespace: ["facts"], key: "trip" } },
  ],
});
for (const memory of best.memories) console.log("Recalled:", memory.value.text);
if (trip.memory) console.log("Coming up:", trip.memory.value.text);

const { receipt } = await lethe.clearOwner({ owner: "ana" });
console.log("The receipt says:", (await lethe.receipt(receipt)).state);
console.log("Memories left:", (await lethe.list({ owner: "ana" })).memories.length);
