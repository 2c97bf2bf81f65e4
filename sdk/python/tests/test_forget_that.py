"""A run saves no memory after another has erased an item that it has read. Its turn is still saved."""

import asyncio
import contextlib
import time

import pytest
from langchain_core.runnables import RunnableLambda
from test_runs import elsewhere
from test_saver import chat, on, say, texts

from lethe import StaleEpochError
from lethe._session import VALID_FOR
from lethe.langgraph import LetheStore

STORED = ["{owner}"]


@pytest.fixture
def store(saver, other, owner):
    other.put(owner, ["turns"], "1", {}, ttl=300)
    other.put(owner, STORED, "fact", {"text": "secret"}, ttl=300, derived_from=[(["turns"], "1")])
    other.put(owner, STORED, "k", {"text": "secret"}, ttl=300)
    return LetheStore(saver.client, owner="{owner}", ttl={"default_ttl": 5})


def until_gone(other, owner, key="k"):
    while other.get(owner, STORED, key).memory:
        time.sleep(0.01)


def expire(other, owner, key="k"):
    other.touch(owner, STORED, key, ttl=0.05)
    until_gone(other, owner, key)


STEPS = {
    "erase": lambda store, other, owner: other.erase_key(owner, STORED, "k"),
    "source": lambda store, other, owner: other.erase_key(owner, ["turns"], "1"),
    "unread": lambda store, other, owner: other.erase_key(owner, STORED, "unread"),
    "own": lambda store, other, owner: [store.delete((owner,), key) for key in ("k", "fact")],
    "rewrite": lambda store, other, owner: [elsewhere(store.put, (owner,), key, {}) for key in ("k", "fact")],
    "expire": lambda store, other, owner: expire(other, owner),
    "lapse": lambda store, other, owner: expire(other, owner, "fact"),
    "detach": lambda store, other, owner: other.put(owner, STORED, "fact", {}, ttl=300),
    "put": lambda store, other, owner: store.put((owner,), "note", {}),
}
REFUSED = ["erase", "source", "erase rewrite", "erase own", "own erase", "unread put erase"]
REFUSED += ["detach source", "rewrite detach source rewrite", "lapse source", "source own", "own source"]
SAVED = ["unread", "own", "unread own unread", "rewrite unread", "expire unread", "unread put unread"]


@pytest.mark.parametrize("order", REFUSED + SAVED)
def test_a_run_saves_no_summary_of_an_item_that_another_has_erased(saver, store, other, owner, order):
    def answer(_):
        assert len(store.search((owner,))) == 2
        for step in order.split():
            STEPS[step](store, other, owner)
        with pytest.raises(StaleEpochError) if order in REFUSED else contextlib.nullcontext():
            store.put((owner,), "summary", {"text": "secret"})
        return say("Done.")

    graph = chat(answer).compile(checkpointer=saver)
    graph.invoke(say("hi"), on(f"{owner}/trip"))
    assert bool(store.get((owner,), "summary")) == (order in SAVED)
    assert texts(graph.get_state(on(f"{owner}/trip")).values) == ["hi", "Done."]


@pytest.mark.parametrize("gone", ["detach", "lapse", "own"])
@pytest.mark.parametrize("erased", ["source", "unread"])
def test_a_get_shows_which_sources_count(store, other, owner, gone, erased):
    def node(_):
        store.get((owner,), "fact")
        for step in gone, erased:
            STEPS[step](store, other, owner)
        with pytest.raises(StaleEpochError) if erased == "source" else contextlib.nullcontext():
            store.put((owner,), "summary", {"text": "secret"})

    RunnableLambda(node).invoke(None)
    assert bool(store.get((owner,), "summary")) == (erased == "unread")


def test_nor_does_a_worker_that_has_its_guard(store, other, owner):
    guard = RunnableLambda(lambda _: store.get((owner,), "k") and store.guard_for(owner)).invoke(None)
    other.erase_key(owner, STORED, "k")
    with store.resume(guard), pytest.raises(StaleEpochError):
        store.put((owner,), "summary", {})


def test_a_put_after_an_unread_erase_heeds_no_words_and_holds_up_no_erase(store, proxy, other, owner):
    def reworded(forward):
        status, headers, content = forward()
        return status, headers, content.replace(b"something was erased after epoch", b"the user has got past #")

    def node(_):
        through.get((owner,), "k")
        other.erase_key(owner, STORED, "unread")
        proxy.faults.append(reworded)
        through.put((owner,), "summary", {})

    with LetheStore(proxy.url, owner="{owner}", ttl={"default_ttl": 5}) as through:
        RunnableLambda(node).invoke(None)
    assert store.get((owner,), "summary")
    assert not any(VALID_FOR in headers for headers, _ in proxy.seen)


def test_a_delete_whose_reply_is_yet_to_come_is_the_runs_own(store, other, owner):
    async def put_once_it_has_gone():
        await asyncio.to_thread(until_gone, other, owner)
        await store.aput((owner,), "summary", {})

    async def tools(_):
        await store.aget((owner,), "k")
        other.get(owner, STORED, "k", valid_for=0.5)  # for which the delete's reply waits
        await asyncio.gather(store.adelete((owner,), "k"), put_once_it_has_gone())

    asyncio.run(RunnableLambda(tools).ainvoke(None))
    assert store.get((owner,), "summary")
