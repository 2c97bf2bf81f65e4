import asyncio
import contextlib
import json
import math
import threading
import time
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import TypedDict
from urllib.request import urlopen

import pytest
from conftest import allow_templates, dev
from langgraph.config import get_store
from langgraph.graph import START, StateGraph
from langgraph.store.base import GetOp, InvalidNamespaceError, PutOp, SearchOp
from langgraph.store.base.batch import AsyncBatchedBaseStore

from lethe import ExpiryRequiredError, InvalidRequestError, Lethe, OutcomeUnknownError, TooLargeError, UnavailableError
from lethe.langgraph import LetheStore


@pytest.fixture
def open_store(other):
    return lambda **options: LetheStore(
        other, **{"owner": ["memories/{owner}", "{owner}"], "ttl": {"default_ttl": 5}, "ttl_none": "default"} | options
    )


@pytest.fixture
def store(open_store):
    return open_store()


def keys(items):
    return [item.key for item in items]


class Turn(TypedDict, total=False):
    user: str
    said: str
    recalled: list[str]


def take_turn(turn):
    namespace = ("memories", turn["user"])
    items = get_store().search(namespace, query=turn["said"], limit=1)
    get_store().put(namespace, turn["said"], {"text": turn["said"]})
    return {"recalled": keys(items)}


async def take_turn_async(turn):
    namespace = ("memories", turn["user"])
    items = await get_store().asearch(namespace, query=turn["said"], limit=1)
    await get_store().aput(namespace, turn["said"], {"text": turn["said"]})
    return {"recalled": keys(items)}


@pytest.mark.parametrize("node", [take_turn, take_turn_async])
def test_a_graph_remembers_until_its_user_is_erased(store, other, owner, node):
    graph = StateGraph(Turn).add_node("turn", node).add_edge(START, "turn").compile(store=store)

    def say(text):
        turn = {"user": owner, "said": text}
        return (graph.invoke(turn) if node is take_turn else asyncio.run(graph.ainvoke(turn)))["recalled"]

    say("I drink tea")
    say("My cat is Tom")
    assert say("Drinks?") == ["I drink tea"]
    other.clear_owner(owner)
    assert say("Drinks?") == []


def test_the_owners_label_is_a_placeholder(store, other, owner):
    store.put(("memories", owner, "facts"), "a", {})
    store.put((owner, "{owner}"), "b", {})
    assert other.namespaces(owner).namespaces == [("memories", "{owner}", "facts"), ("{owner}", "{owner}")]
    assert store.get((owner, "{owner}"), "b").namespace == (owner, "{owner}")


@pytest.mark.parametrize("prefix", [(), ("memories",), ("memories", "*"), ("*", "ana")])
def test_a_prefix_without_an_owner_is_refused(store, prefix):
    with pytest.raises(InvalidRequestError, match=r"memories/\{owner\}"):
        store.list_namespaces(prefix=prefix)


def test_a_scan_is_bounded(open_store, owner, endpoint):
    allow_templates(endpoint, owner + "/{owner}")
    store = open_store(owner=owner + "/{owner}", scan_owners=10_000)
    for user in "ba":
        store.put((owner, owner + user), user, {})
    assert keys(store.search((owner,))) == ["a", "b"]
    assert store.list_namespaces(prefix=(owner,)) == [(owner, owner + "a"), (owner, owner + "b")]
    with pytest.raises(InvalidRequestError, match="scan_owners"):
        open_store(scan_owners=1).search(())


def test_namespaces(store, owner):
    root = ("memories", owner)
    for below in [(), ("a", "x"), ("a", "y"), ("b", owner)]:
        store.put(root + below, "k", {})
    assert store.list_namespaces(prefix=root, max_depth=3, offset=1) == [(*root, "a"), (*root, "b")]
    assert store.list_namespaces(prefix=root, suffix=("*", "y")) == [(*root, "a", "y")]
    assert store.list_namespaces(prefix=root, suffix=(owner,)) == [root, (*root, "b", owner)]
    assert store.list_namespaces(prefix=root, max_depth=1) == [("memories",)]


def test_lifetimes(open_store, store, other, owner):
    store.put((owner,), "default", {})
    store.put((owner,), "given", {}, ttl=0.5)
    open_store(ttl=None).put((owner,), "none", {}, ttl=None)
    open_store(ttl={"default_ttl": math.inf}).put((owner,), "inf", {})
    store.batch([PutOp((owner,), "op", {}, ttl=None)])
    store.put((owner,), "not given", {}, ttl=None)
    open_store(ttl_none="until_erased").put((owner,), "meant", {}, ttl=None)
    open_store(ttl_none="until_erased").batch([PutOp((owner,), "meant op", {})])
    lifetimes = {m.key: m.expires_at and m.expires_at - m.updated_at for m in other.list(owner)}
    kept = dict.fromkeys(["none", "inf", "meant", "meant op"])
    assert lifetimes == {
        "default": timedelta(minutes=5),
        "op": timedelta(minutes=5),
        "not given": timedelta(minutes=5),
        "given": timedelta(seconds=30),
        **kept,
    }
    with pytest.raises(ExpiryRequiredError, match="default_ttl"):
        open_store(ttl=None).put((owner,), "k", {})
    untold = open_store(ttl_none=None)
    with pytest.raises(ExpiryRequiredError, match="ttl_none"):
        untold.put((owner,), "k", {}, ttl=None)
    with pytest.raises(ExpiryRequiredError, match="ttl_none"):
        asyncio.run(untold.aput((owner,), "k", {}, ttl=None))
    with pytest.raises(ExpiryRequiredError, match="ttl_none"):
        untold.batch([PutOp((owner,), "k", {})])


def test_a_put_through_langgraphs_batching_wrapper_gets_the_default_ttl(store, other, owner):
    class Wrapper(AsyncBatchedBaseStore):
        async def abatch(self, ops):
            return await store.abatch(ops)

    async def put():
        await Wrapper().aput((owner,), "k", {})

    asyncio.run(put())
    assert [m.expires_at - m.updated_at for m in other.list(owner)] == [timedelta(minutes=5)]


def test_a_batch_reads_first_and_the_last_put_wins(store, owner):
    a, b = (owner + "a",), (owner + "b",)
    store.put(a, "k", {"n": 0})
    results = store.batch([PutOp(a, "k", {"n": 1}), PutOp(b, "k", {}), GetOp(a, "k"), PutOp(a, "k", {"n": 2})])
    assert [result and result.value for result in results] == [None, None, {"n": 0}, None]
    assert (store.get(a, "k").value, store.get(b, "k").value) == ({"n": 2}, {})


@pytest.mark.parametrize("reads", [0, 998])
def test_a_refused_batch_applies_nothing(store, owner, reads):
    store.put((owner,), "old", {})
    writes = [PutOp((owner,), "old", None), PutOp((owner,), "new", {"text": "x" * 1_100_000})]
    with pytest.raises(TooLargeError):
        store.batch([SearchOp((owner,), query="tea")] * reads + writes)
    assert keys(store.search((owner,))) == ["old"]


class WideModel(BaseHTTPRequestHandler):
    def do_POST(self):
        texts = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["input"]
        self.send_response_only(200)
        self.end_headers()
        data = [{"index": i, "embedding": [1] * 16_384} for i in range(len(texts))]
        self.wfile.write(json.dumps({"data": data}).encode())


def test_writes_go_in_parts_if_the_gateways_embeddings_are_too_much(tmp_path, owner):
    with ThreadingHTTPServer(("127.0.0.1", 0), WideModel) as model:
        threading.Thread(target=model.serve_forever, args=[0.01], daemon=True).start()
        embedding = f"--embed-url=http://127.0.0.1:{model.server_port}", "--embed-model=wide"
        with dev(tmp_path, "--nodes=1", "--shards=1", *embedding) as cluster, Lethe(cluster.endpoints[0]) as client:
            LetheStore(client, owner="{owner}").batch([PutOp((owner,), f"k{i}", {"a": "b"}, ttl=5) for i in range(130)])
            assert len(client.list(owner, limit=1000)) == 130
        model.shutdown()


@pytest.mark.parametrize("fault", ["a read", "another owner", "a later part"])
def test_an_error_after_a_write_leaves_it_in_doubt(open_store, other, owner, fault):
    store = open_store(index={"dims": 2, "embed": lambda texts: [[1, 1] for _ in texts]})
    other.put(owner, ["{owner}"], "of an earlier model", {}, ttl=60, embedding=[1, 0, 0])
    rest = {
        "a read": [SearchOp((owner,), query="tea")],
        "another owner": [PutOp((owner + "2",), "", {})],
        "a later part": [PutOp((owner,), str(i), {}, index=False) for i in range(1000)] + [PutOp((owner,), "", {})],
    }[fault]
    with pytest.raises(OutcomeUnknownError) as raised:
        store.batch([PutOp((owner,), "new", {}, index=False), *rest])
    assert isinstance(raised.value.__cause__, InvalidRequestError)
    assert store.get((owner,), "new")


def test_pages_keep_the_clusters_order_after_an_import(store, endpoint, owner):
    for key in "cd":
        store.put((owner,), key, {})
    line = {"namespace": ["{owner}"], "value": {}, "ttl_seconds": 86_400}
    older = [line | {"key": key, "updated_at": (datetime.now(UTC) - timedelta(hours=1)).isoformat()} for key in "ab"]
    urlopen(endpoint + "/v1/memories/import", json.dumps({"owner": owner, "lines": older}).encode()).close()
    pages = [store.search((owner,), query="cats", limit=2, offset=offset) for offset in (0, 2)]
    assert keys(pages[0] + pages[1]) == keys(store.search((owner,))) == list("badc")


def lose(forward):
    forward()


def let_lapse(forward):
    reply = forward()
    time.sleep(0.8)
    return reply


@pytest.mark.parametrize("fault", [lose, let_lapse])
@pytest.mark.parametrize("read", [GetOp, SearchOp])
@pytest.mark.parametrize("value", [{"n": 2}, None], ids=["put", "delete"])
def test_no_read_shows_its_own_batchs_write(proxy, store, owner, fault, read, value):
    home = (owner, "home")
    store.put(home, "k", {"n": 1})
    proxy.faults = [fault]
    with (
        LetheStore(proxy.url, owner="{owner}") as slow,
        pytest.raises(OutcomeUnknownError, match="writes were applied"),
    ):
        slow.batch([GetOp(home, "k") if read is GetOp else SearchOp(home), PutOp(home, "k", value, ttl=1)])
    assert [item.value for item in store.search(home)] == ([value] if value else [])


@pytest.mark.parametrize("key", ["k", "another"])
def test_a_read_that_lapses_while_another_owner_is_written_is_only_confirmed(proxy, store, owner, key):
    home, away = (owner,), (owner + "2",)
    store.put(home, "k", {"n": 1})
    proxy.faults = [lambda forward: forward(), let_lapse]
    ops = [GetOp(home, "k", False), GetOp(home, "new", False), PutOp(home, "new", {}, ttl=1)]
    ops += [PutOp(home, key, {"n": 2}, ttl=1), PutOp(away, "k", {}, ttl=1)]
    with LetheStore(proxy.url, owner="{owner}") as slow:
        if key == "k":
            with pytest.raises(OutcomeUnknownError, match="writes were applied"):
                slow.batch(ops)
        else:
            item, new, *_ = slow.batch(ops)
            assert (item.value, new) == ({"n": 1}, None)


def test_a_read_that_its_batch_leaves_alone_outlasts_a_lost_reply(proxy, store, owner):
    store.put((owner,), "k", {"n": 1})
    proxy.faults = [lose]
    with LetheStore(proxy.url, owner="{owner}") as slow:
        item, _ = slow.batch([GetOp((owner,), "k"), PutOp((owner,), "another", {}, ttl=1)])
    assert item.value == {"n": 1}


def test_no_later_page_shows_its_own_batchs_write(store, owner):
    store.batch([PutOp((owner, "many"), str(i), {}) for i in range(1100)])
    hits, _ = store.batch([SearchOp((owner, "many"), limit=2000), PutOp((owner, "away"), "k", {})])
    assert len(hits) == 1100
    store.batch([PutOp((owner, "large"), str(i), {"text": "tea " * 225_000}) for i in range(6)])
    for home, count in ((owner, "many"), 1100), ((owner, "large"), 6):
        with contextlib.suppress(OutcomeUnknownError):
            hits, _ = store.batch([SearchOp(home, limit=2000), PutOp(home, "0", {"new": True})])
            assert (len(hits), [hit for hit in hits if "new" in hit.value]) == (count, [])
        assert store.get(home, "0").value == {"new": True}


def test_one_owners_item_is_not_held_past_its_erase_while_another_is_read(proxy, store, other, owner):
    def erase(forward):
        other.clear_owner(owner)
        return forward()

    store.put((owner,), "k", {})
    proxy.faults = [lambda forward: forward(), erase]
    with LetheStore(proxy.url, owner="{owner}") as slow:
        assert slow.batch([GetOp((owner,), "k", False), GetOp((owner + "2",), "k", False)]) == [None, None]


def test_leaving_the_store_fails_no_other_tasks_call(store, owner):
    async def main():
        async with store:
            await store.setup()
            puts = [asyncio.create_task(store.aput((owner,), str(i), {})) for i in range(100)]
            await asyncio.sleep(0)
        await asyncio.gather(*puts)

    store.setup()
    asyncio.run(main())
    assert len(store.search((owner,), limit=200)) == 100


def test_more_than_a_page(store, owner):
    store.batch([PutOp((owner, f"{i:04}"), str(i), {"text": "tea"}) for i in range(1100)])
    assert keys(store.search((owner,), offset=998, limit=4)) == ["101", "100", "99", "98"]
    assert len({hit.key for hit in store.search((owner,), query="tea", limit=2000) if hit.score}) == 1100
    assert store.list_namespaces(prefix=(owner,), offset=999, limit=2) == [(owner, "0999"), (owner, "1000")]


def test_more_than_a_request_holds(store, owner):
    store.batch([PutOp((owner,), str(i), {"text": "tea " * 225_000}) for i in range(10)])
    assert keys(store.search((owner,), offset=1)) == list("876543210")
    assert [hit.score is None for hit in store.search((owner,), query="tea")] == [False] * 10


def test_text_matches_come_before_the_newest_others(store, owner):
    for text in ["tea", "cat", "dog"]:
        store.put((owner,), text, {"text": text})
    hits = store.search((owner,), query="tea")
    assert [(hit.key, hit.score is None) for hit in hits] == [("tea", False), ("dog", True), ("cat", True)]
    assert keys(store.search((owner,), query="tea", offset=1, limit=1)) == ["dog"]


def test_an_index(open_store, owner):
    index = {"dims": 2, "embed": lambda texts: [[text.count("a"), text.count("b")] for text in texts], "fields": ["x"]}
    store = open_store(index=index)
    store.put((owner,), "default", {"x": "a", "y": "b"})
    asyncio.run(store.aput((owner,), "chosen", {"x": "a", "y": "b"}, index=["y"]))
    store.put((owner,), "hidden", {"x": "b"}, index=False)
    for hits in store.search((owner,), query="bb"), asyncio.run(store.asearch((owner,), query="bb")):
        assert [(hit.key, hit.score) for hit in hits] == [("chosen", 1), ("default", 0)]
    store.put((owner, "two"), "fields", {"x": "a", "y": "b"}, index=["x", "y"])
    assert [store.search((owner, "two"), query=query)[0].score for query in "ab"] == [1, 1]
    store.put((owner,), "worded", {"x": "?", "y": "bb"})
    assert keys(store.search((owner,), query="zero")) == []
    assert "worded" in keys(open_store(index=index, fuse=True).search((owner,), query="bb"))


def test_an_item_with_nothing_to_index_is_not_indexed(store, open_store, owner):
    store.put((owner,), "none", {"text": "tea"}, index=[])
    store.put((owner,), "all", {"text": "tea", "n": 1}, index=["text"])
    with pytest.raises(ValueError, match="passport"):
        store.put((owner,), "part", {"text": "tea", "passport": "X1"}, index=["text"])
    index = {"dims": 1, "embed": lambda texts: [[1] for _ in texts], "fields": ["title"]}
    open_store(index=index).put((owner,), "untitled", {"text": "tea"})
    assert [hit.key for hit in store.search((owner,), query="tea") if hit.score] == ["all"]


def test_options_of_the_postgresql_store_are_honoured_or_refused(open_store, owner):
    index = {"dims": 2, "embed": lambda texts: [[text.count("a"), text.count("b")] for text in texts], "fields": "text"}
    store = open_store(
        index=index | {"distance_type": "cosine", "ann_index_config": {"kind": "hnsw"}},
        ttl={"default_ttl": 5, "sweep_interval_minutes": 1, "omit_expired": True},
    )
    store.put((owner,), "default", {"text": "a", "other": "b"})
    store.put((owner,), "chosen", {"text": "a", "other": "b"}, index="other")
    assert [(hit.key, hit.score) for hit in store.search((owner,), query="a")] == [("default", 1), ("chosen", 0)]
    for name, options in {
        "distance_type": {"index": index | {"distance_type": "l2"}},
        "text_fields": {"index": index | {"text_fields": ["text"]}},
        "refreshOnRead": {"ttl": {"refreshOnRead": True}},
    }.items():
        with pytest.raises(ValueError, match=name):
            open_store(**options)


def test_a_batch_saves_nothing_that_langgraph_could_not_delete(store, other, owner):
    with pytest.raises(InvalidNamespaceError, match="period"):
        store.batch([PutOp((owner,), "k", {}), PutOp((owner, "v1.2"), "k", {})])
    assert store.search((owner,)) == []
    other.put(owner, ["{owner}", "v1.2"], "earlier", {}, ttl=60)
    assert store.batch([GetOp((owner, "v1.2"), "earlier")])[0].key == "earlier"
    store.batch([PutOp((owner, "v1.2"), "earlier", None)])
    assert store.search((owner,)) == []


def test_a_long_query_is_searched_by_its_beginning(store, owner):
    store.put((owner,), "k", {"text": "tea"})
    query = "tea  " + "é" * 72_000
    for hits in store.search((owner,), query=query), asyncio.run(store.asearch((owner,), query=query)):
        assert [hit.score > 0 for hit in hits] == [True]


def test_tenants_share_an_owner_only_if_the_template_says_so(open_store, other, owner, endpoint):
    allow_templates(endpoint, "apart/{tenant}/{user}", "shared/{any}/{owner}")
    store = open_store(owner=["apart/{tenant}/{user}", "shared/{any}/{owner}"], scan_owners=100_000)
    for root in "apart", "shared":
        for tenant in "acme", "beta":
            store.put((root, tenant, owner), tenant, {})
    assert [m.namespace for m in other.list(owner)] == [("shared", tenant, "{owner}") for tenant in ("beta", "acme")]
    assert store.list_namespaces(prefix=("apart", "*", owner)) == [("apart", "acme", owner), ("apart", "beta", owner)]
    assert keys(store.search(("apart", "beta"))) == ["beta"]
    other.clear_owner(f"acme:{owner}")
    assert store.get(("apart", "acme", owner), "acme") is None
    assert [item.namespace for item in store.search(("apart", "beta", owner))] == [("apart", "beta", owner)]
    with pytest.raises(InvalidRequestError, match="last part"):
        store.put(("apart", "a:b", "c"), "k", {})
    with pytest.raises(ValueError, match=r"\{any\}"):
        open_store(owner="memories/*/{owner}")
    for template in "{user}", "{tenant}/{owner}", "{any}", "{a}/*/{b}":
        with pytest.raises(ValueError, match="template"):
            open_store(owner=template)


def test_a_search_may_take_longer_than_a_reply_is_valid(store, proxy, owner):
    store.batch([PutOp((owner,), str(i), {}) for i in range(2001)])
    proxy.faults += [slowly] * 100
    with LetheStore(proxy.url, owner="{owner}") as slow:
        assert len(slow.search((owner,), limit=100_000)) == 2001


@pytest.mark.parametrize("query", [None, "tea"])
def test_a_slow_search_shows_nothing_that_has_gone_since_its_page(store, other, proxy, owner, query):
    def change_the_first_page(forward):
        store.delete((owner,), "2099")
        other.touch(owner, ["{owner}"], "2098", ttl=0.01)
        store.put((owner,), "2097", {"text": "tea", "n": 2})
        store.put((owner,), "2096", {"text": "tea", "n": 0})
        time.sleep(0.8)
        return forward()

    def first_page(forward):
        reply = forward()
        proxy.faults.append(first_page if len({body for _, body in proxy.seen}) == 1 else change_the_first_page)
        return reply

    store.batch([PutOp((owner,), str(i), {"text": "tea", "n": 1}) for i in range(2100)])
    proxy.faults.append(first_page)
    with LetheStore(proxy.url, owner="{owner}") as slow:
        found = slow.search((owner,), query=query, filter={"n": {"$gt": 0}}, limit=2050)
    expected = ["2097", *map(str, range(2095, 46, -1))]
    assert keys(found) == expected
    assert found[0].value["n"] == 2


@pytest.mark.parametrize("erased", [1, 300])
def test_a_search_by_query_misses_no_item_when_others_go_between_its_pages(store, other, proxy, owner, erased):
    def erase_before_the_second(forward):
        if json.loads(proxy.seen[-1][1]).get("offset"):
            other.erase_namespace(owner, ["{owner}", "best"])
            return slowly(forward)
        proxy.faults.append(erase_before_the_second)
        return forward()

    store.batch([PutOp((owner, "rest"), str(i), {"text": "tea"}) for i in range(1100)])
    store.batch([PutOp((owner, "best"), str(-1 - i), {"text": "tea"}) for i in range(erased)])
    proxy.faults.append(erase_before_the_second)
    with LetheStore(proxy.url, owner="{owner}") as slow:
        found = slow.search((owner,), query="tea", limit=9999)
    assert keys(found) == [*map(str, range(1099, -1, -1))]


@pytest.mark.parametrize("swaps", [1, 100])
def test_a_search_by_query_misses_no_item_that_changes_places_between_its_pages(store, proxy, owner, swaps):
    ends = ["first", "last"]

    def put_ends():
        store.batch([PutOp((owner,), ends[0], {"text": "tea tea tea"}), PutOp((owner,), ends[1], {"text": "tea x y"})])

    def swap(forward):
        nonlocal swaps
        if json.loads(proxy.seen[-1][1]).get("offset") and (swaps := swaps - 1) >= 0:
            ends.reverse()
            put_ends()
        return forward()

    store.batch([PutOp((owner,), str(i), {"text": "tea tea x"}) for i in range(1100)])
    put_ends()
    proxy.faults += [swap] * 100
    with LetheStore(proxy.url, owner="{owner}") as beside:
        if swaps > 1:
            with pytest.raises(UnavailableError, match="kept changing"):
                beside.search((owner,), query="tea", limit=9999)
        else:
            found = beside.search((owner,), query="tea", limit=9999)
            assert keys(found) == ["last", *map(str, range(1099, -1, -1)), "first"]


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="no two readings of the pages agree")
def test_a_large_search_by_query_is_served_beside_a_steady_writer(store, proxy, owner):
    def put_best():
        store.put((owner,), "best", {"text": "tea tea tea"})

    def rewrite(forward):
        if json.loads(proxy.seen[-1][1]).get("query"):
            put_best()
        return forward()

    store.batch([PutOp((owner,), str(i), {"text": "tea tea x"}) for i in range(1000)])
    put_best()
    proxy.faults += [rewrite] * 100
    with LetheStore(proxy.url, owner="{owner}") as beside:
        assert keys(beside.search((owner,), query="tea", limit=9999)) == ["best", *map(str, range(999, -1, -1))]


def slowly(forward):
    time.sleep(0.4)  # as long as tens of pages take
    return forward()


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="no read confirms the pages in time")
def test_a_slow_search_is_served_without_a_quick_confirmation(proxy, owner):
    def scan(forward):
        reply = slowly(forward)
        time.sleep(0.4 if b'"runs"' in reply[2] else 0)
        return reply

    with LetheStore(proxy.url, owner="{owner}", ttl={"default_ttl": 5}) as slow:
        slow.batch([PutOp((owner,), str(i), {}, ttl=5) for i in range(1001)])
        proxy.faults += [scan] * 100
        assert len(slow.search((owner,), limit=9999, refresh_ttl=False)) == 1001


def test_a_listing_of_namespaces_may_take_longer_than_a_reply_is_valid(store, proxy, owner):
    store.batch([PutOp((owner, str(i)), "k", {}) for i in range(1001)])
    proxy.faults += [slowly] * 100
    with LetheStore(proxy.url, owner="{owner}") as slow:
        assert len(slow.list_namespaces(prefix=(owner,), limit=9999)) == 1001


def test_a_long_listing_leaves_out_a_namespace_that_is_erased_between_its_pages(store, proxy, owner):
    def erase_first(forward):
        if b"cursor" in proxy.seen[-1][1] and store.get((owner, "0"), "k"):
            store.delete((owner, "0"), "k")
        return forward()

    store.batch([PutOp((owner, str(i)), "k", {}) for i in range(1002)])
    proxy.faults += [erase_first] * 100
    with LetheStore(proxy.url, owner="{owner}") as beside:
        assert (owner, "0") not in beside.list_namespaces(prefix=(owner,), limit=9999)


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="after any erase, no page confirms the earlier ones")
def test_a_long_listing_of_namespaces_is_served_beside_erases(store, proxy, owner):
    def erase(forward):
        store.delete((owner, "other"), "k")
        return slowly(forward)

    store.batch([PutOp((owner, str(i)), "k", {}) for i in range(1001)])
    proxy.faults += [lambda forward: (erase if b"cursor" in proxy.seen[-1][1] else slowly)(forward)] * 100
    with LetheStore(proxy.url, owner="{owner}") as slow:
        assert len(slow.list_namespaces(prefix=(owner,), limit=9999)) == 1001
