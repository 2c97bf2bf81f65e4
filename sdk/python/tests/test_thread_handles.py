"""Thread and AsyncThread."""

import asyncio
import json
import os
import random
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import Awaited, dev, migrate, rename
from test_faults import lose, refuse

from lethe import (
    AsyncLethe,
    ConflictError,
    ExpiryRequiredError,
    InvalidRequestError,
    Lethe,
    NeedsFloorError,
    OwnerClosedError,
    StaleEpochError,
    TooLargeError,
)

TRIP = ("threads", "trip")
LARGE = {"text": '"\\é😀' * 300_000}


def open_with(client, owner, id="trip", **lifetime):
    thread = client.thread(owner, id, **(lifetime or {"ttl": 600}))
    return Awaited(thread, client.runner) if isinstance(client, Awaited) else thread


@pytest.fixture
def thread(lethe, owner):
    return open_with(lethe, owner)


def after(action):
    """Gives a proxy's fault that only lets something happen first."""
    return lambda forward: (action(), forward())[1]


def passes(forward):
    return forward()


def test_it_acts_as_a_list_through_any_handle(lethe, other, owner):
    handles, model, draw = [open_with(lethe, owner), open_with(other, owner)], [], random.Random(1)
    for step in range(60):
        if draw.random() < 0.2:
            assert draw.choice(handles).pop() == (model.pop() if model else None)
        else:
            messages = draw.sample([step, None, "é", {"text": step}, {"pieces": 1}, [1.5]], draw.randrange(3))
            draw.choice(handles).append(*messages)
            model += messages
        limit = draw.choice([None, 0, 1, 3, 5000])
        assert draw.choice(handles).messages(limit) == model[::-1][:limit][::-1]


def test_the_layout_is_as_documented(thread, other, owner):
    thread.append("a", "b")
    thread.pop()
    thread.append("x" * 999_999)
    records = other.list(owner, order="key", with_embeddings=True).memories
    assert {each.key: each.value for each in records} == {
        "-head": {"next": 3},
        "000000000000": {"message": "a"},
        "000000000002": {"pieces": 5},
        "000000000002.000": {"text": '"' + "x" * 249_999},
        **{f"000000000002.00{n}": {"text": "x" * 250_000} for n in (1, 2, 3)},
        "000000000002.004": {"text": '"'},
    }
    assert {(each.namespace, each.expires_with, each.expires_at) for each in records} == {
        (TRIP, TRIP, records[0].expires_at)
    }


@pytest.mark.parametrize("erase", ["owner", "clear", "all threads"])
@pytest.mark.parametrize("said", [(), ("hello",)])
def test_an_erase_ends_a_handle_for_good(thread, other, owner, erase, said):
    thread.append(*said)
    {
        "owner": lambda: other.erase_owner(owner),
        "clear": open_with(other, owner).clear,
        "all threads": lambda: other.erase_namespace(owner, ["threads"]),
    }[erase]()
    for since in [], ["anew"]:
        open_with(other, owner).append(*since)
        for write in thread.clear, thread.pop, lambda: thread.append("x"), lambda: thread.put(["facts"], "k", 1, ttl=9):
            assert thread.messages() == since
            with pytest.raises(StaleEpochError):
                write()
    assert not other.list(owner, ["facts"])


def test_a_reopened_owner_takes_writes_only_from_later_handles(thread, other, owner):
    other.erase_owner(owner, close_for=60)
    later = open_with(other, owner)
    for handle in thread, later:
        with pytest.raises(OwnerClosedError):
            handle.append("x")
    other.reopen_owner(owner)
    later.append("anew")
    with pytest.raises(StaleEpochError):
        thread.append("x")


def test_its_own_clear_and_other_erases_fail_no_handle(thread, other, owner):
    thread.append("forgotten")
    assert other.receipt(thread.clear().receipt).state == "erased"
    assert not other.list(owner)
    thread.append("a", "b", "c")
    thread.put(["facts"], "home", "Lisbon", ttl=60, derived_from=[(TRIP, "000000000001")])
    for id in "trip/2", "tri":
        open_with(other, owner, id).clear()
    other.erase_key(owner, TRIP, "000000000001")
    other.erase_key(owner, TRIP, "-head")
    other.erase_namespace(owner, ["facts"])
    thread.put(["facts"], "home", "Porto", ttl=60)
    thread.put(TRIP, "1st summary", "no message", ttl=60)
    thread.append("d")
    assert thread.messages() == ["a", "c", "d"]
    assert thread.pop() == "d"


@pytest.mark.parametrize("stale", [False, True])
def test_a_clear_erases_while_puts_are_refused(proxy, other, owner, stale):
    with Lethe(proxy.url) as client:
        thread = open_with(client, owner)
        if stale:
            open_with(other, owner).clear()
        open_with(other, owner).append("secret")
        proxy.faults = [refuse(403, "forbidden")]
        thread.clear()
        assert not other.list(owner)
        if stale:
            with pytest.raises(StaleEpochError):
                thread.append("x")
        else:
            thread.append("x")


def test_a_clear_does_not_hide_an_erase_of_the_owner(proxy, other, owner):
    with Lethe(proxy.url) as client:
        thread = open_with(client, owner)
        proxy.faults = [passes, after(lambda: other.erase_owner(owner))]
        thread.clear()
        with pytest.raises(StaleEpochError):
            thread.append("x")


def test_it_lives_from_its_last_write_and_ends_as_a_whole(thread, other, owner):
    thread.append("old", LARGE)
    open_with(other, owner, ttl=0.05).append("last")
    while left := thread.messages():
        assert len(left) == 3
    assert not other.list(owner)
    thread.append("anew")
    assert thread.messages() == ["anew"]
    open_with(other, owner, keep_until_erased=True).append("kept")
    assert {each.expires_at for each in other.list(owner)} == {None}


def test_large_messages_come_and_go_whole(thread, other, owner):
    for n in range(3):
        thread.append(LARGE, n)
    assert thread.messages(4) == [LARGE, 1, LARGE, 2]
    assert [thread.pop(), thread.pop()] == [2, LARGE]
    other.erase_key(owner, TRIP, "000000000002")
    assert {each.key[:12] for each in other.all(owner)} == {"-head", *(f"{n:012}" for n in (0, 1, 3))}
    other.erase_key(owner, TRIP, "000000000000.001")
    assert thread.messages() == [0, 1]


def test_bad_input_is_refused_and_saves_nothing(lethe, thread, owner):
    for error, cause, call in [
        (TooLargeError, "limit is 8388608", lambda: thread.append("a", "x" * (8 << 20))),
        (TooLargeError, "limit is 8388608", lambda: thread.append(*["x" * 900_000] * 10)),
        (TooLargeError, "append fewer", lambda: thread.append(*range(1000))),
        (InvalidRequestError, "JSON", lambda: thread.append("a", {1, 2})),
        (InvalidRequestError, "limit", lambda: thread.messages(-1)),
        (InvalidRequestError, "id", lambda: open_with(lethe, owner, "")),
        (InvalidRequestError, "only one", lambda: open_with(lethe, owner, ttl=1, keep_until_erased=True)),
        (ExpiryRequiredError, "lifetime", lambda: lethe.thread(owner, "trip")),
    ]:
        with pytest.raises(error, match=cause):
            call()
    assert not lethe.list(owner)


def test_it_needs_floor_5(endpoint_at_floor_4, owner):
    with Lethe(endpoint_at_floor_4, version=2) as client, pytest.raises(NeedsFloorError):
        open_with(client, owner)


def test_a_turn_takes_two_requests_and_only_its_own_messages(proxy, other, owner):
    replies = []
    with Lethe(proxy.url) as client:
        thread = open_with(client, owner)
        open_with(other, owner).append(*range(999))
        proxy.seen, proxy.faults = [], [lambda forward: replies.append(forward()) or replies[0]]
        assert thread.messages(2) == [997, 998]
        thread.append("x")
    assert len({body for _, body in proxy.seen if b"operations" in body}) == 2  # a read that lapses is sent again
    assert len(json.loads(replies[0][2])["results"][1]["memories"]) == 2


@pytest.mark.parametrize("erased", ["a message", "the thread", "another thread"])
def test_a_read_of_many_pages_shows_nothing_that_was_erased_meanwhile(proxy, other, owner, erased):
    writer = open_with(other, owner)
    writer.append(*range(600))
    writer.append(*range(600, 1200))
    erase, left = {
        "a message": (writer.pop, 1199),
        "the thread": (writer.clear, 0),
        "another thread": (open_with(other, owner, "other").clear, 1200),
    }[erased]

    def at_the_second_page(forward):
        if b"cursor" in proxy.seen[-1][1]:
            erase()
        else:
            proxy.faults.append(at_the_second_page)
        return forward()

    with Lethe(proxy.url) as client:
        proxy.faults = [at_the_second_page]
        assert open_with(client, owner).messages() == [*range(left)]
    assert not proxy.faults


def test_a_lost_reply_repeats_nothing(connect, proxy, other, owner):
    thread, rival = open_with(connect(proxy.url), owner), open_with(other, owner)
    proxy.faults = [lose, after(lambda: rival.append("c"))]
    thread.append("a", "b")
    proxy.faults = [passes, lose]
    assert thread.pop() == "c"
    assert thread.messages() == ["a", "b"]


def test_a_pop_that_is_overtaken_takes_the_new_last(proxy, other, owner):
    with Lethe(proxy.url) as client:
        (thread := open_with(client, owner)).append("a")
        proxy.faults = [passes, after(lambda: open_with(other, owner).append("b"))]
        assert (thread.pop(), thread.messages()) == ("b", ["a"])


def test_a_writer_that_always_loses_gives_up(proxy, owner):
    with Lethe(proxy.url) as client:
        thread = open_with(client, owner)
        client._timeout = 0.5

        def refuse_writes(forward):
            proxy.faults.append(refuse_writes)
            return refuse(409, "revision_mismatch")(forward) if b"guard" in proxy.seen[-1][1] else forward()

        proxy.faults = [refuse_writes]
        with pytest.raises(ConflictError, match="changed nothing"):
            thread.append("x")


def test_calls_on_one_handle_keep_their_order(endpoint, owner):
    async def main():
        async with AsyncLethe(endpoint) as client:
            thread = await client.thread(owner, "trip", ttl=60)
            await asyncio.gather(thread.append("gone"), thread.clear(), *map(thread.append, range(70)), thread.pop())
            return await thread.messages()

    assert asyncio.run(main()) == [*range(69)]


def test_rivals_lose_and_repeat_nothing_while_a_node_and_a_gateway_die(own_cluster, owner):
    writers, turns, halfway = 6, 12, threading.Event()

    def write(name):
        thread, popped = open_with(client, owner), []
        for turn in range(turns):
            thread.append([name, turn, 0], [name, turn, 1])
            if turn % 6 == 3:
                halfway.set()
                popped.append(thread.pop())
        return popped

    with Lethe(own_cluster.endpoints, timeout=60) as client, ThreadPoolExecutor(writers) as pool:
        results = pool.map(write, range(writers))
        assert halfway.wait(60)
        for role in "node", "gateway":
            os.kill(own_cluster.pids(role)[0], signal.SIGKILL)
        popped, left = [each for result in results for each in result], open_with(client, owner).messages()
    assert sorted(left + popped) == [
        [name, turn, n] for name in range(writers) for turn in range(turns) for n in (0, 1)
    ]
    for name in range(writers):
        assert (own := [each for each in left if each[0] == name]) == sorted(own)
    assert all(left[at - 1] == [name, turn, 0] for at, (name, turn, n) in enumerate(left) if n)


def test_an_imported_thread_goes_on(endpoint, other, owner):
    open_with(other, owner).append("a", LARGE, "b")
    lines = subprocess.check_output(["lethe", "export", f"--owner={owner}", f"--endpoint={endpoint}"])
    lines = lines.replace(owner.encode(), (copy := owner + "-copy").encode())
    subprocess.run(["lethe", "import", "-", f"--endpoint={endpoint}"], input=lines, check=True)
    (thread := open_with(other, copy)).append("c")
    assert thread.messages() == ["a", LARGE, "b", "c"]


def test_a_thread_and_its_guard_follow_a_renamed_owner(tmp_path):
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, Lethe(cluster.endpoints, version=4) as client:
        (old := open_with(client, "old:ana")).append("a")
        rename(cluster.endpoints[0], "owners", "old:{id}", "new:{id}")
        (new := open_with(client, "new:ana")).append("b")
        old.append("c")
        assert old.messages() == new.messages() == ["a", "b", "c"]
        new.clear()
        migrate(cluster.endpoints[0], "rollback", "owners")
        with pytest.raises(StaleEpochError):
            old.append("d")
