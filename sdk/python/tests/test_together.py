"""Reads that begin together share a request, and nothing else."""

import asyncio
import json
import threading

import pytest

from lethe import AsyncLethe, InvalidRequestError, Put, UnavailableError


def at_once(client, *calls):
    async def main():
        return await asyncio.gather(*(call(client) for call in calls), return_exceptions=True)

    return asyncio.run(main())


def get(owner, key, **options):
    return lambda client: client.get(owner, [], key, **{"valid_for": 0.75} | options)


def sizes(proxy):
    return [len(json.loads(body).get("operations", "1")) for _, body in proxy.seen]


@pytest.fixture(autouse=True)
def _saved(other, owner):
    other.batch(owner, [Put([], key, key, ttl=60) for key in "ab"])


@pytest.mark.parametrize("gateway", ["endpoint", "endpoint_of_release_7"])
def test_each_gets_its_own_result_from_one_request(request, gateway, proxy, owner):
    proxy.target = (url := request.getfixturevalue(gateway)).removeprefix("http://")
    at_once(AsyncLethe(url), lambda client: client.batch(owner, [Put([], key, key, ttl=60) for key in "ab"]))
    calls = get(owner, "a"), lambda client: client.list(owner, valid_for=0.75), get(owner, "none"), get(owner, "a")
    first, page, none, again = at_once(AsyncLethe(proxy.url), *calls)
    assert (first.memory.value, [each.key for each in page], none.memory) == ("a", ["b", "a"], None)
    assert first.memory == again.memory
    assert first.memory is not again.memory
    assert sizes(proxy) == [4]


@pytest.mark.parametrize(
    "call",
    [
        lambda client, owner: client.get(owner + "2", [], "a", valid_for=0.75),
        lambda client, owner: client.get(owner, [], "a", valid_for=0.7),
        lambda client, owner: client.get(owner, [], "a", valid_for=0.75, refresh_ttl=True),
        lambda client, owner: client.list(owner, valid_for=0.75, filter={"a": 1}),
        lambda client, owner: client.list(owner, valid_for=0.75, limit=199),
        lambda client, owner: client.list(owner, valid_for=0.75, offset=1),
        lambda client, owner: client.search(owner, valid_for=0.75, query="a"),
        lambda client, owner: client.put(owner, [], "c", 1, ttl=60),
    ],
    ids=["owner", "validity", "renewal", "filter", "large", "offset", "search", "write"],
)
def test_what_goes_alone(proxy, owner, call):
    results = at_once(AsyncLethe(proxy.url), get(owner, "a"), get(owner, "b"), lambda client: call(client, owner))
    assert not [each for each in results if isinstance(each, Exception)]
    assert sorted(sizes(proxy)) == [1, 2]


def test_a_bad_read_fails_alone_and_in_its_own_words(endpoint, owner):
    [alone] = at_once(AsyncLethe(endpoint), get(owner, ""))
    good, bad = at_once(AsyncLethe(endpoint), get(owner, "a"), get(owner, ""))
    assert (good.memory.value, type(bad), str(bad)) == ("a", InvalidRequestError, str(alone))


def test_lists_that_outgrow_one_reply_are_as_long_as_alone(endpoint, other, owner):
    other.batch(owner, [Put(["large"], str(i), "x" * 100_000, ttl=60) for i in range(21)])
    pages = at_once(AsyncLethe(endpoint), *[lambda client: client.list(owner, valid_for=0.75)] * 4)
    assert [len(page) for page in pages] == [20] * 4


def reordered(forward):
    _, headers, body = forward()
    return 200, {"Lethe-Valid-For-Ms": headers["Lethe-Valid-For-Ms"]}, swap(body)


def swap(body):
    return json.dumps({"results": json.loads(body)["results"][::-1]}).encode()


def test_none_is_handed_the_result_of_another(proxy, owner):
    proxy.faults = [reordered]
    results = at_once(AsyncLethe(proxy.url), get(owner, "a"), get(owner, "b"))
    assert [type(each) for each in results] == [UnavailableError] * 2


@pytest.mark.parametrize(
    "fault",
    [lambda _: None, lambda _: (502, {}, b""), lambda _: (429, {}, b""), lambda _: (200, {}, b'{"results": [{}]}')],
)
def test_each_tries_again_by_itself(proxy, owner, fault):
    proxy.faults = [fault]
    results = at_once(AsyncLethe(proxy.url), get(owner, "a"), get(owner, "b"))
    assert ([each.memory.value for each in results], sizes(proxy)) == (["a", "b"], [2, 1, 1])


def test_a_shared_reply_lapses(proxy, other, owner):
    proxy.faults = [lambda forward: (forward(), other.erase_key(owner, [], "b"))[0]]
    kept, erased = at_once(AsyncLethe(proxy.url), get(owner, "a"), get(owner, "b"))
    assert (kept.memory.value, erased.memory) == ("a", None)


def test_each_times_out(proxy, owner):
    done = threading.Event()
    proxy.faults = [lambda _: done.wait() and None]
    results = at_once(AsyncLethe(proxy.url, timeout=0.2), get(owner, "a"), get(owner, "b"))
    done.set()
    assert [type(each) for each in results] == [UnavailableError] * 2


@pytest.mark.parametrize("sent", [False, True])
@pytest.mark.parametrize("cancelled", ["a", "b", "ab"])
def test_a_cancelled_read_takes_no_other_with_it(proxy, owner, sent, cancelled):
    arrived, go_on = threading.Event(), threading.Event()
    proxy.faults = [lambda forward: (arrived.set(), go_on.wait(), forward())[-1]]

    async def main():
        client = AsyncLethe(proxy.url)
        tasks = {key: asyncio.create_task(get(owner, key)(client)) for key in "ab"}
        await (asyncio.to_thread(arrived.wait) if sent else asyncio.sleep(0))
        for key in cancelled:
            tasks[key].cancel()
        go_on.set()
        await asyncio.wait(tasks.values())
        assert [task.cancelled() or task.result().memory.value for task in tasks.values()] == [
            key in cancelled or key for key in tasks
        ]
        assert (await get(owner, "b")(client)).memory.value == "b"

    asyncio.run(main())


@pytest.mark.parametrize("valid_for", [None, 0.75])
def test_each_reads_the_namespace_that_it_was_called_with(endpoint, other, owner, valid_for):
    labels = [""]

    async def read(client, label):
        labels[0] = label
        return (await client.get(owner, labels, "k", valid_for=valid_for)).memory.value

    other.batch(owner, [Put([label], "k", label, ttl=60) for label in "xy"])
    calls = (lambda client: read(client, "x")), (lambda client: read(client, "y"))
    assert at_once(AsyncLethe(endpoint), *calls) == ["x", "y"]
