// A client's calls for one shard beside those for another.

import { openBug } from "./harness.js"; // first, since it turns tracing off
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { Lethe } from "@lanternway/lethe";

/** A gateway keeps a silent shard's calls waiting. Another owner's must not wait for them. */
async function getBesideASilentShard(t, waiting, signal) {
  const gateway = http.createServer(async (request, response) => {
    if ((await text(request).catch(() => "silent")).includes("silent")) return;
    response.writeHead(200, { "lethe-valid-for-ms": "750" }).end(JSON.stringify({ memory: null, epoch: 0 }));
  });
  await once(gateway.listen(0, "127.0.0.1"), "listening");
  const lethe = new Lethe({ endpoint: `http://127.0.0.1:${gateway.address().port}`, timeoutMs: 60_000 });
  t.after(() => gateway.close().closeAllConnections());
  const get = (owner, signal) => lethe.get({ owner, namespace: ["notes"], key: "k" }, { signal });
  const callers = Array.from({ length: waiting }, () => new AbortController());
  const calls = Promise.allSettled(callers.map((caller, i) => get(`silent ${i}`, caller.signal)));
  try {
    assert.ok(!(await get("ada", signal)).memory);
  } finally {
    for (const caller of callers) caller.abort();
    await calls;
  }
}

test("a few calls for a silent shard hold up no other", (t) => getBesideASilentShard(t, 63));

openBug("many calls for a silent shard hold up no other", /timeout/, (t) =>
  getBesideASilentShard(t, 100, AbortSignal.timeout(3000)),
);
