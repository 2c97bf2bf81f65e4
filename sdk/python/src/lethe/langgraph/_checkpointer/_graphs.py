"""A graph reads its checkpoint before it has any part to hand a run down to. So its run is made as it is called."""

import contextlib
import functools
from collections.abc import Callable
from typing import Any

from langchain_core.runnables import RunnableConfig

from .._current import _wrap, carrying, current_run, run_if_any

RESUMES = "__lethe_resumes"
"""In a config, the thread whose interrupt the call answers. It is empty if the graph has that in its own config."""


def _in_a_run(config: RunnableConfig) -> RunnableConfig:
    return config if run_if_any(config) else carrying(config, current_run())


def _streaming_in_a_run(stream: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(stream)
    def wrapper(graph: object, input: object, config: RunnableConfig | None = None, **options: Any) -> Any:
        config = _in_a_run(config or {})
        if isinstance(input, Command) and input.resume is not None:
            given = config.get("configurable") or {}
            config = {**config, "configurable": {**given, RESUMES: str(given.get("thread_id", ""))}}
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
