"""What no guard reaches yet. In each case, a run saves what was erased after it had been read."""

import contextlib

import greenlet
import pytest
from langchain_core.runnables import RunnableLambda
from langgraph.cache.memory import InMemoryCache
from langgraph.graph import START, StateGraph
from langgraph.types import CachePolicy

from lethe import StaleEpochError
from lethe.langgraph import LetheStore


@pytest.fixture
def store(other, owner):
    store = LetheStore(other, owner="{owner}", ttl={"default_ttl": 5})
    store.put((owner,), "k", {"text": "secret"})
    return store


def saving(store, owner):
    return StateGraph(dict).add_node("save", lambda state: store.put((owner,), "k", state))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hit calls neither the node nor the store")
def test_a_cached_node_brings_no_erased_item_back(store, other, owner):
    def recall(_):
        return item.value if (item := store.get((owner,), "k")) else {}

    builder = saving(store, owner).add_node(recall, cache_policy=CachePolicy())
    graph = builder.add_edge(START, "recall").add_edge("recall", "save").compile(cache=InMemoryCache())
    graph.invoke({})
    other.clear_owner(owner)
    with contextlib.suppress(StaleEpochError):
        graph.invoke({})
    assert "secret" not in repr(store.get((owner,), "k"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a greenlet starts with an empty context")
def test_a_greenlet_that_a_run_spawns_brings_no_erased_item_back(store, other, owner):
    def node(_):
        item = store.get((owner,), "k")
        other.clear_owner(owner)
        greenlet.greenlet(store.put).switch((owner,), "k", item.value)

    with contextlib.suppress(StaleEpochError):
        RunnableLambda(node).invoke(None)
    assert not store.get((owner,), "k")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no code runs at the call of a chain's stream")
def test_a_chains_stream_that_is_read_late_brings_no_erased_item_back(store, other, owner):
    chain = RunnableLambda(lambda input: input) | saving(store, owner).add_edge(START, "save").compile()
    stream = chain.stream(store.get((owner,), "k").value)
    other.clear_owner(owner)
    with contextlib.suppress(StaleEpochError):
        list(stream)
    assert not store.get((owner,), "k")
