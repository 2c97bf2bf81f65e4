from pathlib import Path

from harness import Cluster, lost_at, within
from verdict import promise


def test_a_restore_prolongs_no_backup_from_before_a_longer_retention(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    c.put("ana", "secret")
    c.cli("backup", target, "--every", "20s", "--retention", "40s")
    (first,) = target.glob("backups/*")
    c.erase("ana")
    c.cli("backup", target, "--every", "1d", "--retention", "90d")
    c.stop()

    c = Cluster()
    c.cli("restore", target, lost_at())
    promise(within(180, lambda: not first.exists()), "the erased bytes outlast the date of their receipt")
