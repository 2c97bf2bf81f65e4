"""Today's saver after the packages of store versions 6 and 7, and beside the latter."""

import subprocess
import sys

import pytest
from langgraph.types import Command
from test_saver import CHANNELS, any_channel, chat, on, saver_on, say, texts
from test_saver_of_release_5 import LARGE, asking, at_floor, stored_by, with_package_of, with_two_deltas
from test_saver_rules import by, holds

from lethe import EraseKey, InvalidRequestError


@pytest.fixture(scope="module", params=[("390c69e1", "lethe-6"), ("8f6e57b7", "lethe-7")], ids=["6", "7"])
def upgraded(request, tmp_path_factory):
    commit, binary = request.param
    release = with_package_of(commit, tmp_path_factory.mktemp("release"))
    with stored_by(release, tmp_path_factory.mktemp("lethe"), binary) as saver:
        yield saver


def test_its_threads_are_listed_and_exported(upgraded):
    exported = {each["id"]: each["messages"] for each in upgraded.of("ana").export()}
    for channel in CHANNELS:
        said = [each["content"] for each in exported[f"ana/{channel}"]]
        assert said[:20:2] == [f"turn {turn}" for turn in range(10)]


@any_channel
@pytest.mark.parametrize("copy", ["", "-copy"])
def test_its_threads_open_whole_and_go_on(upgraded, channel, copy):
    graph, thread = asking(upgraded, channel), on(id := f"ana/{channel}{copy}")
    assert len(list(graph.get_state_history(thread))) == 32
    upgraded.prune([id])
    said = texts(graph.get_state(thread).values)
    assert said[::2] == [*(f"turn {turn}" for turn in range(10)), "book it"]
    assert texts(graph.invoke(Command(resume="yes"), thread)) == [*said, "yes"]


def test_its_large_and_pruned_threads_open(upgraded):
    assert upgraded.get_tuple(on("ana/large")).checkpoint["channel_values"] == {"file": LARGE}
    assert with_two_deltas(upgraded).get_state(on("ana/two")).values == {"notes": ["n"] * 7, "files": ["f"] * 7}


def take_turns(saver, first):
    """Takes ten in each thread, and checks that it finds all those before."""
    for channel in CHANNELS:
        graph = chat(channel=channel).compile(checkpointer=saver)
        for turn in range(int(first), int(first) + 10):
            said = texts(graph.invoke(say(str(turn)), on(f"ana/{channel}")))[::2]
            assert said == [str(each) for each in range(turn + 1)]


@pytest.mark.parametrize("commit", ["8f6e57b7", "623c70bf"])
def test_it_takes_turns_with_todays_saver_in_one_thread(commit, tmp_path):
    release = with_package_of(commit, tmp_path)
    with at_floor(7, tmp_path / "lethe", "lethe") as cluster, saver_on(url := cluster.endpoints[0]) as saver:
        take_turns(saver, 0)
        subprocess.run([sys.executable, __file__, url, "10"], env=release, check=True)
        take_turns(saver, 20)


def test_its_gateway_prunes_and_deletes_runs(endpoint_of_release_7, owner):
    with saver_on(endpoint_of_release_7, scan_owners=1000) as saver:
        chat().compile(checkpointer=saver).invoke(say("secret"), by(owner, f"{owner}/trip"))
        saver.prune([f"{owner}/trip"])
        saver.delete_for_runs([owner])
        assert not holds(saver.client, owner, "secret")


def test_an_erase_of_a_part_must_say_so(saver, lethe, owner):
    chat().compile(checkpointer=saver).invoke(say("hi"), on(f"{owner}/trip"))
    first, *rest = lethe.all(owner)
    for erase in (
        lambda: lethe.erase_key(owner, first.namespace, first.key),
        lambda: lethe.erase_namespace(owner, first.namespace),
        lambda: lethe.batch(owner, [EraseKey(first.namespace, first.key, part=True), EraseKey(first.namespace, "k")]),
    ):
        with pytest.raises(InvalidRequestError, match="only a part"):
            erase()
    assert len(list(lethe.all(owner))) == 1 + len(rest)
    for each in first, *rest:
        lethe.erase_key(owner, each.namespace, each.key, part=True)
    assert list(lethe.all(owner)) == []


if __name__ == "__main__":
    with saver_on(sys.argv[1]) as released:
        take_turns(released, sys.argv[2])
