from pathlib import Path

import pytest

from harness import Cluster, lost_at
from verdict import promise


def cluster_with(node: int, mount: str) -> Cluster:
    c = Cluster(nodes=3, start=False)
    c.under[node] = ["unshare", "--mount", "sh", "-c", f'mount {mount} && exec "$@"', "sh"]
    c.start()
    return c


@pytest.mark.parametrize("node", [1, 2, 3])
def test_a_target_is_set_and_restored_though_one_node_cannot_use_it(tmp_path: Path, node: int) -> None:
    target = tmp_path / "target"
    target.mkdir()
    c = cluster_with(node, f"--bind -o ro {target} {target}")
    c.put("ana", "note")
    promise(c.try_cli("backup", target).returncode == 0, "one node's read-only mount refuses the target")
    c.stop()
    lost = lost_at()

    c = cluster_with(node, f"-t tmpfs none {target}")
    promise(c.try_cli("restore", target, lost).returncode == 0, "one node's missing mount refuses the restore")
    assert c.get("ana", "note")
