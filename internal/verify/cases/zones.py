"""A cluster with TLS and keys in three zones. Each node has a network namespace, and the callers are in the first zone.

It must run in a network and mounts of its own, as `.ci/outages` gives it. No namespace has a route out.
"""

import json
import shutil
import signal
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from harness import ENV, Json, Process, end, sh, spawn, until

ZONES = "abc"
CALLERS = "10.231.0.100"
GATEWAY = f"https://{CALLERS}:7400"
MTU = 60000  # few packets, since a Python process delays them


def host(node: int) -> str:
    return f"10.231.0.{node}"


def zone(node: int) -> str:
    return ZONES[(node - 1) % len(ZONES)]


class Network:
    def __init__(self, nodes: int, round_trip_ms: float) -> None:
        self.nodes = list(range(1, nodes + 1))
        self.bridges = {name: f"zone-{name if round_trip_ms else ZONES[0]}" for name in ZONES}
        sh("mkdir -p /run/netns && mount -t tmpfs none /run/netns")
        for bridge in set(self.bridges.values()):
            sh(f"ip link add {bridge} mtu {MTU} up type bridge")
        sh(f"ip address add {CALLERS}/24 dev {self.bridges[ZONES[0]]}")
        for node in self.nodes:
            sh(f"ip netns add n{node} && ip link add v{node} mtu {MTU} up type veth peer eth0 mtu {MTU} netns n{node}")
            sh(f"ip -n n{node} address add {host(node)}/24 dev eth0 && ip -n n{node} link set eth0 up")
        self.plug_in(*self.nodes)
        if round_trip_ms:
            for name, bridge in self.bridges.items():
                sh(f"ip tuntap add tap-{name} mode tap && ip link set tap-{name} mtu {MTU} master {bridge} up")
            switch = str(Path(__file__).with_name("slow_switch.py"))
            spawn("switch", [sys.executable, switch, str(round_trip_ms / 2000), *(f"tap-{name}" for name in ZONES)])

    def pull_out(self, *nodes: int) -> None:
        """Their packets vanish, and no connection ends."""
        self._change([f"link set v{node} nomaster" for node in nodes])

    def plug_in(self, *nodes: int) -> None:
        self._change([f"link set v{node} master {self.bridges[zone(node)]}" for node in nodes])

    def _change(self, commands: list[str]) -> None:
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class ZonedCluster:
    def __init__(self, binary: str, network: Network, folder: Path, *node_flags: str) -> None:
        self.binary, self.network, self.folder, self.node_flags = binary, network, folder, node_flags
        self.nodes: dict[int, Process] = {}
        self.addresses = ",".join(f"{host(node)}:7500" for node in network.nodes)
        self.peers = ",".join(f"{node}={host(node)}:7500@{zone(node)}" for node in network.nodes)
        self.as_node = ["--tls", f"{folder}/certs/node"]
        self.env = {**ENV, "LETHE_ENDPOINT": GATEWAY, "LETHE_TLS": f"{folder}/certs/ca.crt"}
        folder.mkdir()
        self.cli("certs", folder / "certs", "--hosts", CALLERS)
        self.cli("backup", "keygen", folder / "backup.key")
        self.start(*network.nodes)
        flags = [f"--nodes={self.addresses}", f"--listen={CALLERS}:7400", f"--tls={folder}/certs/gateway"]
        self.gateway = spawn(f"{folder}/gateway", [binary, "gateway", *flags])
        first_key = ["key", "create", "root", "--roles=read,write,erase,admin", f"--nodes={self.addresses}"]
        self.env["LETHE_API_KEY"] = until(lambda: self.try_cli(*first_key, *self.as_node).stdout.strip())
        self.settle()

    def try_cli(self, *args: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *map(str, args)], env=self.env, capture_output=True, text=True, timeout=150)

    def cli(self, *args: object) -> str:
        done = self.try_cli(*args)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def start(self, *nodes: int) -> None:
        for node in nodes:
            witness = self.folder / f"witness-{node}"
            witness.mkdir(exist_ok=True)
            flags = [f"--id={node}", f"--dir={self.folder}/node-{node}", f"--witness-dir={witness}", *self.as_node]
            flags += [f"--backup-key={self.folder}/backup.key", *self.node_flags]
            command = ["ip", "netns", "exec", f"n{node}", self.binary, "node", f"--peers={self.peers}", *flags]
            self.nodes[node] = spawn(f"{self.folder}/node-{node}", command)

    def kill(self, *nodes: int) -> None:
        for node in nodes:
            end(self.nodes[node], signal.SIGKILL)

    def power_off(self, *nodes: int) -> None:
        """Writes that were not synced survive this, as they would not a real cut."""
        self.network.pull_out(*nodes)
        self.kill(*nodes)
        for node in nodes:
            shutil.rmtree(self.folder / f"witness-{node}")

    def power_on(self, *nodes: int) -> None:
        self.network.plug_in(*nodes)
        self.start(*nodes)

    def replicas(self) -> dict[int, dict[int, Json]]:
        """By group and node. The control group is 0."""
        found: dict[int, dict[int, Json]] = defaultdict(dict)
        for node in json.loads(self.try_cli("node", "status", "--json", f"--peers={self.peers}", *self.as_node).stdout):
            for replica in node.get("state", {}).get("groups") or []:
                found[replica["group"]][node["id"]] = replica
        return found

    def shard_leaders(self) -> list[int]:
        shards = (replicas for group, replicas in self.replicas().items() if group)
        return [node for replicas in shards for node, replica in replicas.items() if replica["serving"]]

    def settle(self) -> None:
        """Waits until the cluster could do without any one node."""
        for node in self.nodes:
            until(lambda: self.try_cli("node", "can-stop", node).returncode == 0)  # noqa: B023

    def lead_from(self, name: str) -> None:
        self.cli("node", "leader-zone", name)
        until(lambda: {zone(node) for node in self.shard_leaders()} == {name})

    def elections(self) -> int:
        return sum(log.read_text().count("msg=leading") for log in self.folder.glob("node-*.log"))

    def close(self) -> None:
        end(self.gateway, signal.SIGKILL)
        self.kill(*self.nodes)
        self.network.plug_in(*self.nodes)
        for node in self.nodes:
            shutil.rmtree(self.folder / f"node-{node}")
