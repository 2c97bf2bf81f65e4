"""A greenlet starts with an empty context, so its calls would look like those from outside any run."""

import sys
from collections.abc import Iterator
from contextvars import Context
from typing import Any

_SCHEDULERS = "gevent.", "eventlet."


def waiting_contexts() -> Iterator[Context]:
    """Those of the greenlets that may be waiting for this one, the nearest first."""
    if not (module := sys.modules.get("greenlet")):
        return
    child = module.getcurrent()
    while (child := _waiter_of(child)) is not None:
        if child.gr_context:
            yield child.gr_context.copy()  # the original may be entered


def _waiter_of(child: Any) -> Any:
    """That is its parent, unless a scheduler runs it. The parent is then the hub, which serves everyone."""
    if not any(kind.__module__.startswith(_SCHEDULERS) for kind in type(child).__mro__):
        return child.parent
    if type(child).__name__ == "TrackedRawGreenlet":  # of gevent's spawn_raw, which calls no spawn callback
        return child.spawning_greenlet()
    return None
