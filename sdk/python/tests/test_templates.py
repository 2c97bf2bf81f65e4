"""The cluster knows its owner templates."""

import os
import signal
import subprocess

import pytest
from conftest import allow_templates
from test_saver_of_release_5 import at_floor

from lethe import InvalidRequestError, Lethe, UnavailableError
from lethe.langgraph import LetheStore, _registry


def store_on(client, *templates):
    return LetheStore(client, owner=templates, ttl={"default_ttl": 5})


def command(endpoint, *args):
    return subprocess.check_output(["lethe", "templates", *args, f"--endpoint={endpoint}"], text=True)


def test_a_change_of_templates_hides_no_item_in_silence(own_cluster):
    first, second = own_cluster.endpoints
    namespace = "memories", "coach", "ana"
    with store_on(first, "memories/{owner}") as before, store_on(second, "memories/{any}/{owner}") as after:
        before.put(namespace, "k", {})
        for _ in range(2):
            with pytest.raises(InvalidRequestError, match=r"'memories/\{owner\}'.*lethe templates allow"):
                after.get(namespace, "k")
        assert command(first, "list") == "'memories/{owner}'\n"

        allow_templates(first, "memories/{any}/{owner}")  # to copy the items
        after.put(namespace, "k", before.get(namespace, "k").value)
        command(second, "forget", "memories/{owner}")
        assert after.get(namespace, "k")
        with pytest.raises(InvalidRequestError, match="lethe templates"):
            store_on(after.client, "memories/{owner}").get(namespace, "k")


def test_lists_that_place_nothing_differently_share_a_cluster(own_cluster):
    with Lethe(own_cluster.endpoints[0]) as client:
        store_on(client, "memories/{owner}").put(("memories", "ana"), "k", {})
        store_on(client, "notes/{any}/{owner}").put(("notes", "coach", "ana"), "k", {})
        assert store_on(client, "memories/{owner}", "turns/{tenant}/{user}").get(("memories", "ana"), "k")


def test_a_client_checks_a_list_once(proxy, owner):
    with Lethe(proxy.url) as client:
        for _ in range(3):
            store_on(client, "{owner}").get((owner,), "k")
    assert proxy.checks == 1


def stop(pid):
    """On a busy machine a process runs on for a moment after the signal."""
    os.kill(pid, signal.SIGSTOP)
    while not subprocess.check_output(["ps", "-o", "state=", "-p", str(pid)]).startswith(b"T"):
        pass


def test_a_known_list_needs_no_control_group(own_cluster):
    endpoint, nodes = own_cluster.endpoints[0], own_cluster.pids("node")
    with store_on(endpoint, "memories/{owner}") as store:
        store.put(("memories", "ana"), "k", {})
    try:
        for pid in nodes[1:]:
            stop(pid)
        with Lethe(endpoint, timeout=3) as client:
            assert store_on(client, "memories/{owner}").batch([]) == []
            with pytest.raises(UnavailableError):
                store_on(client, "notes/{owner}").batch([])
    finally:
        for pid in nodes:
            os.kill(pid, signal.SIGCONT)


def test_a_list_that_could_not_be_checked_is_checked_later(proxy, tmp_path, monkeypatch):
    monkeypatch.setattr(_registry, "_ASK_AGAIN_AFTER", 0)
    with at_floor(6, tmp_path, "lethe-7") as old:
        raised, proxy.target = proxy.target, old.endpoints[0].removeprefix("http://")
        with store_on(Lethe(proxy.url), "memories/{any}/{any}/{owner}") as store:
            store.batch([])
            proxy.target = raised
            with pytest.raises(InvalidRequestError, match="lethe templates"):
                store.batch([])
