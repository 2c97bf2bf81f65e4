"""The records of a thread end together."""

import time

from harness import DAY, Cluster, until
from verdict import open_race, promise


@open_race("the pass must come before the rollback")
def test_a_thread_outlasts_a_raise_beside_a_rekey_that_is_rolled_back() -> None:
    c = Cluster(version=5)
    for key in "a:1", "b:1":
        c.put("ana", f"messages/{key}", ttl=DAY, expires_with=["messages"])
    old, new = {"namespace": ["messages"], "key": "{t}:{n}"}, {"namespace": ["talks", "{t}"], "key": "{n}"}
    assert c.start_rekey(old, new).code == "ok"
    until(lambda: c.rekey_is("moved"))
    c.upgrade()
    c.raise_store_floor(6)
    time.sleep(5)  # for the raise's pass over the rows
    c.admin("migrations/rollback", name="to-2", evict=True)
    until(lambda: c.rekey_is("rolled_back"))
    last = c.put("ana", "messages/b:2", ttl=2 * DAY, expires_with=["messages"])
    promise(c.get("ana", "messages/b:1")["expires_at"] == last["expires_at"], "the older records expire alone")
