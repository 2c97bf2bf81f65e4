"""LangGraph's BaseStore on Lethe. It needs the extra "langgraph"."""

from ._store import LetheStore

__all__ = ["LetheStore"]
