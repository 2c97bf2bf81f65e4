"""Which run a call belongs to.

LangGraph has no object that is new for each outermost run and reaches all of its parts: a RunControl or a callback
manager may serve many runs, and a tool's own config replaces the one that it would inherit. But each part gets its
callbacks from get_child of the run above it, so this module wraps that method. Two things give their parts no
callbacks, and are wrapped too: a sequence's batch, and LangMem's executor.
"""

import contextlib
import functools
import threading
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from typing import Any

from langchain_core.callbacks import AsyncParentRunManager, BaseCallbackHandler, ParentRunManager
from langchain_core.runnables import RunnableConfig, RunnableSequence
from langchain_core.runnables.config import var_child_runnable_config

from ._runs import Run

_JOBS_RUN = "__lethe_run"

_lock = threading.Lock()
_batch_run: ContextVar[Run | None] = ContextVar("lethe_batch_run", default=None)


class _Carrier(BaseCallbackHandler):
    """LangChain hands it down to every node, subgraph and tool. It heeds no event."""

    run_inline = True
    ignore_llm = ignore_retry = ignore_chain = ignore_agent = True
    ignore_retriever = ignore_chat_model = ignore_custom_event = True

    def __init__(self, run: Run) -> None:
        self.run = run


def _carried(handlers: Iterable[BaseCallbackHandler]) -> Run | None:
    return next((handler.run for handler in handlers if isinstance(handler, _Carrier)), None)


def _current_config() -> RunnableConfig:
    config = var_child_runnable_config.get()
    return config if isinstance(config, dict) else {}  # LangMem leaves a marker there after a job


def current_run() -> Run:
    """Outside any runnable, each call is a run of its own."""
    config = _current_config()
    carried = _carried(getattr(config.get("callbacks"), "inheritable_handlers", ()))
    return carried or config.get("configurable", {}).get(_JOBS_RUN) or _batch_run.get() or Run()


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


@contextlib.contextmanager
def _as_one_run() -> Iterator[None]:
    token = _batch_run.set(current_run())
    try:
        yield
    finally:
        _batch_run.reset(token)


def _awaited_as_one_run(abatch: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(abatch)
    async def wrapper(*args: Any, **kwargs: Any) -> Any:
        with _as_one_run():
            return await abatch(*args, **kwargs)

    return wrapper


def _giving_jobs_the_run(submit: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(submit)
    def wrapper(executor: Any, payload: Any, /, config: RunnableConfig | None = None, **kwargs: Any) -> Any:
        if config := config or _current_config():  # a copy, since the caller may use its own again
            config = {**config, "configurable": {**config.get("configurable", {}), _JOBS_RUN: current_run()}}
        return submit(executor, payload, config, **kwargs)

    return wrapper


for _manager in ParentRunManager, AsyncParentRunManager:
    _manager.get_child = _handing_down(_manager.get_child)  # type: ignore[method-assign]

RunnableSequence.batch = _as_one_run()(RunnableSequence.batch)  # type: ignore[method-assign]
RunnableSequence.abatch = _awaited_as_one_run(RunnableSequence.abatch)  # type: ignore[method-assign]

with contextlib.suppress(ImportError):
    from langmem.reflection import LocalReflectionExecutor  # type: ignore[import-untyped]

    LocalReflectionExecutor.submit = _giving_jobs_the_run(LocalReflectionExecutor.submit)
