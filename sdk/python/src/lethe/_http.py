"""Blocking HTTP. A general client took more CPU than all the rest of a call (journal/checkpointer.md)."""

import contextlib
import queue
import select
import socket
import ssl
import threading
import weakref
from collections import defaultdict, deque
from collections.abc import Callable

from ._clock import elapsed
from ._messages import NoReply, Reply, ReplyReader, Request, Server, Target

CONNECTIONS = 64
READ_BYTES = 120 << 10  # from 128 KiB on, each buffer might be mapped anew


def not_connected(cause: Exception) -> NoReply:
    return NoReply(cause, sent=False, hopeless=isinstance(cause, ssl.SSLCertVerificationError | UnicodeError))


def _left(deadline: float) -> float:
    """A socket's timeout bounds only one wait, so on a slow link a request would last as long as bytes move."""
    if (left := deadline - elapsed()) <= 0:
        raise TimeoutError("timed out")
    return left


def _waiter(sock: socket.socket, *, to_write: bool = False) -> Callable[[float], object]:
    """Gives a function that waits for the socket for so many milliseconds, and is true if that is ready."""
    if not hasattr(select, "poll"):  # on Windows
        reads, writes = ([], [sock]) if to_write else ([sock], [])
        return lambda ms: any(select.select(reads, writes, [sock], ms / 1000))
    poll = select.poll()
    poll.register(sock, select.POLLOUT if to_write else select.POLLIN)
    return poll.poll


class _Connection:
    """Its socket never blocks, since to set a timeout for each wait would double the system calls."""

    def __init__(self, sock: socket.socket) -> None:
        sock.setblocking(False)
        self.reusable, self.has_input, self.close = False, _waiter(sock), sock.close
        self._socket, self._reader = sock, ReplyReader()

    def exchange(self, data: bytes | memoryview, deadline: float) -> Reply:
        self.reusable = False
        while data:
            try:
                count = self._socket.send(data)
                data = b"" if count == len(data) else memoryview(data)[count:]
            except (BlockingIOError, ssl.SSLWantWriteError, ssl.SSLWantReadError) as want:
                _waiter(self._socket, to_write=not isinstance(want, ssl.SSLWantReadError))(1000 * _left(deadline))
            except (BrokenPipeError, ConnectionResetError):
                break  # the server may have refused the request before it hung up
        while True:
            self.has_input(1000 * _left(deadline))
            try:
                reply = self._reader.feed(self._socket.recv(READ_BYTES))
            except (BlockingIOError, ssl.SSLWantReadError):
                continue
            if reply:
                self.reusable = self._reader.reusable and not data
                return reply


def _close_all(idle: dict[Server, deque[_Connection]]) -> None:
    for connections in list(idle.values()):
        with contextlib.suppress(IndexError):
            while True:
                connections.pop().close()


def _dial(server: Server, deadline: float) -> socket.socket:
    """Shares the time among a name's addresses, since a silent one would use it all up."""
    *others, last = [str(each[4][0]) for each in socket.getaddrinfo(server.host, server.port, type=socket.SOCK_STREAM)]
    for address in others:
        with contextlib.suppress(OSError):
            return socket.create_connection((address, server.port), _left(deadline) / (len(others) + 1))
    return socket.create_connection((last, server.port), _left(deadline))


class BlockingPool:
    """The connections of one process."""

    def __init__(self, tls: ssl.SSLContext | None, common_headers: str = "") -> None:
        self._tls, self._common_headers = tls, common_headers
        self._idle: dict[Server, deque[_Connection]] = defaultdict(deque)
        self._targets: dict[str, tuple[Target, deque[_Connection]]] = {}
        weakref.finalize(self, _close_all, self._idle)
        self.arrivals: deque[float] = deque(maxlen=CONNECTIONS)  # of the latest calls
        self._turns: queue.SimpleQueue[bool] = queue.SimpleQueue()
        self._last_in_line = threading.Lock()  # held until that thread leaves it
        for _ in range(CONNECTIONS):
            self.end_turn()

    def take_turn(self, patience: float) -> bool:
        """Keeps a flood of threads from opening a connection each, which costs a gateway more than their calls.

        A call that gets no turn goes ahead without one, since the others may all be waiting for one shard.
        """
        try:
            return self._turns.get_nowait()
        except queue.Empty:
            return self._wait_for_turn(patience)

    def _wait_for_turn(self, patience: float) -> bool:
        """Those that get none leave one by one. Hundreds that woke together would fight for the interpreter's lock."""
        deadline, in_line = elapsed() + patience, threading.Lock()
        with in_line:
            ahead, self._last_in_line = self._last_in_line, in_line
            if ahead.acquire(timeout=10 * patience):  # it may be this very thread, under a signal's handler
                ahead.release()
            try:
                return self._turns.get(timeout=max(deadline - elapsed(), 0))
            except queue.Empty:
                return False

    def end_turn(self) -> None:
        self._turns.put(True)

    def send(self, request: Request) -> Reply | NoReply:
        deadline = elapsed() + request.timeout
        try:
            target, idle = self._targets.get(request.url) or self._add_target(request.url)
            connection = self._reuse(idle) or self._connect(target.server, deadline)
        except (OSError, UnicodeError) as cause:
            return not_connected(cause)
        try:
            return connection.exchange(target.serialize(request), deadline)
        except OSError as cause:
            _close_all({target.server: idle})  # if its machine has restarted, each would cost a try
            return NoReply(cause, sent=True)
        finally:
            if connection.reusable and len(idle) < CONNECTIONS:
                idle.append(connection)
            else:
                connection.close()

    def _add_target(self, url: str) -> tuple[Target, deque[_Connection]]:
        target = Target(url, self._common_headers)
        return self._targets.setdefault(url, (target, self._idle[target.server]))

    @staticmethod
    def _reuse(idle: deque[_Connection]) -> _Connection | None:
        """Anything on an idle connection is its end, or would pass for the next reply."""
        try:
            while (connection := idle.pop()).has_input(0):
                connection.close()
        except IndexError:
            return None
        return connection

    def _connect(self, server: Server, deadline: float) -> _Connection:
        with contextlib.ExitStack() as on_failure:
            sock = on_failure.enter_context(_dial(server, deadline))
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if server.secure:
                self._tls = self._tls or ssl.create_default_context()
                sock.settimeout(_left(deadline))
                sock = self._tls.wrap_socket(sock, server_hostname=server.host.rstrip("."))
            on_failure.pop_all()
        return _Connection(sock)

    def close(self) -> None:
        _close_all(self._idle)
