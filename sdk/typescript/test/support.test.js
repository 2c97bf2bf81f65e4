// The saver refuses a LangGraph that it does not work with.

import { dev, newOwner } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cp, mkdir, mkdtemp, readFile, rm, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { build } from "rolldown";
import { OLDEST_LANGGRAPH } from "../dist/langgraph/checkpointer/support.js";

const { endpoint } = await dev(after);
const root = join(import.meta.dirname, "..");

const SAVER = `
  import { LetheSaver } from "@lanternway/lethe/langgraph";
  const saver = new LetheSaver({ client: "${endpoint}", owner: "{owner}", ttl: { defaultTtl: 5 } });`;

/** Gives the folder of an app that has a copy of this package, above which lie the checkout's others. */
async function newApp(t, program) {
  const folder = await mkdtemp(join(tmpdir(), "lethe-"));
  t.after(() => rm(folder, { recursive: true }));
  await symlink(join(root, "node_modules"), join(folder, "node_modules"));
  for (const part of ["dist", "package.json"])
    await cp(join(root, part), join(folder, "app/node_modules/@lanternway/lethe", part), { recursive: true });
  await writeFile(join(folder, "app/main.mjs"), program);
  return join(folder, "app");
}

const run = (app, file) => promisify(execFile)(process.execPath, [join(app, file)]);

test("the package's peers begin at the oldest LangGraph", async () => {
  const { peerDependencies } = JSON.parse(await readFile(join(root, "package.json")));
  assert.equal(peerDependencies["@langchain/langgraph"], `^${OLDEST_LANGGRAPH}`);
});

test("the saver refuses an older LangGraph, and takes a later one", async (t) => {
  const app = await newApp(t, SAVER);
  const langgraph = join(app, "node_modules/@langchain/langgraph");
  await mkdir(langgraph, { recursive: true });
  await writeFile(join(langgraph, "package.json"), '{"version": "1.4.21"}');
  await assert.rejects(run(app, "main.mjs"), /does not work with @langchain\/langgraph 1.4.21; install/);
  await writeFile(join(langgraph, "package.json"), '{"version": "1.10.0"}');
  await run(app, "main.mjs");
});

test("a bundle puts no deleted conversation back, with the package inside or outside", async (t) => {
  const app = await newApp(
    t,
    `import { Command, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
    ${SAVER}
    const graph = new StateGraph(MessagesAnnotation).addNode("a", () => ({})).addEdge(START, "a");
    const answer = new Command({ resume: "yes", update: { messages: ["secret"] }, goto: "a" });
    await graph.compile({ checkpointer: saver }).invoke(answer, { configurable: { thread_id: "${newOwner()}" } });`,
  );
  for (const [external, refusal] of [
    [[], /nothing to resume/],
    [[/^@lanternway/], /another copy of LangChain/],
  ]) {
    const output = { file: join(app, "bundle.mjs"), codeSplitting: false };
    await build({ input: join(app, "main.mjs"), platform: "node", external, output, logLevel: "silent" });
    await assert.rejects(run(app, "bundle.mjs"), refusal);
  }
});
