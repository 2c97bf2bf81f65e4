import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Lethe } from "@lanternway/lethe";
import { dev, newOwner } from "./harness.js";

const { endpoint } = await dev(after);

test("a follower that waits gets the next erase, with its reference", async () => {
  const lethe = new Lethe({ endpoint });
  const { cursor } = await lethe.erasures();
  const waiting = lethe.erasures({ cursor, waitSeconds: 60 });
  const { receipt, ownerId } = await lethe.eraseOwner({ owner: newOwner(), reference: "T-1" });
  const [{ erasedAt, ...entry }] = (await waiting).erasures;
  assert.deepEqual(entry, { ownerId, scope: "owner", epoch: 1, reference: "T-1", keyId: null, receipt });
  assert.deepEqual(erasedAt, (await lethe.receipt(receipt)).erasedAt);
});
