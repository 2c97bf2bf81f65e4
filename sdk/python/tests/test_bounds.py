import os
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from lethe.langgraph._bounds import OLDEST_FOR_SAVER, TOO_NEW


def test_the_extra_has_the_same_bounds():
    project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
    extra = [each.split("<") for each in project["optional-dependencies"]["langgraph"]]
    assert {name.partition(">")[0]: int(bound) for name, bound in extra} == TOO_NEW


def run_beside(folder, name, version, program):
    installed = folder / f"{name.replace('-', '_')}-{version}.dist-info"
    installed.mkdir()
    (installed / "METADATA").write_text(f"Name: {name}\nVersion: {version}\n")
    env = os.environ | {"PYTHONPATH": str(folder)}
    return subprocess.run([sys.executable, "-c", program], env=env, capture_output=True, text=True)


@pytest.mark.parametrize(("name", "oldest"), OLDEST_FOR_SAVER.items())
def test_the_saver_refuses_an_older_version_before_it_wraps_a_graph(tmp_path, name, oldest):
    program = """
from langgraph.pregel import Pregel
from lethe.langgraph import LetheStore
stream = Pregel.stream
try:
    from lethe.langgraph import LetheSaver
except ImportError as error:
    print(error, Pregel.stream is stream)
"""
    assert run_beside(tmp_path, name, "1.1.10", program).stdout.endswith(f"install '{name}>={oldest}' True\n")


@pytest.mark.parametrize(("name", "bound"), TOO_NEW.items())
def test_a_version_past_its_bound_is_refused(tmp_path, name, bound):
    done = run_beside(tmp_path, name, f"{bound}.0.0", "import lethe.langgraph")
    assert f"install '{name}<{bound}'" in done.stderr
    assert done.returncode != 0
