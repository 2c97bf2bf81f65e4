import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { cluster, fits, sees, visit } from "./stage.js";

const put = (c, owner, key, value, namespace = ["notes"]) =>
  c.call("memories/put", { owner, namespace, key, value, ttl_seconds: 3600 });

const rekey = (c, name, version, from, to, ...flags) =>
  c.lethe(
    "migrate",
    "start",
    name,
    `--version=${version}`,
    `--from=${JSON.stringify({ namespace: [from] })}`,
    `--to=${JSON.stringify({ namespace: [to] })}`,
    ...flags,
  );

async function ask(page, tab, fields) {
  await page.getByRole("link", { name: tab }).click();
  for (const [label, text] of Object.entries(fields)) await page.getByLabel(label).fill(text);
  await page.keyboard.press("Enter");
}

test("a release, from rest to a lost node", async (t) => {
  const c = await cluster(t, "--nodes=5", "--shards=20");
  const page = await visit(t, c.url);
  await sees(page, "The release can go on.", "20 whole", "5 up");

  for (let owner = 0; owner < 60; owner++) {
    const operations = Array.from({ length: 100 }, (_, i) => ({
      put: { namespace: ["notes"], key: `${i}`, value: i, ttl_seconds: 3600 },
    }));
    await c.call("memories/batch", { owner: `user-${owner}`, operations });
  }
  c.lethe("policy", "set", "turns", "--max-ttl=30d", "--version=2");
  rekey(c, "episodic-notes", 2, "notes", "episodic", "--rate=60");
  const stop = await c.run("summarizer-7", 1);
  for (const name of ["assistant-1", "assistant-2"]) await c.run(name, 2);
  c.lethe("floor", "raise", "2");
  await sees(page, "The release must wait.", "for summarizer-7", /^[\d,]{5} of 6,000 rows moved/);
  await sees(page, /^The move is \d+% done, [\d,]+ rows a second, about .* left/);
  await fits(page, "overview");
  const facts = await page.locator(".finding b").allTextContents();
  for (const fact of facts) assert.ok(c.lethe("status").includes(fact), `lethe status lacks: ${fact}`);

  stop();
  c.lethe("migrate", "throttle", "episodic-notes", "max");
  await sees(page, "The release can go on.", "lethe migrate commit");

  await page.getByRole("link", { name: "Proofs" }).click();
  await page.getByText("The app floor rose from 1 to 2").click();
  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download" }).click();
  assert.match(c.lethe("floor", "verify", await (await download).path()), /The proof holds/);
  await fits(page, "proofs");

  await page.getByRole("link", { name: "Overview" }).click();
  c.kill("node-2");
  await sees(page, "Node 2 is down.", "short of a replica");
  c.kill("node-3");
  await sees(page, "The release cannot go on.");
  c.kill("gateway-1");
  await sees(page, "The gateway cannot be reached.");
  assert.equal(await page.getByText("The release").count(), 0);
});

test("text stays text, in every field", async (t) => {
  const c = await cluster(t, "--purge-within=4s");
  const markup = (field) => `<img src=x onerror=alert(1)><b id="${field}">'</script>${"W".repeat(120)}`;
  const [owner, label, key, name, caller, capped] = ["owner", "label", "key", "name", "caller", "capped"].map(markup);
  await put(c, owner, key, { [markup("field")]: markup("value") }, [label]);
  await put(c, owner, "a\u202eb\nc", "日本語");
  await c.call(
    "memories/put",
    `{"owner": ${JSON.stringify(owner)}, "key": "n", "value": [12345678901234567890123, 1.50], "ttl_seconds": 600}`,
  );
  await c.call("admin/policies/set", { namespace: [capped], max_ttl_seconds: 60, version: 9 });
  rekey(c, name, 3, label, markup("to"), "--wait");
  c.lethe("migrate", "rollback", name, "--wait");
  await c.run(caller, 1);
  c.lethe("floor", "raise", "2");

  const page = await visit(t, c.url);
  const onlyText = async (picture) => {
    assert.equal(await page.locator("#view :is(img, script, [id])").count(), 0);
    await fits(page, picture);
  };
  await sees(page, name, `for ${caller}`, "capped", "left out");
  await onlyText("hostile-overview");

  await page.getByRole("link", { name: "Proofs" }).click();
  await page.getByText(name).click();
  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download" }).click();
  assert.match(c.lethe("migrate", "verify", await (await download).path()), /The report holds/);
  await onlyText("hostile-proofs");

  await ask(page, "Memories", { Owner: owner });
  await sees(
    page,
    owner,
    key,
    JSON.stringify(markup("value")),
    "a\\u202eb\\u000ac",
    "日本語",
    "[12345678901234567890123,1.50]",
  );
  await onlyText("hostile-memories");
  assert.ok(!page.url().includes("owner"));

  const { receipt } = await c.call("erase", { owner, scope: "owner" });
  await sees(page, "No live memories.");
  await ask(page, "Receipts", { Receipt: markup("receipt") });
  await sees(page, "this is not a receipt");
  await ask(page, "Receipts", { Receipt: receipt });
  await sees(page, "Erased and purged.");
  await onlyText("receipt");

  await assert.rejects(
    page.evaluate(() => document.body.insertAdjacentHTML("afterbegin", "<p>")),
    /Trusted/,
  );
  page.faults.length = 0;
});

test("memories: pages, search, and a reply that comes too late", async (t) => {
  const c = await cluster(t);
  await put(c, "ana", "drink", { likes: "green tea" }, ["prefs"]);
  for (let i = 0; i < 20; i++) await put(c, "ana", `turn-${i}`, { text: `Message number ${i}` }, ["turns"]);
  const page = await visit(t, c.url);
  await ask(page, "Memories", { Owner: "ana" });
  await page.getByRole("button", { name: "Older" }).click();
  await sees(page, "green tea");
  await page.getByRole("button", { name: "Newer" }).click();
  await sees(page, "turn-19");
  await fits(page, "memories");
  await ask(page, "Memories", { Words: "tea" });
  await sees(page, "green tea", "Best match");

  // The first reply is held back until its memory has been erased.
  await put(c, "bo", "k", "a secret");
  let held;
  await page.route(
    "**/memories/list",
    async (route) => {
      const response = await route.fetch();
      held = await response.text();
      await c.call("erase", { owner: "bo", scope: "owner" });
      await route.fulfill({ response });
    },
    { times: 1 },
  );
  await ask(page, "Memories", { Owner: "bo", Words: "" });
  const first = await page.locator("#view .card", { hasText: "epoch" }).filter({ hasText: /^bo/ }).textContent();
  assert.match(held, /a secret/);
  assert.match(first, /No live memories/);
});

test("the console has no rights but its user's key", async (t) => {
  const c = await cluster(t);
  await put(c, "ana", "drink", "green tea");
  const bearer = (key) => ({ Authorization: `Bearer ${key}` });
  const create = async (key, headers) => {
    const { key: secret } = await c.call("admin/keys/create", key, headers);
    while ((await fetch(`${c.url}/v1/nodes`, { headers: bearer(secret) })).status === 401) await sleep(50);
    return secret;
  };
  const admin = await create({ name: "admin", roles: ["admin"] });
  const reader = await create({ name: "reader", roles: ["read"], owner: "ana" }, bearer(admin));
  const page = await visit(t, c.url);
  const useKey = async (key) => {
    await page.getByLabel("API key").fill(key);
    await page.keyboard.press("Enter");
  };
  await sees(page, "This cluster needs an API key");
  await fits(page, "key");
  await useKey("wrong");
  await sees(page, "missing, wrong or revoked");
  await useKey(admin);
  await sees(page, "The release can go on.");

  await ask(page, "Memories", { Owner: "ana" });
  await sees(page, "lacks the role read");
  await useKey(reader);
  await sees(page, "green tea");
  await ask(page, "Memories", { Owner: "bo" });
  await sees(page, "confined to other owners");
  await ask(page, "Memories", { Owner: "ana" });
  await sees(page, "green tea");
  assert.equal(await page.evaluate(() => localStorage.length + sessionStorage.length + document.cookie.length), 0);

  await page.getByRole("button", { name: "Forget the key" }).click();
  await page.getByLabel("API key").waitFor();
  assert.equal(await page.getByText("green tea").count(), 0);
});

test("300 nodes and 2,000 leases fit in two screens", async (t) => {
  const c = await cluster(t);
  await c.run("assistant", 1);
  c.lethe("floor", "raise", "2");
  c.kill("node-3");
  let status;
  do {
    await sleep(200);
    status = await c.call("admin/status");
  } while (status.nodes[2].up || status.release.signal !== "wait");

  // A real reply, with its lists made longer.
  const many = (n, like, change) => Array.from({ length: n }, (_, i) => ({ ...like, ...change(i) }));
  const node = (i) => (i % 300) + 1;
  status.nodes = many(300, status.nodes[0], (i) => ({
    id: node(i),
    zone: `eu-west-1${"abc"[i % 3]}`,
    up: i % 41 !== 2,
  }));
  status.shards = many(1200, status.shards[0], (i) => ({
    id: i + 1,
    range: { first: i * 3579139, last: (i + 1) * 3579139 - 1 },
    replicas: [node(i), node(i + 1), node(i + 2)],
    leader: i === 700 ? 0 : node(i),
  }));
  status.leases = many(2000, status.leases[0], (i) => ({
    process: `assistant-${i}`,
    callers: [],
    versions: { app: i % 9 ? 2 : 1 },
  }));
  status.raises[0].holdouts = status.leases.filter((lease) => lease.versions.app === 1);

  const page = await visit(t, c.url, (page) =>
    page.route("**/admin/status", (route) => route.fulfill({ json: status })),
  );
  await sees(page, "292 up", "8 down", "1 without a leader", "1,777 leases", "and 218 more");
  await fits(page, "large");
  assert.ok((await page.evaluate(() => document.documentElement.scrollHeight)) < 1800);
  await page.getByText("All 300 nodes").click();
  await page.getByRole("cell", { name: "300", exact: true }).first().waitFor();
});
