import os
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from lethe.langgraph._bounds import TOO_NEW


def test_the_extra_has_the_same_bounds():
    project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
    extra = [each.split("<") for each in project["optional-dependencies"]["langgraph"]]
    assert {name.partition(">")[0]: int(bound) for name, bound in extra} == TOO_NEW


@pytest.mark.parametrize(("name", "bound"), TOO_NEW.items())
def test_a_version_past_its_bound_is_refused(tmp_path, name, bound):
    installed = tmp_path / f"{name.replace('-', '_')}-{bound}.0.0.dist-info"
    installed.mkdir()
    (installed / "METADATA").write_text(f"Name: {name}\nVersion: {bound}.0.0\n")
    env = os.environ | {"PYTHONPATH": str(tmp_path)}
    done = subprocess.run([sys.executable, "-c", "import lethe.langgraph"], env=env, capture_output=True, text=True)
    assert f"install '{name}<{bound}'" in done.stderr
    assert done.returncode != 0
