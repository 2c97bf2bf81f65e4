from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import processes


@pytest.fixture(autouse=True)
def scratch(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    """Runs a test in a folder of its own, and ends what it has started. Pytest shows the logs if it fails."""
    monkeypatch.chdir(tmp_path)
    yield
    while processes:
        processes[-1].kill()
        processes.pop().wait()
    for log in sorted(tmp_path.glob("*.log")):
        print(log.name, *log.read_text(errors="replace").splitlines()[-8:], sep="\n")
