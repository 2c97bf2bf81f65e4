"""A greenlet starts with an empty context, so its calls would look like those from outside any run."""

import sys
from collections.abc import Iterator
from contextvars import Context
from typing import Any

_SCHEDULERS = "gevent.", "eventlet."

announced: set[type] = set()
"""The classes of greenlets that get their run from a hook, as they are spawned."""


def waiting_contexts() -> Iterator[Context]:
    """Those of the greenlets that may be waiting for this one, the nearest first."""
    if not (module := sys.modules.get("greenlet")):
        return
    child = module.getcurrent()
    while (child := _waiter_of(child)) is not None:
        if child.gr_context:
            yield child.gr_context.copy()  # the original may be entered


def is_stray() -> bool:
    """Tells whether a scheduler has started this work without a word of who asked for it.

    That is a callback of gevent's link, or a job in its pools of threads.
    """
    if not (module := sys.modules.get("greenlet")):
        return False
    first = module.getcurrent()
    while (waiter := _waiter_of(first)) is not None:
        first = waiter
    return _is_scheduled(first) and not isinstance(first, tuple(announced))


def _is_scheduled(child: Any) -> bool:
    return any(kind.__module__.startswith(_SCHEDULERS) for kind in type(child).__mro__)


def _waiter_of(child: Any) -> Any:
    """That is its parent, unless a scheduler runs it. The parent is then the hub, which serves everyone."""
    if not _is_scheduled(child):
        return child.parent
    if type(child).__name__ == "TrackedRawGreenlet":  # of gevent's spawn_raw, which calls no spawn callback
        return child.spawning_greenlet()
    return None
