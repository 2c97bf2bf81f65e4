"""Which run a call belongs to.

LangGraph has no object that is new for each outermost run and reaches all of its parts: a RunControl or a callback
manager may serve many runs, and a tool's own config replaces the one that it would inherit. But each part gets its
callbacks from get_child of the run above it, so this module wraps that method. Some things call the store
without those callbacks, and are wrapped too: a sequence's batch, a retriever, and LangMem's manager and executor.

A run may wait before it has any part, for its checkpoint, its reader or its turn. So _starts notes its start sooner.
"""

import contextlib
import copy
import functools
import inspect
import sys
import threading
import uuid
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, cast
from weakref import WeakSet, WeakValueDictionary

from langchain_core.callbacks import (
    AsyncCallbackManager,
    AsyncCallbackManagerForChainRun,
    AsyncParentRunManager,
    BaseCallbackManager,
    BaseRunManager,
    CallbackManager,
    CallbackManagerForChainRun,
    ParentRunManager,
)
from langchain_core.retrievers import BaseRetriever
from langchain_core.runnables import Runnable, RunnableConfig, RunnablePassthrough, RunnableSequence
from langchain_core.runnables.base import RunnableBindingBase
from langchain_core.runnables.history import RunnableWithMessageHistory
from langchain_core.tracers import event_stream
from langgraph.store.base import BaseStore
from langgraph.store.base.batch import AsyncBatchedBaseStore

from .._client import Lethe
from .._guard.notes import Guard, Run, Start
from .._guard.visits import OwnDeletes, Visit
from . import _errands, _greenlets
from ._handover import take_over
from ._merges import deleting_last
from ._runs import (
    JOBS_RUN,
    Carrier,
    Errand,
    carrier_among,
    current_config,
    current_errand,
    enclosing_run,
    errand,
    handlers_of,
    resumed_run,
    run_id_around,
    run_of,
    threads_around,
    wrapped_run,
)
from ._starts import current_start
from ._strays import guard_of_stray, under_way
from ._wrapping import wrap

_START = "_lethe_start"
_AROUND = "_lethe_around"
_RUN_ID = "_lethe_run_id"
_ENDED = "_lethe_ended"
_CARRIER = "_lethe_carrier"

_managers: WeakValueDictionary[object, BaseRunManager] = WeakValueDictionary()  # by their run_id
_made_up_ids: WeakSet[object] = WeakSet()


def current_guard(client: Lethe) -> Guard | None:
    """A call that is surely outside any run holds nothing from before it, and needs none."""
    run = enclosing_run() or (mine.run if (mine := current_errand()) else None)
    return run.through(client) if run else guard_of_stray(client)


def run_if_any(given: object) -> Run | None:
    """Outside any runnable, a call belongs to the run of the config that it was given, or of its errand."""
    run = enclosing_run() or (run_of(cast(RunnableConfig, given)) if isinstance(given, dict) else None)
    return run or (mine.run if (mine := current_errand()) and mine.is_part_of_run() else None)


def current_run(given: object = None, start: Start | None = None) -> Run:
    """A call that belongs to none begins one."""
    return run_if_any(given) or Run(start or current_start())


@contextlib.contextmanager
def resuming(guard: str) -> Iterator[None]:
    """Within a run, the guard joins that. Otherwise the block is a run of its own."""
    _follow_eventlet()
    around = run_if_any(None)
    run = around or Run()
    take_over(run, guard, current_input(), is_new=not around)
    token = resumed_run.set(run)
    if not around:
        run.outermost = token  # so the threads that the block starts are part of it
        under_way[id(run)] = run
    try:
        yield
    finally:
        if not around:
            run.outermost = None
        resumed_run.reset(token)


def current_input(given: RunnableConfig | None = None) -> str:
    """Tells the inputs of a sequence's batch apart."""
    if around := threads_around():
        return around[0].input
    handlers = *handlers_of(current_config()), *handlers_of(given or {})
    return next((each.input for each in handlers if isinstance(each, Carrier)), "")


def visit_to(thread_id: str, run: Run | None, within: Iterable[Visit], given: RunnableConfig | None = None) -> Visit:
    """A call within a graph on that thread shares the graph's."""
    if shared := next((each for each in within if each.thread_id == thread_id), None):
        return shared
    return (run.own_deletes if run else OwnDeletes()).latest_visit(thread_id, current_input(given))


def if_given(run_id: object) -> object:
    """One that a stream of events has made up must not hide that of a call around it."""
    return None if run_id in _made_up_ids else run_id


def carrying(config: RunnableConfig, run: Run) -> RunnableConfig:
    """Gives a copy, since the caller may use its own again."""
    callbacks = config.get("callbacks")
    if isinstance(callbacks, BaseCallbackManager):
        callbacks = callbacks.copy()
        callbacks.add_handler(Carrier(run))
    else:
        callbacks = [*(callbacks or ()), Carrier(run)]
    return {**config, "callbacks": callbacks}


def _handing_down(get_child: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(get_child)
    def wrapper(parent: ParentRunManager | AsyncParentRunManager, *args: Any, **kwargs: Any) -> Any:
        child = get_child(parent, *args, **kwargs)
        inherited = carrier_among(child.inheritable_handlers)
        # The parent's list of handlers may be that of the caller's manager, so it is neither changed nor replaced.
        if not (carrier := vars(parent).get(_CARRIER)):
            run = inherited.run if inherited else current_run(start=getattr(parent, _START, None))
            above = inherited or Carrier(run, str(parent.run_id) if wrapped_run.get() else "")
            around, run_id = vars(parent).get(_AROUND) or above.around, vars(parent).get(_RUN_ID) or above.run_id
            carrier = vars(parent).setdefault(_CARRIER, Carrier(run, above.input, around, run_id))
            is_chain = isinstance(parent, CallbackManagerForChainRun | AsyncCallbackManagerForChainRun)
            if is_chain and _START in vars(parent) and _ENDED not in vars(parent):
                carrier.run.outermost = carrier.run.outermost or parent.run_id
                under_way[id(carrier.run)] = carrier.run
        if not inherited:
            child.add_handler(carrier)
        elif (carrier.around, carrier.run_id) != (inherited.around, inherited.run_id):
            child.remove_handler(inherited)
            child.add_handler(carrier)
        return child

    return wrapper


def _noting_the_end(on_end: Callable[..., Any]) -> Callable[..., Any]:
    def called(manager: ParentRunManager, *args: Any, **kwargs: Any) -> Any:
        vars(manager)[_ENDED] = True
        if (carrier := vars(manager).get(_CARRIER)) and carrier.run.outermost == manager.run_id:
            carrier.run.outermost = None
        return on_end(manager, *args, **kwargs)

    async def awaited(*args: Any, **kwargs: Any) -> Any:
        return await called(*args, **kwargs)

    return functools.wraps(on_end)(awaited if inspect.iscoroutinefunction(on_end) else called)


def _noting_the_start(on_start: Callable[..., Any]) -> Callable[..., Any]:
    def notes(callbacks: BaseCallbackManager, run_id: object) -> dict[str, object]:
        """A config of its own lacks what is around it."""
        _follow_eventlet()
        run_id = if_given(run_id) or run_id_around({"callbacks": callbacks})
        return {_START: current_start(), _AROUND: threads_around(), _RUN_ID: run_id}

    def noted(notes: dict[str, object], manager: BaseRunManager) -> BaseRunManager:
        vars(manager).update(notes)
        _managers[manager.run_id] = manager
        return manager

    def called(*args: Any, **kwargs: Any) -> Any:
        return noted(notes(args[0], kwargs.get("run_id")), on_start(*args, **kwargs))

    async def awaited(*args: Any, **kwargs: Any) -> Any:
        return noted(notes(args[0], kwargs.get("run_id")), await on_start(*args, **kwargs))

    return functools.wraps(on_start)(awaited if inspect.iscoroutinefunction(on_start) else called)


@contextlib.contextmanager
def _handling(manager: BaseCallbackManager | BaseRunManager) -> Iterator[None]:
    if isinstance(manager, BaseCallbackManager):  # LangGraph's, for interrupts, has only the id of its chain
        manager = _managers.get(getattr(manager, "run_id", None), manager)
    carrier = vars(manager).get(_CARRIER) or carrier_among(manager.inheritable_handlers)
    token = errand.set(Errand(carrier.run, carrier.around or threads_around(), None) if carrier else errand.get())
    try:
        yield
    finally:
        errand.reset(token)


def _handled_in_its_run(on_event: Callable[..., Any]) -> Callable[..., Any]:
    """LangChain calls handlers and listeners outside the context of the runnable that they hear from."""

    def called(*args: Any, **kwargs: Any) -> Any:
        with _handling(args[0]):
            return on_event(*args, **kwargs)

    async def awaited(*args: Any, **kwargs: Any) -> Any:
        with _handling(args[0]):
            return await on_event(*args, **kwargs)

    return functools.wraps(on_event)(awaited if inspect.iscoroutinefunction(on_event) else called)


def _wrap_events(kind: type[object]) -> None:
    wrap(kind, _handled_in_its_run, *(name for name in vars(kind) if name.startswith("on_")))
    for each in kind.__subclasses__():
        _wrap_events(each)


@contextlib.contextmanager
def _in_run(args: tuple[Any, ...], kwargs: dict[str, Any]) -> Iterator[None]:
    """The arguments are a runnable, its input, and perhaps a config."""
    token = wrapped_run.set(current_run(args[2] if len(args) > 2 else kwargs.get("config")))
    try:
        yield
    finally:
        wrapped_run.reset(token)


def _as_one_run(method: Callable[..., Any]) -> Callable[..., Any]:
    def called(*args: Any, **kwargs: Any) -> Any:
        with _in_run(args, kwargs):
            return method(*args, **kwargs)

    async def awaited(*args: Any, **kwargs: Any) -> Any:
        with _in_run(args, kwargs):
            return await method(*args, **kwargs)

    return functools.wraps(method)(awaited if inspect.iscoroutinefunction(method) else called)


def _merging_in_a_run(merge_configs: Callable[..., Any]) -> Callable[..., Any]:
    """A message history is fetched as the config is merged, before any chain starts. Its factories run then too."""

    @functools.wraps(merge_configs)
    def wrapper(binding: Any, *configs: RunnableConfig | None) -> Any:
        if not (binding.config_factories or isinstance(binding, RunnableWithMessageHistory)):
            return merge_configs(binding, *configs)
        with _in_run((binding, None, *configs), {}):
            run, config = current_run(), merge_configs(binding, *configs)
        return config if run_if_any(config) else carrying(config, run)

    return wrapper


def _making_up_an_id(astream_events: Callable[..., Any]) -> Callable[..., Any]:
    """Does so before LangChain would, to know it from a caller's."""

    @functools.wraps(astream_events)
    def wrapper(runnable: object, input: object, config: RunnableConfig | None = None, **options: Any) -> Any:
        if "run_id" not in (config or {}) and run_id_around(config):
            _made_up_ids.add(id := getattr(event_stream, "uuid7", uuid.uuid4)())
            config = {**(config or {}), "run_id": id}
        return astream_events(runnable, input, config, **options)

    return wrapper


def _passing_through_in_a_run(method: Callable[..., Any]) -> Callable[..., Any]:
    """A passthrough calls its function before its chain starts, or after that has ended."""

    def called(runnable: Any, input: object, config: RunnableConfig | None = None, **options: Any) -> Any:
        if (runnable.func or runnable.afunc) and not enclosing_run():
            run_id = if_given((config or {}).get("run_id")) or run_id_around(config)
            mine, runnable = Errand(current_run(config), threads_around(), None, run_id=run_id), copy.copy(runnable)
            runnable.func, runnable.afunc = (
                each and _errands.bound(mine, each) for each in (runnable.func, runnable.afunc)
            )
        return method(runnable, input, config, **options)

    async def awaited(*args: Any, **kwargs: Any) -> Any:
        return await called(*args, **kwargs)

    return functools.wraps(method)(awaited if inspect.iscoroutinefunction(method) else called)


def _giving_jobs_the_run(submit: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(submit)
    def wrapper(executor: Any, payload: Any, /, config: RunnableConfig | None = None, **kwargs: Any) -> Any:
        if config := config or current_config():
            config = JOBS_RUN.added_to(config, current_run(config))
        return submit(executor, payload, config, **kwargs)

    return wrapper


def _passing_the_queue(queued: Callable[..., Any]) -> Callable[..., Any]:
    """The batching wrapper's task would send the operations of all runs as one batch, outside them.

    The stores in LangGraph's own packages have no LetheStore behind them, and keep their queue.
    """
    direct = getattr(BaseStore, queued.__name__)

    @functools.wraps(queued)
    async def wrapper(store: Any, *args: Any, **kwargs: Any) -> Any:
        is_langgraphs = type(store).abatch.__module__.startswith("langgraph.store.")
        passes = not is_langgraphs and (enclosing_run() or current_errand())
        return await (direct if passes else queued)(store, *args, **kwargs)

    return wrapper


def _follow_eventlet() -> None:
    """Importing it has side effects, so each run looks whether the program has done that by now."""
    module: Any = sys.modules.get("eventlet.greenthread")
    if (
        hasattr(module, "GreenThread")
        and hasattr(module, "_spawn_n")
        and module.GreenThread not in _greenlets.announced
    ):
        wrap(module, _errands.making_a_bare_greenlet, "_spawn_n")
        wrap(module.GreenThread, _errands.making_a_green_thread, "__init__")
        _greenlets.announced.add(module.GreenThread)


with contextlib.suppress(ImportError):
    import langgraph.callbacks  # noqa: F401  # so that its managers are wrapped too

wrap(ParentRunManager, _handing_down, "get_child")
wrap(AsyncParentRunManager, _handing_down, "get_child")
_wrap_events(BaseCallbackManager)
_wrap_events(BaseRunManager)
wrap(CallbackManager, _noting_the_start, "on_chain_start", "on_tool_start")
wrap(AsyncCallbackManager, _noting_the_start, "on_chain_start", "on_tool_start")
wrap(CallbackManagerForChainRun, _noting_the_end, "on_chain_end", "on_chain_error")
wrap(AsyncCallbackManagerForChainRun, _noting_the_end, "on_chain_end", "on_chain_error")
wrap(ThreadPoolExecutor, _errands.submitting, "submit")
wrap(Future, _errands.calling_back, "add_done_callback")
wrap(threading.Thread, _errands.starting, "start")
wrap(Runnable, _making_up_an_id, "astream_events")
wrap(RunnablePassthrough, _passing_through_in_a_run, "invoke", "ainvoke", "transform", "atransform")
wrap(RunnableSequence, _as_one_run, "batch", "abatch")
wrap(RunnableBindingBase, _merging_in_a_run, "_merge_configs")
wrap(RunnableWithMessageHistory, _merging_in_a_run, "_merge_configs")
wrap(RunnableWithMessageHistory, _as_one_run, "batch", "abatch")  # which are those of a sequence
wrap(BaseRetriever, _as_one_run, "invoke", "ainvoke")
wrap(AsyncBatchedBaseStore, _passing_the_queue, "aget", "asearch", "aput", "adelete", "alist_namespaces")

with contextlib.suppress(ImportError):
    from langmem.knowledge.extraction import MemoryStoreManager  # type: ignore[import-untyped]
    from langmem.reflection import LocalReflectionExecutor  # type: ignore[import-untyped]

    wrap(MemoryStoreManager, functools.partial(deleting_last, current_run), "invoke", "ainvoke")
    wrap(MemoryStoreManager, _as_one_run, "invoke", "ainvoke")
    wrap(LocalReflectionExecutor, _giving_jobs_the_run, "submit")

with contextlib.suppress(ImportError):
    from gevent import Greenlet  # type: ignore[import-untyped]

    Greenlet.add_spawn_callback(_errands.spawning)
    _greenlets.announced.add(Greenlet)
