"""What a re-key must refuse, and what is answered after one."""

import pytest

from harness import Cluster, record, until
from verdict import open_bug, promise


def test_a_touch_hides_no_collision_from_a_rekeys_check() -> None:
    c = Cluster(shards=1)
    c.put("ana", "chats/trip/messages/1", ttl=3600, expires_with=["chats", "trip"])
    c.put_all("ana", (record(f"chats/other/messages/{n}") for n in range(5000)), at_once=1000)
    layouts = {"from": {"namespace": ["chats", "{t}", "messages"]}, "to": {"namespace": ["talks", "{t}", "messages"]}}
    c.admin("migrations/start", name="to-2", version=2, rows_per_second=10, **layouts)
    until(lambda: c.admin("migrations/get", name="to-2")["to_move"])
    c.attempt(
        "/v1/memories/touch",
        {"owner": "ana", "namespace": ["chats", "trip", "messages"], "key": "1", "ttl_seconds": 3600},
    )
    c.cli("migrate", "throttle", "to-2", "max")
    until(lambda: c.rekey_is("moved") or c.rekey_is("refused"))
    promise(c.rekey_is("refused"), "the re-key has split a thread")


def late_puts_after_a_rekey(c: Cluster) -> set[str]:
    """Closes ten names, and gives half of them to owners who have memories."""
    for n in range(10):
        c.put(f"old:{n}" if n % 2 else f"old:other-{n}", "note")
        assert c.call("/v1/erase", {"owner": f"new:{n}", "scope": "owner"})["closed"]
    c.rekey({"owner": "old:{id}"}, {"owner": "new:{id}"})
    return {c.insist("/v1/memories/put", {"owner": f"new:{n}", **record("late")}).code for n in range(10)}


def test_a_rekey_opens_no_closed_name() -> None:
    c = Cluster(shards=4)
    promise(late_puts_after_a_rekey(c) == {"owner_closed"}, "late work for an erased user is saved")
    c.put("new:other-0", "more")
    c.call("/v1/owners/reopen", {"owner": "new:1"})
    c.put("new:1", "more")
    assert len(c.keys("new:1")) == len(c.keys("new:other-0")) == 2


def test_an_undone_rekey_closes_no_reopened_name() -> None:
    c = Cluster()
    assert late_puts_after_a_rekey(c) == {"owner_closed"}
    c.call("/v1/owners/reopen", {"owner": "new:1"})
    c.rekey({"owner": "new:{id}"}, {"owner": "third:{id}"})
    c.rekey({"owner": "third:{id}"}, {"owner": "new:{id}"})
    codes = [c.insist("/v1/memories/put", {"owner": f"new:{n}", **record("more")}).code for n in (1, 3, 10)]
    promise(codes == ["ok", "owner_closed", "ok"], f"a reopened, a closed and a new name get {codes}")


@pytest.mark.parametrize("limit", ["--rate=1", "--bytes-per-second=1024"])
def test_an_owners_first_write_by_a_given_name_is_within_the_rate(limit: str) -> None:
    c = Cluster()
    c.use_key(c.new_key("root", "admin,write"))
    c.rekey({"owner": "old:{id}"}, {"owner": "new:{id}"})
    c.put("new:ana", "note")  # so the gateway knows of the re-key
    c.use_key(c.new_key("slow", "write", limit))
    batch = {"owner": "new:bo", "operations": [{"put": record(f"notes/{n}")} for n in range(200)]}
    reply = c.attempt("/v1/memories/batch", batch, headers={"Idempotency-Key": "first"})
    promise(reply.code == "ok", "the batch has used up its own key's rate")


@open_bug
def test_at_floor_7_a_rekey_opens_no_closed_name() -> None:
    c = Cluster(version=7)
    c.upgrade()
    promise(late_puts_after_a_rekey(c) == {"owner_closed"}, "late work for an erased user is saved")


def test_an_erase_by_a_retired_name_says_what_it_has_found() -> None:
    c = Cluster()
    c.put("ana", "chat/facts/1")
    c.put_all("ana", (record(f"chat/turns/{n}") for n in range(40000)), at_once=1000)
    c.rekey({"namespace": ["chat", "facts"]}, {"namespace": ["facts"]})
    c.call("/v1/erase", {"owner": "ana", "scope": "namespace", "namespace": ["chat"]})
    reply = c.call("/v1/erase", {"owner": "ana", "scope": "namespace", "namespace": ["chat", "facts"]})
    assert not c.keys("ana")
    promise(reply.get("found") is not False, "an erase that took a live memory says that it found none")
