"""Threads that the saver of store version 5 has stored or ruined. Run as a script, it stores them."""

import contextlib
import os
import random
import subprocess
import sys
from pathlib import Path
from typing import Annotated, TypedDict

import pytest
from conftest import dev
from langgraph.channels.delta import DeltaChannel
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from test_saver import CHANNELS, answer, any_channel, chat, on, save, saver_on, say, texts
from test_saver_rules import by, extend, goes_on_in_memory, with_expert, with_files

from lethe import ConflictError, NotFoundError, StaleEpochError

RELEASE = "84f2faaa"
LARGE = random.Random(1).randbytes(1 << 20)


def asking(saver, channel):
    def ask(state):
        return say(interrupt("sure?")) if texts(state)[-1] == "book it" else answer(state)

    return chat(chat(ask, channel=channel).compile(), channel=channel).compile(checkpointer=saver)


def with_two_deltas(saver):
    class State(TypedDict):
        notes: Annotated[list, DeltaChannel(extend, snapshot_frequency=3)]
        files: Annotated[list, DeltaChannel(extend, snapshot_frequency=5)]

    builder = StateGraph(State).add_node("work", lambda _: {"notes": ["n"], "files": ["f"]})
    return builder.add_edge(START, "work").compile(checkpointer=saver)


def store(saver):
    for channel in CHANNELS:
        for turn in range(10):
            asking(saver, channel).invoke(say(f"turn {turn}"), on(f"ana/{channel}"))
        asking(saver, channel).invoke(say("book it"), on(f"ana/{channel}"))
        saver.copy_thread(f"ana/{channel}", f"ana/{channel}-copy")
    save(saver, on("ana/large"), file=LARGE)
    for thread in "ana/chat", "ana/headless":
        chat().compile(checkpointer=saver).invoke(say("hi"), on(thread))
    saver.client.erase_namespace("ana", ["checkpoints", "{owner}/headless", "heads"])  # as its prune and a restore do

    asking(saver, "plain").invoke(say("book it"), by("first", "ana/runs"))
    asking(saver, "plain").invoke(Command(resume="secret"), by("second", "ana/runs"))
    asking(saver, "plain").invoke(say("thanks"), by("third", "ana/runs"))

    with_files(saver).invoke(say("hi"), on("ana/files"))
    saver.prune(["ana/files"])
    with_files(saver).invoke(say("more") | {"files": ["plan"]}, on("ana/files"))

    for _ in range(7):
        with_two_deltas(saver).invoke({}, on("ana/two"))
    saver.prune(["ana/two"])

    graph = with_expert(saver, down := [])
    graph.invoke({"question": "a"}, on("ana/expert"))
    down.append(True)
    with contextlib.suppress(ConnectionError):
        graph.invoke({"question": "b"}, on("ana/expert"))
    saver.prune(["ana/expert"])


@pytest.fixture(scope="module")
def saver(tmp_path_factory):
    folder = tmp_path_factory.mktemp("release")
    archive = subprocess.check_output(["git", "archive", RELEASE, "sdk/python/src"], cwd=Path(__file__).parents[3])
    subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
    with dev(folder / "lethe", "--nodes=1", "--shards=1") as cluster:
        released = os.environ | {"PYTHONPATH": str(folder / "sdk/python/src")}
        subprocess.run([sys.executable, __file__, cluster.endpoints[0]], env=released, check=True)
        with saver_on(cluster.endpoints[0], scan_owners=1) as saver:
            assert not any("lethe:run" in each.value for each in saver.client.all("ana"))
            yield saver


@any_channel
@pytest.mark.parametrize("copy", ["", "-copy"])
def test_its_threads_open_whole_and_go_on(saver, channel, copy):
    graph, thread = asking(saver, channel), on(id := f"ana/{channel}{copy}")
    said = [*(f"turn {turn}" for turn in range(10)), "book it"]
    assert len(list(graph.get_state_history(thread))) == 32
    saver.prune([id])
    state = graph.get_state(thread, subgraphs=True)
    assert texts(state.values)[::2] == texts(state.tasks[0].state.values)[::2] == said
    graph.invoke(Command(resume="yes"), thread)
    assert texts(graph.get_state(thread).values) == [*texts(state.values), "yes"]


def test_its_thread_without_heads_does_not_pass_for_a_new_one(saver):
    with pytest.raises(NotFoundError, match="no checkpoint"):
        saver.get_tuple(on("ana/headless"))


def test_its_large_state_opens(saver):
    assert saver.get_tuple(on("ana/large")).checkpoint["channel_values"] == {"file": LARGE}


def test_its_checkpoint_goes_on_in_another_saver(saver):
    goes_on_in_memory(saver, on("ana/chat"))


def test_its_run_is_deleted_whole_or_not_at_all(saver):
    saver.prune(["ana/chat"])
    saver.delete_for_runs(["third"])
    assert texts(asking(saver, "plain").get_state(on("ana/runs")).values) == ["book it", "secret"]
    with pytest.raises(ConflictError, match="older saver"):
        saver.delete_for_runs(["second"])
    saver.delete_for_runs(["first", "second"])
    assert list(saver.client.all("ana", ["checkpoints", "{owner}/runs"])) == []


def test_a_delta_channel_that_was_first_written_after_its_prune_opens(saver):
    values = with_files(saver).get_state(on("ana/files")).values
    assert (texts(values)[::2], values["files"]) == (["hi", "more"], ["plan"])


def test_the_history_after_its_prune_has_the_checkpoints_that_are_whole(saver):
    history = [state.values for state in with_two_deltas(saver).get_state_history(on("ana/two"))]
    assert history[0] == {"notes": ["n"] * 7, "files": ["f"] * 7}
    assert all(len(values["notes"]) == len(values["files"]) for values in history)


def test_a_retry_after_its_prune_does_not_empty_a_subgraph(saver):
    graph, thread = with_expert(saver, []), on("ana/expert")
    with pytest.raises(StaleEpochError):
        graph.invoke(None, graph.get_state(thread).config)
    assert graph.invoke({"question": "c"}, thread)["answer"] == ["a", "c"]


if __name__ == "__main__":
    with saver_on(sys.argv[1]) as released:
        store(released)
