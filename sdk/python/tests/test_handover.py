"""A run hands its guard to a worker that no context reaches."""

import asyncio
import contextlib
import contextvars
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from langchain_core.runnables import RunnableLambda
from test_run_streams import STREAMS, drain
from test_saver import chat, on, say

from lethe import InvalidRequestError, StaleEpochError
from lethe.langgraph import LetheStore

WORKER = """
import sys
from lethe.langgraph import LetheStore

endpoint, owner, guard = sys.argv[1:]
store = LetheStore(endpoint, owner="{owner}", ttl={"default_ttl": 5})
with store.resume(guard):
    store.put((owner, "notes"), "k", {})
"""

ERASES = {
    "nothing": lambda client, owner: None,
    "another item": lambda client, owner: client.erase_key(owner, ["{owner}", "notes"], "unread"),
    "the item": lambda client, owner: client.erase_key(owner, ["{owner}", "notes"], "k"),
    "its namespace": lambda client, owner: client.erase_namespace(owner, ["{owner}", "notes"]),
    "the thread": lambda client, owner: client.erase_namespace(owner, ["checkpoints", "{owner}/trip"]),
    "the owner": lambda client, owner: client.clear_owner(owner),
}


@pytest.fixture
def store(saver):
    return LetheStore(saver.client, owner="{owner}", ttl={"default_ttl": 5})


@pytest.fixture
def guard(saver, store, owner):
    """Of a run that has read an item, and has ended."""
    queue = []

    def node(_):
        store.get((owner, "notes"), "k")
        queue.append(store.guard_for(owner))

    store.put((owner, "notes"), "k", {"text": "secret"})
    chat(node).compile(checkpointer=saver).invoke(say("hi"), on(f"{owner}/trip"))
    assert "secret" not in queue[0]
    return queue[0]


def in_a_pool(job):
    with ThreadPoolExecutor() as pool:
        pool.submit(job).result()


@pytest.mark.parametrize("erased", ERASES)
@pytest.mark.parametrize("way", ["plain", "pool", "graph", "within a run"])
def test_a_worker_is_held_to_the_guard(store, other, owner, guard, erased, way):
    def put(_=None):
        store.put((owner, "notes"), "k", {})

    def work(_=None):
        with store.resume(guard):
            {"pool": lambda: in_a_pool(put), "graph": lambda: chat(put).compile().invoke(say(""))}.get(way, put)()

    ERASES[erased](other, owner)
    with contextlib.nullcontext() if erased in ("nothing", "another item") else pytest.raises(StaleEpochError):
        RunnableLambda(work).invoke(None) if way == "within a run" else work()
    put()  # the next job is not held


def test_a_guard_reaches_another_process(endpoint, other, owner, guard):
    command = [sys.executable, "-c", WORKER, endpoint, owner, guard]
    subprocess.run(command, check=True)
    ERASES["its namespace"](other, owner)
    assert "StaleEpochError" in subprocess.run(command, capture_output=True, text=True, check=False).stderr


def test_a_guard_dates_from_the_start_of_its_run(store, other, owner):
    def late(_):
        contextvars.Context().run(other.clear_owner, owner)
        return store.guard_for(owner)

    with store.resume(RunnableLambda(late).invoke(None)), pytest.raises(StaleEpochError):
        store.put((owner,), "k", {})
    with store.resume(asyncio.run(store.aguard_for(owner))):
        store.put((owner,), "k", {})


def test_a_guard_has_its_runs_own_deletes(store, owner):
    def replace(_):
        store.get((owner,), "k")
        store.delete((owner,), "k")
        return store.guard_for(owner)

    store.put((owner,), "k", {})
    with store.resume(RunnableLambda(replace).invoke(None)):
        store.put((owner,), "k", {})


@pytest.mark.parametrize("text", [None, "", "{}", "[]"])
def test_only_a_guard_is_resumed(store, text):
    with pytest.raises(InvalidRequestError), store.resume(text):
        pass


def test_a_graph_that_a_workers_thread_calls_is_held_to_the_guard(store, other, owner, guard):
    graph, outcome = chat(lambda _: store.put((owner, "notes"), "k", {})).compile(), []

    def call():
        try:
            graph.invoke(say(""))
        except StaleEpochError:
            outcome.append("refused")

    ERASES["the item"](other, owner)
    with store.resume(guard):
        for _ in range(2):
            thread = threading.Thread(target=call)
            thread.start()
            thread.join()
    assert outcome == ["refused", "refused"]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("kind", STREAMS)
@pytest.mark.parametrize("with_saver", [False, True])
def test_a_stream_that_is_read_after_the_block_is_held_to_the_guard(
    saver, store, other, owner, guard, kind, with_saver
):
    graph = chat(lambda _: store.put((owner, "notes"), "k", {})).compile(checkpointer=saver if with_saver else None)
    ERASES["the item"](other, owner)
    with store.resume(guard):
        stream = STREAMS[kind](graph, on(f"{owner}/next"))
    with pytest.raises(StaleEpochError):
        drain(stream)
