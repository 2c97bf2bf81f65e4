"""Open bugs that were once written down as limits, or had no test."""

import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lethe import InvalidRequestError

from harness import DAY, Cluster, Json, Reply, end, record, restored, until, within
from test_disks import NOISE, Small
from test_operations import SECRET, holds_secret
from test_templates import CHANGED, FORMER, store_on
from verdict import open_bug, open_race, promise


@open_bug
def test_one_tenant_cannot_fill_the_disks_for_another() -> None:
    c = Small([250], shards=1)
    c.use_key(c.new_key("root", "admin"))
    acme, globex = (c.new_key(each, "read,write", f"--owner-prefix={each}:") for each in ("acme", "globex"))
    c.use_key(globex)  # the later of the two
    for n in range(2000):
        c.key = acme
        c.attempt("/v1/memories/put", {"owner": "acme:ana", **record(f"files/{n}", NOISE)})
        c.key = globex
        reply = c.attempt("/v1/memories/put", {"owner": "globex:bo", **record("note")})
        promise("nearly full" not in str(reply.body), f"the other tenant gets {reply.body}")


@open_bug
def test_a_removed_nodes_disk_signs_no_later_proof() -> None:
    c = Cluster(nodes=4)
    c.cli("receipt", "--proof", c.erase("ana"))
    on_its_disk = c.cli("proof", "keys")
    c.cli("node", "remove", 1)
    Path("keys").write_text(on_its_disk)
    proof = c.cli("receipt", "--proof", c.erase("bo"))
    checked = c.try_cli("proof", "verify", "--keys=keys", "-", stdin=proof)
    promise(checked.returncode, "later proofs rest on the key that the removed node has")


@open_bug
def test_keys_without_tls_keep_the_memories_from_a_node_that_has_none() -> None:
    c = Cluster(nodes=3, shards=1)
    c.put("ana", "note", SECRET)
    c.use_key(c.new_key("root", "admin,read"))
    end(c.nodes[3])
    shutil.rmtree(c.folder(3))
    c.start_node(3)  # with no key, no certificate and no data
    promise(not within(150, lambda: holds_secret(c.folder(3))), "a process without any secret gets the memories")


@open_bug
def test_a_dropped_backup_key_opens_no_backup(tmp_path: Path) -> None:
    c, target = Cluster(f"--backup-key={tmp_path}/old", start=False), tmp_path / "target"
    for key in "old", "new":
        c.cli("backup", "keygen", key)
    c.start()
    c.put("ana", "note")
    c.cli("backup", target)
    lineage = (target / "lineage").read_bytes()
    c.node_flags = (f"--backup-key={tmp_path}/new,{tmp_path}/old",)
    c.upgrade()
    until(lambda: c.try_cli("backup", "verify", target, "--backup-key=old").returncode)
    c.stop()
    (target / "lineage").write_bytes(lineage)
    opened = c.try_cli("backup", "verify", target, "--backup-key=old")
    promise(opened.returncode, "with an earlier copy of one object, the old key opens the backup")


@open_bug
def test_a_restore_keeps_the_feed_and_the_audit_trail(tmp_path: Path) -> None:
    c = Cluster()
    receipt = c.erase("ana")
    c.cli("policy", "set", "turns", "--max-ttl=30d", "--version=1", "--wait")
    assert "turns" in c.cli("audit", "--json")
    c.cli("backup", tmp_path / "target")
    c.stop()
    c = restored(tmp_path / "target")
    promise(receipt in c.cli("erasures", "--json") and "turns" in c.cli("audit", "--json"), "their entries are lost")


@open_bug
def test_an_altered_receipt_gets_no_proof_after_a_restore(tmp_path: Path) -> None:
    c = Cluster()
    receipt, other = c.erase("ana"), c.erase("bo")
    c.cli("backup", tmp_path / "target")
    c.stop()
    c = restored(tmp_path / "target")
    c.cli("receipt", "--proof", receipt)
    promise(c.try_cli("receipt", "--proof", receipt[:-9] + other[-9:]).returncode, "another's seal passes")


@open_bug
def test_a_cluster_of_three_is_repaired_after_two_lost_disks(tmp_path: Path) -> None:
    c = Cluster(nodes=3)
    c.cli("backup", tmp_path / "target")
    for node in 2, 3:
        end(c.nodes[node], signal.SIGKILL)
    time.sleep(5)  # until the survivor no longer hears them
    peers = ",".join(f"{node}={address}" for node, address in c.addresses.items())
    repair = c.try_cli("repair", 2, 3, "--yes", f"--peers={peers}")
    assert not repair.returncode or "control group" in repair.stderr
    promise(not repair.returncode, repair.stderr)


@open_bug
def test_one_stopped_shard_holds_up_neither_the_feed_nor_an_import_of_the_others() -> None:
    source, c = Cluster(), Cluster(nodes=6, shards=4)
    owners = [f"user{n}" for n in range(12)]
    for owner in owners:
        source.put(owner, "note")
    groups = [set(shard["replicas"]) for shard in c.admin("status")["shards"]]
    lost = next({a, b} for a in groups[0] for b in groups[0] - {a} if any(len(each - {a, b}) > 1 for each in groups))
    for node in lost:
        end(c.nodes[node], signal.SIGKILL)

    def serves(route: str, body: object, ms: int = 15_000) -> bool:
        return c.attempt(route, body, headers={"Lethe-Timeout-Ms": ms}).code == "ok"

    well = until(lambda: next((o for o in owners if serves("/v1/memories/get", {"owner": o, "key": "k"}, 1000)), ""))
    c.erase(well, "absent")
    line = json.loads(source.cli("export", "--owner", well))
    served = serves("/v1/erasures/list", {}), serves("/v1/memories/import", {"owner": well, "lines": [line]})
    promise(all(served), f"the feed and the import are served: {served}")


@open_bug
def test_a_tenants_templates_refuse_no_list_of_the_operator() -> None:
    c = Cluster()
    c.use_key(operator := c.new_key("root", "admin,read,write"))
    c.use_key(c.new_key("acme", "read,write", "--owner-prefix=acme:"))
    store_on(c, CHANGED).get(("memories", "coach", "acme:ana"), "k")
    c.use_key(operator)
    try:
        store_on(c, FORMER).get(("memories", "bo"), "k")
    except InvalidRequestError as refusal:
        promise(False, str(refusal))


@open_bug
def test_a_folder_that_a_killed_first_start_of_version_4_has_left_is_taken() -> None:
    c = Cluster(start=False)
    (c.folder(1) / "store").mkdir(parents=True)
    for lock in "lock", "store/LOCK":  # all that it has made by then
        (c.folder(1) / lock).touch()
    c.start(wait=False)
    until(lambda: c.nodes[1].poll() is not None or c.attempt("/readyz", None, "GET").status == 200)
    promise(c.nodes[1].poll() is None, "the node takes the folder for a stranger's")


@open_bug
def test_a_first_import_is_whole_in_a_cluster_that_began_at_floor_5() -> None:
    source, c = Cluster(), Cluster(version=5)
    source.put("ana", "note", ttl=DAY)
    c.upgrade()
    first = c.try_cli("import", "-", stdin=source.cli("export"))
    assert not first.returncode or "--may-revive" in first.stderr
    promise(not first.returncode, first.stderr)


@open_bug
def test_a_process_starts_though_its_list_has_a_silent_stranger() -> None:
    c = Cluster()
    end(c.gateway)
    flags = f"--listen=127.0.0.1:{c.port}", f"--nodes={c.seeds},127.0.0.1:19999"
    c.gateway = c.spawn("gateway", [c.binary, "gateway", *flags])
    promise(within(15, c.serves), "a removed node's address keeps the gateway from its cluster")


@open_bug
def test_a_dry_run_over_http_names_a_field_that_no_memory_has() -> None:
    c = Cluster()
    c.put("ana", "notes/1", {"text": "tea"})
    start = {"name": "m", "version": 2, "from": {"namespace": ["notes"]}, "to": {"namespace": ["facts"]}}
    c.admin("migrations/start", **start, fields={"txet": "content"}, dry_run=True)
    counted = until(lambda: (shown := c.admin("migrations/get", name="m"))["state"] == "counted" and shown)
    promise("txet" in json.dumps({**counted, "fields": None}), "the reply is that of a field that is spelt rightly")


@open_bug
def test_a_lone_nodes_original_serves_nothing_after_its_copy_has_gone_on(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    c.put("ana", "note")
    c.cli("backup", target)
    c.stop()
    original, its_witnesses = c.folder(1).rename("original"), c.witnesses
    shutil.copytree(original, c.folder(1))  # as on another machine
    c.lose_witnesses()
    c.start()
    c.erase("ana")
    c.stop()
    shutil.rmtree(c.folder(1))
    original.rename(c.folder(1))
    c.witnesses = its_witnesses
    target.rename("away")
    c.start(wait=False)
    read = {"owner": "ana", "key": "note"}
    promise(not within(90, lambda: c.attempt("/v1/memories/get", read).body.get("memory")), "the erased note is back")


@open_bug
def test_a_receipt_keeps_its_date_through_two_longer_retentions(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    c.cli("backup", target, "--retention=7d")
    receipt = c.erase("ana")
    told = c.receipt(receipt)["backups_until"]
    time.sleep(3)  # more than the clocks may differ by
    for retention in "30d", "90d":
        c.cli("backup", target, f"--retention={retention}")
    promise(not within(60, lambda: c.receipt(receipt)["backups_until"] != told), "it shows a later date")


@open_race("the two imports must be in the log together")
def test_of_two_racing_imports_with_other_models_one_is_refused() -> None:
    source, c = Cluster(), Cluster(nodes=3, shards=1)
    source.put_all("ana", (record(f"{n}", embedding=[1, 0], embedding_model="a") for n in range(200)))

    def load(line: Json) -> Reply:
        return c.insist("/v1/memories/import", {"owner": "ana", "lines": [line]})

    with ThreadPoolExecutor(2) as pool:
        for line in map(json.loads, source.cli("export").splitlines()):
            replies = list(pool.map(load, [line, {**line, "embedding_model": "b"}]))
            promise("unchanged" not in str(replies), f"they get {replies}")
