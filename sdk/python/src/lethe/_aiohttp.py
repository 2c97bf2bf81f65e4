"""HTTP on asyncio."""

import asyncio
import io
import os
import socket
import ssl
import sys
from collections import deque
from collections.abc import AsyncGenerator
from dataclasses import dataclass
from typing import Any
from weakref import WeakSet

import aiohttp

from ._http import CONNECTIONS
from ._session import NoReply, Reply, Request

_sockets: WeakSet[socket.socket] = WeakSet()


def _open_socket(address: tuple[Any, ...]) -> socket.socket:
    opened = socket.socket(*address[:3])
    _sockets.add(opened)
    return opened


def _disown_sockets() -> None:
    """An inherited loop goes on reading its sockets, and would take the parent's replies.

    The loop still counts on their descriptors, so each is pointed at a connection that has ended.
    """
    ended, peer = socket.socketpair()
    with ended, peer:
        for inherited in _sockets:
            if inherited.fileno() >= 0:
                os.dup2(ended.fileno(), inherited.fileno(), inheritable=False)


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_disown_sockets)


@dataclass
class _Attempt:
    connecting: bool = False  # so nothing has been sent


def _noting_connections() -> aiohttp.TraceConfig:
    """A timeout alone does not say whether a write may have left."""

    async def note(_: object, context: Any, event: object) -> None:
        context.trace_request_ctx.connecting = isinstance(event, aiohttp.TraceConnectionCreateStartParams)

    trace = aiohttp.TraceConfig()
    trace.on_connection_create_start.append(note)
    trace.on_connection_create_end.append(note)
    return trace


class AsyncPool:
    """The connections of one event loop in one process."""

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        # A call waits here before its clocks start, or a long queue would use up each reply's validity.
        self.turn = asyncio.Semaphore(CONNECTIONS)
        self.arrivals: deque[float] = deque(maxlen=CONNECTIONS)  # of the newest calls
        connector = aiohttp.TCPConnector(limit=0, ssl=tls or True, socket_factory=_open_socket)
        self._session = aiohttp.ClientSession(
            connector=connector, cookie_jar=aiohttp.DummyCookieJar(), trace_configs=[_noting_connections()]
        )
        self._closer = _closer(self._session)

    async def send(self, request: Request) -> Reply | NoReply:
        timeout, attempt = aiohttp.ClientTimeout(total=request.timeout), _Attempt()
        body = request.body if len(request.body) < 1 << 20 else io.BytesIO(request.body)  # which is sent in parts
        try:
            async with self._session.post(
                request.url,
                data=body,
                headers=request.headers,
                timeout=timeout,
                allow_redirects=False,
                trace_request_ctx=attempt,
            ) as response:
                return Reply(response.status, response.headers, await response.read())
        except aiohttp.ClientConnectorError as cause:
            return NoReply(cause, sent=False, hopeless=isinstance(cause, aiohttp.ClientConnectorCertificateError))
        except (aiohttp.ClientError, TimeoutError) as cause:
            return NoReply(cause, sent=not attempt.connecting)

    async def close_with_loop(self) -> None:
        await anext(self._closer)

    async def close(self) -> None:
        for _ in range(CONNECTIONS):  # after the calls that have begun, which may be other tasks'
            await self.turn.acquire()
        await self._closer.aclose()


async def _closer(session: aiohttp.ClientSession) -> AsyncGenerator[None, None]:
    """An event loop finishes its open generators when it ends. It has no other hook for that."""
    try:
        yield
    finally:
        await session.close()
