// A real cluster from `lethe dev`, and a real browser. Both come from the path.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { chromium } from "playwright-core";

for (const name of Object.keys(process.env)) {
  if (name.startsWith("LETHE_")) delete process.env[name];
}

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic"],
});
after(() => browser.close());

export async function cluster(t, ...flags) {
  const dir = await mkdtemp(join(tmpdir(), "lethe-"));
  const layout = ["--listen=127.0.0.1:0", "--gateways=1"]; // so that it outlives the nodes that a test kills
  const child = spawn("lethe", ["dev", `--dir=${dir}`, ...layout, "--lease=2s", ...flags], {
    stdio: ["ignore", "pipe", "ignore"],
  });
  const ended = once(child, "exit");
  const timers = [];
  t.after(async () => {
    timers.forEach(clearInterval);
    child.kill();
    await ended;
    await rm(dir, { recursive: true });
  });
  for await (const line of createInterface({ input: child.stdout })) if (line === "ready") break;
  const processes = JSON.parse(await readFile(join(dir, "processes.json")));
  const url = `http://${processes.find((p) => p.role === "gateway").address}`;

  const post = (route, body, headers) => fetch(`${url}/v1/${route}`, { method: "POST", body, headers });
  return {
    url,
    kill: (name) => process.kill(processes.find((p) => p.name === name).pid, "SIGKILL"),
    lethe: (...args) =>
      execFileSync("lethe", args, { encoding: "utf8", stdio: "pipe", env: { ...process.env, LETHE_ENDPOINT: url } }),
    async call(route, body = {}, headers = {}) {
      const response = await post(route, typeof body === "string" ? body : JSON.stringify(body), headers);
      const reply = await response.json();
      assert.ok(response.ok, JSON.stringify(reply));
      return reply;
    },
    /** Plays a process that keeps its lease, until the function that this returns is called. */
    async run(name, version) {
      const headers = { "Lethe-Process": name, "Lethe-Protocol-Version": version };
      const read = () => post("memories/list", '{"owner": "nobody"}', headers).then((r) => r.text(), String);
      await read();
      const timer = setInterval(read, 200);
      timers.push(timer);
      return () => clearInterval(timer);
    },
  };
}

/** Opens the console. The test fails if its script throws, breaks the policy, or asks another host for anything. */
export async function visit(t, url, prepare = async () => {}) {
  const page = await browser.newPage({ viewport: { width: 1200, height: 800 } });
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("dialog", (dialog) => faults.push(dialog.message()));
  page.on(
    "console",
    (message) => /Content Security Policy|Trusted/.test(message.text()) && faults.push(message.text()),
  );
  page.on("request", (request) => new URL(request.url()).origin === new URL(url).origin || faults.push(request.url()));
  t.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  page.faults = faults;
  await prepare(page);
  await page.goto(url);
  return page;
}

/** Waits until the page has each of the texts. */
export async function sees(page, ...texts) {
  for (const text of texts) await page.getByText(text).first().waitFor();
}

/** Checks that the page fits a wide and a narrow window. With SCREENSHOTS, it saves pictures in that directory. */
export async function fits(page, name) {
  for (const [look, width, colorScheme] of [
    ["narrow", 390, "light"],
    ["dark", 1200, "dark"],
    ["light", 1200, "light"],
  ]) {
    await page.setViewportSize({ width, height: 600 });
    await page.emulateMedia({ colorScheme });
    if (process.env.SCREENSHOTS) {
      await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}-${look}.png`), fullPage: true });
    }
    assert.ok(
      (await page.evaluate(() => document.documentElement.scrollWidth)) <= width,
      `${name} overflows ${width} px`,
    );
  }
}
