"""A run begins at the outermost call of any runnable, though a stream waits for its reader, and an input for its turn.

So each stream and batch of each class notes the time of its call. The runs that it begins take that as their start.
"""

import contextlib
import functools
import inspect
import sys
from collections.abc import AsyncGenerator, Awaitable, Generator, Iterator
from contextvars import ContextVar
from typing import Any

from langchain_core.runnables import Runnable

from .._guard.notes import Start
from ._runs import Errand, current_errand, enclosing_run, errand, threads_around
from ._wrapping import Method, wrap

_STREAMS = "stream", "transform", "stream_events", "stream_log", "batch_as_completed"

_outermost: ContextVar["_Call | None"] = ContextVar("lethe_call", default=None)


def current_start() -> Start:
    call = _outermost.get()
    return call.start if call and not call.has_ended else Start()  # what outlives a call does not begin with it


class _Call:
    def __init__(self) -> None:
        self.start, self.has_ended = current_start(), False
        run = enclosing_run()
        self._errand = Errand(run, threads_around(), None) if run else current_errand()

    @contextlib.contextmanager
    def lasting(self) -> Iterator[None]:
        try:
            yield
        finally:
            self.has_ended = True

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        """A stream may be read outside the run in which it was called."""
        call, work = _outermost.set(self), errand.set(errand.get() if enclosing_run() else self._errand or errand.get())
        try:
            yield
        finally:
            errand.reset(work)
            _outermost.reset(call)


def _dating_a_batch(method: Method) -> Method:
    def called(*args: Any, **kwargs: Any) -> Any:
        with (call := _Call()).lasting(), call.entered():
            return method(*args, **kwargs)

    async def awaited(*args: Any, **kwargs: Any) -> Any:
        with (call := _Call()).lasting(), call.entered():
            return await method(*args, **kwargs)

    return functools.wraps(method)(awaited if inspect.iscoroutinefunction(method) else called)


def _dating_a_stream(method: Method) -> Method:
    """A stream begins its runs before its first chunk. Whoever takes that is outside it."""
    if inspect.iscoroutinefunction(method):
        return method

    @functools.wraps(method)
    def wrapper(*args: Any, **kwargs: Any) -> Any:
        chunks = method(*args, **kwargs)
        if inspect.isgenerator(chunks):
            return _iterated(_Call(), chunks)
        return _streamed(_Call(), chunks) if inspect.isasyncgen(chunks) else chunks

    return wrapper


# These two hand on all that their readers send or throw, as the streams of a program's own class may expect.


def _iterated(call: _Call, chunks: Generator[Any, Any, Any]) -> Generator[Any, Any, Any]:
    with call.lasting(), contextlib.closing(chunks):
        try:
            with call.entered():
                chunk = next(chunks)
            while True:
                try:
                    sent = yield chunk
                except Exception as error:
                    chunk = chunks.throw(error)
                else:
                    chunk = chunks.send(sent)
        except StopIteration as end:
            return end.value


async def _streamed(call: _Call, chunks: AsyncGenerator[Any, Any]) -> AsyncGenerator[Any, Any]:
    with call.lasting(), contextlib.suppress(StopAsyncIteration):
        async with contextlib.aclosing(chunks):
            with call.entered():
                chunk = await _first_unseen(chunks)
            while True:
                try:
                    sent = yield chunk
                except Exception as error:
                    chunk = await chunks.athrow(error)
                else:
                    chunk = await chunks.asend(sent)


def _first_unseen(chunks: AsyncGenerator[Any, Any]) -> Awaitable[Any]:
    """Its wrap closes it. A loop that knew of both would close them at once as it shuts down, which fails."""
    hooks = sys.get_asyncgen_hooks()
    sys.set_asyncgen_hooks(firstiter=None, finalizer=lambda _: None)
    try:
        return anext(chunks)
    finally:
        sys.set_asyncgen_hooks(*hooks)


def _date_calls(kind: type) -> None:
    """Wraps only the methods that a class defines itself, so the order of its mixins stays."""
    for name, method in vars(kind).copy().items():
        if inspect.isfunction(method) and not getattr(method, "__isabstractmethod__", False):
            if name.removeprefix("a") in _STREAMS:
                wrap(kind, _dating_a_stream, name)
            elif name.removeprefix("a") == "batch":
                wrap(kind, _dating_a_batch, name)


def _family(kind: type) -> set[type]:
    return {kind}.union(*map(_family, kind.__subclasses__()))


def _init_subclass(kind: type[Any], /, **options: Any) -> None:
    super(Runnable, kind).__init_subclass__(**options)
    _date_calls(kind)


for _kind in _family(Runnable):
    _date_calls(_kind)
Runnable.__init_subclass__ = classmethod(_init_subclass)  # type: ignore[method-assign,assignment]
