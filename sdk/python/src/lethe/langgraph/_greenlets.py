"""A greenlet starts with an empty context, so its calls would look like those from outside any run."""

import sys
from collections.abc import Iterator
from contextvars import Context


def waiting_contexts() -> Iterator[Context]:
    """Those of the greenlets that a plain one returns to, the nearest first.

    A scheduler's greenlets, such as gevent's, are of its own classes. Their parent is its hub, which serves everyone.
    """
    if not (module := sys.modules.get("greenlet")):
        return
    child = module.getcurrent()
    while type(child) is module.greenlet and (parent := child.parent) is not None:
        if parent.gr_context:
            yield parent.gr_context.copy()  # the original may be entered
        child = parent
