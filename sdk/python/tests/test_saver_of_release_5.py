"""Threads that the saver of store version 5 has stored or ruined. Run as a script, it stores them."""

import contextlib
import os
import random
import subprocess
import sys
import time
from pathlib import Path
from typing import Annotated, TypedDict

import pytest
from conftest import dev
from langchain_core.messages import RemoveMessage
from langgraph.channels import UntrackedValue
from langgraph.channels.delta import DeltaChannel
from langgraph.graph import START, StateGraph
from langgraph.graph.message import REMOVE_ALL_MESSAGES
from langgraph.types import Command, interrupt
from test_saver import CHANNELS, answer, any_channel, chat, on, save, saver_on, say, texts
from test_saver_rules import (
    by,
    extend,
    go_on_and_delete_the_first_run,
    goes_on_in_memory,
    holds,
    restored,
    tell_a_secret,
    with_expert,
    with_files,
)

from lethe import BelowFloorError, ConflictError, InvalidRequestError, NeedsFloorError, NotFoundError, StaleEpochError

RELEASE = "84f2faaa"
ONE_NODE = "--nodes=1", "--shards=1", "--lease=3s"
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
    with contextlib.suppress(InvalidRequestError):  # as version 5's prune and a restore do; floor 7 refuses it
        saver.client.erase_namespace("ana", ["checkpoints", "{owner}/headless", "heads"])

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


def with_package_of(commit, folder):
    """Gives the environment of a process with a released saver."""
    archive = subprocess.check_output(["git", "archive", commit, "sdk/python/src"], cwd=Path(__file__).parents[3])
    subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
    return os.environ | {"PYTHONPATH": str(folder / "sdk/python/src")}


def at_floor(floor, directory, binary):
    """Starts a binary on what a release has founded."""
    with dev(directory, *ONE_NODE, binary=f"lethe-{floor}"):
        pass
    return dev(directory, *ONE_NODE, binary=binary)


def raise_floor(endpoint, floor=7, check=True):
    command = ["lethe", "floor", "raise", "--fleet=store", str(floor), "--evict", "--wait", f"--endpoint={endpoint}"]
    return subprocess.run(command, check=check).returncode


@contextlib.contextmanager
def stored_by(release, directory, binary="lethe-6"):
    """Gives today's saver, on what a released one has stored before the upgrade."""
    with dev(directory, *ONE_NODE, binary=binary) as cluster:
        subprocess.run([sys.executable, __file__, cluster.endpoints[0], "store"], env=release, check=True)
    with dev(directory, *ONE_NODE) as cluster, saver_on(cluster.endpoints[0], scan_owners=1) as saver:
        while raise_floor(cluster.endpoints[0], 8, check=False):  # until it has heard of the upgrade
            time.sleep(0.1)
        yield saver


@pytest.fixture(scope="module")
def release(tmp_path_factory):
    return with_package_of(RELEASE, tmp_path_factory.mktemp("release"))


@pytest.fixture(scope="module")
def saver(tmp_path_factory, release):
    with stored_by(release, tmp_path_factory.mktemp("lethe")) as saver:
        assert not any("lethe:run" in each.value for each in saver.client.all("ana"))
        yield saver


def test_its_threads_are_listed_and_exported(saver):
    exported = {each["id"]: each["messages"] for each in saver.of("ana").export()}
    for channel in CHANNELS:
        said = [each["content"] for each in exported[f"ana/{channel}"]]
        assert said[:20:2] == [f"turn {turn}" for turn in range(10)]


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
    assert len(list(saver.list(on("ana/chat")))) == 1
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


@pytest.fixture
def at_floor_6(tmp_path):
    """On the rolling way up from version 6, today's package may meet that floor."""
    with at_floor(6, tmp_path, "lethe-7") as cluster:
        yield cluster.endpoints[0]


@pytest.fixture
def both(at_floor_6, release):
    """Gives a saver, and a way to start a function of this file with the released one."""

    def start(function, *args):
        command = [sys.executable, __file__, at_floor_6, function.__name__, *args]
        return subprocess.Popen(command, env=release, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    with saver_on(at_floor_6, scan_owners=1) as saver:
        yield saver, start


def succeeds(process):
    process.communicate("\n")
    return process.returncode == 0


def take_a_slow_turn(saver, durability):
    def think(state):
        input("thinking\n")
        return answer(state)

    chat(think).compile(checkpointer=saver).invoke(say("slow"), on("ana/trip"), durability=durability)


def delete_runs(saver, *runs):
    saver.delete_for_runs(runs)


def with_writers(saver, count):
    builder = chat(channel="delta")
    for i in range(1, count):
        builder.add_node(f"beside {i}", answer).add_edge(START, f"beside {i}")
    return builder.compile(checkpointer=saver)


def write_deltas(saver, writers):
    graph, trip = with_writers(saver, int(writers)), on("ana/trip")
    earlier = StateGraph(TypedDict("State", {"messages": Annotated[list, UntrackedValue]})).add_node("n0", lambda _: {})
    earlier.add_edge(START, "n0").compile(checkpointer=saver).invoke(say("unsaved"), trip)  # a version without a write
    for durability in "exit", "async", "exit":
        graph.invoke(say(durability), trip, durability=durability)
    graph.update_state(trip, say("noted"), as_node="n0")
    graph.update_state(trip, None, as_node="__copy__")
    graph.invoke(say("more"), trip, durability="sync")
    graph.invoke(None, graph.get_state(trip).parent_config)
    graph.invoke(say("last"), trip, durability="sync")


def with_a_question(saver):
    class State(TypedDict):
        title: str
        notes: Annotated[list, DeltaChannel(extend)]

    builder = StateGraph(State).add_node("name", lambda _: {"title": "trip"}).add_node("ask", lambda _: interrupt("?"))
    return builder.add_edge(START, "name").add_edge(START, "ask").compile(checkpointer=saver)


def update_as_a_finished_task(saver):
    """LangGraph gives the update that task's id, so it passes for a repeated write."""
    with_a_question(saver).invoke({"notes": ["kept"]}, on("ana/trip"))
    with_a_question(saver).update_state(on("ana/trip"), {"notes": ["more"]}, as_node="name")


def list_checkpoints(saver):
    list(saver.list(on("ana/trip")))


@pytest.mark.parametrize("raised", [False, True])
@pytest.mark.parametrize("durability", ["sync", "exit"])
def test_a_prune_beside_its_run_keeps_the_thread(both, at_floor_6, durability, raised):
    saver, start = both
    graph = chat().compile(checkpointer=saver)
    graph.invoke(say(first := "long " * 100), on("ana/trip"))
    with start(take_a_slow_turn, durability) as run:
        assert run.stdout.readline() == "thinking\n"
        graph.update_state(on("ana/trip"), {"messages": [RemoveMessage(REMOVE_ALL_MESSAGES)]}, as_node="n0")
        if raised:
            raise_floor(at_floor_6)
            saver.prune(["ana/trip"])
        else:
            with pytest.raises(NeedsFloorError, match="floor 7"):
                saver.prune(["ana/trip"])
        assert succeeds(run) != raised
    assert texts(graph.get_state(on("ana/trip")).values)[::2] == ([] if raised else [first, "slow"])


def test_it_deletes_and_lists_what_todays_saver_has_left(both):
    saver, start = both
    graph = chat().compile(checkpointer=saver)
    for run in "first", "second", "third":
        graph.invoke(say("secret " * 50), by(run))
    saver.delete_for_runs(["first"])
    assert succeeds(start(list_checkpoints))
    assert all(succeeds(start(delete_runs, run)) for run in ("other", "second", "third"))
    assert not holds(saver.client, "ana", "secret")


def is_fenced(saver):
    with pytest.raises(BelowFloorError, match=r"install version 0\.7"):
        list_checkpoints(saver)


def test_it_is_fenced_before_any_thread_is_pruned(both, at_floor_6):
    saver, start = both
    chat().compile(checkpointer=saver).invoke(say("hi"), on("ana/trip"))
    with pytest.raises(NeedsFloorError):
        saver.prune(["ana/trip"])
    assert succeeds(start(list_checkpoints))
    raise_floor(at_floor_6)
    saver.prune(["ana/trip"])
    assert succeeds(start(is_fenced))


def test_a_raise_names_its_process_and_waits_for_it(both, at_floor_6):
    def floor(*args):
        command = ["lethe", "floor", *args, "--fleet=store", f"--endpoint={at_floor_6}"]
        return subprocess.run(command, capture_output=True, text=True).stdout

    saver, start = both
    saver.get_tuple(on("ana/trip"))
    with start(take_a_slow_turn, "sync") as run:
        assert run.stdout.readline() == "thinking\n"
        shown = floor("raise", "7")
        assert succeeds(run)
    assert f":{run.pid}" in shown
    assert f":{os.getpid()}" not in shown
    floor("raise", "7", "--wait")
    assert succeeds(start(is_fenced))


def test_a_thread_starts_anew_once_it_has_deleted_the_only_run(both):
    saver, start = both
    chat().compile(checkpointer=saver).invoke(say("hi"), by("only"))
    assert succeeds(start(delete_runs, "only"))
    assert saver.get_tuple(on("ana/trip")) is None


def last_delta(saver, start, writers):
    """Gives the graph, and the record of its last write."""
    assert succeeds(start(write_deltas, str(writers)))
    graph = with_writers(saver, writers)
    latest, *_ = graph.get_state_history(on("ana/trip"))
    assert "last" in texts(latest.values)
    writes = saver.client.list("ana", ["checkpoints", "{owner}/trip", "writes"], order="-key", limit=1)
    return graph, writes.memories[0]


def test_its_update_as_a_finished_task_is_no_lost_write(both):
    saver, start = both
    assert succeeds(start(update_as_a_finished_task))
    assert with_a_question(saver).get_state(on("ana/trip")).values["notes"][0] == "kept"


def test_its_delta_channel_that_has_lost_a_write_says_so(both):
    saver, start = both
    graph, last = last_delta(saver, start, writers=1)
    saver.client.erase_key("ana", last.namespace, last.key)  # which floor 6 allows
    with pytest.raises(NotFoundError, match="only a part"):
        graph.get_state(on("ana/trip"))


def test_its_delta_channel_cannot_lose_one_of_two_parallel_writes(both, at_floor_6):
    saver, start = both
    graph, last = last_delta(saver, start, writers=2)
    whole = graph.get_state(on("ana/trip")).values
    raise_floor(at_floor_6)
    with pytest.raises(InvalidRequestError, match="only a part of a conversation"):
        saver.client.erase_key("ana", last.namespace, last.key)
    assert texts(graph.get_state(on("ana/trip")).values) == texts(whole)


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="it looks just like a thread that has lost its heads")
def test_its_restored_thread_whose_runs_were_all_deleted_starts_anew(tmp_path, release):
    def first_run(_, url):
        subprocess.run([sys.executable, __file__, url, tell_a_secret.__name__], env=release, check=True)

    first = at_floor(6, tmp_path / "old", "lethe-7")
    with restored(tmp_path, first_run, go_on_and_delete_the_first_run, flags=(), first=first) as saver:
        assert saver.get_tuple(on("ana/trip")) is None


if __name__ == "__main__":
    url, function, *args = sys.argv[1:]
    with saver_on(url, scan_owners=1) as released:
        globals()[function](released, *args)
