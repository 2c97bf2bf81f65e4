"""What counts as a run, and a few whole graphs beside erases. The guard's own stories are among the shard's tests."""

import asyncio
import contextlib
import contextvars
import copy
import os
import pickle
import queue
import re
import signal
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import TypedDict

import pytest
from conftest import dev, dev_of_release_7, migrate, rename
from langchain_core.callbacks import BaseCallbackHandler, CallbackManager
from langchain_core.language_models import BaseChatModel, FakeListLLM
from langchain_core.messages import AIMessage
from langchain_core.outputs import ChatGeneration, ChatResult
from langchain_core.retrievers import BaseRetriever
from langchain_core.runnables import Runnable, RunnableBranch, RunnableGenerator, RunnableLambda, RunnablePassthrough
from langchain_core.tools import StructuredTool
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.config import get_config, get_store
from langgraph.func import entrypoint, task
from langgraph.graph import START, StateGraph
from langgraph.runtime import RunControl
from langgraph.store.base import GetOp, PutOp, SearchOp
from langmem import ReflectionExecutor, create_memory_store_manager

from lethe import Lethe, OwnerClosedError, Put, StaleEpochError
from lethe._clock import elapsed
from lethe.langgraph import LetheStore

at_both_floors = pytest.mark.parametrize(
    "store", ["endpoint", "endpoint_at_floor_7", "endpoint_of_release_7"], indirect=True
)


@pytest.fixture
def store(request):
    with LetheStore(
        Lethe(request.getfixturevalue(getattr(request, "param", "endpoint")), version=2),
        owner="memories/{owner}",
        ttl={"default_ttl": 5},
        ttl_none="default",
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
    """An empty context is outside the run."""
    return contextvars.Context().run(call, *args)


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
        invoke(chain(*shape(read, lambda: store.client.clear_owner(owner), save), store=store))
    assert keys(store, home) == []
    invoke(chain(read, save, store=store))
    assert keys(store, home) == ["summary"]


@at_both_floors
@pytest.mark.parametrize("read", ["get", "get nothing", "search", "list_namespaces"])
def test_every_kind_of_read_counts(store, home, owner, read):
    async def node():
        await {
            "get": lambda: store.aget(home, "a"),
            "get nothing": lambda: store.aget(home, "absent"),
            "search": lambda: store.asearch(home, query="tea"),
            "list_namespaces": lambda: store.alist_namespaces(prefix=home),
        }[read]()
        store.client.clear_owner(owner)
        await store.aput((home[0], owner + "2"), "another owner's", {})
        with pytest.raises(StaleEpochError):
            await store.aput(home, "summary", {})

    asyncio.run(chain(node).ainvoke({}))
    assert keys(store, home) == []


@pytest.mark.parametrize("then", ["nothing", "it reads", "the user is back"])
def test_a_run_that_began_before_an_erase_saves_nothing(store, home, owner, then):
    def later():
        if then == "the user is back":
            elsewhere(store.put, home, "back", {})
        if then != "nothing":
            store.search(home)

    def save():
        store.put(home, "said", {})

    with pytest.raises(StaleEpochError):
        chain(lambda: store.client.clear_owner(owner), later, save).invoke({})
    assert store.get(home, "said") is None
    for _ in range(20):
        store.client.clear_owner(owner)
        chain(save).invoke({})
    assert keys(store, home) == ["said"]


@pytest.mark.parametrize("skew", [-3600, 3600])
@pytest.mark.parametrize("slow", ["request", "reply"])
def test_neither_a_wrong_clock_nor_a_delay_moves_a_runs_start(other, proxy, owner, monkeypatch, skew, slow):
    def delayed(forward):
        time.sleep(0.3 * (slow == "request"))
        reply = forward()
        time.sleep(0.3 * (slow == "reply"))
        return reply

    def run(*nodes):
        proxy.faults = [delayed] * 2
        chain(*nodes, lambda: store.put((owner,), "said", {})).invoke({})

    now = time.time
    monkeypatch.setattr(time, "time", lambda: now() + skew)
    with LetheStore(proxy.url, owner="{owner}", ttl={"default_ttl": 5}, ttl_none="default") as store:
        with pytest.raises(StaleEpochError):
            run(lambda: other.clear_owner(owner))
        other.clear_owner(owner)
        run()
        assert keys(store, (owner,)) == ["said"]


def test_no_delay_fails_a_run_that_follows_an_erase_by_its_own_process(other, proxy, owner):
    def slow(forward):
        reply = forward()
        time.sleep(0.3 * (b'"put"' not in proxy.seen[-1][1]))
        return reply

    with LetheStore(proxy.url, owner="{owner}", ttl={"default_ttl": 5}) as store:
        proxy.faults = [slow] * 100
        graph = chain(lambda: store.put((owner,), "said", {}))
        for _ in range(2):  # a new leader answers its first erase late, which would hide the delay
            other.clear_owner(owner)
        graph.invoke({})
        proxy.faults = []
        with pytest.raises(StaleEpochError):
            chain(lambda: other.clear_owner(owner), lambda: store.put((owner,), "said", {})).invoke({})


@pytest.mark.parametrize("awaited", [False, True])
def test_a_run_begins_before_it_loads_its_checkpoint(store, home, owner, awaited):
    class Slow(InMemorySaver):
        def get_tuple(self, config):
            store.client.clear_owner(owner)
            return super().get_tuple(config)

    graph, config = chain(lambda: store.put(home, "said", {}), checkpointer=Slow()), {"thread_id": "1"}
    with pytest.raises(StaleEpochError):
        asyncio.run(graph.ainvoke({}, config)) if awaited else graph.invoke({}, config)
    assert keys(store, home) == []


BATCHES = {
    "batch": lambda graph, *args: graph.batch(*args),
    "abatch": lambda graph, *args: asyncio.run(graph.abatch(*args)),
    "as completed": lambda graph, *args: list(graph.batch_as_completed(*args)),
    "as completed, awaited": lambda graph, *args: asyncio.run(collected(graph.abatch_as_completed(*args))),
}


@pytest.mark.parametrize("batch", BATCHES.values(), ids=BATCHES)
def test_an_input_that_waits_its_turn_begins_with_its_batch(store, home, owner, batch):
    save = partial(store.put, home, "said", {})
    turns = [save, save, save, partial(store.client.clear_owner, owner)]
    graph = chain(lambda: turns.pop()())
    with pytest.raises(StaleEpochError):
        batch(graph, [{}, {}], {"max_concurrency": 1})
    assert keys(store, home) == []
    assert len(batch(graph, [{}, {}], {"max_concurrency": 1})) == 2
    assert (keys(store, home), batch(graph, [])) == (["said"], [])


def test_whoever_takes_a_batchs_results_is_outside_it(store, home, owner):
    for _ in chain(lambda: None).batch_as_completed([{}, {}]):
        store.client.clear_owner(owner)
        chain(lambda: store.put(home, "back", {})).invoke({})
    assert keys(store, home) == ["back"]


@pytest.mark.parametrize("awaited", [False, True])
def test_the_store_leaves_a_programs_callbacks_alone(awaited):
    events = []

    class Handler(BaseCallbackHandler):
        def on_llm_start(self, *_, **__):
            events.append("start")

        def on_llm_end(self, *_, **__):
            events.append("end")

    steps, config = RunnableLambda(str) | FakeListLLM(responses=["tea"]), {"callbacks": [Handler()]}
    asyncio.run(steps.ainvoke("hi", config)) if awaited else steps.invoke("hi", config)
    assert events == ["start", "end"]


def test_handlers_get_the_same_events_with_the_connectors_as_without():
    command = [sys.executable, Path(__file__).with_name("callback_events.py")]
    without = subprocess.check_output(command, text=True)
    assert "on_chat_model_start" in without
    assert subprocess.check_output([*command, "with"], text=True) == without


def in_a_thread(call):
    outcome = Future()

    def work():
        try:
            outcome.set_result(call())
        except StaleEpochError as error:
            outcome.set_exception(error)

    threading.Thread(target=work).start()
    return outcome


@pytest.fixture(params=["a thread", "an older pool", "a thread's job"])
def hand_over(request):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(int).result()
        yield {
            "a thread": in_a_thread,
            "an older pool": pool.submit,
            "a thread's job": lambda call: in_a_thread(lambda: pool.submit(call).result()),
        }[request.param]


@pytest.mark.parametrize("by_graph", [False, True])
def test_a_plain_thread_is_held_to_its_run(store, home, owner, hand_over, by_graph):
    save = partial(store.put, home, "summary", {})
    work = partial(chain(lambda: save()).invoke, {}) if by_graph else save
    with pytest.raises(StaleEpochError):
        chain(lambda: store.client.clear_owner(owner), lambda: hand_over(work).result()).invoke({})
    assert keys(store, home) == []
    chain(lambda: hand_over(work).result()).invoke({})
    hand_over(work).result()
    assert keys(store, home) == ["summary"]


def test_a_plain_thread_that_outlives_its_run_is_held_to_it(store, home, owner, hand_over):
    erased, jobs = threading.Event(), []
    chain(lambda: jobs.append(hand_over(lambda: (erased.wait(60), store.put(home, "summary", {}))))).invoke({})
    store.client.clear_owner(owner)
    erased.set()
    with pytest.raises(StaleEpochError):
        jobs[0].result()


def test_a_thread_that_takes_its_runs_text_from_a_queue_is_held_to_it(store, home, owner):
    texts, jobs = queue.Queue(), []
    chain(lambda: jobs.append(in_a_thread(lambda: store.put(home, "summary", texts.get(timeout=60))))).invoke({})
    store.client.clear_owner(owner)
    texts.put({})
    with pytest.raises(StaleEpochError):
        jobs[0].result()


BESIDE_SENTRY = """
import threading

def start(thread, plain=threading.Thread.start):
    run = getattr(thread.run, "__func__", thread.run)
    thread.run = lambda: run(thread)
    plain(thread)

threading.Thread.start = start
import lethe.langgraph
from langchain_core.runnables import RunnableLambda

RunnableLambda(lambda _: threading.Thread(target=print, args=["ran"]).start()).invoke({})
"""


def test_a_runs_thread_runs_though_another_library_calls_its_run_as_a_method():
    assert subprocess.check_output([sys.executable, "-c", BESIDE_SENTRY], text=True) == "ran\n"


def test_workers_that_a_run_has_started_save_for_a_user_who_comes_back(store, home, owner, monkeypatch):
    waiting, back, workers = queue.Queue(), threading.Event(), []

    def start_workers():
        workers.append(pool.submit(in_a_thread, lambda: store.put(home, waiting.get(timeout=60), {})).result())
        workers.append(in_a_thread(lambda: (back.wait(60), chain(lambda: store.put(home, "graph", {})).invoke({}))))

    with ThreadPoolExecutor(1) as pool:
        chain(lambda: store.search(home), start_workers).invoke({})
        store.client.clear_owner(owner)
        back.set()
        workers[1].result()
        pool.submit(store.put, home, "pool", {}).result()
        monkeypatch.setattr("lethe.langgraph._runs.elapsed", lambda: elapsed() + 600)
        waiting.put("queue")
        workers[0].result()
    assert keys(store, home) == ["graph", "pool", "queue"]


@pytest.mark.xfail(strict=True, raises=StaleEpochError, reason="it looks like a thread that saves its run's summary")
def test_a_young_worker_that_a_run_has_started_saves_for_a_user_who_comes_back(store, home, owner):
    waiting, workers = queue.Queue(), []
    chain(lambda: workers.append(in_a_thread(lambda: store.put(home, waiting.get(timeout=60), {})))).invoke({})
    store.client.clear_owner(owner)
    chain(lambda: waiting.put("new")).invoke({})
    workers[0].result()


def test_a_jobs_callback_is_held_to_its_run(store, home, owner):
    erased = threading.Event()
    with ThreadPoolExecutor() as pool:
        chain(lambda: pool.submit(erased.wait, 60).add_done_callback(lambda _: store.put(home, "late", {}))).invoke({})
        store.client.clear_owner(owner)
        erased.set()
    assert keys(store, home) == []


def test_a_callbacks_graph_is_held_to_its_run_but_not_the_next_callers(store, home, owner):
    erased, next_job = threading.Event(), queue.Queue()

    def done(_):
        next_job.put(pool.submit(chain(lambda: store.put(home, "next", {})).invoke, {}))
        with contextlib.suppress(StaleEpochError):
            chain(lambda: store.put(home, "late", {})).invoke({})

    with ThreadPoolExecutor(1) as pool:
        chain(lambda: pool.submit(erased.wait, 60).add_done_callback(fn=done)).invoke({})
        store.client.clear_owner(owner)
        erased.set()
        next_job.get(timeout=60).result()
    assert keys(store, home) == ["next"]


@pytest.mark.parametrize("store", ["endpoint", "endpoint_at_floor_7"], indirect=True)
def test_a_run_puts_back_only_an_item_that_it_has_deleted_itself(store, home):
    read, delete, put = (
        partial(store.get, home, "a"),
        partial(store.delete, home, "a"),
        partial(store.put, home, "a", {}),
    )
    chain(read, delete, put).invoke({})
    with pytest.raises(StaleEpochError, match="another has erased"):
        chain(read, lambda: elsewhere(delete), put).invoke({})
    assert keys(store, home) == ["b"]
    chain(read, put).invoke({})


def test_a_runs_delete_from_a_plain_thread_is_its_own(store, home, hand_over):
    delete = partial(store.delete, home, "a")
    chain(lambda: store.search(home), lambda: hand_over(delete).result(), lambda: store.put(home, "a", {})).invoke({})
    assert store.get(home, "a").value == {}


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
        store.client.clear_owner(owner)
        erased.set()
        await tasks[0]

    with pytest.raises(StaleEpochError):
        asyncio.run(main())


def test_the_functional_api(store, home, owner):
    @entrypoint(store=store)
    def flow(_):
        task(lambda: get_store().search(home), name="read")().result()
        store.client.clear_owner(owner)
        task(lambda: get_store().put(home, "summary", {}), name="save")().result()

    with pytest.raises(StaleEpochError):
        flow.invoke({})


@pytest.mark.parametrize("callbacks", MANAGERS.values(), ids=MANAGERS)
def test_the_next_run_of_a_thread_saves_again(store, home, owner, callbacks):
    erases = [lambda _: None, store.client.clear_owner]
    nodes = [lambda: store.search(home), lambda: erases.pop()(owner), lambda: store.put(home, "summary", {})]
    graph = chain(*nodes, store=store, checkpointer=InMemorySaver())
    config = {"configurable": {"thread_id": "1"}, "callbacks": callbacks}
    with pytest.raises(StaleEpochError):
        graph.invoke({}, config)
    graph.invoke({}, config)
    assert keys(store, home) == ["summary"]


def test_the_guard_follows_a_run_to_a_second_store_but_not_to_another_cluster(endpoint, endpoint_of_release_7, owner):
    home = "memories", owner
    first, second, abroad = (
        LetheStore(Lethe(url, version=2), owner="memories/{owner}", ttl={"default_ttl": 5})
        for url in (endpoint, endpoint, endpoint_of_release_7)
    )

    def node():
        first.search(home)
        first.client.clear_owner(owner)
        abroad.put(home, "summary", {})
        with pytest.raises(StaleEpochError):
            second.put(home, "summary", {})

    with first, second, abroad:
        abroad.client.clear_owner(owner)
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
    model = Extractor(meanwhile=[lambda: store.client.clear_owner(owner)])
    manager = create_memory_store_manager(model, namespace=("memories", "{user}"), store=store)
    talk, config = {"messages": [{"role": "user", "content": "I like tea"}]}, {"configurable": {"user": owner}}
    with ReflectionExecutor(manager, store=store) as executor:
        for saved in range(3):  # the first job meets the erase
            executor.submit(talk, config=config).result()
            assert len(keys(store, ("memories", owner))) == saved


@pytest.mark.parametrize("awaited", [False, True])
@pytest.mark.parametrize("outer", [lambda m: m, lambda m: RunnableBranch((bool, m), m)], ids=["alone", "in a branch"])
def test_a_call_of_langmems_manager_is_a_run(store, owner, outer, awaited):
    model = Extractor(meanwhile=[lambda: store.client.clear_owner(owner)])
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
            store.client.clear_owner(owner)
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
        store.client.clear_owner(owner)
        store.put(home, "back", {})
    assert keys(store, home) == ["back"]


@pytest.mark.parametrize("method", CALLS.values(), ids=CALLS)
def test_a_runnable_of_a_programs_own_class_saves_nothing_for_an_erased_owner(store, home, owner, method):
    steps = lambda: store.search(home), lambda: store.client.erase_owner(owner), lambda: store.put(home, "summary", {})
    with pytest.raises(OwnerClosedError):
        method(Untraced(*map(chain, steps)))
    assert keys(store, home) == []


@pytest.mark.parametrize("method", CALLS.values(), ids=CALLS)
def test_a_lambda_makes_a_runnable_of_a_programs_own_class_a_run(store, home, owner, method):
    def call(*nodes):
        method(RunnableLambda(lambda _: Untraced(*map(chain, nodes))))  # which calls the runnable that it is given

    read, save = lambda: store.search(home), lambda: store.put(home, "summary", {})
    with pytest.raises(StaleEpochError):
        call(read, lambda: store.client.clear_owner(owner), save)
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
            store.client.clear_owner(owner)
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
            chain(read, lambda: store.client.clear_owner(owner), save).invoke({})
        chain(read, save).invoke({})
    assert keys(store, home) == ["summary"]


def test_jobs_that_share_a_config_do_not_share_a_run(store, home, owner):
    config = {"configurable": {}}

    def summarize():
        store.search(home)
        store.client.clear_owner(owner)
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
    erase = RunnablePassthrough(lambda _: store.client.clear_owner(owner))
    save = RunnablePassthrough(lambda _: store.put(home, "summary", {}))

    def batch(steps):
        return asyncio.run(steps.abatch([{}])) if awaited else steps.batch([{}])

    with pytest.raises(StaleEpochError):
        batch(read | erase | save)
    batch(read | save)
    assert keys(store, home) == ["summary"]


@at_both_floors
def test_ordinary_deletes_fail_no_put(store, home):
    def consolidate():
        for item in store.search(home):
            store.delete(home, item.key)
        store.put(home, "a", {"text": "all in one"})

    nodes = [lambda: store.get(home, "b"), lambda: elsewhere(store.delete, home, "a"), lambda: store.put(home, "c", {})]
    chain(*nodes, store=store).invoke({})
    assert keys(store, home) == ["b", "c"]
    chain(consolidate, store=store).invoke({})
    assert keys(store, home) == ["a"]


@pytest.mark.parametrize(("items", "namespaces"), [(2, 1), (1100, 3), (1100, 1100)])
@pytest.mark.parametrize("erased", ["memories", "memories/{owner}/read/0", "memories/{owner}/unread"])
def test_a_run_cannot_save_after_an_erase_of_a_namespace_that_it_read(endpoint, owner, items, namespaces, erased):
    home, refused = ("memories", owner), "unread" not in erased

    def read():
        assert len(store.search((*home, "read"), limit=items)) == items

    def erase():
        store.client.erase_namespace(owner, erased.split("/"))
        elsewhere(store.delete, home, "absent")

    with LetheStore(endpoint, owner="memories/{owner}", ttl={"default_ttl": 5}, ttl_none="default") as store:
        store.batch([PutOp((*home, "read", str(i % namespaces)), str(i), {}) for i in range(items)])
        with pytest.raises(StaleEpochError) if refused else contextlib.nullcontext():
            chain(read, erase, lambda: store.put(home, "summary", {}), store=store).invoke({})
        assert (store.get(home, "summary") is None) == refused
        chain(lambda: store.search(home), lambda: store.put(home, "summary", {}), store=store).invoke({})


def test_runs_side_by_side_fail_only_if_they_read_before_the_erase(store, home, owner):
    count = 8
    all_have_read = threading.Barrier(count, action=lambda: store.client.clear_owner(owner), timeout=60)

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


@at_both_floors
def test_a_changed_item_goes_with_its_source(store, home, source):
    store.put(home, "fact", store.get(home, "fact").value | {"n": 2})
    store.client.erase_key(*source)
    assert keys(store, home) == ["a", "b"]


@at_both_floors
def test_a_batch_that_deletes_and_then_puts_starts_the_item_afresh(store, home, owner, source):
    def node():
        store.get(home, "fact")
        store.batch([PutOp(home, "fact", None), PutOp(home, "fact", {"n": 2})])

    store.client.put(owner, [], "summary", 1, ttl=60, derived_from=[(["memories", "{owner}"], "fact")])
    chain(node, store=store).invoke({})
    assert not store.client.get(owner, [], "summary")
    store.client.erase_key(*source)
    assert store.get(home, "fact").value == {"n": 2}


@at_both_floors
@pytest.mark.parametrize("by_search", [False, True])
def test_a_run_cannot_put_back_an_item_that_went_with_its_source(store, home, source, by_search):
    def node():
        [item] = store.search(home, filter={"n": 1}) if by_search else [store.get(home, "fact")]
        store.get(home, "a")
        store.put(home, "a", {"text": "coffee"})
        store.client.erase_key(*source)
        with pytest.raises(StaleEpochError):
            store.put(home, "fact", item.value | {"n": 2})

    chain(node, store=store).invoke({})
    assert keys(store, home) == ["a", "b"]


def expire(store, owner, key):
    name = owner, ["memories", "{owner}"], key
    store.client.touch(*name, ttl=0.05)
    while store.client.get(*name):
        time.sleep(0.02)


@at_both_floors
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


@at_both_floors
def test_a_batch_may_put_a_derived_item_twice(store, home, source):
    def node():
        store.search(home)
        store.batch([PutOp(home, "fact", {"n": n}) for n in (2, 3)])
        store.put(home, "fact", {"n": 4})

    chain(node, store=store).invoke({})
    assert store.get(home, "fact").value == {"n": 4}
    store.client.erase_key(*source)
    assert keys(store, home) == ["a", "b"]


@at_both_floors
def test_a_batch_that_deletes_a_source_cannot_put_back_its_item(store, home, owner):
    def node():
        store.search(home)
        store.batch([PutOp(home, "a", None), PutOp(home, "fact", {"n": 2})])

    stored = ["memories", "{owner}"]
    store.client.put(owner, stored, "fact", {"n": 1}, ttl=60, derived_from=[(stored, "a")])
    with pytest.raises(StaleEpochError):
        chain(node, store=store).invoke({})
    assert keys(store, home) == ["a", "b", "fact"]


@at_both_floors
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


STORED = ["memories", "{owner}"]
OLD_TO_NEW = '--from={"namespace": ["{{owner}}", "old"]}', '--to={"namespace": ["{{owner}}", "new"]}'


def rederive(store, owner, *sources):
    store.client.put(owner, STORED, "fact", {"n": 0}, ttl=60, derived_from=[(STORED, key) for key in sources])


def ancestors(store, owner):
    return sorted(key for _, key in store.client.get(owner, STORED, "fact").memory.ancestors)


@at_both_floors
@pytest.mark.parametrize("read", ["get", "search"])
def test_a_copy_has_the_sources_that_were_read_or_is_refused(store, home, owner, source, read):
    saved = read == "get"

    def node():
        store.get(home, "fact") if read == "get" else store.search(home)
        rederive(store, owner, "a")
        store.get(home, "fact")
        with contextlib.nullcontext() if saved else pytest.raises(StaleEpochError, match="gets the item"):
            store.put(home, "fact", {"n": 2})

    chain(node).invoke({})
    assert ancestors(store, owner) == (["1", "a"] if saved else ["a"])
    chain(lambda: store.get(home, "fact"), lambda: store.put(home, "fact", {"n": 3})).invoke({})
    assert store.get(home, "fact").value == {"n": 3}


def test_each_hit_of_an_item_counts_though_the_run_has_got_it_before(store, home, owner, source):
    def node():
        store.search(home)
        store.get(home, "fact")
        rederive(store, owner, "a")
        store.search(home)
        rederive(store, owner)
        store.client.erase_key(owner, STORED, "a")
        store.put(home, "fact", {"made of": "a"})

    with pytest.raises(StaleEpochError):
        chain(node).invoke({})


@pytest.mark.parametrize("cluster", [dev, dev_of_release_7])
def test_a_run_is_held_to_what_a_name_meant_when_it_read(tmp_path, cluster):
    def node():
        store.get(("ana", "new"), "fact")
        store.client.erase_key("ana", ["chat"], "new")
        migrate(url, "start", "move", "--version=4", *OLD_TO_NEW)
        store.put(("ana", "new"), "fact", {"copy": True})

    with (
        cluster(tmp_path) as started,
        LetheStore(url := started.endpoints[0], owner="{owner}", ttl={"default_ttl": 5}) as store,
    ):
        for label in "old", "new":
            store.client.put("ana", ["chat"], label, "I drink tea", ttl=600)
            store.client.put("ana", ["{owner}", label], "fact", {}, ttl=600, derived_from=[(["chat"], label)])
        with pytest.raises(StaleEpochError):
            chain(node).invoke({})
        assert store.get(("ana", "new"), "fact").value == {}


def test_a_run_may_read_any_number_of_items_once_a_rekey_has_ended(own_cluster):
    migrate(url := own_cluster.endpoints[0], "start", "move", "--version=4", *OLD_TO_NEW)
    migrate(url, "rollback", "move")
    with LetheStore(url, owner="{owner}", ttl={"default_ttl": 5}, ttl_none="default") as store:
        store.batch([PutOp(("ana",), str(i), {}) for i in range(8200)])
        reads = [partial(store.search, ("ana",), limit=100, offset=i) for i in range(0, 8200, 100)]
        chain(lambda: [read() for read in reads], lambda: store.put(("ana",), "summary", {})).invoke({})
        assert store.get(("ana",), "summary")


@at_both_floors
def test_a_search_beside_a_put_of_its_derived_item_comes_first_and_counts(store, home, owner, source):
    def node():
        found, _ = store.batch([SearchOp(home, {"n": 1}), PutOp(home, "fact", {"n": 2})])
        assert [item.value for item in found] == [{"n": 1}]
        rederive(store, owner)
        with pytest.raises(StaleEpochError):  # the copy would have no sources
            store.put(home, "fact", {"n": 3})

    chain(node).invoke({})
    assert (store.get(home, "fact").value, ancestors(store, owner)) == ({"n": 0}, [])


@at_both_floors
@pytest.mark.parametrize("anew", [False, True])
def test_an_item_that_was_read_as_plain_and_then_as_derived_is_derived(store, home, owner, anew):
    def node():
        store.get(home, "fact")
        if anew:
            elsewhere(store.delete, home, "fact")
        rederive(store, owner, "a")
        store.get(home, "fact")
        elsewhere(store.delete, home, "fact")
        store.put(home, "fact", {})

    rederive(store, owner)
    with pytest.raises(StaleEpochError):
        chain(node).invoke({})


def test_a_run_saves_a_hit_that_another_has_changed(store, home, owner, source):
    def node():
        for n in 2, 3:
            store.search(home, query="tea")
            elsewhere(store.put, home, "fact", {"n": 0})
            elsewhere(store.delete, home, "absent")
            store.put(home, "fact", {"n": n})

    chain(node).invoke({})
    assert (store.get(home, "fact").value, ancestors(store, owner)) == ({"n": 3}, ["1"])


@at_both_floors
def test_a_run_is_held_to_each_namespace_that_it_read(store, home, owner):
    store.put((*home, "read"), "k", {})
    read, delete = lambda: store.get((*home, "read"), "k"), lambda: store.delete((*home, "read"), "k")
    erase = partial(store.client.erase_namespace, owner, [*STORED, "read"])
    with pytest.raises(StaleEpochError):
        chain(read, erase, delete, lambda: store.put(home, "summary", {})).invoke({})


@at_both_floors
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


def test_an_item_that_a_run_deletes_through_a_second_client_can_be_put(store, home, source, endpoint):
    def node():
        store.get(home, "fact")
        second.delete(home, "fact")
        store.put(home, "fact", {"n": 2})

    client = Lethe(endpoint, version=2)
    with LetheStore(client, owner="memories/{owner}") as second:
        chain(node).invoke({})
    assert store.get(home, "fact").value == {"n": 2}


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


@pytest.mark.parametrize("cluster", ["endpoint", "endpoint_of_release_7"])
def test_a_guarded_put_outlasts_a_lost_reply(proxy, owner, cluster, request):
    proxy.target = request.getfixturevalue(cluster).removeprefix("http://")

    def save():
        proxy.faults.append(lambda forward: forward() and None)
        store.put((owner,), "k", {})

    with LetheStore(Lethe(proxy.url, version=2), owner="{owner}", ttl={"default_ttl": 5}, ttl_none="default") as store:
        chain(lambda: store.search((owner,)), save).invoke({})
        assert keys(store, (owner,)) == ["k"]


def one_node(directory):
    return dev(directory, "--nodes=1")


@pytest.fixture(scope="module", params=[one_node, dev_of_release_7], ids=["8", "7"])
def moving(request, tmp_path_factory):
    """Gives a store to which the namespaces "old" and "new" are one."""
    with request.param(tmp_path_factory.mktemp("lethe")) as cluster:
        migrate(cluster.endpoints[0], "start", "move", "--version=4", *OLD_TO_NEW)
        with LetheStore(cluster.endpoints[0], owner="{owner}", ttl={"default_ttl": 5}, ttl_none="default") as store:
            yield store


@pytest.mark.parametrize("count", [1, 1100])
def test_a_run_knows_a_derived_item_under_its_other_name(moving, owner, count):
    store = moving

    def node():
        store.search((owner, "old"), limit=count)
        store.client.put(owner, ["{owner}", "old"], "0", {}, ttl=60)
        with pytest.raises(StaleEpochError):
            store.put((owner, "new"), "0", {"copy": True})
        store.delete((owner, "new"), "0")
        store.put((owner, "old"), "0", {"afresh": True})

    store.client.put(owner, ["chat"], "1", "I drink tea", ttl=60)
    facts = [Put(["{owner}", "old"], str(i), {}, ttl=60, derived_from=[(["chat"], "1")]) for i in range(count)]
    for i in range(0, count, 550):
        store.client.batch(owner, facts[i : i + 550])
    chain(node).invoke({})
    assert store.get((owner, "new"), "0").value == {"afresh": True}


@pytest.mark.parametrize("moving", [one_node], indirect=True)
def test_a_run_that_has_read_many_derived_items_puts_them_under_their_other_names(moving, owner):
    store = moving
    store.client.put(owner, ["chat"], "1", "I drink tea", ttl=60)
    facts = [Put(["{owner}", "old"], str(i), {}, ttl=60, derived_from=[(["chat"], "1")]) for i in range(1100)]
    for half in facts[:550], facts[550:]:
        store.client.batch(owner, half)
    copies = [PutOp((owner, "new"), fact.key, {"copy": True}) for fact in facts[::5]]

    def node():
        store.search((owner, "old"), limit=1100)
        elsewhere(store.delete, (owner,), "absent")
        store.batch(copies)
        assert len(store.search((owner, "new"), filter={"copy": True}, limit=1000)) == len(copies)
        store.put((owner,), "summary", {})
        store.client.erase_key(owner, ["chat"], "1")
        with pytest.raises(StaleEpochError):
            store.put((owner, "new"), "7", {})

    chain(node).invoke({})
    assert keys(store, (owner,)) == ["summary"]


@at_both_floors
def test_an_erase_of_a_namespace_fails_a_run_that_has_read_many_items_there(store, home, owner):
    store.batch([PutOp((*home, "many"), str(i), {}) for i in range(1100)])
    read, save = lambda: store.search(home, limit=2000), lambda: store.put(home, "summary", {})
    chain(read, save).invoke({})
    with pytest.raises(StaleEpochError):
        chain(read, lambda: store.client.erase_namespace(owner, [*STORED, "many"]), save).invoke({})


def test_a_run_that_has_read_many_items_saves_after_it_deletes_a_source_but_not_its_copy(store, home, owner):
    def node():
        store.search(home, limit=2000)
        store.delete(home, "a")
        store.put(home, "merged", {})
        with pytest.raises(StaleEpochError):
            store.put(home, "fact", {})

    rederive(store, owner, "a")
    store.batch([PutOp(home, str(i), {}) for i in range(1100)])
    chain(node).invoke({})
    assert store.get(home, "merged")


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


@at_both_floors
@pytest.mark.parametrize("call", MANAGER_CALLS.values(), ids=MANAGER_CALLS)
def test_langmem_keeps_a_merge_into_an_item_that_is_derived_from_the_other(store, owner, call):
    def derive_more():
        store.client.put(owner, [], "summary", 1, ttl=60, derived_from=[(STORED, "b")])

    merge_by_langmem(store, owner, derive_more, call, (STORED, "b"))
    assert contents(store, owner) == ["merged"], "the merge is lost"
    assert not store.client.get(owner, [], "summary")
    store.delete(("memories", owner), "b")
    assert contents(store, owner) == []


@at_both_floors
def test_a_run_can_change_what_langmem_has_merged_in_it(store, owner):
    def call(manager, talk):
        chain(lambda: manager.invoke(talk), lambda: store.put(("memories", owner), "fact", {"n": 2})).invoke({})

    merge_by_langmem(store, owner, lambda: None, call, (STORED, "b"))
    assert (store.get(("memories", owner), "fact").value, ancestors(store, owner)) == ({"n": 2}, ["b"])


@pytest.mark.parametrize("has_got", [False, True])
def test_a_run_cannot_put_back_a_merge_that_went_with_its_source_at_once(watched, proxy, other, owner, has_got):
    def erase_after_the_deletes(forward):
        reply = forward()
        if b'"touch"' in proxy.seen[-1][1]:
            if not has_got:
                erase()
        else:
            proxy.faults.append(erase_after_the_deletes)
        return reply

    def call(manager, talk):
        get, merge = lambda: watched.get(("memories", owner), "fact"), lambda: manager.invoke(talk)
        steps = [get, merge, erase] if has_got else [merge]
        chain(*steps, lambda: watched.put(("memories", owner), "fact", {})).invoke({})

    def erase():
        other.erase_key(owner, ["chat"], "1")

    other.erase_namespace(owner, STORED)
    proxy.faults.append(erase_after_the_deletes)
    with pytest.raises(StaleEpochError):
        merge_by_langmem(watched, owner, lambda: None, call)
    assert keys(watched, ("memories", owner)) == []


def test_langmem_deletes_nothing_for_a_merge_into_an_item_that_is_made_plain(store, owner):
    with pytest.raises(StaleEpochError, match="new run"):
        merge_by_langmem(store, owner, lambda: rederive(store, owner))
    assert contents(store, owner) == ["b"]
    merge_by_langmem(store, owner, lambda: None)
    assert contents(store, owner) == ["merged"]


def test_a_config_can_be_pickled_and_its_copy_keeps_the_run(store, home, owner):
    def node(_, config):
        assert pickle.loads(pickle.dumps(config)).keys() == config.keys()
        store.search(home)
        store.client.clear_owner(owner)
        elsewhere(RunnableLambda(lambda _: store.put(home, "summary", {})).invoke, {}, copy.deepcopy(config))

    with pytest.raises(StaleEpochError):
        RunnableLambda(node).invoke({})


def test_a_config_may_have_none_for_its_configurable():
    assert (RunnablePassthrough() | RunnablePassthrough()).batch([1], {"configurable": None}) == [1]


@pytest.mark.parametrize("saves_to", ["ana", "bea"], ids=["one name", "two names"])
def test_no_summary_outlives_its_user_while_a_gateway_and_a_node_die(own_cluster, saves_to):
    """A user is erased and comes back, again and again, beside runs that read, delete and save."""
    if saves_to != "ana":
        rename(own_cluster.endpoints[0], "one", "ana", saves_to)
    store = LetheStore(
        Lethe(own_cluster.endpoints, timeout=60), owner="{owner}", ttl={"default_ttl": 10}, ttl_none="default"
    )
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
                store.client.clear_owner("ana")
                erases.ended += 1
        finally:
            done.set()
        for worker in workers:
            worker.result()
        assert keys(store, ("ana",)) == []
    assert set(refusals) == {True}, "some runs are refused, and only beside an erase of the owner"


@pytest.mark.parametrize("field", ["absent", "kind"])
def test_a_merge_lets_no_gateway_embed_what_is_outside_the_index(proxy, owner, field):
    index = {"dims": 1, "embed": lambda texts: [[int("Memory" not in text)] for text in texts], "fields": [field]}
    with LetheStore(proxy.url, owner="memories/{owner}", ttl={"default_ttl": 5}, index=index) as store:
        store.client.put(owner, ["chat"], "1", "I drink tea", ttl=60)
        for key in "b", "fact":
            value = {"kind": "Memory", "content": {"content": key}}
            store.client.put(owner, STORED, key, value, ttl=60, embedding=[1], derived_from=[(["chat"], "1")])
        model = Merger(home=(home := ("memories", owner)), meanwhile=[proxy.seen.clear])
        manager = create_memory_store_manager(model, namespace=home, store=store, enable_deletes=True)
        manager.invoke({"messages": [{"role": "user", "content": "b fact"}]})
    puts = [body for _, body in proxy.seen if b'"merged"' in body]
    assert [(b'"index":false' if field == "absent" else b'"embed":false') in body for body in puts] == [True, True]
