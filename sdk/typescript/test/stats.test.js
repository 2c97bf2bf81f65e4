import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Lethe } from "@lanternway/lethe";
import { dev, newOwner } from "./harness.js";

const { endpoint } = await dev(after);
const lethe = new Lethe(endpoint);

test("stats count what lives", async () => {
  const owner = newOwner();
  await lethe.put({ owner, namespace: [], key: "k", value: 123, ttlSeconds: 60 });
  assert.deepEqual(await lethe.stats({ owner }), { memories: 1, bytes: 4 });
  await lethe.eraseOwner({ owner });
  assert.deepEqual(await lethe.stats({ owner }), { memories: 0, bytes: 0 });
});

test("reads that began together each have a request id", async () => {
  const get = () => lethe.get({ owner: "ana", namespace: [], key: "" });
  await Promise.all([get(), get()].map((call) => assert.rejects(call, { requestId: /^\w+$/ })));
});
