"""The checkpointer, under real graphs."""

import asyncio
import json
import math
import operator
import os
import random
import re
import time
from collections import OrderedDict
from pathlib import Path
from types import SimpleNamespace
from typing import Annotated, TypedDict

import pytest
from conftest import rename
from langchain_core.messages import AIMessage, HumanMessage
from langgraph.channels.delta import DeltaChannel
from langgraph.channels.transcript import TranscriptChannel
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.checkpoint.conformance import checkpointer_test, validate
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer
from langgraph.graph import START, StateGraph, add_messages
from langgraph.types import Command, interrupt

from lethe import (
    ConflictError,
    InvalidRequestError,
    Lethe,
    NotFoundError,
    StaleEpochError,
    TooLargeError,
)
from lethe._http import BlockingPool
from lethe.langgraph import LetheSaver, LetheStore
from lethe.langgraph._checkpointer import _guesses


def add_all(messages, updates):
    for update in updates:
        messages = add_messages(messages, update)
    return messages


CHANNELS = {
    "plain": lambda: add_messages,
    "delta": lambda: DeltaChannel(add_all, snapshot_frequency=5),
    "transcript": lambda: TranscriptChannel(list),
}
any_channel = pytest.mark.parametrize("channel", CHANNELS)
any_durability = pytest.mark.parametrize("durability", ["sync", "async", "exit"])


def answer(state):
    return {"messages": [AIMessage(f"answer {len(state['messages'])} " + "x" * 300)]}


def chat(*nodes, channel="plain"):
    class State(TypedDict):
        messages: Annotated[list, CHANNELS[channel]()]

    return (
        StateGraph(State)
        .add_sequence([(f"n{i}", node) for i, node in enumerate(nodes or [answer])])
        .add_edge(START, "n0")
    )


def say(text):
    return {"messages": [HumanMessage(text)]}


def texts(values):
    return [message.content for message in values.get("messages", [])]


def on(thread):
    return {"configurable": {"thread_id": thread}}


def saver_on(endpoint, **options):
    return LetheSaver(endpoint, **{"owner": "{owner}/*", "ttl": {"default_ttl": 5}} | options)


@pytest.fixture
def trip(owner):
    return on(f"{owner}/trip")


@pytest.fixture(params=["blocking", "asyncio"])
def invoke(request):
    if request.param == "blocking":
        return lambda graph, *args, **options: graph.invoke(*args, **options)
    return lambda graph, *args, **options: asyncio.run(graph.ainvoke(*args, **options))


def save(saver, config, **values):
    versions = {name: saver.get_next_version(None, None) for name in values}
    return saver.put(
        config, empty_checkpoint() | {"channel_values": values, "channel_versions": versions}, {}, versions
    )


def stored_bytes(client, owner):
    return sum(len(json.dumps(memory.value)) for memory in client.all(owner))


def content_bytes(client, owner):
    return sum(len(json.dumps(memory.value)) for memory in client.all(owner) if "lethe:emptied" not in memory.value)


def test_it_passes_the_conformance_suite(own_cluster):
    @checkpointer_test(name="LetheSaver")
    async def lethe():
        async with saver_on(own_cluster.endpoints[0], owner=lambda _: "ana", scan_owners=1) as saver:
            yield saver

    results = asyncio.run(validate(lethe)).results.values()
    assert [failure for result in results for failure in result.failures] == []
    assert sum(result.tests_passed for result in results) == 81


@any_channel
@any_durability
def test_a_conversation_with_forks_goes_as_in_memory(saver, trip, invoke, channel, durability):
    def story(checkpointer):
        graph = chat(channel=channel).compile(checkpointer=checkpointer)
        for turn in range(4):
            invoke(graph, say(f"turn {turn}"), trip, durability=durability)
        middle = list(graph.get_state_history(trip))[3].config
        invoke(graph, None, graph.update_state(middle, say("edited"), "n0"), durability=durability)
        invoke(graph, say("forked"), middle, durability=durability)
        return [(texts(state.values), state.next, state.metadata["step"]) for state in graph.get_state_history(trip)]

    assert story(saver) == story(InMemorySaver())


@any_channel
def test_two_runs_on_one_thread_each_keep_their_messages(saver, trip, channel):
    graph = chat(channel=channel).compile(checkpointer=saver)
    graph.invoke(say("first"), trip)
    slow = graph.stream(say("slow"), trip, durability="exit", stream_mode="values")
    next(slow)
    graph.invoke(say("quick"), trip)
    *_, last = slow
    assert texts(graph.get_state(trip).values) == texts(last)
    assert texts(last)[::2] == ["first", "slow"]


@any_durability
@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize(("scope", "earlier_turns"), [("owner", 0), ("owner", 1), ("thread", 0), ("thread", 1)])
def test_a_run_saves_nothing_after_an_erase(
    saver, other, owner, trip, invoke, durability, nested, scope, earlier_turns
):
    def think(state):
        if texts(state)[-1] == "secret":
            other.clear_owner(owner) if scope == "owner" else saver_on(other).delete_thread(f"{owner}/trip")
            with pytest.raises(StaleEpochError):
                LetheStore(other, owner="{owner}", ttl={"default_ttl": 5}).put((owner,), "fact", {"text": "secret"})
        return answer(state)

    graph = (chat(chat(think, answer).compile(), answer) if nested else chat(think, answer)).compile(checkpointer=saver)
    for _ in range(earlier_turns):
        invoke(graph, say("earlier"), trip, durability=durability)
    with pytest.raises(StaleEpochError):
        invoke(graph, say("secret"), trip, durability=durability)
    assert list(other.all(owner)) == []
    assert texts(invoke(graph, say("anew"), trip, durability=durability))[0] == "anew"


def test_other_deletes_fail_no_run(saver, other, owner, trip):
    def tidy(state):
        saver.delete_thread(f"{owner}/trip/2")
        saver.delete_thread(f"{owner}/tri")
        other.erase_key(owner, ["notes"], "1")
        return answer(state)

    graph = chat(tidy).compile(checkpointer=saver)
    graph.invoke(say("hi"), trip, durability="sync")
    assert len(graph.get_state(trip).values["messages"]) == 2


def test_an_erased_thread_cannot_be_resumed_or_put_back(saver, other, owner, trip, invoke):
    graph = chat(lambda _: say(interrupt("sure?"))).compile(checkpointer=saver)
    invoke(graph, say("book it"), trip)
    assert texts(invoke(graph, Command(resume="yes"), trip)) == ["book it", "yes"]
    invoke(graph, say("and this"), trip)
    state, saved = graph.get_state(trip), saver.get_tuple(trip)
    other.clear_owner(owner)
    for revive in (
        lambda: invoke(graph, Command(resume="yes"), trip),
        lambda: invoke(graph, state.values, state.config),
        lambda: graph.update_state(state.config, state.values, "n0"),
        lambda: saver.put(saved.parent_config, saved.checkpoint, saved.metadata, {}),
        lambda: saver.put_writes(saved.config, [("messages", "book it")], "task"),
    ):
        with pytest.raises(StaleEpochError):
            revive()
        assert list(other.all(owner)) == []


@any_durability
def test_an_erased_state_does_not_come_back_through_a_subgraph(saver, other, owner, trip, invoke, durability):
    graph = chat(chat().compile(checkpointer=True)).compile(checkpointer=saver)
    invoke(graph, say("secret"), trip)
    state = graph.get_state(trip)
    other.clear_owner(owner)
    with pytest.raises(StaleEpochError):
        invoke(graph, state.values, state.config, durability=durability)
    assert list(other.all(owner)) == []


def test_a_thread_ends_as_a_whole(saver, other, owner, trip):
    chat().compile(checkpointer=saver_on(other, ttl={"default_ttl": math.inf})).invoke(say("first"), trip)
    chat().compile(checkpointer=saver).invoke(say("second"), trip)
    [deadline] = {memory.expires_at for memory in other.all(owner)}
    assert deadline is not None
    save(saver_on(other, ttl={"default_ttl": 1e-5}), saver.get_tuple(trip).config)
    time.sleep(0.01)
    assert list(other.all(owner)) == []


@pytest.mark.parametrize("encrypted", [False, True])
def test_any_list_comes_back_and_costs_what_is_new_in_it(other, owner, trip, encrypted):
    cipher = SimpleNamespace(
        encrypt=lambda data: ("mirror", os.urandom(8) + data[::-1]), decrypt=lambda _, data: data[:7:-1]
    )
    saver = saver_on(other, serde=EncryptedSerializer(cipher) if encrypted else None)
    rng, items, saved, config = random.Random(1), [], [], trip
    for step in range(200):
        items = [*items, rng.randbytes(3000)]
        if step % 7 == 0:
            items.insert(rng.randrange(len(items)), items.pop(rng.randrange(len(items))))
        if step > 150:
            items = items[-10:]
        config = save(saver, config, items=items)
        saved.append((config, items))
    for config, items in saved:
        assert saver.get_tuple(config).checkpoint["channel_values"] == {"items": items}
    assert stored_bytes(other, owner) < 200 * 3000 * 3.5
    saver.prune([f"{owner}/trip"])
    assert saver.get_tuple(trip).checkpoint["channel_values"] == {"items": items}
    assert content_bytes(other, owner) < 10 * 3000 * 3
    assert stored_bytes(other, owner) - content_bytes(other, owner) < 200 * 400


def test_a_message_that_is_changed_in_place_is_saved_anew(saver, trip):
    def redact(state):
        state["messages"][0].content = "[redacted]"
        state["messages"][1].additional_kwargs["seen"] = {1, 2}
        return answer(state)

    graph = chat(answer, redact).compile(checkpointer=saver)
    values = graph.invoke(say("my card is 1234"), trip, durability="sync")
    assert graph.get_state(trip).values == values


@any_durability
def test_the_writes_of_a_finished_task_outlive_the_failure_of_another(saver, trip, invoke, durability):
    calls = []

    def steady(state):
        calls.append("steady")
        return answer(state)

    def flaky(_):
        time.sleep(0.05)
        if calls.append("flaky") or calls.count("flaky") == 1:
            raise KeyError

    graph = chat(steady).add_node(flaky).add_edge(START, "flaky").compile(checkpointer=saver)
    with pytest.raises(KeyError):
        invoke(graph, say("hi"), trip, durability=durability)
    assert len(invoke(graph, None, trip, durability=durability)["messages"]) == 2
    assert calls.count("steady") == 1


def test_a_node_begins_only_once_its_input_is_saved(saver, other, trip, invoke):
    def look(state):
        assert [found.metadata["step"] for found in saver_on(other).list(trip)] == [0, -1]
        return answer(state)

    invoke(chat(look).compile(checkpointer=saver), say("hi"), trip, durability="sync")


@any_durability
@pytest.mark.parametrize("slow_start", [False, True])
def test_a_save_that_fails_fails_its_run_with_that_cause(proxy, trip, invoke, durability, slow_start):
    def route(_):
        time.sleep(0.05 * slow_start)
        return "n0"

    refusal = json.dumps({"error": {"code": "too_large", "message": "no"}}).encode()
    proxy.faults += [lambda forward: forward(), lambda _: (413, {"Content-Length": len(refusal)}, refusal)]
    builder = chat().add_conditional_edges(START, route)
    with saver_on(proxy.url) as saver, pytest.raises(TooLargeError):
        invoke(builder.compile(checkpointer=saver), say("hi"), trip, durability=durability)


@any_channel
def test_one_worker_is_enough(saver, trip, invoke, channel):
    graph = chat(answer, answer, channel=channel).compile(checkpointer=saver)
    for turn in range(2):
        values = invoke(graph, say(f"turn {turn}"), trip | {"max_concurrency": 1})
    assert graph.get_state(trip).values == values
    assert len(list(graph.get_state_history(trip))) == 8


def test_a_thread_may_be_called_as_its_owner_is(other, owner):
    for naming in "{owner}", lambda id: id:
        saver = saver_on(other, owner=naming)
        save(saver, on(owner), n=1)
        saver.delete_thread(owner)
        assert list(other.all(owner)) == []


def test_the_readme_example(endpoint, other):
    page = (Path(__file__).parents[3] / "README.md").read_text()
    [code] = [code for code in re.findall(r"^```python\n(.*?)^```", page, re.M | re.S) if "LetheSaver" in code]
    talk, erase = code.replace("http://127.0.0.1:7400", endpoint).rstrip().rsplit("\n", 1)
    exec(talk, names := {})
    assert {memory.namespace[0] for memory in other.all("ana")} == {"memories", "checkpoints"}
    exec(erase, names)
    assert list(other.all("ana")) == []


def test_an_unchanged_channel_is_saved_once(saver, other, owner, trip):
    class State(TypedDict):
        file: bytes
        count: Annotated[int, operator.add]

    graph = StateGraph(State).add_node("n", lambda _: {"count": 1}).add_edge(START, "n").compile(checkpointer=saver)
    file = os.urandom(100_000)
    graph.invoke({"file": file}, trip)
    before = stored_bytes(other, owner)
    assert graph.invoke({"count": 1}, trip) == {"file": file, "count": 3}
    assert stored_bytes(other, owner) - before < 10_000


def test_a_large_state_shows_whole_or_not_at_all(saver, proxy, other, owner, trip):
    first, large = save(saver, trip, file=b"small"), os.urandom(11 << 20)

    def erase_first(forward):
        assert saver.get_tuple(trip).config == first
        other.clear_owner(owner)
        return forward()

    with saver_on(proxy.url) as slow:
        proxy.faults += [lambda forward: forward()] * 2 + [erase_first]
        with pytest.raises(StaleEpochError):
            save(slow, first, file=large)
    assert list(other.all(owner)) == []
    config = save(saver, trip, file=large)
    saver.put_writes(config, [("file", large[: 2 << 20])], "task")
    found = saver.get_tuple(trip)
    assert found.checkpoint["channel_values"] == {"file": large}
    assert found.pending_writes == [("task", "file", large[: 2 << 20])]


@pytest.mark.parametrize("when", ["before its values are read", "while their reply is on its way"])
def test_a_read_that_an_erase_overtakes_finds_nothing(saver, proxy, other, owner, trip, when):
    def overtake(forward):
        reply = forward() if when.startswith("while") else None
        other.clear_owner(owner)
        return reply or forward()

    save(saver, trip, file=os.urandom(1000))
    proxy.faults += [lambda forward: forward(), overtake]
    with saver_on(proxy.url) as slow:
        assert slow.get_tuple(trip) is None


def test_a_listing_ends_at_an_erase(saver, other, owner, trip):
    save(saver, save(saver, trip, n=1), n=2)
    listing = saver.list(trip)
    assert next(listing).checkpoint["channel_values"] == {"n": 2}
    other.clear_owner(owner)
    assert list(listing) == []


def test_a_thread_that_has_lost_a_part_says_so(saver, other, owner, trip):
    save(saver, trip, file=os.urandom(1000))
    other.erase_namespace(owner, ["checkpoints", "{owner}/trip", "values"], part=True)
    with pytest.raises(NotFoundError, match="only a part of its thread"):
        saver.get_tuple(trip)


@any_channel
def test_a_pruned_copy_goes_on_without_its_source(saver, other, owner, trip, channel):
    graph, copy = chat(channel=channel).compile(checkpointer=saver), on(f"{owner}/copy")
    for turn in range(4):
        graph.invoke(say(f"turn {turn}"), trip)
    said = texts(graph.get_state(graph.update_state(trip, say("edited"))).values)
    saver.copy_thread(f"{owner}/trip", f"{owner}/copy")
    saver.delete_thread(f"{owner}/trip")
    before = content_bytes(other, owner)
    saver.prune([f"{owner}/copy"])
    after = content_bytes(other, owner)
    assert after < 0.8 * before if channel == "plain" else after == before
    assert texts(graph.invoke(say("more"), copy))[:-1] == [*said, "more"]


def test_a_copy_ends_with_an_erase_of_its_source(saver, proxy, other, owner, trip):
    def delete_first(forward):
        saver.delete_thread(f"{owner}/trip")
        return forward()

    save(saver, trip, text="secret")
    proxy.faults += [lambda forward: forward()] * 5 + [delete_first]
    with saver_on(proxy.url) as slow, pytest.raises(StaleEpochError):
        slow.copy_thread(f"{owner}/trip", f"{owner}/copy")
    assert list(other.all(owner)) == []


def test_runs_that_a_delta_channel_needs_are_not_deleted_and_a_renamed_owner_keeps_threads(own_cluster):
    with saver_on(own_cluster.endpoints[0], scan_owners=1) as saver:
        graph = chat(channel="delta").compile(checkpointer=saver)
        for run in "ab":
            graph.invoke(say(run), on("ana/trip") | {"metadata": {"run_id": run}})
        with pytest.raises(ConflictError, match="DeltaChannel"):
            saver.delete_for_runs(["a"])
        saver.delete_for_runs(["b"])
        assert {found.config["configurable"]["thread_id"] for found in saver.list(None)} == {"ana/trip"}
        rename(own_cluster.endpoints[0], "bea", "ana", "bea")
        assert texts(graph.invoke(say("c"), on("bea/trip")))[::2] == ["a", "c"]


def test_bad_calls_are_refused(saver):
    for call, cause in [
        (lambda: saver.get_tuple(on("no-owner")), "has no owner"),
        (lambda: list(saver.list(None)), "scan_owners"),
        (lambda: saver.delete_for_runs(["run"]), "scan_owners"),
        (lambda: saver.copy_thread("ana/1", "bo/1"), "another owner"),
    ]:
        with pytest.raises(InvalidRequestError, match=cause):
            call()


def test_the_latest_takes_one_request_once_a_client_has_seen_its_thread(endpoint, owner, monkeypatch):
    saver = saver_on(endpoint)
    graph, config = chat().compile(checkpointer=saver), on(f"{owner}/chat")
    sent, send = [], BlockingPool.send
    monkeypatch.setattr(BlockingPool, "send", lambda pool, request: sent.append(request) or send(pool, request))

    def read():
        sent.clear()
        return texts(graph.get_state(config).values)[::2], len(sent)

    for text in "ab":
        graph.invoke(say(text), config)
    assert read() == (["a", "b"], 1)
    saver.put_writes(graph.get_state(config).config, [("note", "later")], "task")
    assert saver.get_tuple(config).pending_writes == [("task", "note", "later")]

    said, elsewhere = ["a", "b"], chat().compile(checkpointer=saver_on(endpoint))
    for turns in 1, 3, 9, 20:  # which take it past one leap, and past several
        for _ in range(turns):
            said.append(str(len(said)))
            elsewhere.invoke(say(said[-1]), config)
        assert read() == (said, 1)
    monkeypatch.setattr(_guesses, "_guesses", OrderedDict())
    assert [read(), read()] == [(said, 2), (said, 1)]

    saver.delete_thread(f"{owner}/chat")
    assert read() == ([], 2)


@pytest.mark.parametrize("writes", [0, 3, 4, 5, 30])
@pytest.mark.parametrize("turns_elsewhere", [0, 1, 90])
def test_a_read_that_outruns_its_guess_lacks_nothing(endpoint, saver, trip, writes, turns_elsewhere):
    other, items, config = saver_on(endpoint), [], trip
    for each in [saver] * 20 + [other] * turns_elsewhere:
        items = [*items, os.urandom(300)]
        config = save(each, config, items=items)
    for task in range(writes):
        other.put_writes(config, [("n", task)], f"{task:02}")
    found = saver.get_tuple(trip)
    assert found.checkpoint["channel_values"] == {"items": items}
    assert [value for *_, value in found.pending_writes] == [*range(writes)]


def test_a_history_takes_one_request_for_each_checkpoint(saver, trip, monkeypatch):
    graph = chat().compile(checkpointer=saver)
    for turn in range(10):
        graph.invoke(say(str(turn)), trip)
    sent, send = [], BlockingPool.send
    monkeypatch.setattr(BlockingPool, "send", lambda pool, request: sent.append(request) or send(pool, request))
    assert len(list(graph.get_state_history(trip))) == 30
    assert len(sent) < 45  # a reply that has lapsed is read again


@any_durability
@pytest.mark.parametrize("whole_owner", [False, True])
def test_a_run_that_began_with_one_request_saves_nothing_after_an_erase(endpoint, owner, durability, whole_owner):
    saver, other, config = saver_on(endpoint), Lethe(endpoint), on(f"{owner}/chat")

    def erasing(state):
        if texts(state)[-1] == "c" and whole_owner:
            other.clear_owner(owner)
        elif texts(state)[-1] == "c":
            other.erase_namespace(owner, ["checkpoints"])
        return answer(state)

    graph = chat(erasing).compile(checkpointer=saver)
    for text in "ab":
        graph.invoke(say(text), config, durability=durability)
    with pytest.raises(StaleEpochError):
        graph.invoke(say("c"), config, durability=durability)
    assert not list(other.all(owner))
