"""The cluster knows its LangGraph owner templates, also across a raise, an outage and a restore."""

import json
import math
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import empty_checkpoint
from lethe import InvalidRequestError, Lethe
from lethe.langgraph import LetheSaver, LetheStore

from harness import Cluster, binary, restored, until, within
from verdict import promise

HOME = "memories", "coach", "ana"
FORMER, CHANGED = "memories/{owner}", "memories/{any}/{owner}"


def store_on(c: Cluster, template: str) -> LetheStore:
    return LetheStore(Lethe(c.url, timeout=60, api_key=c.key or None), owner=template, ttl={"default_ttl": math.inf})


def misses_in_silence(store: LetheStore, home: tuple[str, ...] = HOME) -> bool:
    try:
        return store.get(home, "k") is None
    except InvalidRequestError:
        return False


def at_floor_6() -> Cluster:
    """It serves today's package, and learns no templates."""
    c = Cluster(version=6)
    c.upgrade(7)
    return c


def upgrade_without_the_target(c: Cluster) -> Callable[[], None]:
    """The cluster then serves, but keeps no templates until the function that this returns has ended its rise."""
    c.cli("backup", target := Path("target").absolute())
    c.stop()
    away = target.rename("away")
    target.touch()
    c.binary = binary()
    c.start()

    def end_the_rise() -> None:
        assert c.admin("floor/get", fleet="store")["floor"] == 6
        target.unlink()
        away.rename(target)
        until(lambda: c.admin("floor/get", fleet="store")["floor"] > 6)

    return end_the_rise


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
    end_the_rise = upgrade_without_the_target(c)

    def code() -> str:
        return c.attempt("/store/items/search", {"namespace_prefix": HOME}).code

    until(lambda: code() == "ok")
    end_the_rise()
    c.cli("templates", "allow", FORMER)
    until(lambda: code() == "invalid_request")
    c.nodes[1].send_signal(signal.SIGSTOP)
    os.waitpid(c.nodes[1].pid, os.WUNTRACED)
    assert code() != "ok"  # its check has timed out
    c.nodes[1].send_signal(signal.SIGCONT)
    until(c.serves)
    time.sleep(1)
    promise(code() == "invalid_request", "the refused templates are served")


def test_a_check_that_cannot_register_is_not_final_in_an_outage() -> None:
    c = Cluster()
    c.use_key(c.new_key("root", "admin"))
    c.use_key(c.new_key("reader", "read"))

    def is_final() -> bool:
        return bool(c.call("/v1/templates/check", {"templates": [CHANGED]})["checked"])

    until(is_final)
    c.nodes[1].send_signal(signal.SIGSTOP)
    os.waitpid(c.nodes[1].pid, os.WUNTRACED)  # on a busy machine its threads run on for a moment
    promise(not is_final(), "a list has passed for good by a copy that may lack its rival")


def test_templates_that_change_with_the_raise_hide_no_item_in_silence() -> None:
    c = at_floor_6()
    store_on(c, FORMER).put(HOME, "k", {})
    c.upgrade()
    c.raise_store_floor(8)
    promise(not misses_in_silence(store_on(c, CHANGED)), "changed templates hide the item")
    assert store_on(c, FORMER).get(HOME, "k")


def test_templates_that_change_before_the_raise_hide_no_item_in_silence() -> None:
    c = at_floor_6()
    store_on(c, FORMER).put(HOME, "k", {})
    end_the_rise = upgrade_without_the_target(c)
    promise(not misses_in_silence(store_on(c, CHANGED)), "changed templates hide the item")
    assert store_on(c, FORMER).get(HOME, "k")
    end_the_rise()


def test_templates_that_change_under_confined_keys_hide_no_item_in_silence() -> None:
    c = Cluster()
    c.use_key(c.new_key("root", "admin"))
    c.use_key(c.new_key("acme", "read,write", "--owner-prefix=acme-"))
    home = "memories", "acme-coach", "acme-ana"
    store_on(c, FORMER).put(home, "k", {})
    promise(not misses_in_silence(store_on(c, CHANGED), home), "changed templates hide the item")


def test_templates_that_change_with_a_tenants_prefix_hide_no_item_in_silence() -> None:
    c = Cluster()
    c.use_key(root := c.new_key("root", "admin"))
    c.use_key(c.new_key("old", "read,write", "--owner-prefix=old-"))
    store_on(c, FORMER).put(("memories", "old-coach", "new-ana"), "k", {})
    c.use_key(root)
    c.start_rekey({"owner": "old-{id}"}, {"owner": "new-{id}"})
    until(lambda: c.rekey_is("moved"))
    c.use_key(c.new_key("new", "read,write", "--owner-prefix=new-"))
    home = "memories", "new-coach", "new-ana"
    promise(not misses_in_silence(store_on(c, CHANGED), home), "changed templates hide the item")
    assert store_on(c, FORMER).get(home, "k")


@pytest.mark.parametrize("version", [6, 7])
@pytest.mark.parametrize("changed", ["{any}/{owner}", lambda _: "coach"])
def test_a_change_of_a_savers_template_hides_no_conversation_in_silence(
    changed: str | Callable[[str], str], version: int
) -> None:
    c = at_floor_6() if version == 6 else Cluster()

    def saver_with(owner: str | Callable[[str], str]) -> LetheSaver:
        return LetheSaver(c.url, owner=owner, ttl={"default_ttl": 5})

    thread: RunnableConfig = {"configurable": {"thread_id": "coach/ana", "checkpoint_ns": ""}}
    saver_with("{owner}/*").put(thread, empty_checkpoint(), {}, {})
    if version == 6:
        c.upgrade()
        c.raise_store_floor(8)
    with pytest.raises(InvalidRequestError, match=r"lethe templates allow .* --saver"):
        saver_with(changed).get(thread)
    assert saver_with("{owner}/*").get(thread)
    c.cli("templates", "allow", "--saver", changed if isinstance(changed, str) else "function")
    assert saver_with(changed).get(thread) is None


def test_a_revoked_keys_owner_leaves_the_templates() -> None:
    c, owner = Cluster(), "user-4711"
    root = c.new_key("root", "admin,erase")
    c.use_key(root)
    device = json.loads(c.cli("key", "create", "device", "--roles=read,write", f"--owner={owner}", "--json"))
    c.use_key(device["key"])
    c.call("/v1/templates/check", {"templates": ["memories/{owner}"]})
    c.use_key(root)
    c.cli("key", "revoke", device["id"])
    c.erase(owner)
    promise(within(10, lambda: owner not in c.cli("templates", "list")), "the cluster keeps an erased user's name")
