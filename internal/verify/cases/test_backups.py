"""Backups beside restarts and re-keys."""

import base64
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, end, record, sh, within
from verdict import promise


def fill(cluster: Cluster, megabytes: int) -> None:
    for i in range(megabytes // 2):
        cluster.put_all(
            f"owner-{i}", (record(f"k{k}", base64.b64encode(os.urandom(200_000)).decode()) for k in range(10))
        )


def used(target: Path) -> int:
    disk = os.statvfs(target)
    return (disk.f_blocks - disk.f_bfree) * disk.f_frsize


def test_a_backup_completes_through_a_restart_on_a_target_with_room_for_two() -> None:
    target = Path("target").absolute()
    sh(f"mkdir {target} && mount -t tmpfs none {target}")
    cluster = Cluster(nodes=3, shards=1)
    fill(cluster, 60)
    cluster.cli("backup", target)
    size = used(target)
    sh(f"mount -o remount,size={size * 23 // 10} {target}")
    leader = cluster.admin("status")["shards"][0]["leader"]
    cluster.admin("backups/take")
    while used(target) < size * 1.4:
        time.sleep(0.001)
    cluster.put("ana", "k")  # an idle shard's next try has the same name, and deletes the first
    end(cluster.nodes[leader], signal.SIGKILL)
    cluster.start_node(leader)
    done = within(45, lambda: cluster.admin("backups/get")["backups"][-1]["complete"])
    sh(f"du -sm {target}/backups/*/* || true")
    cluster.try_cli("backup", "status")
    promise(done, "the backup does not complete, since the former leader's part keeps its room")


def test_a_sound_backup_verifies_beside_the_start_of_a_rekey() -> None:
    cluster = Cluster()
    for i in range(300):
        cluster.put_all(f"owner-{i}", (record(f"k{k}") for k in range(1000)), at_once=1000)
    cluster.cli("backup", "./target")
    failures = []
    with ThreadPoolExecutor(2) as pool:
        verifies = [pool.submit(cluster.try_cli, "backup", "verify", "./target") for _ in range(30)]
        verifies[0].result()
        assert cluster.start_rekey({"namespace": ["a"]}, {"namespace": ["b"]}).code == "ok"
        failures = [each.result().stderr for each in verifies if each.result().returncode]
    cluster.cli("backup", "verify", "./target")
    promise(not failures, f"a sound backup fails: {failures}")


def test_a_backup_that_was_deleted_by_hand_is_not_listed_as_complete() -> None:
    c, target = Cluster(), Path("target").absolute()
    c.cli("backup", target)
    c.cli("backup")
    shutil.rmtree(max((target / "backups").iterdir()))
    listed = json.loads(c.cli("backup", "--json"))["backups"]
    promise([each["complete"] for each in listed] == [True, False, True], f"the status has {listed}")


def test_a_backup_that_was_put_back_is_listed_as_complete_again() -> None:
    c, target = Cluster(), Path("target").absolute()
    c.cli("backup", target)
    c.cli("backup")
    first = min((target / "backups").iterdir())
    away = first.rename("away")
    c.cli("backup")
    away.rename(first)
    listed = json.loads(c.cli("backup", "--json"))["backups"]
    promise([each["complete"] for each in listed] == [True] * 4, f"the status has {listed}")
