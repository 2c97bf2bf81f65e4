from pathlib import Path

from harness import FIRST_OF_7, Cluster, lost_at, until
from verdict import promise


def test_no_status_vouches_for_a_time_that_the_first_release_has_reported(tmp_path: Path) -> None:
    c, target = Cluster(version=FIRST_OF_7, shards=2), tmp_path / "target"
    c.cli("backup", target)

    def place_of(owner: str) -> str:
        return str(c.call("/v1/memories/get", {"owner": owner, "key": "note"})["owner_id"])

    def parcels() -> set[Path]:
        return set(target.glob("backups/*/increments-*/node-1/[0-9]*"))

    def put_and_send(owner: str) -> set[Path]:
        before = parcels()
        c.put(owner, "note")
        until(lambda: any(parcel.stat().st_size > 100 for parcel in parcels() - before))
        return parcels() - before

    first, *_, last = sorted((f"user{n}" for n in range(40)), key=place_of)  # of different shards
    lost = put_and_send(first)
    put_and_send(last)
    c.stop()
    for parcel in lost:
        parcel.unlink()

    c = Cluster(version=FIRST_OF_7)
    c.cli("restore", target, lost_at())
    c.upgrade()
    assert c.get(last, "note")
    assert not c.get(first, "note")
    reported = c.admin("backups/get")["restore"].get("last_write", "")
    promise(reported < c.get(last, "note")["updated_at"], f"it lacks a put from before {reported}")
