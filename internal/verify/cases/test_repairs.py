"""What `lethe repair` must keep when its survivor has lagged."""

import signal
import time
from pathlib import Path

from harness import Cluster, Json, end, record, until, within
from verdict import promise


def with_target(tmp_path: Path, *flags: str, shards: int = 1) -> Cluster:
    """Nodes 1 to 3 hold the first shard."""
    c = Cluster(*flags, nodes=6, shards=shards)
    c.cli("backup", tmp_path / "target")
    assert sorted(c.admin("status")["shards"][0]["replicas"]) == [1, 2, 3]
    return c


def lose_all_but(c: Cluster, survivor: int) -> list[int]:
    """The survivor is down, and starts once the others are gone."""
    lost = sorted({1, 2, 3} - {survivor})
    for node in lost:
        end(c.nodes[node], signal.SIGKILL)
    c.start_node(survivor)
    time.sleep(3)
    return lost


def repair(c: Cluster, lost: list[int]) -> None:
    peers = ",".join(f"{node}={address}" for node, address in c.addresses.items())
    c.cli("repair", *lost, "--yes", f"--peers={peers}")


def test_the_feed_has_the_erases_that_a_repair_keeps(tmp_path: Path) -> None:
    c = with_target(tmp_path)
    end(c.nodes[3], signal.SIGKILL)
    receipt = c.erase("ana")
    repair(c, lose_all_but(c, 3))
    assert c.receipt(receipt)
    shown = [entry["receipt"] for entry in c.call("/v1/erasures/list", {})["erasures"]]
    promise(receipt in shown, "the feed lacks a confirmed erase")


def test_a_repair_takes_back_no_purged_receipt(tmp_path: Path) -> None:
    c = with_target(tmp_path, "--purge-within=24s")
    c.put("ana", "note")
    receipt = c.erase("ana", "note")
    survivor = min(until(lambda: [each["node"] for each in c.receipt(receipt)["replicas"] if each["purged_at"]]))
    end(c.nodes[survivor], signal.SIGKILL)
    until(lambda: c.receipt(receipt)["state"] == "purged")
    repair(c, lose_all_but(c, survivor))
    promise(c.receipt(receipt)["state"] == "purged", "a receipt has gone from purged back to erased")


def test_a_rekey_ends_though_a_repair_brings_a_collision_back(tmp_path: Path) -> None:
    c = with_target(tmp_path, shards=2)
    in_upper_half = {
        c.call("/v1/memories/get", {"owner": str(n), "key": "k"})["owner_id"] >= "8": str(n) for n in range(30)
    }
    ana, bo = in_upper_half[False], in_upper_half[True]
    c.put(ana, "notes/odd", {"text": "a", "content": "b"})  # the check comes to the oldest row last
    for owner, rows in ((ana, 5000), (bo, 40000)):
        c.put_all(owner, (record(f"notes/{n}", {"text": "x"}) for n in range(rows)), at_once=1000)
    layouts = {"from": {"namespace": ["notes"]}, "to": {"namespace": ["episodic"]}, "fields": {"text": "content"}}
    c.admin("migrations/start", name="m", version=2, rows_per_second=1, **layouts)

    def migration() -> Json:
        return dict(c.admin("migrations/get", name="m"))

    c.cli("migrate", "pause", "m")
    time.sleep(1.5)
    end(c.nodes[3], signal.SIGKILL)
    c.put(ana, "notes/odd", {"text": "a"})
    c.cli("migrate", "throttle", "m", 100)
    c.cli("migrate", "resume", "m")
    until(lambda: "shard 1 " not in str(migration()["waiting_for"]))
    lost = lose_all_but(c, 3)
    c.cli("migrate", "throttle", "m", "max")
    until(lambda: migration()["moved"])
    repair(c, lost)
    assert c.get(ana, "notes/odd")
    promise(within(60, lambda: migration()["state"] == "rolled_back"), "the re-key can neither go on nor end")
    assert c.get(ana, "notes/odd")
    assert c.get(bo, "notes/0")
