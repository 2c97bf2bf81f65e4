"""The edges of a run: the node cache, greenlets, and a stream that is read late."""

import asyncio
import inspect
from concurrent.futures import Future
from typing import TypedDict

import gevent
import gevent.event
import greenlet
import pytest
from langchain_core.runnables import Runnable, RunnableLambda, RunnableParallel
from langgraph.cache.memory import InMemoryCache
from langgraph.func import entrypoint, task
from langgraph.graph import START, StateGraph
from langgraph.types import CachePolicy
from test_run_streams import drain
from test_saver import on

from lethe import StaleEpochError
from lethe.langgraph import LetheStore


@pytest.fixture
def store(other, owner):
    store = LetheStore(other, owner="{owner}", ttl={"default_ttl": 5})
    store.put((owner,), "k", {"text": "secret"})
    return store


def saving(store, owner):
    return StateGraph(dict).add_node("save", lambda state: store.put((owner,), "k", state))


ERASES = {
    "owner": lambda client, owner: client.clear_owner(owner),
    "namespace": lambda client, owner: client.erase_namespace(owner, ["{owner}"]),
    "key": lambda client, owner: client.erase_key(owner, ["{owner}"], "k"),
}
each_erase = pytest.mark.parametrize("erase", ERASES.values(), ids=ERASES)


def recalling(store, owner, calls, meanwhile=lambda: None):
    """Its first node is cached, and its last saves what that gave."""

    def recall(_):
        calls.append(1)
        return item.value if (item := store.get((owner,), "k")) else {}

    builder = saving(store, owner).add_node(recall, cache_policy=CachePolicy())
    builder.add_node("think", lambda state: meanwhile() or state)
    return builder.add_edge(START, "recall").add_edge("recall", "think").add_edge("think", "save")


def as_subgraph(graph):
    return StateGraph(dict).add_node("inner", graph).add_edge(START, "inner").compile()


CALLS = {
    "invoke": lambda builder, cache: builder.compile(cache=cache).invoke({}),
    "ainvoke": lambda builder, cache: asyncio.run(builder.compile(cache=cache).ainvoke({})),
    "subgraph": lambda builder, cache: as_subgraph(builder.compile(cache=cache)).invoke({}),
    "config": lambda builder, cache: builder.compile().invoke({}, {"configurable": {"__pregel_cache": cache}}),
}


@each_erase
@pytest.mark.parametrize("call", CALLS.values(), ids=CALLS)
def test_a_cached_node_brings_no_erased_item_back(store, other, owner, erase, call):
    calls, cache = [], InMemoryCache()
    builder = recalling(store, owner, calls)
    call(builder, cache)
    call(builder, cache)
    assert (len(calls), store.get((owner,), "k").value) == (1, {"text": "secret"})
    erase(other, owner)
    call(builder, cache)
    assert (len(calls), store.get((owner,), "k").value) == (2, {})


@each_erase
def test_a_hit_is_guarded_like_the_read_that_it_stands_for(store, other, owner, erase):
    calls, steps = [], [lambda: erase(other, owner) and None, lambda: None]
    graph = recalling(store, owner, calls, lambda: steps.pop()()).compile(cache=InMemoryCache())
    graph.invoke({})
    with pytest.raises(StaleEpochError):
        graph.invoke({})
    assert (len(calls), store.get((owner,), "k")) == (1, None)


def test_a_cached_task_brings_no_erased_item_back(store, other, owner):
    @task(cache_policy=CachePolicy())
    def recall():
        return item.value if (item := store.get((owner,), "k")) else {}

    @entrypoint(cache=InMemoryCache())
    def graph(_):
        store.put((owner,), "k", recall().result())

    graph.invoke({})
    other.clear_owner(owner)
    graph.invoke({})
    assert store.get((owner,), "k").value == {}


@pytest.mark.parametrize("during_the_hit", [False, True])
def test_a_cached_node_brings_no_deleted_conversation_back(saver, other, owner, during_the_hit):
    def delete():
        other.erase_namespace(owner, ["checkpoints", "{owner}/first"])

    def sum_up(state):
        calls.append(1)
        return {"summary": state.get("said", "")}

    def think(state):
        if during_the_hit and "said" not in state:
            delete()

    class State(TypedDict, total=False):
        said: str
        summary: str

    calls, by_user = [], CachePolicy(key_func=lambda _: owner)
    builder = StateGraph(State).add_node(think).add_edge(START, "sum up").add_edge("sum up", "think")
    builder.add_node("sum up", sum_up, cache_policy=by_user)
    graph = builder.compile(checkpointer=saver, cache=InMemoryCache())
    graph.invoke({"said": "secret"}, on(f"{owner}/first"))
    if during_the_hit:
        with pytest.raises(StaleEpochError):
            graph.invoke({}, on(f"{owner}/second"))
        assert len(calls) == 1
    else:
        delete()
        assert graph.invoke({}, on(f"{owner}/second")) == {"summary": ""}


def test_a_cached_derived_item_is_read_anew_once_it_has_lost_a_source(store, other, owner):
    other.put(owner, ["turns"], "1", {}, ttl=300)
    other.put(owner, ["{owner}"], "k", {"text": "old"}, ttl=300, derived_from=[(["turns"], "1")])
    calls = []
    graph = recalling(store, owner, calls).compile(cache=InMemoryCache())
    graph.invoke({}, interrupt_before=["save"])
    graph.invoke({}, interrupt_before=["save"])
    other.put(owner, ["{owner}"], "k", {"text": "new"}, ttl=300)
    graph.invoke({})
    assert (len(calls), store.get((owner,), "k").value) == (2, {"text": "new"})


def test_a_node_that_follows_no_read_stays_cached_until_its_graph_clears_the_cache(store, other, owner):
    calls = []
    builder = StateGraph(dict).add_node("pure", lambda _: calls.append(1) or {"n": 1}, cache_policy=CachePolicy())
    graph = builder.add_edge(START, "pure").compile(cache=InMemoryCache())
    graph.invoke({})
    other.clear_owner(owner)
    assert (graph.invoke({}), len(calls)) == ({"n": 1}, 1)
    graph.clear_cache()
    assert (graph.invoke({}), len(calls)) == ({"n": 1}, 2)


class Subclass(greenlet.greenlet):
    pass


def waiting_for(start):
    """Takes a way to start some work that gives no result."""

    def spawn(work):
        outcome = Future()
        done = gevent.event.Event()

        def run(*_):
            try:
                outcome.set_result(work())
            except StaleEpochError as error:
                outcome.set_exception(error)
            done.set()

        start(run)
        done.wait()
        return outcome.result()

    return spawn


SPAWNS = {
    "subclass": lambda work: Subclass(work).switch(),
    "gevent raw": waiting_for(gevent.spawn_raw),
    "plain": lambda work: greenlet.greenlet(work).switch(),
    "plain twice": lambda work: greenlet.greenlet(lambda: greenlet.greenlet(work).switch()).switch(),
    "gevent": lambda work: gevent.spawn(work).get(),
    "gevent later": lambda work: gevent.spawn_later(0.001, work).get(),
    "gevent twice": lambda work: gevent.spawn(lambda: gevent.spawn(work).get()).get(),
    "link": waiting_for(lambda run: gevent.spawn(int).link(run)),
    "pool of threads": lambda work: gevent.get_hub().threadpool.apply(work),
}


@each_erase
@pytest.mark.parametrize("spawn", SPAWNS.values(), ids=SPAWNS)
def test_a_greenlet_that_a_run_spawns_brings_no_erased_item_back(store, other, owner, erase, spawn):
    def node(_):
        item = spawn(lambda: store.get((owner,), "k"))
        erase(other, owner)
        spawn(lambda: store.put((owner,), "k", item.value))

    with pytest.raises(StaleEpochError):
        RunnableLambda(node).invoke(None)
    assert not store.get((owner,), "k")
    spawn(lambda: store.put((owner,), "k", {}))


OF_THE_HUB = {name: SPAWNS[name] for name in ("link", "pool of threads")}


@pytest.mark.parametrize("spawn", OF_THE_HUB.values(), ids=OF_THE_HUB)
def test_work_that_gevents_hub_starts_cannot_save_the_input_of_a_cleared_run(store, other, owner, spawn):
    def node(text):
        spawn(lambda: store.put((owner,), "before", text))
        other.clear_owner(owner)
        spawn(lambda: store.put((f"{owner}-2",), "k", {}))
        with pytest.raises(StaleEpochError):
            spawn(lambda: store.put((owner,), "k", text))

    RunnableLambda(node).invoke({"text": "secret"})
    assert not store.get((owner,), "k")


@pytest.mark.parametrize("spawn", OF_THE_HUB.values(), ids=OF_THE_HUB)
def test_work_that_gevents_hub_starts_is_held_to_a_resumed_guard(store, other, owner, spawn):
    def node(_):
        item, guard = store.get((owner,), "k"), store.guard_for(owner)
        other.clear_owner(owner)

        def save():
            with store.resume(guard), pytest.raises(StaleEpochError):
                store.put((owner,), "k", item.value)

        spawn(save)

    RunnableLambda(node).invoke(None)
    assert not store.get((owner,), "k")


def test_a_greenlet_of_gevent_stays_guarded_after_its_run(store, other, owner):
    saver = RunnableLambda(lambda _: gevent.spawn(store.put, (owner,), "k", store.get((owner,), "k").value))
    spawned = saver.invoke(None)
    other.clear_owner(owner)
    with pytest.raises(StaleEpochError):
        spawned.get()


def test_a_greenlet_of_gevent_is_not_held_to_a_run_that_only_yields_to_it(store, other, owner):
    cleared = gevent.event.Event()
    stranger = gevent.spawn(lambda: cleared.wait() and store.put((owner,), "k", {"text": "new"}))

    def node(_):
        other.clear_owner(owner)
        cleared.set()
        stranger.get()

    RunnableLambda(node).invoke(None)
    assert store.get((owner,), "k").value == {"text": "new"}


@pytest.fixture
def chain(store, owner):
    return RunnableLambda(lambda input: input) | saving(store, owner).add_edge(START, "save").compile()


class Forwarding(Runnable):
    """A program's own class, which is made after the store's import."""

    def __init__(self, graph):
        self.graph = graph

    def invoke(self, input, config=None):
        return self.graph.invoke(input)

    def stream(self, input, config=None):
        yield self.graph.invoke(input)

    async def astream(self, input, config=None):
        yield await self.graph.ainvoke(input)


AROUND = {
    "sequence": lambda graph: RunnableLambda(lambda input: input) | graph,
    "binding": lambda graph: graph.bind(),
    "retry": lambda graph: graph.with_retry(stop_after_attempt=1),
    "fallbacks": lambda graph: graph.with_fallbacks([graph]),
    "parallel": lambda graph: RunnableParallel(only=graph),
    "lambda": lambda graph: RunnableLambda(lambda _: graph),
    "own class": Forwarding,
}
STREAMS = {
    "stream": lambda chain, input: chain.stream(input),
    "astream": lambda chain, input: chain.astream(input),
    "astream_events": lambda chain, input: chain.astream_events(input),
    "batch_as_completed": lambda chain, input: chain.batch_as_completed([input]),
}


@pytest.mark.parametrize("stream", STREAMS.values(), ids=STREAMS)
@pytest.mark.parametrize("around", AROUND.values(), ids=AROUND)
def test_a_chains_stream_begins_its_run_at_the_call(store, other, owner, around, stream):
    chain = around(saving(store, owner).add_edge(START, "save").compile())
    early = stream(chain, {"text": "secret"})
    store.client.clear_owner(owner)
    late = stream(chain, {"text": "new"})
    with pytest.raises(StaleEpochError):
        drain(early)
    assert not store.get((owner,), "k")
    drain(late)
    assert store.get((owner,), "k").value == {"text": "new"}


def test_a_chains_stream_that_a_run_returns_stays_in_that_run(store, other, owner, chain):
    stream = RunnableLambda(lambda _: [chain.stream(store.get((owner,), "k").value)]).invoke(None)[0]
    ERASES["namespace"](other, owner)
    with pytest.raises(StaleEpochError):
        list(stream)


def test_a_programs_own_stream_gets_what_its_reader_sends_and_throws():
    class Echo(Forwarding):
        def stream(self, input, config=None):
            try:
                yield (yield input)
            except ValueError:
                yield "caught"
            return "done"

    stream = Echo(None).stream("first")
    assert [next(stream), stream.send("sent"), stream.throw(ValueError())] == ["first", "sent", "caught"]
    with pytest.raises(StopIteration, match="done"):
        next(stream)


def test_the_streams_of_chains_and_graphs_stay_generator_functions(chain):
    for runnable in chain, chain.last:
        assert inspect.isgeneratorfunction(runnable.stream)
        assert inspect.isasyncgenfunction(runnable.astream)
        assert "config" in inspect.signature(runnable.stream).parameters


@each_erase
def test_a_chains_stream_that_is_read_late_is_held_to_a_resumed_guard(store, other, owner, chain, erase):
    with store.resume(store.guard_for(owner)):
        stream = chain.stream(store.get((owner,), "k").value)
        erase(other, owner)
        with pytest.raises(StaleEpochError):
            list(stream)
    assert not store.get((owner,), "k")


def test_a_closing_stops_a_chains_stream_that_is_read_late(store, other, owner, chain):
    stream = chain.stream(store.get((owner,), "k").value)
    other.erase_owner(owner)
    with pytest.raises(StaleEpochError):
        list(stream)
    assert not store.get((owner,), "k")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing shows who has asked for the callback")
def test_a_link_of_gevent_stays_guarded_after_its_run(store, other, owner):
    cleared, outcome = gevent.event.Event(), gevent.event.AsyncResult()

    def node(_):
        item = store.get((owner,), "k")

        def save(_):
            try:
                outcome.set(store.put((owner,), "k", item.value))
            except StaleEpochError as refusal:
                outcome.set_exception(refusal)

        waiter.link(save)

    waiter = gevent.spawn(cleared.wait)
    RunnableLambda(node).invoke(None)
    other.clear_owner(owner)
    cleared.set()
    with pytest.raises(StaleEpochError):
        outcome.get(timeout=60)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a guard covers only the owner of the put")
def test_a_run_saves_no_erased_users_text_under_another_owner(store, other, owner):
    def node(_):
        item = store.get((owner,), "k")
        other.erase_owner(owner)
        store.put((f"{owner}-team",), "summary", item.value)

    with pytest.raises(StaleEpochError):
        RunnableLambda(node).invoke(None)
