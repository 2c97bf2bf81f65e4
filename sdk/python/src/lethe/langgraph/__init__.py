"""LangGraph's store and checkpointer on Lethe. They need the extra "langgraph"."""

from typing import TYPE_CHECKING

from . import _bounds, _streams  # noqa: F401  # they check the versions, and then wrap a graph's streams
from ._store import LetheStore
from ._thread_ids import thread_id

if TYPE_CHECKING:
    from ._checkpointer import LetheSaver
else:

    def __getattr__(name: str) -> object:
        """The store works with older versions of LangGraph than the saver does."""
        if name != "LetheSaver":
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        _bounds.check_for_saver()
        from ._checkpointer import LetheSaver

        return LetheSaver


__all__ = ["LetheSaver", "LetheStore", "thread_id"]
