"""What stands around Lethe in a test: an HTTP server, a relay and a wrong clock."""

import contextlib
import ctypes
import os
import select
import socket
import struct
import subprocess
import threading
from collections.abc import Callable, Sequence
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import NamedTuple

from harness import ENV, Process, processes


class Request(NamedTuple):
    method: str
    path: str
    headers: Message
    body: bytes


def serve(answer: Callable[[Request], tuple[int, bytes] | None]) -> str:
    """Returns the server's URL. An answer of None drops the connection."""

    class Handler(BaseHTTPRequestHandler):
        def any_method(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if reply := answer(Request(self.command, self.path, self.headers, body)):
                self.send_response(reply[0])
                self.send_header("Content-Length", str(len(reply[1])))
                self.end_headers()
                self.wfile.write(reply[1])

        do_GET = do_PUT = do_POST = any_method

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


class Relay:
    """The network between a client and a port."""

    def __init__(self, port: int) -> None:
        self._port, self._listener = port, socket.create_server(("127.0.0.1", 0), backlog=256)
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        self.connections = 0
        self.before_sending: Callable[[], object] = lambda: None
        self._forgotten, self._last_words = 0, b""
        threading.Thread(target=self._accept, daemon=True).start()

    def forget_connections(self, last_words: bytes = b"") -> None:
        """Each one that is open stays silent until it is used. It then ends with these words, or else a reset."""
        self._forgotten, self._last_words = self.connections, last_words

    def _accept(self) -> None:
        while True:
            near, _ = self._listener.accept()
            self.connections += 1
            threading.Thread(target=self._carry, args=(near, self.connections), daemon=True).start()

    def _carry(self, near: socket.socket, number: int) -> None:
        with contextlib.suppress(OSError), near, socket.create_connection(("127.0.0.1", self._port)) as far:
            while True:
                source = select.select([near, far], [], [])[0][0]
                if number <= self._forgotten:
                    break
                if not (data := source.recv(1 << 16)):
                    return
                if source is near:
                    self.before_sending()
                (far if source is near else near).sendall(data)
            # A socket that is closed with bytes unread sends a reset.
            near.recv(1 << 16 if self._last_words else 1)
            near.sendall(self._last_words)


def _vdso(pid: int) -> list[int]:
    line = next(line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if "[vdso]" in line)
    return [int(address, 16) for address in line.split()[0].split("-")]


def spawn_ahead(seconds: int) -> Callable[[str, Sequence[str]], Process]:
    """Starts processes whose wall clock is ahead, on x86-64. Go ignores libc, so each one's own vDSO adds the time."""
    trace_me, detach, libc = 0, 17, ctypes.CDLL(None)
    address = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
    assert address
    offset = address - _vdso(os.getpid())[0]
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jne done; add qword [rsi], seconds; done: ret
    code = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", seconds) + b"\xc3"

    def spawn(label: str, command: Sequence[str]) -> Process:
        env = {**ENV, "MALLOC_ARENA_MAX": "1"}  # or else a node starts itself again, with a new vDSO
        with open(f"{label}.log", "ab") as log:
            process = subprocess.Popen(command, stderr=log, env=env, preexec_fn=lambda: libc.ptrace(trace_me, 0, 0, 0))
        processes.append(process)
        os.waitpid(process.pid, 0)
        start, end = _vdso(process.pid)
        spare, entry = end - 32, start + offset
        with open(f"/proc/{process.pid}/mem", "r+b", 0) as memory:
            os.pwrite(memory.fileno(), code, spare)
            os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", spare - (entry + 5)), entry)  # jmp spare
        assert libc.ptrace(detach, process.pid, None, None) == 0
        return process

    return spawn
