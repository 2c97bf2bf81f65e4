import contextlib
import json
import math
import queue
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypedDict

from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage
from langchain_core.outputs import ChatGeneration, ChatResult
from langgraph.graph import START, StateGraph
from langgraph.store.base import IndexConfig
from langmem import create_memory_store_manager  # type: ignore[import-untyped]
from lethe import Lethe, OwnerClosedError, StaleEpochError
from lethe.langgraph import LetheStore

from harness import ENV, ROOT, SOON, Cluster, name, outlast, until
from mocks import Request, serve
from verdict import promise

HOME, STORED = ("memories", "ana"), "memories/{owner}"


class State(TypedDict):
    user: str


def store_on(c: Cluster, index: IndexConfig | None = None) -> LetheStore:
    return LetheStore(Lethe(c.url, timeout=60), owner=STORED, ttl={"default_ttl": math.inf}, index=index)


def run_graph(store: LetheStore, step: Callable[[], object]) -> None:
    def node(state: State) -> None:
        step()

    graph = StateGraph(State).add_node(node).add_edge(START, "node").compile(store=store)
    with contextlib.suppress(StaleEpochError):
        graph.invoke({"user": "ana"})


def test_a_run_does_not_save_an_item_again_that_was_erased_by_key() -> None:
    c = Cluster()
    store = store_on(c)
    store.put(HOME, "health", {"text": "has diabetes"})

    def revise() -> None:
        item = store.get(HOME, "health")
        assert item
        c.erase("ana", f"{STORED}/health")
        store.put(HOME, "health", {"text": item.value["text"] + ", since 2020"})

    run_graph(store, revise)
    promise(not c.keys("ana"), "the erased text is back under its key")


def test_a_run_saves_nothing_for_an_erased_owner_from_a_plain_thread() -> None:
    c = Cluster()
    store = store_on(c)
    store.put(HOME, "health", {"text": "has diabetes"})

    def sum_up() -> None:
        item = store.get(HOME, "health")
        assert item
        c.erase("ana")
        with ThreadPoolExecutor() as pool:
            pool.submit(store.put, HOME, "summary", item.value).result()

    run_graph(store, sum_up)
    promise(not c.keys("ana"), "the erased owner's text is back")


def test_after_version_4_a_run_saves_nothing_for_an_erased_owner_that_it_has_not_read() -> None:
    c = Cluster(version=4)
    c.upgrade()
    store = store_on(c)

    def remember() -> None:
        time.sleep(0.5)
        c.erase("ana")
        time.sleep(0.5)
        store.put(HOME, "health", {"text": "has diabetes"})

    run_graph(store, remember)
    promise(not c.keys("ana"), "the run has saved its input after the erase")


STOCK_CLIENT = """
import { Client } from "@langchain/langgraph-sdk";
await new Client({ apiUrl: process.argv[1] }).store.putItem(["memories", "ana"], "k", {}).catch(() => {});
"""


def test_a_late_retry_of_the_stock_client_revives_nothing() -> None:
    c = Cluster(gateway_flags=[f"--langgraph-owner={STORED}", "--default-ttl=30d"])
    erased: list[str] = []

    def lose_the_first_reply(request: Request) -> tuple[int, bytes] | None:
        reply = c.insist(request.path, request.body, request.method)
        if erased:
            return reply.status, json.dumps(reply.body).encode() if reply.body else b""
        erased.extend(c.keys("ana"))
        c.erase("ana")
        time.sleep(65)
        return None

    command = ["node", "--input-type=module", "-e", STOCK_CLIENT, serve(lose_the_first_reply)]
    subprocess.run(command, cwd=ROOT / "sdk/typescript", env=ENV, check=True)
    assert erased == ["k"]
    promise(not c.keys("ana"), "the second try has brought the erased item back")


def test_a_rename_of_owners_hides_no_item_of_a_template_with_two_parts() -> None:
    c = Cluster(gateway_flags=["--langgraph-owner=memories/{tenant}/{user}", "--default-ttl=30d"])

    def found(tenant: str) -> int:
        return len(c.call("/store/items/search", {"namespace_prefix": ["memories", tenant, "42"]})["items"])

    c.call("/store/items", {"namespace": ["memories", "acme", "42"], "key": "drink", "value": {}}, "PUT")
    assert found("acme") == 1
    assert c.start_rekey({"owner": "acme:{id}"}, {"owner": "globex:{id}"}).code == "ok"
    until(lambda: c.rekey_is("refused"))
    assert found("acme") == 1


class Merger(BaseChatModel):
    """Merges the item "b" into "fact"."""

    @property
    def _llm_type(self) -> str:
        return "merger"

    def bind_tools(self, *_: Any, **__: Any) -> Any:
        return self.bind()

    def _generate(self, *_: Any, **__: Any) -> ChatResult:
        b, fact = (uuid.uuid5(uuid.NAMESPACE_DNS, str((*HOME, key))).hex for key in ("b", "fact"))
        patch = {"planned_edits": "", "patches": [{"op": "replace", "path": "/content", "value": "merged"}]}
        calls = [
            {"name": "RemoveDoc", "args": {"json_doc_id": b}, "id": "1"},
            {"name": "PatchDoc", "args": {"json_doc_id": fact, **patch}, "id": "2"},
        ]
        return ChatResult(generations=[ChatGeneration(message=AIMessage("", tool_calls=calls))])


def test_a_merge_of_langmem_outlives_a_deleted_policy() -> None:
    c = Cluster()
    manager = create_memory_store_manager(Merger(), namespace=HOME, store=store_on(c), enable_deletes=True)
    c.put("ana", "chat/1")
    c.put("ana", f"{STORED}/b", {"kind": "Memory", "content": {"content": "b"}})
    c.put("ana", f"{STORED}/fact", {"kind": "Memory", "content": {"content": "fact"}}, derived_from=[name("chat/1")])
    c.cli("policy", "set", "memories", f"--max-ttl={2 * SOON}s", "--version=1", "--wait")
    manager.invoke({"messages": [{"role": "user", "content": "b fact"}]})
    assert c.get("ana", f"{STORED}/fact")["value"]["content"] == {"content": "merged"}
    c.put("ana", f"{STORED}/other")
    cap = c.get("ana", f"{STORED}/other")["expires_at"]
    c.cli("policy", "delete", "memories")
    outlast(cap)
    assert c.get("ana", f"{STORED}/other")
    promise(c.get("ana", f"{STORED}/fact"), "the merge has expired at the cap of a policy that was deleted")


def test_no_field_outside_a_stores_index_is_sent_out_if_its_model_gives_zeros() -> None:
    sent = []

    def embed(request: Request) -> tuple[int, bytes]:
        sent.append(request.body)
        return 200, json.dumps({"data": [{"index": 0, "embedding": [1.0] * 4}]}).encode()

    def zeros(texts: Sequence[str]) -> list[list[float]]:
        return [[0.0] * 4 for _ in texts]

    c = Cluster(gateway_flags=[f"--embed-url={serve(embed)}/v1", "--embed-model=mock"])
    store_on(c, {"embed": zeros, "dims": 4, "fields": ["title"]}).put(
        HOME, "card", {"title": "?", "passport": "secret"}
    )
    promise(b"secret" not in b"".join(sent), "the gateway's endpoint has got a field that was not to be indexed")


def test_a_run_saves_nothing_for_an_erased_owner_through_an_older_worker() -> None:
    c = Cluster()
    store, jobs = store_on(c), queue.Queue[dict[str, str]]()
    store.put(HOME, "health", {"text": "has diabetes"})
    refusals: list[str] = []

    def work() -> None:
        try:
            store.put(HOME, "summary", jobs.get())
        except OwnerClosedError as refusal:
            refusals.append(str(refusal))

    worker = threading.Thread(target=work, daemon=True)
    worker.start()

    def sum_up() -> None:
        item = store.get(HOME, "health")
        assert item
        store.client.erase_owner("ana")
        jobs.put(item.value)
        worker.join()

    run_graph(store, sum_up)
    promise(not c.keys("ana"), "the erased owner's text is back")
    promise(len(refusals) == 1, "the worker was not refused")
    promise("reopen_owner" in refusals[0] and "clear_owner" in refusals[0], "the refusal lacks a way out")
