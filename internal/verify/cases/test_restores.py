import json
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from harness import DAY, SOON, Cluster, end, losses, lost_at, name, outlast, restored, sh, spawn, until, within
from mocks import spawn_ahead
from verdict import promise


def copy_at_rest(c: Cluster, commands: str) -> None:
    """Runs commands while no node writes to the target."""
    for node in c.nodes.values():
        node.send_signal(signal.SIGSTOP)
    time.sleep(1)
    sh(commands)
    for node in c.nodes.values():
        node.send_signal(signal.SIGCONT)


def test_no_erase_is_confirmed_at_a_clone_of_the_target(tmp_path: Path) -> None:
    sh("truncate -s 64M share.img && mkfs.ext4 -q share.img && mkdir share clone && mount -o loop share.img share")
    c, target, owners = Cluster(nodes=3, shards=6), tmp_path / "share/target", [f"user{n}" for n in range(200)]
    for owner in *owners, "keeper":
        c.put(owner, "secret")
    c.cli("backup", target)
    sh("fsfreeze -f share && cp --sparse=always share.img clone.img; fsfreeze -u share")
    sh("mount -o loop clone.img clone")
    end(c.nodes[3])
    c.under[3] = ["unshare", "--mount", "sh", "-c", 'mount --bind clone share && exec "$@"', "sh"]
    c.start_node(3)
    time.sleep(SOON)  # for the cluster to notice

    def node_3_leads() -> bool:
        if not c.shards_led_by(3):  # it has given way, and forgets why in a restart
            end(c.nodes[3])
            c.start_node(3)
        if within(SOON, lambda: c.shards_led_by(3)):
            return True
        for node in 1, 2:  # each hands its shards over
            end(c.nodes[node])
            c.start_node(node)
            until(c.serves)
        return False

    def confirms_erase(owner: str) -> bool:
        return c.attempt("/v1/erase", {"owner": owner, "scope": "owner"}).code == "ok"

    confirmed = []
    for first in range(0, len(owners), 40):
        until(node_3_leads)
        some = owners[first : first + 40]
        with ThreadPoolExecutor(len(some)) as pool:
            confirmed += [owner for owner, ok in zip(some, pool.map(confirms_erase, some), strict=True) if ok]
        within(SOON, lambda: not c.shards_led_by(3))
    c.stop()

    c = restored(target)
    assert c.get("keeper", "secret")
    back = [owner for owner in confirmed if c.get(owner, "secret")]
    promise(not back, f"the restore undid {len(back)} of {len(confirmed)} confirmed erases")


def lead_the_control_leader_to_a_clone(c: Cluster, target: Path) -> None:
    c.cli("backup", target)
    time.sleep(SOON / 4)  # until all evidence is there
    sh("fsfreeze -f share && cp --sparse=always share.img clone.img; fsfreeze -u share")
    logs = {node: Path(f"{c.folder(node)}.log").read_text() for node in c.nodes}
    _, leader = max((int(term), node) for node in logs for term in re.findall(r"group=0 term=(\d+)", logs[node]))
    sh(f"nsenter -t {c.nodes[leader].pid} --mount mount -o loop {Path.cwd()}/clone.img {target.parent}")


def cluster_on_a_share() -> Cluster:
    sh("truncate -s 64M share.img && mkfs.ext4 -q share.img && mkdir share && mount -o loop share.img share")
    c = Cluster(nodes=3, shards=12, start=False)
    c.under = {node: ["unshare", "--mount"] for node in c.addresses}
    c.start()
    return c


def write_and_lose_power(c: Cluster) -> list[str]:
    owners = [f"user{n}" for n in range(100)]
    for owner in owners:
        c.put(owner, "note")
        time.sleep(0.2)
    time.sleep(3)
    status = c.try_cli("backup", "status")
    promise(status.returncode == 1 and "a clone" in status.stdout, "the status does not fail for the clone")
    losses.append(datetime.now(UTC))
    for node in c.nodes.values():
        node.kill()
    return owners


def test_a_restore_has_the_writes_of_a_leader_that_saw_a_clone(tmp_path: Path) -> None:
    c, target = cluster_on_a_share(), tmp_path / "share/target"
    lead_the_control_leader_to_a_clone(c, target)
    with ThreadPoolExecutor(40) as pool:  # the later writes of a shard wait for its erases
        list(pool.map(lambda n: c.attempt("/v1/erase", {"owner": f"gone{n}", "scope": "owner"}), range(40)))
    owners = write_and_lose_power(c)
    c = Cluster()
    c.cli("restore", target, lost_at())
    missing = [owner for owner in owners if not c.get(owner, "note")]
    promise(not missing, f"the restore lacks {len(missing)} of 100 writes, though most replicas saw the target")


def test_a_key_that_was_revoked_at_a_clone_stays_revoked(tmp_path: Path) -> None:
    c, target = cluster_on_a_share(), tmp_path / "share/target"
    c.use_key(c.new_key("admin", "admin,read,write"))
    leaked = c.new_key("leaked", "read")
    lead_the_control_leader_to_a_clone(c, target)
    c.cli("key", "revoke", leaked.split("_")[1])
    write_and_lose_power(c)
    c = Cluster()
    c.use_key(c.new_key("admin", "admin,read,write"))
    c.cli("restore", target, lost_at())
    c.key = leaked
    promise(c.insist("/v1/memories/get", {"owner": "user1", "key": "note"}).code != "ok", "the revoked key reads again")


def test_a_target_that_is_put_back_undoes_no_erase(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    c.put("ana", "secret")
    c.put("bo", "note")
    c.cli("backup", target)
    copy_at_rest(c, "cp -a target earlier && rm -rf earlier/identity earlier/lineage")
    c.erase("ana")
    # As a file server's "revert to snapshot" does, this keeps the files by which the target is known.
    later = "find target -mindepth 1 -maxdepth 1 ! -name identity ! -name lineage"
    copy_at_rest(c, f"{later} | xargs rm -rf && cp -a earlier/* target")
    time.sleep(SOON)  # for the cluster to notice
    seems_well = c.try_cli("backup", "status").returncode == 0
    c.stop()

    c = Cluster()
    if c.try_cli("restore", target, lost_at()).returncode:
        promise(not seems_well, "the status found nothing wrong, and the restore is refused")
    else:
        assert c.get("bo", "note")
        promise(not c.get("ana", "secret"), "the restore serves the erased memory")


def test_a_follower_with_a_slow_mount_finds_no_loss_at_a_sound_target(tmp_path: Path) -> None:
    c = Cluster(nodes=3, shards=1)
    c.cli("backup", tmp_path / "target")
    follower = c.nodes[min(c.nodes, key=c.shards_led_by)]
    delay = "-e trace=newfstatat -e inject=newfstatat:delay_enter=50000"
    spawn("strace", f"strace -f -o /dev/null {delay} -p {follower.pid}".split())
    deadline = time.monotonic() + 10

    def erase(owner: str) -> None:
        for n in range(10**6):
            reply = c.attempt("/v1/erase", {"owner": f"{owner}{n}", "scope": "owner"})
            promise("lethe backup adopt" not in str(reply.body), "the target is said to be behind")
            if time.monotonic() > deadline:
                return

    list(ThreadPoolExecutor(8).map(erase, "abcdefgh"))


def test_a_lone_node_serves_no_stale_original_beside_its_target(tmp_path: Path) -> None:
    c = Cluster()
    place = c.folder(1)
    c.put("ana", "secret")
    c.cli("backup", tmp_path / "target")
    c.stop()
    sh(f"mv {place} original && cp -a original {place}")  # as when a new disk is mounted in the old one's place
    c.lose_witnesses()
    c.start()
    c.erase("ana")
    c.stop()

    sh(f"mv {place} copy && mv original {place}")  # that mount fails at the next boot
    c.lose_witnesses()
    c.start(wait=False)
    get = {"owner": "ana", **name("secret")}
    promise(not within(60, lambda: c.attempt("/v1/memories/get", get).body.get("memory")), "the erased memory is back")


def test_a_start_with_a_clock_far_ahead_leaves_a_backup_with_the_memories(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    c.put("ana", "turn", ttl=20 * DAY)
    c.cli("backup", target)

    def some_backup_has_it() -> bool:
        backups = json.loads(c.try_cli("backup", "list", target, "--json").stdout or "{}").get("backups") or []
        checks = (c.try_cli("backup", "verify", target, "--backup", each["time"]) for each in backups)
        return any(re.search(r": 1 memory live", check.stdout) for check in checks)

    assert some_backup_has_it()
    c.stop()
    c.spawn, c.node_flags = spawn_ahead(30 * DAY), ("--trust-clocks",)
    c.start_node(1)
    within(90, lambda: not within(2, some_backup_has_it))  # a check may fail beside the node's writes
    end(c.nodes[1])
    promise(some_backup_has_it(), "with the right clock again, no backup has the memory")


def test_a_restore_undoes_a_start_with_a_clock_far_ahead(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    for owner in "ana", "bo":
        c.put(owner, "turn", ttl=20 * DAY)
    c.cli("backup", target)
    before = c.admin("backups/get")["backups"][0]["time"]
    c.stop()
    c.spawn, c.node_flags = spawn_ahead(30 * DAY), ("--trust-clocks",)
    c.start()
    c.erase("bo")
    until(lambda: [each["complete"] for each in c.admin("backups/get")["backups"]] == [True, True])
    time.sleep(5)  # for a pulse
    c.stop()

    c = Cluster()
    assert f"--backup {before}" in c.try_cli("restore", target).stderr
    c.cli("restore", target, "--backup", before, "--clocks-were-ahead", lost_at(30 * DAY))
    promise(c.get("ana", "turn") and not c.get("bo", "turn"), "the restore lacks the memory, or the erase")
    c.put("ana", "new")
    c.cli("backup")
    promise(": 2 memories live" in c.cli("backup", "verify", target), "the next restore would lack them")


@pytest.mark.parametrize("increments", ["--no-increments", "--lag=1s"])
def test_a_restore_keeps_a_memory_that_was_shortened_and_extended_again(tmp_path: Path, increments: str) -> None:
    lose_a_memory_that_was_extended_again(Cluster(), tmp_path, increments)
    promise(restored(tmp_path / "target").get("ana", "note"), "the memory was live throughout, and is missing")


def test_a_restore_asks_about_what_was_shortened_and_extended_at_floor_5(tmp_path: Path) -> None:
    lose_a_memory_that_was_extended_again(Cluster(version=5), tmp_path)
    c, target = Cluster(), tmp_path / "target"
    assert "--accept-early-ends 1" in c.cli("backup", "verify", target)
    refusal = c.try_cli("restore", target)
    promise(refusal.returncode and "--accept-early-ends 1" in refusal.stderr, "a live memory is left out unasked")
    late = c.try_cli("restore", target, "--accept-early-ends=1", lost_at(10))
    promise(late.returncode and "its last write" in late.stderr, "a time of loss passes that the target contradicts")
    c.cli("restore", target, "--accept-early-ends=1", lost_at())
    assert c.keys("ana") == ["other"]


def lose_a_memory_that_was_extended_again(c: Cluster, tmp_path: Path, *flags: str) -> None:
    c.put("ana", "other")
    c.put("ana", "note")
    c.cli("backup", *flags, tmp_path / "target")
    deadline = c.touch("ana", "note", SOON)
    c.touch("ana", "note")
    outlast(deadline)
    assert c.get("ana", "note")
    c.stop()


def test_a_restore_keeps_a_memory_whose_new_source_nobody_erased(tmp_path: Path) -> None:
    c = Cluster()
    for path in "profile", "turns/1", "turns/2":
        c.put("ana", path)
    c.put("ana", "facts/2", derived_from=[name("turns/2")])
    c.cli("backup", tmp_path / "target")
    c.put("ana", "profile", derived_from=[name("turns/1")])
    c.erase("ana", "turns/2")
    assert c.get("ana", "profile")
    c.stop()
    promise(restored(tmp_path / "target").get("ana", "profile"), "the memory was live throughout, and is missing")


def test_a_restore_keeps_a_record_that_left_its_thread(tmp_path: Path) -> None:
    c = Cluster()
    for path in "trip/message", "trip/pinned":
        c.put("ana", path, expires_with=["trip"])
    c.cli("backup", tmp_path / "target")
    c.put("ana", "trip/pinned")
    outlast(c.touch("ana", "trip/message", 1))
    assert c.keys("ana") == ["pinned"]
    c.stop()

    c = restored(tmp_path / "target")
    assert not c.get("ana", "trip/message")
    promise(c.get("ana", "trip/pinned"), "the record never had a deadline, and is missing")


def test_each_complete_backup_of_an_adopted_copy_can_be_restored(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    c.put("ana", "1")
    c.put("ana", "2")
    c.cli("backup", target)
    copy_at_rest(c, "cp -a target copy")
    until(c.serves)
    c.erase("ana", "1")
    c.cli("backup", target)
    shutil.move(target, "former")
    shutil.move("copy", target)
    c.cli("backup", "adopt")

    def unusable() -> list[str]:
        complete = [each["time"] for each in c.admin("backups/get")["backups"] if each["complete"]]
        assert complete
        return [at for at in complete if c.try_cli("backup", "verify", target, "--backup", at).returncode]

    until(lambda: c.try_cli("backup", "verify", target).returncode == 0)
    promise(within(10, lambda: not unusable()), "the status calls backups complete that cannot be restored")


def start_a_month_ahead(c: Cluster) -> str:
    """Returns the flag that names the node, once that asks for the time."""
    c.stop()
    c.spawn = spawn_ahead(30 * DAY)
    c.start(wait=False)
    peers = f"--peers=1={c.addresses[1]}"
    asks = within(30, lambda: "lethe node accept-time" in c.try_cli("node", "status", peers).stdout)
    promise(asks and not c.serves(), "the node has taken the time")
    return peers


def test_a_start_with_a_clock_far_ahead_ends_no_memory() -> None:
    c = Cluster()
    c.put("ana", "turn", ttl=20 * DAY)
    peers = start_a_month_ahead(c)
    refused = c.try_cli("node", "accept-time", datetime.now(UTC).isoformat(), peers)
    assert refused.returncode == 1
    assert "set them right" in refused.stdout
    c.stop()
    c.spawn = spawn
    c.start()
    promise(c.get("ana", "turn"), "a memory with 20 days left has expired")
    c.put("ana", "new")


def test_a_cluster_serves_after_a_long_stop_once_its_time_is_accepted() -> None:
    c = Cluster()
    c.put("ana", "turn", ttl=20 * DAY)
    c.put("ana", "fact", ttl=40 * DAY)
    peers = start_a_month_ahead(c)
    refusal = c.attempt("/v1/owners/list", {}).body["error"]["message"]
    promise("lethe node status" in refusal, "a gateway that starts with the nodes does not lead to the cause")
    c.cli("node", "accept-time", (datetime.now(UTC) + timedelta(days=30)).isoformat(), peers)
    until(c.serves)
    promise(c.keys("ana") == ["fact"], "the memories do not go by the accepted time")
