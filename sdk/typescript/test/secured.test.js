// Each kind of client, against a gateway with TLS and API keys.

import { freePorts } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { RunnableLambda } from "@langchain/core/runnables";
import { ForbiddenError, Lethe, UnauthenticatedError } from "@lanternway/lethe";
import { LetheStore } from "@lanternway/lethe/langgraph";

const [cwd, port] = [mkdtempSync(join(tmpdir(), "lethe-")), await freePorts()];
const [node, gateway] = [`127.0.0.1:${port}`, `127.0.0.1:${port + 1}`];
const children = [];
const start = (command) => children.push(spawn("lethe", command.split(" "), { cwd, stdio: "ignore" }));
const run = (command) => execFileSync("lethe", command.split(" "), { cwd, encoding: "utf8", stdio: "pipe" }).trim();
after(async () => {
  await Promise.all(children.map((child) => child.kill("SIGKILL") && once(child, "exit")));
  rmSync(cwd, { recursive: true });
});

run("certs .");
start(`node --tls=node --id=1 --peers=1=${node} --dir=data --witness-dir=.`);
start(`gateway --tls=gateway --nodes=${node} --listen=${gateway} --langgraph-owner={owner} --default-ttl=1h`);
run(`key create root --roles=admin --tls=node --nodes=${node}`);
const apiKey = run(`key create ana --roles=read,write,erase --owner=ana --tls=node --nodes=${node}`);
const [endpoint, caFile] = [`https://${gateway}`, join(cwd, "ca.crt")];
const ca = readFileSync(caFile);

test("the client", async () => {
  const [lethe, name] = [new Lethe({ endpoint, apiKey, ca }), { owner: "ana", namespace: [], key: "k" }];
  await lethe.put({ ...name, value: 1, ttlSeconds: 60 });
  assert.equal((await lethe.get(name)).memory.value, 1);
  assert.equal((await lethe.receipt((await lethe.eraseKey(name)).receipt)).epoch, 1);
  await assert.rejects(lethe.put({ ...name, owner: "bob", value: 1, ttlSeconds: 60 }), ForbiddenError);
  for (const wrong of [undefined, apiKey.slice(0, -4) + "aaaa"]) {
    await assert.rejects(new Lethe({ endpoint, apiKey: wrong, ca }).get(name), UnauthenticatedError);
  }
  await assert.rejects(new Lethe({ endpoint, apiKey, timeoutMs: 300_000 }).get(name), {
    code: "unavailable",
    message: /certificate/,
  });
});

test("requests and replies larger than a socket's buffer", async () => {
  const [lethe, scope] = [new Lethe({ endpoint, apiKey, ca }), { owner: "ana", namespace: ["large"] }];
  const value = "🍵 tea".repeat(120_000);
  const operations = [..."0123456"].map((key) => ({ put: { namespace: ["large"], key, value, ttlSeconds: 60 } }));
  await lethe.batch({ owner: "ana", operations });
  assert.equal((await lethe.get({ ...scope, key: "6" })).memory.value, value);
  await lethe.eraseNamespace(scope);
});

test("the environment", async (t) => {
  t.after(() => delete process.env.LETHE_TLS);
  for (const path of [caFile, join(cwd, "gateway")]) {
    process.env.LETHE_TLS = path;
    await new Lethe({ endpoint, apiKey }).list({ owner: "ana" });
  }
  process.env.LETHE_TLS = "missing.crt";
  assert.throws(() => new Lethe(endpoint), /missing\.crt.*LETHE_TLS/);
});

test("the stock LangGraph client", () => {
  // It has no option for the authority, and Node reads this variable only when it starts.
  const env = { ...process.env, NODE_EXTRA_CA_CERTS: caFile };
  const input = `
    import { Client } from "@langchain/langgraph-sdk";
    const connect = (apiKey) => new Client({ apiUrl: "${endpoint}", apiKey }).store;
    const [store, status] = [connect("${apiKey}"), (error) => error.status];
    await store.putItem(["ana"], "stock", { text: "tea" });
    console.log(
      (await store.getItem(["ana"], "stock")).value.text,
      await store.getItem(["bob"], "stock").catch(status),
      await connect(null).getItem(["ana"], "stock").catch(status),
    );`;
  assert.equal(execFileSync(process.execPath, ["--input-type=module"], { input, env }).toString(), "tea 403 401\n");
});

test("a key that cannot read is held to what its run has read with another", async () => {
  const keys = [apiKey, run(`key create writer --roles=write --tls=node --nodes=${node}`)];
  const [reader, writer] = keys.map(
    (apiKey) =>
      new LetheStore({ client: new Lethe({ endpoint, apiKey, ca }), owner: "{owner}", ttl: { defaultTtl: 1 } }),
  );
  const summarize = RunnableLambda.from(async (erased) => {
    await reader.get(["ana", "health"], "k");
    await reader.client.eraseNamespace({ owner: "ana", namespace: ["{owner}", erased] });
    await writer.put(["cy"], "unrelated", {});
    await writer.put(["ana"], erased, {});
  });
  await reader.client.clearOwner({ owner: "ana" });
  await reader.put(["ana", "health"], "k", {});
  await summarize.invoke("unread");
  await assert.rejects(summarize.invoke("health"), /namespace/);
  await assert.rejects(RunnableLambda.from(() => writer.put(["ana"], "k", {})).invoke({}), /let the key read/);
  assert.deepEqual(
    (await reader.search(["ana"])).map(({ key }) => key),
    ["unread"],
  );
});
