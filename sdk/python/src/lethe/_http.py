"""Blocking HTTP."""

import http.client
import io
import socket
import ssl
from contextvars import ContextVar
from typing import Any

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection
from urllib3.exceptions import ConnectTimeoutError, HTTPError, SSLError

from ._clock import elapsed
from ._session import NoReply, Reply, Request

CONNECTIONS = 64
_SEND_BYTES = 16 << 10  # one record of TLS

# urllib3's timeout bounds each wait for the socket, so on a slow link a request would last as long as bytes move.
_deadline: ContextVar[float] = ContextVar("deadline")


def _hold_to_deadline(sock: socket.socket) -> None:
    if (left := _deadline.get() - elapsed()) <= 0:
        raise TimeoutError("timed out")
    sock.settimeout(left)


class _Reader(io.RawIOBase):
    def __init__(self, sock: socket.socket) -> None:
        self._sock, self._file = sock, sock.makefile("rb", buffering=0)  # which keeps the socket open

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int | None:
        _hold_to_deadline(self._sock)
        return self._file.readinto(buffer)

    def close(self) -> None:
        self._file.close()
        super().close()


class _Response(http.client.HTTPResponse):
    def __init__(self, sock: socket.socket, *args: Any, **options: Any) -> None:
        super().__init__(sock, *args, **options)
        self.fp.close()
        self.fp = io.BufferedReader(_Reader(sock))


class _Connection(HTTPConnection):
    response_class = _Response

    def send(self, data: Any) -> None:
        for start in range(0, len(data), _SEND_BYTES):
            if self.sock:
                _hold_to_deadline(self.sock)
            super().send(data[start : start + _SEND_BYTES])


class _SecureConnection(_Connection, HTTPSConnection):
    pass


class _Pool(urllib3.HTTPConnectionPool):
    ConnectionCls = _Connection


class _SecurePool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _SecureConnection


class BlockingPool:
    """The connections of one process."""

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        self._manager = urllib3.PoolManager(maxsize=CONNECTIONS, ssl_context=tls, retries=False)
        self._manager.pool_classes_by_scheme = {"http": _Pool, "https": _SecurePool}

    def send(self, request: Request) -> Reply | NoReply:
        _deadline.set(elapsed() + request.timeout)
        try:
            response = self._manager.urlopen(
                "POST", request.url, body=request.body, headers=request.headers, timeout=request.timeout, redirect=False
            )
            return Reply(response.status, response.headers, response.data)
        except ConnectTimeoutError as cause:  # also a refused connection, and an unknown host
            return NoReply(cause, sent=False)
        except HTTPError as cause:
            untrusted = isinstance(cause, SSLError) and isinstance(cause.args[0], ssl.SSLCertVerificationError)
            return NoReply(cause, sent=not untrusted, hopeless=untrusted)

    def close(self) -> None:
        self._manager.clear()
