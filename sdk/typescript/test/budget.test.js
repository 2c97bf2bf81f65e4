import assert from "node:assert/strict";
import { test } from "node:test";
import { Lethe, OverloadedError } from "@lanternway/lethe";
import { Budget } from "../dist/budget.js";
import { Gateway } from "../dist/http.js";

const served = {
  status: 200,
  headers: { "lethe-valid-for-ms": "600000" },
  body: '{"memory":null,"revision":1,"epoch":0,"expires_at":null,"receipt":"r"}',
};
const refusal = (scope, ms = 1) => ({
  status: 429,
  headers: { "retry-after": "1", "lethe-direct": "true" },
  body: JSON.stringify({ error: { code: "overloaded", message: "no", scope, retry_after_ms: ms } }),
});
const name = (owner) => ({ owner, namespace: [], key: "k" });
const save = (lethe, owner) => lethe.put({ ...name(owner), value: 1, ttlSeconds: 60 });

/** Has a made-up gateway answer, while the budget's clock stands still. */
function answerWith(t, answer) {
  t.mock.method(performance, "now", () => 1000);
  return t.mock.method(Gateway.prototype, "post", function (_path, _headers, body) {
    return Promise.resolve(answer(JSON.parse(body), this.url));
  }).mock;
}

/** Leaves no balance, and no place in line, for the puts of the owner "noisy". */
async function spend(lethe) {
  await assert.rejects(save(lethe, "noisy"), OverloadedError);
  for (let i = 0; i < 100; i++) save(lethe, "noisy").catch(() => {});
  await new Promise(setImmediate);
}

test("a flood sends little more than is served, and ends with its cause", () => {
  const budget = new Budget();
  const offer = (from, to, perTrip) => {
    const total = { served: 0, refused: 0 };
    for (let now = from; now < to; now += 10) {
      let sent = 0;
      for (let i = 0; i < perTrip; i++) {
        try {
          sent += Number(budget.take(["all"], now, 1) === 0);
        } catch (error) {
          assert(error instanceof OverloadedError);
        }
      }
      for (; sent > 10; sent--, total.refused++) budget.refused("all", "server", now);
      for (; sent > 0; sent--, total.served++) budget.served(["all"], now);
    }
    return total;
  };
  const flood = offer(0, 3000, 40);
  assert(flood.served > 2900 && flood.refused < flood.served / 5, JSON.stringify(flood));
  assert.deepEqual(offer(3000, 4000, 5), { served: 500, refused: 0 });
});

for (const scope of ["owner", "shard", "tenant", "rate", "server"]) {
  test(`a refusal of scope ${scope} holds back no more than that`, async (t) => {
    answerWith(t, (body) => (body.owner === "noisy" && body.value ? refusal(scope, 60_000) : served));
    const lethe = new Lethe({ timeoutMs: 15 }); // too short for a place in line
    await spend(lethe);
    await assert.rejects(save(lethe, "noisy"), { scope, message: /has not sent/ });
    await lethe.get(name("noisy"));
    await lethe.eraseKey(name("noisy"));
    if (scope === "owner" || scope === "shard") await save(lethe, "quiet");
    else await assert.rejects(save(lethe, "quiet"), /has not sent/);
  });
}

for (const [what, replies] of Object.entries({
  "the repeat of a write in doubt": [{ cause: new Error("lost"), sent: true }, refusal("server")],
  "a failover": Array(2).fill({ cause: new Error("refused"), sent: false }),
})) {
  test(`the budget is not asked about ${what}`, async (t) => {
    const post = answerWith(t, () => replies.shift() ?? served);
    t.mock.getter(Budget.prototype, "inUse", () => true); // or not even the first attempt would ask
    const take = t.mock.method(Budget.prototype, "take").mock;
    await save(new Lethe({}), "ana");
    assert.deepEqual([post.callCount(), take.callCount()], [3, 1]);
  });
}

test("a full gateway is left for another", async (t) => {
  const post = answerWith(t, (_, url) => (url.includes("full") ? refusal("server", 60_000) : served));
  const lethe = new Lethe({ endpoint: ["http://full", "http://free"] });
  await Promise.all(Array.from({ length: 200 }, () => save(lethe, "ana")));
  assert.equal(post.callCount(), 264);
});

test("a call sends its time left, and its error says when to try again", async (t) => {
  const post = answerWith(t, () => refusal("tenant", 60_000));
  await assert.rejects(save(new Lethe({}), "ana"), { scope: "tenant", retryAfterMs: 60_000 });
  assert.equal(post.callCount(), 1);
  const left = Number(post.calls[0].arguments[1]["lethe-timeout-ms"]);
  assert(left > 1000 && left <= 10_000, left);
});

test("under a key's rate only its own time ends a call, however many have overtaken it", () => {
  const budget = new Budget();
  budget.refused("all", "rate", 0);
  for (let i = 0; i < 1000; i++) budget.take(["all"], 0, 2000, true);
  assert.throws(() => budget.take(["all"], 0, 1000), OverloadedError);
});

test("a write that the budget holds back after a proxy's refusal is in doubt", async (t) => {
  answerWith(t, () => ({ ...refusal("owner"), headers: {} }));
  const { mock } = t.mock.method(Budget.prototype, "take", () => 0);
  mock.mockImplementationOnce(() => {
    throw new OverloadedError("held back");
  }, 1);
  await assert.rejects(save(new Lethe(), "ana"), { code: "outcome_unknown" });
});
