"""A graph reads its checkpoint before it has any part to hand a run down to. So its run is made as it is called."""

import contextlib
import functools
from collections.abc import Callable
from typing import Any

from langchain_core.runnables import RunnableConfig
from langchain_core.runnables.config import var_child_runnable_config

from .._current import _wrap, carrying, current_run, run_if_any

_CONTINUES = "__lethe_continues"


def continues(config: RunnableConfig) -> bool:
    """Tells whether a graph is reading the checkpoint that its caller has named, or whose interrupt it answers."""
    given = config["configurable"]
    return _CONTINUES in given and not given.get("checkpoint_ns") and not given.get("__pregel_task_id")


def _configurable(config: RunnableConfig | None) -> dict[str, Any]:
    return dict((config or {}).get("configurable") or {})


def _in_a_run(config: RunnableConfig) -> RunnableConfig:
    return config if run_if_any(config) else carrying(config, current_run())


def _streaming_in_a_run(stream: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(stream)
    def wrapper(graph: Any, input: object, config: RunnableConfig | None = None, **options: Any) -> Any:
        config = _in_a_run(config or {})
        own = _configurable(graph.config) | _configurable(config)
        place = own if "thread_id" in own else _configurable(var_child_runnable_config.get()) | own
        if place.get("checkpoint_id") or (isinstance(input, Command) and input.resume is not None):
            config = {**config, "configurable": _configurable(config) | {_CONTINUES: True}}
        return stream(graph, input, config, **options)

    return wrapper


def _updating_in_a_run(update: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(update)
    def wrapper(graph: object, config: RunnableConfig, *args: Any, **options: Any) -> Any:
        return update(graph, _in_a_run(config), *args, **options)

    return wrapper


with contextlib.suppress(ImportError):
    from langgraph.pregel import Pregel
    from langgraph.types import Command

    _wrap(Pregel, _streaming_in_a_run, "stream", "astream")
    _wrap(Pregel, _updating_in_a_run, "bulk_update_state", "abulk_update_state")
