// Shows that the saver's tests can fail. Each bug is an edit of the built saver, which exists only as it is loaded.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const BUGS = [
  {
    mistake: "saves without its run's guard",
    edit: ["thread.js", "new Sender(this.client, this.visit?.guard,", "new Sender(this.client, undefined,"],
    catcher: "a delete counts from the run's start",
  },
  {
    mistake: "lets its own delete hide another's",
    edit: ["visits.js", "before && before.epoch > since", "false"],
    catcher: "a run may delete a thread from outside it",
  },
  {
    mistake: "sends a run's deletes of one thread at once",
    edit: ["thread.js", "deletes.get(this.key)", "undefined"],
    catcher: "a run may delete a thread several times at once",
  },
];

const moduleOf = (source) => `data:text/javascript,${encodeURIComponent(source)}`;

/** Gives a module that has Node load another text in place of a file. */
function overlay(url, source) {
  const mutant = JSON.stringify({ format: "module", source, shortCircuit: true });
  const hook = `export const load = (url, context, next) => url === ${JSON.stringify(url)} ? ${mutant} : next(url, context)`;
  return moduleOf(`import { register } from "node:module"; register(${JSON.stringify(moduleOf(hook))})`);
}

for (const { mistake, edit, catcher } of BUGS) {
  test(`a saver is caught that ${mistake}`, async () => {
    const [file, old, planted] = edit;
    const url = new URL(`../dist/langgraph/checkpointer/${file}`, import.meta.url);
    const parts = (await readFile(url, "utf8")).split(old);
    assert.equal(parts.length, 2, "make the bug fit the code again");
    const flags = [`--import=${overlay(url, parts.join(planted))}`, `--test-name-pattern=^${catcher}`];
    const tests = fileURLToPath(new URL("saver.test.js", import.meta.url));
    const env = { ...process.env, NODE_TEST_CONTEXT: undefined }; // so that it reports as text
    const { stdout } = await promisify(execFile)(process.execPath, [...flags, "--test-reporter=tap", tests], {
      env,
    }).catch((failure) => failure);
    assert.match(stdout, new RegExp(`^not ok \\d+ - ${catcher}[^]*(StaleEpochError|Missing expected rejection)`, "m"));
  });
}
