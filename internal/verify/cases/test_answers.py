import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from harness import DAY, Cluster, Reply, name, outlast, record, until
from mocks import Request, serve
from verdict import promise


def test_a_fused_search_leaves_out_no_memory_of_an_earlier_model_in_silence() -> None:
    size = 4

    def embed(request: Request) -> tuple[int, bytes]:
        texts = json.loads(request.body)["input"]
        vectors = [([0.1, 1.0] if "van" in text else [1.0, 0.1]) + [0.0] * (size - 2) for text in texts]
        return 200, json.dumps({"data": [{"index": i, "embedding": v} for i, v in enumerate(vectors)]}).encode()

    c = Cluster(gateway_flags=[f"--embed-url={serve(embed)}/v1", "--embed-model=mock"])
    search = {"owner": "ana", "query": "pet"}
    c.put("ana", "cat", {"text": "adopted a kitten"})
    assert c.call("/v1/memories/search", search)["memories"]
    size = 8
    c.put("ana", "car", {"text": "drives a van"})
    reply = c.insist("/v1/memories/search", search)
    if reply.code == "ok":
        keys = [memory["key"] for memory in reply.body["memories"]]
        promise("cat" in keys, f"a search for a pet gives {keys}")


def test_the_repeat_of_a_batch_that_ends_a_thread_does_not_call_it_empty() -> None:
    c = Cluster()
    c.put("ana", "trip/messages/1", "hello", DAY, expires_with=["trip"])
    read_and_close = [{"get": name("trip/messages/1")}, {"put": record("trip/state", ttl=1, expires_with=["trip"])}]
    first = c.batch("ana", read_and_close, once="close")
    outlast(first[1]["expires_at"])
    again = c.batch("ana", read_and_close, once="close")[0]
    promise(again.get("error") or again["memory"], "the repeat's get shows the batch's own write")


def test_a_receipt_counts_the_derived_memories_of_a_thread_that_begins_anew() -> None:
    c, count = Cluster(), 30_000
    for owner in "abcde":  # the thread must begin anew before the sweep has ended
        c.put(owner, "turn")
        derived = (
            record(f"trip/{n}", ttl=DAY, expires_with=["trip"], derived_from=[name("turn")]) for n in range(count)
        )
        c.put_all(owner, derived, at_once=500)
        close = record("trip/last", ttl=0.01, expires_with=["trip"])
        receipt = c.batch(owner, [{"erase": {"scope": "key", **name("turn")}}, {"put": close}])[0]["receipt"]
        time.sleep(0.05)
        c.put(owner, "trip/new", ttl=DAY, expires_with=["trip"])
        counted = derived_erased(c, receipt)
        promise(counted == count, f"the receipt counts {counted} of {count} memories")


def derived_erased(c: Cluster, receipt: str) -> int:
    until(lambda: c.receipt(receipt).get("derived_erased") is not None)
    return int(c.receipt(receipt)["derived_erased"])


def test_a_list_by_key_starts_at_a_key_that_it_has_shown_during_a_rekey() -> None:
    c = Cluster()
    c.put("ana", "mem/notes/1")
    c.put("ana", "mem/prefs/tea")
    c.start_rekey(
        {"namespace": ["mem", "notes"], "key": "{id}"}, {"namespace": ["mem", "episodic"], "key": "note:{id}"}
    )
    until(lambda: c.rekey_is("moved"))
    c.app_version += 1
    by_key = {"owner": "ana", "namespace": ["mem"], "order": "key"}
    assert [memory["key"] for memory in c.call("/v1/memories/list", by_key)["memories"]] == ["note:1", "tea"]
    code = c.insist("/v1/memories/list", {**by_key, "start": "tea"}).code
    promise(code != "conflict", "a start at the list's own key gets conflict")
    assert code == "ok"


def test_a_small_batch_into_a_large_thread_is_saved_after_a_rekey() -> None:
    c = Cluster(shards=1)
    c.put_all("ana", (record(f"chats/{n:07}", "x" * 6000, expires_with=["chats"], index=False) for n in range(14_000)))
    c.rekey({"namespace": ["chats"]}, {"namespace": ["threads"]})
    puts = [{"put": record(f"threads/{n:07}", expires_with=["threads"], index=False)} for n in range(20_000, 20_200)]
    code = c.insist("/v1/memories/batch", {"owner": "ana", "operations": puts}).code
    promise(code != "too_large", "200 puts of one byte get too_large")
    assert code == "ok"


def test_a_cursor_does_not_lead_on_into_another_owners_memories() -> None:
    walk_on_after_the_name_is_given_away(Cluster())


def test_after_version_5_a_cursor_leads_into_no_other_owners_memories() -> None:
    c = Cluster(version=5)
    c.upgrade()
    walk_on_after_the_name_is_given_away(c)


def walk_on_after_the_name_is_given_away(c: Cluster) -> None:
    for owner in "old", "heir":
        for key in "123":
            c.put(owner, key, owner)
    first = {"owner": "old", "order": "key", "limit": 1}
    cursor = c.call("/v1/memories/list", first)["cursor"]
    c.erase("old")
    c.rekey({"owner": "heir"}, {"owner": "old"})
    reply = c.insist("/v1/memories/list", {**first, "cursor": cursor})
    promise(reply.code != "ok" or not reply.body["memories"], "the walk goes on with the name's next holder")


def test_a_renewing_list_is_served_at_its_first_try_beside_erases_of_sources() -> None:
    c, deadline = Cluster(nodes=3, shards=1), time.monotonic() + 20
    c.put_all("ana", (record(f"facts/old{n}", ttl=DAY) for n in range(60)))

    def derive_and_erase(key: str) -> None:
        while time.monotonic() < deadline:
            c.put("ana", f"turns/{key}", ttl=DAY)
            c.put("ana", f"facts/{key}", ttl=DAY, derived_from=[name(f"turns/{key}")])
            c.erase("ana", f"turns/{key}")

    renew, codes = {"owner": "ana", "namespace": ["facts"], "limit": 10, "refresh_ttl": True}, set()
    with ThreadPoolExecutor() as pool:
        pool.map(derive_and_erase, "abcd")
        while time.monotonic() < deadline:
            codes.add(c.attempt("/v1/memories/list", renew, headers={"Idempotency-Key": uuid.uuid4().hex}).code)
    promise("not_repeatable" not in codes, "a list under a new key gets not_repeatable")
    assert "ok" in codes


def test_the_repeat_of_an_applied_write_is_not_refused_as_below_the_floor() -> None:
    c, put = Cluster(), {"owner": "ana", **record("note")}
    c.call("/v1/memories/put", put, once="applied")
    until(lambda: c.admin("floor/raise", fleet="app", version=2, evict=True)["state"] == "raised")
    for key, code in ("applied", "outcome_unknown"), ("new", "below_floor"):
        assert c.attempt("/v1/memories/put", put, headers={"Idempotency-Key": key}).code == code


def test_copies_of_a_large_renewing_list_leave_the_deadlines_that_they_show() -> None:
    c, everything = Cluster(shards=1), {"owner": "ana", "limit": 1000}
    c.put_all("ana", (record(f"note{n}", ttl=DAY) for n in range(1000)))

    def renew(key: str) -> Reply:
        return c.attempt("/v1/memories/list", {**everything, "refresh_ttl": True}, headers={"Idempotency-Key": key})

    with ThreadPoolExecutor() as pool:
        for _ in range(20):
            answered = [reply for reply in pool.map(renew, [uuid.uuid4().hex] * 2) if reply.code == "ok"]
            stored = c.call("/v1/memories/list", everything)["memories"]
            promise(all(reply.body["memories"] == stored for reply in answered), "one call has renewed a record twice")


def test_an_erased_tenants_key_gains_no_owners_in_a_part_of_its_prefix() -> None:
    c = Cluster()
    c.put("acme:ana", "note")
    c.put("globex:bo", "secret")
    c.use_key(c.new_key("root", "admin,read,erase"))
    acme = c.new_key("acme", "read", "--owner-prefix=acme:")
    c.erase("acme:ana")
    if c.start_rekey({"owner": "globex:{id}"}, {"owner": "acme:bought:{id}"}).code != "conflict":
        c.commit_rekey()
    c.use_key(acme)
    promise(not c.get("acme:bought:bo", "secret"), "the erased tenant's key reads another's memory")


def test_a_time_without_seconds_compares_as_an_instant() -> None:
    c = Cluster()
    c.put("ana", "call", {"due": "2027-01-05T14:00+02:00"})
    page = c.call("/v1/memories/list", {"owner": "ana", "filter": {"due": {"$lt": "2027-01-05T13:00:00Z"}}})
    promise(page["memories"], "12:00 in UTC is not before 13:00")


def test_another_model_under_a_used_idempotency_key_is_a_conflict() -> None:
    c = Cluster()

    def put(model: str) -> str:
        body = {"owner": "ana", **record("note", embedding=[1, 0], embedding_model=model)}
        return c.insist("/v1/memories/put", body, once="first").code

    assert put("small") == put("small") == "ok"
    promise(put("large") == "conflict", "a put with another model is said to be saved")
