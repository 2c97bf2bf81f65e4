"""Work that nothing bounds. Where they can, these go by processor time and memory, not by the clock."""

import itertools
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import DAY, Cluster, cpu_seconds, memory_mb, name, outlast, record, sh, spawn, until, within
from verdict import promise


def test_the_start_of_a_rekey_stalls_no_node_after_many_of_its_kind() -> None:
    c = Cluster(shards=1)
    for n in range(45):
        before = cpu_seconds(c.nodes[1])
        started = c.start_rekey(
            {"namespace": ["notes"], "key": f"k{n}:{{id}}"}, {"namespace": ["notes", f"k{n}"], "key": "{id}"}
        )
        spent = cpu_seconds(c.nodes[1]) - before
        promise(spent < 1, f"after {n} re-keys, a start takes {spent:.1f} s of the node's loop")
        assert started.code == "ok", started
        c.commit_rekey()


def test_an_import_stalls_no_node_after_many_rekeys_there_and_back() -> None:
    c = Cluster(shards=1)
    c.put("ana", "v0/k")
    for n in range(30):
        c.rekey({"namespace": [f"v{n % 2}"]}, {"namespace": [f"v{1 - n % 2}"]})
    c.erase("ana", "v0/k")
    lines = [record(f"v0/{n}", updated_at="2026-01-01T00:00:00Z") for n in range(1000)]
    before = cpu_seconds(c.nodes[1])
    reply = c.attempt("/v1/memories/import", {"owner": "ana", "lines": lines})
    stalled = within(30 if reply.may_pass else 0, lambda: cpu_seconds(c.nodes[1]) - before > 1)
    promise(not stalled, f"one import takes {cpu_seconds(c.nodes[1]) - before:.1f} s of the node's loop")


def test_a_list_by_key_with_a_large_offset_keeps_within_the_nodes_memory() -> None:
    c, rows = Cluster("--memory-mb=128", shards=1), 80_000
    c.put_all("ana", (record(f"{n:06}".ljust(4000, "k")) for n in range(rows)), at_once=500)
    last = {"owner": "ana", "order": "key", "offset": rows - 1, "limit": 1}
    patient = {"Lethe-Timeout-Ms": 50_000}
    with ThreadPoolExecutor() as pool:
        for _ in range(3):  # on a busy machine, lists may run out of time
            lists = [pool.submit(c.attempt, "/v1/memories/list", last, headers=patient) for _ in range(4)]
            while not all(each.done() for each in lists):
                used = memory_mb(c.nodes[1])
                promise(used < 192, f"lists of one memory take a node of 128 MB to {used} MB")
                time.sleep(0.02)


def test_shortened_threads_hold_up_no_purge() -> None:
    c = Cluster("--purge-within=20s", shards=1)
    threads = [["chats", str(n)] for n in range(5000)]
    c.put_all("team", (record("/".join([*each, "1"]), ttl=DAY, expires_with=each) for each in threads), at_once=1000)
    c.put_all("team", (record(f"facts/{n}") for n in range(100_000)), at_once=1000)
    c.put_all("team", (record("/".join([*each, "2"]), ttl=5, expires_with=each) for each in threads), at_once=1000)
    outlast(c.put("ana", "note", ttl=5)["expires_at"])
    receipt = c.erase("ana")
    promise(within(40, lambda: c.receipt(receipt)["state"] == "purged"), "another owner's purge is overdue")


def test_a_rollback_at_a_low_pace_ends() -> None:
    c = Cluster(shards=1)
    c.put("ana", "notes/kept")
    c.start_rekey({"namespace": ["notes"]}, {"namespace": ["journal"]})
    until(lambda: c.rekey_is("moved"))
    for first in range(0, 400, 100):
        c.batch("ana", [{"erase": {"scope": "key", **name(f"notes/{n}")}} for n in range(first, first + 100)])
    c.admin("migrations/pace", name="to-2", rows_per_second=5)
    c.admin("migrations/rollback", name="to-2", evict=True)
    promise(within(60, lambda: c.rekey_is("rolled_back")), "one row is not rolled back in a minute")


def test_a_slow_list_by_key_is_served_beside_a_writer() -> None:
    c, pinned = Cluster(shards=1), {"pinned": True}
    costly = {f"missing{n}": {"$ne": 1} for n in range(200)}  # each reads the whole value
    by_key = {"owner": "ana", "order": "key", "limit": 10, "filter": {**costly, **pinned}}
    c.put("ana", "pinned", pinned)

    def cost_of_a_list() -> float:
        before, began = cpu_seconds(c.nodes[1]), time.monotonic()
        assert len(c.call("/v1/memories/list", by_key)["memories"]) == 1
        return min(cpu_seconds(c.nodes[1]) - before, time.monotonic() - began)

    for first in range(0, 100_000, 500):
        c.put_all("ana", (record(str(n), {str(i): i for i in range(300)}) for n in range(first, first + 500)))
        if all(cost_of_a_list() > 0.6 for _ in range(5)):
            break
    done = threading.Event()

    def write() -> None:
        while not done.wait(0.05):
            c.put("ana", "pinned", pinned)

    with ThreadPoolExecutor() as pool:
        writer = pool.submit(write)
        codes = [c.attempt("/v1/memories/list", by_key).code for _ in range(2)]
        done.set()
    writer.result()
    promise("unavailable" not in codes, f"beside the writer, the lists get {codes}")
    assert codes == ["ok"] * 2


def test_hashes_of_the_state_do_not_pile_up_on_a_busy_node() -> None:
    c = Cluster("--memory-mb=64", "--digest-every=500ms", nodes=3, shards=4)
    for owner in range(100):
        c.put_all(f"user{owner}", (record(str(n), os.urandom(1000).hex()) for n in range(200)))
    core = max(os.sched_getaffinity(0))
    for node in c.nodes.values():
        sh(f"taskset --all-tasks --pid --cpu-list {core} {node.pid} >/dev/null || true")  # a thread may end meanwhile
    spawn("bench", [c.binary, "bench", f"--endpoint={c.url}", "--owners=1000", "--records=5", "--duration=150s"])
    promise(not within(120, lambda: max(map(memory_mb, c.nodes.values())) > 160), "a node of 64 MB has over 160")


def test_a_leader_behind_a_slow_link_fails_no_put() -> None:
    far = spawn("far", ["unshare", "--net", "sleep", "infinity"]).pid
    until(lambda: os.readlink(f"/proc/{far}/ns/net") != os.readlink("/proc/self/ns/net"))
    there = f"nsenter --net --target {far}"
    sh(f"ip link add near type veth peer far netns {far} && ip addr add 10.78.0.1/24 dev near && ip link set near up")
    sh(f"{there} sh -c 'ip addr add 10.78.0.3/24 dev far && ip link set far up && ip link set lo up'")
    c = Cluster("--insecure", nodes=3, shards=12, start=False)
    c.addresses = {1: "10.78.0.3:7501", 2: "10.78.0.1:7502", 3: "10.78.0.1:7503"}
    c.under[1] = there.split()
    c.start()
    until(lambda: c.shards_led_by(1))

    def put(n: int) -> str:
        return c.attempt("/v1/memories/put", {"owner": f"user{n % 500}", **record("k", "x" * 3000)}).code

    def failures(seconds: int) -> int:
        puts = []
        with ThreadPoolExecutor(1500) as pool:
            for n in range(150 * seconds):
                puts.append(pool.submit(put, n))
                time.sleep(1 / 150)
        return sum(each.result() != "ok" for each in puts)

    until(lambda: not failures(15))
    sh("tc qdisc add dev near root tbf rate 1mbit burst 70k latency 300ms")
    failed = failures(30)
    promise(not failed, f"two of three nodes are well, and {failed} puts fail")


def test_a_read_from_a_slow_disk_gets_no_other_reads_refusal() -> None:
    c = Cluster("--memory-mb=64", shards=1)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: c.put(f"user{n}", "k", os.urandom(3000).hex()), range(1500)))
    c.stop()
    c.start()
    for n in range(1100, 1500):  # so that only each owner's own rows are cold
        c.get(f"user{n}", "k")
    slow = ["--trace=pread64,preadv2", "--inject=preadv2:error=EAGAIN", "--inject=pread64:delay_enter=700ms"]
    spawn("strace", ["strace", "-f", "-o", os.devnull, "-p", str(c.nodes[1].pid), *slow])
    time.sleep(1.5)

    def get(n: int, timeout_ms: int = 30_000) -> str:
        request = {"owner": f"user{n}", "key": "k"}
        return c.attempt("/v1/memories/get", request, headers={"Lethe-Timeout-Ms": timeout_ms}).code

    with ThreadPoolExecutor(64) as pool:
        for first in range(100, 1100, 100):
            get(first + 99)  # after one slow read, the next take lanes
            others = pool.map(get, range(first, first + 40))
            time.sleep(0.15)
            pool.submit(get, first + 50, 300)
            time.sleep(0.2)
            began = time.monotonic()
            refused_at_once = get(first + 50) == "overloaded" and time.monotonic() - began < 1
            promise(set(others) != {"ok"} or not refused_at_once, "a get with 30 s is refused, and 40 others served")


def test_a_large_guard_stalls_no_node_after_a_few_rekeys() -> None:
    c = Cluster(shards=1)
    for old, new in itertools.pairwise("ABCDE"):
        c.rekey({"key": old + "{id}"}, {"key": new + "{id}"})
    for part in range(4):
        sources = [f"E{n:x}" for n in range(255 * part, 255 * (part + 1))]
        c.put_all("ana", map(record, sources))
        c.put("ana", f"Epart{part}", derived_from=[*map(name, sources)])
    c.put("ana", "Esummary", derived_from=[name(f"Epart{part}") for part in range(4)])
    got = c.call("/v1/memories/get", {"owner": "ana", "key": "Esummary"})
    c.put("ana", "Esummary")
    seen = {"epoch": got["epoch"], "era": got["era"]}
    ancestors = [{"key": each["key"]} for each in got["memory"]["ancestors"]]
    read = {"key": "Esummary", "revision": got["memory"]["revision"], "derived": True, "ancestors": ancestors, **seen}
    guard = {"owner_id": got["owner_id"], "reads": [read] * 510, **seen}
    batch = json.dumps(
        {"owner": "ana", "operations": [{"put": record("Esummary")}], "guard": guard}, separators=(",", ":")
    )
    before = cpu_seconds(c.nodes[1])
    reply = c.attempt("/v1/memories/batch", batch.encode(), headers={"Lethe-Timeout-Ms": 50_000})
    stalled = within(60 if reply.may_pass else 0, lambda: cpu_seconds(c.nodes[1]) - before > 1)
    promise(not stalled, f"one put takes {cpu_seconds(c.nodes[1]) - before:.1f} s of the node's loop")
