"""Measures what callers see of a fault, through the Go client and the Python client. Every answer is checked.

It is a benchmark. It fails for a wrong answer, and never for a slow one.
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import chdir, contextmanager
from datetime import datetime
from pathlib import Path

from churn import Churn
from crowd import SHARDS, Crowd
from harness import Json, binary, cpu_seconds, processes, until
from zones import ZONES, Network, ZonedCluster, zone

DOWN_FOR = 3  # seconds
# The node that returns takes its shards back, and its peers' links to it become ordinary again.
REST_FOR = 6
SLOW_BOOT = 6
RESEATED_AFTER = 8  # the control group has replaced a voter that is silent


class Load:
    """A process that reports as `lethe bench --json` does."""

    def __init__(self, cluster: ZonedCluster, *command: object) -> None:
        pipe = subprocess.PIPE
        self.process = subprocess.Popen([*map(str, command)], env=cluster.env, stdout=pipe, stderr=pipe)
        processes.append(self.process)

    def await_measuring(self) -> None:
        assert self.process.stderr
        said = b""
        while b"measuring" not in said:
            line = self.process.stderr.readline()
            assert line, said.decode()
            said += line

    def report(self) -> Json:
        output, errors = self.process.communicate()
        assert output, errors.decode()
        report: Json = json.loads(output)
        assert not report["wrong"], report
        return report


def go_load(cluster: ZonedCluster, seconds: float, *flags: str) -> Load:
    data = ["--owners=500", "--records=10", "--skew=0.5"]
    return Load(cluster, cluster.binary, "bench", "--json", f"--duration={seconds}s", "--warmup=1s", *data, *flags)


def describe(report: Json) -> str:
    longest = max(report["read"]["max_ms"], report["put"]["max_ms"]) / 1000
    failed = ", ".join(f"{failure['calls']} {failure['code']}" for failure in report["failures"])
    return f"longest {longest:.2f} s, failed: {failed or 0}"


class Scenes:
    """Each public method is one run of a scene."""

    def __init__(self, cluster: ZonedCluster, rate: float) -> None:
        self._cluster, self._rate = cluster, rate

    @contextmanager
    def _under_load(self, what: str, seconds: float = DOWN_FOR) -> Iterator[None]:
        """The body begins amid both loads, which go on for about so many seconds."""
        turns = ["--lists=1", "--gets=1", "--puts=1", f"--rate={self._rate / 3}"]  # many, so one begins with the fault
        go = go_load(self._cluster, 2 + seconds, *turns, "--concurrency=100000")
        python = Load(self._cluster, sys.executable, Path(__file__).with_name("python_load.py"), 300, 4 + seconds)
        go.await_measuring()  # it says so after two seconds
        python.await_measuring()
        time.sleep(random.random() / 4)  # anywhere between two heartbeats
        yield
        print(f"{what:40} Go: {describe(go.report())}; Python: {describe(python.report())}", flush=True)

    def _for_a_while(self, what: str, nodes: list[int], harm: Callable[..., None], mend: Callable[..., None]) -> None:
        with self._under_load(what):
            harm(*nodes)
        mend(*nodes)
        self._cluster.settle()
        time.sleep(REST_FOR)

    def _strike_leader(self, what: str, harm: Callable[..., None], mend: Callable[..., None]) -> None:
        leaders = self._cluster.shard_leaders()
        random.shuffle(leaders)
        node, shards = Counter(leaders).most_common(1)[0]
        self._for_a_while(f"node {node}, leader of {shards} shards, {what}", [node], harm, mend)

    def _signal(self, number: int) -> Callable[[int], None]:
        return lambda node: self._cluster.nodes[node].send_signal(number)

    def _closest_pair(self) -> tuple[int, int]:
        """The two nodes that share most groups."""
        pairs = Counter((a, b) for nodes in self._cluster.replicas().values() for a in nodes for b in nodes if a < b)
        return pairs.most_common(1)[0][0]

    def _any_zone(self) -> tuple[str, list[int], int]:
        """A zone, its nodes, and a node of another."""
        name = random.choice(ZONES)
        inside = [node for node in self._cluster.nodes if zone(node) == name]
        return name, inside, random.choice([node for node in self._cluster.nodes if node not in inside])

    def _bring_back(self, *nodes: int) -> None:
        self._show_status()
        self._cluster.power_on(*nodes)
        self._cluster.settle()

    def _show_status(self) -> None:
        status = self._cluster.try_cli("status")
        findings, _, _ = (status.stdout or status.stderr).partition("\n\n")
        print(findings.strip(), flush=True)

    def calm(self) -> None:
        report = go_load(self._cluster, DOWN_FOR, f"--rate={self._rate / 10}").report()
        print(f"the median read takes {report['read']['p50_ms']:.1f} ms, and put {report['put']['p50_ms']:.1f} ms")

    def kill(self) -> None:
        self._strike_leader("is killed", self._cluster.kill, self._cluster.start)

    def silence(self) -> None:
        self._strike_leader("is silent", self._cluster.network.pull_out, self._cluster.network.plug_in)

    def pause(self) -> None:
        self._strike_leader("is paused", self._signal(signal.SIGSTOP), self._signal(signal.SIGCONT))

    def zone(self) -> None:
        lost, nodes, _ = self._any_zone()
        self._for_a_while(f"zone {lost} loses power", nodes, self._cluster.power_off, self._cluster.power_on)

    def reboot(self) -> None:
        dead, rebooted = self._closest_pair()
        with self._under_load(f"node {dead} dies, and node {rebooted} reboots", seconds=15):
            self._cluster.power_off(dead)
            time.sleep(DOWN_FOR)
            self._cluster.power_off(rebooted)
            self._cluster.power_on(rebooted)
        self._bring_back(dead)

    def zone_then_reboot(self) -> None:
        lost, dead, rebooted = self._any_zone()
        with self._under_load(f"zone {lost} is lost, and node {rebooted} reboots", seconds=RESEATED_AFTER + 7):
            self._cluster.power_off(*dead)
            time.sleep(RESEATED_AFTER)
            self._cluster.power_off(rebooted)
            self._cluster.power_on(rebooted)
        self._bring_back(*dead)

    def full_reboot(self) -> None:
        """As zone_then_reboot, once puts have filled the commit logs."""
        data = ["--owners=40000", "--records=1", "--skew=0"]
        puts = [self._cluster.binary, "bench", "--json", "--lists=0", "--gets=0", "--concurrency=256", *data]
        Load(self._cluster, *puts, "--duration=40s").report()
        Load(self._cluster, *puts, "--duration=45s", "--rate=1500").report()  # the flood's Raft entries are trimmed
        logged = sum(file.stat().st_size for file in self._cluster.folder.rglob("commits-0*.log"))
        print(f"a node has {logged // len(self._cluster.nodes) >> 20} MiB of commit log")
        self.zone_then_reboot()

    def zone_during_reboot(self) -> None:
        lost, dead, rebooted = self._any_zone()
        with self._under_load(f"node {rebooted} reboots, and zone {lost} is lost", seconds=RESEATED_AFTER + 7):
            self._cluster.power_off(rebooted)
            time.sleep(RESEATED_AFTER)
            self._cluster.power_off(*dead)
            self._cluster.power_on(rebooted)
        self._bring_back(*dead)

    def comeback(self) -> None:
        """The load meets only the return of a node that was paused, and not its fall."""
        node = random.choice(list(self._cluster.nodes))
        self._signal(signal.SIGSTOP)(node)
        time.sleep(DOWN_FOR)
        with self._under_load(f"node {node} is sidelined, and returns", seconds=REST_FOR + 1):
            time.sleep(1)
            self._signal(signal.SIGCONT)(node)
        self._cluster.settle()

    def second_death(self) -> None:
        paused, dead = self._closest_pair()
        with self._under_load(f"node {paused} returns, and node {dead} dies", seconds=DOWN_FOR + 6):
            self._signal(signal.SIGSTOP)(paused)
            time.sleep(DOWN_FOR)
            self._signal(signal.SIGCONT)(paused)
            self._cluster.power_off(dead)
        self._cluster.power_on(dead)
        self._cluster.settle()

    def blackout(self) -> None:
        absent, *others = self._cluster.nodes
        with self._under_load(f"all lose power, and node {absent} stays away", seconds=10):
            self._cluster.power_off(absent, *others)
            self._cluster.power_on(*others)
        self._bring_back(absent)

    def disks(self) -> None:
        """Two nodes die together, amid puts and erases, and are repaired. Each run has a new cluster."""
        cluster, pair = self._cluster, self._closest_pair()
        cluster.cli("backup", cluster.folder / "target")
        go = go_load(cluster, 60, f"--rate={self._rate / 10}")
        go.await_measuring()
        with Churn(cluster) as churn:
            time.sleep(2 + random.random())
            cluster.power_off(*pair)
        go.process.kill()  # it would take a lost put for a wrong answer
        self._show_status()

        began = time.monotonic()
        shards = json.loads(cluster.cli("repair", *pair, "--yes", "--json"))
        returned = time.monotonic() - began
        churn.await_service()
        served = time.monotonic() - began
        after = go_load(cluster, 1, f"--rate={self._rate / 10}").report()
        print(f"nodes {pair} die with their disks. {len(shards)} shards take {sum(s['missed'] for s in shards)} notes")
        print(
            f"the command returns after {returned:.1f} s; Python is served after {served:.1f} s; Go: {describe(after)}"
        )
        print(churn.check(lost_after=min(datetime.fromisoformat(s["time"]) for s in shards)))
        until(
            lambda: all(
                len(s["replicas"]) == 3 for s in json.loads(cluster.try_cli("status", "--json").stdout)["shards"]
            )
        )
        print(f"each shard has three replicas again after {time.monotonic() - began:.0f} s", flush=True)

    def crowd(self) -> None:
        """A crowd of processes loses a zone, and then a node reboots slowly. Each run has a new cluster."""
        cluster, cut, rebooted = self._cluster, [node for node in self._cluster.nodes if zone(node) == "c"], 2
        crowd = Crowd(cluster, self._rate)
        with crowd.stretch("all is well"):
            crowd.narrow_links(measuring_for=5)
        with crowd.stretch("a zone is cut off"):
            cluster.network.pull_out(*cut)
            time.sleep(4)
        with crowd.stretch("it stays away"):
            time.sleep(RESEATED_AFTER - 2)
        with crowd.stretch(f"a node is down for {SLOW_BOOT} s"):
            cluster.kill(rebooted)
            shutil.rmtree(cluster.folder / f"witness-{rebooted}")
            time.sleep(SLOW_BOOT)
        with crowd.stretch("it is back"):
            cluster.start(rebooted)
            time.sleep(12)
        with crowd.stretch("the zone is back"):
            cluster.network.plug_in(*cut)
            time.sleep(10)
        crowd.report()

    def busy(self) -> None:
        """No fault, but all cores are full. Each election is needless."""
        before = self._cluster.elections()
        report = go_load(self._cluster, 15, "--concurrency=512").report()
        speed = f"{report['turns_per_second']:.0f} turns/s, {report['turns_per_cpu_second']:.0f} per CPU-second"
        print(f"{self._cluster.elections() - before} elections; {speed}; read p99 {report['read']['p99_ms']:.0f} ms")
        time.sleep(REST_FOR)

    def idle(self) -> None:
        seconds, nodes = 10, self._cluster.nodes

        def usage() -> tuple[float, int, int]:
            links = json.loads(subprocess.check_output(["ip", "-json", "-stats", "link", "show", "type", "veth"]))
            sent = [link["stats64"]["rx"] for link in links]
            return sum(map(cpu_seconds, nodes.values())), sum(s["packets"] for s in sent), sum(s["bytes"] for s in sent)

        time.sleep(REST_FOR)
        before = usage()
        time.sleep(seconds)
        cpu, packets, size = ((b - a) / seconds / len(nodes) for a, b in zip(before, usage(), strict=True))
        print(f"each node in a second: {1000 * cpu:.1f} ms of CPU, {packets:.0f} packets, {size:.0f} bytes")


def main() -> None:
    names = [name for name in vars(Scenes) if not name.startswith("_")]
    parser = argparse.ArgumentParser(prog=".ci/outages", description=__doc__)
    parser.add_argument("scenes", nargs="+", choices=names)
    parser.add_argument("--lethe", default=binary(), type=Path, help="the binary (default: this checkout's)")
    parser.add_argument("--nodes", default=6, type=int)
    parser.add_argument("--round-trip", default=0, type=float, metavar="MS", help="between zones")
    parser.add_argument("--rate", default=1500, type=float, help="calls a second from Go; Python adds 300")
    parser.add_argument("--leader-zone", choices=list(ZONES), help="the callers are in a")
    parser.add_argument("--runs", default=5, type=int)
    parser.add_argument("--logs", type=Path, help="a new folder in which to keep the processes' logs")
    args = parser.parse_args()
    lethe, folder = str(args.lethe.absolute()), Path(tempfile.mkdtemp(prefix="outages-"))
    try:
        with chdir(folder):
            network = Network(args.nodes, args.round_trip)
            for scene in args.scenes:
                print(f"== {scene}: {args.nodes} nodes, {args.round_trip:g} ms between zones", flush=True)
                for runs in [1] * args.runs if scene in ("disks", "crowd") else [args.runs]:
                    flags = [f"--shards={SHARDS}"] if scene == "crowd" else []
                    cluster = ZonedCluster(lethe, network, folder / f"{scene}-{time.monotonic_ns()}", *flags)
                    if args.leader_zone:
                        cluster.lead_from(args.leader_zone)
                    for _ in range(runs):
                        getattr(Scenes(cluster, args.rate), scene)()
                    cluster.close()
    finally:
        for process in processes:
            process.kill()
            process.wait()
        if args.logs:
            shutil.copytree(folder, args.logs, ignore=shutil.ignore_patterns("certs", "witness-*", "node-*[0-9]"))
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
