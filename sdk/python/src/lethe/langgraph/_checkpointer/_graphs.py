"""A graph reads its checkpoint before it has any part to hand a run down to. So its run is made as it is called."""

import contextlib
import functools
import inspect
from collections.abc import AsyncIterator, Callable, Iterator
from contextvars import ContextVar
from typing import Any, cast

from langchain_core.runnables import RunnableConfig
from langchain_core.runnables.config import CONFIG_KEYS, var_child_runnable_config
from langgraph.checkpoint.base import CheckpointMetadata

from ..._client import Lethe
from ..._guard.notes import Run
from .._current import carrying, current_run, if_given, run_if_any, visit_to
from .._private import PrivateKey
from .._runs import THREADS, run_id_around, threads_around, visits_in
from .._streams import later
from .._wrapping import wrap
from ._checkpoints import Head

_CONTINUES = PrivateKey("continues")
_ANSWERS = PrivateKey("answers")
_RERUNS = PrivateKey("reruns")
_UPDATES = PrivateKey("updates")
_TASK_HAS_ENDED = PrivateKey("task_has_ended")
_COLLECTS = PrivateKey("collects")
_RUN_ID = PrivateKey("run_id")

nested_read: ContextVar[list[Head] | None] = ContextVar("lethe_nested_read", default=None)
"""Within a read of a state with its subgraphs, the head that it began from, once it has that."""

owner_keys: set[str] = set()
"""The keys of a config that savers take their owners from."""


def continues(config: RunnableConfig) -> bool:
    """Tells whether a graph is reading the checkpoint that must be there, since its caller has named or answers it."""
    given = config["configurable"]
    ns, id, nested = given.get("checkpoint_ns"), given.get("checkpoint_id"), given.get("__pregel_task_id")
    if id and (updates(config) or (ns and nested and given.get("checkpoint_map", {}).get(ns) == id)):
        return True
    if _TASK_HAS_ENDED.get(given):
        return True
    return _is_root_with(_CONTINUES, config)


def answers(config: RunnableConfig) -> bool:
    """Tells whether a root graph is reading the checkpoint whose step its caller answers."""
    return _is_root_with(_ANSWERS, config)


def reruns(config: RunnableConfig) -> bool:
    """Tells whether a root graph is reading a checkpoint to finish its step, and not to begin a turn."""
    return _is_root_with(_RERUNS, config)


def _is_root_with(key: PrivateKey, config: RunnableConfig) -> bool:
    given = config["configurable"]
    return bool(key.get(given)) and not given.get("checkpoint_ns") and not given.get("__pregel_task_id")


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
        has_answer = isinstance(input, Command) and input.resume is not None
        if place.get("checkpoint_id") or has_answer:
            config = _CONTINUES.added_to(config, True)
        if input is None or isinstance(input, Command):
            config = (_ANSWERS if has_answer else _RERUNS).added_to(config, True)
        config = _with_run_id(config, place)
        config = _visiting(config, place.get("thread_id"), new_run or run_if_any(config))

        def begin() -> Any:
            return stream(graph, input, carrying(config, new_run) if new_run else config, **options)

        return later(stream, begin) if new_run and "callbacks" in config else begin()

    return wrapper


def _root_to_check(graph: Any, config: RunnableConfig) -> RunnableConfig | None:
    """A subgraph's config without a checkpoint's id names only a task of the root. For such, it gives the root's."""
    place = _place(config)
    is_ours = isinstance(getattr(graph.checkpointer, "client", None), Lethe)
    is_of_a_task = place.get("checkpoint_ns") and not place.get("checkpoint_id")
    if not (is_ours and is_of_a_task) or place.get("__pregel_checkpointer"):  # which a root hands down
        return None
    rest = {name: value for name, value in config.items() if name in CONFIG_KEYS}
    return cast(RunnableConfig, rest | {"configurable": place | {"checkpoint_ns": ""}})


def _noting_the_task(config: RunnableConfig, root: Any) -> RunnableConfig:
    """Only a task that the root still has may get its first checkpoint by an update."""
    outermost = _place(config)["checkpoint_ns"].partition("|")[0]
    is_due = any(outermost in (task.name, f"{task.name}:{task.id}") for task in root.tasks)
    return config if is_due else _TASK_HAS_ENDED.added_to(config, True)


def _updating_in_a_run(update: Callable[..., Any]) -> Callable[..., Any]:
    def in_a_run(config: RunnableConfig) -> RunnableConfig:
        config = _in_a_run(_with_run_id(config, _place(config)))
        return _visiting(config, _place(config).get("thread_id"), run_if_any(config))

    def called(graph: Any, config: RunnableConfig, *args: Any, **options: Any) -> Any:
        config = in_a_run(config)
        if root := _root_to_check(graph, config):
            config = _noting_the_task(config, graph.get_state(root))
        return update(graph, _UPDATES.added_to(config, True), *args, **options)

    async def checked(graph: Any, config: RunnableConfig, *args: Any, **options: Any) -> Any:
        if root := _root_to_check(graph, config):
            config = _noting_the_task(config, await graph.aget_state(root))
        return await update(graph, _UPDATES.added_to(config, True), *args, **options)

    def awaited(graph: Any, config: RunnableConfig, *args: Any, **options: Any) -> Any:
        return checked(graph, in_a_run(config), *args, **options)  # so the run begins at the call

    return functools.wraps(update)(awaited if inspect.iscoroutinefunction(update) else called)


def _with_owners(snapshot: Any) -> Any:
    """LangGraph builds the configs of a state's subgraphs from the thread's id alone."""
    given = _configurable(snapshot.config)
    for task in snapshot.tasks:
        if task.state is not None:
            is_config = isinstance(task.state, dict)
            config = task.state if is_config else task.state.config
            config["configurable"].update({key: given[key] for key in given.keys() & owner_keys})
            if not is_config:
                _with_owners(task.state)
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

    wrap(Pregel, _streaming_in_a_run, "stream", "astream")
    wrap(Pregel, _updating_in_a_run, "bulk_update_state", "abulk_update_state")
    wrap(Pregel, _as_one_read, "get_state", "aget_state")
    wrap(Pregel, _collecting, "get_state_history", "aget_state_history")
