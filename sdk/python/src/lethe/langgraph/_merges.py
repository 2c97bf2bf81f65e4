"""Keeps LangMem's manager from losing what it merges.

By itself it sends its puts and deletes side by side, and its invoke drops their errors. And its delete of one item
would take the merge along, if that went into an item derived from it.
"""

import copy
import functools
import inspect
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from .. import _calls
from .._client import Lethe
from .._errors import NotFoundError, RevisionMismatchError, StaleEpochError
from .._guard.notes import Guard, Name, Read, Run, as_json, name_of
from .._operations import EraseKey, Get, Operation, Put, Touch
from .._results import Found, Json, Memory
from .._session import Plan

_MAX_TRIES = 8  # beside others' writes


@dataclass(frozen=True, slots=True)
class _Copy(Put):
    """A put that names its ancestors. Unlike sources, they need not be live."""

    ancestors: tuple[Name, ...] = ()
    embed: bool = True  # whether a gateway may send all its text to an endpoint

    def body(self) -> Json:
        body = Put.body(self) | {"ancestors": [as_json(name) for name in self.ancestors]}
        return body if self.embed or self.embedding or not self.index else body | {"embed": False}


def _lifetime(memory: Memory) -> dict[str, Any]:
    """Its own, since expires_at may be a policy's cap."""
    assert memory.for_export
    if own := memory.for_export["expires_at"]:
        return {"ttl": datetime.fromisoformat(own) - memory.updated_at}
    return {"keep_until_erased": True}


def _copy(memory: Memory, epoch: int, *, embed: bool) -> _Copy:
    return _Copy(
        memory.namespace,
        memory.key,
        memory.value,
        **_lifetime(memory),
        embedding=memory.embedding,
        more_embeddings=memory.more_embeddings or (),
        embedding_model=memory.embedding_model,
        index=memory.index,
        embed=embed,
        ancestors=memory.ancestors,
        if_epoch=epoch,
    )


def _delete_around(
    client: Lethe, guard: Guard, owner: str, merged: list[Name], deleted: list[Name], *, embed: bool
) -> Plan[None]:
    """Deletes items, and in the same batch saves anew the merged ones that are derived, as they were just before."""
    gets = [Get(*name, with_embeddings=True) for name in merged]
    deletes = [EraseKey(*name) for name in deleted]
    for tries in range(1, _MAX_TRIES + 1):
        found: list[Found] = (yield from _calls.batch(client, owner, gets)) if gets else []
        derived = [(each.memory, each.epoch) for each in found if each.memory and each.memory.derived]
        ops: list[Operation] = [Touch(m.namespace, m.key, **_lifetime(m), if_revision=m.revision) for m, _ in derived]
        ops += [*deletes, *(_copy(*each, embed=embed) for each in derived)]
        try:
            results = yield from _calls.batch(client, owner, ops)
            break
        except (NotFoundError, RevisionMismatchError, StaleEpochError):
            if tries == _MAX_TRIES:
                raise
    first_copy = len(derived) + len(deletes)
    erases, copies = results[len(derived) : first_copy], results[first_copy:]
    for delete, result in zip(deletes, erases, strict=True):
        guard.note(owner, delete, result)
    erased = erases[-1]
    if notes := guard.owners.get(owner):
        for (memory, _), copied in zip(derived, copies, strict=True):
            notes.saved_anew(Read(name_of(memory), erased.epoch, copied.revision, True, memory.ancestors, erased.era))


class _Merge:
    """The store, as one call of the manager sees it. It puts the deletes off."""

    def __init__(self, store: Any) -> None:
        self._store = store
        self._merged: list[Name] = []
        self._deleted: list[Name] = []
        self._error: Exception | None = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    def put(self, namespace: tuple[str, ...], key: str, *args: Any, **kwargs: Any) -> None:
        self._merged.append((namespace, key))
        try:
            self._store.put(namespace, key, *args, **kwargs)
        except Exception as error:
            self._error = error
            raise

    async def aput(self, namespace: tuple[str, ...], key: str, *args: Any, **kwargs: Any) -> None:
        self._merged.append((namespace, key))
        await self._store.aput(namespace, key, *args, **kwargs)

    def delete(self, namespace: tuple[str, ...], key: str) -> None:
        self._deleted.append((namespace, key))

    async def adelete(self, namespace: tuple[str, ...], key: str) -> None:
        self.delete(namespace, key)

    def finish(self, run: Run) -> Plan[None]:
        if self._deleted and self._error:
            raise self._error
        client, embed = self._store.client, self._store.embeddings is None
        merged = self._by_owner([name for name in self._merged if name not in self._deleted])
        guard = run.through(client)
        run.deleting.add(self)
        try:
            for owner, deleted in self._by_owner(self._deleted).items():
                yield from _delete_around(client, guard, owner, merged.get(owner, []), deleted, embed=embed)
        finally:
            run.deleting.discard(self)

    def _by_owner(self, names: list[Name]) -> dict[str, list[Name]]:
        stored: dict[str, list[Name]] = {}
        for shown, key in dict.fromkeys(names):
            owner, namespace = self._store._templates.stored(shown)
            stored.setdefault(owner, []).append((namespace, key))
        return stored


def _for_one_call(manager: Any) -> tuple[Any, _Merge | None]:
    """A manager may serve many calls at once. One with another kind of store is left alone."""
    if not isinstance(getattr(manager.store, "client", None), Lethe):
        return manager, None
    own = copy.copy(manager)
    own._store = _Merge(manager.store)
    return own, own._store


def deleting_last(current_run: Callable[[], Run], method: Callable[..., Any]) -> Callable[..., Any]:
    def called(manager: Any, *args: Any, **kwargs: Any) -> Any:
        own, merge = _for_one_call(manager)
        result = method(own, *args, **kwargs)
        if merge:
            manager.store.client._run(merge.finish(current_run()))
        return result

    async def awaited(manager: Any, *args: Any, **kwargs: Any) -> Any:
        own, merge = _for_one_call(manager)
        result = await method(own, *args, **kwargs)
        if merge:
            await manager.store.client._arun(merge.finish(current_run()))
        return result

    return functools.wraps(method)(awaited if inspect.iscoroutinefunction(method) else called)
