"""Which run a call belongs to.

LangGraph has no object that is new for each outermost run and reaches all of its parts: a RunControl or a callback
manager may serve many runs, and a tool's own config replaces the one that it would inherit. But each part gets its
callbacks from get_child of the run above it, so this module wraps that method.
"""

import functools
import threading
from collections.abc import Callable, Iterable
from typing import Any

from langchain_core.callbacks import AsyncParentRunManager, BaseCallbackHandler, ParentRunManager
from langchain_core.runnables.config import var_child_runnable_config

from ._runs import Run

_lock = threading.Lock()


class _Carrier(BaseCallbackHandler):
    """LangChain hands it down to every node, subgraph and tool. It heeds no event."""

    run_inline = True
    ignore_llm = ignore_retry = ignore_chain = ignore_agent = True
    ignore_retriever = ignore_chat_model = ignore_custom_event = True

    def __init__(self, run: Run) -> None:
        self.run = run


def _carried(handlers: Iterable[BaseCallbackHandler]) -> Run | None:
    return next((handler.run for handler in handlers if isinstance(handler, _Carrier)), None)


def current_run() -> Run:
    """Outside any runnable, each call is a run of its own."""
    config = var_child_runnable_config.get() or {}
    if run := _carried(getattr(config.get("callbacks"), "inheritable_handlers", ())):
        return run
    # LangMem's executor starts no runnable for a job, but gives each a new Runtime, in a config that it may use again.
    configurable = config.get("configurable", {})
    if runtime := configurable.get("__pregel_runtime"):
        with _lock:
            job, run = configurable.get("__lethe_job", (None, None))
            if job is not runtime:
                _, run = configurable["__lethe_job"] = runtime, Run()
    return run or Run()


def _handing_down(get_child: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(get_child)
    def wrapper(parent: ParentRunManager | AsyncParentRunManager, *args: Any, **kwargs: Any) -> Any:
        if not _carried(parent.inheritable_handlers):
            # The list may be that of the caller's manager, which outlives the run. Of two carriers the first counts.
            carrier = _Carrier(current_run())
            with _lock:
                parent.inheritable_handlers = [*parent.inheritable_handlers, carrier]
        return get_child(parent, *args, **kwargs)

    return wrapper


for _manager in ParentRunManager, AsyncParentRunManager:
    _manager.get_child = _handing_down(_manager.get_child)  # type: ignore[method-assign]
