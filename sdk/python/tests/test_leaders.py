"""A client that knows several gateways goes to the one inside an owner's leader."""

import json
import os
import signal
import time

import pytest
from conftest import dev

from lethe import Lethe, _leaders, _session
from lethe._http import BlockingPool
from lethe._messages import NoReply, Reply

WRITTEN = b'{"revision": 1, "expires_at": null, "epoch": 0}'


class Nodes:
    """Made-up ones, at http://1 and so on, in made-up time."""

    def __init__(self):
        self.client, self.now = Lethe([f"http://{node}" for node in "123"]), 0.0
        self.leaders, self.faults, self.asked = {"ana": "3", "bo": "1"}, {}, ""

    def send(self, request):
        self.asked += (node := request.url[len("http://")])
        route = f"{node} {self.leaders[json.loads(request.body)['owner']]}"
        return self.faults.get(node) or Reply(200, {"Lethe-Route": route}, WRITTEN)

    def asked_by(self, *owners):
        self.asked = ""
        for owner in owners:
            self.client.put(owner, [], "k", 1, ttl=60)
        return self.asked


@pytest.fixture
def nodes(monkeypatch):
    nodes = Nodes()
    monkeypatch.setattr(BlockingPool, "send", lambda _, request: nodes.send(request))
    for module in _session, _leaders:
        monkeypatch.setattr(module, "elapsed", lambda: nodes.now)
    return nodes


def test_calls_find_the_leader_and_follow_it(nodes):
    assert nodes.asked_by("ana", "ana", "ana", "ana", "bo", "ana") == "123313"
    nodes.leaders["ana"] = "2"
    assert nodes.asked_by("ana", "ana") == "32"


def test_a_leader_that_is_not_listed_is_looked_for_once(nodes):
    nodes.leaders["ana"] = "9"
    assert nodes.asked_by(*["ana"] * 5) == "12311"


def test_separate_gateways_are_only_for_failing_over(nodes):
    nodes.faults["1"] = Reply(200, {}, WRITTEN)
    assert nodes.asked_by(*["ana"] * 3) == "111"


def test_a_leader_out_of_reach_is_left_alone_for_a_while(nodes):
    nodes.asked_by(*["ana"] * 3)
    nodes.faults["3"] = NoReply(OSError(), sent=False)
    assert nodes.asked_by(*["ana"] * 3) == "3111"
    nodes.faults, nodes.now = {}, 2
    assert nodes.asked_by("ana") == "3"


def test_real_nodes_are_found_and_one_may_die(tmp_path, monkeypatch):
    routes, send = [], BlockingPool.send

    def noting(pool, request):
        if isinstance(reply := send(pool, request), Reply):
            routes.append(reply.headers.get("Lethe-Route", "").split())
        return reply

    def put_all():
        routes.clear()
        return {lethe.put(str(owner), [], "k", 1, ttl=60).revision for owner in range(30)}

    monkeypatch.setattr(BlockingPool, "send", noting)
    with dev(tmp_path, "--shards=6", inside=True) as cluster, Lethe(cluster.endpoints, timeout=60) as lethe:
        for revision in range(1, 100):  # leaders still move in a new cluster
            assert put_all() == {revision}
            if all(own == leader for own, leader in routes) and len({own for own, _ in routes}) > 1:
                break
            time.sleep(0.25)  # a brisk load would gather them on one node
        else:
            pytest.fail(f"calls still take a hop: {routes}")
        os.kill(cluster.pids("node")[int(routes[0][0]) - 1], signal.SIGKILL)
        assert put_all() == {revision + 1}
