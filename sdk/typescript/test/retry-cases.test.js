// The table that all four clients are tested against. The Go file beside it explains its fields.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { Budget } from "../dist/budget.js";
import { Lethe } from "../dist/index.js";
import { dev, newOwner, proxy } from "./harness.js";

const table = JSON.parse(readFileSync(new URL("../../../internal/verify/retrycases/cases.json", import.meta.url)));
const { endpoint } = await dev(after);

const calls = {
  get: (lethe, owner) => lethe.get({ owner, key: "k" }),
  put: (lethe, owner) => lethe.put({ owner, key: "k", value: 1, ttlSeconds: 60 }),
  erase: (lethe, owner) => lethe.eraseKey({ owner, namespace: [], key: "k" }),
};

async function replyFor({ status, code, scope, retry_after_ms = 0, lapsed, proxied }, forward) {
  if (!status) return undefined;
  const error = { code, message: "no", scope, retry_after_ms };
  if (code) return [status, proxied ? {} : { "lethe-direct": "true" }, JSON.stringify({ error })];
  if (proxied) return [status, { "retry-after": retry_after_ms / 1000 }, "<html>"];
  const [served, headers, body] = await forward();
  return [served, { ...headers, "lethe-valid-for-ms": lapsed ? 0 : 60_000 }, body];
}

for (const { call, meets, ends } of table.calls) {
  test(`${call}: ${meets.join(", then ")}`, async (t) => {
    const answers = meets.map((name) => table.answers[name]);
    const arrivals = [];
    const faults = answers.map((answer) => (forward) => (arrivals.push(performance.now()), replyFor(answer, forward)));
    const { url, seen } = await proxy(t, endpoint, faults);
    const lethe = new Lethe({ endpoint: url });
    t.after(() => lethe.close());
    const end = await calls[call](lethe, newOwner()).then(
      () => "ok",
      (error) => error.code,
    );
    assert.deepEqual([end, seen.length], [ends, answers.length]);
    assert.equal(new Set(seen.map(({ headers }) => headers["idempotency-key"])).size, 1);
    for (let i = 1; i < arrivals.length; i++) {
      assert.ok(arrivals[i] - arrivals[i - 1] + 2 >= (answers[i - 1].retry_after_ms ?? 0)); // timers count whole ms
    }
  });
}

for (const { name, scope, steps } of table.budgets) {
  test(`the budget: ${name}`, () => {
    for (const start of [1000, 1000.1, 2047.3, 123_456_789.123]) {
      const budget = new Budget();
      for (const { at_ms, refused = 0, served = 0, take = 0, at_once = 0, in_line = 0 } of steps) {
        const now = start + at_ms;
        for (let i = 0; i < refused; i++) budget.refused("ana", scope, now);
        for (let i = 0; i < served; i++) budget.served(["ana"], now);
        const taken = { at_once: 0, in_line: 0 };
        for (let i = 0; i < take; i++) {
          try {
            taken[budget.take(["ana"], now, 60_000) ? "in_line" : "at_once"]++;
          } catch (error) {
            assert.equal(error.code, "overloaded");
          }
        }
        assert.deepEqual(taken, { at_once, in_line });
      }
    }
  });
}
