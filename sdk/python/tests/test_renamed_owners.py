"""A graph's run that uses both names of an owner, at both store floors."""

import contextlib

import pytest
from conftest import dev, dev_of_release_7, rename
from test_runs import chain, elsewhere, keys

from lethe import Lethe, StaleEpochError
from lethe.langgraph import LetheStore


def open_store(endpoint):
    return LetheStore(Lethe(endpoint, version=2), owner="memories/{owner}", ttl={"default_ttl": 5})


@pytest.fixture(scope="module", params=[dev, dev_of_release_7])
def renaming(request, tmp_path_factory):
    """The endpoint of a cluster in which old-X and new-X are one owner."""
    with request.param(tmp_path_factory.mktemp("lethe")) as cluster:
        rename(cluster.endpoints[0], "owners", "old-{id}", "new-{id}")
        yield cluster.endpoints[0]


@pytest.fixture
def store(renaming):
    with open_store(renaming) as store:
        yield store


@pytest.fixture(params=[("old-", "new-"), ("new-", "old-")], ids=["old to new", "new to old"])
def homes(request, store, owner):
    """The one that a run reads, and the one that it saves to."""
    first, second = (("memories", prefix + owner) for prefix in request.param)
    store.put(first, "a", {"text": "tea"})
    store.put(first, "b", {"text": "cat"})
    return first, second


READS = {
    "get": lambda store, home: store.get(home, "a"),
    "get nothing": lambda store, home: store.get(home, "absent"),
    "list": lambda store, home: store.search(home),
    "search": lambda store, home: store.search(home, query="tea"),
    "list_namespaces": lambda store, home: store.list_namespaces(prefix=home),
}


@pytest.mark.parametrize("read", READS.values(), ids=READS)
@pytest.mark.parametrize("again", [False, True], ids=["once", "again under the other name"])
def test_a_run_cannot_save_under_another_name_of_an_erased_owner(store, homes, read, again):
    first, second = homes
    nodes = [
        lambda: read(store, first),
        lambda: store.client.clear_owner(first[1]),
        lambda: again and read(store, second),
        lambda: store.put(second, "summary", {}),
    ]
    with pytest.raises(StaleEpochError):
        chain(*nodes, store=store).invoke({})
    assert keys(store, second) == []
    chain(nodes[0], nodes[-1], store=store).invoke({})
    assert keys(store, first) == ["summary"]


def test_deletes_and_other_owners_fail_no_put(store, homes, owner):
    first, second = homes
    stranger = ("memories", owner)

    def node():
        store.get(first, "b")
        store.delete(second, "absent")
        elsewhere(store.delete, first, "a")
        store.put(second, "summary", {})
        assert keys(store, first) == ["b", "summary"]
        store.client.clear_owner(first[1])
        store.put(stranger, "unrelated", {})

    store.client.clear_owner(owner)
    chain(node, store=store).invoke({})
    assert keys(store, stranger) == ["unrelated"]


def test_a_rename_that_starts_during_the_run(own_cluster):
    endpoint = own_cluster.endpoints[0]
    ana, bea = ("memories", "ana"), ("memories", "bea")
    with open_store(endpoint) as store:
        store.put(ana, "a", {})
        store.client.clear_owner("bea")  # so that this name's epoch would let the put through
        nodes = [
            lambda: (store.search(ana), store.search(bea)),
            lambda: rename(endpoint, "one", "ana", "bea"),
            lambda: store.client.clear_owner("ana"),
            lambda: store.put(bea, "summary", {}),
        ]
        with pytest.raises(StaleEpochError):
            chain(*nodes, store=store).invoke({})
        assert keys(store, bea) == []


@pytest.mark.parametrize("erased", [False, True])
def test_a_rename_between_the_question_and_the_put(own_cluster, proxy, erased):
    endpoint = own_cluster.endpoints[0]
    proxy.target = endpoint.removeprefix("http://")
    ana, bea = ("memories", "ana"), ("memories", "bea")

    def overtaken(forward):
        rename(endpoint, "one", "ana", "bea")
        if erased:
            with Lethe(endpoint) as other:
                other.clear_owner("ana")
        return forward()

    def save():
        proxy.faults += [lambda forward: forward(), overtaken]
        store.put(bea, "summary", {})

    with open_store(proxy.url) as store:
        store.put(ana, "a", {})
        with pytest.raises(StaleEpochError) if erased else contextlib.nullcontext():
            chain(lambda: store.search(ana), save, store=store).invoke({})
        assert keys(store, ana) == ([] if erased else ["a", "summary"])


def test_only_a_run_that_has_not_read_the_owner_pays_a_read(proxy, owner):
    home, shared = ("memories", owner), ("memories", owner + "2")

    def requests(*reads):
        proxy.seen.clear()
        chain(lambda: [store.search(each) for each in reads], lambda: store.put(home, "a", {})).invoke({})
        return len(proxy.seen) - len(reads)

    with open_store(proxy.url) as store:
        assert [requests(), requests(home), requests(shared)] == [2, 1, 2]
        proxy.seen.clear()
        store.put(home, "outside any run", {})
        assert len(proxy.seen) == 1
