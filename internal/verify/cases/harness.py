"""Runs real nodes and gateways in the current folder. `.ci/cases` builds them, and gives each test its own network."""

import http.client
import itertools
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

T = TypeVar("T")
Json = dict[str, Any]
Process = subprocess.Popen[bytes]

ROOT = Path(__file__).resolve().parents[3]
BIN = ROOT / "bin/cases"
ENV = {"PATH": os.environ["PATH"]}
Release = int | str  # a row of the table in docs/operate/upgrading.md
FIRST_OF_7 = "7.0"

DAY = 86400
SOON = 20  # a lifetime in seconds that outlasts a few calls, also on a busy machine

processes: list[Process] = []
losses: list[datetime] = []  # when a cluster was stopped
ports = itertools.count(20000)


def binary(version: Release | None = None) -> str:
    return str(BIN / (f"lethe-{version}" if version else "lethe"))


def spawn(label: str, command: Sequence[str]) -> Process:
    with open(f"{label}.log", "ab") as log:
        processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=ENV))
    return processes[-1]


def end(process: Process, how: int = signal.SIGTERM) -> None:
    process.send_signal(how)
    process.wait()


def sh(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def within(seconds: float, check: Callable[[], T]) -> T:
    """Returns the first true result, or else the last one."""
    deadline = time.monotonic() + seconds
    while not (result := check()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def until(check: Callable[[], T]) -> T:
    result = within(150, check)
    assert result, "waited in vain"
    return result


def outlast(expires_at: str) -> None:
    """Sleeps until no process may serve a record with this deadline."""
    time.sleep(max(datetime.fromisoformat(expires_at).timestamp() + 3 - time.time(), 0))


def name(path: str) -> Json:
    *namespace, key = path.split("/")
    return {"namespace": namespace, "key": key}


def lifetime(ttl: float | None) -> Json:
    return {"ttl_seconds": ttl} if ttl else {"keep_until_erased": True}


def record(path: str, value: object = 1, ttl: float | None = None, **more: object) -> Json:
    return {**name(path), "value": value, **lifetime(ttl), **more}


def cpu_seconds(process: Process) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def memory_mb(process: Process) -> int:
    """Leaves out the pages of files."""
    return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0]) >> 10


class Reply(NamedTuple):
    status: int  # 0 if none came
    body: Any

    @property
    def code(self) -> str:
        return "ok" if 200 <= self.status < 300 else str(self.body["error"]["code"])

    @property
    def may_pass(self) -> bool:
        return self.code in ("no_reply", "unavailable", "overloaded", "outcome_unknown")


class Cluster:
    """Some nodes and a gateway, of this build or of a released store version."""

    def __init__(
        self,
        *node_flags: str,
        nodes: int = 1,
        shards: int = 2,
        version: Release | None = None,
        gateway_flags: Sequence[str] = (),
        start: bool = True,
    ) -> None:
        self.port = next(ports)
        self.url = f"http://127.0.0.1:{self.port}"
        self.binary = binary(version)
        self.addresses = {i: f"127.0.0.1:{next(ports)}" for i in range(1, nodes + 1)}
        self.under: dict[int, list[str]] = {}  # a command that runs a node, such as in another namespace
        self.shards, self.node_flags, self.gateway_flags = shards, node_flags, gateway_flags
        self.spawn: Callable[[str, Sequence[str]], Process] = spawn
        self.nodes: dict[int, Process] = {}
        self.app_version, self.key, self.lease = 1, "", "2s"
        self.lose_witnesses()
        if start:
            self.start()

    @property
    def seeds(self) -> str:
        return ",".join(self.addresses.values())

    def lose_witnesses(self) -> None:
        """As a reboot does."""
        self.witnesses = tempfile.mkdtemp(dir=Path.cwd())

    def folder(self, node: int) -> Path:
        return Path(f"node-{self.port}-{node}").absolute()

    def _run_node(self, node: int, *flags: str) -> None:
        places = [f"--dir={self.folder(node)}", f"--witness-dir={self.witnesses}"]
        command = [*self.under.get(node, []), self.binary, "node", *places, *flags, *self.node_flags]
        self.nodes[node] = self.spawn(self.folder(node).name, command)

    def start_node(self, node: int) -> None:
        peers = ",".join(f"{i}={address}" for i, address in self.addresses.items())
        self._run_node(node, f"--id={node}", f"--peers={peers}", f"--shards={self.shards}", f"--lease={self.lease}")

    def join(self, node: int, *flags: str) -> None:
        self._run_node(node, f"--join={self.seeds}", f"--listen=127.0.0.1:{next(ports)}", *flags)

    def start(self, wait: bool = True) -> None:
        for node in self.addresses:
            self.start_node(node)
        self.start_gateway()
        if wait:
            until(self.serves)

    def start_gateway(self) -> None:
        flags = [f"--listen=127.0.0.1:{self.port}", f"--nodes={self.seeds}", *self.gateway_flags]
        self.gateway = self.spawn(f"gateway-{self.port}", [self.binary, "gateway", *flags])

    def serves(self) -> bool:
        return self.attempt("/v1/owners/list", {"limit": 1000}).code == "ok"

    def stop(self) -> None:
        end(self.gateway)
        for stopped, node in enumerate(self.nodes.values()):
            if stopped == (len(self.nodes) - 1) // 2:  # the majority goes with this one
                losses.append(datetime.now(UTC))
            end(node)

    def upgrade(self, version: Release | None = None) -> None:
        self.stop()
        self.binary = binary(version)
        self.start()

    def attempt(self, route: str, body: object, method: str = "POST", headers: Json | None = None) -> Reply:
        sent = {"Lethe-Protocol-Version": str(self.app_version), **(headers or {})}
        if self.key:
            sent["Authorization"] = f"Bearer {self.key}"
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
        try:
            connection.request(method, route, body if isinstance(body, bytes) else json.dumps(body), sent)
            reply = connection.getresponse()
            return Reply(reply.status, json.loads(reply.read() or "null"))
        except (OSError, http.client.HTTPException):
            return Reply(0, {"error": {"code": "no_reply"}})
        finally:
            connection.close()

    def insist(self, route: str, body: object, method: str = "POST", once: str = "") -> Reply:
        """Repeats a call until it is served, or refused for good. A write applies once."""
        writes = route.endswith(("/put", "/touch", "/erase", "/batch"))
        headers = {"Idempotency-Key": once or uuid.uuid4().hex} if writes else {}
        deadline = time.monotonic() + 120
        while (reply := self.attempt(route, body, method, headers)).may_pass:
            assert time.monotonic() < deadline, f"{route}: {reply}"
            time.sleep(0.1)
        return reply

    def call(self, route: str, body: object, method: str = "POST", once: str = "") -> Any:
        reply = self.insist(route, body, method, once)
        assert reply.code == "ok", f"{route}: {reply}"
        return reply.body

    def admin(self, route: str, /, **body: object) -> Any:
        return self.call(f"/v1/admin/{route}", body)

    def put(self, owner: str, path: str, value: object = 1, ttl: float | None = None, **more: object) -> Any:
        return self.call("/v1/memories/put", {"owner": owner, **record(path, value, ttl, **more)})

    def batch(self, owner: str, operations: Sequence[Json], once: str = "") -> Any:
        return self.call("/v1/memories/batch", {"owner": owner, "operations": operations}, once=once)["results"]

    def put_all(self, owner: str, records: Iterable[Json], at_once: int = 200) -> None:
        puts = ({"put": each} for each in records)
        while some := list(itertools.islice(puts, at_once)):
            self.batch(owner, some)

    def touch(self, owner: str, path: str, ttl: float | None = None) -> Any:
        """Returns the new deadline."""
        return self.call("/v1/memories/touch", {"owner": owner, **name(path), **lifetime(ttl)})["expires_at"]

    def get(self, owner: str, path: str) -> Any:
        return self.call("/v1/memories/get", {"owner": owner, **name(path)})["memory"]

    def keys(self, owner: str) -> list[str]:
        request: Json = {"owner": owner, "limit": 1000}
        found = []
        while True:
            page = self.call("/v1/memories/list", request)
            found += [memory["key"] for memory in page["memories"]]
            if not page["cursor"]:
                return sorted(found)
            request["cursor"] = page["cursor"]

    def erase(self, owner: str, path: str = "") -> Any:
        """Erases a key, or else clears the owner, and returns the receipt."""
        scope: Json = {"scope": "key", **name(path)} if path else {"scope": "owner"}
        if not path and self.binary in (
            binary(),
            binary(7),
            binary(FIRST_OF_7),
        ):  # the erase of a release up to 6 always clears
            scope["close"] = False
        return self.call("/v1/erase", {"owner": owner, **scope}).get("receipt")

    def receipt(self, receipt: str) -> Any:
        return self.call("/v1/receipts/get", {"receipt": receipt})

    def node_status(self, node: int) -> Json:
        return next((each for each in self.admin("status")["nodes"] if each["id"] == node), {})

    def shards_led_by(self, node: int) -> int:
        return sum(shard["leader"] == node for shard in self.admin("status")["shards"])

    def try_cli(self, *args: object, stdin: str = "", timeout: float = 150) -> subprocess.CompletedProcess[str]:
        env = {**ENV, "LETHE_ENDPOINT": self.url, **({"LETHE_API_KEY": self.key} if self.key else {})}
        command = [self.binary, *map(str, args)]
        done = subprocess.run(command, env=env, input=stdin, capture_output=True, text=True, timeout=timeout)
        print("$ lethe", *args, "\n", done.stdout[-200:], done.stderr[-600:])
        return done

    def cli(self, *args: object, stdin: str = "") -> str:
        done = self.try_cli(*args, stdin=stdin)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def load(self, lines: str, *flags: str) -> bool:
        """Imports lines, and reports whether the command succeeded."""
        return self.try_cli("import", "-", *flags, stdin=lines).returncode == 0

    def new_key(self, label: str, roles: str, *flags: str) -> str:
        return str(json.loads(self.cli("key", "create", label, "--roles", roles, *flags, "--json"))["key"])

    def use_key(self, key: str) -> None:
        self.key = key
        until(lambda: self.attempt("/v1/memories/get", {"owner": "nobody", "key": "k"}).status in (200, 403))

    def raise_store_floor(self, floor: int) -> None:
        """It is refused until the control group has heard of the upgrade."""
        until(lambda: self.try_cli("floor", "raise", "--fleet=store", floor, "--wait").returncode == 0)

    def start_rekey(self, old: Json, new: Json) -> Reply:
        version = self.app_version + 1
        start = {"name": f"to-{version}", "version": version, "from": old, "to": new}
        return self.insist("/v1/admin/migrations/start", start)

    def rekey_is(self, state: str) -> bool:
        return bool(self.admin("migrations/get", name=f"to-{self.app_version + 1}")["state"] == state)

    def commit_rekey(self) -> None:
        version = self.app_version + 1
        until(lambda: self.rekey_is("moved"))
        until(lambda: self.admin("floor/raise", fleet="app", version=version, evict=True)["state"] == "raised")
        self.admin("migrations/commit", name=f"to-{version}")
        until(lambda: self.rekey_is("committed"))
        self.app_version = version

    def rekey(self, old: Json, new: Json) -> None:
        started = self.start_rekey(old, new)
        assert started.code == "ok", started
        self.commit_rekey()


def lost_at(ahead: float = 0) -> str:
    """The flag that tells a restore when the latest cluster was stopped, by clocks that are some seconds ahead."""
    return f"--lost-at={(losses[-1] + timedelta(seconds=ahead)).isoformat()}"


def restored(target: Path, app_version: int = 1, *answers: str) -> Cluster:
    cluster = Cluster()
    cluster.app_version = app_version
    cluster.cli("restore", target, lost_at(), *answers)
    until(cluster.serves)
    return cluster
