"""The store and the saver beside code that knows nothing of them: wrappers, schedulers, mocks and other graphs."""

import asyncio
import inspect
import pickle
import sys
import types
from typing import TypedDict
from unittest import mock

import greenlet
import pytest
from langchain_core.language_models import BaseChatModel, FakeListChatModel
from langchain_core.runnables import Runnable, RunnableLambda
from langgraph.graph import START, StateGraph
from langgraph.store.base.batch import AsyncBatchedBaseStore
from test_saver import chat, on, say, texts

from lethe import ConflictError, LetheError, StaleEpochError
from lethe.langgraph import LetheStore, _greenlets


@pytest.fixture
def store(other, owner):
    store = LetheStore(other, owner="{owner}", ttl={"default_ttl": 5}, ttl_none="default")
    store.put((owner,), "k", {"text": "secret"})
    return store


@pytest.mark.parametrize("blocking", [False, True])
def test_a_run_is_guarded_behind_langgraphs_batching_wrapper_and_fails_no_other(store, other, owner, blocking):
    class Wrapper(AsyncBatchedBaseStore):
        async def abatch(self, ops):
            return await store.abatch(ops)

    async def story():
        wrapper, both = Wrapper(), asyncio.Barrier(2)

        def call(name, *args):
            return asyncio.to_thread(getattr(wrapper, name), *args) if blocking else getattr(wrapper, "a" + name)(*args)

        async def summarize(user):
            await call("search", (user,))
            if user == owner:
                other.erase_key(owner, ["{owner}"], "k")
            await both.wait()
            await call("put", (user,), "summary", {})

        return await RunnableLambda(summarize).abatch([owner, f"{owner}-2"], return_exceptions=True)

    refused, saved = asyncio.run(story())
    assert isinstance(refused, StaleEpochError)
    assert (saved, store.get((owner,), "summary")) == (None, None)
    assert store.get((f"{owner}-2",), "summary")


def test_langgraphs_own_stores_keep_their_batches():
    sizes = []

    class Own(AsyncBatchedBaseStore):
        async def abatch(self, ops):
            sizes.append(len(ops))
            return [None] * len(ops)

    async def node(_):
        own = Own()
        await asyncio.gather(own.aget(("a",), "1"), own.aget(("a",), "2"))

    Own.abatch.__module__ = "langgraph.store.postgres.aio"
    asyncio.run(RunnableLambda(node).ainvoke(None))
    assert sizes == [2]


@pytest.fixture
def eventlet(monkeypatch):
    """Makes greenlets as eventlet's module greenthread does: their parent is a hub, and not their spawner."""
    hub, module = greenlet.greenlet(), types.ModuleType("eventlet.greenthread")

    class GreenThread(greenlet.greenlet):
        __module__ = module.__name__

        def __init__(self, work):
            super().__init__(work, hub)

    module.GreenThread, module._spawn_n = GreenThread, lambda _, work: (None, greenlet.greenlet(work, hub))
    monkeypatch.setitem(sys.modules, module.__name__, module)
    monkeypatch.setattr(_greenlets, "announced", _greenlets.announced.copy())
    return types.SimpleNamespace(spawn=GreenThread, spawn_n=lambda work: module._spawn_n(0, work)[1])


def spawned(spawn, call, *args):
    """Gives a function that runs the greenlet, and returns its result or its refusal."""

    def work(waiter):
        try:
            result = call(*args)
        except StaleEpochError as error:
            result = error
        waiter.switch(result)

    child = spawn(work)
    return lambda: child.switch(greenlet.getcurrent())


@pytest.mark.parametrize("way", ["spawn", "spawn_n"])
def test_a_greenlet_of_eventlet_belongs_to_the_run_that_spawns_it(eventlet, store, other, owner, way):
    def node(_):
        other.clear_owner(owner)
        return spawned(getattr(eventlet, way), store.put, (owner,), "k", {})()

    assert isinstance(spawned(eventlet.spawn, RunnableLambda(node).invoke, None)(), StaleEpochError)


def test_requests_under_eventlet_are_not_held_to_a_strangers_run(eventlet, store, owner):
    requests = [
        spawned(eventlet.spawn, store.search, (owner,)),
        spawned(eventlet.spawn, store.delete, (owner,), "k"),
        spawned(eventlet.spawn, store.put, (owner,), "new", {}),
    ]
    RunnableLambda(lambda _: [request() for request in requests]).invoke(None)
    assert store.get((owner,), "new")


def test_a_wrapped_stream_passes_for_a_function():
    class Aliasing(FakeListChatModel):
        stream = FakeListChatModel.stream  # pydantic takes anything else for a field

    model = Aliasing(responses=["hi"])
    assert inspect.isfunction(BaseChatModel.stream)
    assert pickle.loads(pickle.dumps(BaseChatModel.stream)) is BaseChatModel.stream
    assert [chunk.content for chunk in model.stream("")] == ["h", "i"]
    with mock.patch.object(Aliasing, "stream", autospec=True) as stream:
        model.stream("hello")
    stream.assert_called_once_with(model, "hello")


def test_a_loop_closes_unfinished_streams_once_and_without_an_error():
    kept, closed, errors = [], [], []

    class Endless(Runnable):
        invoke = None

        async def astream(self, input, config=None):
            try:
                yield input
            finally:
                await asyncio.sleep(0)
                closed.append(input)

    async def begin():
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        kept.append(Endless().astream("kept"))
        await anext(kept[0])

    asyncio.run(begin())
    assert (closed, errors) == (["kept"], [])


@pytest.mark.parametrize("way", ["delete of a run", "erase of a part"])
def test_a_turn_of_a_graph_without_the_delta_channel_hides_no_gap(saver, other, owner, way):
    class Titled(TypedDict):
        title: str

    graph, trip = chat(channel="delta").compile(checkpointer=saver), on(f"{owner}/trip")
    titler = StateGraph(Titled).add_node("a", lambda _: {}).add_edge(START, "a").compile(checkpointer=saver)
    for text in "one", "two":
        graph.invoke(say(text), trip | {"metadata": {"run_id": text}}, durability="exit")
    state = graph.get_state(trip)
    titler.invoke({"title": "A trip"}, trip)
    if way == "delete of a run":
        with pytest.raises(ConflictError, match="DeltaChannel"):
            saver.of(owner).delete_for_runs(["two"])
        assert texts(graph.get_state(trip).values) == texts(state.values)
    else:
        heads = ["checkpoints", "{owner}/trip", "heads", ""]
        other.erase_key(owner, heads, state.config["configurable"]["checkpoint_id"], part=True)
        with pytest.raises(LetheError, match="only a part of its thread"):
            graph.get_state(trip)
