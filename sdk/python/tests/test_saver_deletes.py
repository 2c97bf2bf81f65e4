"""A thread's delete ends the graphs that had begun there. Those that the deleting run calls later start anew."""

import asyncio
import contextlib
import contextvars
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from conftest import dev
from langchain_core.runnables import RunnableLambda
from langchain_core.tools import StructuredTool
from langgraph.graph import START
from test_saver import any_durability, chat, on, saver_on, say, texts
from test_saver_rules import before, delete_unnoticed

from lethe import Lethe, StaleEpochError
from lethe.langgraph import LetheStore


@pytest.fixture
def trip(owner):
    return f"{owner}/trip"


@pytest.fixture
def remember(saver, owner):
    store = LetheStore(saver.client, owner="{owner}", ttl={"default_ttl": 5})
    return lambda _=None: store.put((owner,), "summary", {})


def kept(saver, owner):
    """Gives the keys of all but the thread "other"."""
    return [each.key for each in saver.client.all(owner) if "{owner}/other" not in each.namespace]


@any_durability
def test_a_helper_ends_with_the_thread_that_its_caller_has_inherited(saver, owner, trip, remember, durability):
    def delegate(state):
        saver.delete_thread(trip)
        chat(remember).compile(checkpointer=saver).invoke(state, on(f"{owner}/helper"))

    graph = chat(delegate).compile(checkpointer=saver)
    with pytest.raises(StaleEpochError):
        RunnableLambda(lambda input: graph.invoke(input, durability=durability)).invoke(say("secret"), on(trip))
    assert kept(saver, owner) == []


@pytest.mark.parametrize("used_again", [False, True])
def test_a_nodes_delete_ends_a_graph_beside_it(saver, owner, trip, remember, used_again):
    began, deleted, plain = threading.Event(), threading.Event(), chat().compile(checkpointer=saver)

    def sum_up(_):
        began.set()
        assert deleted.wait(60)
        remember()

    def work(_):
        with pytest.raises(StaleEpochError):
            chat(sum_up).compile(checkpointer=saver).invoke(say("secret"), on(trip))

    def forget(_):
        assert began.wait(60)
        saver.delete_thread(trip)
        if used_again:
            plain.invoke(say("anew"), on(trip))
        deleted.set()

    both = chat(work).add_node(forget).add_edge(START, "forget")
    both.compile(checkpointer=saver).invoke(say("hi"), on(f"{owner}/other"))
    assert "summary" not in kept(saver, owner)
    assert texts(plain.get_state(on(trip)).values)[::2] == ["anew"] if used_again else not kept(saver, owner)


def test_one_inputs_delete_ends_another_that_waits_in_the_same_batch(saver, owner, trip):
    chain = RunnableLambda(say) | chat(lambda state: forget(state)).compile(checkpointer=saver)

    def forget(state):
        if texts(state) == ["forget"]:
            saver.delete_thread(trip)

    configs = [on(id) | {"max_concurrency": 1} for id in (f"{owner}/other", trip)]
    done, waited = chain.batch(["forget", "secret"], configs, return_exceptions=True)
    assert (type(done), type(waited), kept(saver, owner)) == (dict, StaleEpochError, [])


@pytest.mark.parametrize("batched", [False, True])
def test_a_chain_may_start_a_thread_over(saver, trip, remember, batched):
    graph = chat().compile(checkpointer=saver)

    def start_over(input):
        graph.invoke(say("old"), on(trip))
        saver.delete_thread(trip)
        return input

    chain = RunnableLambda(start_over) | graph | remember
    chain.batch([say("new")], on(trip)) if batched else chain.invoke(say("new"), on(trip))
    assert texts(graph.get_state(on(trip)).values)[::2] == ["new"]


def test_a_thread_that_was_started_over_ends_with_anothers_delete(saver, other, owner, trip):
    def start_over(input):
        saver.delete_thread(trip)
        other.erase_namespace(owner, ["checkpoints", "{owner}/trip"])
        return input

    with pytest.raises(StaleEpochError):
        (RunnableLambda(start_over) | chat().compile(checkpointer=saver)).invoke(say("new"), on(trip))
    assert kept(saver, owner) == []


@pytest.mark.parametrize("has_thread", [False, True])
def test_a_scratch_thread_fails_no_graph_that_was_given_no_config(saver, owner, trip, remember, has_thread):
    def delegate(state):
        chat().compile(checkpointer=saver).invoke(state, on(f"{owner}/scratch"))
        saver.delete_thread(f"{owner}/scratch")
        remember()

    graph = chat(delegate).compile(checkpointer=saver if has_thread else None)
    RunnableLambda(lambda input: graph.invoke(input)).invoke(say("hi"), on(trip) if has_thread else None)
    assert "summary" in kept(saver, owner)


def test_the_latest_checkpoint_is_forked_in_the_copy_of_a_pruned_thread(saver, owner, trip):
    graph = chat().compile(checkpointer=saver)
    values = graph.invoke(say("long " * 100), on(trip))
    saver.prune([trip])
    saver.copy_thread(trip, copy := f"{owner}/copy")
    assert len(list(saver.list(on(copy)))) == 1
    assert graph.get_state(graph.update_state(graph.get_state(on(copy)).config, None, "__copy__")).values == values


def test_a_new_conversation_replays_where_a_pruned_one_has_ended(saver, trip):
    graph = chat(chat().compile(checkpointer=True)).compile(checkpointer=saver)
    for _ in range(3):
        graph.invoke(say("old"), on(trip))
    saver.prune([trip])
    brief = saver_on(saver.client, ttl={"default_ttl": 0.02})
    chat().compile(checkpointer=brief).invoke(say("last"), on(trip), durability="exit")
    while saver.get_tuple(on(trip)):
        time.sleep(0.1)
    values = graph.invoke(say("new"), on(trip))
    assert texts(graph.invoke(None, graph.get_state(on(trip)).parent_config)) == texts(values)


def test_a_run_is_deleted_by_its_uuid(tmp_path):
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, saver_on(cluster.endpoints[0], scan_owners=1) as saver:
        graph, thread = chat(chat().compile()).compile(checkpointer=saver), {"thread_id": "ana/trip"}
        run = {"run_id": uuid.uuid4()}
        for config in {"metadata": run}, {"configurable": thread | run}, run:
            graph.invoke(say("hi"), {"configurable": thread} | config)
            saver.delete_for_runs([run["run_id"]])
            assert kept(saver, "ana") == [], config


@pytest.mark.parametrize("call", ["invoke", "ainvoke", "stream"])
@pytest.mark.parametrize("more", [{}, {"callbacks": []}])
def test_a_helper_in_a_chain_ends_with_its_callers_thread(saver, endpoint, owner, trip, call, more):
    helper = RunnableLambda(lambda state: state) | chat().compile(checkpointer=saver)

    def delegate(state):
        delete_unnoticed(endpoint, owner, "trip")
        result = getattr(helper, call)(state, on(f"{owner}/helper") | more)
        (asyncio.run if call == "ainvoke" else list)(result)

    with pytest.raises(StaleEpochError):
        chat(delegate).compile(checkpointer=saver).invoke(say("secret"), on(trip), durability="sync")
    assert kept(saver, owner) == []


def test_a_tool_with_a_config_of_its_own_is_within_its_callers_thread(saver, owner, trip, remember):
    tool = RunnableLambda(lambda _: (saver.delete_thread(trip), remember()))
    graph = chat(lambda _: tool.invoke({}, {"configurable": {"tone": "brief"}})).compile(checkpointer=saver)
    with pytest.raises(StaleEpochError):
        graph.invoke(say("secret"), on(trip), durability="sync")
    assert kept(saver, owner) == []


def start_over(saver, trip, meanwhile):
    """As a program does that replaces a long conversation with its summary."""
    graph = chat().compile(checkpointer=saver)

    def replace(_):
        held = graph.get_state(on(trip)).values
        meanwhile()
        saver.delete_thread(trip)
        graph.invoke(held, on(trip))

    graph.invoke(say("secret"), on(trip))
    RunnableLambda(replace).invoke({})


def test_a_runs_own_delete_does_not_hide_anothers(saver, endpoint, owner, trip):
    start_over(saver, trip, lambda: delete_unnoticed(endpoint, owner, "other"))
    with pytest.raises(StaleEpochError):
        start_over(saver, trip, lambda: delete_unnoticed(endpoint, owner, "trip"))
    assert kept(saver, owner) == []


def test_a_runs_own_delete_does_not_hide_one_just_before_it(proxy, endpoint, owner, trip):
    with saver_on(proxy.url) as saver:
        with contextlib.suppress(StaleEpochError):
            start_over(
                saver, trip, lambda: before(proxy, b'"scope"', lambda: delete_unnoticed(endpoint, owner, "trip"))
            )
        assert kept(saver, owner) == []


def test_at_floor_7_a_runs_own_delete_does_not_hide_anothers(endpoint_at_floor_7, owner, trip):
    with saver_on(Lethe(endpoint_at_floor_7, version=2)) as saver:
        with contextlib.suppress(StaleEpochError):
            start_over(saver, trip, lambda: delete_unnoticed(endpoint_at_floor_7, owner, "trip"))
        assert kept(saver, owner) == []


def test_two_deletes_of_one_run_may_overlap(proxy, endpoint, owner, trip):
    def meanwhile():
        delete_unnoticed(endpoint, owner, "other")
        context = contextvars.copy_context()
        before(proxy, b"erased_before_epoch", lambda: context.run(saver.delete_thread, trip))

    with saver_on(proxy.url) as saver:
        start_over(saver, trip, meanwhile)
        assert saver.get_tuple(on(trip))


@pytest.mark.parametrize("reads_again", [False, True])
def test_a_runs_second_delete_does_not_hide_anothers(saver, endpoint, owner, trip, reads_again):
    def meanwhile(deleted):
        saver.delete_thread(trip)
        if reads_again:
            chat().compile(checkpointer=saver).invoke(say("between"), on(trip))
        delete_unnoticed(endpoint, owner, deleted)

    start_over(saver, trip, lambda: meanwhile("other"))
    with pytest.raises(StaleEpochError):
        start_over(saver, trip, lambda: meanwhile("trip"))
    assert kept(saver, owner) == []


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
@pytest.mark.parametrize("more", [{}, {"callbacks": []}])
def test_a_helper_in_a_tool_ends_with_its_callers_thread(saver, endpoint, owner, trip, remember, call, more):
    def ask(text: str):
        return texts(chat(remember).compile(checkpointer=saver).invoke(say(text), on(f"{owner}/helper")))

    def delegate(_):
        delete_unnoticed(endpoint, owner, "trip")
        tool = StructuredTool.from_function(ask, description="Asks the helper.")
        result = getattr(tool, call)("secret", {"configurable": {"tone": "brief"}} | more)
        (asyncio.run if call == "ainvoke" else list)(result)

    with pytest.raises(StaleEpochError):
        chat(delegate).compile(checkpointer=saver).invoke(say("secret"), on(trip), durability="sync")
    assert kept(saver, owner) == []


def test_a_run_is_deleted_by_the_id_of_a_call_around_its_graph(tmp_path):
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, saver_on(cluster.endpoints[0], scan_owners=1) as saver:
        graph = chat(chat().compile()).compile(checkpointer=saver)

        def helper(state):
            graph.invoke(state, on("ana/helper"))

        def pooled(state):
            with ThreadPoolExecutor() as pool:
                pool.submit(helper, state).result()

        calls = {
            "a retry": graph.with_retry().invoke,
            "a pipe": (graph | texts).invoke,
            "a stream": lambda *args: list((graph | str).stream(*args)),
            "asyncio": lambda *args: asyncio.run((graph | texts).ainvoke(*args)),
            "a helper": chat(helper).compile(checkpointer=saver).invoke,
            "a pool": chat(pooled).compile(checkpointer=saver).invoke,
            "an update": lambda input, config: graph.update_state(config, input),
            "a batch": lambda input, config: (graph | texts).batch(
                [input] * 2, [config, on("ana/other") | {"run_id": uuid.uuid4()}]
            ),
        }
        for name, call in calls.items():
            call(say("secret"), on("ana/trip") | {"run_id": (id := uuid.uuid4())})
            saver.delete_for_runs([id])
            assert kept(saver, "ana") == [], name
        assert graph.get_state(on("ana/other")).values


@pytest.mark.parametrize("piped", [False, True])
def test_the_id_that_a_stream_of_events_makes_up_hides_no_given_one(tmp_path, piped):
    async def events(graph, config):
        async for _ in (graph | texts if piped else graph).astream_events(say("secret"), config):
            pass

    async def helper(_):
        await events(chat().compile(checkpointer=saver), on("ana/helper"))

    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, saver_on(cluster.endpoints[0], scan_owners=1) as saver:
        asyncio.run(events(chat(helper).compile(checkpointer=saver), on("ana/trip") | {"run_id": (id := uuid.uuid4())}))
        saver.delete_for_runs([id])
        assert kept(saver, "ana") == []


def delete_twice_at_once(proxy, saver, trip, between, *, first_ends_first):
    """The first delete's reply waits until the second has been applied, or has ended."""
    applied, erased, go = threading.Event(), threading.Event(), [threading.Event(), threading.Event()]

    def holding(done, until):
        return lambda forward: (forward(), done.set(), until.wait(30))[0]

    proxy.faults += [holding(applied, go[0]), holding(erased, go[1])]
    with ThreadPoolExecutor(2) as pool:
        calls = [pool.submit(saver.delete_thread, trip)]
        assert applied.wait(30)
        between()
        calls.append(pool.submit(saver.delete_thread, trip))
        assert erased.wait(30)
        for i in (0, 1) if first_ends_first else (1, 0):
            go[i].set()
            calls[i].result()


@pytest.mark.parametrize("first_ends_first", [False, True])
@pytest.mark.parametrize("deleted", ["other", "trip"])
def test_overlapping_deletes_fail_a_run_only_with_anothers_between(
    proxy, endpoint, owner, trip, deleted, first_ends_first
):
    def meanwhile():
        between = partial(delete_unnoticed, endpoint, owner, deleted)
        delete_twice_at_once(proxy, saver, trip, between, first_ends_first=first_ends_first)

    with saver_on(proxy.url) as saver:
        with pytest.raises(StaleEpochError) if deleted == "trip" else contextlib.nullcontext():
            start_over(saver, trip, meanwhile)
        assert bool(kept(saver, owner)) == (deleted == "other")
