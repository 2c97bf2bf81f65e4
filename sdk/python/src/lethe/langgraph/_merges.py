"""Keeps LangMem's manager from deleting what it has merged into an item that was not saved.

By itself it sends its puts and deletes side by side, and its invoke drops their errors.
"""

import copy
import functools
import inspect
from collections.abc import Callable
from typing import Any

from .._client import Lethe


class _Merge:
    """The store, as one call of the manager sees it. It only notes the deletes."""

    def __init__(self, store: Any) -> None:
        self._store = store
        self._deletes: list[tuple[tuple[str, ...], str]] = []
        self._error: Exception | None = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    def put(self, *args: Any, **kwargs: Any) -> None:
        try:
            self._store.put(*args, **kwargs)
        except Exception as error:
            self._error = error
            raise

    def delete(self, namespace: tuple[str, ...], key: str) -> None:
        self._deletes.append((namespace, key))

    async def adelete(self, namespace: tuple[str, ...], key: str) -> None:
        self.delete(namespace, key)

    def deletes(self) -> list[tuple[tuple[str, ...], str]]:
        if self._deletes and self._error:
            raise self._error
        return self._deletes


def _for_one_call(manager: Any) -> tuple[Any, _Merge]:
    """A manager may serve many calls at once. One with another kind of store is left alone."""
    merge = _Merge(manager.store)
    if isinstance(getattr(manager.store, "client", None), Lethe):
        manager = copy.copy(manager)
        manager._store = merge
    return manager, merge


def deleting_last(method: Callable[..., Any]) -> Callable[..., Any]:
    def called(manager: Any, *args: Any, **kwargs: Any) -> Any:
        own, merge = _for_one_call(manager)
        result = method(own, *args, **kwargs)
        for name in merge.deletes():
            manager.store.delete(*name)
        return result

    async def awaited(manager: Any, *args: Any, **kwargs: Any) -> Any:
        own, merge = _for_one_call(manager)
        result = await method(own, *args, **kwargs)
        for name in merge.deletes():
            await manager.store.adelete(*name)
        return result

    return functools.wraps(method)(awaited if inspect.iscoroutinefunction(method) else called)
