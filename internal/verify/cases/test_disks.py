"""Nodes on small disks."""

import contextlib
import itertools
import os
import random
import shutil
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import DAY, Cluster, Json, lifetime, name, record, sh, until, within
from verdict import promise

NOISE = random.Random(0).randbytes(500_000).hex()
SEED = int(os.environ.get("SEED", "0"))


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

    def has_filled(self, node: int) -> bool:
        return "the disk is nearly full" in self.folder(node).with_suffix(".log").read_text()


def any_request(dice: random.Random, namespace: str) -> tuple[str, Json]:
    def path() -> str:
        return f"notes/{dice.randrange(40)}"

    def put(size: int, **more: object) -> Json:
        return record(path(), NOISE[:size], dice.choice([5, DAY, DAY]), **more)

    small = [{"put": record(f"{namespace}/{key}", NOISE[:2000], DAY)} for key in dice.sample(range(5000), 100)]
    requests: list[tuple[str, Json]] = [
        *[("memories/put", put(len(NOISE)))] * 4,
        ("memories/put", put(50_000, derived_from=[name(path())])),
        ("memories/batch", {"operations": small}),
        ("memories/touch", {**name(path()), **lifetime(DAY)}),
        ("memories/list", {"namespace": [namespace], "limit": 10, "refresh_ttl": True}),
        ("erase", {"scope": "key", **name(path())}),
    ]
    route, body = dice.choice(requests)
    return route, {"owner": f"user{dice.randrange(40)}", **body}


def mix(c: Small, seconds: int, *beside: Callable[[random.Random], tuple[str, str]]) -> Counter[tuple[str, str]]:
    """Has four callers and some others go on for a time, and counts their routes and codes."""
    ends = time.monotonic() + seconds

    def call(dice: random.Random) -> tuple[str, str]:
        route, body = any_request(dice, f"small{c.app_version}")
        return route, c.attempt(f"/v1/{route}", body).code

    def repeat(seed: int, step: Callable[[random.Random], tuple[str, str]]) -> Counter[tuple[str, str]]:
        dice, codes = random.Random(seed), Counter[tuple[str, str]]()
        while time.monotonic() < ends and not c.stopped():
            codes[step(dice)] += 1
            time.sleep(0.02)
        return codes

    steps = [*[call] * 4, *beside]
    with ThreadPoolExecutor(len(steps)) as pool:
        codes = sum(pool.map(repeat, itertools.count(100 * SEED), steps), Counter[tuple[str, str]]())
    print(sorted(codes.items()), "free MB:", [c.free_mb(node) for node in c.nodes])
    promise(not c.stopped(), f"nodes {c.stopped()} have stopped")
    return codes


def test_mixed_requests_on_small_disks_stop_no_node() -> None:
    """The third disk fills first, so its node has a backlog at each of its purges. Then the others fill."""
    c = Small([1200, 1200, 200], "--purge-within=40s", shards=12)
    codes = mix(c, 50)
    assert all(codes[route, "ok"] for route, _ in codes)
    assert c.has_filled(3)


def test_rekeys_and_splits_beside_mixed_requests_on_full_disks_stop_no_node() -> None:
    """Shards split by size, and re-keys follow each other. Another program then takes some nodes below their floor."""
    c = Small([400] * 5, "--purge-within=40s", "--shard-mb=16", shards=4)

    def rekey(dice: random.Random) -> tuple[str, str]:
        def ask(route: str, /, **body: object) -> tuple[str, str]:
            return route, c.attempt(f"/v1/admin/{route}", body).code

        time.sleep(0.2)
        version = c.app_version + 1
        label = f"rekey-{len(ended)}"
        match c.attempt("/v1/admin/migrations/get", {"name": label}).body.get("state"):
            case None:
                names = {"from": {"namespace": [f"small{version - 1}"]}, "to": {"namespace": [f"small{version}"]}}
                return ask("migrations/start", name=label, version=version, **names)
            case "moved" if dice.random() < 0.2:
                return ask("migrations/rollback", name=label, evict=True)
            case "moved":
                ask("floor/raise", fleet="app", version=version, evict=True)
                return ask("migrations/commit", name=label)
            case "committed" | "rolled_back" as state:
                ended.append(state)
                c.app_version += state == "committed"
        return "migrations/get", "ok"

    ended: list[str] = []
    codes = mix(c, 15, rekey)
    dice = random.Random(SEED)
    for node in c.nodes:
        sh(f"fallocate --length {c.free_mb(node) * dice.randrange(40, 70) // 100}M {c.folder(node)}/other")
    codes += mix(c, 55, rekey)
    shards = len(c.admin("status")["shards"])
    print(ended, shards, "shards")
    assert codes["migrations/start", "ok"]
    assert codes["memories/put", "overloaded"]
    assert shards > 4
    assert any(map(c.has_filled, c.nodes))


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
