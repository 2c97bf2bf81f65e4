// Times each operation through each TypeScript client, small and large. Usage: operations.js GATEWAY_URL

import { randomUUID } from "node:crypto";
import { Lethe } from "@lanternway/lethe";
import { LetheStore } from "@lanternway/lethe/langgraph";

const SIZES = {
  small: { length: 400, dimensions: 384, records: 100, limit: 20 },
  large: { length: 100_000, dimensions: 3072, records: 3000, limit: 1000 },
};
const lethe = new Lethe(process.argv[2] ?? "");
const store = new LetheStore({ client: lethe, owner: "memories/{owner}", ttl: { defaultTtl: 10 } });
const ttlSeconds = 600;
const puts = (count, fields) => Array.from({ length: count }, (_, i) => ({ put: { ttlSeconds, ...fields(i) } }));

function cases(owner, value, embedding, limit) {
  const name = (i, label = "w") => ({ owner: owner + "w", namespace: [label], key: `${i}` });
  const small = (i) => ({ namespace: [], key: `${i}`, value: "x".repeat(400) });
  return {
    Lethe: {
      put: (i) => lethe.put({ ...name(i), value, ttlSeconds }),
      "put, embedding": (i) => lethe.put({ ...name(i, "e"), value: 1, ttlSeconds, embedding }),
      get: (i) => lethe.get(name(i)),
      touch: (i) => lethe.touch({ ...name(i), ttlSeconds }),
      list: () => lethe.list({ owner, limit }),
      "search, text": () => lethe.search({ owner, query: "tea 7" }),
      "search, embedding": () => lethe.search({ owner, embedding }),
      namespaces: () => lethe.namespaces({ owner }),
      "batch of puts": () => lethe.batch({ owner: owner + "b", operations: puts(limit, small) }),
      "batch, embeddings": () =>
        lethe.batch({ owner: owner + "b", operations: puts(20, (i) => ({ ...small(i), value: 1, embedding })) }),
      erase: (i) => lethe.eraseKey(name(i)),
    },
    LetheStore: {
      put: (i) => store.put(["memories", owner + "w"], `${i}`, value),
      get: (i) => store.get(["memories", owner + "w"], `${i}`),
      list: () => store.search(["memories", owner], { limit }),
      "search, text": () => store.search(["memories", owner], { query: "tea 7" }),
      namespaces: () => store.listNamespaces({ prefix: ["memories", owner] }),
      erase: (i) => store.delete(["memories", owner + "w"], `${i}`),
    },
  };
}

/** Gives the median time of a call and the mean CPU time of this process, in ms. */
async function measure(call, runs = 100) {
  const [times, before] = [[], process.cpuUsage()];
  for (let i = 0; i < runs; i++) {
    const start = performance.now();
    await call(i);
    times.push(performance.now() - start);
  }
  const { user, system } = process.cpuUsage(before);
  return [times.sort((a, b) => a - b)[runs >> 1], (user + system) / runs / 1000];
}

for (const [size, { length, dimensions, records, limit }] of Object.entries(SIZES)) {
  const owner = randomUUID();
  const embedding = Array.from({ length: dimensions }, () => (Math.random() - 0.5) / 5);
  for (let start = 0; start < records; start += 50) {
    const record = (i) => ({
      namespace: ["memories", "{owner}", `${i % 10}`],
      key: `${start + i}`,
      value: { text: `tea ${start + i} ` + "word ".repeat(76) },
      embedding,
    });
    await lethe.batch({ owner, operations: puts(50, record) });
  }
  for (const [door, calls] of Object.entries(cases(owner, { text: "word ".repeat(length / 5) }, embedding, limit))) {
    for (const [name, call] of Object.entries(calls)) {
      const [wall, cpu] = (await measure(call)).map((ms) => ms.toFixed(2).padStart(7));
      console.log(`${door.padEnd(11)} ${size} ${name.padEnd(18)} ${wall} ms ${cpu} ms of CPU`);
    }
  }
  for (const suffix of ["", "w", "b"]) await lethe.clearOwner({ owner: owner + suffix });
}
