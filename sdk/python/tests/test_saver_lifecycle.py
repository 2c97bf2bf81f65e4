"""Threads that expire, or go to another cluster, while they are in use."""

import os
import subprocess
import time
from typing import TypedDict

import pytest
from conftest import dev
from langchain_core.callbacks import BaseCallbackHandler
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from test_saver import answer, any_channel, any_durability, chat, on, save, saver_on, say, texts

from lethe import StaleEpochError
from lethe.langgraph._checkpointer import _copy


def expire(client, owner):
    thread = ["checkpoints", "{owner}/trip"]
    client.put(owner, thread, "last", 0, ttl=0.001, expires_with=thread)
    while list(client.all(owner, thread)):
        time.sleep(0.001)


@any_channel
@any_durability
@pytest.mark.parametrize("nested", [False, True])
def test_a_run_saves_nothing_of_a_thread_that_has_expired(saver, other, owner, channel, durability, nested):
    def think(state):
        if texts(state)[-1] == "last":
            time.sleep(0.1)  # a save that is on its way would prolong the thread
            expire(other, owner)
        return say(f"you said {texts(state)}")

    inner = chat(think, answer, channel=channel)
    graph = (chat(inner.compile(), channel=channel) if nested else inner).compile(checkpointer=saver)
    graph.invoke(say("secret"), trip := on(f"{owner}/trip"))
    with pytest.raises(StaleEpochError):
        graph.invoke(say("last"), trip, durability=durability)
    assert list(other.all(owner)) == []
    assert texts(graph.invoke(say("anew"), trip))[0] == "anew"


def test_a_copy_ends_with_the_expiry_of_its_source(saver, proxy, other, owner):
    def expire_first(forward):
        expire(other, owner)
        return forward()

    save(saver, on(f"{owner}/trip"), text="secret")
    proxy.faults += [lambda forward: forward()] * 5 + [expire_first]
    with saver_on(proxy.url) as slow, pytest.raises(StaleEpochError):
        slow.copy_thread(f"{owner}/trip", f"{owner}/copy")
    assert list(other.all(owner)) == []


def test_an_imported_thread_waits_at_its_last_question(saver, endpoint, owner, tmp_path):
    builder = chat(lambda _: say(" ".join(interrupt(question) for question in "abc")))
    for input in say("ask me"), Command(resume="1"), Command(resume="2"):
        builder.compile(checkpointer=saver).invoke(input, on(f"{owner}/trip"))
    saver.copy_thread(f"{owner}/trip", f"{owner}/copy")
    lines = subprocess.check_output(["lethe", "export", f"--owner={owner}", f"--endpoint={endpoint}"]).splitlines(True)
    (file := tmp_path / "lines").write_bytes(b"".join(reversed(lines)))
    with dev(tmp_path / "to", "--nodes=1", "--shards=1") as to, saver_on(to.endpoints[0]) as there:
        subprocess.run(["lethe", "import", file, f"--endpoint={to.endpoints[0]}"], check=True)
        graph = builder.compile(checkpointer=there)
        for thread in on(f"{owner}/trip"), on(f"{owner}/copy"):
            assert [each.value for each in graph.get_state(thread).interrupts] == ["c"]
            assert texts(graph.invoke(Command(resume="3"), thread)) == ["ask me", "1 2 3"]


def test_a_graph_keeps_its_own_callbacks(saver, owner):
    class Counter(BaseCallbackHandler):
        starts = 0

        def on_chain_start(self, *_, **__):
            self.starts += 1

    chat().compile(checkpointer=saver).with_config(callbacks=[counter := Counter()]).invoke(say("hi"), on(f"{owner}/t"))
    assert counter.starts == 2


def test_subgraphs_may_lie_deep(saver, owner):
    graph = chat(lambda _: say(interrupt("sure?")))
    for _ in range(12):
        graph = chat(graph.compile())
    graph = graph.compile(checkpointer=saver)
    graph.invoke(say("hi"), trip := on(f"{owner}/trip"))
    assert texts(graph.invoke(Command(resume="yes"), trip)) == ["hi", "yes"]


@pytest.mark.parametrize("bound", [False, True])
def test_a_resumed_run_may_begin_another_thread(saver, owner, bound):
    def delegate(_):
        return chat().compile(checkpointer=saver).invoke(say(interrupt("what?")), on(f"{owner}/errand"))

    graph, config = chat(delegate).compile(checkpointer=saver), on(f"{owner}/trip")
    if bound:
        graph, config = graph.with_config(config), None
    graph.invoke(say("hi"), config)
    assert texts(graph.invoke(Command(resume="this"), config))[:2] == ["hi", "this"]


@any_durability
def test_a_prune_fails_no_run(saver, other, owner, durability):
    def tidy(state):
        saver_on(other).prune([f"{owner}/trip"])
        return answer(state)

    graph = chat(tidy, chat(tidy, tidy).compile(), tidy).compile(checkpointer=saver)
    for _ in range(2):
        values = graph.invoke(say("hi"), trip := on(f"{owner}/trip"), durability=durability)
    assert graph.get_state(trip).values == values


def test_a_buffer_that_is_changed_in_place_is_saved_anew(saver, owner):
    class State(TypedDict):
        buffers: list

    def mark(state):
        state["buffers"][0][0] = 1
        return state

    graph = StateGraph(State).add_node(mark).add_edge(START, "mark").compile(checkpointer=saver)
    values = graph.invoke({"buffers": [bytearray(999)]}, trip := on(f"{owner}/trip"), durability="sync")
    assert graph.get_state(trip).values == values


def test_a_copy_that_a_prune_overtakes_has_only_whole_checkpoints(saver, proxy, owner, monkeypatch):
    def prune_first(forward):
        saver.prune([f"{owner}/trip"])
        return forward()

    config = on(f"{owner}/trip")
    for _ in range(3):
        config = save(saver, config, file=(file := os.urandom(1000)))
    monkeypatch.setattr(_copy, "PAGE", 3)  # which ends between a head and its value
    proxy.faults += [lambda forward: forward()] * 4 + [prune_first]
    with saver_on(proxy.url) as slow:
        slow.copy_thread(f"{owner}/trip", f"{owner}/copy")
    assert [each.checkpoint["channel_values"] for each in saver.list(on(f"{owner}/copy"))] == [{"file": file}]


@pytest.mark.parametrize("lives", [True, False])
def test_a_kept_checkpoint_is_forked_after_its_pruned_parent_has_expired(saver, other, owner, monkeypatch, lives):
    def expire_head(config):
        (head,) = (each for each in other.all(owner) if each.key == config["configurable"]["checkpoint_id"])
        other.put(owner, head.namespace, head.key, head.value, ttl=0.001)
        while other.get(owner, head.namespace, head.key).memory:
            time.sleep(0.001)

    graph = chat(answer).compile(checkpointer=saver)
    said = texts(graph.invoke(say("hi"), trip := on(f"{owner}/trip")))
    saver.prune([f"{owner}/trip"])
    latest = graph.get_state(trip)
    expire_head(latest.parent_config)

    if lives:
        fork = graph.update_state(latest.config, None, "__copy__")
        assert texts(graph.invoke(say("more"), fork))[: len(said) + 1] == [*said, "more"]
    else:
        put = saver.put
        monkeypatch.setattr(saver, "put", lambda *args: (expire_head(latest.config), put(*args)))
        with pytest.raises(StaleEpochError):
            graph.update_state(latest.config, None, "__copy__")
        assert not list(saver.list(trip))
