"""Bindings that call a program's code before their chain starts."""

import asyncio
import contextlib

import pytest
from langchain_core.chat_history import InMemoryChatMessageHistory
from langchain_core.runnables import RunnableBinding, RunnableLambda, RunnableWithMessageHistory

from lethe import StaleEpochError
from lethe.langgraph import LetheStore

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::PendingDeprecationWarning")


async def drain(chunks):
    return [each async for each in chunks]


CALLS = {
    "invoke": lambda chain, config: chain.invoke("hi", config),
    "ainvoke": lambda chain, config: asyncio.run(chain.ainvoke("hi", config)),
    "stream": lambda chain, config: list(chain.stream("hi", config)),
    "astream": lambda chain, config: asyncio.run(drain(chain.astream("hi", config))),
    "astream_events": lambda chain, config: asyncio.run(drain(chain.astream_events("hi", config))),
    "transform": lambda chain, config: list(chain.transform(iter(["hi"]), config)),
    "batch": lambda chain, config: chain.batch(["hi", "ho"], config),
    "abatch": lambda chain, config: asyncio.run(chain.abatch(["hi", "ho"], config)),
    "batch_as_completed": lambda chain, config: list(chain.batch_as_completed(["hi", "ho"], config)),
    "abatch_as_completed": lambda chain, config: asyncio.run(drain(chain.abatch_as_completed(["hi", "ho"], config))),
}


@pytest.fixture
def store(other):
    return LetheStore(other, owner="{owner}", ttl={"default_ttl": 5})


def saving(store, owner):
    def save(_):
        with contextlib.suppress(StaleEpochError):
            store.put((owner,), "k", {})
        return "Noted."

    return RunnableLambda(save)


@pytest.mark.parametrize("scope", ["owner", "key"])
@pytest.mark.parametrize("call", CALLS.values(), ids=CALLS)
def test_a_run_begins_before_its_message_history_is_fetched(store, other, owner, call, scope):
    erases = [lambda: other.clear_owner(owner) if scope == "owner" else other.erase_key(owner, ["{owner}"], "k")]

    def history(_):
        if scope == "key":
            store.get((owner,), "k")
        if erases and (scope == "owner" or next(fetches)):
            erases.pop()()
        return InMemoryChatMessageHistory()

    is_batch = any(each is call for name, each in CALLS.items() if "batch" in name)
    fetches = iter([False] * is_batch + [True])  # a key goes once every input has read it
    store.put((owner,), "k", {})
    chain, config = RunnableWithMessageHistory(saving(store, owner), history), {"configurable": {"session_id": "s"}}
    call(chain, config)
    assert not store.get((owner,), "k")
    call(chain, config)
    assert store.get((owner,), "k")


def test_a_run_saves_nothing_for_an_owner_erased_during_its_config_factories(store, other, owner):
    def factory(_):
        other.erase_owner(owner)
        return {}

    bound = RunnableLambda(lambda _: store.put((owner,), "k", {}))
    with pytest.raises(StaleEpochError):
        RunnableBinding(bound=bound, config_factories=[factory]).invoke("hi")
    assert not store.get((owner,), "k")


@pytest.mark.parametrize("scope", ["owner", "namespace"])
@pytest.mark.parametrize("call", CALLS.values(), ids=CALLS)
def test_a_run_begins_before_its_config_factories(store, other, owner, call, scope):
    erases = [lambda: other.clear_owner(owner) if scope == "owner" else other.erase_namespace(owner, ["{owner}"])]
    is_batch = any(each is call for name, each in CALLS.items() if "batch" in name)
    merges = iter([False] * is_batch + [True])  # it goes once every input has read it

    def factory(_):
        store.get((owner,), "k")
        if erases and next(merges):
            erases.pop()()
        return {}

    store.put((owner,), "k", {})
    chain = RunnableBinding(bound=saving(store, owner), config_factories=[factory])
    call(chain, {})
    assert not store.get((owner,), "k")
    call(chain, {})
    assert store.get((owner,), "k")
