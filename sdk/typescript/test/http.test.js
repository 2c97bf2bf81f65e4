// The transport, against a server that answers as proxies may.

import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import { test } from "node:test";
import { Gateway } from "../dist/http.js";
import { ReplyReader } from "../dist/replies.js";

const OK = "HTTP/1.1 200 OK\r\nLETHE-Valid-For-Ms:  50 \r\n";
const WHOLE = OK + "Content-Length: 3\r\n\r\nhé";
const CHUNKED = OK + "Transfer-Encoding: Chunked\r\n\r\n";

/** Sends two requests, and gives what came of them and how many connections they took. */
async function exchange(t, answer, hangsUp) {
  const [closings, requests, outcomes] = [[], [], []];
  const server = net.createServer((socket) => {
    closings.push(new Promise((resolve) => socket.on("error", () => {}).on("close", resolve)));
    socket.on(
      "data",
      (request) => (requests.push(String(request)), hangsUp ? socket.end(answer) : socket.write(answer)),
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const host = `127.0.0.1:${server.address().port}`;
  const gateway = new Gateway(`http://${host}/my store/`, { common: "1" });
  t.after(() => (gateway.close(), server.close()));
  while (outcomes.length < 2) {
    outcomes.push(await gateway.post("/v1", { own: "2" }, '"é"', 10_000));
    if (hangsUp) await closings.at(-1);
  }
  return { outcomes, connections: closings.length, requests, host };
}

const gist = ({ status, headers, body }) => [status, headers["lethe-valid-for-ms"], body];

for (const [answer, hangsUp, connections] of [
  [WHOLE, false, 1],
  [WHOLE, true, 2],
  [CHUNKED + "1;x=y\r\nh\r\n2\r\né\r\n0\r\n\r\n", false, 1],
  [CHUNKED + "03\r\nhé\r\n0\r\nLethe-Valid-For-Ms: 750\r\n\r\n", false, 1],
  ["HTTP/1.1 103 Early Hints\r\nLethe-Valid-For-Ms: 750\r\n\r\n" + WHOLE, false, 1],
  [WHOLE.replace("OK\r\n", "OK\r\nX-Content-Length: 1\r\n"), false, 1],
  [OK + "\r\nhé", true, 2],
  [WHOLE.replace("1.1", "1.0"), false, 2],
  [WHOLE.replace("OK\r\n", "OK\r\nConnection: close\r\n"), false, 2],
  [WHOLE + WHOLE.replace("h", "n"), false, 2],
]) {
  test(`a reply is read, wherever it is cut: ${JSON.stringify(answer)}`, async (t) => {
    const got = await exchange(t, answer, hangsUp);
    assert.deepEqual([got.outcomes.map(gist), got.connections], [Array(2).fill([200, "50", "hé"]), connections]);
    const bytes = Buffer.from(answer);
    for (let size = 1; size < bytes.length; size++) {
      const [reader, shared] = [new ReplyReader(), Buffer.alloc(size)];
      let reply;
      for (let at = 0; at < bytes.length && !reply; at += size)
        reply = reader.feed(shared.subarray(0, bytes.copy(shared, 0, at)));
      assert.deepEqual(gist(reply ?? reader.end()), [200, "50", "hé"]);
    }
  });
}

test("half a reply is none, nor is one whose end is in doubt", async (t) => {
  for (const answer of [
    "",
    OK,
    WHOLE.slice(0, -1),
    CHUNKED + "1\r\nh\r\n",
    CHUNKED + "1\r\nhi\r\n0\r\n\r\n",
    CHUNKED + "-1\r\nh\r\n0\r\n\r\n",
    OK + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nhi",
    OK + "Content-Length: 0x2\r\n\r\nhi",
    OK + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
    OK + "Transfer-Encoding: gzip\r\n\r\n0\r\n\r\n",
    "SSH-2.0\r\n\r\n",
  ]) {
    const { outcomes } = await exchange(t, answer, true);
    assert.deepEqual([answer, ...outcomes.map(({ sent }) => sent)], [answer, true, true]);
  }
});

test("a long body is not taken for a long head", () => {
  const reader = new ReplyReader();
  for (let length = 1000; length < 300_000; length += 7001) {
    const bytes = Buffer.from(`${OK}Content-Length: ${length}\r\n\r\n${"x".repeat(length)}`);
    assert.equal(reader.feed(bytes.subarray(0, 20)), undefined);
    assert.deepEqual([reader.feed(bytes.subarray(20)).body.length, reader.reusable], [length, true]);
  }
});

test("endless headers are not kept", () => {
  assert.throws(() => new ReplyReader().feed(Buffer.from(OK + "x".repeat(1 << 17))), /header size/);
});

test("an endpoint may have a path", async (t) => {
  const { requests, host } = await exchange(t, WHOLE, false);
  const head = `POST /my%20store/v1 HTTP/1.1\r\nhost: ${host}\r\ncommon: 1\r\nown: 2\r\ncontent-length: 4`;
  assert.equal(requests[0], `${head}\r\n\r\n"é"`);
});

test("a known head is read as a new one is, whole or cut anywhere", () => {
  const read = (reader, parts) => {
    try {
      const replies = parts.flatMap((part) => (part.length > 0 && reader.feed(part)) || []);
      return [replies, replies.length > 0 && reader.reusable];
    } catch {
      return null;
    }
  };
  for (const rest of [
    "2\r\n\r\nno",
    "0\r\n\r\n",
    "3\r\n\r\nno",
    "1\r\n\r\nno",
    "02\r\n\r\nno",
    "2\r\nConnection: close\r\n\r\nno",
    "2\r\nTransfer-Encoding: chunked\r\n\r\nno",
    "2\r\nLethe-Route: 1 2\r\n\r\nno",
    `${Buffer.byteLength(WHOLE)}\r\n\r\n${WHOLE}`,
  ]) {
    const bytes = Buffer.from(`${OK}Content-Length: ${rest}`);
    for (let cut = 0; cut < bytes.length; cut++) {
      const [parts, known] = [[bytes.subarray(0, cut), bytes.subarray(cut)], new ReplyReader()];
      assert.equal(known.feed(Buffer.from(WHOLE)).headers, known.feed(Buffer.from(WHOLE)).headers);
      assert.deepEqual(read(known, parts), read(new ReplyReader(), parts));
    }
  }
});

test("each request on a connection has its own timeout", { timeout: 30_000 }, async (t) => {
  const answers = { now: (socket) => socket.write(WHOLE), late: (socket) => setTimeout(answers.now, 600, socket) };
  const server = net.createServer((socket) =>
    socket.on("error", () => {}).on("data", (request) => answers[String(request).split("\n").at(-1)]?.(socket)),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  const gateway = new Gateway(`http://127.0.0.1:${server.address().port}`, {});
  t.after(() => (gateway.close(), server.close()));
  await gateway.post("/", {}, "now", 500);
  assert.equal((await gateway.post("/", {}, "late", 200_000)).status, 200);
  assert.equal((await gateway.post("/", {}, "never", 50)).cause.message, "timed out");
  await gateway.post("/", {}, "now", 300);
  assert.equal((await gateway.post("/", {}, "never", 600)).cause.message, "timed out");
});
