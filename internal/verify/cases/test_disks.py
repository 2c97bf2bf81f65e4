"""Nodes on small disks."""

import contextlib
import itertools
import random
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import DAY, Cluster, Json, lifetime, name, record, sh, until, within
from verdict import open_race, promise

NOISE = random.Random(0).randbytes(500_000).hex()


class Small(Cluster):
    """Each node has a disk of its own, of so many MB."""

    def __init__(self, disks: list[int], *flags: str, shards: int) -> None:
        super().__init__(*flags, nodes=len(disks), shards=shards, start=False)
        for node, mb in enumerate(disks, 1):
            sh(f"mkdir {self.folder(node)} && mount -t tmpfs -o size={mb}m tmpfs {self.folder(node)}")
        self.start()

    def free_mb(self, node: int) -> int:
        return shutil.disk_usage(self.folder(node)).free >> 20

    def stopped(self) -> list[int]:
        return [node for node, process in self.nodes.items() if process.poll() is not None]


def any_request(dice: random.Random) -> tuple[str, Json]:
    def path() -> str:
        return f"notes/{dice.randrange(40)}"

    def put(size: int, **more: object) -> Json:
        return record(path(), NOISE[:size], dice.choice([5, DAY, DAY]), **more)

    small = [{"put": record(f"small/{key}", NOISE[:2000], DAY)} for key in dice.sample(range(5000), 100)]
    requests: list[tuple[str, Json]] = [
        *[("memories/put", put(len(NOISE)))] * 4,
        ("memories/put", put(50_000, derived_from=[name(path())])),
        ("memories/batch", {"operations": small}),
        ("memories/touch", {**name(path()), **lifetime(DAY)}),
        ("memories/list", {"namespace": ["small"], "limit": 10, "refresh_ttl": True}),
        ("erase", {"scope": "key", **name(path())}),
    ]
    route, body = dice.choice(requests)
    return route, {"owner": f"user{dice.randrange(40)}", **body}


def test_mixed_requests_on_small_disks_stop_no_node() -> None:
    """The third disk fills first, so its node has a backlog at each of its purges. Then the others fill."""
    c = Small([1200, 1200, 200], "--purge-within=40s", shards=12)
    ends = time.monotonic() + 50

    def call(seed: int) -> Counter[tuple[str, str]]:
        dice, codes = random.Random(seed), Counter[tuple[str, str]]()
        while time.monotonic() < ends and not c.stopped():
            route, body = any_request(dice)
            codes[route, c.attempt(f"/v1/{route}", body).code] += 1
            time.sleep(0.02)
        return codes

    with ThreadPoolExecutor(4) as pool:
        codes = sum(pool.map(call, range(4)), Counter[tuple[str, str]]())
    print(sorted(codes.items()), "free MB:", [c.free_mb(node) for node in c.nodes])
    promise(not c.stopped(), f"nodes {c.stopped()} have stopped")
    assert all(codes[route, "ok"] for route, _ in codes)
    assert "the disk is nearly full" in c.folder(3).with_suffix(".log").read_text()


@open_race("the size of a compaction depends on when the tables were flushed")
def test_a_node_that_one_owner_has_filled_stays_up_on_its_reserve() -> None:
    c = Small([1400], "--memory-mb=8192", "--purge-within=40s", shards=1)
    keys: list[str] = []
    dice, refusals = random.Random(0), 0
    while refusals < 10:
        key = dice.randbytes(16).hex()
        if c.attempt("/v1/memories/put", {"owner": "ana", **record(key, NOISE)}).code == "ok":
            keys.append(key)
            refusals = 0
        else:
            refusals += 1
            time.sleep(0.1)
    assert keys
    assert not c.stopped()
    with (c.folder(1) / "another program's").open("wb", buffering=0) as other:
        while not c.stopped():
            with contextlib.suppress(OSError):
                other.write(bytes(64 << 10))

    c.start_node(1)
    until(lambda: c.stopped() or c.serves())
    receipt = ""
    for key in itertools.takewhile(lambda _: not c.stopped(), keys[::20]):
        receipt = c.attempt("/v1/erase", {"owner": "ana", "scope": "key", **name(key)}).body.get("receipt", receipt)
    stopped = within(30, c.stopped)
    promise(not stopped, "the node has used up its reserve, and stopped again")
    assert receipt
