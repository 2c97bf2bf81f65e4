"""The tests start their own `lethe dev`, also of `lethe-6` and `lethe-7`, from the PATH, and talk to nothing else."""

import asyncio
import contextlib
import http.client
import inspect
import json
import os
import random
import signal
import socket
import subprocess
import threading
import uuid
import zipfile
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from lethe import AsyncLethe, Lethe

for name in list(os.environ):
    if name.startswith(("LANGSMITH_", "LANGCHAIN_", "LANGGRAPH_", "LETHE_")):  # tracing, keys and addresses
        del os.environ[name]


def free_ports(count):
    """Gives the first of some consecutive ports, below those that outgoing connections take."""
    # Each of pytest's workers has its own range, or two could find the same port free.
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    lowest = 20_000 + worker % 20 * 500
    while True:
        first = random.randrange(lowest, lowest + 500 - count)
        with contextlib.suppress(OSError):
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first


@dataclass
class Cluster:
    endpoints: list
    directory: Path

    def pids(self, role):
        return [p["pid"] for p in json.loads((self.directory / "processes.json").read_text()) if p["role"] == role]


@contextlib.contextmanager
def dev(directory, *flags, binary="lethe", inside=False):
    gateways = 3 if inside else 2
    port = free_ports(gateways)
    command = [
        binary,
        "dev",
        f"--dir={directory}",
        f"--listen=127.0.0.1:{port}",
        "--gateways-in-nodes" if inside else "--gateways=2",
        *(flags or ["--shards=3"]),
    ]
    command += ["--langgraph-owner=memories/{owner}", "--langgraph-owner={owner}", "--default-ttl=1h"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert "ready\n" in process.stdout
            yield Cluster([f"http://127.0.0.1:{port + i}" for i in range(gateways)], directory)
        finally:
            process.send_signal(signal.SIGTERM)
            process.communicate()


def allow_templates(endpoint, *templates):
    subprocess.check_output(["lethe", "templates", "allow", *templates, f"--endpoint={endpoint}"])


def for_all_tests(cluster):
    for templates in ["{owner}"], ["memories/{owner}"], ["memories/{owner}", "{owner}"]:  # of their stores
        allow_templates(cluster.endpoints[0], *templates)
    for template in "{owner}/*", "{owner}", "function":  # and of their savers
        allow_templates(cluster.endpoints[0], "--saver", template)
    return cluster.endpoints[0]


@pytest.fixture(scope="session")
def endpoint(tmp_path_factory):
    with dev(tmp_path_factory.mktemp("lethe")) as cluster:
        yield for_all_tests(cluster)


def dev_of_release_7(directory):
    return dev(directory, "--nodes=1", "--shards=1", binary="lethe-7")


@pytest.fixture(scope="session")
def endpoint_of_release_7(tmp_path_factory):
    with dev_of_release_7(tmp_path_factory.mktemp("lethe")) as cluster:
        yield for_all_tests(cluster)


@pytest.fixture(scope="session")
def endpoint_at_floor_7(tmp_path_factory):
    """Of this release, on a directory that release 7 has left. Its floors are store 7 and app 2."""
    directory = tmp_path_factory.mktemp("lethe")
    with zipfile.ZipFile(Path(__file__).parents[3] / "internal/io/server/testdata/store-7.zip") as archive:
        archive.extractall(directory / "node-1")
    with dev(directory, "--nodes=1", "--shards=1") as cluster:
        yield for_all_tests(cluster)


def migrate(endpoint, *args):
    subprocess.run(["lethe", "migrate", *args, "--wait", f"--endpoint={endpoint}"], check=True)


def rename(endpoint, name, old, new):
    patterns = f"--from={json.dumps({'owner': old})}", f"--to={json.dumps({'owner': new})}"
    migrate(endpoint, "start", name, "--version=4", *patterns)


@pytest.fixture
def own_cluster(tmp_path):
    with dev(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def saver(endpoint):
    from test_saver import saver_on  # which imports this file, and LangGraph

    with saver_on(endpoint) as saver:
        yield saver


@pytest.fixture
def owner():
    return uuid.uuid4().hex


@pytest.fixture
def other(endpoint):
    """A second client, for what happens behind the back of the first."""
    with Lethe(endpoint) as client:
        yield client


class Awaited:
    """Gives AsyncLethe the looks of Lethe, so that each test runs on both."""

    def __init__(self, client, runner):
        self.client, self.runner = client, runner

    def __getattr__(self, name):
        def call(*args, **kwargs):
            result = getattr(self.client, name)(*args, **kwargs)
            return self.items(result) if inspect.isasyncgen(result) else self.runner.run(result)

        return call

    def items(self, generator):
        while item := self.runner.get_loop().run_until_complete(anext(generator, None)):
            yield item


@pytest.fixture(params=["blocking", "asyncio"])
def connect(request):
    with contextlib.ExitStack() as stack:
        if request.param == "blocking":
            yield lambda *args, **kwargs: stack.enter_context(Lethe(*args, **kwargs))
        else:
            runner = stack.enter_context(asyncio.Runner())
            opened = []  # which close with the loop

            def connect(*args, **kwargs):
                opened.append(Awaited(AsyncLethe(*args, **kwargs), runner))
                return opened[-1]

            yield connect


@pytest.fixture
def lethe(connect, endpoint):
    return connect(endpoint)


class Proxy(ThreadingHTTPServer):
    """Stands before a gateway. Each fault takes one request's forward function, and gives a reply or hangs up."""

    def __init__(self, target):
        super().__init__(("127.0.0.1", 0), Forwarder)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.target, self.faults, self.seen = target.removeprefix("http://"), [], []
        self.checks = 0  # of a store's templates, which meet no fault


class Forwarder(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if is_check := self.path == "/v1/templates/check":
            self.server.checks += 1
        else:
            self.server.seen.append((self.headers, body))

        def forward():
            with contextlib.closing(http.client.HTTPConnection(self.server.target)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                return response.status, dict(response.headers), response.read()

        if reply := self.server.faults.pop(0)(forward) if self.server.faults and not is_check else forward():
            status, headers, content = reply
            self.send_response_only(status)
            for header in headers.items():
                self.send_header(*header)
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(content)


@pytest.fixture
def proxy(endpoint):
    with Proxy(endpoint) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()
