import asyncio
import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from email.utils import formatdate

import pytest
from conftest import free_ports

from lethe import (
    AsyncLethe,
    BelowFloorError,
    EraseKey,
    Get,
    Lethe,
    LetheError,
    NotRepeatableError,
    OutcomeUnknownError,
    OverloadedError,
    OwnerClosedError,
    Put,
    RevisionMismatchError,
    UnavailableError,
    _decoding,
)


def lose(forward):
    forward()


def refuse(status, code, headers=None):
    return lambda _: (status, headers or {}, json.dumps({"error": {"code": code, "message": "no"}}).encode())


@pytest.mark.parametrize("valid_for", [None, 0.75])
def test_paused_reader(lethe, other, owner, monkeypatch, valid_for):
    """The reader stands still with the record decoded for exactly as long as the erase takes."""
    lethe.put(owner, ["secret"], "k", 1, ttl=60)
    lethe.put(owner, ["kept"], "k", 1, ttl=60)

    def pause(*fields):
        monkeypatch.undo()
        page = _decoding.Page(*fields)
        assert len(page) == 2
        other.erase_namespace(owner, ["secret"])
        return page

    monkeypatch.setattr(_decoding, "Page", pause)
    assert [memory.namespace for memory in lethe.list(owner, valid_for=valid_for)] == [("kept",)]


def test_paused_loop(lethe, other, owner):
    lethe.batch(owner, [Put([label], key, 1, ttl=60) for label, key in [("kept", "1"), ("secret", "2"), ("kept", "3")]])
    seen = []
    for memory in lethe.all(owner):
        seen.append(memory.key)
        if len(seen) == 1:
            other.erase_namespace(owner, ["secret"])
    assert seen == ["3", "1"]


def test_an_erase_waits_out_the_validity(lethe, owner):
    lethe.put(owner, [], "k", 1, ttl=60)
    found = lethe.get(owner, [], "k", valid_for=2)
    lethe.clear_owner(owner)
    assert found.validity.lapsed


def test_replies_that_lapse_put_off_the_timeout_only_once(connect, proxy, owner):
    proxy.faults = [lambda forward: (forward(), time.sleep(0.8))[0]] * 8
    with pytest.raises(UnavailableError):
        connect(proxy.url, timeout=1).get(owner, [], "k")
    assert len(proxy.seen) <= 3


@pytest.mark.parametrize("head", [b"X-Slow: ", b"Content-Length: 1000\r\n\r\n"], ids=["headers", "body"])
def test_a_call_gives_up_on_a_reply_that_trickles(connect, owner, head):
    def trickle():
        with server.accept()[0] as link, contextlib.suppress(ConnectionError):
            link.recv(1 << 16)
            link.sendall(b"HTTP/1.1 200 OK\r\n" + head)
            for _ in range(500):
                link.sendall(b"x")
                time.sleep(0.02)
            return "it waited to the end"
        return "it hung up"

    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as pool:
        outcome = pool.submit(trickle)
        with pytest.raises(UnavailableError):
            connect(f"http://127.0.0.1:{server.getsockname()[1]}", timeout=1).get(owner, [], "k")
        assert outcome.result() == "it hung up"


def test_a_reply_without_validity_is_not_trusted(connect, proxy, owner):
    proxy.faults = [lambda forward: (200, {}, forward()[2])]
    with pytest.raises(UnavailableError, match="Lethe-Valid-For-Ms"):
        connect(proxy.url).get(owner, [], "k")


@pytest.mark.parametrize(
    "call",
    [
        lambda lethe, owner: lethe.get(owner + "2", ["a"], "k"),
        lambda lethe, owner: lethe.get(owner, ["a"], "other"),
        lambda lethe, owner: lethe.get(owner, [], "k"),
        lambda lethe, owner: lethe.list(owner + "2"),
        lambda lethe, owner: lethe.search(owner, ["b"], query="tea"),
        lambda lethe, owner: lethe.batch(owner + "2", [Get(["a"], "k")]),
    ],
)
def test_another_reads_reply_is_not_handed_on(connect, proxy, owner, call):
    now = "2030-01-01T00:00:00Z"
    name = {"owner": owner, "namespace": ["a"], "key": "k"}
    memory = name | {"value": "tea", "revision": 1, "created_at": now, "updated_at": now, "expires_at": None}
    reply = {"memory": memory, "memories": [memory], "epoch": 0, "owner_id": "0" * 32}
    proxy.faults = [lambda _: (200, {"Lethe-Valid-For-Ms": "750"}, json.dumps(reply | {"results": [reply]}).encode())]
    with pytest.raises(UnavailableError, match="another request's reply"):
        call(connect(proxy.url), owner)


def test_a_retry_does_not_undo_an_erase(connect, proxy, other, owner):
    def erase_and_lose(forward):
        forward()
        other.clear_owner(owner)

    proxy.faults = [erase_and_lose]
    assert connect(proxy.url).put(owner, [], "k", 1, ttl=60).revision == 1
    assert not other.get(owner, [], "k")


def test_a_batch_that_lapses_writes_once(connect, proxy, other, owner):
    def late(forward):
        reply = forward()
        other.clear_owner(owner)
        return reply

    other.put(owner, [], "old", 1, ttl=60)
    proxy.faults = [late]
    found, _ = connect(proxy.url).batch(owner, [Get([], "old"), Put([], "new", 1, ttl=60)])
    assert not found
    assert not other.list(owner)


def test_a_batch_whose_reply_is_lost_never_says_that_it_took_nothing(connect, proxy, other, owner):
    other.batch(owner, [Put([], "job", 1, ttl=60), Put([], "other", 2, ttl=60)])
    proxy.faults = [lose]
    with pytest.raises(OutcomeUnknownError) as raised:
        connect(proxy.url).batch(owner, [Get([], "job"), Get([], "other"), EraseKey([], "job")])
    job, unchanged, erased = raised.value.results
    assert isinstance(job, NotRepeatableError)
    assert (unchanged.memory.value, erased.epoch) == (2, 1)


@pytest.mark.parametrize("first", [lose, refuse(503, "outcome_unknown"), lambda _: (502, {}, b"Bad Gateway")])
def test_a_write_in_doubt_stays_in_doubt(connect, proxy, owner, first):
    proxy.faults = [first, refuse(403, "below_floor")]
    with pytest.raises(OutcomeUnknownError):
        connect(proxy.url).put(owner, [], "k", 1, ttl=60)


def test_a_closed_owners_refusal_holds_for_an_attempt_whose_reply_was_lost(connect, proxy, other, owner):
    other.erase_owner(owner)
    proxy.faults = [lose]
    with pytest.raises(OwnerClosedError):
        connect(proxy.url).put(owner, [], "k", 1, ttl=60)
    assert len(proxy.seen) == 2


def test_a_renewal_with_no_time_to_read_again_is_unavailable(connect, proxy, owner):
    proxy.faults = [refuse(409, "not_repeatable")] * 100
    with pytest.raises(UnavailableError):
        connect(proxy.url, timeout=0.2).list(owner, [], refresh_ttl=True)


def test_a_write_that_was_never_taken_says_so(connect, proxy, owner):
    proxy.faults = [refuse(429, "overloaded", {"Lethe-Direct": "true"})] * 100
    with pytest.raises(OverloadedError):
        connect(proxy.url, timeout=0.2).put(owner, [], "k", 1, ttl=60)
    assert 1 < len(proxy.seen) < 10
    with pytest.raises(UnavailableError):
        connect(f"http://127.0.0.1:{free_ports(1)}", timeout=0.1).put(owner, [], "k", 1, ttl=60)


def test_a_write_that_timed_out_while_connecting_was_not_sent(connect, owner):
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as full,
        socket.create_connection(full.getsockname()),
        pytest.raises(UnavailableError),
    ):
        connect(f"http://127.0.0.1:{full.getsockname()[1]}", timeout=0.2).put(owner, [], "k", 1, ttl=60)


def test_a_silent_gateway_is_left(connect, proxy, endpoint, owner):
    done = threading.Event()
    proxy.faults = [lambda _: done.wait() and None]
    try:
        lethe = connect([proxy.url, endpoint], timeout=2)
        lethe.put(owner, [], "k", 1, ttl=60)
        assert lethe.get(owner, [], "k")
        assert len(proxy.seen) == 1
    finally:
        done.set()


@pytest.mark.parametrize("code", [502, "BadGateway"])
def test_a_proxys_json_does_not_say_that_a_write_failed(connect, proxy, owner, code):
    proxy.faults = [lambda forward: forward() and refuse(502, code)(forward)] * 100
    with pytest.raises(OutcomeUnknownError):
        connect(proxy.url, timeout=0.5).put(owner, [], "k", 1, ttl=60)


FOREIGN = [lambda _: (404, {}, b""), lambda _: (200, {}, b"{}"), refuse(404, 404), refuse(404, "NoSuchRoute")]


@pytest.mark.parametrize("fault", [*FOREIGN, refuse(403, "below_floor")])
def test_a_gateway_that_cannot_serve_is_left(connect, proxy, endpoint, owner, fault):
    proxy.faults = [fault] * 100
    lethe = connect([proxy.url, endpoint])
    lethe.put(owner, [], "k", 1, ttl=60)
    assert lethe.get(owner, [], "k")
    assert len(proxy.seen) == 1
    with pytest.raises(LetheError):
        connect([proxy.url, proxy.url]).get(owner, [], "k")
    assert len(proxy.seen) == 3, "each is asked once"


def test_a_read_returns_on_a_loop_that_other_work_blocks(endpoint, owner):
    async def main():
        read = asyncio.create_task(AsyncLethe(endpoint).get(owner, [], "k"))
        while not read.done():
            time.sleep(0.26)  # noqa: ASYNC251, since three such turns outlast any validity
            await asyncio.sleep(0)
        return read.result()

    assert not asyncio.run(main())


@pytest.mark.parametrize("skew", [-3600, 3600])
def test_a_wrong_clock_does_not_stop_writes(lethe, owner, monkeypatch, skew):
    now = time.time
    monkeypatch.setattr(time, "time", lambda: now() + skew)
    assert lethe.put(owner, [], "k", 1, ttl=60).revision == 1


@pytest.mark.parametrize("skew", [-60, 120])
def test_a_proxys_clock_is_not_taken_for_the_clusters(proxy, owner, skew):
    def redate(forward):
        status, headers, body = forward()
        return status, headers | {"Date": formatdate(time.time() + skew, usegmt=True)}, body

    proxy.faults += [redate] * 9
    with Lethe(proxy.url) as lethe:
        with pytest.raises(RevisionMismatchError):
            lethe.put(owner, [], "k", 1, ttl=60, if_revision=7)
        assert lethe.put(owner, [], "k", 1, ttl=60).revision == 1
    assert datetime.fromisoformat(proxy.seen[-1][0]["Lethe-Not-After"]).timestamp() < time.time() + 60


def test_each_write_applies_once_while_a_gateway_and_a_node_die(own_cluster):
    victims = {30: own_cluster.pids("gateway")[0], 60: own_cluster.pids("node")[0]}

    def work(owner):
        for i in range(1, 101):
            if owner == "0" and i in victims:
                os.kill(victims[i], signal.SIGKILL)
            assert lethe.put(owner, [], "k", i, ttl=600).revision == i
            assert lethe.get(owner, [], "k").memory.value == i

    with Lethe(own_cluster.endpoints, timeout=60) as lethe, ThreadPoolExecutor(8) as pool:
        list(pool.map(work, "01234567"))


def test_a_spare_copy_of_a_read_renews_nothing(connect, proxy, lethe, owner):
    written, held_up = lethe.put(owner, [], "k", 1, ttl=60), []
    proxy.faults = [held_up.append]
    shown = connect(proxy.url).get(owner, [], "k", refresh_ttl=True).memory.expires_at
    assert held_up[0]()[0] == 200
    assert written.expires_at < shown == lethe.get(owner, [], "k").memory.expires_at


def test_a_read_renews_what_has_come_into_its_page_since_a_lost_reply(connect, proxy, other, owner):
    written = other.put(owner, [], "old", 1, ttl=60)
    other.put(owner, [], "new", 1, ttl=60)
    proxy.faults = [lambda forward: (forward(), other.erase_key(owner, [], "new"), None)[-1]]
    (memory,) = connect(proxy.url).list(owner, limit=1, refresh_ttl=True)
    assert memory.key == "old"
    assert memory.expires_at > written.expires_at


def test_a_clock_that_is_put_right_lets_no_write_apply_late(proxy, owner, monkeypatch):
    now = time.time
    with Lethe(proxy.url) as lethe:
        monkeypatch.setattr(time, "time", lambda: now() - 300)
        lethe.put(owner, [], "k", 1, ttl=60)
        monkeypatch.undo()
        lethe.put(owner, [], "k", 2, ttl=60)
    assert datetime.fromisoformat(proxy.seen[-1][0]["Lethe-Not-After"]).timestamp() < time.time() + 16


def test_a_client_that_only_writes_learns_that_its_clock_is_ahead(proxy, owner, monkeypatch):
    now = time.time
    monkeypatch.setattr(time, "time", lambda: now() + 300)
    with Lethe(proxy.url) as lethe:
        lethe.put(owner, [], "k", 1, ttl=60)
        lethe.put(owner, [], "k", 2, ttl=60)
    assert datetime.fromisoformat(proxy.seen[-1][0]["Lethe-Not-After"]).timestamp() < now() + 16


def test_a_wrong_path_says_nothing_of_a_write_in_doubt(proxy, owner):
    proxy.faults = [lose]
    with Lethe([proxy.url, proxy.url + "/v1"]) as lethe:
        assert lethe.put(owner, [], "k", 1, ttl=60).revision == 1
    proxy.faults = [lose, lambda forward: forward(), refuse(409, "below_floor")]
    with Lethe([proxy.url, proxy.url + "/v1"]) as lethe, pytest.raises(OutcomeUnknownError):
        lethe.put(owner, [], "k", 2, ttl=60)


def test_a_proxys_408_is_tried_again(proxy, owner):
    proxy.faults = [lambda _: (408, {}, b"")]
    with Lethe(proxy.url) as lethe:
        assert lethe.put(owner, [], "k", 1, ttl=60).revision == 1


def test_a_keys_rate_sends_no_call_to_another_gateway(proxy, owner):
    proxy.faults = [lambda _: (429, {}, b'{"error": {"code": "overloaded", "message": "no", "scope": "rate"}}')]
    with Lethe([proxy.url, proxy.url + "/other"]) as lethe:
        lethe.put(owner, [], "k", 1, ttl=60)
    assert len(proxy.seen) == 2


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has that clock")
def test_a_build_without_the_name_of_the_boot_clock_can_import():
    program = "import time; vars(time).pop('CLOCK_BOOTTIME', None); import lethe._clock as c; c.elapsed()"
    subprocess.run([sys.executable, "-c", program], check=True)


def test_a_write_that_a_proxy_repeats_is_not_said_to_have_failed(proxy, owner):
    proxy.faults = [lambda forward: (forward(), refuse(409, "below_floor")(forward))[1]]
    with Lethe(proxy.url) as lethe, contextlib.suppress(OutcomeUnknownError):
        lethe.put(owner, [], "k", 1, ttl=60)


@pytest.mark.parametrize("refusal", [(429, "overloaded"), (503, "unavailable"), (401, "unauthenticated")])
def test_a_refusal_through_a_proxy_leaves_only_a_write_in_doubt(connect, proxy, owner, refusal):
    proxy.faults = [refuse(*refusal)] * 100
    with pytest.raises(OutcomeUnknownError) as write:
        connect(proxy.url, timeout=0.2).put(owner, [], "k", 1, ttl=60)
    with pytest.raises(LetheError) as read:
        connect(proxy.url, timeout=0.2).get(owner, [], "k")
    assert {write.value.__cause__.code, read.value.code} <= {refusal[1], "unavailable"}


def test_a_refusal_without_a_proxy_keeps_its_code(connect, endpoint_at_floor_7, owner):
    with pytest.raises(BelowFloorError):
        connect(endpoint_at_floor_7, version=1).put(owner, [], "k", 1, ttl=60)


def test_a_last_attempt_gets_only_the_time_that_is_left(connect, proxy, owner):
    proxy.faults = [lambda _: time.sleep(1.2)]
    with contextlib.suppress(UnavailableError):
        connect(proxy.url, timeout=2).list(owner)
    assert all(int(headers["Lethe-Timeout-Ms"]) <= 800 for headers, _ in proxy.seen[1:2])
