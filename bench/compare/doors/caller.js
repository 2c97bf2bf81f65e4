// Makes the turns that compare sends it through one Node.js door: caller.js DOOR SYSTEM ADDRESS.
// Each door leaves its reads as its library returns them, with the values parsed. The digest is made off the clocks.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { crc32 } from "node:zlib";
import pg from "pg";

const [name, system, address] = process.argv.slice(2);

async function lethe() {
  const { Lethe } = await import(process.env.LETHE_MODULE);
  const client = new Lethe({ endpoint: address.split(",") });
  const put = ({ namespace, key, value }) => ({ namespace: [namespace], key, value, ttlSeconds: 86400 });
  return {
    load: (records) => client.batch({ owner: records[0].owner, operations: records.map((r) => ({ put: put(r) })) }),
    list: (owner, namespace) => client.list({ owner, namespace: [namespace], limit: 20 }),
    get: ({ owner, namespace, key }) => client.get({ owner, namespace: [namespace], key }),
    put: (record) => client.put({ owner: record.owner, ...put(record) }),
    rows: (result) => result.memories ?? [result.memory],
    close: () => client.close(),
  };
}

/** One pipelined connection, which is quicker than a pool, with prepared statements. */
async function postgres() {
  const client = new pg.Client({ connectionString: address, pipeline: true });
  await client.connect();
  const statement = (name, text) => (values) => client.query({ name, text, values });
  const live = "select rank as key, value from memories where scope = $1 and expires_at > now()";
  const list = statement("list", `${live} order by rank desc limit 20`);
  const get = statement("get", `${live} and rank = $2`);
  const insert = statement(
    "put",
    `insert into memories values ($1, $2, now() + interval '1 day', $3)
       on conflict (scope, rank) do update set expires_at = excluded.expires_at, value = excluded.value`,
  );
  const put = ({ owner, namespace, key, value }) => insert([`${owner}/${namespace}`, key, value]);
  return {
    load: (records) => Promise.all([client.query("begin"), ...records.map(put), client.query("commit")]),
    list: (owner, namespace) => list([`${owner}/${namespace}`]),
    get: ({ owner, namespace, key }) => get([`${owner}/${namespace}`, key]),
    put,
    rows: (result) => result.rows,
    close: () => client.end(),
  };
}

const door = await { lethe, postgres }[system]();

async function read({ owner, lists, gets }) {
  if (name === "typescript-at-once")
    return Promise.all([...lists.map((n) => door.list(owner, n)), ...gets.map(door.get)]);
  const results = [];
  for (const namespace of lists) results.push(await door.list(owner, namespace));
  for (const get of gets) results.push(await door.get(get));
  return results;
}

const seconds = () => performance.now() / 1000;

async function make(turn) {
  const [before, began] = [process.cpuUsage(), seconds()];
  const results = await read(turn);
  const readWait = seconds() - began;
  await door.put(turn.put);
  const [wait, used] = [seconds() - began, process.cpuUsage(before)];
  const shown = results.flatMap((each) => [...door.rows(each).map(({ key, value }) => key + value.text), "\n"]);
  return { wait, readWait, cpu: (used.user + used.system) / 1e6, digest: crc32(shown.join("")) };
}

for await (const line of createInterface(process.stdin)) {
  const { load = [], turns = [], after, gap } = JSON.parse(line);
  for (const records of load) await door.load(records);
  const [began, made] = [seconds(), []];
  for (const [i, turn] of turns.entries()) {
    await sleep(Math.max(1000 * (began + after + i * gap - seconds()), 0));
    made.push(await make(turn));
  }
  console.log(JSON.stringify(made));
}
await door.close();
