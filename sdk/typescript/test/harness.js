// The tests start their own `lethe dev` and `lethe-7 dev`, from the PATH, and talk to nothing else.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import http from "node:http";
import net from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { test } from "node:test";

export { randomUUID as newOwner } from "node:crypto";

for (const name of Object.keys(process.env)) {
  if (/^(LANGSMITH|LANGCHAIN|LANGGRAPH|LETHE)_/.test(name)) delete process.env[name]; // tracing, keys and addresses
}

export const keys = (memories) => memories.map((memory) => memory.key);

/** Gives the first of two free ports, below those that outgoing connections take. */
export async function freePorts() {
  const isFree = (port) =>
    new Promise((resolve) => {
      const server = net.createServer().on("error", () => resolve(false));
      server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
    });
  for (;;) {
    const port = 20_000 + Math.floor(Math.random() * 10_000);
    if ((await isFree(port)) && (await isFree(port + 1))) return port;
  }
}

export const dev = (after, ...flags) => devOf("lethe", after, "--shards=3", ...flags);

export const allowTemplates = (endpoint, ...templates) =>
  execFileSync("lethe", ["templates", "allow", ...templates, `--endpoint=${endpoint}`]);

export const allowSavers = (endpoint, ...templates) =>
  templates.forEach((template) => allowTemplates(endpoint, "--saver", template));

export const devOfRelease7 = (after) => devOf("lethe-7", after, "--nodes=1", "--shards=1");

async function devOf(binary, after, ...flags) {
  const directory = await mkdtemp(join(tmpdir(), "lethe-"));
  const port = await freePorts();
  const command = ["dev", `--dir=${directory}`, `--listen=127.0.0.1:${port}`, "--gateways=2", ...flags];
  const child = spawn(binary, command, { stdio: ["ignore", "pipe", "inherit"] });
  const ended = once(child, "exit");
  after(async () => {
    child.kill();
    await ended;
    await rm(directory, { recursive: true });
  });
  for await (const line of createInterface({ input: child.stdout })) {
    if (line !== "ready") continue;
    const processes = JSON.parse(await readFile(join(directory, "processes.json")));
    const endpoints = [port, port + 1].map((each) => `http://127.0.0.1:${each}`);
    return { endpoints, endpoint: endpoints[0], pid: (role) => processes.find((each) => each.role === role).pid };
  }
  throw new Error("lethe dev ended before it was ready");
}

/** Stands before a gateway. Each fault takes one request's forward function, and gives a reply or hangs up. */
export async function proxy(t, target, faults = []) {
  const seen = [];
  const checks = []; // of a store's templates, which meet no fault
  const server = http.createServer(async (request, response) => {
    const { method, url, headers } = request;
    const body = await text(request);
    const isCheck = url === "/v1/templates/check";
    (isCheck ? checks : seen).push({ headers, body });
    const forward = async (gateway = target) => {
      const [reply] = await once(http.request(gateway + url, { method, headers }).end(body), "response");
      return [reply.statusCode, reply.headers, await text(reply)];
    };
    const reply = await (faults.length > 0 && !isCheck ? faults.shift()(forward) : forward());
    if (reply) response.writeHead(reply[0], reply[1]).end(reply[2]);
    else response.destroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return { url: `http://127.0.0.1:${server.address().port}`, seen, checks };
}

export const refuse =
  (status, code, headers = {}) =>
  () => [status, headers, JSON.stringify({ error: { code, message: "no" } })];

/** Marks the test of a bug that is not fixed yet. It asserts the right behaviour, and must fail with that message. */
export function openBug(name, failure, body) {
  test(name, (t) => assert.rejects(body(t), failure, "the bug is gone: take out this mark, and its known issue"));
}

export const SEEDS = Array.from({ length: Number(process.env.SEEDS ?? 3) }, (_, seed) => seed);

/** Gives a function that picks one of some choices, in the same way for the same seed. */
export function seeded(seed) {
  let drawn = 0;
  return (choices) =>
    choices[createHash("sha256").update(`${seed} ${drawn++}`).digest().readUInt32BE() % choices.length];
}
