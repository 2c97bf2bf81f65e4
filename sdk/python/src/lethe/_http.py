"""Blocking HTTP. A general client took more CPU than all the rest of a call (journal/checkpointer.md)."""

import contextlib
import select
import socket
import ssl
import weakref
from collections import defaultdict, deque

from ._clock import elapsed
from ._messages import NoReply, Reply, ReplyReader, Request, Server, route, serialize

CONNECTIONS = 64
READ_BYTES = 120 << 10  # from 128 KiB on, each buffer might be mapped anew


def not_connected(cause: Exception) -> NoReply:
    return NoReply(cause, sent=False, hopeless=isinstance(cause, ssl.SSLCertVerificationError | UnicodeError))


def _left(deadline: float) -> float:
    """A socket's timeout bounds only one wait, so on a slow link a request would last as long as bytes move."""
    if (left := deadline - elapsed()) <= 0:
        raise TimeoutError("timed out")
    return left


class _Connection:
    """Its socket never blocks, since to set a timeout for each wait would double the system calls."""

    def __init__(self, sock: socket.socket) -> None:
        sock.setblocking(False)
        self.reusable = False
        self._socket, self._reader = sock, ReplyReader()
        self._poll = select.poll() if hasattr(select, "poll") else None  # Windows has none

    def is_quiet(self) -> bool:
        """Anything on an idle connection is its end, or would pass for the next reply."""
        return not self._wait(0)

    def exchange(self, data: bytes, deadline: float) -> Reply:
        self.reusable = False
        written = self._write(data, deadline)
        while True:
            self._wait(_left(deadline))
            try:
                received = self._socket.recv(READ_BYTES)
            except (BlockingIOError, ssl.SSLWantReadError):
                continue
            if reply := self._reader.feed(received):
                self.reusable = written and self._reader.reusable
                return reply

    def close(self) -> None:
        self._socket.close()

    def _write(self, data: bytes, deadline: float) -> bool:
        """It is false if the server has hung up, which may have refused the request first."""
        rest = memoryview(data)
        while rest:
            try:
                rest = rest[self._socket.send(rest) :]
            except (BlockingIOError, ssl.SSLWantWriteError, ssl.SSLWantReadError) as want:
                self._wait(_left(deadline), to_write=not isinstance(want, ssl.SSLWantReadError))
            except (BrokenPipeError, ConnectionResetError):
                return False
        return True

    def _wait(self, seconds: float, *, to_write: bool = False) -> bool:
        if self._poll is None:
            mine = [self._socket]
            return any(select.select([] if to_write else mine, mine if to_write else [], mine, seconds))
        self._poll.register(self._socket, select.POLLOUT if to_write else select.POLLIN)
        return bool(self._poll.poll(1000 * seconds))


def _close_all(idle: dict[Server, deque[_Connection]]) -> None:
    for connections in list(idle.values()):
        with contextlib.suppress(IndexError):
            while True:
                connections.pop().close()


class BlockingPool:
    """The connections of one process."""

    def __init__(self, tls: ssl.SSLContext | None, common_headers: str = "") -> None:
        self._tls, self._common_headers = tls, common_headers
        self._idle: dict[Server, deque[_Connection]] = defaultdict(deque)
        weakref.finalize(self, _close_all, self._idle)

    def send(self, request: Request) -> Reply | NoReply:
        deadline = elapsed() + request.timeout
        try:
            server, head = route(request.url)
            idle = self._idle[server]
            connection = self._reuse(idle) or self._connect(server, deadline)
        except (OSError, UnicodeError) as cause:
            return not_connected(cause)
        try:
            return connection.exchange(serialize(head + self._common_headers, request), deadline)
        except OSError as cause:
            return NoReply(cause, sent=True)
        finally:
            if connection.reusable and len(idle) < CONNECTIONS:
                idle.append(connection)
            else:
                connection.close()

    @staticmethod
    def _reuse(idle: deque[_Connection]) -> _Connection | None:
        try:
            while not (connection := idle.pop()).is_quiet():
                connection.close()
        except IndexError:
            return None
        return connection

    def _connect(self, server: Server, deadline: float) -> _Connection:
        with contextlib.ExitStack() as on_failure:
            sock = on_failure.enter_context(socket.create_connection((server.host, server.port), _left(deadline)))
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if server.secure:
                self._tls = self._tls or ssl.create_default_context()
                sock.settimeout(_left(deadline))
                sock = self._tls.wrap_socket(sock, server_hostname=server.host.rstrip("."))
            on_failure.pop_all()
        return _Connection(sock)

    def close(self) -> None:
        _close_all(self._idle)
