"""The only rolling way up from store version 6 leads through the last release of version 7, so that must be sound."""

from pathlib import Path

from harness import Cluster, binary, end, lost_at, name, record, until
from verdict import promise

LAST_OF_7 = 7


def test_a_listing_by_prefix_shows_no_other_tenant_beside_nodes_of_version_6() -> None:
    c = Cluster(version=6)
    for owner in "acme:ana", "globex:bo":
        c.put(owner, "note")
    end(c.gateway)
    c.gateway = c.spawn("newer", [binary(LAST_OF_7), "gateway", f"--listen=127.0.0.1:{c.port}", f"--nodes={c.seeds}"])
    listed = c.insist("/v1/owners/list", {"prefix": "acme:"})
    promise(listed.code == "needs_floor", f"it gets {listed.body}")


def test_a_put_keeps_its_models_name_from_the_raise_on_and_into_this_version() -> None:
    c = Cluster(version=6, start=False)
    c.lease = "30s"  # so that the gateway's tells it nothing of the raise
    c.start()
    c.upgrade(LAST_OF_7)
    until(lambda: c.admin("status")["nodes"][0]["store_version"] == 7)
    until(lambda: c.admin("floor/raise", fleet="store", version=7, evict=True)["state"] == "raised")
    c.call("/v1/memories/put", {"owner": "ana", **record("note"), "embedding": [1, 0], "embedding_model": "model-a"})
    c.upgrade()
    memory = c.call("/v1/memories/get", {"owner": "ana", **name("note"), "with_embeddings": True})["memory"]
    promise(memory.get("embedding_model") == "model-a", "the name is lost")


def test_a_standby_at_floor_6_takes_no_backup_from_above(tmp_path: Path) -> None:
    standby, c = Cluster(version=6), Cluster(version=LAST_OF_7)
    standby.upgrade(LAST_OF_7)
    c.put("ana", "note")
    c.cli("backup", target := tmp_path / "target")
    c.stop()
    promise("lethe floor raise" in standby.try_cli("restore", target).stderr, "it has asked nothing")
    standby.raise_store_floor(7)
    standby.cli("restore", target, lost_at())
    assert standby.get("ana", "note")
