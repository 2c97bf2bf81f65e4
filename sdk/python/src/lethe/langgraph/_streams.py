"""A stream does nothing until it is read, but its input is from its call. So a graph's run begins there."""

import contextlib
import functools
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

from langchain_core.runnables import RunnableConfig

from ._current import _wrap, carrying, current_run, run_if_any


def later(stream: Callable[..., Any], begin: Callable[[], Any]) -> Any:
    """A graph takes its caller's handlers as they are when the first chunk is asked for."""

    def iterated() -> Iterator[Any]:
        yield from begin()

    async def streamed() -> AsyncIterator[Any]:
        async with contextlib.aclosing(begin()) as chunks:
            async for chunk in chunks:
                yield chunk

    return streamed() if stream.__name__.startswith("a") else iterated()  # another library may have wrapped it


def _beginning_at_the_call(stream: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(stream)
    def wrapper(graph: Any, input: object, config: RunnableConfig | None = None, **options: Any) -> Any:
        config = config or {}
        if run_if_any(config):
            return stream(graph, input, config, **options)
        run = current_run()
        if options.get("version") == "v3":  # it calls the graph at once
            return stream(graph, input, carrying(config, run), **options)
        return later(stream, lambda: stream(graph, input, carrying(config, run), **options))

    return wrapper


with contextlib.suppress(ImportError):
    from langgraph.pregel import Pregel

    _wrap(Pregel, _beginning_at_the_call, "stream", "transform")
    _wrap(Pregel, _beginning_at_the_call, "astream", "atransform", "astream_events", "astream_log")
