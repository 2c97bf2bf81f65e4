import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Lethe, OwnerClosedError } from "@lanternway/lethe";
import { dev, newOwner, proxy } from "./harness.js";

const { endpoint } = await dev(after);

test("an erase closes until a reopening, and a clearing does not", async () => {
  const [lethe, owner] = [new Lethe({ endpoint }), newOwner()];
  const save = () => lethe.put({ owner, namespace: ["notes"], key: "k", value: 1, ttlSeconds: 60 });
  const facts = ({ found, closed }) => [found, closed];
  await save();
  assert.deepEqual(facts(await lethe.clearOwner({ owner })), [true, false]);
  await save();
  assert.deepEqual(facts(await lethe.eraseOwner({ owner })), [true, true]);
  await assert.rejects(save(), OwnerClosedError);
  assert.deepEqual(facts(await lethe.eraseOwner({ owner })), [false, true]);
  await lethe.reopenOwner({ owner });
  await save();
  assert.equal((await lethe.eraseNamespace({ owner, namespace: ["Notes"] })).found, false);
  assert.equal((await lethe.eraseKey({ owner, namespace: ["notes"], key: "k" })).found, true);
});

test("a closed owner's refusal holds for an attempt whose reply was lost", async (t) => {
  const owner = newOwner();
  await new Lethe(endpoint).eraseOwner({ owner });
  const lose = (forward) => forward().then(() => {});
  const { url, seen } = await proxy(t, endpoint, [lose]);
  const saving = new Lethe(url).put({ owner, namespace: [], key: "k", value: 1, ttlSeconds: 60 });
  await assert.rejects(saving, OwnerClosedError);
  assert.equal(seen.length, 2);
});
