"""Founders that start by their usual commands after their machines have changed."""

import shutil
import signal
import time

from harness import Cluster, end, until, within
from test_operations import SECRET, holds_secret
from verdict import open_bug, promise


def test_founders_with_empty_disks_found_no_second_cluster() -> None:
    c = Cluster(nodes=3)
    c.put("ana", "note")
    founders = [1, 2, 3]
    for node in (4, 5, 6):
        c.join(node)
        until(lambda: len(c.admin("status")["nodes"]) == len(c.nodes))
    for node in founders:
        c.cli("node", "drain", node)
    for node in founders:
        end(c.nodes[node], signal.SIGKILL)
        shutil.rmtree(c.folder(node))
    c.lose_witnesses()
    until(lambda: not any(c.node_status(node)["up"] for node in founders))
    for node in founders:
        c.start_node(node)
    time.sleep(10)
    end(c.gateway)
    c.gateway = c.spawn("gateway", [c.binary, "gateway", f"--listen=127.0.0.1:{c.port}", f"--nodes={c.seeds}"])
    if within(10, c.serves):
        promise(c.get("ana", "note"), "a second cluster calls a live memory missing")


def test_a_founders_new_zone_is_taken_or_refused() -> None:
    c = Cluster(nodes=3)
    end(c.nodes[3])
    c.addresses[3] += "@b"
    c.start_node(3)
    noticed = within(10, lambda: c.nodes[3].poll() is not None or c.node_status(3).get("zone") == "b")
    promise(noticed, "the map keeps the former zone, without a word")


def test_a_node_takes_its_place_on_a_new_machine_beside_a_reboot() -> None:
    c = Cluster(nodes=3)
    c.put("ana", "note")
    former = c.node_status(3)["address"]
    for node in (3, 2):
        end(c.nodes[node], signal.SIGKILL)
    shutil.rmtree(c.folder(3))
    until(lambda: not c.serves())  # once the leases have ended
    c.lose_witnesses()
    c.start_node(2)
    c.join(3, "--id=3")
    promise(within(60, c.serves), "node 3 waits for the control group, which waits for node 3")
    promise(within(30, lambda: c.node_status(3)["address"] != former), "the map never gets its address")
    promise(c.node_status(3).get("former_disk"), "no receipt waits for its former disk")


def test_of_two_that_take_one_place_without_a_control_group_one_stops() -> None:
    c = Cluster(nodes=3)
    for node in (3, 2):
        end(c.nodes[node], signal.SIGKILL)
    until(lambda: not c.serves())
    for twin in (4, 5):
        c.join(twin, "--id=3")
        until(lambda: (c.folder(twin) / "store").exists())  # noqa: B023
    c.start_node(2)
    promise(within(60, lambda: any(c.nodes[twin].poll() for twin in (4, 5))), "two processes run as node 3")


@open_bug
def test_receipts_wait_for_a_disk_that_ran_only_without_a_control_group() -> None:
    c, owners = Cluster("--purge-within=2s", nodes=7, shards=7), [f"owner{n}" for n in range(60)]
    for owner in owners:
        c.put(owner, "note", SECRET)
    stopped = (2, 3, 4, 7)
    for node in stopped:
        end(c.nodes[node], signal.SIGKILL)
    c.join(8, "--id=7")
    until(lambda: holds_secret(c.folder(8)))
    end(c.nodes[8], signal.SIGKILL)
    for node in stopped:
        c.start_node(node)
    until(c.serves)
    receipts = [c.erase(owner) for owner in owners]
    purged = within(90, lambda: all(c.receipt(each)["state"] == "purged" for each in receipts))
    promise(not (purged and holds_secret(c.folder(8))), "the receipts say purged, and the other disk has the text")
