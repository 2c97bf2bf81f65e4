import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { InvalidRequestError, Lethe, OwnerClosedError, verifyReceipt } from "@lanternway/lethe";
import { dev, newOwner } from "./harness.js";

const { endpoint } = await dev(after);
const lethe = new Lethe(endpoint);
const put = (owner) => lethe.put({ owner, namespace: [], key: "k", value: 1, ttlSeconds: 60 });

test("a closed owner takes no write until it is reopened", async () => {
  const owner = newOwner();
  for (const wrong of [{ closeForSeconds: 0 }, { closeForSeconds: NaN }, { closeFor: 60 }]) {
    await assert.rejects(lethe.eraseOwner({ owner, ...wrong }), InvalidRequestError);
  }
  const { receipt, closedUntil } = await lethe.eraseOwner({ owner, closeForSeconds: 60 });
  assert.equal(closedUntil - (await lethe.receipt(receipt)).erasedAt, 60_000);
  await assert.rejects(put(owner), OwnerClosedError);
  await lethe.reopenOwner({ owner });
  await put(owner);
});

test("each of many owners gets its result", async () => {
  const owners = Array.from({ length: 120 }, newOwner).with(7, "");
  const results = new Map();
  for await (const [owner, result] of lethe.eraseOwners({ owners, closeForSeconds: 60 })) results.set(owner, result);
  assert.deepEqual([...results.keys()], owners);
  for (const [owner, result] of results) assert.ok(owner ? result.closedUntil : result instanceof InvalidRequestError);
  await assert.rejects(put(owners.at(-1)), OwnerClosedError);
  await assert.rejects(lethe.eraseOwners({ owners: "ana" }).next(), /one string/);
});

test("a raw line of a file is not taken for a name", async () => {
  for (const line of ["ana\n", "ana\r", "\uFEFFana"]) {
    const { value } = await lethe.eraseOwners({ owners: [line] }).next();
    assert.ok(value[1] instanceof InvalidRequestError);
  }
});

test("an abort ends the erases of an endless list", async () => {
  const stop = new AbortController();
  let [taken, given] = [0, 0];
  function* owners() {
    for (; ; taken++) yield newOwner();
  }
  await assert.rejects(async () => {
    for await (const [owner] of lethe.eraseOwners({ owners: owners() }, { signal: stop.signal })) {
      assert.ok(owner && taken - given++ < 48);
      stop.abort();
    }
  }, /aborted/);
});

test("a proof holds only for its own erase, and only as it was signed", async () => {
  const [owner, keys] = [newOwner(), execFileSync("lethe", ["status", "--receipt-keys", `--endpoint=${endpoint}`])];
  const names = [{ owner }, { owner, namespace: ["é", "🍵"] }, { owner, namespace: ["é"], key: "🍵" }];
  const erases = [
    await lethe.eraseOwner(names[0]),
    await lethe.eraseNamespace(names[1]),
    await lethe.eraseKey(names[2]),
  ];
  for (const [i, erased] of erases.entries()) {
    const status = await lethe.receipt({ receipt: erased.receipt, ...names[i] });
    for (const proof of [erased.proof, status.proof]) {
      const { state, epoch, erasedAt } = verifyReceipt(proof, JSON.parse(keys), names[i]);
      assert.deepEqual([state, epoch, erasedAt], ["erased", erased.epoch, status.erasedAt]);
      for (const wrong of names.with(i, { ...names[i], owner: "bo" })) {
        assert.throws(() => verifyReceipt(proof, keys, wrong), /another erase/);
      }
    }
  }
  const [ofOwner, , ofKey] = await Promise.all(erases.map(({ receipt }) => lethe.receipt(receipt)));
  assert.equal(verifyReceipt(ofOwner.proof, String(keys), { owner }).epoch, 1);
  assert.throws(() => verifyReceipt(ofKey.proof, keys, { owner }), /does not say/);
  for (const [proof, publicKeys, message] of [
    [ofOwner.proof.replace(/[^.]+$/, ofKey.proof.split(".")[2]), keys, /forged/],
    [ofOwner.proof.replace(/[^.]+$/, ""), keys, /forged/],
    [ofOwner.proof.replace(/.$/, (last) => String.fromCharCode(last.charCodeAt() + 1)), keys, /altered/], // spare bits
    [erases[0].receipt, keys, /not a proof/],
    [undefined, keys, /not a proof/],
    [ofOwner.proof, { keys: [] }, /not among/],
    [ofOwner.proof, "keys.json", /receipt-keys/],
  ]) {
    assert.throws(() => verifyReceipt(proof, publicKeys), { code: "invalid_proof", message });
  }
});
