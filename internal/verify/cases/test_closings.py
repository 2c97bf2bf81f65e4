import re
from pathlib import Path

from harness import Cluster, record, restored, until
from verdict import promise


def close(c: Cluster, owner: str) -> str:
    erased = c.call("/v1/erase", {"owner": owner, "scope": "owner"})
    assert erased["closed"]
    return str(erased["receipt"])


def reopen(c: Cluster, owner: str) -> None:
    c.call("/v1/owners/reopen", {"owner": owner})


def closed_among(c: Cluster, owners: list[str]) -> list[str]:
    codes = {owner: c.insist("/v1/memories/put", {"owner": owner, **record("probe")}).code for owner in owners}
    assert set(codes.values()) <= {"ok", "owner_closed"}, codes
    return [owner for owner in owners if codes[owner] == "owner_closed"]


def test_a_chain_of_restores_has_each_closing_as_it_was_last(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    owners = ["ana", "bo", "cy", "without rows", "newer"]
    for owner in "ana", "bo", "cy":
        c.put(owner, "note")
    for owner in "ana", "bo", "without rows":
        close(c, owner)
    c.cli("backup", target)
    first = re.findall(r"\d{4}-\d\d-\d\dT\S+", c.cli("backup", "list", target))[0]
    reopen(c, "bo")
    close(c, "cy")
    close(c, "newer")
    c.stop()

    c = restored(target)
    promise(closed_among(c, owners) == ["ana", "cy", "without rows", "newer"], "a restore has other closings")
    reopen(c, "ana")
    close(c, "bo")
    c.stop()

    c = restored(target, 1, "--backup", first)
    promise(closed_among(c, owners) == ["bo", "cy", "without rows", "newer"], "a second restore has other closings")


def test_a_closing_outlasts_a_purge_that_leaves_no_name_on_the_disk() -> None:
    c, owner = Cluster("--purge-within=6s"), "ana-qz7wkx3v9jm4"

    def files_with_the_name() -> list[Path]:
        return [path for path in c.folder(1).rglob("*") if path.is_file() and owner.encode() in path.read_bytes()]

    c.put(owner, "note")
    c.stop()
    assert files_with_the_name()
    c.start()
    receipt = close(c, owner)
    until(lambda: c.receipt(receipt)["state"] == "purged")
    c.stop()
    promise(not files_with_the_name(), "the closed owner's name is still on the disk")
    c.start()
    promise(closed_among(c, [owner]) == [owner], "the purge has ended the closing")
