"""python_load.py RATE SECONDS: an open loop of puts and gets from Python. It reports as `lethe bench --json` does.

Each put raises a counter of one owner, and one runs at a time for each. So a get has a range of right answers.
"""

import asyncio
import json
import random
import sys
import time
import uuid
from collections import Counter
from dataclasses import dataclass

from lethe import AsyncLethe, LetheError

OWNERS = 200
TIMEOUT = 5  # seconds


@dataclass
class Owner:
    name: str
    sent: int = 0
    saved: int = 0
    putting: bool = False


class Load:
    def __init__(self) -> None:
        self.client = AsyncLethe(timeout=TIMEOUT)
        self.owners = [Owner(uuid.uuid4().hex) for _ in range(OWNERS)]
        self.longest = {"read": 0.0, "put": 0.0}
        self.failures: Counter[str] = Counter()
        self.wrong = 0

    async def put(self, owner: Owner) -> None:
        owner.putting = True
        owner.sent += 1
        await self.client.put(owner.name, ["load"], "counter", {"count": owner.sent}, ttl=3600)
        owner.saved, owner.putting = owner.sent, False  # after a failure it may yet apply, so no other follows

    async def get(self, owner: Owner) -> None:
        at_least = owner.saved
        memory = (await self.client.get(owner.name, ["load"], "counter")).memory
        count = memory.value["count"] if memory else 0
        self.wrong += not at_least <= count <= owner.sent

    async def call(self, due: float) -> None:
        owner = random.choice(self.owners)
        puts = random.random() < 0.25 and not owner.putting
        try:
            async with asyncio.timeout(2 * TIMEOUT):  # the client's own starts only when it is the call's turn
                await (self.put if puts else self.get)(owner)
        except (LetheError, TimeoutError) as error:
            self.failures[type(error).__name__] += 1
        kind = "put" if puts else "read"
        self.longest[kind] = max(self.longest[kind], time.monotonic() - due)

    async def run(self, rate: float, seconds: float) -> None:
        await asyncio.gather(*map(self.put, self.owners))  # opens the connections
        began = time.monotonic()
        print("measuring", file=sys.stderr, flush=True)
        async with asyncio.TaskGroup() as calls:
            for i in range(int(rate * seconds)):
                due = began + i / rate
                await asyncio.sleep(due - time.monotonic())
                calls.create_task(self.call(due))
        report = {kind: {"max_ms": 1000 * longest} for kind, longest in self.longest.items()}
        failures = [{"code": code, "calls": calls} for code, calls in self.failures.items()]
        print(json.dumps({**report, "failures": failures, "wrong": self.wrong}))


if __name__ == "__main__":
    asyncio.run(Load().run(float(sys.argv[1]), float(sys.argv[2])))
