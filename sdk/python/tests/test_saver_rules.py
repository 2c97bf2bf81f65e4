"""No call of the checkpointer loses a conversation, shows a part of one, or brings back what has gone."""

import asyncio
import base64
import contextlib
import contextvars
import itertools
import json
import operator
import os
import re
import subprocess
import sys
import time
import urllib.request
import zlib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Annotated, TypedDict

import pytest
from conftest import dev, migrate
from langchain_core.messages import ToolMessage
from langchain_core.runnables import RunnableLambda
from langgraph.channels.delta import DeltaChannel
from langgraph.checkpoint.base import id as ids
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.graph import START, StateGraph, add_messages
from langgraph.types import Command, Send, interrupt
from test_saver import CHANNELS, answer, any_channel, any_durability, chat, on, save, saver_on, say, texts

from lethe import ConflictError, InvalidRequestError, Lethe, NotFoundError, StaleEpochError
from lethe.langgraph import LetheStore
from lethe.langgraph._checkpointer import _thread


@pytest.fixture
def slow(proxy):
    with saver_on(proxy.url) as saver:
        yield saver


@pytest.fixture
def trip(owner):
    return on(f"{owner}/trip")


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    with dev(tmp_path_factory.mktemp("lethe"), "--nodes=1", "--shards=1") as cluster:
        yield cluster.endpoints[0]


@pytest.fixture
def scanning(small_cluster):
    with saver_on(small_cluster, scan_owners=1) as saver:
        yield saver
        saver.client.clear_owner("ana")


def before(proxy, pattern, act):
    """Acts just before the first request that has the pattern."""

    def fault(forward):
        act() if re.search(pattern, proxy.seen[-1][1]) else proxy.faults.append(fault)
        return forward()

    proxy.faults.append(fault)


def by(run, thread="ana/trip"):
    return on(thread) | {"metadata": {"run_id": run}}


def holds(client, owner, word):
    packed = [text for each in client.all(owner) if (text := each.value.get("text"))]
    return any(word.encode() in zlib.decompress(base64.b64decode(text[1:])) for text in packed)


def extend(items, updates):
    return items + [each for update in updates for each in update]


def with_files(saver, channel=None):
    fields = {"messages": Annotated[list, add_messages], "files": Annotated[list, channel or DeltaChannel(extend)]}
    builder = StateGraph(TypedDict("State", fields)).add_node("n0", answer, input_schema=TypedDict("In", fields))
    return builder.add_edge(START, "n0").compile(checkpointer=saver)


def with_expert(saver, down):
    """Its subgraph remembers the questions, and fails while down has an item."""

    class Outer(TypedDict, total=False):
        question: str
        answer: list

    class Inner(Outer):
        heard: Annotated[list, operator.add]

    def think(state):
        if down:
            raise ConnectionError
        return {"heard": [state["question"]], "answer": [*state["heard"], state["question"]]}

    expert = StateGraph(Inner).add_node(think).add_edge(START, "think").compile(checkpointer=True)
    return StateGraph(Outer).add_node("expert", expert).add_edge(START, "expert").compile(checkpointer=saver)


def test_each_save_is_committed_when_it_returns(endpoint, saver, trip):
    class Checked(type(saver)):
        def put(self, *args):
            config = super().put(*args)
            assert saver.client.get(owner, [*thread, "heads", ""], config["configurable"]["checkpoint_id"])
            return config

        def put_writes(self, config, writes, task_id, task_path=""):
            super().put_writes(config, writes, task_id, task_path)
            assert holds(saver.client, owner, task_id)

    owner, thread = trip["configurable"]["thread_id"].split("/")[0], ["checkpoints", "{owner}/trip"]
    with Checked(endpoint, owner="{owner}/*", ttl={"default_ttl": 5}) as checked:
        for _ in range(5):
            chat(answer, answer).compile(checkpointer=checked).invoke(say("hi"), trip)


def test_tasks_side_by_side_may_share_a_subgraph(saver, trip):
    builder = chat(chat().compile(checkpointer=True)).add_conditional_edges(START, lambda s: [Send("n0", s)] * 3)
    for turn in range(10):
        builder.compile(checkpointer=saver).invoke(say("hi"), on(f"{trip['configurable']['thread_id']}{turn}"))


def test_a_read_beside_a_save_changes_no_item(saver, trip):
    """The save runs before each line of the read in turn, where another thread could."""

    def run(turn, config):
        def trace(frame, event, _):
            if event == "line" and frame.f_code.co_filename.endswith("_values.py") and next(lines) == turn:
                saved.append(save(saver, place, items=items))
            return trace

        place = {"callbacks": config["callbacks"], "configurable": first["configurable"]}
        lines, saved = itertools.count(), []
        sys.settrace(trace)
        try:
            saver.get_tuple(place)
        finally:
            sys.settrace(None)
        return saved

    first, turn = save(saver, trip, items=(items := ["a" * 200, "b" * 200])), 0
    while saved := RunnableLambda(run).invoke(turn):
        assert saver.get_tuple(saved[0]).checkpoint["channel_values"] == {"items": items}
        turn += 1
    assert turn > 10


def test_a_message_that_changes_only_a_type_is_saved_anew(other, trip):
    def tool(artifact):
        return lambda _: {"messages": [ToolMessage("x" * 300, tool_call_id="1", id="1", artifact=artifact)]}

    class Exact(JsonPlusSerializer):
        def dumps_typed(self, value):
            if isinstance(value, ToolMessage):
                value = value.model_copy(update={"artifact": type(value.artifact).__name__})
            return super().dumps_typed(value)

    graph = chat(tool(b"ab"), tool(bytearray(b"ab"))).compile(checkpointer=saver_on(other, serde=Exact()))
    graph.invoke(say("hi"), trip, durability="sync")
    assert graph.get_state(trip).values["messages"][-1].artifact == "bytearray"


@pytest.mark.parametrize("channel", ["plain", "delta"])
def test_a_read_beside_a_delete_gives_no_part(saver, slow, proxy, owner, trip, channel):
    """Its validity does not lapse, since the erase applies before it is answered."""
    builder = chat(lambda _: say(interrupt("sure?")), channel=channel)
    builder.compile(checkpointer=saver).invoke({"messages": ["hi"]}, trip)
    at = saver.get_tuple(trip).config
    before(proxy, b'"writes"', lambda: saver.delete_thread(f"{owner}/trip"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("lethe._clock.Validity.lapsed", property(lambda _: False))
        if channel == "plain":
            assert slow.get_tuple(at) is None
        else:
            with pytest.raises(StaleEpochError):
                slow.get_delta_channel_history(config=at, channels=["messages"])


@pytest.mark.parametrize("awaited", [False, True])
def test_a_state_comes_with_its_subgraph_or_not_at_all(saver, slow, proxy, owner, trip, awaited):
    builder = chat(chat(lambda _: say(interrupt("sure?"))).compile())
    builder.compile(checkpointer=saver).invoke(say("hi"), trip)
    graph = builder.compile(checkpointer=slow)
    assert texts(graph.get_state(trip, subgraphs=True).tasks[0].state.values) == ["hi"]
    before(proxy, b'"n0:', lambda: saver.delete_thread(f"{owner}/trip"))
    with pytest.raises(StaleEpochError):
        asyncio.run(graph.aget_state(trip, subgraphs=True)) if awaited else graph.get_state(trip, subgraphs=True)


def test_a_delta_channel_that_has_lost_a_write_says_so(saver, other, owner, trip):
    graph = chat(channel="delta").compile(checkpointer=saver)
    graph.invoke(say("hi"), trip)
    last = other.list(owner, ["checkpoints", "{owner}/trip", "writes"], order="-key", limit=1).memories[0]
    other.erase_key(owner, last.namespace, last.key, part=True)
    with pytest.raises(NotFoundError, match="only a part"):
        graph.get_state(trip)


@any_channel
def test_a_thread_without_its_heads_does_not_pass_for_a_new_one(saver, other, owner, trip, channel):
    graph = chat(channel=channel).compile(checkpointer=saver)
    graph.invoke(say("hi"), trip)
    other.erase_namespace(owner, ["checkpoints", "{owner}/trip", "heads"], part=True)
    with pytest.raises(NotFoundError, match="no checkpoint"):
        graph.invoke(say("more"), trip)


def test_a_delta_channel_may_be_first_written_after_a_prune_or_a_delete(scanning):
    for thread, tidy in [
        ("ana/1", lambda: scanning.prune(["ana/1"])),
        ("ana/2", lambda: scanning.delete_for_runs(["ana/2"])),
    ]:
        old, new = chat().compile(checkpointer=scanning), with_files(scanning)
        old.invoke(say("one"), by(thread, thread))
        old.invoke(say("two"), on(thread))
        tidy()
        new.invoke(say("three") | {"files": ["plan"]}, on(thread))
        assert new.get_state(on(thread)).values["files"] == ["plan"]


@pytest.mark.parametrize("channel", ["delta", "transcript"])
def test_a_prune_leaves_what_any_release_of_the_graph_rebuilds(saver, owner, trip, channel):
    new = with_files(saver, CHANNELS[channel]())
    for turn in range(4):
        new.invoke(say("hi") | {"files": say(f"file {turn}")["messages"]}, trip)
    chat().compile(checkpointer=saver).invoke(say("older"), trip)
    history = [state.values for state in new.get_state_history(trip)]
    saver.prune([f"{owner}/trip"])
    assert [state.values for state in new.get_state_history(trip)] == history


@pytest.mark.parametrize("channel", ["plain", "delta"])
def test_a_fork_that_comes_within_a_prune_stays_whole(saver, slow, proxy, owner, trip, channel):
    graph = chat().compile(checkpointer=saver)
    graph.invoke(say("one"), trip)
    early, fork = graph.get_state(trip).config, chat(channel=channel).compile(checkpointer=saver)
    graph.invoke(say("two"), trip)
    before(proxy, b'"tidied"', lambda: fork.invoke(say("forked"), early))
    slow.prune([f"{owner}/trip"])
    assert texts(fork.get_state(trip).values)[::2] == ["one", "forked"]


def test_two_prunes_may_overlap(saver, slow, proxy, owner, trip, monkeypatch):
    def meanwhile():
        graph.invoke({"question": "c" * 300}, trip)
        saver.prune([f"{owner}/trip"])

    graph = with_expert(saver, [])
    for question in "ab":
        graph.invoke({"question": question * 300}, trip)
    monkeypatch.setattr("lethe.langgraph._checkpointer._upkeep.PAGE", 1)
    before(proxy, rb'trip"\].*"cursor":"', meanwhile)
    slow.prune([f"{owner}/trip"])
    assert [each[0] for each in graph.invoke({"question": "d"}, trip)["answer"]] == list("abcd")


@any_durability
def test_a_retry_after_a_prune_keeps_a_subgraphs_memory(saver, owner, trip, durability):
    graph = with_expert(saver, down := [])
    graph.invoke({"question": "a"}, trip, durability=durability)
    down.append(True)
    for input in {"question": "b"}, None:
        with pytest.raises(ConnectionError):
            graph.invoke(input, graph.get_state(trip).config, durability=durability)
        saver.prune([f"{owner}/trip"])
    down.clear()
    graph.invoke(None, graph.get_state(trip).config, durability=durability)
    assert graph.invoke({"question": "c"}, trip)["answer"] == list("abc")


@any_durability
def test_a_retry_of_a_fork_goes_as_without_a_prune(saver, owner, durability):
    def story(thread, tidy):
        graph = with_expert(saver, down := [])
        graph.invoke({"question": "a"}, on(thread), durability=durability)
        early = graph.get_state(on(thread)).config
        graph.invoke({"question": "b"}, on(thread), durability=durability)
        down.append(True)
        with pytest.raises(ConnectionError):
            graph.invoke({"question": "c"}, early, durability=durability)
        down.clear()
        tidy([thread])
        return graph.invoke(None, graph.get_state(on(thread)).config, durability=durability)

    assert story(f"{owner}/pruned", saver.prune) == story(f"{owner}/whole", lambda _: None)


def test_a_run_goes_on_though_its_start_is_pruned(saver, owner, trip):
    graph = chat().compile(checkpointer=saver)
    graph.invoke(say("first"), trip)
    first = graph.get_state(trip).config
    waiting = graph.stream(say("slow"), trip, durability="exit", stream_mode="values")
    next(waiting)
    graph.invoke(say("quick"), trip)
    saver.prune([f"{owner}/trip"])
    list(waiting)
    assert texts(graph.get_state(trip).values)[::2] == ["first", "slow"]
    for begin in lambda: graph.invoke(say("late"), first), lambda: graph.update_state(first, say("late")):
        with pytest.raises(StaleEpochError):
            begin()


def test_a_prune_does_not_prolong_a_thread(saver, other, owner, trip):
    chat().compile(checkpointer=saver).invoke(say("hi"), trip)
    deadlines = {each.expires_at for each in other.all(owner)}
    saver_on(other, ttl={"default_ttl": 99}).prune([f"{owner}/trip"])
    assert {each.expires_at for each in other.all(owner)} == deadlines


def lost_now():
    return time.strftime("--lost-at=%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def test_a_restore_repeats_deletes_but_no_prune(tmp_path):
    one = "--nodes=1", "--shards=1"
    with dev(tmp_path / "old", *one) as old, saver_on(old.endpoints[0], scan_owners=1) as saver:
        graph, threads = chat().compile(checkpointer=saver), ["ana/pruned", "ana/run", "ana/deleted"]
        for thread in threads:
            graph.invoke(say("kept"), on(thread))
            graph.invoke(say("last" if thread == "ana/pruned" else "secret"), by(thread, thread))
        lethe(old, "backup", "--no-increments", tmp_path / "backups")
        for thread in threads:
            graph.invoke(say("later"), on(thread))
        saver.prune(threads)
        saver.delete_for_runs(["ana/run"])
        saver.prune(["ana/deleted"], strategy="delete")
        lost_at = lost_now()
    with dev(tmp_path / "new", *one) as new, saver_on(new.endpoints[0]) as saver:
        lethe(new, "restore", tmp_path / "backups", lost_at)
        graph = chat().compile(checkpointer=saver)
        assert [texts(graph.get_state(on(each)).values)[::2] for each in threads] == [["kept", "last"], ["kept"], []]


@any_channel
def test_a_copy_needs_an_empty_target(saver, slow, proxy, other, owner, trip, channel):
    graph = chat(channel=channel).compile(checkpointer=saver)
    graph.invoke(say("hi"), trip)
    before(proxy, b'"put"', lambda: graph.invoke(say("own"), on(f"{owner}/copy")))
    for copying in slow, saver:
        with pytest.raises(ConflictError, match="not empty"):
            copying.copy_thread(f"{owner}/trip", f"{owner}/copy")
        assert texts(graph.get_state(on(f"{owner}/copy")).values)[::2] == ["own"]


def test_a_copy_beside_a_prune_has_the_conversation(saver, slow, proxy, owner, trip):
    def meanwhile():
        graph.invoke(say("never mind"), trip)
        saver.prune([f"{owner}/trip"])

    def ask(state):
        return say(interrupt("sure?")) if texts(state)[-1] == "book it" else answer(state)

    graph = chat(chat(ask).compile()).compile(checkpointer=saver)
    graph.invoke(say("book it"), trip)
    before(proxy, b'"heads"', meanwhile)
    slow.copy_thread(f"{owner}/trip", f"{owner}/copy")
    assert graph.get_state(on(f"{owner}/copy")).values == graph.get_state(trip).values


def test_a_copy_in_several_requests_is_taken_back(saver, slow, proxy, other, owner, trip, monkeypatch):
    chat().compile(checkpointer=saver).invoke(say("secret"), trip)
    monkeypatch.setattr("lethe.langgraph._checkpointer._copy.batches", lambda writes: ([each] for each in writes))
    before(proxy, b'"{owner}/copy","heads"', lambda: saver.delete_thread(f"{owner}/trip"))
    with pytest.raises(StaleEpochError):
        slow.copy_thread(f"{owner}/trip", f"{owner}/copy")
    assert list(other.all(owner)) == []


def test_a_thread_with_many_channels_is_copied(saver, owner, trip):
    config = trip
    for _ in range(45):
        config = save(saver, config, **{f"{i:0999}": i for i in range(200)})
    saver.copy_thread(f"{owner}/trip", f"{owner}/copy")
    assert len(saver.get_tuple(on(f"{owner}/copy")).checkpoint["channel_values"]) == 200


@any_channel
@any_durability
def test_an_old_snapshot_starts_no_node(saver, other, owner, trip, channel, durability):
    calls = []
    graph = chat(lambda state: calls.append(1) or answer(state), channel=channel).compile(checkpointer=saver)
    graph.invoke(say("secret"), trip)
    state = graph.get_state(trip)
    saver.delete_thread(f"{owner}/trip")
    for input in state.values, None:
        with pytest.raises(StaleEpochError):
            graph.invoke(input, state.config, durability=durability)
    assert (calls, list(other.all(owner))) == ([1], [])


def delete_while_a_run_waits(saver, owner, trip, delete):
    graph = chat().compile(checkpointer=saver)
    graph.invoke(say("hi"), trip)
    with contextlib.suppress(StaleEpochError):
        (RunnableLambda(lambda input: (delete(), input)[1]) | graph).invoke(say("secret"), trip)
    assert graph.get_state(trip).values == {}
    assert texts(graph.invoke(say("anew"), trip))[0] == "anew"


@pytest.mark.parametrize("cluster", ["endpoint", "endpoint_at_floor_7"])
def test_a_run_that_has_yet_to_read_its_thread_saves_nothing_after_a_delete(request, cluster, owner, trip):
    endpoint, outside_the_run = request.getfixturevalue(cluster), contextvars.Context().run
    with saver_on(Lethe(endpoint, version=2)) as saver, saver_on(Lethe(endpoint, version=2)) as other:
        delete_while_a_run_waits(saver, owner, trip, lambda: outside_the_run(other.delete_thread, f"{owner}/trip"))


def test_a_run_that_has_yet_to_read_its_thread_saves_nothing_after_another_process_deletes(
    saver, endpoint, owner, trip
):
    erase = ["lethe", "erase", "-o", owner, "-n", '["checkpoints", "{owner}/trip"]', "--all", f"--endpoint={endpoint}"]
    delete_while_a_run_waits(saver, owner, trip, lambda: subprocess.check_output(erase))


def delete_unnoticed(endpoint, owner, name):
    """As another process does, of whose erases this one has no notes."""
    body = {"owner": owner, "scope": "namespace", "namespace": ["checkpoints", "{owner}/" + name]}
    request = urllib.request.Request(f"{endpoint}/v1/erase", json.dumps(body).encode(), {"Lethe-Protocol-Version": "2"})
    urllib.request.urlopen(request).close()


@pytest.mark.parametrize("cluster", ["endpoint", "endpoint_at_floor_7", "endpoint_of_release_7"])
def test_deletes_before_a_run_or_of_other_threads_do_not_fail_it(request, cluster, owner, trip):
    delete = partial(delete_unnoticed, endpoint := request.getfixturevalue(cluster), owner)
    with saver_on(Lethe(endpoint, version=2)) as saver:
        graph = RunnableLambda(lambda input: (delete("other"), input)[1]) | chat().compile(checkpointer=saver)
        for turn in "abcde":
            delete("trip")
            assert texts(graph.invoke(say(turn), trip))[0] == turn


def test_at_floor_7_a_waiting_run_saves_nothing_in_a_deleted_thread(endpoint_at_floor_7, owner, trip):
    with saver_on(Lethe(endpoint_at_floor_7, version=2)) as saver:
        delete_while_a_run_waits(saver, owner, trip, lambda: delete_unnoticed(endpoint_at_floor_7, owner, "trip"))


def test_a_slow_look_for_deletes_hands_on_no_lapsed_state(saver, slow, proxy, endpoint, owner, trip):
    save(saver, trip, text="secret")
    delete_unnoticed(endpoint, owner, "other")
    slow.get_tuple(trip)
    before(proxy, b"erased_within_seconds", lambda: delete_unnoticed(endpoint, owner, "trip"))
    assert RunnableLambda(lambda _: slow.get_tuple(trip)).invoke({}) is None


def test_a_pools_job_may_use_its_scratch_thread_again(saver, owner, trip):
    def twice(_):
        for turn in "ab":
            assert texts(chat().compile(checkpointer=saver).invoke(say(turn), on(f"{owner}/scratch")))[0] == turn
            saver.delete_thread(f"{owner}/scratch")

    with ThreadPoolExecutor() as pool:
        chat(lambda _: pool.submit(RunnableLambda(twice).invoke, {}).result()).compile(checkpointer=saver).invoke(
            say("hi"), trip
        )


@any_channel
@any_durability
def test_a_deleted_run_leaves_nothing(scanning, channel, durability):
    graph = chat(answer, lambda _: say(interrupt("card?")), channel=channel).compile(checkpointer=scanning)
    graph.invoke(say("book it"), by("first"), durability=durability)
    graph.invoke(Command(resume="secret"), by("second"), durability=durability)
    scanning.delete_for_runs(["second"])
    assert not holds(scanning.client, "ana", "secret")
    assert texts(graph.invoke(Command(resume="other"), by("third")))[::2] == ["book it", "other"]
    scanning.delete_for_runs(["first", "third"])
    assert list(scanning.client.all("ana")) == []


def test_an_erase_that_spells_a_thread_otherwise_is_refused(saver, other, owner, trip):
    save(saver, trip, text="secret")
    for labels in ["{owner}", "trip"], [owner, "trip"], [f"{owner}/trip"]:
        with pytest.raises(InvalidRequestError, match="one label"):
            other.erase_namespace(owner, ["checkpoints", *labels])
    other.erase_namespace(owner, ["checkpoints", owner, "other"])
    other.erase_namespace(owner, ["checkpoints", "{owner}/trip"])
    assert list(other.all(owner)) == []


def test_a_run_does_not_build_on_the_writes_of_a_deleted_one(scanning):
    def ask(_):
        said = interrupt("sure?")
        scanning.delete_for_runs(["second"])
        return say(said)

    graph = chat(lambda _: {}, lambda _: say(interrupt("what?")), channel="delta").add_node(ask).add_edge("n0", "ask")
    graph = graph.compile(checkpointer=scanning)
    asked = {each.value: each.id for each in graph.invoke(say("hi"), by("first"))["__interrupt__"]}
    graph.invoke(Command(resume={asked["what?"]: "secret"}), by("second"))
    with pytest.raises(StaleEpochError):
        graph.invoke(Command(resume={asked["sure?"]: "yes"}), by("third"))
    assert "secret" not in texts(graph.get_state(on("ana/trip")).values)


def test_no_run_is_called_none(scanning):
    graph = chat().compile(checkpointer=scanning)
    graph.invoke(say("hi"), on("ana/trip"))
    with pytest.raises(TypeError, match="None"):
        scanning.delete_for_runs([None])
    scanning.delete_for_runs(["None"])
    assert graph.get_state(on("ana/trip")).values


@pytest.mark.parametrize("seconds", [0.3, 60])
def test_a_turn_on_a_slow_clock_is_not_lost(saver, trip, monkeypatch, seconds):
    graph, now = chat().compile(checkpointer=saver), time.time_ns
    graph.invoke(say("one"), trip)
    with monkeypatch.context() as behind:
        behind.setattr(time, "time_ns", lambda: now() - int(seconds * 1e9))
        behind.setattr(ids, "_last_v6_timestamp", None)
        with pytest.raises(ConflictError, match="clock") if seconds > 3 else contextlib.nullcontext():
            graph.invoke(say("two"), trip)
    assert texts(graph.get_state(trip).values)[::2] == (["one"] if seconds > 3 else ["one", "two"])


def goes_on_in_memory(saver, thread):
    latest, memory = saver.get_tuple(thread), InMemorySaver()
    memory.put(latest.parent_config, latest.checkpoint, latest.metadata, latest.checkpoint["channel_versions"])
    graph = chat().compile(checkpointer=memory)
    graph.invoke(say("elsewhere"), thread)
    assert texts(graph.get_state(thread).values)[-2] == "elsewhere"


def test_a_checkpoint_goes_on_in_another_saver(saver, trip):
    chat().compile(checkpointer=saver).invoke(say("one"), trip)
    goes_on_in_memory(saver, trip)


def test_a_thread_outlives_a_rename_of_its_fields(tmp_path):
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, saver_on(url := cluster.endpoints[0]) as saver:
        for channel in CHANNELS:
            chat(channel=channel).compile(checkpointer=saver).invoke(say("hi"), on(f"ana/{channel}"))
        save(saver, on("ana/large"), file=(file := os.urandom(1 << 20)))
        names = "text", "parent", "number", "channels", "transcripts", "base", "head", "pieces"
        owners = '--from={"owner": "ana"}', '--to={"owner": "bea"}'
        migrate(url, "start", "bea", "--version=2", *owners, *(f"--field={name}=new_{name}" for name in names))
        with saver_on(Lethe(url, version=2)) as new:
            assert any("new_text" in each.value for each in new.client.all("bea"))
            assert new.get_tuple(on("bea/large")).checkpoint["channel_values"] == {"file": file}
            for channel in CHANNELS:
                graph = chat(channel=channel).compile(checkpointer=new)
                assert texts(graph.get_state(on(f"bea/{channel}")).values)[::2] == ["hi"]


def test_a_node_may_use_a_scratch_thread_and_delete_it(saver, other, owner, trip):
    def delegate(_):
        found = chat().compile(checkpointer=saver).invoke(say("look it up"), on(f"{owner}/scratch"))
        saver.delete_thread(f"{owner}/scratch")
        LetheStore(other, owner="{owner}", ttl={"default_ttl": 5}).put((owner,), "fact", {})
        return {"messages": found["messages"][-1:]}

    graph = chat(delegate, delegate).compile(checkpointer=saver)
    graph.invoke(say("hi"), trip)
    assert len(graph.get_state(trip).values["messages"]) == 3


def test_a_scratch_thread_takes_nothing_from_a_deleted_one(saver, other, owner, trip):
    def delegate(state):
        saver.delete_thread(f"{owner}/trip")
        return chat().compile(checkpointer=saver).invoke(state, on(f"{owner}/scratch"))

    with pytest.raises(StaleEpochError):
        chat(delegate).compile(checkpointer=saver).invoke(say("secret"), trip)
    assert list(other.all(owner)) == []


def test_a_wide_join_is_saved(saver, trip):
    builder, names = chat(), [f"{i:0100}" for i in range(50)]
    for name in names:
        builder.add_node(name, lambda _: {}).add_edge(START, name)
    graph = builder.add_node("merge", answer).add_edge(names, "merge").compile(checkpointer=saver)
    assert graph.invoke(say("hi"), trip) == graph.get_state(trip).values


def test_a_copy_beside_a_run_has_no_answer_that_its_subgraph_lacks(saver, slow, proxy, owner, trip):
    graph = with_expert(saver, down := [])
    graph.invoke({"question": "a"}, trip)
    down.append(True)
    with pytest.raises(ConnectionError):
        graph.invoke({"question": "b"}, trip)
    down.clear()
    before(proxy, rb'trip"\],"limit":1000', lambda: graph.invoke(None, trip))
    slow.copy_thread(f"{owner}/trip", f"{owner}/copy")
    assert graph.get_state(trip).values["answer"] == ["a", "b"]
    graph.invoke(None, copy := on(f"{owner}/copy"))
    assert graph.invoke({"question": "c"}, copy)["answer"] == list("abc")


def lethe(cluster, *words):
    subprocess.run(["lethe", *words, f"--endpoint={cluster.endpoints[0]}"], check=True, capture_output=True)


def test_a_prune_under_a_policy_ends_no_part_of_a_restored_thread(tmp_path):
    one = "--nodes=1", "--shards=1"
    with dev(tmp_path / "old", *one) as old, saver_on(old.endpoints[0], ttl={"default_ttl": 60}) as saver:
        lethe(old, "policy", "set", "checkpoints", "--max-ttl=10m", "--version=1", "--wait")
        graph, brief = chat().compile(checkpointer=saver), saver_on(saver.client, ttl={"default_ttl": 5})
        graph.invoke(say("kept"), on("ana/trip"))
        lethe(old, "backup", "--no-increments", tmp_path / "backups")
        graph.invoke(say("later"), on("ana/trip"))
        chat().compile(checkpointer=brief).invoke(say("hi"), on("bea/trip"))
        saver.prune(["ana/trip", "bea/trip"])
        assert len(list(saver.list(on("ana/trip")))) == 1
        assert len({each.expires_at for each in saver.client.all("bea")}) == 1
        lost_at = lost_now()
    with dev(tmp_path / "new", *one) as new, saver_on(new.endpoints[0], ttl={"default_ttl": 60}) as saver:
        lethe(new, "restore", tmp_path / "backups", lost_at)
        chat().compile(checkpointer=saver).invoke(say("more"), on("ana/trip"))
        assert len({each.expires_at for each in saver.client.all("ana")}) == 1


def test_a_delete_leaves_no_text_that_only_pruned_checkpoints_lead_to(scanning):
    graph = chat().compile(checkpointer=scanning)
    graph.invoke(say("secret " * 50), by("first"))
    graph.invoke(say("more"), by("second"))
    scanning.prune(["ana/trip"])
    scanning.delete_for_runs(["second"])
    assert not holds(scanning.client, "ana", "secret")
    scanning.client.erase_namespace(
        "ana", ["checkpoints", "{owner}/trip", "heads"], part=True
    )  # as their deadline would
    assert graph.get_state(on("ana/trip")).values == {}


def test_the_latest_checkpoint_is_forked_after_a_prune(saver, owner, trip):
    graph = chat().compile(checkpointer=saver)
    values = graph.invoke(say("long " * 100), trip)
    saver.prune([f"{owner}/trip"])
    assert graph.get_state(graph.update_state(trip, None, as_node="__copy__")).values == values


def test_a_retry_on_a_slow_clock_keeps_a_subgraphs_turn(saver, trip, monkeypatch):
    class Outer(TypedDict):
        said: str
        known: list

    class Inner(Outer):
        notes: Annotated[list, operator.add]

    def think(_):
        if down:  # only the subgraph's checkpoints are ahead of the clock that retries
            ahead.setattr(time, "time_ns", lambda: now() + 10**9)

    def note(state):
        if down:
            raise ConnectionError
        return {"notes": [state["said"]], "known": [*state["notes"], state["said"]]}

    agent = StateGraph(Inner).add_sequence([think, note]).add_edge(START, "think").compile(checkpointer=True)
    graph = StateGraph(Outer).add_node("agent", agent).add_edge(START, "agent").compile(checkpointer=saver)
    now, down = time.time_ns, True
    with monkeypatch.context() as ahead, pytest.raises(ConnectionError):
        graph.invoke({"said": "a"}, trip)
    ids._last_v6_timestamp, down = None, False
    graph.invoke(None, graph.get_state(trip).config)
    assert graph.invoke({"said": "b"}, trip)["known"] == ["a", "b"]


def history(graph, thread, awaited, **options):
    async def collect():
        return [each async for each in graph.aget_state_history(thread, **options)]

    return asyncio.run(collect()) if awaited else list(graph.get_state_history(thread, **options))


@pytest.mark.parametrize("awaited", [False, True])
def test_a_history_beside_a_delete_gives_no_part(saver, slow, proxy, owner, trip, awaited):
    chat().compile(checkpointer=saver).invoke(say("secret"), trip)
    second = saver.get_tuple(trip).parent_config["configurable"]["checkpoint_id"]
    before(proxy, second.encode(), lambda: saver.delete_thread(f"{owner}/trip"))
    assert history(chat().compile(checkpointer=slow), trip, awaited) == []


@pytest.mark.parametrize("awaited", [False, True])
def test_a_history_beside_a_prune_is_not_empty(saver, slow, proxy, owner, trip, awaited):
    graph = chat().compile(checkpointer=saver)
    graph.invoke(say("one"), trip)
    before(proxy, b'"writes"', lambda: (graph.invoke(say("two"), trip), saver.prune([f"{owner}/trip"])))
    (state,) = history(chat().compile(checkpointer=slow), trip, awaited, limit=1)
    assert texts(state.values)[::2] == ["one", "two"]


@pytest.mark.parametrize("channel", ["plain", "transcript"])
def test_a_copy_has_nothing_of_a_checkpoint_that_it_has_missed(saver, slow, proxy, owner, trip, channel):
    graph = chat(channel=channel).compile(checkpointer=saver)
    graph.invoke(say("hi"), trip)
    before(proxy, rb'trip"\],"limit":1000', lambda: graph.invoke(say("secret " * 50), trip, durability="exit"))
    slow.copy_thread(f"{owner}/trip", f"{owner}/copy")
    assert holds(saver.client, owner, "secret")
    saver.delete_thread(f"{owner}/trip")
    assert not holds(saver.client, owner, "secret")
    assert texts(graph.invoke(say("more"), on(f"{owner}/copy")))[::2] == ["hi", "more"]


def test_a_restored_thread_whose_runs_were_all_deleted_starts_anew(tmp_path):
    one, channels = ("--nodes=1", "--shards=1"), ("plain", "transcript")

    def turn(text, run, name):
        graphs = {each: chat(channel=each).compile(checkpointer=saver) for each in channels}
        return [texts(graphs[each].invoke(say(text), by(run, f"{name}/{each}")))[::2] for each in channels]

    with dev(tmp_path / "old", *one) as old, saver_on(old.endpoints[0], scan_owners=3) as saver:
        for name in "ana", "bea", "cy":
            turn(secret := "secret " * 50, name, name)
        turn("kept", "later", "cy")
        lethe(old, "backup", "--no-increments", tmp_path / "backups")
        for name in "ana", "bea":
            turn("more", "later", name)
        saver.delete_for_runs(["ana", "bea", "cy"])
        lost_at = lost_now()
    with dev(tmp_path / "new", *one) as new, saver_on(new.endpoints[0], scan_owners=3) as saver:
        lethe(new, "restore", tmp_path / "backups", lost_at)
        saver.delete_for_runs(["ana", "cy"])
        assert not holds(saver.client, "ana", "secret")
        assert turn("anew", "last", "ana") == turn("anew", "last", "bea") == [["anew"]] * 2
        assert turn("on", "last", "cy") == [[secret, "kept", "on"]] * 2


@contextlib.contextmanager
def restored(tmp_path, before_backup, after_backup, flags=("--no-increments",), first=None):
    """Each takes a saver and its endpoint. It gives a saver on the restored cluster."""
    one = "--nodes=1", "--shards=1"
    with first or dev(tmp_path / "old", *one) as old, saver_on(old.endpoints[0], scan_owners=3) as saver:
        before_backup(saver, old.endpoints[0])
        lethe(old, "backup", *flags, tmp_path / "backups")
        after_backup(saver, old.endpoints[0])
        lost_at = lost_now()
    with dev(tmp_path / "new", *one) as new, saver_on(new.endpoints[0], scan_owners=3) as saver:
        lethe(new, "restore", tmp_path / "backups", lost_at)
        yield saver


def tell_a_secret(saver, _=None):
    chat().compile(checkpointer=saver).invoke(say("secret " * 50), by("first"))


def go_on_and_delete_the_first_run(saver, _=None):
    chat().compile(checkpointer=saver).invoke(say("more"), by("second"))
    saver.delete_for_runs(["first"])


def test_only_a_run_from_before_an_erase_is_refused_right_after_a_restore(tmp_path):
    def erase(saver, _):
        graph.checkpointer = saver
        early.append(graph.stream(say("secret"), on("bea/trip")))  # which begins its run
        go_on_and_delete_the_first_run(saver)
        saver.client.clear_owner("bea")

    graph, early = chat().compile(), []
    with restored(tmp_path, tell_a_secret, erase) as graph.checkpointer:
        for name in "ana", "bea":
            graph.invoke(say("back"), on(f"{name}/trip"))
        with pytest.raises(StaleEpochError):
            list(early[0])


def test_a_restore_shows_no_text_that_a_lost_run_had_taken_over_and_a_second_delete_ends_it(tmp_path):
    with restored(tmp_path, tell_a_secret, go_on_and_delete_the_first_run) as saver:
        assert saver.get_tuple(on("ana/trip")) is None
        assert not list(saver.list(on("ana/trip")))
        saver.delete_for_runs(["first"])
        assert not holds(saver.client, "ana", "secret")


@pytest.mark.parametrize("kind", ["checkpoint", "writes"])
def test_a_delete_of_runs_reaches_a_large_save_that_broke_off(scanning, monkeypatch, kind):
    def send(thread, puts, checks):
        return sends.pop()(thread, puts, checks)  # only the first gets through

    config, file = by("second") | save(scanning, by("first"), text="kept"), os.urandom(8 << 20)
    sends = [_thread.Thread.send]
    monkeypatch.setattr(_thread.Thread, "send", send)
    with pytest.raises(IndexError):
        scanning.put_writes(config, [("file", file)], "task") if kind == "writes" else save(scanning, config, file=file)
    scanning.delete_for_runs(["second"])
    assert {each.value["text"][:9] for each in scanning.client.all("ana") if each.namespace[-1] == "pieces"} == {""}
    assert scanning.get_tuple(on("ana/trip")).checkpoint["channel_values"] == {"text": "kept"}


def test_a_thread_that_loses_its_heads_after_a_delete_of_runs_does_not_pass_for_a_new_one(scanning):
    graph = chat().compile(checkpointer=scanning)
    for run in "first", "second":
        graph.invoke(say("hi"), by(run))
    scanning.delete_for_runs(["first"])
    scanning.client.erase_namespace("ana", ["checkpoints", "{owner}/trip", "heads"], part=True)
    with pytest.raises(NotFoundError, match="no checkpoint"):
        graph.invoke(say("more"), by("third"))


def test_a_delete_within_a_save_of_several_requests_leaves_no_part(scanning, monkeypatch):
    def send(thread, puts, checks):
        if thread.is_head(puts[-1]):
            scanning.delete_for_runs(["second"])
        return real(thread, puts, checks)

    first, real = save(scanning, by("first"), text="kept"), _thread.Thread.send
    monkeypatch.setattr(_thread, "batches", lambda writes: ([each] for each in writes))
    monkeypatch.setattr(_thread.Thread, "send", send)
    with pytest.raises(StaleEpochError):
        save(scanning, by("second") | first, text="secret " * 50)
    assert scanning.get_tuple(on("ana/trip")).checkpoint["channel_values"] == {"text": "kept"}


def test_a_run_goes_on_beside_the_delete_of_an_earlier_one(scanning):
    graph = chat().compile(checkpointer=scanning)
    for run in "first", "second":
        graph.invoke(say(run), by(run))
    deleting = chat(lambda _: contextvars.Context().run(scanning.delete_for_runs, ["first"]), answer)
    deleting.compile(checkpointer=scanning).invoke(say("third"), by("third"), durability="sync")
    assert texts(graph.get_state(on("ana/trip")).values)[::2] == ["first", "second", "third"]
    assert scanning.client.get("ana", ["checkpoints", "{owner}/trip", "marks"], "saved").memory.expires_with


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the delete had spared what the lost run took over")
def test_a_restore_stores_no_text_that_a_lost_run_had_taken_over(tmp_path):
    with restored(tmp_path, tell_a_secret, go_on_and_delete_the_first_run) as saver:
        assert not holds(saver.client, "ana", "secret")
