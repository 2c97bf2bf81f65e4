"""An owner's erase closes the owner, whichever way a later write comes."""

import math
import queue
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from langchain_core.runnables import RunnableLambda
from test_saver_of_release_5 import at_floor

from lethe import NeedsFloorError, OwnerClosedError, StaleEpochError
from lethe.langgraph import LetheStore


def test_an_erase_closes_until_a_reopening_and_a_clearing_does_not(lethe, owner):
    def save():
        lethe.put(owner, ["notes"], "k", 1, ttl=60)

    save()
    cleared = lethe.clear_owner(owner)
    assert (cleared.found, cleared.closed) == (True, False)
    save()
    erased = lethe.erase_owner(owner)
    assert (erased.found, erased.closed) == (True, True)
    with pytest.raises(OwnerClosedError, match=r"reopen_owner.*clear_owner"):
        save()
    assert lethe.erase_owner(owner).found is False
    lethe.reopen_owner(owner)
    assert not lethe.list(owner).memories
    save()
    assert lethe.erase_namespace(owner, ["Notes"]).found is False
    assert lethe.erase_key(owner, ["notes"], "k").found is True


def test_at_floor_6_an_erase_says_that_it_only_cleared(connect, tmp_path, owner):
    """On the rolling way up from version 6, today's package may meet that floor."""
    with at_floor(6, tmp_path, "lethe-7") as old:
        lethe = connect(old.endpoints[0])
        for erase in (lethe.erase_owner, lethe.clear_owner):
            erased = erase(owner)
            assert (erased.found, erased.closed) == (None, False)
            lethe.put(owner, [], "k", 1, ttl=60)
        with pytest.raises(NeedsFloorError):
            lethe.reopen_owner(owner)


GUARDED, UNGUARDED = ["the run itself", "a pool's job"], ["a worker's queue", "a second graph"]


@pytest.mark.parametrize("way", GUARDED + UNGUARDED)
def test_nothing_is_saved_for_an_erased_owner(endpoint, other, owner, way):
    assert not saved_after(other.erase_owner, endpoint, other, owner, way)


@pytest.mark.parametrize("way", GUARDED)
def test_a_run_saves_nothing_after_a_clearing(endpoint, other, owner, way):
    assert not saved_after(other.clear_owner, endpoint, other, owner, way)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="such work sends the bytes of a new write")
@pytest.mark.parametrize("way", UNGUARDED)
def test_work_without_a_guard_saves_nothing_after_a_clearing(endpoint, other, owner, way):
    if saved_after(other.clear_owner, endpoint, other, owner, way):
        pytest.fail("the cleared text is back")


def saved_after(erase, endpoint, other, owner, way):
    store = LetheStore(endpoint, owner="memories/{owner}", ttl={"default_ttl": math.inf})
    home, jobs, refusals = ("memories", owner), queue.Queue(), []

    def save(_=None):
        try:
            store.put(home, "health", {"text": "secret, revised"})
        except (OwnerClosedError, StaleEpochError) as refusal:
            refusals.append(refusal)

    def node(_):
        store.get(home, "health")
        erase(owner)
        if way == "the run itself":
            save()
        elif way == "a pool's job":
            with ThreadPoolExecutor(1) as pool:
                pool.submit(save).result()
        jobs.put(save if way == "a worker's queue" else lambda: None)

    store.put(home, "health", {"text": "secret"})
    worker = threading.Thread(target=lambda: jobs.get()(), daemon=True)
    worker.start()
    RunnableLambda(node).invoke(None)
    worker.join()
    if way == "a second graph":
        RunnableLambda(save).invoke(None)
    store.client.close()
    saved = other.list(owner).memories
    assert len(refusals) + len(saved) == 1
    return saved
