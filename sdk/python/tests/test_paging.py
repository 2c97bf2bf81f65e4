"""Pages beside renewals, writes, policies and re-keys."""

import json
import math
import os
import subprocess
from datetime import UTC, datetime, timedelta

import pytest
from langgraph.store.base import PutOp
from langgraph_sdk import get_sync_client

from lethe import ConflictError, InvalidRequestError, Lethe, NameRetiredError, Put
from lethe.langgraph import LetheStore

KEYS = [f"{i:02}" for i in range(30)]


def operate(endpoint, *command):
    subprocess.run(["lethe", *command], check=True, env=os.environ | {"LETHE_ENDPOINT": endpoint})


@pytest.fixture
def store(other):
    return LetheStore(other, owner="{owner}", ttl={"default_ttl": 5})


@pytest.mark.parametrize("query", [None, "tea"])
def test_pages_that_renew_miss_nothing_and_renew_nothing_else(store, other, owner, query):
    other.batch(owner, [Put(["{owner}"], key, {"text": "tea"}, ttl=60) for key in KEYS])
    before = other.list(owner, limit=30).memories
    store.search((owner,), query=query)
    store.get((owner,), KEYS[0])
    assert other.list(owner, limit=30).memories == before

    read = []
    for offset in 20, 0, 10:
        read += [item.key for item in store.search((owner,), query=query, offset=offset, refresh_ttl=True)]
        after = other.list(owner, limit=30).memories
        assert [memory.key for memory in after] == KEYS[::-1]
        assert {new.key for old, new in zip(before, after, strict=True) if new.expires_at > old.expires_at} == {*read}
    assert sorted(read) == KEYS


def test_a_renewal_gives_each_record_its_own_lifetime(store, other, owner):
    def present():
        other.put(owner, ["clock"], "now", {}, ttl=60)
        return other.get(owner, ["clock"], "now").memory.updated_at

    minutes = {"a": 1, "b": 2}
    for key, ttl in minutes.items():
        store.put((owner,), key, {}, ttl=ttl)
    before = present()
    store.search((owner,), refresh_ttl=True)
    after = present()
    for key, ttl in minutes.items():
        assert before <= other.get(owner, ["{owner}"], key).memory.expires_at - timedelta(minutes=ttl) <= after


def test_a_renewal_keeps_a_deadline_in_the_year_9999(store, other, owner):
    far = datetime(9999, 12, 31, tzinfo=UTC)
    other.put(owner, ["{owner}"], "k", {}, expires_at=far)
    assert store.get((owner,), "k", refresh_ttl=True)
    assert other.get(owner, ["{owner}"], "k").memory.expires_at >= far


def test_a_renewal_restarts_a_policys_clock_and_does_not_outlast_it(endpoint, store, other, owner):
    stored = ["{owner}", "capped " + owner]
    store.put((owner, stored[1]), "k", {}, ttl=math.inf)
    operate(endpoint, "policy", "set", "/".join(stored), "--max-ttl=1h", "--version=1", "--wait")
    capped = other.get(owner, stored, "k").memory.expires_at
    store.get((owner, stored[1]), "k", refresh_ttl=True)
    assert capped < other.get(owner, stored, "k").memory.expires_at < capped + timedelta(minutes=10)
    operate(endpoint, "policy", "delete", "/".join(stored), "--wait")
    assert other.get(owner, stored, "k").memory.expires_at is None


def test_all_completes_beside_writes(lethe, other, owner):
    other.batch(owner, [Put(["notes"], key, {}, ttl=60) for key in KEYS])
    walked = []
    for memory in lethe.all(owner, ["notes"], page_size=10):
        other.touch(owner, ["notes"], KEYS[len(walked)], ttl=60)
        other.put(owner, ["notes"], memory.key, {"seen": True}, ttl=60)
        other.put(owner, ["notes"], "new " + memory.key, {}, ttl=60)
        walked.append(memory.key)
    assert sorted(walked) == KEYS


def test_all_repeats_nothing_that_is_re_keyed_and_rewritten(own_cluster, connect, owner):
    endpoint = own_cluster.endpoints[0]
    lethe = connect(endpoint, version=2)
    lethe.batch(owner, [Put(["notes"], key, {}, ttl=600) for key in KEYS * 2])
    walk = lethe.all(owner, page_size=5)
    walked = [next(walk).key for _ in range(6)]
    patterns = '--from={"namespace": ["notes"]}', '--to={"namespace": ["diary"]}'
    operate(endpoint, "migrate", "start", "diary", "--version=2", *patterns, "--wait")
    operate(endpoint, "floor", "raise", "2", "--wait")
    operate(endpoint, "migrate", "commit", "diary", "--wait")
    with Lethe(endpoint, version=2) as writer:
        writer.batch(owner, [Put(["diary"], key, {}, ttl=600) for key in KEYS * 2])
    assert sorted(walked + [memory.key for memory in walk]) == KEYS


def test_all_fails_when_its_name_is_retired(own_cluster, connect, owner):
    endpoint = own_cluster.endpoints[0]
    with Lethe(endpoint, version=2) as writer:
        writer.batch(owner, [Put(["notes"], key, {}, ttl=600) for key in KEYS])
    walk = connect(endpoint, version=2).all(owner, ["notes"], page_size=10)
    next(walk)
    patterns = '--from={"namespace": ["notes"]}', '--to={"namespace": ["diary"]}'
    operate(endpoint, "migrate", "start", "diary", "--version=2", *patterns, "--wait")
    operate(endpoint, "floor", "raise", "2", "--wait")
    operate(endpoint, "migrate", "commit", "diary", "--wait")
    with pytest.raises(NameRetiredError):
        list(walk)


def test_namespaces_past_one_page(endpoint, owner):
    with LetheStore(Lethe(endpoint, version=2), owner="{owner}") as store:
        store.batch([PutOp((owner, f"{i:04}", owner), "k", {}, ttl=5) for i in range(1002)])
        last = [(owner, "1000", owner), (owner, "1001", owner)]
        assert store.list_namespaces(prefix=(owner,), offset=1000) == last
    with get_sync_client(url=endpoint, headers={"Lethe-Protocol-Version": "2"}) as stock:
        listed = stock.store.list_namespaces(prefix=[owner], suffix=[owner], offset=1000)
        assert [*map(tuple, listed["namespaces"])] == last


def test_an_erase_or_policy_on_the_graphs_namespace_does_not_miss(endpoint, store, other, owner):
    for user in owner, owner + "2":
        store.put((user, "notes"), "k", {}, ttl=math.inf)
    with pytest.raises(InvalidRequestError, match=r"\{owner\}"):
        other.erase_namespace(owner, [owner, "notes"])
    operate(endpoint, "policy", "set", owner + "/notes", "--max-ttl=1h", "--version=1", "--wait")
    [capped], [kept] = other.list(owner), other.list(owner + "2")
    assert (capped.expires_at, kept.expires_at) == (capped.updated_at + timedelta(hours=1), None)


def test_all_shows_what_is_newer_than_an_imported_head(lethe, other, endpoint, owner):
    other.batch(owner, [Put(["notes"], key, {}, ttl=60) for key in KEYS])
    line = {"owner": owner, "key": "old", "value": {}, "keep_until_erased": True, "updated_at": "2020-01-01T00:00:00Z"}
    subprocess.run(["lethe", "import", "--endpoint", endpoint, "-"], input=json.dumps(line), text=True, check=True)
    assert sorted(memory.key for memory in lethe.all(owner, page_size=10)) == [*KEYS, "old"]


@pytest.mark.parametrize("order", ["key", "-key"])
def test_all_by_key_never_goes_backwards(lethe, owner, order):
    keys, seen = sorted(["10", "20", "30", "40", "50"], reverse=order == "-key"), []
    lethe.batch(owner, [Put([], key, 1, ttl=60) for key in keys])
    for memory in lethe.all(owner, order=order):
        seen.append(memory.key)
        if len(seen) == 4:
            lethe.put(owner, [], min(keys[2:4]) + "5", 1, ttl=60)
            lethe.erase_key(owner, [], "30")  # which outwaits the page
            lethe.put(owner, [], "30", 2, ttl=60)
    assert seen == keys


def test_all_does_not_go_on_with_another_owner(lethe, proxy, owner):
    def of_another(forward):
        status, headers, body = forward()
        return status, headers, body.replace(json.loads(body)["owner_id"].encode(), b"0" * 32)

    lethe.batch(owner, [Put([], key, 1, ttl=60) for key in "ab"])
    with Lethe(proxy.url) as client:
        next(walk := client.all(owner))
        proxy.faults = [of_another] * 9
        with pytest.raises(ConflictError):
            next(walk)
