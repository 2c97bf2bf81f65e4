"""Every way in which a run comes by a conversation ties it to that conversation."""

import asyncio
import contextlib
import json
import time

import pytest
from langchain_core.runnables import RunnableLambda
from langgraph.cache.memory import InMemoryCache
from langgraph.graph import START, StateGraph
from langgraph.types import CachePolicy, interrupt
from test_saver import chat, on, say, texts

from lethe import StaleEpochError
from lethe.langgraph import LetheSaver, LetheStore


@pytest.fixture
def store(saver):
    return LetheStore(saver.client, owner="{owner}", ttl={"default_ttl": 5})


@pytest.fixture
def graph(saver, owner):
    """Its thread "trip" has had a turn."""
    graph = chat().compile(checkpointer=saver)
    graph.invoke(say("secret"), on(f"{owner}/trip"))
    return graph


def delete_elsewhere(other, owner, thread="trip"):
    other.erase_namespace(owner, ["checkpoints", f"{{owner}}/{thread}"])


READS = {
    "invoke": lambda graph, owner: graph.invoke(say("sum it up"), on(f"{owner}/trip")),
    "get_state": lambda graph, owner: graph.get_state(on(f"{owner}/trip")),
    "export": lambda graph, owner: list(graph.checkpointer.of(owner).export()),
    "list": lambda graph, owner: list(graph.checkpointer.of(owner).list(None)),
    "threads": lambda graph, owner: graph.checkpointer.of(owner).threads(),
}
each_read = pytest.mark.parametrize("read", READS.values(), ids=READS)


@each_read
@pytest.mark.parametrize("deleted", ["trip", "unread"])
def test_a_supervisor_saves_nothing_of_a_deleted_thread(saver, store, graph, other, owner, read, deleted):
    def refused():
        return pytest.raises(StaleEpochError) if deleted == "trip" else contextlib.nullcontext()

    def supervise(_):
        read(graph, owner)
        delete_elsewhere(other, owner, deleted)
        with refused():
            store.put((owner,), "summary", {})
        return say("summary")

    supervisor = chat(supervise).compile(checkpointer=saver)
    with refused():
        supervisor.invoke(say("go"), on(f"{owner}/supervisor"))
    said = texts(supervisor.get_state(on(f"{owner}/supervisor")).values)
    assert ("summary" in said, bool(store.get((owner,), "summary"))) == (deleted != "trip",) * 2


@pytest.mark.parametrize("order", ["guard theirs", "theirs guard", "ours guard", "guard ours", "guard unread"])
def test_a_handed_guard_knows_of_the_delete_of_a_thread(saver, store, graph, other, owner, order):
    """The request has read a memory first, and the thread never."""
    steps = {
        "theirs": lambda: delete_elsewhere(other, owner),
        "unread": lambda: delete_elsewhere(other, owner, "unread"),
        "ours": lambda: saver.delete_thread(f"{owner}/trip"),
    }

    def request(names):
        store.get((owner,), "k")
        for name in names:
            steps[name]()
        return store.guard_for(owner)

    before, after = (part.split() for part in order.split("guard"))
    guard = RunnableLambda(request).invoke(before)
    for name in set(after) - {"ours"}:  # while the job is queued
        steps[name]()
    with store.resume(guard), pytest.raises(StaleEpochError) if "theirs" in order else contextlib.nullcontext():
        if "ours" in after:
            steps["ours"]()
        graph.invoke(say("queued"), on(f"{owner}/trip"))
    assert ("queued" in texts(graph.get_state(on(f"{owner}/trip")).values)) == ("theirs" not in order)


@pytest.mark.parametrize("workers", [1, 2])
def test_a_handed_guard_knows_of_a_delete_before_its_runs_first_read(store, graph, other, owner, workers):
    def request(_):
        delete_elsewhere(other, owner)
        return store.guard_for(owner)

    guard = RunnableLambda(request).invoke(None)
    for _ in range(workers - 1):
        with store.resume(guard):
            guard = store.guard_for(owner)
    with store.resume(guard), pytest.raises(StaleEpochError):
        graph.invoke(say("queued"), on(f"{owner}/trip"))
    assert not graph.get_state(on(f"{owner}/trip")).values


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the worker dates the delete by two clocks")
def test_a_handed_guard_knows_of_that_delete_though_its_givers_clock_is_ahead(store, graph, other, owner):
    def request(_):
        delete_elsewhere(other, owner)
        return store.guard_for(owner)

    guard = json.loads(RunnableLambda(request).invoke(None))
    guard["began"]["at"] += 600
    with store.resume(json.dumps(guard)), pytest.raises(StaleEpochError):
        graph.invoke(say("queued"), on(f"{owner}/trip"))


def test_a_worker_starts_over_a_thread_that_its_guards_run_has_read(saver, store, graph, owner):
    def request(_):
        graph.get_state(on(f"{owner}/trip"))
        return store.guard_for(owner)

    with store.resume(RunnableLambda(request).invoke(None)):
        saver.delete_thread(f"{owner}/trip")
        graph.invoke(say("summary"), on(f"{owner}/trip"))


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("giver", ["outside", "within", "older"])
@pytest.mark.parametrize("order", ["ours ours", "theirs ours", "ours theirs", "ours theirs ours"])
def test_its_own_delete_excuses_nothing_else(saver, store, graph, other, owner, order, giver, workers):
    guards = []

    def request(_):
        graph.get_state(on(f"{owner}/trip"))
        guards.append(json.loads(store.guard_for(owner)))

    if giver == "within":
        chat(request).compile(checkpointer=saver).invoke(say("go"), on(f"{owner}/trip"))
    else:
        RunnableLambda(request).invoke(None)
    guard = json.dumps({name: part for name, part in guards[0].items() if (giver, name) != ("older", "visits")})
    for _ in range(workers - 1):
        with store.resume(guard):
            guard = store.guard_for(owner)
    with store.resume(guard):
        for who in order.split():
            saver.delete_thread(f"{owner}/trip") if who == "ours" else delete_elsewhere(other, owner)
        is_excused = giver == "outside" and "theirs" not in order
        with contextlib.nullcontext() if is_excused else pytest.raises(StaleEpochError):
            store.put((owner,), "summary", {})


def test_a_handed_guard_minds_no_delete_before_its_run(store, graph, other, owner):
    delete_elsewhere(other, owner)
    with store.resume(RunnableLambda(store.guard_for).invoke(owner)):
        assert "queued" in texts(graph.invoke(say("queued"), on(f"{owner}/trip")))


def caching(recall, calls):
    def node(_):
        calls.append(recall())
        return {"n": 1}

    builder = StateGraph(dict).add_node("recall", node, cache_policy=CachePolicy())
    return builder.add_edge(START, "recall").compile(cache=InMemoryCache())


@each_read
def test_a_cached_node_that_has_read_a_thread_runs_again_after_a_clearing(graph, other, owner, read):
    cached = caching(lambda: read(graph, owner), calls := [])
    cached.invoke({})
    cached.invoke({})
    other.clear_owner(owner)
    cached.invoke({})
    assert len(calls) == 2


def test_so_does_one_that_has_only_a_handed_guard(store, other, owner):
    cached = caching(lambda: None, calls := [])
    with store.resume(store.guard_for(owner)):
        cached.invoke({})
    other.clear_owner(owner)
    cached.invoke({})
    assert len(calls) == 2


@pytest.mark.parametrize("kind", ["item", "thread"])
def test_a_cached_node_serves_nothing_that_has_expired(store, graph, other, owner, kind):
    store.put((owner,), "k", {})
    recall = {"item": lambda: store.get((owner,), "k"), "thread": lambda: graph.get_state(on(f"{owner}/trip")).values}
    cached = caching(recall[kind], calls := [])
    cached.invoke({})
    cached.invoke({})
    store.put((owner,), "k", {}, ttl=0.005)
    brief = LetheSaver(other, owner="{owner}/*", ttl={"default_ttl": 0.005})
    chat().compile(checkpointer=brief).invoke(say("bye"), on(f"{owner}/trip"), durability="exit")
    while recall[kind]():
        time.sleep(0.05)
    cached.invoke({})
    assert [bool(each) for each in calls] == [True, False]


UPDATES = {
    "blocking": lambda graph, *args: graph.update_state(*args),
    "asyncio": lambda graph, *args: asyncio.run(graph.aupdate_state(*args)),
}


@pytest.mark.parametrize("update", UPDATES.values(), ids=UPDATES)
@pytest.mark.parametrize("begins_anew", [False, True])
def test_a_subgraphs_old_snapshot_cannot_be_put_back(saver, other, owner, update, begins_anew):
    graph = chat(chat(lambda _: say(interrupt("review"))).compile()).compile(checkpointer=saver)
    graph.invoke(say("secret"), on(f"{owner}/trip"))
    task = graph.get_state(on(f"{owner}/trip")).tasks[0].state
    update(graph, task, say("edit"))
    draft = graph.get_state(task).values
    other.clear_owner(owner)
    if begins_anew:
        graph.invoke(say("new"), on(f"{owner}/trip"))
    with pytest.raises(StaleEpochError):
        update(graph, task, draft)
    assert (texts(draft), graph.get_state(task).values) == (["secret", "edit"], {})


@pytest.mark.parametrize("update", UPDATES.values(), ids=UPDATES)
def test_a_subgraph_that_has_yet_to_begin_is_updated_by_its_own_config(other, owner, update):
    saver = LetheSaver(other, owner_from="user_id", ttl={"default_ttl": 5})
    graph = chat(chat().compile()).compile(checkpointer=saver, interrupt_before=["n0"])
    graph.invoke(say("hi"), config := {"configurable": {"user_id": owner, "thread_id": "trip"}})
    nested = graph.get_state(config, subgraphs=True).tasks[0].state.config
    update(graph, nested, say("edit"))
    assert texts(graph.get_state(nested).values) == ["edit"]
