"""An owner's erase closes the owner, whichever way a later write comes."""

import math
import queue
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from langchain_core.runnables import RunnableLambda

from lethe import OwnerClosedError, StaleEpochError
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


@pytest.mark.parametrize("way", ["the run itself", "a pool's job", "a worker's queue", "a second graph"])
def test_nothing_is_saved_for_an_erased_owner(endpoint, other, owner, way):
    store = LetheStore(endpoint, owner="memories/{owner}", ttl={"default_ttl": math.inf})
    home, jobs, refusals = ("memories", owner), queue.Queue(), []

    def save(_=None):
        try:
            store.put(home, "health", {"text": "secret, revised"})
        except (OwnerClosedError, StaleEpochError) as refusal:
            refusals.append(refusal)

    def node(_):
        store.get(home, "health")
        other.erase_owner(owner)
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
    assert len(refusals) == 1
    assert not other.list(owner).memories
    store.client.close()
