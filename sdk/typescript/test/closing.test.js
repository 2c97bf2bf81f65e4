import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Lethe, OwnerClosedError } from "@lanternway/lethe";
import { dev, newOwner } from "./harness.js";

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
