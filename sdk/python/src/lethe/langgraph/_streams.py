"""A stream does nothing until it is read, but its input is from its call. So a graph's run begins there."""

import contextlib
import functools
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

from langchain_core.runnables import RunnableConfig

from ._current import carrying, current_run, run_if_any
from ._wrapping import wrap


def later(stream: Callable[..., Any], begin: Callable[[], Any]) -> Any:
    """A graph takes its caller's handlers as they are when the first chunk is asked for."""

    def iterated() -> Iterator[Any]:
        yield from begin()

    async def streamed() -> AsyncIterator[Any]:
        async with contextlib.aclosing(begin()) as chunks:
            async for chunk in chunks:
                yield chunk

    return streamed() if _is_async(stream) else iterated()


def _is_async(stream: Callable[..., Any]) -> bool:
    return stream.__name__.startswith("a")  # another library may have wrapped it


def _beginning_at_the_call(stream: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(stream)
    def wrapper(graph: Any, input: object, config: RunnableConfig | None = None, **options: Any) -> Any:
        run = current_run(config)
        graph, given = with_guarded_cache(graph, config or {}, run)

        def begin() -> Any:
            """Whoever reads the stream may be outside the run in which it was called."""
            return stream(graph, input, given if run_if_any(given) is run else carrying(given, run), **options)

        async def awaited() -> Any:
            return await begin()

        if options.get("version") != "v3":
            return later(stream, begin)
        return awaited() if _is_async(stream) else begin()  # this version gives an object, not a generator

    return wrapper


with contextlib.suppress(ImportError):
    from langgraph.pregel import Pregel

    from ._node_cache import with_guarded_cache

    wrap(Pregel, _beginning_at_the_call, "stream", "transform")
    wrap(Pregel, _beginning_at_the_call, "astream", "atransform", "astream_events", "astream_log")
