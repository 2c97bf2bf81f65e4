import assert from "node:assert/strict";
import { after, test } from "node:test";
import { BelowFloorError, InvalidRequestError, Lethe } from "@lanternway/lethe";
import { dev, newOwner, proxy, refuse } from "./harness.js";

const { endpoint } = await dev(after);

test("an unknown option is refused", async () => {
  const lethe = new Lethe([endpoint]);
  assert.deepEqual(lethe.endpoints, [endpoint]);
  for (const options of [{ url: endpoint }, new URL(endpoint)])
    assert.throws(() => new Lethe(options), InvalidRequestError);
  assert.throws(() => new Lethe(endpoint, { version: 2 }), /one object/);
  assert.throws(() => lethe.user("ana", { ttl: 60 }), InvalidRequestError);

  const name = { owner: newOwner(), namespace: [], key: "k" };
  await assert.rejects(lethe.put({ ...name, value: 1, ttlSeconds: 60 }, { ifEpoch: 7 }), /ifEpoch is not an option/);
  await assert.rejects(lethe.get(name, new AbortController().signal), InvalidRequestError);
  assert.equal((await lethe.get(name)).memory, null);
});

test("an empty setting does not stand for the default", (t) => {
  const environment = process.env;
  t.after(() => (process.env = environment));
  for (const variable of ["LETHE_ENDPOINT", "LETHE_API_KEY", "LETHE_TLS"]) {
    process.env = { [variable]: "" };
    assert.throws(() => new Lethe(), new RegExp(`${variable} is empty`));
  }
  process.env = { LETHE_API_KEY: "another" };
  assert.throws(() => new Lethe({ apiKey: "" }), /apiKey/);
});

test("an endpoint that says 503 hides no floor", async (t) => {
  const read = async (faults) => {
    const fenced = await proxy(t, endpoint, [refuse(403, "below_floor")]);
    const other = await proxy(t, endpoint, faults);
    return new Lethe({ endpoint: [fenced.url, other.url], timeoutMs: 2000 }).list({ owner: newOwner() });
  };
  const unavailable = refuse(503, "unavailable");
  await assert.rejects(read(Array(2).fill(() => [503, {}, "no healthy upstream"])), BelowFloorError);
  await assert.rejects(read(Array(100).fill(unavailable)), BelowFloorError);
  await read(Array(2).fill(unavailable)); // it still holds a lease, and an election ends
});
