"""What a restore makes of the evidence and the increments at its target, and what it says of them."""

import json
import os
import re
import signal
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest

from harness import DAY, Cluster, end, losses, lost_at, name, record, restored, sh, until, within
from mocks import spawn_ahead
from test_restores import copy_at_rest
from verdict import promise


def lose(c: Cluster) -> None:
    """Kills all at once, since a planned stop sends the last writes."""
    for process in *c.nodes.values(), c.gateway:
        process.kill()
    losses.append(datetime.now(UTC))


def now() -> str:
    return datetime.now(UTC).isoformat()


def test_an_adopted_copy_revives_no_erase_of_a_stopped_shard(tmp_path: Path) -> None:
    c, target = Cluster(nodes=5, shards=10), tmp_path / "target"
    c.put("ana", "secret")
    c.cli("backup", target)
    copy_at_rest(c, "cp -a target copy")
    erased_at = [each["node"] for each in c.receipt(c.erase("ana"))["replicas"]]
    for node in erased_at[:2]:
        end(c.nodes[node], signal.SIGKILL)
    sh("mv target former && mv copy target")
    c.admin("backups/adopt")
    until(lambda: list(target.glob("evidence/*/*/end/adopted-1")))
    time.sleep(5)  # for a pulse
    lose(c)

    c = Cluster()
    done = c.try_cli("restore", target, lost_at())
    promise(done.returncode or not c.get("ana", "secret"), "the restore has undone a confirmed erase")

    while done.returncode:  # the operator follows each refusal
        advice = re.search(r"copy the folder (\S+) from .* empty file (\S+)", done.stderr)
        assert advice
        sh(f"cp -a former/{advice[1]}. target/{advice[1]} && touch target/{advice[2]}")
        done = c.try_cli("restore", target, lost_at())
    assert not c.get("ana", "secret")


def test_a_target_that_is_put_back_is_noticed_after_a_restart(tmp_path: Path) -> None:
    c, target = Cluster(shards=32), tmp_path / "target"
    c.cli("backup", target)
    for owner in "ana", "bo":  # one shard may be the node's choice by chance
        c.put(owner, "secret", ttl=DAY)
        time.sleep(3)
        copy_at_rest(c, "cp -a target/evidence earlier")
        c.touch(owner, "secret", ttl=3600)
        c.upgrade()
        time.sleep(5)
        copy_at_rest(c, "rm -r target/evidence && mv earlier target/evidence")
        promise(within(20, lambda: c.try_cli("backup", "status").returncode), "the status stays sound")
        c.cli("backup", "adopt")


def test_a_put_back_target_is_noticed_after_a_restart_though_evidence_was_delayed(tmp_path: Path) -> None:
    c, target = Cluster(shards=4), tmp_path / "target"
    c.put("ana", "secret")
    c.cli("backup", target)
    time.sleep(3)
    earlier_runs = set(target.glob("evidence/*/*/notes/*"))
    c.erase("ana", "other")
    (run,) = set(target.glob("evidence/*/*/notes/*")) - earlier_runs
    notes = run.parent.relative_to(target / "evidence")
    copy_at_rest(c, f"mv target/evidence/{notes} away && touch target/evidence/{notes}")

    def erases(owner: str) -> bool:
        reply = c.attempt("/v1/erase", {"owner": owner, "scope": "owner"}, headers={"Idempotency-Key": owner})
        return reply.code == "ok"

    assert not erases("ana")
    assert any(erases(f"user{n}") for n in range(20))  # logged later, and shipped earlier
    copy_at_rest(c, f"rm target/evidence/{notes} && mv away target/evidence/{notes} && cp -a target/evidence earlier")
    until(lambda: erases("ana"))
    c.upgrade()
    time.sleep(5)
    copy_at_rest(c, "rm -r target/evidence && mv earlier target/evidence")
    promise(within(20, lambda: c.try_cli("backup", "status").returncode), "the status stays sound")


def test_a_restore_keeps_a_batch_that_moves_a_memory_whole(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    c.put("ana", "old")
    c.cli("backup", target, "--lag=60s")
    c.put("ana", "other")  # the first parcel leaves at once
    time.sleep(3)
    c.batch("ana", [{"put": record("new")}, {"erase": {"scope": "key", **name("old")}}])
    lose(c)
    promise({"old", "new"} & set(restored(target).keys("ana")), "the memory is there under neither name")


def test_a_restore_without_increments_keeps_a_moved_memory(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    c.put("ana", "old")
    c.cli("backup", target, "--no-increments")
    c.batch("ana", [{"put": record("new")}, {"erase": {"scope": "key", **name("old")}}])
    lose(c)
    promise(list(restored(target).keys("ana")) == ["new"], "the memory is not there under just its new name")


def test_a_restore_until_a_time_in_a_restored_clusters_first_backup_drops_no_write(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    c.cli("backup", target)
    c.put("ana", "first")
    c.stop()
    sh("mount --bind -o ro target/backups target/backups")  # holds the next backup up
    c = restored(target)
    c.put("ana", "second")
    time.sleep(2)
    moment = now()
    c.put("ana", "third")
    sh("umount target/backups")
    until(lambda: [each["complete"] for each in c.admin("backups/get")["backups"]] == [True, True])
    c.stop()

    c = Cluster()
    done = c.try_cli("restore", target, lost_at(), "--until", moment, "--yes")
    promise(done.returncode or c.get("ana", "second"), "a write from before is missing")
    if done.returncode:
        earliest = done.stderr.partition("the earliest time that has its writes is ")[2].partition("Z")[0] + "Z"
        c.cli("restore", target, lost_at(), "--until", earliest, "--yes")
        assert c.get("ana", "second")


@pytest.mark.parametrize("named_first", [True, False])
def test_a_restore_of_a_named_backup_does_not_pass_for_one_with_increments(tmp_path: Path, named_first: bool) -> None:
    c, target = Cluster(), tmp_path / "target"
    c.cli("backup", target)
    named = ["--backup", c.admin("backups/get")["backups"][0]["time"]]
    c.put("ana", "late")
    c.stop()
    first, second = (named, []) if named_first else ([], named)
    c = restored(target, 1, *first)
    promise(c.try_cli("restore", target, lost_at(), *second).returncode, "the other command passes too")
    c.cli("restore", target, lost_at(), *first)


def test_a_restore_names_each_range_with_a_damaged_bundle(tmp_path: Path) -> None:
    c, target = Cluster(shards=4), tmp_path / "target"
    c.cli("backup", target)
    for i in range(200):  # enough for the node to bundle its parcels
        c.put(f"user{i}", "note", "x" * 250_000)
        time.sleep(0.03)
    until(lambda: len(list(target.glob("backups/*/increments-*/range-*"))) == 4)
    c.stop()
    for folder in sorted(target.glob("backups/*/increments-*/range-*"))[:2]:
        with min(folder.iterdir()).open("r+b") as bundle:
            os.pwrite(bundle.fileno(), b"rot", 100)

    verified = json.loads(c.cli("backup", "verify", target, "--json"))
    result = json.loads(Cluster(shards=1).cli("restore", target, lost_at(), "--json"))["restore"]
    promise(len(verified["lacks"]) == len(result["lacks"]) == 2, f"they name {verified['lacks']} and {result['lacks']}")


def test_a_key_is_active_only_once_a_restore_would_have_it(tmp_path: Path) -> None:
    c = Cluster()
    c.cli("backup", tmp_path / "target")
    c.use_key(c.new_key("root", "admin,read,write"))
    sh("mv target away")
    made = c.admin("keys/create", name="app", roles=["read"])

    def is_active() -> bool:
        return bool(c.admin("keys/get", id=made["id"])["state"] == "active")

    promise(not within(5, is_active), "the key is called active, though the target lacks it")
    sh("mv away target")
    until(is_active)


def erase_with_clocks_ahead(c: Cluster) -> str:
    c.stop()
    c.spawn, c.node_flags = spawn_ahead(DAY), ("--trust-clocks",)
    c.start()
    receipt = str(c.erase("bo"))
    time.sleep(5)  # for a pulse
    c.stop()
    return receipt


def test_a_restore_after_wrong_clocks_has_the_increments_from_before(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    c.cli("backup", target)
    named = ["--backup", c.admin("backups/get")["backups"][0]["time"]]
    c.put("ana", "note")
    time.sleep(5)
    before = ["--until", now(), "--yes"]
    erase_with_clocks_ahead(c)
    c, command = Cluster(), ["restore", target, lost_at(DAY), "--clocks-were-ahead"]
    if c.try_cli(*command, *before).returncode:
        c.cli(*command, *named)
    promise(c.get("ana", "note"), "a put from before that start is at the target, and cannot be restored")


def test_a_restore_after_wrong_clocks_proves_the_erases_since(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    c.put("bo", "secret")
    c.cli("backup", target)
    named = ["--backup", c.admin("backups/get")["backups"][0]["time"]]
    receipt = erase_with_clocks_ahead(c)
    c = Cluster()
    c.cli("restore", target, lost_at(DAY), "--clocks-were-ahead", *named)
    assert not c.get("bo", "secret")
    promise(c.try_cli("receipt", "--proof", receipt).returncode == 0, "a confirmed erase gets no proof")
