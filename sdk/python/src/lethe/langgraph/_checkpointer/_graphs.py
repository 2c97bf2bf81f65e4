"""A graph reads its checkpoint before it has any part to hand a run down to. So its run is made as it is called."""

import contextlib
import functools
import inspect
from collections.abc import AsyncIterator, Callable, Iterator
from contextvars import ContextVar
from typing import Any

from langchain_core.runnables import RunnableConfig
from langchain_core.runnables.config import CONFIG_KEYS, var_child_runnable_config
from langgraph.checkpoint.base import CheckpointMetadata

from ..._guard.notes import Run
from .._current import _wrap, carrying, current_run, if_given, run_if_any, visit_to
from .._private import PrivateKey
from .._runs import THREADS, run_id_around, threads_around, visits_in
from .._streams import later
from ._checkpoints import Head

_CONTINUES = PrivateKey("continues")
_UPDATES = PrivateKey("updates")
_COLLECTS = PrivateKey("collects")
_RUN_ID = PrivateKey("run_id")

nested_read: ContextVar[list[Head] | None] = ContextVar("lethe_nested_read", default=None)
"""Within a read of a state with its subgraphs, the head that it began from, once it has that."""

owner_keys: set[str] = set()
"""The keys of a config that savers take their owners from."""


def continues(config: RunnableConfig) -> bool:
    """Tells whether a graph is reading the checkpoint that its caller has named, or whose interrupt it answers."""
    given = config["configurable"]
    ns, id, nested = given.get("checkpoint_ns"), given.get("checkpoint_id"), given.get("__pregel_task_id")
    if id and (updates(config) or (ns and nested and given.get("checkpoint_map", {}).get(ns) == id)):
        return True
    return bool(_CONTINUES.get(given)) and not ns and not nested


def updates(config: RunnableConfig) -> bool:
    return bool(_UPDATES.get(config["configurable"]))


def collects(config: RunnableConfig | None) -> bool:
    """Tells whether a graph is listing a thread's history, all of which it takes before it yields any."""
    given = _configurable(config)
    return bool(_COLLECTS.get(given)) and "thread_id" in given


def replays(config: RunnableConfig) -> bool:
    return bool(config["configurable"].get("__pregel_replay_state"))


def run_id(config: RunnableConfig, metadata: CheckpointMetadata) -> object:
    """LangGraph leaves a UUID out of a checkpoint's metadata."""
    given = _configurable(config)
    ids = metadata.get("run_id"), (config.get("metadata") or {}).get("run_id"), given.get("run_id"), _RUN_ID.get(given)
    return next((id for id in ids if id is not None), None)


def _configurable(config: RunnableConfig | None) -> dict[str, Any]:
    return dict((config or {}).get("configurable") or {})


def _place(config: RunnableConfig | None) -> dict[str, Any]:
    """LangGraph takes a config's unknown keys, such as a thread_id at its top, as configurable too."""
    flat = {name: value for name, value in (config or {}).items() if name not in CONFIG_KEYS and value is not None}
    return _configurable(config) | flat


def _in_a_run(config: RunnableConfig) -> RunnableConfig:
    return config if run_if_any(config) else carrying(config, current_run())


def _visiting(config: RunnableConfig, thread_id: object, run: Run | None) -> RunnableConfig:
    """Keeps a graph, and all that it calls, to the visit that it begins in."""
    within = [*threads_around(), *visits_in(_configurable(config))]
    if thread_id is not None:
        within.append(visit_to(str(thread_id), run, within, config))
    return THREADS.added_to(config, tuple(dict.fromkeys(within))) if within else config


def _with_run_id(config: RunnableConfig, place: dict[str, Any]) -> RunnableConfig:
    """LangChain hands a config's own run_id down to nothing."""
    id = _RUN_ID.get(place) or if_given(config.get("run_id")) or run_id_around(config)
    return _RUN_ID.added_to(config, id) if id and "thread_id" in place else config


def _streaming_in_a_run(stream: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(stream)
    def wrapper(graph: Any, input: object, config: RunnableConfig | None = None, **options: Any) -> Any:
        config = config or {}
        new_run = None if run_if_any(config) else current_run()
        own = _place(graph.config) | _place(config)
        place = own if "thread_id" in own else _configurable(var_child_runnable_config.get()) | own
        if place.get("checkpoint_id") or (isinstance(input, Command) and input.resume is not None):
            config = _CONTINUES.added_to(config, True)
        config = _with_run_id(config, place)
        config = _visiting(config, place.get("thread_id"), new_run or run_if_any(config))

        def begin() -> Any:
            return stream(graph, input, carrying(config, new_run) if new_run else config, **options)

        return later(stream, begin) if new_run and "callbacks" in config else begin()

    return wrapper


def _updating_in_a_run(update: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(update)
    def wrapper(graph: object, config: RunnableConfig, *args: Any, **options: Any) -> Any:
        config = _in_a_run(_with_run_id(config, _place(config)))
        config = _visiting(config, _place(config).get("thread_id"), run_if_any(config))
        return update(graph, _UPDATES.added_to(config, True), *args, **options)

    return wrapper


def _with_owners(snapshot: Any) -> Any:
    """LangGraph builds the configs of a state's subgraphs from the thread's id alone."""
    given = _configurable(snapshot.config)
    for task in snapshot.tasks:
        if isinstance(task.state, dict):
            task.state["configurable"].update({key: given[key] for key in given.keys() & owner_keys})
    return snapshot


def _collecting(get_history: Callable[..., Any]) -> Callable[..., Any]:
    def iterated(graph: object, config: RunnableConfig, **options: Any) -> Iterator[Any]:
        for snapshot in get_history(graph, _COLLECTS.added_to(config or {}, True), **options):
            yield _with_owners(snapshot)

    async def streamed(graph: object, config: RunnableConfig, **options: Any) -> AsyncIterator[Any]:
        async for snapshot in get_history(graph, _COLLECTS.added_to(config or {}, True), **options):
            yield _with_owners(snapshot)

    return functools.wraps(get_history)(streamed if inspect.isasyncgenfunction(get_history) else iterated)


def _as_one_read(get_state: Callable[..., Any]) -> Callable[..., Any]:
    @contextlib.contextmanager
    def reading(options: dict[str, Any]) -> Iterator[None]:
        outer = nested_read.get()
        token = nested_read.set([] if outer is None and options.get("subgraphs") else outer)
        try:
            yield
        finally:
            nested_read.reset(token)

    def called(*args: Any, **options: Any) -> Any:
        with reading(options):
            return _with_owners(get_state(*args, **options))

    async def awaited(*args: Any, **options: Any) -> Any:
        with reading(options):
            return _with_owners(await get_state(*args, **options))

    return functools.wraps(get_state)(awaited if inspect.iscoroutinefunction(get_state) else called)


with contextlib.suppress(ImportError):
    from langgraph.pregel import Pregel
    from langgraph.types import Command

    _wrap(Pregel, _streaming_in_a_run, "stream", "astream")
    _wrap(Pregel, _updating_in_a_run, "bulk_update_state", "abulk_update_state")
    _wrap(Pregel, _as_one_read, "get_state", "aget_state")
    _wrap(Pregel, _collecting, "get_state_history", "aget_state_history")
