"""Makes the turns that compare sends it through one Python door: caller.py DOOR SYSTEM ADDRESS.

Each door leaves its reads as its library returns them, with the values parsed. The digest is made off the clocks.
"""

import asyncio
import gc
import json
import sys
import time
import zlib
from collections.abc import Iterable
from typing import Any

import asyncpg
import lethe
import msgspec
import psycopg
from psycopg.types.json import set_json_loads

Json = dict[str, Any]
DAY = 86400

LIST = "select rank, value from memories where scope = $1 and expires_at > now() order by rank desc limit 20"
GET = "select rank, value from memories where scope = $1 and rank = $2 and expires_at > now()"
PUT = """insert into memories values ($1, $2, now() + interval '1 day', $3::text::json)
    on conflict (scope, rank) do update set expires_at = excluded.expires_at, value = excluded.value"""


class LetheCalls:
    def __init__(self, address: str) -> None:
        self.endpoints = address.split(",")
        self.client = lethe.Lethe(self.endpoints)

    async def open(self) -> None:
        pass

    def load(self, records: list[Json]) -> None:
        puts = [lethe.Put([each["namespace"]], each["key"], each["value"], ttl=DAY) for each in records]
        self.client.batch(records[0]["owner"], puts)

    async def read(self, owner: str, lists: list[str], gets: list[Json]) -> list[Any]:
        pages = [self.client.list(owner, [namespace]) for namespace in lists]
        return [*pages, *[self.client.get(owner, [each["namespace"]], each["key"]) for each in gets]]

    async def put(self, owner: str, namespace: str, key: str, value: Json) -> None:
        self.client.put(owner, [namespace], key, value, ttl=DAY)

    def rows(self, result: Any) -> Iterable[tuple[object, Json]]:
        return [(each.key, each.value) for each in ([result.memory] if isinstance(result, lethe.Found) else result)]


class LetheBatch(LetheCalls):
    async def read(self, owner: str, lists: list[str], gets: list[Json]) -> list[Any]:
        pages = [lethe.List([namespace], limit=20) for namespace in lists]
        return self.client.batch(owner, [*pages, *[lethe.Get([each["namespace"]], each["key"]) for each in gets]])


class LetheAsyncio(LetheCalls):
    async def open(self) -> None:
        self.awaited = lethe.AsyncLethe(self.endpoints)

    async def read(self, owner: str, lists: list[str], gets: list[Json]) -> list[Any]:
        return await asyncio.gather(
            *[self.awaited.list(owner, [namespace]) for namespace in lists],
            *[self.awaited.get(owner, [each["namespace"]], each["key"]) for each in gets],
        )

    async def put(self, owner: str, namespace: str, key: str, value: Json) -> None:
        await self.awaited.put(owner, [namespace], key, value, ttl=DAY)


def queries(owner: str, lists: list[str], gets: list[Json]) -> list[tuple[str, tuple[Any, ...]]]:
    pages = [(LIST, (f"{owner}/{namespace}",)) for namespace in lists]
    return [*pages, *[(GET, (f"{owner}/{each['namespace']}", int(each["key"]))) for each in gets]]


def columns(owner: str, namespace: str, key: str, value: Json) -> tuple[str, int, str]:
    return f"{owner}/{namespace}", int(key), msgspec.json.encode(value).decode()


class Psycopg:
    """One connection and one cursor, with prepared statements, binary rows and the quickest JSON parser."""

    def __init__(self, address: str) -> None:
        set_json_loads(msgspec.json.decode)
        self.address = address
        self.connection = psycopg.connect(address, autocommit=True, prepare_threshold=0)
        self.cursor = psycopg.RawCursor(self.connection)

    async def open(self) -> None:
        pass

    def load(self, records: list[Json]) -> None:
        self.cursor.executemany(PUT, [columns(**each) for each in records])

    async def read(self, owner: str, lists: list[str], gets: list[Json]) -> list[Any]:
        return [self.cursor.execute(*query, binary=True).fetchall() for query in queries(owner, lists, gets)]

    async def put(self, owner: str, namespace: str, key: str, value: Json) -> None:
        self.cursor.execute(PUT, columns(owner, namespace, key, value))

    def rows(self, result: Any) -> Iterable[tuple[object, Json]]:
        return [(row[0], row[1]) for row in result]


class PsycopgBatch(Psycopg):
    """All reads are one statement, which is as quick as a pipeline, and sees one snapshot as Lethe's batch does."""

    statement = ""

    async def read(self, owner: str, lists: list[str], gets: list[Json]) -> list[Any]:
        reads = queries(owner, lists, gets)
        self.statement = self.statement or self.union([sql for sql, _ in reads])
        results: list[Any] = [[] for _ in reads]
        for row in self.cursor.execute(self.statement, [a for _, args in reads for a in args], binary=True).fetchall():
            results[row[2]].append(row)
        return results

    @staticmethod
    def union(reads: list[str]) -> str:
        whole = " union all ".join(f"({sql.replace(' from', f', {i} from')})" for i, sql in enumerate(reads))
        first, *rest = whole.split("$")
        return first + "".join(f"${i + 1}{part[1:]}" for i, part in enumerate(rest))


class Asyncpg(Psycopg):
    async def open(self) -> None:
        async def prepare(connection: asyncpg.Connection) -> None:
            codec = {"encoder": msgspec.json.encode, "decoder": msgspec.json.decode}
            await connection.set_type_codec("json", schema="pg_catalog", format="binary", **codec)

        async def leave_as_is(_: asyncpg.Connection) -> None:
            """The usual reset is one more round trip."""

        self.pool = await asyncpg.create_pool(self.address, min_size=9, max_size=9, init=prepare, reset=leave_as_is)

    async def read(self, owner: str, lists: list[str], gets: list[Json]) -> list[Any]:
        return await asyncio.gather(*[self.pool.fetch(sql, *args) for sql, args in queries(owner, lists, gets)])

    async def put(self, owner: str, namespace: str, key: str, value: Json) -> None:
        await self.pool.execute(PUT, *columns(owner, namespace, key, value))


class Store:
    """Either LangGraph store. Neither renews what it reads, and neither shows what has expired."""

    store: Any

    async def open(self) -> None:
        pass

    async def read(self, owner: str, lists: list[str], gets: list[Json]) -> list[Any]:
        pages = [self.store.search(("memories", owner, namespace), limit=20) for namespace in lists]
        return pages + [[self.store.get(("memories", owner, each["namespace"]), each["key"])] for each in gets]

    async def put(self, owner: str, namespace: str, key: str, value: Json) -> None:
        self.store.put(("memories", owner, namespace), key, value)

    def rows(self, result: Any) -> Iterable[tuple[object, Json]]:
        return [(item.key, item.value) for item in result]


class LetheStore(Store):
    def __init__(self, address: str) -> None:
        from lethe import langgraph

        client = lethe.Lethe(address.split(","))
        self.store = langgraph.LetheStore(client, owner="memories/{owner}", ttl={"default_ttl": DAY / 60})

    def load(self, records: list[Json]) -> None:
        from langgraph.store.base import PutOp

        namespace = "memories", records[0]["owner"], records[0]["namespace"]
        self.store.batch([PutOp(namespace, each["key"], each["value"], ttl=DAY / 60) for each in records])


class PostgresStore(Store):
    def __init__(self, address: str) -> None:
        from langgraph.store import postgres

        set_json_loads(msgspec.json.decode)
        connection = psycopg.connect(address, autocommit=True, prepare_threshold=0, row_factory=psycopg.rows.dict_row)
        connection.execute("set client_encoding = utf8")
        for setting in "plan_cache_mode = auto", "enable_bitmapscan = on":  # its search needs both to use its index
            connection.execute("set " + setting)
        ttl: Any = {"default_ttl": DAY / 60, "refresh_on_read": False, "omit_expired": True}
        self.store = postgres.PostgresStore(connection, ttl=ttl)

    def load(self, records: list[Json]) -> None:
        """A batch of the store's would give them all one time, and so no order."""
        self.store.setup()  # here, since the processes load one at a time
        self.store.conn.cursor().executemany(
            "insert into store values (%s, %s, %s, now(), clock_timestamp(), now() + interval '1 day', 1440)",
            [(f"memories.{r['owner']}.{r['namespace']}", r["key"], json.dumps(r["value"])) for r in records],
        )


DOORS: dict[str, dict[str, Any]] = {
    "python": {"lethe": LetheCalls, "postgres": Psycopg},
    "python-batch": {"lethe": LetheBatch, "postgres": PsycopgBatch},
    "python-asyncio": {"lethe": LetheAsyncio, "postgres": Asyncpg},
    "langgraph": {"lethe": LetheStore, "postgres": PostgresStore},
}


async def make(door: Any, turn: Json) -> Json:
    cpu, began = time.process_time(), time.perf_counter()
    results = await door.read(turn["owner"], turn["lists"], turn["gets"])
    read = time.perf_counter()
    await door.put(**turn["put"])
    times = {"wait": time.perf_counter() - began, "readWait": read - began, "cpu": time.process_time() - cpu}
    shown = "".join("".join(f"{key}{value['text']}" for key, value in door.rows(each)) + "\n" for each in results)
    return times | {"digest": zlib.crc32(shown.encode())}


async def main(name: str, system: str, address: str) -> None:
    door = DOORS[name][system](address)
    await door.open()
    gc.freeze()  # or a door would be judged by the size of what it imports
    for line in sys.stdin:
        order, made = json.loads(line), []
        for records in order.get("load", ()):
            door.load(records)
        began = time.perf_counter()
        for i, turn in enumerate(order.get("turns", ())):
            await asyncio.sleep(began + order["after"] + i * order["gap"] - time.perf_counter())
            made.append(await make(door, turn))
        print(json.dumps(made), flush=True)


asyncio.run(main(*sys.argv[1:]))
