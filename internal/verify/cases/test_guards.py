"""A guard keeps a run from saving back a memory that another has erased by its key."""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Json, name, record, until
from verdict import promise

NOTES, DIARY = {"namespace": ["notes"]}, {"namespace": ["diary"]}


def after_version_5() -> Cluster:
    c = Cluster(version=5)
    c.upgrade()
    return c


def guard_of_a_read(c: Cluster, owner: str, path: str) -> Json:
    c.put(owner, path, "secret")
    reply = c.call("/v1/memories/get", {"owner": owner, **name(path)})
    seen = {"epoch": reply["epoch"], "era": reply["era"]}
    read = {**name(path), **seen, "revision": reply["memory"]["revision"]}
    return {"owner_id": reply["owner_id"], **seen, "reads": [read]}


def save(c: Cluster, owner: str, path: str, guard: Json) -> str:
    batch = {"owner": owner, "operations": [{"put": record(path, "secret")}], "guard": guard}
    return c.insist("/v1/memories/batch", batch).code


def check_that_only_its_own_erase_stops_it(c: Cluster, owner: str, guard: Json) -> None:
    c.erase(owner, "diary/other")
    assert save(c, owner, "diary/1", guard) == "ok"
    c.erase(owner, "diary/1")
    code = save(c, owner, "diary/1", guard)
    promise(not c.get(owner, "diary/1"), "the erased memory is back")
    assert code == "stale_epoch"


def read_by_a_name_that_is_rolled_back(c: Cluster) -> None:
    c.admin("migrations/start", name="bad", version=2, **{"from": NOTES, "to": {"namespace": ["journal"]}})
    until(lambda: c.admin("migrations/get", name="bad")["state"] == "moved")
    guard = guard_of_a_read(c, "ana", "journal/1")
    c.admin("migrations/rollback", name="bad", evict=True)
    until(lambda: c.admin("migrations/get", name="bad")["state"] == "rolled_back")
    c.rekey(NOTES, DIARY)
    check_that_only_its_own_erase_stops_it(c, "ana", guard)


def test_a_guard_follows_a_name_that_was_rolled_back() -> None:
    read_by_a_name_that_is_rolled_back(Cluster())


def test_after_version_5_a_guard_follows_a_name_that_was_rolled_back() -> None:
    read_by_a_name_that_is_rolled_back(after_version_5())


def test_a_guard_follows_a_rekey_of_some_owners_who_are_then_renamed() -> None:
    c = Cluster()
    guard = guard_of_a_read(c, "acme:ana", "notes/1")
    c.rekey({**NOTES, "owner": "acme:{id}"}, DIARY)
    c.rekey({"owner": "acme:{id}"}, {"owner": "globex:{id}"})
    check_that_only_its_own_erase_stops_it(c, "globex:ana", guard)


def test_after_version_5_guards_that_come_together_hold_after_many_erases() -> None:
    c = after_version_5()
    for i in range(9):
        c.batch("ana", [{"erase": {"scope": "key", **name(f"old/{i}-{j}")}} for j in range(500)])
    guards = {f"notes/{i}": guard_of_a_read(c, "ana", f"notes/{i}") for i in range(8)}
    for path in guards:
        c.erase("ana", path)
    with ThreadPoolExecutor(len(guards)) as pool:
        codes = set(pool.map(lambda path: save(c, "ana", path, guards[path]), guards))
    promise(not c.keys("ana"), "erased memories are back")
    assert codes == {"stale_epoch"}
