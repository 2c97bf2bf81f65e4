"""What the packages and binaries of older releases can do to a cluster of this build."""

import http.client
import http.server
import json
import re
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from harness import ENV, FIRST_OF_7, ROOT, Cluster, Release, binary, end, record, until, within
from verdict import open_bug, promise

BEFORE_7: list[Release] = [1, 2, 3, 4, 5, 6]
RELEASES = [*BEFORE_7, FIRST_OF_7, 7]

PYTHON = """
import sys, lethe
try:
    print(lethe.Lethe(sys.argv[1], version=1).get("ana", [], "note").memory.value)
except lethe.LetheError as error:
    print(type(error).__name__)
"""

TYPESCRIPT = """
import { Lethe } from "./dist/index.js";
const client = new Lethe({ endpoint: process.argv[1], version: 1 });
const got = client.get({ owner: "ana", namespace: [], key: "note" });
console.log(await got.then(({ memory }) => memory.value, (error) => error.constructor.name));
process.exit(0);
"""


def at_floor_7() -> Cluster:
    c = Cluster(version=7)
    c.upgrade()
    return c


def unpack_packages(version: Release) -> Path:
    releases = (ROOT / "docs/operate/upgrading.md").read_text()
    commit = re.findall(rf"^\| {version} \| `(\w+)`", releases, re.MULTILINE)[0]
    archive = subprocess.check_output(["git", "archive", commit, "sdk"], cwd=ROOT)
    sources = Path(f"release-{version}").absolute()
    sources.mkdir()
    subprocess.run(["tar", "-x", "-C", sources], input=archive, check=True)
    typescript = sources / "sdk/typescript"
    (typescript / "node_modules").symlink_to(ROOT / "sdk/typescript/node_modules")
    subprocess.run(["node_modules/.bin/tsc", "--noCheck", "--declaration", "false", "--noResolve"], cwd=typescript)
    return sources / "sdk"


def proxy_to(c: Cluster, user_agent: str = "") -> str:
    """Adds the headers that proxies do."""

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            added = {"Accept": "*/*", "Accept-Encoding": "gzip", "Connection": "close", "X-Forwarded-For": "10.0.0.1"}
            if user_agent:
                added["User-Agent"] = user_agent
            kept = {name.title(): value for name, value in self.headers.items()}
            gateway = http.client.HTTPConnection("127.0.0.1", c.port)
            gateway.request("POST", self.path, body, kept | added)
            reply = gateway.getresponse()
            self.send_response_only(reply.status)
            for header in reply.getheaders():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(reply.read())

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{proxy.server_port}"


def gets(sdk: Path, url: str) -> list[str]:
    """Returns what Python's client and TypeScript's get."""
    python = [sys.executable, "-c", PYTHON, url]
    node = ["node", "--input-type=module", "-e", TYPESCRIPT, url]
    said = subprocess.check_output(python, env={**ENV, "PYTHONPATH": str(sdk / "python/src")}, text=True)
    said += subprocess.check_output(node, cwd=sdk / "typescript", env=ENV, text=True)
    return said.split()


@pytest.mark.parametrize("version", RELEASES)
def test_the_store_floor_fences_just_the_older_packages(version: Release) -> None:
    c, sdk = at_floor_7(), unpack_packages(version)
    c.put("ana", "note", "private")

    def check(want: str) -> None:
        for url in c.url, proxy_to(c):
            got = gets(sdk, url)
            promise(got == [want, want], f"the packages of version {version} got {got} from {url}")

    check("BelowFloorError" if version in BEFORE_7 else "private")
    c.raise_store_floor(8)
    check("BelowFloorError")


@pytest.mark.parametrize("version", [4, 6, FIRST_OF_7])
def test_a_proxy_that_sets_the_user_agent_hides_no_old_package(version: Release) -> None:
    c = at_floor_7() if version in BEFORE_7 else Cluster()
    c.put("ana", "note", "private")
    got = gets(unpack_packages(version), proxy_to(c, user_agent="edge-proxy"))
    promise(got == ["BelowFloorError"] * 2, f"the packages of version {version} got {got}")


@open_bug
def test_such_a_proxy_hides_no_old_package_that_was_given_a_process_name() -> None:
    c = Cluster()
    c.put("ana", "note", "private")
    python = [sys.executable, "-c", PYTHON.replace("version=1", "version=1, process='web-1'")]
    env = {**ENV, "PYTHONPATH": str(unpack_packages(6) / "python/src")}
    got = subprocess.check_output([*python, proxy_to(c, user_agent="edge-proxy")], env=env, text=True).strip()
    assert got in {"BelowFloorError", "private"}
    promise(got != "private", "the package of version 6 is served")


def call_tool(c: Cluster, version: Release | None, tool: str) -> str:
    command = [binary(version), "mcp", "--owner=ana", "--forget-all", f"--endpoint={c.url}"]
    hello = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}}
    with subprocess.Popen(command, env=ENV, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as mcp:
        assert mcp.stdin
        assert mcp.stdout
        for message in (
            {"id": 1, "method": "initialize", "params": hello},
            {"method": "notifications/initialized"},
            {"id": 2, "method": "tools/call", "params": {"name": tool, "arguments": {}}},
        ):
            print(json.dumps({"jsonrpc": "2.0", **message}), file=mcp.stdin, flush=True)
            if "id" in message:
                answer = mcp.stdout.readline()
    return answer


def test_no_released_mcp_closes_its_owner() -> None:
    c = at_floor_7()
    for version in RELEASES:
        c.put("ana", "note")
        answer = call_tool(c, version, "forget_all_memories")
        forgotten = c.get("ana", "note") is None
        promise(forgotten == (version not in BEFORE_7), f"version {version} answers {answer}")
        assert forgotten or "install version 0.8" in answer
    c.put("ana", "note")

    c.binary = binary(FIRST_OF_7)
    c.cli("erase", "--owner=ana", "--all")
    assert c.insist("/v1/memories/put", {"owner": "ana", **record("note")}).code == "owner_closed"


def test_the_store_floor_fences_every_older_binary() -> None:
    c = Cluster()
    c.put("ana", "note", {"text": "private"})
    assert "private" in call_tool(c, None, "list_memories")
    for version in RELEASES:
        promise("install version 0.8" in call_tool(c, version, "list_memories"), f"the mcp of {version} is served")
        c.binary = binary(version)
        promise("below_floor" in c.try_cli("list", "--owner=ana").stderr, f"the command line of {version} is served")


@pytest.mark.parametrize("to", [6, 7])
def test_the_straight_rise_goes_past_a_raise_that_is_fencing(to: int) -> None:
    c, target = Cluster(version=to - 1), Path("target").absolute()
    c.cli("backup", target)
    c.upgrade(to)
    away = target.rename("away")
    target.touch()  # so the raise cannot end
    until(lambda: c.attempt("/v1/admin/floor/raise", {"fleet": "store", "version": to}).code == "ok")
    until(lambda: c.admin("floor/get", fleet="store")["state"] == "fencing")
    c.stop()

    target.unlink()
    away.rename(target)
    c.binary = binary()
    c.start()
    until(lambda: c.admin("floor/get", fleet="store")["floor"] >= to)
    promise(within(60, lambda: c.admin("floor/get", fleet="store")["floor"] == 8), "the floor stays below 8")


def test_an_older_binary_with_less_memory_does_a_store_no_harm() -> None:
    c = Cluster("--memory-mb=1024", version=7)  # at floor 8 they all stop earlier
    c.upgrade()
    # 11 MB: less than this build writes back, and more than the older ones can hold.
    values = {(f"user-{owner}", f"k{key}"): f"{owner}/{key}" + "x" * 9000 for owner in range(40) for key in range(30)}
    for owner in sorted({owner for owner, _ in values}):
        c.put_all(owner, (record(key, value) for (its, key), value in values.items() if its == owner))
    c.stop()
    segments = sorted(c.folder(1).glob("store/*.seg"))
    assert not segments, "an owner was written back, whose root would stop the older binary"

    for version in BEFORE_7:
        c.binary, c.node_flags = binary(version), ("--memory-mb=128",)
        c.start_node(1)
        assert c.nodes[1].wait(60) != 0
        promise(not list(c.folder(1).glob("store/*.seg")), f"version {version} has written rows")

        c.binary, c.node_flags = binary(), ("--memory-mb=1024",)
        c.start(wait=False)
        while not c.serves():
            promise(c.nodes[1].poll() is None, f"after version {version} this one refuses the store")
        end(c.gateway)
        end(c.nodes[1])

    c.start()
    promise(all(c.get(owner, key)["value"] == value for (owner, key), value in values.items()), "a value has changed")
