"""The records of a thread end together."""

import time

from lethe import Lethe

from harness import DAY, Cluster, name, record, until
from verdict import promise


def test_a_thread_outlasts_a_raise_beside_a_rekey_that_is_rolled_back() -> None:
    c = Cluster(version=5)
    for key in "a:1", "b:1":
        c.put("ana", f"messages/{key}", ttl=DAY, expires_with=["messages"])
    old, new = {"namespace": ["messages"], "key": "{t}:{n}"}, {"namespace": ["talks", "{t}"], "key": "{n}"}
    assert c.start_rekey(old, new).code == "ok"
    until(lambda: c.rekey_is("moved"))
    c.upgrade()
    time.sleep(5)  # for the raise's pass over the rows
    c.admin("migrations/rollback", name="to-2", evict=True)
    until(lambda: c.rekey_is("rolled_back"))
    last = c.put("ana", "messages/b:2", ttl=2 * DAY, expires_with=["messages"])
    promise(c.get("ana", "messages/b:1")["expires_at"] == last["expires_at"], "the older records expire alone")


def test_a_put_ends_no_record_outside_its_thread_and_a_doubt_can_be_mended() -> None:
    c = Cluster(version=5)
    c.rekey({"namespace": ["chats"]}, {"namespace": ["chats", "v2"]})
    c.rekey({"namespace": ["notes"], "key": "note:{id}"}, {"namespace": ["chats"], "key": "note:{id}"})
    note = {"owner": "ana", **name("chats/v2/note:1"), "value": 1}
    c.call("/v1/memories/put", {**note, "keep_until_erased": True, "expires_with": ["chats"]})
    c.upgrade()
    c.put("ana", "notes/scratch", ttl=2, expires_with=["notes"])
    time.sleep(5)
    promise(c.get("ana", "chats/v2/note:1"), "a put into notes has ended a record of chats")

    thread = {"ttl_seconds": DAY, "expires_with": ["chats", "v2"]}
    another = {**note, "key": "note:2", **thread}
    assert c.insist("/v1/memories/put", another).code == "conflict"
    export = c.try_cli("export")
    assert export.returncode != 0
    assert "note:1" in export.stderr
    c.call("/v1/memories/put", {**note, **thread})
    last = c.call("/v1/memories/put", another)
    promise(c.get("ana", "chats/v2/note:1")["expires_at"] == last["expires_at"], "the mended record expires alone")
    assert len(c.cli("export").splitlines()) == 2


def test_a_list_finds_all_records_in_doubt_for_their_mend() -> None:
    c, thread = Cluster(version=5), ["chats", "v2"]
    c.rekey({"namespace": ["chats"]}, {"namespace": thread})
    c.put_all("ana", (record(f"chats/v2/{i}", expires_with=["chats"]) for i in range(1100)))
    c.put("ana", "chats/v2/alone")
    c.upgrade()
    elsewhere = {"owner": "ana", **record("other/1", expires_with=["other"])}
    assert c.insist("/v1/memories/put", elsewhere).code == "conflict"
    assert c.get("ana", "chats/v2/0")["thread_in_doubt"]

    lethe = Lethe(c.url, version=c.app_version)
    doubts = [each for each in lethe.all("ana") if each.thread_in_doubt]
    assert len(doubts) == 1100
    for old in doubts:
        lethe.put("ana", old.namespace, old.key, old.value, ttl=DAY, expires_with=thread, if_revision=old.revision)
    assert not any(each.thread_in_doubt for each in lethe.all("ana"))
    c.call("/v1/memories/put", elsewhere)
    assert len(c.cli("export").splitlines()) == 1102
