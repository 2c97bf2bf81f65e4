"""Sends a gateway half its capacity in turns, then a burst of five seconds, then half again.

    python bench/burst.py ENDPOINT [threads|asyncio] [TIMES_CAPACITY] [PROCESSES]

A turn is good if it is right, and ends within a second of its planned start. Python is slower than
a gateway, so give the gateway only a part of one core.
"""

import asyncio
import multiprocessing
import random
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from lethe import AsyncLethe, Get, Lethe, LetheError, List

OWNERS = 2000
READS = [*(List([f"n{i}"], limit=20) for i in range(6)), *(Get(["n0"], str(i)) for i in range(3))]
VALUE = "x" * 400
BEFORE, BURST, AFTER = 2, 5, 12  # seconds


def check(owner, results):
    assert all(memory.value == owner + VALUE for memory in results[0])


def in_threads(endpoint, starts, callers):
    lethe = Lethe(endpoint)

    def turn(start):
        owner = f"u{random.randrange(OWNERS)}"
        try:
            check(owner, lethe.batch(owner, READS))
            lethe.put(owner, ["n0"], "0", owner + VALUE, ttl=3600)
        except LetheError:
            return start, None
        return start, time.time() - start

    with ThreadPoolExecutor(callers) as pool:
        turns = []
        for start in starts:
            time.sleep(max(start - time.time(), 0))
            turns.append(pool.submit(turn, start))
        return [each.result() for each in turns]


async def in_tasks(endpoint, starts):
    async def turn(start):
        await asyncio.sleep(start - time.time())
        owner = f"u{random.randrange(OWNERS)}"
        try:
            check(owner, await lethe.batch(owner, READS))
            await lethe.put(owner, ["n0"], "0", owner + VALUE, ttl=3600)
        except LetheError:
            return start, None
        return start, time.time() - start

    async with AsyncLethe(endpoint) as lethe:
        await lethe.get("u0", [], "0")  # which connects
        return await asyncio.gather(*map(turn, starts))


def send(endpoint, mode, starts, callers):
    return in_threads(endpoint, starts, callers) if mode == "threads" else asyncio.run(in_tasks(endpoint, starts))


def main(endpoint, mode="threads", times="2", processes="8"):
    def run(mode, offsets, callers=1000):
        began, count = time.time() + 2, int(processes)
        shares = [(endpoint, mode, [began + each for each in offsets[i::count]], callers) for i in range(count)]
        with multiprocessing.Pool(count) as pool:
            return [(start - began, took) for share in pool.starmap(send, shares, 1) for start, took in share]

    capacity = 2000 / max(took or 0 for _, took in run("threads", [0] * 2000, 8))
    print(f"capacity: {capacity:.0f} turns a second; a burst of {times} times that ends at 0 s")
    offsets = [0.0]
    while (last := offsets[-1]) < BEFORE + BURST + AFTER:
        offsets.append(last + 1 / capacity / (float(times) if BEFORE <= last < BEFORE + BURST else 0.5))
    by_second = defaultdict(list)
    for start, took in run(mode, offsets[:-1]):
        by_second[int(start) - BEFORE - BURST].append(took)
    for second, turns in sorted(by_second.items()):
        good = [took for took in turns if took is not None and took < 1]
        print(
            f"{second:3} s: {len(good) / len(turns):4.0%} good, which is {len(good) / capacity:4.0%} of capacity;"
            f" the slowest of them took {1000 * max(good, default=0):4.0f} ms"
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
