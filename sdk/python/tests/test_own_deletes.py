"""A run's own delete excuses only itself."""

import contextlib
import itertools

import pytest
from langchain_core.runnables import RunnableLambda
from test_saver import chat, on, say

from lethe import StaleEpochError
from lethe.langgraph import LetheStore


def orders(*steps):
    return [" ".join(order) for length in (1, 2, 3) for order in itertools.product(steps, repeat=length)]


def refused_if(erased):
    return pytest.raises(StaleEpochError) if erased else contextlib.nullcontext()


@pytest.fixture
def store(saver):
    return LetheStore(saver.client, owner="{owner}", ttl={"default_ttl": 5})


@pytest.mark.parametrize("order", orders("ours", "theirs"))
def test_a_run_puts_an_item_back_only_if_nobody_else_has_erased_it(store, other, owner, order):
    steps = {"ours": lambda: store.delete((owner,), "k"), "theirs": lambda: other.erase_key(owner, ["{owner}"], "k")}

    def replace(_):
        item = store.get((owner,), "k")
        for step in order.split():
            steps[step]()
        store.put((owner,), "k", item.value)

    store.put((owner,), "k", {"text": "secret"})
    with refused_if("theirs" in order):
        RunnableLambda(replace).invoke(None)
    assert bool(store.get((owner,), "k")) == ("theirs" not in order)


@pytest.mark.parametrize("order", orders("ours", "theirs"))
def test_a_run_puts_a_hit_back_only_if_nobody_else_has_erased_its_source(store, other, owner, order):
    turns, facts = ["{owner}", "turns"], (owner, "facts")
    steps = {"ours": lambda: store.delete(facts, "k"), "theirs": lambda: other.erase_key(owner, turns, "1")}

    def replace(_):
        [hit] = store.search(facts)
        for step in order.split():
            steps[step]()
        store.put(facts, "k", hit.value)

    other.put(owner, turns, "1", {"text": "secret"}, ttl=300)
    other.put(owner, ["{owner}", "facts"], "k", {"text": "secret"}, ttl=300, derived_from=[(turns, "1")])
    with refused_if("theirs" in order):
        RunnableLambda(replace).invoke(None)
    assert bool(store.get(facts, "k")) == ("theirs" not in order)


@pytest.mark.parametrize("order", orders("ours", "theirs", "turn"))
def test_a_run_sums_a_thread_up_only_if_nobody_else_has_deleted_it(saver, store, other, owner, order):
    graph, trip = chat().compile(checkpointer=saver), f"{owner}/trip"

    def theirs():
        other.erase_namespace(owner, ["checkpoints", "{owner}/trip"])

    steps = {
        "ours": lambda: saver.delete_thread(trip),
        "theirs": theirs,
        "turn": lambda: graph.invoke(say("hi"), on(trip)),
    }

    def sum_up(_):
        text = graph.get_state(on(trip)).values["messages"][0].content
        for step in order.split():
            steps[step]()
        store.put((owner,), "summary", {"text": text})

    graph.invoke(say("secret"), on(trip))
    with refused_if("theirs" in order):
        RunnableLambda(sum_up).invoke(None)
    assert bool(store.get((owner,), "summary")) == ("theirs" not in order)
