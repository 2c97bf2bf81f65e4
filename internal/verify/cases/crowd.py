"""Many processes that each meet a shard seldom, on links that carry only a few times their calls."""

import json
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import processes, sh, until
from zones import ZonedCluster

PROCESSES = 200
SHARDS = 240
# A packet costs a link as much as so many bytes, as it does in a tunnel.
PACKET_BYTES = 4000
# What a link carries, as a multiple of the busiest one's load while all is well.
HEADROOM = 3


class Crowd:
    """`lethe standin`, which checks every answer."""

    def __init__(self, cluster: ZonedCluster, rate: float) -> None:
        self._cluster, self._fault_file = cluster, Path("fault").absolute()
        self._packets: Counter[str] = Counter()
        load = [f"--processes={PROCESSES}", f"--rate={rate / 10}", "--owners=400", "--value-bytes=1000"]
        story = ["--acts=faults", f"--fault-file={self._fault_file}", "--json"]
        self._director = self._start("direct", f"--nodes={cluster.addresses}", *load, *story)
        self._start("crew")
        until(self._fault_file.exists)

    def _start(self, *args: str) -> subprocess.Popen[bytes]:
        with open("crowd.log", "ab") as log:
            command = [self._cluster.binary, "standin", *args]
            processes.append(subprocess.Popen(command, env=self._cluster.env, stdout=subprocess.PIPE, stderr=log))
        return processes[-1]

    def _traffic(self, way: str, what: str) -> list[int]:
        """By node. The way is "tx" towards it, and "rx" from it."""
        links = json.loads(subprocess.check_output(["ip", "-json", "-stats", "link", "show", "type", "veth"]))
        by_name = {link["ifname"]: link["stats64"][way][what] for link in links}
        return [by_name[f"v{node}"] for node in self._cluster.nodes]

    def _costs(self, way: str) -> list[int]:
        sizes = zip(self._traffic(way, "packets"), self._traffic(way, "bytes"), strict=True)
        return [packets * PACKET_BYTES + size for packets, size in sizes]

    def narrow_links(self, measuring_for: float) -> None:
        before = {way: self._costs(way) for way in ("tx", "rx")}
        time.sleep(measuring_for)
        for way, costs in before.items():
            load = max(b - a for a, b in zip(costs, self._costs(way), strict=True)) / measuring_for
            shape = f"root tbf rate {HEADROOM * load:.0f}bps burst 1mb latency 100ms overhead {PACKET_BYTES}"
            for node in self._cluster.nodes:
                sh(
                    f"tc qdisc replace dev v{node} {shape}"
                    if way == "tx"
                    else f"tc -n n{node} qdisc replace dev eth0 {shape}"
                )

    @contextmanager
    def stretch(self, name: str) -> Iterator[None]:
        Path("next-fault").write_text(name)
        Path("next-fault").replace(self._fault_file)
        time.sleep(0.6)  # the director reads it now and then
        before = sum(self._traffic("tx", "packets"))
        yield
        self._packets[name] = sum(self._traffic("tx", "packets")) - before

    def report(self) -> None:
        self._fault_file.unlink()
        report = json.loads(self._director.communicate()[0])
        assert not any(report["verdict"]["violations"]), report["verdict"]
        for s in report["stretches"]:
            if (name := s.get("fault")) and s["seconds"] > 1:
                reads = f"reads {s['read_p50_ms']:.1f} ms, p99 {s['read_p99_ms']:.0f}"
                waits = f"longest {s['longest_ms'] / 1000:.2f} s, over 1 s: {s['over_1s']}, failed: {s['failed']}"
                packets = self._packets[name] / (s["reads"] + s["writes"])
                print(f"{name:24} {reads}; {waits}; {packets:.1f} packets to nodes for a call", flush=True)
        for node in self._cluster.nodes:
            sh(f"tc qdisc delete dev v{node} root && tc -n n{node} qdisc delete dev eth0 root")
