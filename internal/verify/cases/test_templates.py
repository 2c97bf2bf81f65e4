"""The cluster knows its LangGraph owner templates, also across a raise, an outage and a restore."""

import math
import signal
import time
from pathlib import Path

from lethe import InvalidRequestError, Lethe
from lethe.langgraph import LetheStore

from harness import Cluster, restored, until
from verdict import promise

HOME = "memories", "coach", "ana"
FORMER, CHANGED = "memories/{owner}", "memories/{any}/{owner}"


def store_on(c: Cluster, template: str) -> LetheStore:
    return LetheStore(Lethe(c.url, timeout=60, api_key=c.key or None), owner=template, ttl={"default_ttl": math.inf})


def misses_in_silence(store: LetheStore) -> bool:
    try:
        return store.get(HOME, "k") is None
    except InvalidRequestError:
        return False


def test_a_restored_cluster_knows_the_templates_that_placed_its_items(tmp_path: Path) -> None:
    c, target = Cluster(), tmp_path / "target"
    store_on(c, FORMER).put(HOME, "k", {})
    c.cli("templates", "allow", "{owner}")  # of another app
    c.cli("backup", target)
    c.stop()
    for _ in range(2):
        c = restored(target)
        promise(not misses_in_silence(store_on(c, CHANGED)), "changed templates hide the item")
        assert store_on(c, FORMER).get(HOME, "k")
        store_on(c, "{owner}").put(("bo",), "k", {})
        c.stop()


def test_a_gateway_whose_templates_were_refused_does_not_serve_them_in_an_outage() -> None:
    c = Cluster(version=6, gateway_flags=[f"--langgraph-owner={CHANGED}", "--default-ttl=30d"])
    c.upgrade()

    def code() -> str:
        return c.attempt("/store/items/search", {"namespace_prefix": HOME}).code

    until(lambda: code() == "ok")
    c.raise_store_floor(7)
    c.cli("templates", "allow", FORMER)
    until(lambda: code() == "invalid_request")
    c.nodes[1].send_signal(signal.SIGSTOP)
    assert code() != "ok"  # its check has timed out
    c.nodes[1].send_signal(signal.SIGCONT)
    until(c.serves)
    time.sleep(1)
    promise(code() == "invalid_request", "the refused templates are served")
