"""Clusters and backups with the policies of older store versions."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, binary, outlast, restored, until, within
from verdict import open_bug, promise

TO_EPISODIC = {"namespace": ["notes"], "key": "{id}"}, {"namespace": ["episodic"], "key": "note:{id}"}


def cap(c: Cluster, namespace: str, *flags: str) -> None:
    c.cli("policy", "set", namespace, "--max-ttl=4s", "--version=1", "--wait", *flags)


def fence_on_version_5(c: Cluster) -> None:
    c.upgrade(5)
    call = {"fleet": "store", "version": 5, "evict": True, "despite_doubts": True}
    until(lambda: c.insist("/v1/admin/floor/raise", call).body.get("state") == "fencing")


def restarted(c: Cluster) -> Cluster:
    c.upgrade()
    return c


def fencing(c: Cluster) -> Cluster:
    fence_on_version_5(c)
    return restarted(c)


def confirmed(c: Cluster) -> Cluster:
    fence_on_version_5(c)
    cap(c, "notes", "--confirm")
    c.raise_store_floor(5)
    return restarted(c)


def by_way_of_version_6(c: Cluster) -> Cluster:
    c.upgrade(6)
    await_restatement(c)
    return restarted(c)


def from_its_backup(c: Cluster) -> Cluster:
    c.cli("backup", "take", target := Path("backups").absolute())
    c.stop()
    return restored(target, c.app_version)


def await_restatement(c: Cluster) -> None:
    until(lambda: c.admin("status")["floors"]["store"] >= 5)
    time.sleep(2)  # the leader's next tick
    until(lambda: all(policy["state"] == "active" for policy in c.admin("status")["policies"]))


@pytest.mark.parametrize("upgraded", [restarted, fencing, confirmed, by_way_of_version_6, from_its_backup])
def test_a_policy_of_version_4_ends_no_key_that_was_never_in_its_namespace(
    upgraded: Callable[[Cluster], Cluster],
) -> None:
    c = Cluster(version=4)
    cap(c, "notes")
    hidden = c.put("ana", "notes/hidden")
    c.rekey(*TO_EPISODIC)
    outlast(hidden["expires_at"])
    await_restatement(c := upgraded(c))
    c.put("ana", "episodic/other")
    c.put("ana", "episodic/note:")
    outlast(c.put("ana", "episodic/note:capped")["expires_at"])
    promise(c.keys("ana") == ["note:", "other"], "the policy has not ended just the memories of its namespace")


def test_a_policy_of_version_2_follows_only_the_rekeys_that_came_after_it() -> None:
    c = Cluster(version=2)
    cap(c, "chat")
    c.rekey({"namespace": ["chat", "facts"]}, {"namespace": ["facts"]})
    c.rekey({"namespace": ["notes", "work"]}, {"namespace": ["work"]})
    cap(c, "notes")
    await_restatement(restarted(c))
    c.put("ana", "work/kept")
    outlast(c.put("ana", "facts/capped")["expires_at"])
    promise(c.keys("ana") == ["kept"], "a policy has ended a memory that had left its namespace before")
    assert [policy["namespace"] for policy in c.admin("status")["policies"] if policy.get("in_doubt")] == [["notes"]]


def test_after_version_4_a_rekey_adds_a_prefix_in_a_namespace_with_a_policy() -> None:
    c = Cluster(version=4)
    cap(c, "notes")
    c.upgrade()
    promise(c.start_rekey(*TO_EPISODIC).code == "ok", "a re-key that version 4 accepted is refused")


@pytest.mark.parametrize("answer", ["follows", "stays"])
def test_a_restore_asks_whether_a_policy_of_version_2_caps_what_has_left_its_namespace(answer: str) -> None:
    c = Cluster(version=2)
    cap(c, "chat")
    c.rekey({"namespace": ["chat", "facts"]}, {"namespace": ["facts"]})
    assert c.put("ana", "facts/before")["expires_at"]
    c.cli("backup", "take", target := Path("backups").absolute())
    c.stop()
    refusal = Cluster().try_cli("restore", target)
    promise(refusal.returncode and """--policy-follows '["chat"]'""" in refusal.stderr, "the restore has guessed")
    await_restatement(c := restored(target, c.app_version, f'--policy-{answer}=["chat"]'))
    capped = c.put("ana", "facts/after")["expires_at"]
    promise(bool(capped) == (answer == "follows"), "the policy does not reach as far as the operator has said")
    assert c.put("ana", "chat/after")["expires_at"]
    assert not any(policy.get("in_doubt") for policy in c.admin("status")["policies"])


def test_a_restored_policy_of_version_2_follows_a_rekey_that_came_after_its_backup() -> None:
    c = Cluster(version=2)
    c.rekey({"namespace": ["chat", "old"]}, {"namespace": ["old"]})
    cap(c, "chat")
    c.cli("backup", "take", target := Path("backups").absolute())
    c.rekey({"namespace": ["chat", "facts"]}, {"namespace": ["facts"]})
    c.stop()
    await_restatement(c := restored(target, c.app_version, "--policy-stays=chat"))
    promise(c.put("ana", "facts/after")["expires_at"], "the policy has let go of memories that it was meant for")
    promise(not c.put("ana", "old/after")["expires_at"], "it caps what had left before it was set")


def test_an_upgrade_while_the_target_is_away_serves_lists_under_a_policy() -> None:
    upgrade_without_the_target(Cluster(version=4))


@open_bug
def test_an_upgrade_from_version_2_while_the_target_is_away_serves_lists_under_a_policy() -> None:
    upgrade_without_the_target(Cluster(version=2))


def upgrade_without_the_target(c: Cluster) -> None:
    cap(c, "notes")
    c.cli("backup", "take", target := Path("backups").absolute())
    c.stop()
    target.rename("away")
    target.touch()
    c.binary = binary()
    c.start(wait=False)
    c.put("ana", "other/1")
    refused = within(20, lambda: c.attempt("/v1/memories/list", {"owner": "ana"}).code == "unavailable")
    promise(not refused, "lists are refused once the shard has the restated policy")
