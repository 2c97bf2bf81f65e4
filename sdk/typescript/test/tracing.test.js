import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, beforeEach, test } from "node:test";
import { SpanKind, SpanStatusCode, trace } from "@opentelemetry/api";
import { NodeTracerProvider } from "@opentelemetry/sdk-trace-node";
import { Lethe } from "../dist/index.js";
import { dev, newOwner, proxy } from "./harness.js";

const { endpoint } = await dev(after);
const lethe = new Lethe({ endpoint });
after(() => lethe.close());

let spans, exports;
beforeEach(() => void ([spans, exports] = [[], []]));
const nothing = async () => {};
const onEnd = (span) => (spans.push(span), exports.pop()?.());
new NodeTracerProvider({
  spanProcessors: [{ onStart() {}, onEnd, forceFlush: nothing, shutdown: nothing }],
}).register();

const shown = ({ name, attributes, status, events }) => JSON.stringify([name, attributes, status, events]);

test("each call is a span under its caller's", async () => {
  const owner = newOwner();
  await trace.getTracer("app").startActiveSpan("turn", async (turn) => {
    await lethe.put({ owner, namespace: ["secret"], key: "secret", value: "secret", ttlSeconds: 60 });
    await lethe.search({ owner, query: "secret" });
    turn.end();
  });
  const [put, search, turn] = spans;
  assert.deepEqual([put.name, search.name], ["memories/put", "memories/search"]);
  for (const span of [put, search]) {
    assert.equal(span.parentSpanContext.spanId, turn.spanContext().spanId);
    assert.deepEqual([span.kind, span.status.code], [SpanKind.CLIENT, SpanStatusCode.UNSET]);
    assert.doesNotMatch(shown(span), new RegExp(`secret|${owner}`));
  }
});

test("a failure shows its attempts and its code, but no message", async (t) => {
  const refuse = (status, code) => () => [status, {}, JSON.stringify({ error: { code, message: "secret" } })];
  const { url } = await proxy(t, endpoint, [
    refuse(503, "unavailable"),
    refuse(404, "not_found"),
    refuse(400, "secret"),
  ]);
  const behind = new Lethe({ endpoint: url });
  t.after(() => behind.close());
  await assert.rejects(behind.touch({ owner: "ana", key: "k", ttlSeconds: 60 }), /secret/);
  await assert.rejects(behind.get({ owner: "ana", key: "k" }), { code: "secret" });
  const [touch, get] = spans;
  assert.deepEqual([touch.attributes["error.type"], touch.attributes["lethe.attempts"]], ["not_found", 2]);
  assert.equal(touch.status.code, SpanStatusCode.ERROR);
  assert.doesNotMatch(shown(touch) + shown(get), /secret/);
});

test("a slow export hands on nothing that was erased meanwhile", async () => {
  const owner = newOwner();
  await lethe.put({ owner, key: "k", value: "secret", ttlSeconds: 60 });
  exports.push(() => execFileSync("lethe", ["erase", "-o", owner, "-k", "k", `--endpoint=${endpoint}`]));
  assert.equal((await lethe.get({ owner, key: "k" })).memory, null);
});

test("a broken exporter fails no write", async () => {
  const owner = newOwner();
  exports.push(() => assert.fail("broken"));
  await lethe.put({ owner, key: "k", value: 1, ttlSeconds: 60, ifRevision: 0 });
  assert.equal((await lethe.get({ owner, key: "k" })).memory.value, 1);
});
