import assert from "node:assert/strict";
import { createPublicKey, verify } from "node:crypto";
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

test("a proof is a JSON Web Signature that other software can verify", async () => {
  const [lethe, owner] = [new Lethe({ endpoint }), newOwner()];
  const { receipt } = await lethe.eraseOwner({ owner });
  const [header, payload, signature] = (await lethe.proveErase(receipt, { owner })).split(".");
  const status = await (await fetch(`${endpoint}/v1/admin/status`, { method: "POST" })).json();
  const key = createPublicKey({ key: status.proof_keys[0], format: "jwk" });
  assert.ok(verify(null, Buffer.from(`${header}.${payload}`), key, Buffer.from(signature, "base64url")));
  assert.equal(JSON.parse(Buffer.from(payload, "base64url")).scope, "owner");
  await assert.rejects(lethe.proveErase(receipt, { owner, key: "k" }), { code: "not_found" });
});

test("stats count what is live", async () => {
  const [lethe, owner] = [new Lethe({ endpoint }), newOwner()];
  await lethe.put({ owner, namespace: [], key: "k", value: "tea", ttlSeconds: 60 });
  assert.deepEqual(await lethe.stats({ owner }), { memories: 1, bytes: 6 });
  await lethe.eraseOwner({ owner });
  assert.deepEqual(await lethe.stats({ owner }), { memories: 0, bytes: 0 });
});
