"""Times each operation through each Python client, small and large. Usage: operations.py GATEWAY_URL"""

import asyncio
import inspect
import random
import statistics
import sys
import time
import uuid

from lethe import AsyncLethe, Lethe, Put
from lethe.langgraph import LetheStore

SIZES = {  # bytes in a value, dimensions, records of the owner, limit
    "small": (400, 384, 100, 20),
    "large": (100_000, 3072, 3000, 1000),
}


def client_cases(c, owner, value, vector, limit):
    return {
        "put": lambda i: c.put(owner + "w", ["w"], f"{i}", value, ttl=600),
        "put, embedding": lambda i: c.put(owner + "w", ["e"], f"{i}", 1, ttl=600, embedding=vector),
        "get": lambda i: c.get(owner + "w", ["w"], f"{i}"),
        "touch": lambda i: c.touch(owner + "w", ["w"], f"{i}", ttl=600),
        "list": lambda _: c.list(owner, limit=limit),
        "search, text": lambda _: c.search(owner, query="tea 7"),
        "search, embedding": lambda _: c.search(owner, embedding=vector),
        "namespaces": lambda _: c.namespaces(owner),
        "batch of puts": lambda _: c.batch(owner + "b", [Put([], f"{k}", "x" * 400, ttl=600) for k in range(limit)]),
        "batch, embeddings": lambda _: c.batch(
            owner + "b", [Put([], f"{k}", 1, ttl=600, embedding=vector) for k in range(20)]
        ),
        "erase": lambda i: c.erase_key(owner + "w", ["w"], f"{i}"),
    }


def store_cases(store, owner, value, _vector, limit):
    return {
        "put": lambda i: store.put(("memories", owner + "w"), f"{i}", value),
        "get": lambda i: store.get(("memories", owner + "w"), f"{i}"),
        "list": lambda _: store.search(("memories", owner), limit=limit),
        "search, text": lambda _: store.search(("memories", owner), query="tea 7"),
        "namespaces": lambda _: store.list_namespaces(prefix=("memories", owner)),
        "erase": lambda i: store.delete(("memories", owner + "w"), f"{i}"),
    }


async def measure(call, runs=100):
    """Gives the median time of a call and the mean CPU time of this process, in ms."""
    times, cpu = [], time.process_time()
    for i in range(runs):
        start = time.perf_counter()
        if inspect.isawaitable(result := call(i)):
            await result
        times.append(time.perf_counter() - start)
    return statistics.median(times) * 1e3, (time.process_time() - cpu) / runs * 1e3


async def main(endpoint):
    lethe = Lethe(endpoint)
    store = LetheStore(lethe, owner="memories/{owner}", ttl={"default_ttl": 10})
    doors = [
        ("Lethe", client_cases, lethe),
        ("AsyncLethe", client_cases, AsyncLethe(endpoint)),
        ("LetheStore", store_cases, store),
    ]
    for size, (length, dimensions, records, limit) in SIZES.items():
        owner, vector = uuid.uuid4().hex, [random.gauss(0, 0.05) for _ in range(dimensions)]
        for start in range(0, records, 50):
            values = {f"{i}": {"text": f"tea {i} " + "word " * 76} for i in range(start, start + 50)}
            puts = [Put(["memories", "{owner}", k[-1]], k, v, ttl=600, embedding=vector) for k, v in values.items()]
            lethe.batch(owner, puts)
        for door, cases, client in doors:
            for name, call in cases(client, owner, {"text": "word " * (length // 5)}, vector, limit).items():
                wall, cpu = await measure(call)
                print(f"{door:11} {size} {name:18} {wall:7.2f} ms {cpu:7.2f} ms of CPU", flush=True)
        for suffix in ("", "w", "b"):
            lethe.clear_owner(owner + suffix)


asyncio.run(main(sys.argv[1]))
