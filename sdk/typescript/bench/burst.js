// Sends a gateway half its capacity in turns, then a burst of five seconds, then half again.
// Usage: burst.js GATEWAY_URL [TIMES_CAPACITY] [CLIENTS]
//
// A turn is good if it is right, and ends within a second of its planned start. Node is slower than
// a gateway, so give the gateway only a part of one core.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Lethe, LetheError } from "@lanternway/lethe";

const [endpoint = "", times = "2", clientCount = "8"] = process.argv.slice(2);
const clients = Array.from({ length: Number(clientCount) }, () => new Lethe(endpoint));
const operations = [
  ...[0, 1, 2, 3, 4, 5].map((i) => ({ list: { namespace: [`n${i}`], limit: 20 } })),
  ...["0", "1", "2"].map((key) => ({ get: { namespace: ["n0"], key } })),
];
const any = (count) => Math.floor(Math.random() * count);

async function turn() {
  const [lethe, owner] = [clients[any(clients.length)], `u${any(2000)}`];
  const value = owner + "x".repeat(400);
  try {
    const [first] = await lethe.batch({ owner, operations });
    assert(first.memories.every((memory) => memory.value === value));
    await lethe.put({ owner, namespace: ["n0"], key: "0", value, ttlSeconds: 3600 });
    return true;
  } catch (error) {
    if (error instanceof LetheError) return false;
    throw error;
  }
}

async function measureCapacity(callers = 64, each = 32) {
  const began = performance.now();
  const caller = async () => {
    for (let i = 0; i < each; i++) assert(await turn());
  };
  await Promise.all(Array.from({ length: callers }, caller));
  return (1000 * callers * each) / (performance.now() - began);
}

const capacity = await measureCapacity();
console.log(`capacity: ${capacity.toFixed()} turns a second; a burst of ${times} times that ends at 0 s`);
const [bySecond, began] = [new Map(), performance.now()];
for (let second = -7; second < 12; second++) {
  const [count, turns] = [capacity * (second >= -5 && second < 0 ? Number(times) : 0.5), []];
  for (let i = 0; i < count; i++) {
    const start = began + 1000 * (second + 7 + i / count);
    if (start > performance.now()) await sleep(start - performance.now());
    turns.push(turn().then((served) => served && performance.now() - start < 1000));
  }
  bySecond.set(second, turns);
}
for (const [second, turns] of bySecond) {
  const good = (await Promise.all(turns)).filter(Boolean).length;
  const percent = (whole) => `${((100 * good) / whole).toFixed()}%`;
  console.log(`${second} s: ${percent(turns.length)} good, which is ${percent(capacity)} of capacity`);
}
await Promise.all(clients.map((lethe) => lethe.close()));
