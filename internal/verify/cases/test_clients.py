import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from lethe import Lethe

from harness import BIN, ENV, ROOT, Cluster, until
from mocks import Relay


def put(lethe: Lethe) -> None:
    lethe.put("ana", [], "k", 1, ttl=600)


def test_dead_idle_connections_fail_no_call_to_a_gateway_that_serves() -> None:
    relay, callers = Relay(Cluster().port), 50
    lethe, all_connected = Lethe(relay.url, timeout=20), threading.Event()
    relay.before_sending = all_connected.wait
    with ThreadPoolExecutor(callers) as pool:
        gets = [pool.submit(lethe.get, "ana", [], "k") for _ in range(callers)]
        until(lambda: relay.connections >= callers)
        all_connected.set()
    assert not any(get.exception() for get in gets)
    relay.forget_connections()  # the gateway's machine has rebooted
    put(lethe)


def test_a_call_is_sent_again_if_a_proxy_ends_its_idle_connection_with_408() -> None:
    relay = Relay(Cluster().port)
    lethe = Lethe(relay.url, timeout=60)
    put(lethe)
    relay.forget_connections(b"HTTP/1.1 408 Request Timeout\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
    put(lethe)


def test_the_blocking_client_passes_over_the_silent_addresses_of_a_name(monkeypatch: pytest.MonkeyPatch) -> None:
    c, silent, held = Cluster(), ["127.0.0.2", "127.0.0.3"], []
    for address in silent:  # a listener whose queue is full answers no SYN, like a machine that is off
        held += [socket.create_server((address, c.port), backlog=0), socket.create_connection((address, c.port))]
    look_up = socket.getaddrinfo

    def dns(_host: str, *rest: Any, **more: Any) -> list[Any]:
        return [found for address in [*silent, "127.0.0.1"] for found in look_up(address, *rest, **more)]

    monkeypatch.setattr(socket, "getaddrinfo", dns)
    put(Lethe(f"http://localhost:{c.port}", timeout=45))


EAGER_PUT = """
import asyncio, sys
from lethe import AsyncLethe

async def main():
    asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
    await AsyncLethe(sys.argv[1], timeout=60).put("ana", [], "k", 1, ttl=600)

asyncio.run(main())
"""


def test_the_asyncio_client_works_with_eager_tasks_on_an_early_python_3_12() -> None:
    command = [str(BIN / "python/bin/python"), "-c", EAGER_PUT, Cluster().url]
    subprocess.run(command, env={**ENV, "PYTHONPATH": str(ROOT / "sdk/python/src")}, check=True)
