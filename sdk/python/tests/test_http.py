"""The transports, against a server that answers as proxies may."""

import asyncio
import contextlib
import socket
import threading
from unittest import mock

import pytest
import uvloop

from lethe import UnavailableError
from lethe._async_http import AsyncPool
from lethe._http import BlockingPool
from lethe._messages import NoReply, ReplyReader, Request, route

OK = b"HTTP/1.1 200 OK\r\nlethe-valid-for-ms: 50\r\n"
WHOLE = OK + b"Content-Length: 2\r\n\r\nhi"


@pytest.fixture(params=["blocking", "asyncio", "uvloop"])
def send(request):
    async def opened():
        pool = AsyncPool(None)
        await pool.close_with_loop()
        return pool

    async def later(pool, request):
        await asyncio.sleep(0.001)  # a loop that runs sees a connection end
        return await pool.send(request)

    if request.param == "blocking":
        with contextlib.closing(BlockingPool(None)) as pool:
            yield pool.send
    else:
        with asyncio.Runner(loop_factory=uvloop.new_event_loop if request.param == "uvloop" else None) as runner:
            pool = runner.run(opened())
            yield lambda request: runner.run(later(pool, request))


def exchange(send, answer, *, hangs_up):
    """Sends two requests, and gives what came of them and how many connections they took."""
    connections, answered = [], threading.Semaphore(0)

    def serve(server):
        with contextlib.suppress(OSError):
            while True:
                with server.accept()[0] as connection:
                    connections.append(connection)
                    while connection.recv(4096):
                        connection.sendall(answer)
                        if hangs_up:
                            connection.shutdown(socket.SHUT_WR)
                        answered.release()

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, args=[server], daemon=True).start()
        outcomes = []
        for _ in range(2):
            outcomes.append(send(Request(f"http://127.0.0.1:{server.getsockname()[1]}/v1", {}, b"{}", 10)))
            answered.acquire()
    return outcomes, len(connections)


@pytest.mark.parametrize(
    ("answer", "hangs_up", "connections"),
    [
        (WHOLE, False, 1),
        (WHOLE, True, 2),
        (OK + b"Transfer-Encoding: chunked\r\n\r\n1\r\nh\r\n1\r\ni\r\n0\r\n\r\n", False, 1),
        (OK + b"Transfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\nLethe-Valid-For-Ms: 750\r\n\r\n", False, 1),
        (WHOLE.replace(b"50", b"50 "), False, 1),
        (b"HTTP/1.1 103 Early Hints\r\n\r\n" + WHOLE, False, 1),
        (OK + b"\r\nhi", True, 2),
        (OK + b"Connection: close\r\nContent-Length: 2\r\n\r\nhi", False, 2),
        (WHOLE + WHOLE.replace(b"hi", b"no"), False, 2),
    ],
)
def test_a_reply_is_read_in_any_framing(send, answer, hangs_up, connections):
    replies, used = exchange(send, answer, hangs_up=hangs_up)
    assert [(each.status, each.headers["Lethe-Valid-For-Ms"], each.body) for each in replies] == [
        (200, "50", b"hi")
    ] * 2
    assert used == connections


@pytest.mark.parametrize(
    "answer", [b"", OK, WHOLE[:-1], OK + b"Transfer-Encoding: chunked\r\n\r\n1\r\nh\r\n", b"SSH-2.0\r\n"]
)
def test_half_a_reply_is_none(send, answer):
    outcomes, _ = exchange(send, answer, hangs_up=True)
    assert [isinstance(each, NoReply) and each.sent for each in outcomes] == [True, True]


def test_only_the_endpoint_gets_a_request(connect, proxy, endpoint, owner, monkeypatch):
    for name in "HTTP_PROXY", "http_proxy", "ALL_PROXY":
        monkeypatch.setenv(name, proxy.url)
    for name in "NO_PROXY", "no_proxy":
        monkeypatch.delenv(name, raising=False)
    assert not connect(endpoint).get(owner, [], "k")
    assert proxy.seen == []
    proxy.faults.append(lambda _: (307, {"Location": endpoint + "/v1/memories/put", "Content-Length": 0}, b""))
    with pytest.raises(UnavailableError, match="HTTP 307"):
        connect(proxy.url).put(owner, [], "k", 1, ttl=60)
    assert not connect(endpoint).get(owner, [], "k")


@pytest.mark.parametrize(
    ("url", "server", "head"),
    [
        ("http://[::1]:7400/v1", ("::1", 7400, False), "POST /v1 HTTP/1.1\r\nHost: [::1]:7400\r\n"),
        ("https://a.test/my store/v1", ("a.test", 443, True), "POST /my%20store/v1 HTTP/1.1\r\nHost: a.test\r\n"),
        ("http://a.test/x;y=1,2/v1", ("a.test", 80, False), "POST /x;y=1,2/v1 HTTP/1.1\r\nHost: a.test\r\n"),
        ("http://bücher:81/v1", ("xn--bcher-kva", 81, False), "POST /v1 HTTP/1.1\r\nHost: xn--bcher-kva:81\r\n"),
    ],
)
def test_an_endpoint_may_have_any_host_and_a_path(url, server, head):
    assert route(url)[0] == server
    assert route(url)[1].startswith(head)


def test_a_failed_connection_takes_the_idle_ones_with_it():
    pool, url = BlockingPool(None), "http://127.0.0.1:1/"
    dead = mock.Mock(reusable=False, **{"has_input.return_value": False, "exchange.side_effect": ConnectionResetError})
    idle = pool._idle[route(url)[0]]
    idle.extend([dead] * 9)
    assert isinstance(pool.send(Request(url, {}, b"", 1)), NoReply)
    assert not idle


def test_a_silent_address_leaves_time_for_the_next(monkeypatch):
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: [(0, 0, 0, "", (f"127.0.0.{i}", 1)) for i in (1, 2)])
    monkeypatch.setattr(socket, "create_connection", connect := mock.Mock(side_effect=TimeoutError))
    BlockingPool(None).send(Request("http://gateway:1/", {}, b"", 10))
    first, second = (each.args for each in connect.call_args_list)
    assert (first[0][0], second[0][0]) == ("127.0.0.1", "127.0.0.2")
    assert first[1] <= 5


def test_a_loop_with_its_own_tasks_races_no_addresses():
    async def options():
        loop = asyncio.get_running_loop()
        loop.set_task_factory(lambda loop, work, **more: asyncio.Task(work, loop=loop, **more))
        with mock.patch.object(loop, "create_connection", side_effect=ConnectionRefusedError) as connect:
            await AsyncPool(None).send(Request("http://127.0.0.1:1/", {}, b"", 1))
        return connect.call_args.kwargs

    assert "happy_eyeballs_delay" not in asyncio.run(options())


def test_a_loop_that_races_no_addresses_gets_past_a_silent_one(monkeypatch):
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: [(0, 0, 0, "", (f"127.0.0.{i}", 1)) for i in (1, 2)])
    tried = []

    async def connect(_, host, *__, **___):
        tried.append(host)
        if len(tried) == 1:
            await asyncio.Future()
        raise ConnectionRefusedError

    async def send():
        loop = asyncio.get_running_loop()
        loop.set_task_factory(lambda loop, work, **more: asyncio.Task(work, loop=loop, **more))
        with mock.patch.object(loop, "create_connection", connect):
            await AsyncPool(None).send(Request("http://gateway:1/", {}, b"", 2))

    asyncio.run(send())
    assert tried == ["127.0.0.1", "127.0.0.2"]


def test_a_loop_that_races_no_addresses_looks_up_no_address():
    async def send():
        loop = asyncio.get_running_loop()
        loop.set_task_factory(lambda loop, work, **more: asyncio.Task(work, loop=loop, **more))
        with (
            mock.patch.object(loop, "create_connection", side_effect=ConnectionRefusedError) as connect,
            mock.patch.object(loop, "getaddrinfo", side_effect=OSError) as look_up,
        ):
            await AsyncPool(None).send(Request("http://127.0.0.1:1/", {}, b"", 2))
        return connect.call_count, look_up.call_count

    assert asyncio.run(send()) == (1, 0)


def test_a_known_head_is_read_as_a_new_one_is():
    """Each case follows a reply that begins like it, whole or cut anywhere."""
    start = OK + b"Content-Length: "

    def read(reader, parts):
        try:
            replies = [reply for part in parts if (reply := reader.feed(part))]
        except ConnectionError:
            return None
        return replies, bool(replies) and reader.reusable

    for rest in [
        b"2\r\n\r\nno",
        b"0\r\n\r\n",
        b"0",
        b"3\r\n\r\nno",
        b"1\r\n\r\nno",
        b"02\r\n\r\nno",
        b"2\r\nConnection: close\r\n\r\nno",
        b"2\r\nTransfer-Encoding: chunked\r\n\r\nno",
        b"2\r\nLethe-Route: 1 2\r\n\r\nno",
        b"%d\r\n\r\n%b" % (len(WHOLE), WHOLE),
    ]:
        data = start + rest
        for cut in range(len(data)):
            parts, known = [part for part in (data[:cut], data[cut:]) if part], ReplyReader()
            assert known.feed(WHOLE).body == b"hi"
            assert read(known, parts) == read(ReplyReader(), parts)


def test_a_body_is_not_taken_for_a_known_reply():
    reader = ReplyReader()
    reader.feed(WHOLE)
    assert reader.feed(OK + b"Content-Length: %d\r\n\r\n" % len(WHOLE)) is None
    assert reader.feed(WHOLE).body == WHOLE


def test_a_gateways_heads_are_seldom_parsed(other, owner, monkeypatch):
    parsed, parse = [], ReplyReader._parse
    monkeypatch.setattr(ReplyReader, "_parse", lambda reader, data: parsed.append(data) or parse(reader, data))
    for _ in range(30):
        other.get(owner, [], "k")
    heads = [data.partition(b"\r\n\r\n")[0] for data in parsed]
    seconds = {line for head in heads for line in head.split(b"\r\n") if line.startswith(b"Lethe-Date")}
    assert len(heads) == len(seconds) < 30


def test_each_request_on_a_connection_has_its_own_timeout(send):
    def serve(server):
        with contextlib.suppress(OSError):
            while True:
                with server.accept()[0] as connection:
                    while request := connection.recv(4096):
                        if not request.endswith(b"never"):
                            threading.Event().wait(0.6 * request.endswith(b"late"))
                            connection.sendall(WHOLE)

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, args=[server], daemon=True).start()
        url = f"http://127.0.0.1:{server.getsockname()[1]}/"
        send(Request(url, {}, b"now", 0.5))
        assert send(Request(url, {}, b"late", 100_000)).status == 200
        assert isinstance(send(Request(url, {}, b"never", 0.05)).cause, TimeoutError)
        send(Request(url, {}, b"now", 0.3))
        assert isinstance(send(Request(url, {}, b"never", 0.6)).cause, TimeoutError)
