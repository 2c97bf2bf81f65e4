"""Carries a run into the threads that it starts, the jobs that it gives to a pool of threads, and futures' callbacks.

A job or a callback belongs to its run for good. A thread, or a scheduler's greenlet, may be a worker that happened to
start during a run, and goes on to serve others. So once the run has ended, it leaves after a while. So does what a
callback hands on, since that of a scheduler starts the next caller's job.
"""

import concurrent.futures
import functools
import inspect
import threading
from collections.abc import Awaitable, Callable
from contextvars import Context, ContextVar
from typing import Any

from .._clock import elapsed
from ._runs import Errand, current_errand, enclosing_run, errand, run_id_around, threads_around

Method = Callable[..., Any]

_THREAD_SECONDS = 600.0
_PICKLING_POOL = getattr(concurrent.futures, "InterpreterPoolExecutor", ())

_submitting: ContextVar[bool] = ContextVar("lethe_submitting", default=False)  # a pool then starts its own threads


def _handed_on(until: float | None) -> Errand | None:
    if run := enclosing_run():
        return Errand(run, threads_around(), until)
    if not (mine := current_errand()):
        return None
    return Errand(mine.run, mine.around, mine.until or (elapsed() + _THREAD_SECONDS if mine.is_callback else until))


def _with_value(variable: ContextVar[Any], value: object, call: Method, /, *args: Any, **kwargs: Any) -> Any:
    token = variable.set(value)
    try:
        return call(*args, **kwargs)
    finally:
        variable.reset(token)


def bound(mine: Errand, call: Method) -> Method:
    async def awaited(result: Awaitable[Any]) -> Any:
        token = errand.set(mine)
        try:
            return await result
        finally:
            errand.reset(token)

    @functools.wraps(call)
    def called(*args: Any, **kwargs: Any) -> Any:
        result = _with_value(errand, mine, call, *args, **kwargs)
        return awaited(result) if inspect.iscoroutine(result) else result

    return called


def submitting(submit: Method) -> Method:
    @functools.wraps(submit)
    def wrapper(pool: object, job: Method, /, *args: Any, **kwargs: Any) -> Any:
        if not (handed := _handed_on(None)) or isinstance(pool, _PICKLING_POOL):
            return submit(pool, job, *args, **kwargs)
        if handed.until is None:
            handed = handed._replace(run_id=run_id_around())
        job = functools.partial(_with_value, errand, handed, job)
        return _with_value(_submitting, True, submit, pool, job, *args, **kwargs)

    return wrapper


def calling_back(add_done_callback: Method) -> Method:
    @functools.wraps(add_done_callback)
    def wrapper(future: object, fn: Method) -> Any:
        if handed := _handed_on(None):
            fn = functools.partial(_with_value, errand, handed._replace(is_callback=True), fn)
        return add_done_callback(future, fn)

    return wrapper


def starting(start: Method) -> Method:
    @functools.wraps(start)
    def wrapper(thread: threading.Thread) -> Any:
        if not _submitting.get() and (handed := _handed_on(elapsed() + _THREAD_SECONDS)):
            work = thread.run

            def run(*_: object) -> None:  # Sentry calls it as a method
                vars(thread).pop("run", None)  # or the thread would refer to itself
                _with_value(errand, handed, work)

            vars(thread)["run"] = run
        return start(thread)

    return wrapper


def spawning(greenlet: Any) -> None:
    """It is called in the spawner, for each greenlet that a scheduler is to start."""
    if not _submitting.get() and (handed := _handed_on(elapsed() + _THREAD_SECONDS)):
        context = greenlet.gr_context.copy() if greenlet.gr_context else Context()
        context.run(errand.set, handed)
        greenlet.gr_context = context


def making_a_green_thread(init: Method) -> Method:
    @functools.wraps(init)
    def wrapper(greenlet: object, *args: Any, **kwargs: Any) -> None:
        init(greenlet, *args, **kwargs)
        spawning(greenlet)

    return wrapper


def making_a_bare_greenlet(spawn_n: Method) -> Method:
    @functools.wraps(spawn_n)
    def wrapper(*args: Any, **kwargs: Any) -> Any:
        timer, greenlet = spawn_n(*args, **kwargs)
        spawning(greenlet)
        return timer, greenlet

    return wrapper
