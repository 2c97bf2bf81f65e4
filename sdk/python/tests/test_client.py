import asyncio
import contextlib
import json
import multiprocessing
import os
import re
import socket
from collections import OrderedDict
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from urllib.request import urlopen

import pytest

import lethe as package
from lethe import (
    AsyncLethe,
    ConflictError,
    EraseKey,
    ExpiryRequiredError,
    Get,
    InvalidRequestError,
    Lethe,
    LetheError,
    List,
    NotFoundError,
    Put,
    RevisionMismatchError,
    Search,
    StaleEpochError,
    TooLargeError,
    Touch,
)


def keys(memories):
    return [memory.key for memory in memories]


@pytest.mark.parametrize("value", [{"a": [1, 2**70, 0.1], "语": "🍵"}, None, False, ""])
def test_a_value_comes_back(lethe, owner, value):
    written = lethe.put(owner, ["a", "b/c"], "ключ", value, ttl=timedelta(hours=1))
    memory = lethe.get(owner, ("a", "b/c"), "ключ").memory
    assert (memory.owner, memory.namespace, memory.key, memory.value) == (owner, ("a", "b/c"), "ключ", value)
    assert memory.revision == written.revision
    assert memory.expires_at == written.expires_at == memory.updated_at + timedelta(hours=1)
    assert not lethe.get(owner, ["a"], "ключ")


def test_an_integer_too_long_for_python_comes_back_as_a_decimal(lethe, endpoint, owner):
    digits = "7" * 1_000_000
    body = f'{{"owner": "{owner}", "namespace": [], "key": "k", "ttl_seconds": 60, "value": [1, {digits}]}}'
    urlopen(endpoint + "/v1/memories/put", body.encode()).close()
    [memory] = lethe.list(owner)
    assert [(type(number), str(number)) for number in memory.value] == [(int, "1"), (Decimal, digits)]


@pytest.mark.parametrize("text", ['"\\ud800"', "1e999", "-0.0", '{"a": 1, "a": 2}', "[" * 190 + "]" * 190])
def test_any_json_that_another_client_saved_comes_back(lethe, endpoint, owner, text):
    body = f'{{"owner": "{owner}", "namespace": [], "key": "k", "ttl_seconds": 60, "value": {text}}}'
    urlopen(endpoint + "/v1/memories/put", body.encode()).close()
    found, [listed] = lethe.batch(owner, [Get([], "k"), List()])
    assert found.memory == listed == lethe.get(owner, [], "k").memory
    assert repr(listed.value) == repr(json.loads(text))


def test_an_ordered_dict_keeps_its_order(lethe, owner):
    recent = OrderedDict(a=1, b=2)
    recent.move_to_end("a")
    lethe.put(owner, [], "k", {"recent": recent}, ttl=60)
    assert [*lethe.get(owner, [], "k").memory.value["recent"]] == ["b", "a"]


def test_lifetimes(lethe, owner):
    deadline = datetime.now(UTC) + timedelta(days=1)
    assert lethe.put(owner, [], "k", 1, expires_at=deadline).expires_at == deadline
    assert lethe.touch(owner, [], "k", keep_until_erased=True).expires_at is None
    with pytest.raises(ExpiryRequiredError):
        lethe.put(owner, [], "k", 1)
    with pytest.raises(NotFoundError):
        lethe.touch(owner, [], "none", ttl=60)


def test_conditions(lethe, owner):
    first = lethe.put(owner, [], "k", 1, ttl=60, if_revision=0)
    with pytest.raises(RevisionMismatchError):
        lethe.put(owner, [], "k", 2, ttl=60, if_revision=0)
    lethe.erase_key(owner, [], "other")
    with pytest.raises(StaleEpochError):
        lethe.put(owner, [], "k", 2, ttl=60, if_epoch=first.epoch)


def test_an_idempotency_key(lethe, owner):
    first = lethe.put(owner, [], "k", 1, ttl=60, idempotency_key="once")
    assert lethe.put(owner, [], "k", 1, ttl=60, idempotency_key="once") == first
    with pytest.raises(ConflictError):
        lethe.put(owner, [], "k", 2, ttl=60, idempotency_key="once")


def test_lists(lethe, owner):
    lethe.batch(owner, [Put(["n", str(i % 2)], str(i), {"i": i}, ttl=60) for i in range(7)])
    page = lethe.list(owner, ["n"], limit=4)
    assert keys(page) + keys(lethe.list(owner, ["n"], cursor=page.cursor)) == list("6543210")
    assert keys(lethe.all(owner, filter={"i": {"$gte": 2}}, page_size=2)) == list("65432")
    assert lethe.namespaces(owner, prefix=["*"], suffix=["1"]).namespaces == [("n", "1")]
    owners, cursor = [], ""
    while cursor is not None:
        page = lethe.owners(cursor=cursor)
        owners, cursor = owners + page.owners, page.cursor
    assert owner in owners


def test_search(lethe, owner):
    lethe.put(owner, [], "tea", "drinks green tea", ttl=60, embedding=[1, 0])
    lethe.put(owner, [], "cat", "has a cat", ttl=60, embedding=(0, 1))
    lethe.put(owner, [], "hidden", "drinks tea", ttl=60, embedding=[1, 0], index=False)
    assert keys(lethe.search(owner, query="drinking")) == ["tea"]
    hits = lethe.search(owner, embedding=[0, 2], with_embeddings=True)
    assert [(hit.score, hit.embedding) for hit in hits] == [(1, [0, 1]), (0, [1, 0])]


def test_times_fields_and_age(lethe, owner):
    lethe.put(owner, [], "old", {"title": "tea", "due": "2030-01-31"}, ttl=60, embedding=[1, 0])
    lethe.put(owner, [], "new", {"body": "tea"}, ttl=60, embedding=[1, 0])
    new, old = lethe.list(owner)
    assert keys(lethe.list(owner, filter={"$created_at": {"$gte": new.created_at}})) == ["new"]
    assert keys(lethe.list(owner, filter={"due": {"$gte": {"$date": date(2030, 1, 31)}}})) == ["old"]
    assert keys(lethe.search(owner, query="tea", fields=["title"])) == ["old"]
    weight = 0.5 ** (new.updated_at - old.updated_at).total_seconds()
    hits = lethe.search(owner, embedding=[1, 0], half_life=timedelta(seconds=1))
    assert [hit.score for hit in hits] == pytest.approx([1, weight], rel=1e-9)
    for cause, wrong in {
        "no time zone": {"filter": {"$updated_at": {"$lt": datetime(2030, 1, 31)}}},
        "fields must be a list": {"fields": "title"},
        "fields is empty": {"fields": []},
        "half_life_seconds must be from 1": {"half_life": 0},
    }.items():
        with pytest.raises(InvalidRequestError, match=cause):
            lethe.search(owner, query="tea", **wrong)


def test_a_batch_reads_before_it_writes(lethe, owner):
    lethe.put(owner, [], "old", "tea", ttl=60)
    ops = [
        Put([], "new", 2, ttl=60),
        Touch([], "new", ttl=90),
        EraseKey([], "old"),
        Get([], "old"),
        List(),
        Search(query="tea"),
    ]
    put, touched, erased, found, page, hits = lethe.batch(owner, ops)
    assert (touched.revision, erased.epoch) == (put.revision + 1, 1)
    assert keys([found.memory]) == keys(page) == keys(hits) == ["old"]


def test_erases(lethe, owner):
    lethe.batch(owner, [Put([label], "k", 1, ttl=60) for label in "abc"])
    lethe.erase_key(owner, ["a"], "k")
    lethe.erase_namespace(owner, ["b"])
    with pytest.raises(InvalidRequestError):
        lethe.erase_namespace(owner, [])
    assert lethe.namespaces(owner).namespaces == [("c",)]
    erased = lethe.clear_owner(owner)
    assert (lethe.receipt(erased.receipt).epoch, keys(lethe.list(owner))) == (3, [])


@pytest.mark.parametrize(
    ("change", "error", "cause"),
    [
        ({"namespace": "prefs"}, InvalidRequestError, "namespace"),
        ({"value": float("nan")}, InvalidRequestError, "JSON"),
        ({"value": {1, 2}}, InvalidRequestError, "set"),
        ({"value": {"a": [float("inf")]}}, InvalidRequestError, "JSON"),
        ({"value": datetime(2100, 1, 1, tzinfo=UTC)}, InvalidRequestError, "datetime"),
        ({"value": Decimal(1)}, InvalidRequestError, "Decimal"),
        ({"key": b"k"}, InvalidRequestError, "bytes"),
        ({"if_revision": float("nan")}, InvalidRequestError, "JSON"),
        ({"key": "\ud800"}, InvalidRequestError, "surrogate"),
        ({"embedding": [[1.0]]}, InvalidRequestError, "flat"),
        ({"embedding": [float("nan")]}, InvalidRequestError, "finite"),
        ({"ttl": 0}, InvalidRequestError, "ttl"),
        ({"ttl": None, "expires_at": datetime(2100, 1, 1)}, InvalidRequestError, "time zone"),
        ({"idempotency_key": "a\nb"}, InvalidRequestError, "idempotency_key"),
        ({"value": "x" * (2 << 20)}, TooLargeError, "value"),
        ({"value": "x" * (20 << 20)}, TooLargeError, "bytes"),
    ],
)
def test_bad_input(lethe, owner, change, error, cause):
    with pytest.raises(error, match=cause):
        lethe.put(**{"owner": owner, "namespace": [], "key": "k", "value": 1, "ttl": 60} | change)


@pytest.mark.parametrize(
    "url", ["localhost:1", "", [], "http://me:secret@localhost:1", "http://a:1,http://b:1", "http://a,http://b"]
)
def test_a_bad_endpoint(url):
    with pytest.raises(ValueError, match="endpoint"):
        Lethe(url)


def test_each_code_has_its_error():
    source = (Path(__file__).parents[3] / "internal/base/memory/error.go").read_text()
    ours = {kind.code for kind in LetheError.__subclasses__() if kind.__name__ in package.__all__}
    assert ours == set(re.findall(r'Code = "(\w+)"', source))


def test_what_a_request_declares(connect, proxy, owner):
    proxy.faults = [lambda _: (409, {}, b'{"error": {"code": "newer", "message": "no"}}')]
    with pytest.raises(LetheError) as raised:
        connect(proxy.url, version=7, process="chat", api_key="key").put(
            owner, [], "k", 1, ttl=1, derived_from=[(["a"], "b")]
        )
    [(headers, body)] = proxy.seen
    assert [headers[name] for name in ("Lethe-Protocol-Version", "Lethe-Process", "Authorization")] == [
        "7",
        "chat",
        "Bearer key",
    ]
    assert json.loads(body)["derived_from"] == [{"namespace": ["a"], "key": "b"}]
    assert raised.value.code == "newer"


def test_forked_children_get_their_own_replies(other, owner):
    def read(key):
        for _ in range(100):
            assert other.get(owner, [], key).memory.key == key

    other.batch(owner, [Put([], key, 1, ttl=60) for key in "abcd"])
    children = [multiprocessing.get_context("fork").Process(target=read, args=[key]) for key in "abcd"]
    for child in children:
        child.start()
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0] * 4


def open_sockets():
    """Gives those of this process that are connected over TCP, by their own address."""
    addresses = set()
    for descriptor in os.listdir("/dev/fd"):
        with contextlib.suppress(OSError), socket.fromfd(int(descriptor), socket.AF_INET, socket.SOCK_STREAM) as copy:
            if isinstance(copy.getpeername(), tuple):
                addresses.add(copy.getsockname())
    return addresses


def test_children_that_inherit_an_event_loop_share_no_socket(endpoint, owner):
    lethe, before = AsyncLethe(endpoint), open_sockets()

    def read(key):
        assert not open_sockets() & parents
        for _ in range(100):
            assert runner.run(lethe.get(owner, [], key)).memory.key == key

    with asyncio.Runner() as runner:
        runner.run(lethe.batch(owner, [Put([], key, 1, ttl=60) for key in "abcd"]))
        parents = open_sockets() - before
        assert parents
        children = [multiprocessing.get_context("fork").Process(target=read, args=[key]) for key in "abcd"]
        for child in children:
            child.start()
        for child in children:
            child.join()
        assert [child.exitcode for child in children] == [0] * 4
        assert runner.run(lethe.get(owner, [], "a"))


def test_many_tasks_on_one_loop_after_another(endpoint, owner):
    lethe = AsyncLethe(endpoint)

    async def read():
        return await asyncio.gather(*(lethe.get(owner, [], "k") for _ in range(1000)))

    asyncio.run(lethe.put(owner, [], "k", 1, ttl=60))
    assert all(asyncio.run(read()))


def test_a_derived_memory_goes_with_its_source(lethe, owner):
    lethe.put(owner, ["turns"], "1", 1, ttl=60)
    lethe.put(owner, ["facts"], "a", 2, ttl=60, derived_from=[(["turns"], "1")])
    assert lethe.get(owner, ["facts"], "a").memory.ancestors == ((("turns",), "1"),)
    erased = lethe.erase_key(owner, ["turns"], "1")
    assert not lethe.get(owner, ["facts"], "a")
    assert lethe.receipt(erased.receipt).derived_erased == 1
    with pytest.raises(NotFoundError):
        lethe.put(owner, ["facts"], "a", 2, ttl=60, derived_from=[(["turns"], "1")])


def test_only_a_write_that_allows_it_is_unhurried_and_stays_so_when_repeated(connect, proxy, owner):
    lethe = connect(proxy.url)
    proxy.faults.append(lambda _: None)
    lethe.put(owner, [], "k", 1, ttl=60, unhurried=True)
    lethe.put(owner, [], "k", 2, ttl=60)
    lethe.touch(owner, [], "k", ttl=60, unhurried=True)
    lethe.batch(owner, [Put([], "k", 3, ttl=60)], unhurried=True)
    assert [headers["Lethe-Unhurried"] for headers, _ in proxy.seen] == ["1", "1", None, "1", "1"]
