"""One lifetime, lists by key, and checks."""

import json
import subprocess

import pytest

from lethe import Check, InvalidRequestError, Lethe, List, NotFoundError, Put

CHAT = ("chats", "trip")


def say(key, ttl=60):
    return Put(CHAT, key, key, ttl=ttl, expires_with=CHAT)


def test_a_thread_has_one_lifetime_an_order_and_checks(lethe, owner):
    *_, last, checked = lethe.batch(owner, [say("b"), say("d"), say("c"), say("a", 600), Check(CHAT, "b")])
    assert (checked.revision, checked.expires_at) == (1, last.expires_at)
    with pytest.raises(NotFoundError):
        lethe.batch(owner, [say("bb"), Check(CHAT, "e")])
    assert [m.key for m in lethe.list(owner, CHAT, order="key", limit=3)] == ["a", "b", "c"]
    assert [m.key for m in lethe.all(owner, order="-key", start="b", end="d")] == ["c", "b"]
    assert lethe.get(owner, CHAT, "d").memory.expires_with == CHAT


@pytest.mark.parametrize(
    ("op", "cause"),
    [
        (List(order="value"), "order must be"),
        (List(start="a"), "go with order"),
        (List(order="key", end=""), "end is empty"),
        (Put(["a"], "k", 1, ttl=1, expires_with=["b"]), "its first labels"),
    ],
)
def test_bad_input_is_refused(other, owner, op, cause):
    with pytest.raises(InvalidRequestError, match=cause):
        other.batch(owner, [op])


def test_an_export_brings_a_thread_to_another_cluster(endpoint, own_cluster, other, owner):
    other.batch(owner, [say("a"), say("b")])
    lines = subprocess.check_output(["lethe", "export", f"--owner={owner}", f"--endpoint={endpoint}"])
    assert [json.loads(line)["expires_with"] for line in lines.splitlines()] == [list(CHAT)] * 2
    subprocess.run(["lethe", "import", f"--endpoint={own_cluster.endpoints[0]}", "-"], input=lines, check=True)
    with Lethe(own_cluster.endpoints[0]) as there:
        [last] = there.batch(owner, [say("c", 600)])
        assert [m.expires_at for m in there.list(owner)] == [last.expires_at] * 3
