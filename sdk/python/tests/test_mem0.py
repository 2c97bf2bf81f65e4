"""mem0 beside its default store, and with several user_ids in one owner. mem0 is imported late."""

import copy
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from datetime import UTC, datetime
from http.server import ThreadingHTTPServer

import pytest
from conftest import dev, migrate, rename
from test_adapters import stored, texts
from turns import SECRET, example, mem0_memories

from lethe import ConflictError, InvalidRequestError, Lethe, StaleEpochError


@pytest.fixture
def mem0(other, owner):
    """Gives a new Memory whose model extracts these facts."""

    def make(*facts, user_id="ana"):
        memories = copy.copy(mem0_memories())
        memories.llm = example("mem0").Scripted(*facts)
        return memories.of(other.user(owner, ttl=600), user_id=user_id)

    return make


@pytest.mark.parametrize("bo", ["bo", "*", "the owner"])
def test_a_user_id_never_gets_or_erases_anothers_memory(mem0, other, owner, bo):
    bo = owner if bo == "the owner" else bo
    [added] = mem0(f"Has {SECRET}").add(f"I have {SECRET}", user_id="ana")["results"]
    before, memory = stored(other, owner), mem0("Has a bike", user_id=bo)
    memory.add("What do I have?", user_id=bo)
    assert SECRET not in memory.llm.prompt
    filters = {"user_id": bo}
    assert texts(memory.search("Has", filters=filters)) == texts(memory.get_all(filters=filters)) == ["Has a bike"]
    assert (memory.get(added["id"]), memory.history(added["id"])) == (None, [])
    for call in memory.delete, lambda id: memory.update(id, "Is well"):
        with pytest.raises(ValueError, match="not found"):
            call(added["id"])
    memory.delete_all(user_id=bo)
    memory.reset()
    assert stored(other, owner) == before


@pytest.mark.parametrize("new_id", ["new-ana", "old-ana"])
def test_the_memories_follow_a_re_key_of_their_owner(tmp_path, new_id):
    memories = copy.copy(mem0_memories())
    memories.llm = example("mem0").Scripted(f"Has {SECRET}")
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, Lethe(cluster.endpoints[0], version=2) as lethe:
        [added] = memories.of(lethe.user("old-ana", ttl=600)).add(SECRET, user_id="old-ana", run_id="a")["results"]
        rename(cluster.endpoints[0], "owners", "old-{id}", "new-{id}")
        old, new = (
            memories.of(lethe.user("old-ana")),
            memories.of(lethe.user("new-ana", ttl=600), user_id=new_id),
        )
        new.add("Has a bike", user_id=new_id, infer=False)
        for memory, user_id in (old, "old-ana"), (new, new_id):
            assert texts(memory.search("Has", filters={"user_id": user_id})) == ["Has a bike", f"Has {SECRET}"]
            assert not any(each.get("metadata") for each in memory.get_all(filters={"user_id": user_id})["results"])
        assert new.get(added["id"])["user_id"] == new_id
        new.delete_all(run_id="a")
        assert SECRET not in stored(lethe, "new-ana")
        memories.of(lethe.user("old-ana")).reset()
        assert not lethe.list("new-ana")


def save_as_released(lethe, owner, user_id, text):
    """Those records say nothing of guests, and their messages have no user_id."""
    embedding = example("mem0").Scripted().embed(text, "add")
    lethe.put(owner, ["mem0", "memories"], text, {"data": text, "user_id": user_id}, ttl=600, embedding=embedding)
    lethe.put(owner, ["mem0", "messages", f"user_id={user_id}"], "1", {"role": "user", "content": text}, ttl=600)


def test_the_owner_gets_no_unmarked_memory_of_another_user_id(mem0, other, owner):
    save_as_released(other, owner, "bo", SECRET)
    before, filters = stored(other, owner), {"user_id": owner}
    save_as_released(other, owner, owner, "Has a bike")
    assert texts(mem0(user_id=None).get_all(filters=filters)) == ["Has a bike"]
    assert texts(mem0(user_id=None).search(SECRET, filters=filters, top_k=1, threshold=0)) == ["Has a bike"]
    assert mem0(user_id=None).get(SECRET) is None
    mem0(user_id=None).reset()
    assert stored(other, owner) == before


@pytest.mark.parametrize("ana", ["ana", "a\N{ZERO WIDTH NON-JOINER}na"])
def test_unmarked_memories_follow_a_re_key_of_their_owner(tmp_path, ana):
    old, new = f"old-{ana}", f"new-{ana}"

    def owners_texts(lethe):
        return texts(mem0_memories().of(lethe.user(new)).get_all(filters={"user_id": new}))

    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster:
        url = cluster.endpoints[0]
        with Lethe(url, version=2) as lethe:
            save_as_released(lethe, old, old, "Has a bike")
            save_as_released(lethe, old, "old-bo", SECRET)
            rename(url, "owners", "old-{id}", "new-{id}")
            assert owners_texts(lethe) == ["Has a bike"]
        subprocess.run(["lethe", "floor", "raise", "4", "--wait", "--evict", f"--endpoint={url}"], check=True)
        migrate(url, "commit", "owners")
        with Lethe(url, version=4) as lethe:
            assert owners_texts(lethe) == ["Has a bike"]
            mem0_memories().of(lethe.user(new)).reset()
            assert {each.value.get("data") or each.value["content"] for each in lethe.list(new)} == {SECRET}


def test_unmarked_memories_are_the_owners_during_a_second_re_key(tmp_path):
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster:
        with Lethe(url := cluster.endpoints[0]) as lethe:
            save_as_released(lethe, "old-ana", "old-ana", SECRET)
        rename(url, "owners", "old-{id}", "mid-{id}")
        subprocess.run(["lethe", "floor", "raise", "4", "--wait", "--evict", f"--endpoint={url}"], check=True)
        migrate(url, "commit", "owners")
        migrate(url, "start", "again", "--version=5", '--from={"owner":"mid-{id}"}', '--to={"owner":"new-{id}"}')
        with Lethe(url, version=5) as lethe:
            memory = mem0_memories().of(lethe.user("new-ana"))
            assert texts(memory.get_all(filters={"user_id": "new-ana"})) == [SECRET]
            memory.reset()
            assert not lethe.list("new-ana")


def save_only_a_message(lethe, owner, scope):
    """As a released add does if its model draws no memory."""
    lethe.put(owner, ["mem0", "messages", scope], "1", {"role": "user", "content": SECRET}, ttl=600)


def test_a_reset_spares_the_unmarked_messages_of_a_user_id_without_memories(mem0, other, owner):
    save_only_a_message(other, owner, "user_id=bo")
    before = stored(other, owner)
    save_as_released(other, owner, owner, "Has a bike")
    mem0(user_id=None).reset()
    assert stored(other, owner) == before


@pytest.mark.parametrize(("ana", "escaped"), [("ana", "ana"), ("a=n%41", "a%3Dn%2541")])
def test_a_delete_takes_the_unmarked_messages_of_a_renamed_owner_without_memories(tmp_path, ana, escaped):
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, Lethe(url := cluster.endpoints[0], version=2) as lethe:
        save_only_a_message(lethe, f"old-{ana}", f"run_id=a&user_id=old-{escaped}")
        rename(url, "owners", "old-{id}", "new-{id}")
        mem0_memories().of(lethe.user(f"new-{ana}")).delete_all(run_id="a")
        assert not lethe.list(f"new-{ana}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the former name is a guest's, who has other anchors")
def test_a_delete_by_a_former_name_takes_what_was_derived_from_an_expired_memory(tmp_path):
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, Lethe(url := cluster.endpoints[0], version=2) as lethe:
        added = mem0_memories().of(lethe.user("old-ana", ttl=600)).add("Hi", user_id="old-ana", run_id="a", infer=False)
        derive_from_an_expired(lethe, "old-ana", added)
        rename(url, "owners", "old-{id}", "new-{id}")
        mem0_memories().of(lethe.user("new-ana"), user_id="old-ana").delete_all(run_id="a")
        assert not lethe.get("new-ana", ["profile"], "health")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new cluster has never known the former name")
def test_unmarked_memories_of_a_renamed_owner_follow_it_to_another_cluster(endpoint, owner, tmp_path):
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, Lethe(url := cluster.endpoints[0]) as lethe:
        save_as_released(lethe, f"old-{owner}", f"old-{owner}", SECRET)
        rename(url, "owners", "old-{id}", "new-{id}")
        subprocess.run(["lethe", "floor", "raise", "4", "--wait", "--evict", f"--endpoint={url}"], check=True)
        migrate(url, "commit", "owners")
        lines = subprocess.check_output(["lethe", "export", "-o", new := f"new-{owner}", f"--endpoint={url}"])
    subprocess.run(["lethe", "import", "-", f"--endpoint={endpoint}"], input=lines, check=True)
    with Lethe(endpoint) as lethe:
        assert texts(mem0_memories().of(lethe.user(new)).get_all(filters={"user_id": new})) == [SECRET]


@pytest.mark.parametrize("change", ["own delete", "another's update", "many runs"])
def test_an_erase_of_something_else_stops_no_add(mem0, other, owner, change):
    [added] = mem0().add("Has a bike", user_id="ana", infer=False)["results"]
    memory = mem0()
    memory.search("bike", filters={"user_id": "ana"})
    match change:
        case "own delete":
            memory.delete(added["id"])
        case "another's update":
            mem0().update(added["id"], "Has a car")
        case "many runs":
            for run in range(101):
                memory.add("Hello", user_id="ana", run_id=f"{run}", agent_id="a", infer=False)
    other.erase_key(owner, ["facts"], "seat")
    assert memory.add("Likes tea", user_id="ana", infer=False)["results"]


@pytest.mark.parametrize("then", ["add", "delete and add"])
@pytest.mark.parametrize("held_by", ["add", "search"])
def test_the_erase_of_an_anchor_alone_stops_who_holds_its_memory(mem0, other, owner, held_by, then):
    """So it is for a memory that came just after a delete had listed the keys."""
    memory = mem0()
    [added] = (memory if held_by == "add" else mem0()).add(SECRET, user_id="ana", infer=False)["results"]
    if held_by == "search":
        memory.search(SECRET, filters={"user_id": "ana"})
    [anchor] = other.get(owner, ["mem0", "memories"], added["id"]).memory.ancestors
    other.erase_key(owner, *anchor)
    if then == "delete and add":
        memory.vector_store.delete(added["id"])
    with pytest.raises(StaleEpochError):
        memory.add(SECRET, user_id="ana", infer=False)


@pytest.mark.parametrize("user_id", ["ana", None])
@pytest.mark.parametrize("ids", [(), ("run_id",), ("agent_id",), ("run_id", "agent_id")])
def test_a_delete_by_keys_takes_what_was_derived_from_an_expired_memory(mem0, other, owner, user_id, ids):
    def add(user_id, id):
        return mem0(user_id=user_id).add("Hello", user_id=user_id or owner, run_id=id, agent_id=id, infer=False)

    add("bo", "a")
    derive_from_an_expired(other, owner, add(user_id, "a"))
    mem0(user_id="bo").delete_all(run_id="a")
    mem0(user_id=user_id).delete_all(run_id="b")
    add("bo", "b")
    assert other.get(owner, ["profile"], "health")
    mem0(user_id=user_id).delete_all(user_id or owner, **dict.fromkeys(ids, "a"))
    assert not other.get(owner, ["profile"], "health")


def derive_from_an_expired(other, owner, added):
    name = ["mem0", "memories"], added["results"][0]["id"]
    other.put(owner, ["profile"], "health", SECRET, ttl=600, derived_from=[name])
    other.touch(owner, *name, ttl=0.01)
    while other.get(owner, *name):
        pass


@pytest.mark.parametrize("is_stale", [False, True])
@pytest.mark.parametrize("user_id", ["ana", None])
def test_a_reset_takes_what_was_derived_from_an_expired_memory(mem0, other, owner, user_id, is_stale):
    memory = mem0("Has a bike", user_id=user_id)
    derive_from_an_expired(other, owner, memory.add("Hello", user_id=user_id or owner))
    if is_stale:
        other.erase_namespace(owner, ["mem0", "messages"])
    memory.reset()
    assert not other.list(owner)


@pytest.mark.parametrize("before_request", range(4))
@pytest.mark.parametrize("user_id", ["ana", None])
def test_a_reset_spares_the_first_add_of_another_user_id(mem0, proxy, other, owner, user_id, before_request):
    def add_meanwhile(forward):
        adds.append(pool.submit(mem0(user_id="bo").add, "Has a bike", user_id="bo", infer=False))
        time.sleep(0.3)  # the add passes meanwhile, unless it must wait
        return forward()

    mem0(user_id=user_id).add(SECRET, user_id=user_id or owner, infer=False)
    adds = []
    proxy.faults += [*[lambda forward: forward()] * before_request, add_meanwhile]
    with ThreadPoolExecutor() as pool, Lethe(proxy.url) as lethe:
        mem0_memories().of(lethe.user(owner), user_id=user_id).reset()
        adds[0].result()
    assert [each.value["data"] for each in other.list(owner)] == ["Has a bike"]


@pytest.mark.parametrize("run_id", [None, "a"])
def test_a_delete_ends_beside_steady_adds(mem0, proxy, other, owner, run_id):
    def add_first(forward):
        mem0().add("likes tea", user_id="ana", run_id="a", infer=False)
        return forward()

    mem0().add(SECRET, user_id="ana", run_id="a", infer=False)
    proxy.faults += [add_first] * 400
    with Lethe(proxy.url) as lethe, pytest.raises(ConflictError) if run_id else nullcontext():
        mem0_memories().of(lethe.user(owner), user_id="ana").delete_all(user_id="ana", run_id=run_id)
    assert proxy.faults
    assert SECRET not in stored(other, owner)


def test_a_delete_by_a_scope_takes_its_messages_too(mem0, other, owner):
    for run_id, text in ("a", SECRET), ("a&b", "kept"):
        assert not mem0().add(text, user_id="ana", agent_id="planner", run_id=run_id)["results"]
    mem0().delete_all(run_id="a")
    assert [each.value["content"] for each in other.list(owner)] == ["kept"]


def test_a_delete_takes_the_history_that_has_outlived_its_memory(mem0, other, owner):
    [added] = mem0().add(SECRET, user_id="ana", infer=False)["results"]
    mem0().update(added["id"], "Is well")
    other.touch(owner, ["mem0", "memories"], added["id"], ttl=0.01)
    while other.get(owner, ["mem0", "memories"], added["id"]):
        pass
    mem0().reset()
    assert not other.list(owner)


@pytest.mark.parametrize("cluster", ["endpoint_at_floor_7", "endpoint_of_release_7"])
@pytest.mark.parametrize("user_id", ["ana", None])
def test_the_ids_select_at_floor_7(request, cluster, owner, user_id):
    ids = {"user_id": user_id or owner, "run_id": "a"}
    with Lethe(request.getfixturevalue(cluster), version=2) as lethe:
        memory = mem0_memories().of(lethe.user(owner, ttl=600), user_id=user_id)
        memory.add("likes tea", **ids, infer=False)
        assert texts(memory.search("likes tea", filters=ids)) == texts(memory.get_all(filters=ids)) == ["likes tea"]
        memory.delete_all(run_id="a")
        assert not lethe.list(owner)


def test_filters_look_into_lists_or_are_refused(mem0):
    for text, tags in {"private": ["private", "old"], "sport": ["sport"]}.items():
        mem0().add(text, user_id="ana", metadata={"tags": tags, "years": [2020]}, infer=False)
    for wanted, filters in [
        (["private"], {"tags": "private"}),
        (["private"], {"tags": {"eq": "private", "in": ["old"]}}),
        (["sport"], {"NOT": [{"tags": "private"}]}),
        (["private", "sport"], {"tags": {"ne": "other"}}),
        ([], {"missing": {"ne": "private"}}),
    ]:
        assert texts(mem0().get_all(filters={"user_id": "ana", **filters})) == wanted, filters
    with pytest.raises(InvalidRequestError, match="tags"):  # the default store would give it for "old"
        mem0().get_all(filters={"user_id": "ana", "tags": {"ne": "private"}})
    with pytest.raises(InvalidRequestError, match="years"):
        mem0().get_all(filters={"user_id": "ana", "NOT": [{"years": {"gte": 2000}}]})


def test_a_search_goes_beyond_one_page(mem0):
    for run in "ab":
        mem0(*(f"likes tea {run} {n}" for n in range(600))).add("Hello", user_id="ana")
    found = mem0().search("likes tea", filters={"user_id": "ana"}, top_k=100_000, threshold=0)
    assert len({*texts(found)}) == 1200


def test_expired_memories_crowd_out_no_other(mem0):
    mem0("likes green tea and cake").add("Hello", user_id="ana")
    mem0(*(f"likes tea{'!' * n}" for n in range(70))).add("Hello", user_id="ana", expiration_date="2020-01-01")
    options = {"filters": {"user_id": "ana"}, "top_k": 1}
    found = mem0().search("likes tea", threshold=0, **options)
    assert texts(found) == texts(mem0().get_all(**options)) == ["likes green tea and cake"]


def test_the_message_of_an_add_goes_with_its_memory_though_another_add_overlaps(mem0, other, owner, monkeypatch):
    memory = mem0(f"Has {SECRET}")

    def add_meanwhile(texts):  # as a parallel tool call would
        monkeypatch.undo()
        memory.llm = example("mem0").Scripted()
        with ThreadPoolExecutor() as pool:
            pool.submit(memory.add, "Hello", user_id="ana").result()
        return [[] for _ in texts]

    monkeypatch.setattr("mem0.memory.main.extract_entities_batch", add_meanwhile)
    [added] = memory.add(f"I have {SECRET}", user_id="ana")["results"]
    mem0().delete(added["id"])
    assert SECRET not in stored(other, owner)


def test_the_search_by_keywords_goes_by_text_alone(tmp_path, owner):
    from test_store import WideModel

    with ThreadingHTTPServer(("127.0.0.1", 0), WideModel) as model:
        threading.Thread(target=model.serve_forever, args=[0.01], daemon=True).start()
        embedding = f"--embed-url=http://127.0.0.1:{model.server_port}", "--embed-model=wide"
        with dev(tmp_path, "--nodes=1", "--shards=1", *embedding) as cluster, Lethe(cluster.endpoints[0]) as lethe:
            memory = mem0_memories().of(lethe.user(owner, ttl=600))
            for text in "likes tea", "owns a bike":
                memory.add(text, user_id=owner, infer=False)
            assert [row.payload["data"] for row in memory.vector_store.keyword_search("tea")] == ["likes tea"]
        model.shutdown()


def test_the_search_by_keywords_works_through_a_gateway_that_knows_no_embed(mem0, proxy, owner):
    def as_an_earlier_release(forward):
        if b'"embed"' not in proxy.seen[-1][1]:
            return forward()
        return 400, {}, b'{"error": {"code": "invalid_request", "message": "an unknown field"}}'

    mem0().add("likes tea", user_id="ana", infer=False)
    proxy.faults += [as_an_earlier_release] * 9
    with Lethe(proxy.url) as lethe:
        assert mem0_memories().of(lethe.user(owner), user_id="ana").vector_store.keyword_search("tea")


def test_an_add_takes_a_long_message_and_a_time(mem0):
    metadata = {"at": datetime(2030, 1, 31, tzinfo=UTC)}
    [added] = mem0("Writes a lot").add("😀" * 300_000, user_id="ana", metadata=metadata)["results"]
    assert mem0().get(added["id"])["metadata"] == {"at": "2030-01-31T00:00:00Z"}


@pytest.mark.parametrize("seed", range(3))
def test_random_calls_give_what_mem0s_default_store_gives(mem0, tmp_path, seed):
    from mem0 import Memory

    code = example("mem0")
    size = len(code.Scripted().embed("word", "add"))
    store = {"provider": "qdrant", "config": {"path": str(tmp_path), "embedding_model_dims": size}}
    reference = Memory.from_config({**code.CONFIG, "vector_store": store, "history_db_path": ":memory:"})
    reference.embedding_model = code.Scripted()

    def call(of, rng, text):
        user_id, run_id, tag, n = rng.choice(["ana", "bo"]), rng.choice("ab"), rng.choice("xyz"), rng.randrange(4)
        memory, mine = of(user_id), {"user_id": user_id}
        conditions = [{"run_id": run_id}, {"tags": tag}, {"tags": {"in": [tag, "x"]}}, {"NOT": [{"tags": tag}]}]
        conditions += [{"n": {"ne": n}}, {"n": {"gte": n}}, {"OR": [{"n": n}, {"tags": {"eq": tag}}]}]
        filters = mine | rng.choice(conditions)
        ids = [each["id"] for each in sorted(memory.get_all(filters=mine, top_k=99)["results"], key=text_of)]
        match rng.choice(["add", "add", "add", "list", "search", "update", "delete", "delete_all"]):
            case "add":
                metadata = rng.choice([{"n": n}, {"tags": tag}, {"n": n, "tags": [tag, "z"]}])
                memory.add(text, **mine, run_id=run_id, metadata=metadata, infer=False)
            case "list":
                return texts(memory.get_all(filters=filters, top_k=99))
            case "search":
                return texts(memory.search("likes", filters=filters, top_k=99, threshold=0))
            case "update" if ids:
                memory.update(id := rng.choice(ids), text)
                return [(each["event"], each["old_memory"], each["new_memory"]) for each in memory.history(id)]
            case "delete" if ids:
                memory.delete(rng.choice(ids))
            case "delete_all":
                memory.delete_all(**mine, run_id=rng.choice([run_id, run_id, None]))
        return [texts(of(each).get_all(filters={"user_id": each}, top_k=99)) for each in ("ana", "bo")]

    def text_of(result):
        return result["memory"]

    ours, theirs = random.Random(seed), random.Random(seed)
    try:
        for step in range(100):
            text = f"likes {step}"
            assert call(lambda user_id: mem0(user_id=user_id), ours, text) == call(lambda _: reference, theirs, text)
    finally:
        reference.vector_store.client.close()
        reference.db.close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a memory's fields are found by name")
def test_memories_outlast_a_re_key_of_their_own_field(tmp_path):
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, Lethe(url := cluster.endpoints[0], version=4) as lethe:
        mem0_memories().of(lethe.user("old-ana", ttl=600)).add("Has a bike", user_id="old-ana", infer=False)
        patterns = '--from={"owner": "old-{id}"}', '--to={"owner": "new-{id}"}'
        migrate(url, "start", "owners", "--version=4", *patterns, "--field=data=text")
        found = mem0_memories().of(lethe.user("new-ana")).get_all(filters={"user_id": "new-ana"})
        assert texts(found) == ["Has a bike"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no anchors, and nothing says whose it was")
def test_a_delete_by_keys_takes_what_was_derived_from_an_expired_unmarked_memory(mem0, other, owner):
    mem0(user_id="bo").add("Hello", user_id="bo", infer=False)
    save_as_released(other, owner, "ana", "bike")
    derive_from_an_expired(other, owner, {"results": [{"id": "bike"}]})
    mem0(user_id="ana").delete_all("ana")
    assert not other.get(owner, ["profile"], "health")
