// Seeded random calls, which must give what LangGraph's own store gives.

import { dev, newOwner, seeded, SEEDS } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { InMemoryStore } from "@langchain/langgraph-checkpoint";
import { LetheStore } from "@lanternway/lethe/langgraph";

const { endpoint } = await dev(after);

const BELOW = [[], ["notes"], ["notes", "work"], ["trips"], ["trips", "work"], ["é"]];
const FILTERS = [undefined, { kind: "a" }, { n: { $gt: 1 } }, { n: { $lte: 2 }, kind: { $ne: "b" } }];

const shown = (item) => item && JSON.stringify([item.namespace, item.key, item.value]);

/** The stores order a search differently, so it takes all hits. */
async function story(seed, store, owner) {
  const [pick, seen, stored] = [seeded(seed), [], new Map()];
  for (let step = 0; step < 150; step++) {
    const [namespace, key] = [[owner, ...pick(BELOW)], pick(["a", "b", "c/d"])];
    const keys = stored.get(namespace.join()) ?? new Set();
    stored.set(namespace.join(), keys);
    const calls = {
      put: () => store.put(namespace, key, { kind: pick(["a", "b"]), n: pick([0, 1, 2.5, 3]), more: [step, null] }),
      get: async () => shown(await store.get(namespace, key)),
      // LangGraph's goes on listing a namespace that has been emptied, so each keeps its first key.
      delete: () => ([...keys].indexOf(key) > 0 ? store.delete(namespace, key) : undefined),
      search: async () => (await store.search(namespace, { filter: pick(FILTERS), limit: 99 })).map(shown).sort(),
      list: async () => {
        const options = { prefix: namespace, suffix: pick([undefined, ["work"]]), maxDepth: pick([undefined, 2]) };
        return (await store.listNamespaces(options)).map(String).sort();
      },
    };
    const call = pick(["put", ...Object.keys(calls)]);
    if (call === "put") keys.add(key);
    seen.push([step, call, await calls[call]()]);
  }
  return seen;
}

for (const seed of SEEDS) {
  test(`random calls give what they give in memory: seed ${seed}`, async () => {
    const [owner, store] = [newOwner(), new LetheStore({ client: endpoint, owner: "{owner}", ttl: { defaultTtl: 5 } })];
    assert.deepEqual(await story(seed, store, owner), await story(seed, new InMemoryStore(), owner));
  });
}
