"""Blocking HTTP. A general client took more CPU than all the rest of a call (journal/checkpointer.md)."""

import contextlib
import functools
import socket
import ssl
import weakref
from collections import deque
from typing import NamedTuple
from urllib.parse import quote, urlsplit

import httptools

from ._clock import elapsed
from ._session import NoReply, Reply, Request

CONNECTIONS = 64
_READ_BYTES = 64 << 10


class _Server(NamedTuple):
    host: str
    port: int
    secure: bool


@functools.lru_cache(maxsize=1024)
def _route(url: str) -> tuple[_Server, str]:
    """Also gives the first lines of a request."""
    parts = urlsplit(url)
    secure, host = parts.scheme == "https", (parts.hostname or "").encode("idna").decode()
    path = quote(parts.path, safe="/%:@!$&'()*+,;=")
    authority = (f"[{host}]" if ":" in host else host) + (f":{parts.port}" if parts.port else "")
    head = f"POST {path} HTTP/1.1\r\nHost: {authority}\r\nAccept-Encoding: identity\r\nUser-Agent: lethe-python\r\n"
    return _Server(host, parts.port or (443 if secure else 80), secure), head


def _left(deadline: float) -> float:
    """A socket's timeout bounds only one wait, so on a slow link a request would last as long as bytes move."""
    if (left := deadline - elapsed()) <= 0:
        raise TimeoutError("timed out")
    return left


class _Response:
    """Takes the parser's events."""

    def __init__(self) -> None:
        self.status, self.reusable = 0, False
        self._headers: dict[str, str] = {}
        self._body: list[bytes] = []
        self._reply: Reply | None = None

    def read(self, sock: socket.socket, deadline: float) -> Reply:
        self._parser = httptools.HttpResponseParser(self)
        while not self._reply:
            sock.settimeout(_left(deadline))
            if data := sock.recv(_READ_BYTES):
                self._parser.feed_data(data)
            elif self.status >= 200 and not {"Content-Length", "Transfer-Encoding"} & self._headers.keys():
                self.on_message_complete()
            else:
                raise ConnectionError("the connection was closed before the end of a reply")
        del self._parser  # which holds this in turn
        return self._reply

    def on_message_begin(self) -> None:
        self._headers, self._body, self.reusable = {}, [], False

    def on_header(self, name: bytes, value: bytes) -> None:
        """Trailers come here too, and must replace nothing."""
        self._headers.setdefault(name.decode("latin-1").title(), value.decode("latin-1").rstrip())

    def on_headers_complete(self) -> None:
        self.status = self._parser.get_status_code()
        self.reusable = self._parser.should_keep_alive() and not self._reply

    def on_body(self, body: bytes) -> None:
        self._body.append(body)

    def on_message_complete(self) -> None:
        if self.status >= 200 and not self._reply:
            self._reply = Reply(self.status, self._headers, b"".join(self._body))


def _write(sock: socket.socket, data: bytes, deadline: float) -> bool:
    """It is false if the server has hung up, which may have refused the request first."""
    rest = memoryview(data)
    with contextlib.suppress(BrokenPipeError, ConnectionResetError):
        while rest:
            sock.settimeout(_left(deadline))
            rest = rest[sock.send(rest) :]
    return not rest


def _is_quiet(sock: socket.socket) -> bool:
    """Anything on an idle connection is its end, or would pass for the next reply."""
    sock.setblocking(False)
    try:
        sock.recv(1)
    except OSError as error:
        return isinstance(error, BlockingIOError | ssl.SSLWantReadError)
    return False


def _close_all(idle: dict[_Server, deque[socket.socket]]) -> None:
    for sockets in list(idle.values()):
        with contextlib.suppress(IndexError):
            while True:
                sockets.pop().close()


class BlockingPool:
    """The connections of one process."""

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        self._tls = tls
        self._idle: dict[_Server, deque[socket.socket]] = {}
        weakref.finalize(self, _close_all, self._idle)

    def send(self, request: Request) -> Reply | NoReply:
        deadline = elapsed() + request.timeout
        try:
            server, head = _route(request.url)
            idle = self._idle.setdefault(server, deque())
            sock = self._reuse(idle) or self._connect(server, deadline)
        except (OSError, UnicodeError) as cause:
            return NoReply(cause, sent=False, hopeless=isinstance(cause, ssl.SSLCertVerificationError | UnicodeError))
        head += "".join([f"{name}: {value}\r\n" for name, value in request.headers.items()])
        data, reusable = f"{head}Content-Length: {len(request.body)}\r\n\r\n".encode() + request.body, False
        try:
            written, response = _write(sock, data, deadline), _Response()
            reply = response.read(sock, deadline)
            reusable = written and response.reusable
            return reply
        except (OSError, httptools.HttpParserError, httptools.HttpParserUpgrade) as cause:
            return NoReply(cause, sent=True)
        finally:
            if reusable and len(idle) < CONNECTIONS:
                idle.append(sock)
            else:
                sock.close()

    @staticmethod
    def _reuse(idle: deque[socket.socket]) -> socket.socket | None:
        with contextlib.suppress(IndexError):
            while not _is_quiet(sock := idle.pop()):
                sock.close()
            return sock
        return None

    def _connect(self, server: _Server, deadline: float) -> socket.socket:
        with contextlib.ExitStack() as on_failure:
            sock = on_failure.enter_context(socket.create_connection((server.host, server.port), _left(deadline)))
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if server.secure:
                self._tls = self._tls or ssl.create_default_context()
                sock.settimeout(_left(deadline))
                sock = self._tls.wrap_socket(sock, server_hostname=server.host.rstrip("."))
            on_failure.pop_all()
        return sock

    def close(self) -> None:
        _close_all(self._idle)
