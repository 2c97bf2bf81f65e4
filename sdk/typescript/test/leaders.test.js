// A client that knows several gateways goes to the one inside an owner's leader.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Lethe } from "@lanternway/lethe";
import { Gateway } from "../dist/http.js";

const written = (headers) => ({ status: 200, headers, body: '{"revision":1,"epoch":0,"expires_at":null}' });

/** Made-up nodes, at http://n1 and so on, in made-up time. */
function madeUp(t) {
  const lethe = new Lethe({ endpoint: ["http://n1", "http://n2", "http://n3"] });
  const nodes = { leaders: { a: "3", b: "1" }, faults: {}, now: 0, asked: "" };
  t.mock.method(performance, "now", () => nodes.now);
  t.mock.method(Date, "now", () => nodes.now);
  t.mock.method(Gateway.prototype, "post", async function (_path, _headers, body) {
    const node = this.url.at(-1);
    nodes.asked += node;
    return nodes.faults[node] ?? written({ "lethe-route": `${node} ${nodes.leaders[JSON.parse(body).owner]}` });
  });
  nodes.askedBy = async (owners) => {
    nodes.asked = "";
    for (const owner of owners) await lethe.put({ owner, namespace: [], key: "k", value: 1, ttlSeconds: 60 });
    return nodes.asked;
  };
  return nodes;
}

test("calls find the leader, and follow it", async (t) => {
  const nodes = madeUp(t);
  assert.equal(await nodes.askedBy("aaaaba"), "123313");
  nodes.leaders.a = "2";
  assert.equal(await nodes.askedBy("aa"), "32");
});

test("a leader that is not listed is looked for once", async (t) => {
  const nodes = madeUp(t);
  nodes.leaders.a = "9";
  assert.equal(await nodes.askedBy("aaaaa"), "12311");
});

test("separate gateways are only for failing over", async (t) => {
  const nodes = madeUp(t);
  nodes.faults[1] = written({});
  assert.equal(await nodes.askedBy("aaa"), "111");
});

test("a leader out of reach is left alone for a while", async (t) => {
  const nodes = madeUp(t);
  await nodes.askedBy("aaa");
  nodes.faults[3] = { cause: new Error("refused"), sent: false };
  assert.equal(await nodes.askedBy("aaa"), "3111");
  Object.assign(nodes, { faults: {}, now: 2000 });
  assert.equal(await nodes.askedBy("a"), "3");
});
