// The cluster knows its owner templates.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Lethe } from "@lanternway/lethe";
import { LetheStore } from "@lanternway/lethe/langgraph";
import { allowTemplates, dev, proxy } from "./harness.js";

const { endpoint } = await dev(after);
const storeOn = (client, ...owner) => new LetheStore({ client, owner, ttl: { defaultTtl: 5 } });

test("a change of templates hides no item in silence", async () => {
  const namespace = ["memories", "coach", "ana"];
  await storeOn(endpoint, "memories/{owner}").put(namespace, "k", {});
  const changed = storeOn(endpoint, "memories/{any}/{owner}");
  for (let i = 0; i < 2; i++) {
    await assert.rejects(changed.get(namespace, "k"), { code: "invalid_request", message: /lethe templates allow/ });
  }
  assert.ok(await storeOn(endpoint, "memories/{owner}", "notes/{owner}").get(namespace, "k"));
  allowTemplates(endpoint, "memories/{any}/{owner}");
  assert.equal(await changed.get(namespace, "k"), null);
});

test("a client checks a list once", async (t) => {
  const { url, checks } = await proxy(t, endpoint);
  const client = new Lethe(url);
  for (let i = 0; i < 3; i++) await storeOn(client, "notes/{owner}").get(["notes", "ana"], "k");
  assert.equal(checks.length, 1);
});
