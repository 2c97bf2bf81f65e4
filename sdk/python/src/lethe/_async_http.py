"""HTTP on asyncio."""

import asyncio
import math
import os
import socket
import ssl
import sys
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import suppress
from contextvars import Context
from functools import partial
from ipaddress import ip_address
from typing import Any, TypeVar, cast
from weakref import WeakSet

from ._http import CONNECTIONS, READ_BYTES, not_connected
from ._messages import NoReply, Reply, ReplyReader, Request, Server, Target
from ._together import Together

T = TypeVar("T")

_RACE_ADDRESSES: dict[str, Any] = {"happy_eyeballs_delay": 0.25}  # of a host that has several
_IDLE_FOR = 15  # seconds, after which a firewall may have dropped a connection in silence


class _Connection(asyncio.BufferedProtocol):
    """It keeps one timer for many requests, since to set and cancel one for each cost as much as to read the reply."""

    def __init__(self, buffer: memoryview) -> None:
        self.idle_since = 0.0
        self._reader, self._buffer = ReplyReader(), buffer
        self._outcome: asyncio.Future[Reply | NoReply] | None = None
        self._loop, self._deadline = asyncio.get_running_loop(), 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._timer_ends = math.inf

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        _connections.add(self)

    def begin(self, data: bytes, deadline: float) -> asyncio.Future[Reply | NoReply]:
        outcome = self._outcome = self._loop.create_future()
        self._deadline = deadline
        if deadline < self._timer_ends:
            self._start_timer()
        self.transport.write(data)
        return outcome

    def _start_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer_ends = self._deadline
        self._timer = self._loop.call_at(self._deadline, self._check_deadline, context=Context())

    def _check_deadline(self) -> None:
        is_late, self._timer_ends = self._deadline <= self._timer_ends, math.inf
        if self._outcome and is_late:
            self.fail()
        elif self._outcome:
            self._start_timer()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        if self._outcome is None:  # it would pass for the next reply
            return self.transport.abort()
        try:
            reply = self._reader.feed(self._buffer[:nbytes].tobytes())
        except OSError as cause:
            return self.fail(cause)
        if reply:
            self._end(reply)
            if not self._reader.reusable or self.transport.get_write_buffer_size():
                self.transport.abort()

    def eof_received(self) -> None:
        self.buffer_updated(0)

    def connection_lost(self, exc: Exception | None) -> None:
        _connections.discard(self)
        if self._timer:
            self._timer.cancel()
        self._end(NoReply(exc or ConnectionError("the connection was closed"), sent=True))

    def fail(self, cause: Exception | None = None) -> None:
        self._end(NoReply(cause or TimeoutError(), sent=True))
        self.transport.abort()

    def _end(self, outcome: Reply | NoReply) -> None:
        waiting, self._outcome = self._outcome, None
        if waiting and not waiting.done():
            waiting.set_result(outcome)


_connections: WeakSet[_Connection] = WeakSet()


def _disown_sockets() -> None:
    """An inherited loop goes on reading its sockets, and would take the parent's replies.

    The loop still counts on their descriptors, so each is pointed at a connection that has ended.
    """
    ended, peer = socket.socketpair()
    with ended, peer:
        for connection in _connections:
            if (inherited := connection.transport.get_extra_info("socket")) and inherited.fileno() >= 0:
                os.dup2(ended.fileno(), inherited.fileno(), inheritable=False)


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_disown_sockets)


def _is_address(host: str) -> bool:
    try:
        ip_address(host)
    except ValueError:
        return False
    return True


async def _dial_in_turn(connect: Callable[[str], Awaitable[T]], server: Server, patience: float) -> T:
    """Shares the time among a name's addresses, since a silent one would use it all up."""
    if _is_address(server.host):  # a look-up would wait for the loop's threads, which the app may keep busy
        return await connect(server.host)
    found = await asyncio.get_running_loop().getaddrinfo(server.host, server.port, type=socket.SOCK_STREAM)
    *others, last = [str(each[4][0]) for each in found]
    for address in others:
        with suppress(OSError):
            async with asyncio.timeout(patience / len(found)):
                return await connect(address)
    return await connect(last)


class AsyncPool:
    """The connections of one event loop in one process."""

    def __init__(self, tls: ssl.SSLContext | None, common_headers: str = "") -> None:
        # A call waits here before its clocks start, or a long queue would use up each reply's validity.
        self.turn = asyncio.Semaphore(CONNECTIONS)
        self.arrivals: deque[float] = deque(maxlen=CONNECTIONS)  # of the newest calls
        self.together = Together(self.send)
        self._tls, self._common_headers, self._loop = tls, common_headers, asyncio.get_running_loop()
        self._idle: dict[Server, list[_Connection]] = defaultdict(list)
        self._targets: dict[str, tuple[Target, list[_Connection]]] = {}
        self._buffer = memoryview(bytearray(READ_BYTES))  # each connection empties it at once
        self._pid = os.getpid()
        self._closer = _closer(self._idle)

    async def send(self, request: Request) -> Reply | NoReply:
        now = self._loop.time()
        try:
            target, idle = self._targets.get(request.url) or self._add_target(request.url)
            connection = _reuse(idle, now) or await self._connect(target.server, request.timeout)
        except (OSError, UnicodeError) as cause:
            return not_connected(cause)
        outcome = connection.begin(target.serialize(request), now + request.timeout)
        try:
            return await outcome
        except asyncio.CancelledError:
            connection.fail()
            raise
        finally:
            if not connection.transport.is_closing():
                connection.idle_since = now
                idle.append(connection)

    def _add_target(self, url: str) -> tuple[Target, list[_Connection]]:
        target = Target(url, self._common_headers)
        return self._targets.setdefault(url, (target, self._idle[target.server]))

    async def _connect(self, server: Server, patience: float) -> _Connection:
        if server.secure:
            self._tls = self._tls or ssl.create_default_context()
        connect: Callable[..., Awaitable[tuple[asyncio.Transport, _Connection]]] = partial(
            self._loop.create_connection,
            lambda: _Connection(self._buffer),
            port=server.port,
            ssl=self._tls if server.secure else None,
            server_hostname=server.host.rstrip(".") if server.secure else None,
        )
        async with asyncio.timeout(patience):
            # The race is beyond uvloop, and some releases of Python fail in it with eager tasks.
            can_race = isinstance(self._loop, asyncio.BaseEventLoop) and self._loop.get_task_factory() is None
            if can_race and not _is_address(server.host):  # a cancelled race leaves its socket to the collector
                transport, connection = await connect(server.host, **_RACE_ADDRESSES)
            else:
                transport, connection = await _dial_in_turn(connect, server, patience)
        if transport.is_closing() or os.getpid() != self._pid:  # after a fork it is the parent's too
            transport.abort()
            raise ConnectionError("the connection was closed at once")
        return connection

    async def close_with_loop(self) -> None:
        await anext(self._closer)

    async def close(self) -> None:
        for _ in range(CONNECTIONS):  # after the calls that have begun, which may be other tasks'
            await self.turn.acquire()
        await self._closer.aclose()


def _reuse(idle: list[_Connection], now: float) -> _Connection | None:
    while idle:
        connection = idle.pop()
        if now - connection.idle_since < _IDLE_FOR and not connection.transport.is_closing():
            return connection
        connection.transport.abort()
    return None


async def _closer(idle: dict[Server, list[_Connection]]) -> AsyncGenerator[None, None]:
    """An event loop finishes its open generators when it ends. It has no other hook for that."""
    try:
        yield
    finally:
        for connections in idle.values():
            while connections:
                connections.pop().transport.abort()
        await asyncio.sleep(0)  # in which the sockets close
