"""How a run, and the threads that it is within, are found from anywhere in a graph."""

from collections.abc import Iterable, Mapping
from contextvars import ContextVar
from typing import Any, NamedTuple
from weakref import WeakSet

from langchain_core.callbacks import BaseCallbackHandler
from langchain_core.runnables.config import RunnableConfig, var_child_runnable_config

from .._client import Lethe
from .._clock import elapsed
from .._guard.notes import Run
from .._guard.visits import Visit
from ._greenlets import waiting_contexts
from ._private import PrivateKey

store_clients: WeakSet[Lethe] = WeakSet()
"""Those of the stores and savers in this process."""

JOBS_RUN = PrivateKey("run")

THREADS = PrivateKey("threads")
"""In a config, the visits of the graphs that it is within."""


class Carrier(BaseCallbackHandler):
    """LangChain hands it down to every node, subgraph and tool. It heeds no event.

    It must not be run_inline, or LangChain would keep on_llm_start from all handlers that are not.
    """

    ignore_llm = ignore_retry = ignore_chain = ignore_agent = True
    ignore_retriever = ignore_chat_model = ignore_custom_event = True

    def __init__(self, run: "Run", input: str = "", around: tuple[Visit, ...] = (), run_id: object = None) -> None:
        self.run, self.input, self.around, self.run_id = run, input, around, run_id


def handlers_of(config: RunnableConfig) -> Iterable[BaseCallbackHandler]:
    callbacks = config.get("callbacks")
    return callbacks if isinstance(callbacks, list) else getattr(callbacks, "inheritable_handlers", ())


def carrier_among(handlers: Iterable[BaseCallbackHandler]) -> Carrier | None:
    for handler in handlers:
        if isinstance(handler, Carrier):
            return handler
    return None


class Errand(NamedTuple):
    """Work that a run has handed to a Python thread, which does not get its context."""

    run: "Run"
    around: tuple[Visit, ...]  # as threads_around gave them
    until: float | None  # by the elapsed clock, for a whole thread; a pool's job has an end of its own
    is_callback: bool = False
    run_id: object = None  # only of a pool's job, since a thread or a callback may serve other runs

    def is_part_of_run(self) -> bool:
        return self.until is None or self.run.outermost is not None


errand: ContextVar[Errand | None] = ContextVar("lethe_errand", default=None)
wrapped_run: ContextVar[Run | None] = ContextVar("lethe_run", default=None)
resumed_run: ContextVar[Run | None] = ContextVar("lethe_resumed", default=None)


def current_config() -> RunnableConfig:
    config = var_child_runnable_config.get()
    return config if isinstance(config, dict) else {}  # LangMem leaves a marker there after a job


def run_of(config: RunnableConfig) -> Run | None:
    jobs: Run | None = JOBS_RUN.get(config.get("configurable"))
    return jobs or (carrier.run if (carrier := carrier_among(handlers_of(config))) else None)


def enclosing_run() -> Run | None:
    config = current_config()
    return (run_of(config) if config else None) or wrapped_run.get() or resumed_run.get()


def current_errand() -> Errand | None:
    """A plain greenlet works for the run that waits for it."""
    if mine := _own_errand():
        return mine
    for context in waiting_contexts():
        if inherited := context.run(_errand_for_a_child):
            return inherited
    return None


def _own_errand() -> Errand | None:
    mine = errand.get()
    return mine if mine and (mine.is_part_of_run() or elapsed() < (mine.until or 0)) else None


def _errand_for_a_child() -> Errand | None:
    mine = _own_errand()
    if run := enclosing_run():
        return Errand(run, _threads_in_config() or (mine.around if mine else ()), None)
    return mine


def visits_in(configurable: Mapping[str, Any]) -> tuple[Visit, ...]:
    return THREADS.get(configurable) or ()


def threads_around() -> tuple[Visit, ...]:
    return _threads_in_config() or (mine.around if (mine := current_errand()) else ())


def _threads_in_config() -> tuple[Visit, ...]:
    config = var_child_runnable_config.get()
    if isinstance(config, dict):
        if visits := visits_in(config.get("configurable") or {}):
            return visits
        if (carrier := carrier_among(handlers_of(config))) and carrier.around:
            return carrier.around
    return ()


def run_id_around(given: RunnableConfig | None = None) -> object:
    """Gives the run_id in the config of the nearest enclosing call that has one."""
    for config in given, var_child_runnable_config.get():
        if isinstance(config, dict) and (carrier := carrier_among(handlers_of(config))) and carrier.run_id:
            return carrier.run_id
    return mine.run_id if (mine := current_errand()) else None
