"""A graph's run beside erases, at store floors 2 and 3."""

import asyncio
import contextlib
import copy
import json
import os
import pickle
import re
import signal
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace
from typing import TypedDict

import pytest
from conftest import dev, dev_at_floor_2, migrate, rename
from langchain_core.callbacks import BaseCallbackHandler, CallbackManager
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage
from langchain_core.outputs import ChatGeneration, ChatResult
from langchain_core.retrievers import BaseRetriever
from langchain_core.runnables import Runnable, RunnableBranch, RunnableGenerator, RunnableLambda, RunnablePassthrough
from langchain_core.runnables.config import ContextThreadPoolExecutor
from langchain_core.tools import StructuredTool
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.config import get_config, get_store
from langgraph.func import entrypoint, task
from langgraph.graph import START, StateGraph
from langgraph.runtime import RunControl
from langgraph.store.base import GetOp, PutOp, SearchOp
from langmem import ReflectionExecutor, create_memory_store_manager

from lethe import Lethe, NameRetiredError, Put, StaleEpochError
from lethe.langgraph import LetheStore

# The symptoms of open bugs. Any other failure of their tests is a real one.
NOT_REFUSED = pytest.RaisesExc(pytest.fail.Exception, match="DID NOT RAISE")
OUTLIVES = pytest.RaisesExc(AssertionError, match="^the copy outlives its source")


@pytest.fixture(params=["endpoint", "endpoint_at_floor_2"])
def store(request):
    with LetheStore(
        Lethe(request.getfixturevalue(request.param), version=2), owner="memories/{owner}", ttl={"default_ttl": 5}
    ) as store:
        yield store


@pytest.fixture
def home(store, owner):
    store.put(("memories", owner), "a", {"text": "tea"})
    store.put(("memories", owner), "b", {"text": "cat"})
    return "memories", owner


class State(TypedDict, total=False):
    unused: int


def chain(*nodes, **options):
    """Gives a graph that runs the nodes in turn. A function's result is dropped."""

    def quiet(node):
        async def awaited(_):
            await node()

        def called(_):
            node()

        return node if hasattr(node, "invoke") else awaited if asyncio.iscoroutinefunction(node) else called

    builder = StateGraph(State).add_sequence([(str(i), quiet(node)) for i, node in enumerate(nodes)])
    return builder.add_edge(START, "0").compile(**options)


def elsewhere(call, *args):
    """A new thread is outside the run."""
    with ThreadPoolExecutor() as pool:
        return pool.submit(call, *args).result()


def keys(store, home):
    return sorted(item.key for item in store.search(home, limit=1000))


def as_tool(call):
    return StructuredTool.from_function(call, name="tool", description="Calls it.")


def apart(runnable, callbacks):
    """Gives a node that calls it with a config which replaces all that it would inherit."""
    return lambda: runnable.invoke({}, {"callbacks": callbacks, "configurable": {"thread_id": "apart"}})


CONFIGURED = CallbackManager.configure([BaseCallbackHandler()])
MANAGERS = {"plain": None, "a bare manager": CallbackManager([]), "a configured manager": CONFIGURED}
SHAPES = {
    "one node": lambda read, erase, save: [lambda: (read(), erase(), save())],
    "three nodes": lambda read, erase, save: [read, erase, save],
    "a subgraph reads": lambda read, erase, save: [chain(read), erase, save],
    "a subgraph saves": lambda read, erase, save: [read, erase, chain(chain(save))],
    "it reads again": lambda read, erase, save: [read, erase, read, save],
    "a tool with callbacks saves": lambda read, erase, save: [read, erase, apart(as_tool(save), [])],
    "a tool with a manager reads": lambda read, erase, save: [apart(as_tool(read), CONFIGURED), erase, save],
    "a graph with callbacks saves": lambda read, erase, save: [read, erase, apart(chain(save), CONFIGURED)],
}


@pytest.mark.parametrize("shape", SHAPES.values(), ids=SHAPES)
@pytest.mark.parametrize("awaited", [False, True])
@pytest.mark.parametrize("callbacks", MANAGERS.values(), ids=MANAGERS)
def test_a_run_cannot_save_to_an_owner_erased_since_it_read(store, home, owner, shape, awaited, callbacks):
    def read():
        store.search(home)

    def save():
        store.put(home, "summary", {})

    def invoke(graph, control=RunControl()):  # noqa: B008, since a server may share one among its runs
        result = (graph.ainvoke if awaited else graph.invoke)({}, {"callbacks": callbacks}, control=control)
        return asyncio.run(result) if awaited else result

    with pytest.raises(StaleEpochError):
        invoke(chain(*shape(read, lambda: store.client.erase_owner(owner), save), store=store))
    assert keys(store, home) == []
    invoke(chain(read, save, store=store))
    assert keys(store, home) == ["summary"]


@pytest.mark.parametrize("read", ["get", "get nothing", "search", "list_namespaces"])
def test_every_kind_of_read_counts(store, home, owner, read):
    async def node():
        await {
            "get": lambda: store.aget(home, "a"),
            "get nothing": lambda: store.aget(home, "absent"),
            "search": lambda: store.asearch(home, query="tea"),
            "list_namespaces": lambda: store.alist_namespaces(prefix=home),
        }[read]()
        store.client.erase_owner(owner)
        await store.aput((home[0], owner + "2"), "another owner's", {})
        with pytest.raises(StaleEpochError):
            await store.aput(home, "summary", {})

    asyncio.run(chain(node).ainvoke({}))
    assert keys(store, home) == []


def test_a_task_that_outlives_its_run_is_held_to_it(store, home, owner):
    async def main():
        erased, tasks = asyncio.Event(), []

        async def summarize():
            await erased.wait()
            await store.aput(home, "summary", {})

        async def node():
            await store.asearch(home)
            tasks.append(asyncio.create_task(summarize()))

        await chain(node, store=store).ainvoke({})
        store.client.erase_owner(owner)
        erased.set()
        await tasks[0]

    with pytest.raises(StaleEpochError):
        asyncio.run(main())


def test_the_functional_api(store, home, owner):
    @entrypoint(store=store)
    def flow(_):
        task(lambda: get_store().search(home), name="read")().result()
        store.client.erase_owner(owner)
        task(lambda: get_store().put(home, "summary", {}), name="save")().result()

    with pytest.raises(StaleEpochError):
        flow.invoke({})


@pytest.mark.parametrize("callbacks", MANAGERS.values(), ids=MANAGERS)
def test_the_next_run_of_a_thread_saves_again(store, home, owner, callbacks):
    erases = [lambda _: None, store.client.erase_owner]
    nodes = [lambda: store.search(home), lambda: erases.pop()(owner), lambda: store.put(home, "summary", {})]
    graph = chain(*nodes, store=store, checkpointer=InMemorySaver())
    config = {"configurable": {"thread_id": "1"}, "callbacks": callbacks}
    with pytest.raises(StaleEpochError):
        graph.invoke({}, config)
    graph.invoke({}, config)
    assert keys(store, home) == ["summary"]


def test_the_guard_follows_a_run_to_a_second_store_but_not_to_another_cluster(endpoint, endpoint_at_floor_2, owner):
    home = "memories", owner
    first, second, abroad = (
        LetheStore(Lethe(url, version=2), owner="memories/{owner}", ttl={"default_ttl": 5})
        for url in (endpoint, endpoint, endpoint_at_floor_2)
    )

    def node():
        first.search(home)
        first.client.erase_owner(owner)
        abroad.put(home, "summary", {})
        with pytest.raises(StaleEpochError):
            second.put(home, "summary", {})

    with first, second, abroad:
        abroad.client.erase_owner(owner)
        chain(node).invoke({})
        assert (keys(first, home), keys(abroad, home)) == ([], ["summary"])


class Extractor(BaseChatModel):
    """A model that always finds one new fact."""

    _llm_type = "extractor"
    meanwhile: list

    def bind_tools(self, *_, **__):
        return self

    def _generate(self, *_, **__):
        if self.meanwhile:
            self.meanwhile.pop()()
        call = {"name": "Memory", "args": {"content": "likes tea"}, "id": uuid.uuid4().hex}
        return ChatResult(generations=[ChatGeneration(message=AIMessage("", tool_calls=[call]))])


def test_each_of_langmems_background_jobs_is_a_run(store, owner):
    model = Extractor(meanwhile=[lambda: store.client.erase_owner(owner)])
    manager = create_memory_store_manager(model, namespace=("memories", "{user}"), store=store)
    talk, config = {"messages": [{"role": "user", "content": "I like tea"}]}, {"configurable": {"user": owner}}
    with ReflectionExecutor(manager, store=store) as executor:
        for saved in range(3):  # the first job meets the erase
            executor.submit(talk, config=config).result()
            assert len(keys(store, ("memories", owner))) == saved


@pytest.mark.parametrize("awaited", [False, True])
@pytest.mark.parametrize("outer", [lambda m: m, lambda m: RunnableBranch((bool, m), m)], ids=["alone", "in a branch"])
def test_a_call_of_langmems_manager_is_a_run(store, owner, outer, awaited):
    model = Extractor(meanwhile=[lambda: store.client.erase_owner(owner)])
    manager = outer(create_memory_store_manager(model, namespace=("memories", owner), store=store))
    talk = {"messages": [{"role": "user", "content": "I like tea"}]}
    for saved in range(2):  # the first call meets the erase
        with contextlib.suppress(StaleEpochError):
            asyncio.run(manager.ainvoke(talk)) if awaited else manager.invoke(talk)
        assert len(keys(store, ("memories", owner))) == saved


@pytest.mark.parametrize("awaited", [False, True])
def test_a_retriever_is_a_run(store, home, owner, awaited):
    class Summarizer(BaseRetriever):
        def _get_relevant_documents(self, query):
            store.search(home)
            store.client.erase_owner(owner)
            store.put(home, "summary", {})
            return []

    with pytest.raises(StaleEpochError):
        asyncio.run(Summarizer().ainvoke("tea")) if awaited else Summarizer().invoke("tea")


class InTurn:
    """Calls its graphs in turn, without telling LangChain."""

    def __init__(self, *graphs):
        self.graphs = graphs

    def invoke(self, input, config=None):
        return [graph.invoke(input, config) for graph in self.graphs]

    async def ainvoke(self, input, config=None):
        return [await graph.ainvoke(input, config) for graph in self.graphs]

    def stream(self, input, config=None):
        for graph in self.graphs:
            yield graph.invoke(input, config)

    async def astream(self, input, config=None):
        for graph in self.graphs:
            yield await graph.ainvoke(input, config)

    def batch(self, inputs, config=None):
        return [graph.batch(inputs, config) for graph in self.graphs]


class Untraced(InTurn, Runnable):
    def ainvoke(self, input, config=None):
        """It only returns a coroutine, as a decorator's wrapper does."""
        return InTurn.ainvoke(self, input, config)


async def collected(chunks):
    return [chunk async for chunk in chunks]


CALLS = {
    "invoke": lambda runnable: runnable.invoke({}),
    "ainvoke": lambda runnable: asyncio.run(runnable.ainvoke({})),
    "stream": lambda runnable: list(runnable.stream({})),
    "astream": lambda runnable: asyncio.run(collected(runnable.astream({}))),
    "batch": lambda runnable: runnable.batch([{}]),
}


def test_whoever_takes_its_chunks_is_outside_a_runnables_run(store, home, owner):
    for _ in Untraced(chain(lambda: store.search(home))).stream({}):
        store.client.erase_owner(owner)
        store.put(home, "back", {})
    assert keys(store, home) == ["back"]


@pytest.mark.xfail(strict=True, raises=NOT_REFUSED, reason="such a class starts no LangChain run")
@pytest.mark.parametrize("method", CALLS.values(), ids=CALLS)
def test_a_runnable_of_a_programs_own_class_is_a_run(store, home, owner, method):
    def call(*nodes):
        assert len(method(Untraced(*map(chain, nodes)))) == len(nodes)

    read, save = lambda: store.search(home), lambda: store.put(home, "summary", {})
    with pytest.raises(StaleEpochError):
        call(read, lambda: store.client.erase_owner(owner), save)
    assert keys(store, home) == []
    call(read, save)
    assert keys(store, home) == ["summary"]


@pytest.mark.parametrize("method", CALLS.values(), ids=CALLS)
def test_a_lambda_makes_a_runnable_of_a_programs_own_class_a_run(store, home, owner, method):
    def call(*nodes):
        method(RunnableLambda(lambda _: Untraced(*map(chain, nodes))))  # which calls the runnable that it is given

    read, save = lambda: store.search(home), lambda: store.put(home, "summary", {})
    with pytest.raises(StaleEpochError):
        call(read, lambda: store.client.erase_owner(owner), save)
    assert keys(store, home) == []
    call(read, save)
    assert keys(store, home) == ["summary"]


def test_each_job_of_a_worker_that_a_programs_own_runnable_starts_is_a_run(store, home, owner):
    save = chain(lambda: store.search(home), lambda: store.put(home, "summary", {}))

    class Assistant(Untraced):
        async def ainvoke(self, input, config=None):
            self.worker = asyncio.create_task(self.work())

        async def work(self):
            await save.ainvoke({})
            store.client.erase_owner(owner)
            await save.ainvoke({})

    async def main():
        await (assistant := Assistant()).ainvoke({})
        await assistant.worker

    asyncio.run(main())
    assert keys(store, home) == ["summary"]


class Upper(Runnable):
    def invoke(self, input, config=None):
        return input.upper()

    def stream(self, input, config=None):
        yield from input.upper()

    async def astream(self, input, config=None):
        for letter in input.upper():
            yield letter

    def transform(self, input, config=None):
        for chunk in input:
            yield chunk.upper()

    async def atransform(self, input, config=None):
        async for chunk in input:
            yield chunk.upper()


def test_the_generators_of_a_programs_own_runnable_stay_generator_functions():
    upper = Upper()
    assert RunnableGenerator(upper.transform, upper.atransform).invoke("tea") == "TEA"
    assert (RunnablePassthrough() | upper.transform).invoke("tea") == "TEA"
    assert RunnableLambda(upper.stream).invoke("tea") == "TEA"
    assert asyncio.run(RunnableLambda(upper.astream).ainvoke("tea")) == "TEA"


def test_a_programs_own_runnable_keeps_the_order_of_its_mixins():
    class Base:
        def invoke(self, input, config=None):
            return "base"

    class Checked(Base):
        def invoke(self, input, config=None):
            return "checked " + super().invoke(input)

    class Agent(Base, Runnable):
        pass

    class CheckedAgent(Agent, Checked):
        pass

    assert CheckedAgent().invoke({}) == "checked base"


def job(call):
    """Gives what a ReflectionExecutor runs."""
    return SimpleNamespace(namespace=(), invoke=lambda _: call())


@pytest.mark.parametrize("config", [None, {"configurable": {"user": "ana"}}, "an earlier run's"])
def test_a_job_is_held_to_the_run_that_submitted_it(store, home, owner, config):
    if isinstance(config, str):
        config = {}
        chain(lambda: config.update(get_config())).invoke({})
    with ReflectionExecutor(job(lambda: store.put(home, "summary", {})), store=store) as executor:
        read, save = lambda: store.search(home), lambda: executor.submit({}, config).result()
        with pytest.raises(StaleEpochError):
            chain(read, lambda: store.client.erase_owner(owner), save).invoke({})
        chain(read, save).invoke({})
    assert keys(store, home) == ["summary"]


def test_jobs_that_share_a_config_do_not_share_a_run(store, home, owner):
    config = {"configurable": {}}

    def summarize():
        store.search(home)
        store.client.erase_owner(owner)
        elsewhere(second.submit, {}, config).result()
        store.put(home, "summary", {})

    with (
        ReflectionExecutor(job(summarize), store=store) as first,
        ReflectionExecutor(job(lambda: store.put(home, "later", {})), store=store) as second,
        pytest.raises(StaleEpochError),
    ):
        first.submit({}, config).result()
    assert keys(store, home) == ["later"]


def test_the_store_works_in_a_jobs_callback(store, home):
    attached = threading.Event()
    with ReflectionExecutor(job(attached.wait), store=store) as executor:
        executor.submit({}, {"configurable": {}}).add_done_callback(lambda _: store.put(home, "done", {}))
        attached.set()
    assert keys(store, home) == ["a", "b", "done"]


@pytest.mark.parametrize("awaited", [False, True])
def test_a_batch_of_a_sequence_is_a_run_also_for_steps_that_get_no_config(store, home, owner, awaited):
    read = RunnablePassthrough(lambda _: store.search(home))
    erase = RunnablePassthrough(lambda _: store.client.erase_owner(owner))
    save = RunnablePassthrough(lambda _: store.put(home, "summary", {}))

    def batch(steps):
        return asyncio.run(steps.abatch([{}])) if awaited else steps.batch([{}])

    with pytest.raises(StaleEpochError):
        batch(read | erase | save)
    batch(read | save)
    assert keys(store, home) == ["summary"]


def test_ordinary_deletes_fail_no_put(store, home):
    def consolidate():
        for item in store.search(home):
            store.delete(home, item.key)
        store.put(home, "a", {"text": "all in one"})

    nodes = [lambda: store.search(home), lambda: elsewhere(store.delete, home, "a"), lambda: store.put(home, "c", {})]
    chain(*nodes, store=store).invoke({})
    assert keys(store, home) == ["b", "c"]
    chain(consolidate, store=store).invoke({})
    assert keys(store, home) == ["a"]


@pytest.mark.parametrize(("items", "namespaces"), [(2, 1), (1100, 3), (1100, 1100)])
@pytest.mark.parametrize("erased", ["memories", "memories/{owner}/read/0", "memories/{owner}/unread"])
def test_a_run_cannot_save_after_an_erase_of_a_namespace_that_it_read(endpoint, owner, items, namespaces, erased):
    home, refused = ("memories", owner), "unread" not in erased or namespaces > 1024

    def read():
        assert len(store.search((*home, "read"), limit=items)) == items

    def erase():
        store.client.erase_namespace(owner, erased.split("/"))
        elsewhere(store.delete, home, "absent")

    with LetheStore(endpoint, owner="memories/{owner}", ttl={"default_ttl": 5}) as store:
        store.batch([PutOp((*home, "read", str(i % namespaces)), str(i), {}) for i in range(items)])
        with pytest.raises(StaleEpochError) if refused else contextlib.nullcontext():
            chain(read, erase, lambda: store.put(home, "summary", {}), store=store).invoke({})
        assert (store.get(home, "summary") is None) == refused
        chain(lambda: store.search(home), lambda: store.put(home, "summary", {}), store=store).invoke({})


def test_runs_side_by_side_fail_only_if_they_read_before_the_erase(store, home, owner):
    count = 8
    all_have_read = threading.Barrier(count, action=lambda: store.client.erase_owner(owner), timeout=60)

    def run(name, between):
        nodes = [lambda: store.search(home), between, lambda: store.put(home, name, {})]
        chain(*nodes, store=store).invoke({})

    with ThreadPoolExecutor(count) as pool:
        early = [pool.submit(run, "early", all_have_read.wait) for _ in range(count)]
        assert [type(each.exception()) for each in early] == [StaleEpochError] * count
        store.put(home, "back", {})
        list(pool.map(lambda i: run(f"late {i}", lambda: store.delete(home, "absent")), range(count)))
    assert keys(store, home) == ["back", *(f"late {i}" for i in range(count))]


@pytest.fixture
def source(store, home, owner):
    """Of the item "fact"."""
    store.client.put(owner, ["chat"], "1", "I drink tea", ttl=60)
    store.client.put(owner, ["memories", "{owner}"], "fact", {"n": 1}, ttl=60, derived_from=[(["chat"], "1")])
    return owner, ["chat"], "1"


def test_a_changed_item_goes_with_its_source(store, home, source):
    store.put(home, "fact", store.get(home, "fact").value | {"n": 2})
    store.client.erase_key(*source)
    assert keys(store, home) == ["a", "b"]


def test_a_batch_that_deletes_and_then_puts_starts_the_item_afresh(store, home, owner, source):
    def node():
        store.get(home, "fact")
        store.batch([PutOp(home, "fact", None), PutOp(home, "fact", {"n": 2})])

    store.client.put(owner, [], "summary", 1, ttl=60, derived_from=[(["memories", "{owner}"], "fact")])
    chain(node, store=store).invoke({})
    assert not store.client.get(owner, [], "summary")
    store.client.erase_key(*source)
    assert store.get(home, "fact").value == {"n": 2}


@pytest.mark.parametrize("by_search", [False, True])
def test_a_run_cannot_put_back_an_item_that_went_with_its_source(store, home, source, by_search):
    def node():
        [item] = store.search(home, filter={"n": 1}) if by_search else [store.get(home, "fact")]
        store.get(home, "a")
        store.client.erase_key(*source)
        store.put(home, "a", {"text": "coffee"})
        with pytest.raises(StaleEpochError):
            store.put(home, "fact", item.value | {"n": 2})

    chain(node, store=store).invoke({})
    assert keys(store, home) == ["a", "b"]


@pytest.mark.parametrize("reads_again", [False, True])
def test_a_run_cannot_put_back_an_item_that_went_with_its_source_and_was_saved_anew(store, home, source, reads_again):
    def node():
        store.get(home, "a")
        item = store.get(home, "fact")
        store.client.erase_key(*source)
        elsewhere(store.put, home, "fact", {"n": 0})
        if reads_again:
            store.search(home)
        store.put(home, "fact", item.value)

    with pytest.raises(StaleEpochError):
        chain(node, store=store).invoke({})
    assert store.get(home, "fact").value == {"n": 0}


def expire(store, owner, key):
    name = owner, ["memories", "{owner}"], key
    store.client.touch(*name, ttl=0.05)
    while store.client.get(*name):
        time.sleep(0.02)


@pytest.mark.parametrize("by_search", [False, True])
@pytest.mark.parametrize("anew", [False, True])
def test_a_run_cannot_put_back_a_derived_item_that_has_expired(store, home, owner, source, by_search, anew):
    def node():
        store.search(home) if by_search else [store.get(home, key) for key in ("a", "fact")]
        for key in "a", "fact":
            expire(store, owner, key)
        if anew:
            elsewhere(store.put, home, "fact", {"n": 0})
            store.search(home)
        store.put(home, "a", {"text": "coffee"})
        with pytest.raises(StaleEpochError):
            store.put(home, "fact", {"n": 2})
        store.delete(home, "fact")
        store.put(home, "fact", {"n": 3})

    chain(node, store=store).invoke({})
    assert keys(store, home) == ["a", "b", "fact"]


def test_the_copy_of_an_expired_item_under_its_other_name_goes_with_its_source(own_cluster):
    def node():
        item = store.get(("ana", "old"), "fact")
        lethe.touch("ana", ["{owner}", "old"], "fact", ttl=0.05)
        while lethe.get("ana", ["{owner}", "old"], "fact"):
            time.sleep(0.02)
        with contextlib.suppress(StaleEpochError):
            store.put(("ana", "new"), "fact", item.value)

    lethe = Lethe(own_cluster.endpoints[0], version=2)
    with LetheStore(lethe, owner="{owner}", ttl={"default_ttl": 5}) as store:
        lethe.put("ana", ["chat"], "1", "I drink tea", ttl=60)
        lethe.put("ana", ["{owner}", "old"], "fact", {"n": 1}, ttl=600, derived_from=[(["chat"], "1")])
        patterns = '--from={"namespace": ["{label}", "old"]}', '--to={"namespace": ["{label}", "new"]}'
        migrate(own_cluster.endpoints[0], "start", "new", "--version=2", *patterns)
        chain(node, store=store).invoke({})
        lethe.erase_key("ana", ["chat"], "1")
        assert not lethe.list("ana").memories


def test_a_batch_may_put_a_derived_item_twice(store, home, source):
    def node():
        store.search(home)
        store.batch([PutOp(home, "fact", {"n": n}) for n in (2, 3)])
        store.put(home, "fact", {"n": 4})

    chain(node, store=store).invoke({})
    assert store.get(home, "fact").value == {"n": 4}
    store.client.erase_key(*source)
    assert keys(store, home) == ["a", "b"]


def test_a_batch_that_deletes_a_source_cannot_put_back_its_item(store, home, owner):
    def node():
        store.search(home)
        store.batch([PutOp(home, "a", None), PutOp(home, "fact", {"n": 2})])

    stored = ["memories", "{owner}"]
    store.client.put(owner, stored, "fact", {"n": 1}, ttl=60, derived_from=[(stored, "a")])
    with pytest.raises(StaleEpochError):
        chain(node, store=store).invoke({})
    assert keys(store, home) == ["a", "b", "fact"]


def start_move(endpoint):
    """Makes the namespaces "old" and "new" one."""
    names = '--from={"namespace": ["{{owner}}", "old"]}', '--to={"namespace": ["{{owner}}", "new"]}'
    migrate(endpoint, "start", "move", "--version=4", *names)


@pytest.fixture(scope="module")
def moving_endpoint(tmp_path_factory):
    with dev(tmp_path_factory.mktemp("lethe"), "--nodes=1") as cluster:
        start_move(cluster.endpoints[0])
        yield cluster.endpoints[0]


@pytest.fixture
def moving(moving_endpoint):
    with LetheStore(moving_endpoint, owner="{owner}", ttl={"default_ttl": 5}) as store:
        yield store


@pytest.mark.parametrize("deleted", ["old", "new"])
def test_a_run_starts_an_item_afresh_under_its_other_name(moving, owner, deleted):
    moving.put((owner, "old"), "k", {"n": 1})
    moving.client.put(owner, [], "summary", 1, ttl=60, derived_from=[(["{owner}", "old"], "k")])
    read, delete = lambda: moving.get((owner, "old"), "k"), lambda: moving.delete((owner, deleted), "k")
    chain(read, delete, lambda: moving.put((owner, "new"), "k", {"n": 2})).invoke({})
    assert moving.get((owner, "new"), "k").value == {"n": 2}


@pytest.mark.xfail(strict=True, raises=StaleEpochError, reason="the put asks only about names that were read")
def test_a_run_starts_a_derived_item_afresh_that_it_deleted_under_its_other_name(moving, owner):
    moving.client.put(owner, ["chat"], "1", "I drink tea", ttl=60)
    moving.client.put(owner, ["{owner}", "old"], "k", {}, ttl=60, derived_from=[(["chat"], "1")])
    read, delete = lambda: moving.get((owner, "old"), "k"), lambda: moving.delete((owner, "new"), "k")
    chain(read, delete, lambda: moving.put((owner, "old"), "k", {"n": 2})).invoke({})
    assert moving.get((owner, "old"), "k").value == {"n": 2}


@pytest.mark.xfail(strict=True, raises=NameRetiredError, reason="the put names its sources as they were read")
@pytest.mark.parametrize("read", ["get", "search"])
def test_a_run_saves_a_changed_item_though_the_name_of_its_source_is_retired(own_cluster, owner, read):
    def node():
        READS[read](store, home)
        if read == "search":  # its first put learns the sources
            elsewhere(store.put, home, "fact", {"n": 1})
            store.put(home, "fact", {"n": 1})
        migrate(endpoint, "rollback", "move")
        elsewhere(store.put, home, "fact", {"n": 1})
        store.put(home, "fact", {"n": 2})

    endpoint, home = own_cluster.endpoints[0], ("memories", owner)
    with LetheStore(Lethe(endpoint, version=4), owner="memories/{owner}", ttl={"default_ttl": 5}) as store:
        store.client.put(owner, ["chat"], "1", "I drink tea", ttl=60)
        store.client.put(owner, STORED, "fact", {}, ttl=60, derived_from=[(["chat"], "1")])
        names = '--from={"namespace": ["chat"]}', '--to={"namespace": ["talk"]}'
        migrate(endpoint, "start", "move", "--version=4", *names)
        chain(node).invoke({})
        assert store.get(home, "fact").value == {"n": 2}


@pytest.mark.parametrize("others", [0, 1100])
def test_a_run_cannot_put_an_erased_item_back_under_its_other_name(moving, owner, others):
    moving.client.put(owner, ["chat"], "1", "I drink tea", ttl=60)
    moving.client.put(owner, ["{owner}", "old"], "fact", {}, ttl=60, derived_from=[(["chat"], "1")])
    moving.batch([PutOp((owner, "old"), str(i), {}) for i in range(others)])

    def node():
        moving.get((owner, "old"), "fact")
        moving.search((owner, "old"), limit=others + 1)
        moving.put((owner, "new"), "first", {})
        moving.client.erase_key(owner, ["chat"], "1")
        with pytest.raises(StaleEpochError):
            moving.put((owner, "new"), "fact", {})

    chain(node).invoke({})


def test_an_item_that_the_run_once_deleted_keeps_its_later_sources(store, home, owner, source):
    def node():
        store.get(home, "a")
        store.delete(home, "a")
        store.client.put(owner, ["memories", "{owner}"], "a", {}, ttl=60, derived_from=[source[1:]])
        store.put(home, "a", {"changed": True})

    chain(node).invoke({})
    store.client.erase_key(*source)
    assert keys(store, home) == ["b"]


STORED = ["memories", "{owner}"]
SEARCHES = {
    "list": lambda store, home: store.search(home),
    "search": lambda store, home: store.search(home, query="tea"),
    "beside a write": lambda store, home: store.batch([SearchOp(home), PutOp(home, "a", {})]),
}
READS = {"get": lambda store, home: store.get(home, "fact"), **SEARCHES}


def rederive(store, owner, *sources):
    store.client.put(owner, STORED, "fact", {"n": 0}, ttl=60, derived_from=[(STORED, key) for key in sources])


def before(proxy, words, action, *further):
    """Acts before the next request with these words, and so on. Requests cannot be counted, as a reply may lapse."""

    def fault(forward):
        if not all(word in proxy.seen[-1][1] for word in words):
            proxy.faults.append(fault)
        else:
            action()
            if further:
                before(proxy, *further)
        return forward()

    proxy.faults.append(fault)


def ancestors(store, owner):
    return sorted(key for _, key in store.client.get(owner, STORED, "fact").memory.ancestors)


@pytest.mark.parametrize("searches", [False, True])
@pytest.mark.parametrize("reads_again", [False, True])
@pytest.mark.parametrize("sources", ["", "a"], ids=["made plain", "given another source"])
def test_a_copy_has_the_sources_that_were_read_and_the_present(
    store, home, owner, source, searches, reads_again, sources
):
    def node():
        if searches:
            store.search(home)
        store.get(home, "fact")
        rederive(store, owner, *sources)
        elsewhere(store.delete, home, "b")
        if reads_again:
            store.get(home, "fact")
        for n in 2, 3:
            store.put(home, "fact", {"n": n})

    chain(node).invoke({})
    assert ancestors(store, owner) == ["1", *sources]
    store.client.erase_key(*source)
    assert keys(store, home) == ["a"]


@pytest.mark.parametrize("read", READS.values(), ids=READS)
@pytest.mark.parametrize("then", ["nothing", "it is saved anew", "the run reads again"])
def test_no_copy_is_saved_once_a_source_that_its_item_lost_is_erased(store, home, owner, source, read, then):
    def node():
        read(store, home)
        rederive(store, owner)
        store.client.erase_key(*source)
        if then == "it is saved anew":
            store.client.put(*source, "I drink coffee", ttl=60)
        elif then == "the run reads again":
            store.search(home)
        store.put(home, "fact", {"n": 2})

    with pytest.raises(StaleEpochError):
        chain(node).invoke({})
    assert store.get(home, "fact").value == {"n": 0}


def test_nor_by_the_batch_that_deletes_that_source(store, home, owner):
    rederive(store, owner, "a")
    ops = [PutOp(home, "a", None), PutOp(home, "fact", {"n": 2})]
    with pytest.raises(StaleEpochError):
        chain(lambda: store.search(home), lambda: rederive(store, owner), lambda: store.batch(ops)).invoke({})


@pytest.mark.parametrize("has_read", [False, True])
@pytest.mark.parametrize("by_search", [False, True])
@pytest.mark.parametrize("puts", [0, 1])
def test_a_read_beside_its_delete_does_not_keep_an_item_from_starting_afresh(
    store, home, owner, source, has_read, by_search, puts
):
    def node():
        if has_read:
            store.get(home, "a")
        store.batch([read, PutOp(home, "fact", None), *[PutOp(home, "fact", {})] * puts])
        store.put(home, "fact", {"n": 2})

    read = SearchOp(home, refresh_ttl=False) if by_search else GetOp(home, "fact", refresh_ttl=False)
    chain(node).invoke({})
    assert (store.get(home, "fact").value, ancestors(store, owner)) == ({"n": 2}, [])


def test_an_item_that_is_read_after_the_runs_delete_is_held_again(store, home, owner, source):
    def node():
        store.delete(home, "fact")
        rederive(store, owner, "a")
        store.get(home, "fact")
        rederive(store, owner)
        store.put(home, "fact", {})

    chain(node).invoke({})
    assert ancestors(store, owner) == ["a"]


def test_a_search_beside_a_put_of_its_derived_item_comes_first(store, home, owner, source):
    def node():
        found, _ = store.batch([SearchOp(home, {"n": 1}), PutOp(home, "fact", {"n": 2})])
        assert [item.value for item in found] == [{"n": 1}]
        rederive(store, owner)
        with pytest.raises(StaleEpochError):  # the copy would have no sources
            store.put(home, "fact", {"n": 3})

    chain(node).invoke({})
    assert (store.get(home, "fact").value, ancestors(store, owner)) == ({"n": 0}, [])


@pytest.fixture
def slow(store, proxy, request):
    """Gives the store's like behind the proxy."""
    proxy.target = request.getfixturevalue(request.node.callspec.params["store"]).removeprefix("http://")
    with LetheStore(Lethe(proxy.url, version=2), owner="memories/{owner}", ttl={"default_ttl": 5}) as slow:
        yield slow


@pytest.mark.parametrize("read", ["get", "search"])
@pytest.mark.parametrize("anew", [False, True], ids=["made plain", "saved anew"])
@pytest.mark.parametrize("erased", [False, True])
def test_a_copy_goes_with_its_source_though_its_item_loses_it_at_the_last_moment(
    store, slow, home, owner, source, proxy, read, anew, erased
):
    def overtake():
        if anew:
            expire(store, owner, "fact")
        rederive(store, owner)
        if erased:
            store.client.erase_key(*source)

    def node():
        READS[read](slow, home)
        elsewhere(store.put, home, "fact", {"n": 0})
        before(proxy, [b'"get"'], lambda: None, [b'"put"'], overtake)  # the put that follows the get
        with pytest.raises(StaleEpochError) if erased else contextlib.nullcontext():
            slow.put(home, "fact", {"n": 2})

    chain(node).invoke({})
    assert (store.get(home, "fact").value, ancestors(store, owner)) == (({"n": 0}, []) if erased else ({"n": 2}, ["1"]))


@pytest.mark.parametrize("read", ["get", "search"])
def test_no_batch_deletes_a_source_that_comes_and_goes_and_saves_its_copy(store, slow, home, owner, proxy, read):
    def node():
        READS[read](slow, home)
        rederive(store, owner)
        before(proxy, [b'"get"'], lambda: rederive(store, owner, "a"), [b'"put"'], lambda: rederive(store, owner))
        slow.batch([PutOp(home, "a", None), PutOp(home, "fact", {"n": 2})])

    rederive(store, owner, "a")
    with pytest.raises(StaleEpochError):
        chain(node).invoke({})
    assert store.get(home, "fact").value == {"n": 0}


@pytest.mark.parametrize("read", ["get", "search"])
@pytest.mark.parametrize(("deletes", "changes"), [(1000, 0), (0, 1000), (20, 20)])
def test_a_changed_item_is_saved_though_others_write_before_each_attempt(
    watched, other, owner, proxy, read, deletes, changes
):
    def change():
        other.put(owner, STORED, "fact", {}, ttl=60, keep_sources=True)

    def overtake(attempt=0):
        if attempt < deletes:
            other.erase_key(owner, STORED, "absent")
        if attempt < changes:
            change()
        before(proxy, [b'"put"'], lambda: overtake(attempt + 1))

    home = "memories", owner
    chain(lambda: READS[read](watched, home), change, overtake, lambda: watched.put(home, "fact", {"n": 2})).invoke({})
    proxy.faults.clear()
    assert (watched.get(home, "fact").value, ancestors(watched, owner)) == ({"n": 2}, ["a"])


@pytest.fixture
def watched(proxy, other, owner):
    """Gives a store behind the proxy. Its item "fact" is derived from "a"."""
    for key in "ab":
        other.put(owner, STORED, key, {}, ttl=60)
    with LetheStore(proxy.url, owner="memories/{owner}", ttl={"default_ttl": 5}) as store:
        rederive(store, owner, "a")
        proxy.seen.clear()
        yield store


def test_a_search_of_derived_items_in_a_run_is_one_request(watched, proxy, owner):
    chain(lambda: watched.search(("memories", owner))).invoke({})
    assert not any(re.search(rb'"get"|"with_embeddings": ?true', body) for _, body in proxy.seen)
    assert len({body for _, body in proxy.seen}) == 1
    assert sum("Lethe-Valid-For-Ms" not in headers for headers, _ in proxy.seen) == 1  # others follow a lapse


@pytest.mark.parametrize("read", SEARCHES.values(), ids=SEARCHES)
def test_a_run_saves_a_hit_that_another_has_changed(store, home, owner, source, read):
    def node():
        read(store, home)
        for n in 2, 3:
            elsewhere(store.put, home, "fact", {"n": 0})
            store.put(home, "fact", {"n": n})

    chain(node).invoke({})
    assert (store.get(home, "fact").value, ancestors(store, owner)) == ({"n": 3}, ["1"])


@pytest.mark.xfail(strict=True, raises=OUTLIVES, reason="a search shows no ancestors")
@pytest.mark.parametrize("read", SEARCHES.values(), ids=SEARCHES)
def test_a_copy_of_a_hit_goes_with_its_source_though_the_item_was_given_others(store, home, owner, source, read):
    def node():
        read(store, home)
        rederive(store, owner, "a")
        store.put(home, "fact", {"n": 2})

    chain(node).invoke({})
    store.client.erase_key(*source)
    assert not store.get(home, "fact"), "the copy outlives its source"
    assert keys(store, home) == ["a", "b"]


@pytest.mark.xfail(strict=True, raises=StaleEpochError, reason="the sources of its first put count as read")
def test_a_run_puts_a_hit_twice_beside_a_delete_though_it_is_given_other_sources(store, home, owner, source):
    def node():
        store.search(home)
        for turn in "ab":
            rederive(store, owner, turn)
            store.batch([PutOp(home, "absent", None), PutOp(home, "fact", {"n": 2})])

    chain(node).invoke({})


@pytest.mark.xfail(strict=True, raises=NOT_REFUSED, reason="a source is known only by its name")
def test_no_copy_is_saved_once_its_source_is_erased_though_the_item_has_another_of_that_name(store, home, owner):
    def replace_source():
        rederive(store, owner)
        store.client.erase_key(owner, STORED, "a")
        store.client.put(owner, STORED, "a", {"text": "coffee"}, ttl=60)
        rederive(store, owner, "a")

    rederive(store, owner, "a")
    with pytest.raises(StaleEpochError):
        chain(lambda: store.get(home, "fact"), replace_source, lambda: store.put(home, "fact", {"n": 2})).invoke({})


@pytest.mark.xfail(strict=True, raises=NOT_REFUSED, reason="a source is known only by its name")
def test_no_batch_deletes_a_source_under_its_other_name_and_saves_its_copy(moving_endpoint, moving, owner, proxy):
    def save(*sources):
        moving.client.put(owner, ["{owner}", "old"], "fact", {}, ttl=60, derived_from=sources)

    def node():
        slow.get((owner, "old"), "fact")
        save()
        before(proxy, [b'"get"'], lambda: save(source), [b'"put"'], save)
        slow.batch([PutOp((owner, "new"), "a", None), PutOp((owner, "old"), "fact", {"n": 2})])

    moving.put((owner, "old"), "a", {})
    save(source := (["{owner}", "old"], "a"))
    proxy.target = moving_endpoint.removeprefix("http://")
    with LetheStore(proxy.url, owner="{owner}", ttl={"default_ttl": 5}) as slow, pytest.raises(StaleEpochError):
        chain(node).invoke({})


class Merger(Extractor):
    """A model that merges the item "b" into "fact"."""

    home: tuple

    def bind_tools(self, *_, **__):
        return self.bind()

    def _generate(self, *_, **__):
        self.meanwhile.pop()()
        b, fact = (uuid.uuid5(uuid.NAMESPACE_DNS, str((*self.home, key))).hex for key in ("b", "fact"))
        patch = {"planned_edits": "", "patches": [{"op": "replace", "path": "/content", "value": "merged"}]}
        calls = [
            {"name": "RemoveDoc", "args": {"json_doc_id": b}, "id": "1"},
            {"name": "PatchDoc", "args": {"json_doc_id": fact, **patch}, "id": "2"},
        ]
        return ChatResult(generations=[ChatGeneration(message=AIMessage("", tool_calls=calls))])


def merge_by_langmem(store, owner, meanwhile, call=lambda manager, talk: manager.invoke(talk), source=(["chat"], "1")):
    """Merges two items, of which the one that is kept is derived, by default from a turn."""

    def save(key, **sources):
        store.client.put(owner, STORED, key, {"kind": "Memory", "content": {"content": key}}, ttl=60, **sources)

    home = "memories", owner
    store.client.put(owner, ["chat"], "1", "I drink tea", ttl=60)
    save("b")
    save("fact", derived_from=[source])
    model = Merger(home=home, meanwhile=[meanwhile])
    manager = create_memory_store_manager(model, namespace=home, store=store, enable_deletes=True)
    call(manager, {"messages": [{"role": "user", "content": "b fact"}]})


def contents(store, owner):
    return [item.value["content"]["content"] for item in store.search(("memories", owner)) if "content" in item.value]


def in_a_job(manager, talk):
    with ReflectionExecutor(manager, store=manager.store) as executor:
        executor.submit(talk, config={"configurable": {}}).result()


MANAGER_CALLS = {
    "invoke": lambda manager, talk: manager.invoke(talk),
    "ainvoke": lambda manager, talk: asyncio.run(manager.ainvoke(talk)),
    "in a graph": lambda manager, talk: chain(lambda: manager.invoke(talk)).invoke({}),
    "in a job": in_a_job,
}


@pytest.mark.parametrize("call", MANAGER_CALLS.values(), ids=MANAGER_CALLS)
def test_langmem_merges_into_an_item_that_another_has_changed(store, owner, call):
    merge_by_langmem(store, owner, lambda: elsewhere(store.put, ("memories", owner), "fact", {}), call)
    assert (contents(store, owner), ancestors(store, owner)) == (["merged"], ["1"])


@pytest.mark.parametrize("call", MANAGER_CALLS.values(), ids=MANAGER_CALLS)
def test_langmem_loses_nothing_in_a_merge_into_an_item_that_expires(store, owner, call):
    with pytest.raises(StaleEpochError):
        merge_by_langmem(store, owner, lambda: expire(store, owner, "fact"), call)
    assert contents(store, owner) == ["b"]


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="is lost"), reason="the delete cascades")
def test_langmem_keeps_a_merge_into_an_item_that_is_derived_from_the_other(store, owner):
    merge_by_langmem(store, owner, lambda: None, source=(STORED, "b"))
    assert contents(store, owner) == ["merged"], "the merge is lost"


@pytest.mark.xfail(strict=True, raises=StaleEpochError, reason="a search shows no ancestors")
def test_langmem_keeps_its_merge_into_an_item_that_is_made_plain(store, owner):
    merge_by_langmem(store, owner, lambda: rederive(store, owner))
    assert contents(store, owner) == ["merged"]
    store.client.erase_key(owner, ["chat"], "1")
    assert keys(store, ("memories", owner)) == []


@pytest.mark.parametrize("reads_again", [False, True])
@pytest.mark.parametrize("erased", [False, True])
def test_a_copy_under_its_other_name_has_the_sources_that_were_read(moving, owner, reads_again, erased):
    def node():
        moving.get((owner, "old"), "fact")
        moving.client.put(owner, ["{owner}", "old"], "fact", {"n": 0}, ttl=60)
        if erased:
            moving.client.erase_key(owner, ["chat"], "1")
        if reads_again:
            moving.get((owner, "new"), "fact")
        with pytest.raises(StaleEpochError) if erased else contextlib.nullcontext():
            moving.put((owner, "new"), "fact", {"n": 2})

    moving.client.put(owner, ["chat"], "1", "I drink tea", ttl=60)
    moving.client.put(owner, ["{owner}", "old"], "fact", {}, ttl=60, derived_from=[(["chat"], "1")])
    chain(node).invoke({})
    moving.client.erase_key(owner, ["chat"], "1")
    assert [item.value for item in moving.search((owner, "new"))] == [{"n": 0}] * erased


@pytest.mark.parametrize("deletes", [False, True])
def test_one_batch_puts_many_derived_items_under_their_other_names(moving, owner, deletes):
    names = [str(i) for i in range(450)]
    moving.client.put(owner, ["chat"], "1", "I drink tea", ttl=60)
    moving.client.batch(owner, [Put(["{owner}", "old"], n, {}, ttl=60, derived_from=[(["chat"], "1")]) for n in names])
    ops = [PutOp((owner, "old"), n, None) for n in names if deletes] + [PutOp((owner, "new"), n, {}) for n in names]
    chain(lambda: moving.search((owner, "old"), limit=450), lambda: moving.batch(ops)).invoke({})
    moving.client.erase_key(owner, ["chat"], "1")
    assert len(keys(moving, (owner, "new"))) == 450 * deletes


def test_a_deleted_item_stands_for_its_namespace_under_both_names(own_cluster):
    old, new = ({"namespace": ["{label}", side], "key": side + ":{id}"} for side in ("old", "new"))
    with LetheStore(own_cluster.endpoints[0], owner="{owner}", ttl={"default_ttl": 5}) as store:
        store.put(("ana", "old"), "old:1", {})
        patterns = f"--from={json.dumps(old)}", f"--to={json.dumps(new)}"
        migrate(own_cluster.endpoints[0], "start", "move", "--version=4", *patterns)

        def node():
            store.get(("ana", "old"), "old:1")
            store.delete(("ana", "old"), "old:1")
            store.client.erase_namespace("ana", ["{owner}", "new"])
            store.put(("ana",), "summary", {})

        with pytest.raises(StaleEpochError):
            chain(node).invoke({})


@pytest.mark.parametrize("own_client", [False, True])
def test_below_floor_3_a_put_waits_for_the_runs_own_delete(proxy, endpoint_at_floor_2, owner, own_client):
    proxy.target = endpoint_at_floor_2.removeprefix("http://")
    deleted, looked = threading.Event(), threading.Event()

    def hold_reply(forward):
        reply = forward()
        deleted.set()
        looked.wait(60)
        time.sleep(0.2)  # for a put that does not wait to give up
        return reply

    def node():
        store.search((owner,))
        deleter.search((owner,))
        proxy.faults += [hold_reply, lambda forward: forward(), lambda forward: (forward(), looked.set())[0]]
        with ContextThreadPoolExecutor() as pool:
            pool.submit(deleter.delete, (owner,), "only")
            deleted.wait(60)
            store.put((owner,), "merged", {})

    store, second = (LetheStore(Lethe(proxy.url, version=2), owner="{owner}", ttl={"default_ttl": 5}) for _ in "12")
    deleter = second if own_client else store
    with store, second:
        store.put((owner,), "only", {})
        chain(node).invoke({})
        assert keys(store, (owner,)) == ["merged"]


@pytest.fixture
def at_floor_2(endpoint_at_floor_2):
    with LetheStore(Lethe(endpoint_at_floor_2, version=2), owner="{owner}", ttl={"default_ttl": 5}) as store:
        yield store


@pytest.mark.xfail(strict=True, raises=NOT_REFUSED, reason="an older memory rules out only an erase of the owner")
def test_below_floor_3_a_run_cannot_save_after_an_erase_of_a_namespace_that_it_read(at_floor_2, owner):
    def node():
        item = at_floor_2.get((owner, "health"), "k")
        at_floor_2.client.erase_namespace(owner, ["{owner}", "health"])
        at_floor_2.put((owner, "health"), "summary", item.value)

    for label in "prefs", "health":
        at_floor_2.put((owner, label), "k", {})
    with pytest.raises(StaleEpochError):
        chain(node).invoke({})


@pytest.mark.xfail(strict=True, raises=NOT_REFUSED, reason="the shard does not tell of other names")
def test_below_floor_3_a_run_cannot_put_an_erased_item_back_under_its_other_name(tmp_path, owner):
    def node():
        item = store.get((owner, "old"), "fact")
        store.client.erase_key(owner, ["chat"], "1")
        store.put((owner, "new"), "fact", item.value)

    with dev_at_floor_2(tmp_path) as cluster:
        migrate(endpoint := cluster.endpoints[0], "rollback", "dialogue")  # one migration is open at a time
        start_move(endpoint)
        with LetheStore(Lethe(endpoint, version=2), owner="{owner}", ttl={"default_ttl": 5}) as store:
            store.put((owner, "prefs"), "k", {})
            store.client.put(owner, ["chat"], "1", "I drink tea", ttl=60)
            store.client.put(owner, ["{owner}", "old"], "fact", {}, ttl=60, derived_from=[(["chat"], "1")])
            with pytest.raises(StaleEpochError):
                chain(node).invoke({})


@pytest.mark.xfail(strict=True, raises=OUTLIVES, reason="the shard does not tell of other names")
def test_below_floor_3_a_copy_under_its_other_name_keeps_a_lost_source(tmp_path, owner):
    def node():
        item = store.get((owner, "old"), "fact")
        store.client.put(owner, ["{owner}", "old"], "fact", {}, ttl=60)
        store.put((owner, "new"), "fact", item.value)

    with dev_at_floor_2(tmp_path) as cluster:
        migrate(endpoint := cluster.endpoints[0], "rollback", "dialogue")
        start_move(endpoint)
        with LetheStore(Lethe(endpoint, version=2), owner="{owner}", ttl={"default_ttl": 5}) as store:
            store.client.put(owner, ["chat"], "1", "I drink tea", ttl=60)
            store.client.put(owner, ["{owner}", "old"], "fact", {"n": 1}, ttl=60, derived_from=[(["chat"], "1")])
            with contextlib.suppress(StaleEpochError):
                chain(node).invoke({})
            store.client.erase_key(owner, ["chat"], "1")
            assert not store.search((owner, "new"), filter={"n": 1}), "the copy outlives its source"


@pytest.mark.xfail(strict=True, raises=StaleEpochError, reason="it looks for an older memory among the newest 100")
def test_below_floor_3_a_delete_fails_no_put_though_many_items_are_newer(at_floor_2, owner):
    def node():
        at_floor_2.get((owner,), "k")
        elsewhere(at_floor_2.delete, (owner,), "absent")
        at_floor_2.put((owner,), "summary", {})

    at_floor_2.batch([PutOp((owner,), key, {}) for key in ("k", *map(str, range(100)))])
    chain(node).invoke({})


def test_a_run_that_has_read_many_items_saves_after_it_deletes_a_source(endpoint, owner):
    with LetheStore(endpoint, owner="{owner}", ttl={"default_ttl": 5}) as store:
        store.batch([PutOp((owner,), str(i), {}) for i in range(1100)])
        store.client.put(owner, ["{owner}"], "fact", {}, ttl=60, derived_from=[(["{owner}"], "0")])
        read, delete = lambda: store.search((owner,), limit=1101), lambda: store.delete((owner,), "0")
        chain(read, delete, lambda: store.put((owner,), "merged", {})).invoke({})
        assert store.get((owner,), "merged")


def test_an_item_that_a_run_deletes_through_a_second_client_can_be_put(store, home, source, request):
    def node():
        store.get(home, "fact")
        second.delete(home, "fact")
        store.put(home, "fact", {"n": 2})

    client = Lethe(request.getfixturevalue(request.node.callspec.params["store"]), version=2)
    with LetheStore(client, owner="memories/{owner}") as second:
        chain(node).invoke({})
    assert store.get(home, "fact").value == {"n": 2}


def with_many_facts(store, owner, chat=("chat",)):
    """Gives the steps of a run that reads 1,100 derived items, and erases their source."""
    store.client.put(owner, chat, "1", "I drink tea", ttl=60)
    for half in "ab":
        facts = [Put(["{owner}", "old"], f"{half}{i}", {}, ttl=60, derived_from=[(chat, "1")]) for i in range(550)]
        store.client.batch(owner, facts)
    return lambda: store.search((owner, "old"), limit=1100), lambda: store.client.erase_key(owner, chat, "1")


def test_a_run_that_holds_too_many_derived_items_to_name_puts_none_back(moving, owner):
    with pytest.raises(StaleEpochError):
        chain(*with_many_facts(moving, owner), lambda: moving.put((owner, "new"), "a7", {})).invoke({})


@pytest.mark.parametrize("erased", ["namespace", "source", "source, by the run"])
def test_below_floor_3_a_run_that_holds_too_many_derived_items_to_name_saves_none_anew(at_floor_2, owner, erased):
    at_floor_2.put((owner, "prefs"), "older", {})
    read, _ = with_many_facts(at_floor_2, owner, ["{owner}", "chat"])
    erase = {
        "namespace": partial(at_floor_2.client.erase_namespace, owner, ["{owner}", "old"]),
        "source": partial(elsewhere, at_floor_2.delete, (owner, "chat"), "1"),
        "source, by the run": partial(at_floor_2.delete, (owner, "chat"), "1"),
    }
    with pytest.raises(StaleEpochError):
        chain(read, erase[erased], lambda: at_floor_2.put((owner, "new"), "a7", {})).invoke({})
    assert keys(at_floor_2, (owner, "new")) == []


@pytest.mark.xfail(strict=True, raises=StaleEpochError, reason="it may be a copy under another name")
def test_below_floor_3_a_run_that_holds_too_many_derived_items_to_name_saves_a_new_one(at_floor_2, owner):
    read, _ = with_many_facts(at_floor_2, owner)
    delete = partial(elsewhere, at_floor_2.delete, (owner,), "absent")
    chain(read, delete, lambda: at_floor_2.put((owner,), "summary", {})).invoke({})


def test_a_run_that_holds_too_many_derived_items_to_name_puts_them_all(moving, at_floor_2, owner):
    for store, label in (moving, "new"), (at_floor_2, "old"):
        read, erase = with_many_facts(store, owner)
        ops = [PutOp((owner, label), f"{half}{i}", {"copy": True}) for half in "ab" for i in range(0, 550, 5)]
        chain(read, partial(elsewhere, store.delete, (owner,), "absent"), partial(store.batch, ops)).invoke({})
        assert len(store.search((owner, label), filter={"copy": True}, limit=1000)) == len(ops)
        erase()
        assert keys(store, (owner, label)) == []


def test_a_run_that_holds_too_many_derived_items_to_name_saves_a_new_one(moving, owner):
    chain(*with_many_facts(moving, owner), lambda: moving.put((owner,), "summary", {})).invoke({})


@pytest.mark.parametrize("key", ["a7", "b7"])
def test_a_run_that_holds_too_many_derived_items_to_name_keeps_the_sources_of_each(moving, owner, key):
    def make_plain():
        moving.client.put(owner, ["{owner}", "old"], key, {}, ttl=60)

    read, erase = with_many_facts(moving, owner)
    with contextlib.suppress(StaleEpochError):
        chain(read, make_plain, lambda: moving.put((owner, "new"), key, {"copy": True})).invoke({})
    erase()
    assert not moving.search((owner, "new"), filter={"copy": True}), "the copy outlives its source"


@pytest.mark.xfail(
    strict=True, raises=StaleEpochError, reason="the first may have been given a source, and gone with it"
)
@pytest.mark.parametrize("sources", ["", "a"], ids=["plain", "derived"])
def test_a_run_saves_a_plain_item_that_it_has_read_again_since_it_was_saved_anew(store, home, owner, sources):
    def node():
        store.get(home, "fact")
        elsewhere(store.delete, home, "fact")
        rederive(store, owner, *sources)
        elsewhere(store.delete, home, "b")
        store.put(home, "fact", store.get(home, "fact").value)

    rederive(store, owner)
    store.client.put(owner, [], "summary", 1, ttl=60, derived_from=[(STORED, "b")])
    chain(node).invoke({})


def test_no_number_of_reads_lets_a_run_put_back_what_was_erased(store, home, owner, source):
    def node():
        item = store.get(home, "a")
        store.client.put(owner, ["memories", "{owner}"], "a", item.value, ttl=60, derived_from=[source[1:]])
        store.client.erase_key(*source)
        store.client.put(owner, ["memories", "{owner}"], "a", {}, ttl=60, derived_from=[(["memories", "{owner}"], "b")])
        store.get(home, "a")
        store.get(home, "a")
        store.put(home, "a", item.value)

    with pytest.raises(StaleEpochError):
        chain(node).invoke({})


def test_an_item_that_was_read_as_plain_and_then_as_derived_is_derived(store, home, owner, source):
    def node():
        store.get(home, "a")
        elsewhere(store.delete, home, "a")
        store.client.put(owner, ["memories", "{owner}"], "a", {}, ttl=60, derived_from=[source[1:]])
        item = store.get(home, "a")
        elsewhere(store.delete, home, "a")
        store.put(home, "a", item.value)

    with pytest.raises(StaleEpochError):
        chain(node).invoke({})


def test_a_copy_goes_with_its_source_though_the_item_was_given_other_sources(store, home, owner, source):
    def node():
        item = store.get(home, "fact")
        other = ["memories", "{owner}"], "a"
        store.client.put(owner, ["memories", "{owner}"], "fact", {"n": 0}, ttl=60, derived_from=[other])
        store.client.erase_key(*source)
        with contextlib.suppress(StaleEpochError):
            store.put(home, "fact", item.value)

    chain(node).invoke({})
    assert store.get(home, "fact").value == {"n": 0}


@pytest.mark.parametrize(("read", "deleted"), [(["k", "sum"], ("old", "k")), (["sum"], ("new", "sum"))])
def test_a_run_that_holds_a_derived_item_starts_one_afresh_under_its_other_name(moving, owner, read, deleted):
    def node():
        for key in read:
            moving.get((owner, "old"), key)
        moving.delete((owner, deleted[0]), deleted[1])
        moving.put((owner, "new"), deleted[1], {})

    moving.put((owner, "old"), "k", {})
    for key, source in ("sum", "k"), ("profile", "sum"):
        moving.client.put(owner, ["{owner}", "old"], key, {}, ttl=60, derived_from=[(["{owner}", "old"], source)])
    chain(node).invoke({})


def test_a_config_can_be_pickled_and_its_copy_keeps_the_run(store, home, owner):
    def node(_, config):
        assert pickle.loads(pickle.dumps(config)).keys() == config.keys()
        store.search(home)
        store.client.erase_owner(owner)
        elsewhere(RunnableLambda(lambda _: store.put(home, "summary", {})).invoke, {}, copy.deepcopy(config))

    with pytest.raises(StaleEpochError):
        RunnableLambda(node).invoke({})


def test_a_config_may_have_none_for_its_configurable():
    assert (RunnablePassthrough() | RunnablePassthrough()).batch([1], {"configurable": None}) == [1]


def test_a_deleted_item_still_stands_for_its_namespace(endpoint, owner):
    with LetheStore(endpoint, owner="{owner}", ttl={"default_ttl": 5}) as store:
        store.put((owner, "read"), "k", {})
        read, delete = lambda: store.get((owner, "read"), "k"), lambda: store.delete((owner, "read"), "k")
        erase, save = (
            lambda: store.client.erase_namespace(owner, ["{owner}", "read"]),
            lambda: store.put((owner,), "s", {}),
        )
        with pytest.raises(StaleEpochError):
            chain(read, erase, delete, save).invoke({})


def test_an_item_that_another_has_changed_beside_a_delete_can_be_put(store, home, source):
    def node():
        store.get(home, "a")
        item = store.get(home, "fact")
        elsewhere(store.put, home, "fact", {"n": 0})
        elsewhere(store.delete, home, "b")
        store.put(home, "fact", item.value | {"n": 2})

    chain(node, store=store).invoke({})
    assert store.get(home, "fact").value == {"n": 2}


@pytest.mark.parametrize("saves_to", ["ana", "bea"], ids=["one name", "two names"])
def test_no_summary_outlives_its_user_while_a_gateway_and_a_node_die(own_cluster, saves_to):
    """A user is erased and comes back, again and again, beside runs that read, delete and save."""
    if saves_to != "ana":
        rename(own_cluster.endpoints[0], "one", "ana", saves_to)
    store = LetheStore(Lethe(own_cluster.endpoints, timeout=60), owner="{owner}", ttl={"default_ttl": 10})
    victims = {10: own_cluster.pids("gateway")[0], 20: own_cluster.pids("node")[0]}
    erases = SimpleNamespace(begun=0, ended=0)
    done, saves, refusals = threading.Event(), threading.Semaphore(0), []

    def summarize():
        profile = store.get(("ana",), "profile")
        store.delete(("ana",), "scratch")
        if profile:
            store.put((saves_to,), uuid.uuid4().hex, profile.value)
            saves.release()

    def work():
        graph = chain(summarize, store=store)
        while not done.is_set():
            ended = erases.ended
            try:
                graph.invoke({})
            except StaleEpochError:
                refusals.append(erases.begun > ended)

    with store, ThreadPoolExecutor(8) as pool:
        workers = [pool.submit(work) for _ in range(8)]
        try:
            for life in range(30):
                store.put(("ana",), "profile", {"life": life})
                assert all(saves.acquire(timeout=90) for _ in range(8))
                if life in victims:
                    os.kill(victims[life], signal.SIGKILL)
                assert {item.value["life"] for item in store.search(("ana",), limit=1000)} == {life}
                erases.begun += 1
                store.client.erase_owner("ana")
                erases.ended += 1
        finally:
            done.set()
        for worker in workers:
            worker.result()
        assert keys(store, ("ana",)) == []
    assert set(refusals) == {True}, "some runs are refused, and only beside an erase of the owner"
