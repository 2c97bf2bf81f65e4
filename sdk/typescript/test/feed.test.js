import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { InvalidRequestError, Lethe } from "@lanternway/lethe";
import { dev, newOwner } from "./harness.js";

const { endpoint } = await dev(after);
const lethe = new Lethe(endpoint);

test("the feed has each erase with its reference", async () => {
  const owner = newOwner();
  const { receipt, ownerId } = await lethe.eraseKey({ owner, namespace: [], key: "k", reference: "语" });
  await lethe.eraseNamespace({ owner, namespace: ["n"] });
  const { erasedAt } = await lethe.receipt(receipt);
  const { erasures, cursor } = await lethe.erasures({ limit: 1 });
  assert.deepEqual(erasures, [{ ownerId, scope: "key", epoch: 1, erasedAt, reference: "语", receipt }]);
  const [next, ...others] = (await lethe.erasures({ cursor })).erasures;
  assert.deepEqual([next.scope, next.reference, others], ["namespace", null, []]);
  for (const wrong of [{ cursor: "x" }, { waitSeconds: -1 }, { waitSeconds: NaN }, { wait: 1 }])
    await assert.rejects(lethe.erasures(wrong), InvalidRequestError);
});

test("a wait outlasts the timeout", async () => {
  const { cursor } = await lethe.erasures();
  const waiting = new Lethe({ endpoint, timeoutMs: 500 }).erasures({ cursor, waitSeconds: 60 });
  await sleep(1800);
  for await (const [, erased] of lethe.eraseOwners({ owners: [newOwner()], reference: "late" })) assert(erased.receipt);
  assert.equal((await waiting).erasures[0].reference, "late");
});
