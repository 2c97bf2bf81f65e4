import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BIN, ENV, Cluster, binary, end, ports, record, sh, spawn, until, within
from mocks import Request, serve
from verdict import open_bug, promise

SECRET = "a-text-on-the-disk"


def holds_secret(folder: Path) -> bool:
    return subprocess.run(["grep", "-rqs", SECRET, folder]).returncode == 0


def cluster_with_the_secret_on_a_stopped_node(version: int | None = None) -> Cluster:
    c = Cluster("--purge-within=6s", nodes=3, version=version)
    c.put("ana", "note", SECRET)
    until(lambda: holds_secret(c.folder(3)))
    end(c.nodes[3])
    return c


def test_a_receipt_does_not_say_purged_while_a_replaced_disk_has_the_bytes() -> None:
    c = cluster_with_the_secret_on_a_stopped_node()
    receipt = c.erase("ana")
    until(lambda: sum(bool(replica["purged_at"]) for replica in c.receipt(receipt)["replicas"]) == 2)
    c.lose_witnesses()
    c.join(4, "--id=3")
    purged = within(120, lambda: c.receipt(receipt)["state"] == "purged")
    assert holds_secret(c.folder(3))
    vouched = any(replica["vouched"] for replica in c.receipt(receipt)["replicas"])
    promise(vouched or not purged, "the receipt says purged, and the former disk has the text")
    assert "lethe node declare-destroyed 3" in c.try_cli("status").stdout
    c.cli("node", "declare-destroyed", 3)
    until(lambda: c.receipt(receipt)["state"] == "purged")


def test_a_receipt_waits_for_the_former_disk_of_a_founder() -> None:
    c = cluster_with_the_secret_on_a_stopped_node()
    receipt = c.erase("ana")
    shutil.move(c.folder(3), "former")
    c.start_node(3)
    purged = within(120, lambda: c.receipt(receipt)["state"] == "purged")
    assert holds_secret(Path("former"))
    promise(not purged, "the receipt says purged, and the former disk has the text")
    c.cli("node", "declare-destroyed", 3)
    until(lambda: c.receipt(receipt)["state"] == "purged")


def test_a_receipt_waits_for_a_founders_disk_from_before_floor_6() -> None:
    c = cluster_with_the_secret_on_a_stopped_node(version=5)
    receipt = c.erase("ana")
    shutil.move(c.folder(3), "former")
    c.upgrade()
    purged = within(120, lambda: c.receipt(receipt)["state"] == "purged")
    assert holds_secret(Path("former"))
    promise(not purged, "the receipt says purged, and the former disk has the text")
    assert [node["id"] for node in c.admin("status")["nodes"] if node.get("former_disk")] == [3]
    c.cli("node", "declare-destroyed", 3)
    until(lambda: c.receipt(receipt)["state"] == "purged")


def test_a_store_from_before_floor_6_with_a_bad_manifest_is_refused() -> None:
    c = cluster_with_the_secret_on_a_stopped_node(version=5)
    receipt = c.erase("ana")
    manifest = max(c.folder(3).glob("store/MANIFEST-*"))
    sound = manifest.read_bytes()
    manifest.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    c.stop()
    c.binary = binary()
    c.start(wait=False)
    promise(within(20, c.nodes[3].poll), "the node runs on a store that may have lost a snapshot")
    assert "lethe node discard" in Path(f"{c.folder(3).name}.log").read_text()
    c.cli("node", "discard", "--dir", c.folder(3))
    c.start_node(3)
    until(c.serves)
    promise(within(120, lambda: c.receipt(receipt)["state"] == "purged"), "the receipt waits for a discarded store")


def test_a_lone_store_from_before_floor_6_opens_with_a_torn_manifest() -> None:
    c = Cluster(version=5)
    c.put("ana", "note")
    c.stop()
    with max(c.folder(1).glob("store/MANIFEST-*")).open("ab") as manifest:
        manifest.write(b"torn")
    c.upgrade()
    promise(c.get("ana", "note"), "the memory is missing")


def test_no_receipt_waits_for_a_store_that_was_discarded() -> None:
    c = cluster_with_the_secret_on_a_stopped_node()
    receipt = c.erase("ana")
    c.cli("node", "discard", "--force", "--dir", c.folder(3))
    c.start_node(3)
    promise(within(120, lambda: c.receipt(receipt)["state"] == "purged"), "the receipt waits")


@open_bug
def test_no_receipt_waits_for_a_discarded_store_of_a_founder_that_moves() -> None:
    c = cluster_with_the_secret_on_a_stopped_node()
    c.cli("node", "discard", "--force", "--dir", c.folder(3))
    former = c.node_status(3)["address"]
    c.join(3, "--id=3")
    until(lambda: c.node_status(3)["address"] != former)
    promise(not c.node_status(3).get("former_disk"), "receipts wait for the deleted store")


def test_a_drain_does_not_say_that_a_stopped_node_holds_nothing() -> None:
    c = cluster_with_the_secret_on_a_stopped_node()
    c.join(4)
    until(lambda: c.node_status(4).get("up"))
    said = c.cli("node", "drain", 3)
    assert holds_secret(c.folder(3))
    promise("holds nothing" not in said, "the drain says that the node holds nothing, and its disk has the text")


def test_the_audit_trail_names_the_key_that_declared_a_node_lost() -> None:
    c = Cluster(nodes=4)
    c.use_key(c.new_key("night-shift", "admin"))
    end(c.nodes[4], signal.SIGKILL)
    until(lambda: not c.node_status(4)["up"])
    until(lambda: c.try_cli("node", "declare-lost", 4, "--yes").returncode == 0)

    def actors() -> list[dict[str, str]]:
        entries = json.loads(c.cli("audit", "--json"))["entries"]
        return [entry["by"] for entry in entries if entry["action"] == "nodes/declare-lost"]

    by = until(actors)
    promise(any(actor.get("key") == c.key.split("_")[1] for actor in by), f"the trail has {by}")


def test_the_status_calls_no_live_node_down_after_a_planned_hand_over() -> None:
    c = Cluster(nodes=4, shards=8)

    def leader() -> int:
        return next((int(node["id"]) for node in c.admin("status")["nodes"] if node["control_leader"]), 0)

    for _ in range(3):
        until(lambda: all(node["up"] for node in c.admin("status")["nodes"]))
        drained = until(leader)
        c.cli("node", "drain", drained, "--no-wait")
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            down = [node["id"] for node in c.admin("status")["nodes"] if not node["up"]]
            promise(not down, f"all nodes run, and the status calls {down} down")
            time.sleep(0.02)
        c.cli("node", "drain", drained, "--cancel")


def test_a_credential_process_needs_no_argument(tmp_path: Path) -> None:
    signatures = []

    def empty_bucket(request: Request) -> tuple[int, bytes]:
        signatures.append(request.headers.get("Authorization", ""))
        missing = 404, b"<Error><Code>NoSuchKey</Code></Error>"
        return (200, b"<ListBucketResult/>") if "list-type" in request.path else missing

    url, program, config = serve(empty_bucket), tmp_path / "keys", tmp_path / "config"
    keys = json.dumps({"Version": 1, "AccessKeyId": "made-up", "SecretAccessKey": "made-up"})
    program.write_text(f"#!/bin/sh\necho '{keys}'\n")
    program.chmod(0o755)

    def signs_with(command: str) -> bool:
        config.write_text(f"[default]\ncredential_process = {command}\n")
        signatures.clear()
        env = {**ENV, "HOME": str(tmp_path), "AWS_CONFIG_FILE": str(config), "LETHE_ENDPOINT": url}
        subprocess.run([BIN / "lethe", "backup", "list", f"s3://bucket/lethe?endpoint={url}"], env=env, timeout=120)
        return any("Credential=made-up/" in each for each in signatures)

    assert signs_with(f"{program} lethe")
    promise(signs_with(str(program)) and signs_with(f'"{program}" lethe'), "the program's keys are not used")


def test_the_alert_for_a_late_backup_holds_while_backups_fail(tmp_path: Path) -> None:
    sh("mkdir small && mount -t tmpfs -o size=2m tmpfs small")
    port = next(ports)
    c = Cluster(f"--metrics-listen=127.0.0.1:{port}", shards=1)
    c.cli("backup", tmp_path / "small/target", "--every=10s", "--retention=20s")
    for key in range(12):  # no further backup fits
        c.put("ana", str(key), os.urandom(250_000).hex())

    def age() -> float:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as metrics:
            ages = re.findall(r"(?m)^lethe_cluster_backup_age_seconds (\S+)", metrics.read().decode())
        return max(map(float, ages), default=0)

    promise(within(120, lambda: age() > 40), "backups fail, and their age starts anew with each retention")


def test_a_lone_node_serves_again_if_its_copy_never_started() -> None:
    c = Cluster()
    c.stop()
    sh(f"cp -a {c.folder(1)} copy && rm copy/store/MANIFEST-*")
    flags = ["--id=1", f"--peers=1={c.seeds}", "--dir=copy", f"--witness-dir={tempfile.mkdtemp(dir='.')}"]
    assert spawn("copy", [c.binary, "node", *flags]).wait(120) != 0
    c.start(wait=False)
    until(lambda: c.nodes[1].poll() is not None or c.serves())
    promise("lacks writes" not in Path(f"{c.folder(1)}.log").read_text(), "the original is locked out")
    assert c.serves()


def test_two_nodes_of_four_serve_their_shards_after_a_restart() -> None:
    c = Cluster(nodes=4, shards=8)
    owners = [f"user{n}" for n in range(40)]

    def served() -> list[str]:
        def serves(owner: str) -> bool:
            return c.attempt("/v1/memories/get", {"owner": owner, "key": "k"}).code == "ok"

        with ThreadPoolExecutor(len(owners)) as pool:
            return list(itertools.compress(owners, pool.map(serves, owners)))

    for owner in owners:
        c.put(owner, "k")
    for node in 3, 4:
        end(c.nodes[node], signal.SIGKILL)
    owners = until(served)
    for node in 1, 2:
        end(c.nodes[node])
        c.start_node(node)
    promise(within(40, served), "a majority of their shards' replicas is up, and no owner is served")


def promise_saves_after_a_reboot(c: Cluster, node: int) -> None:
    end(c.nodes[node])
    c.lose_witnesses()
    c.start_node(node)
    puts = [{"owner": str(owner), **record("note")} for owner in range(20)]  # a lease lets reads be served for a moment
    saved = within(40, lambda: all(c.attempt("/v1/memories/put", put).code == "ok" for put in puts))
    promise(saved, "two of each shard's three nodes are up, and some puts are not saved")


def test_a_shard_serves_after_one_nodes_death_and_anothers_reboot() -> None:
    c = Cluster(nodes=5)
    c.put("ana", "note")
    end(c.nodes[3], signal.SIGKILL)
    time.sleep(5)
    promise("Node 3 is sidelined" in c.cli("status"), "the status does not name the sidelined node")
    promise_saves_after_a_reboot(c, 2)


@open_bug
@pytest.mark.parametrize(("nodes", "apart"), [(3, 5), (5, 0)])
def test_a_shard_serves_after_a_death_and_a_reboot_without_a_sideline(nodes: int, apart: int) -> None:
    c = Cluster(nodes=nodes)
    c.put("ana", "note")
    end(c.nodes[3], signal.SIGKILL)
    time.sleep(apart)
    promise_saves_after_a_reboot(c, 2)


@open_bug
def test_a_backup_is_not_plain_text(tmp_path: Path) -> None:
    c = Cluster()
    c.put("ana", "note", SECRET)
    c.cli("backup", tmp_path / "target")
    promise(not holds_secret(tmp_path / "target"), "whoever can read the target can read the memories")


def test_backups_go_on_once_a_full_target_has_room_again(tmp_path: Path) -> None:
    sh("mkdir small && mount -t tmpfs -o size=200m tmpfs small")
    c, target = Cluster(shards=16), tmp_path / "small/target"
    for owner in range(250):
        c.put_all(str(owner), (record(str(n), os.urandom(2000).hex()) for n in range(20)))
    c.cli("backup", target)
    size, first = shutil.disk_usage("small").used, c.admin("backups/get")["backups"][0]["time"]
    sh(f"mount -o remount,size={int(2.5 * size)} small && fallocate -l {int(0.7 * size)} small/other")
    c.admin("backups/set", location=str(target), every_seconds=6, retention_seconds=12)
    time.sleep(22)
    os.remove("small/other")

    def has_a_new_backup() -> bool:
        return any(each["complete"] and each["time"] != first for each in c.admin("backups/get")["backups"])

    promise(within(150, has_a_new_backup), "the target is large enough for two backups, and none completes")


@pytest.mark.parametrize("way_out", ["writable", "vouched"])
def test_a_lone_nodes_copy_serves_only_once_it_can_mark_its_original(way_out: str) -> None:
    c = Cluster()
    c.put("ana", "note")
    end(c.nodes[1])
    place = c.folder(1)
    sh(f"cp -a {place} copy && mount --bind -o ro {place} {place}")
    command = [c.binary, "node", "--id=1", f"--peers=1={c.seeds}", "--dir=copy", f"--witness-dir={c.witnesses}"]
    copy = spawn("copy", command)
    until(lambda: copy.poll() is not None or c.serves())
    promise("cannot mark its original" in Path("copy.log").read_text(), "the copy serves beside an unmarked original")
    sh(f"umount {place}" if way_out == "writable" else "rm copy/store/home")
    spawn("copy", command)
    assert c.get("ana", "note")


def test_a_lone_node_serves_no_original_that_it_has_left_on_a_full_disk() -> None:
    c = Cluster()
    c.put("ana", "secret")
    c.stop()
    place = c.folder(1)
    sh(f"mv {place} copy && mkdir {place} && mount -t tmpfs -o size=512m tmpfs {place} && cp -a copy/. {place}")
    sh(f"cat /dev/zero > {place}/filler || true")
    flags = ["--id=1", f"--peers=1={c.seeds}", "--dir=copy", f"--witness-dir={tempfile.mkdtemp(dir='.')}"]
    copy = spawn("copy", [c.binary, "node", *flags])
    until(lambda: "listening" in Path("copy.log").read_text())
    end(copy)
    sh(f"rm {place}/filler")
    c.lose_witnesses()
    c.start(wait=False)
    until(lambda: c.nodes[1].poll() is not None or c.serves())
    promise("lacks writes" in Path(f"{place}.log").read_text(), "the original serves again")
