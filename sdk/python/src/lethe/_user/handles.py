"""The blocking and the asyncio handles, which carry out the same plans."""

import builtins
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator
from datetime import timedelta
from typing import TYPE_CHECKING, Any, Concatenate, ParamSpec, TypeVar

from .._errors import InvalidRequestError
from .._guard.notes import Labels
from .._json import Json
from .._operations import EraseKey, Get, List, Namespace, Operation, Put, Search
from .._results import Erased, Found, Page, Written
from .layout import ROOT
from .log import Log, ThreadInfo, threads_of
from .work import Work

if TYPE_CHECKING:
    from .._client import Runner

P = ParamSpec("P")
T = TypeVar("T")


class _ThreadBase:
    def __init__(self, log: Log) -> None:
        self.id, self.namespace, self._log = log.id, log.namespace, log


class Thread(_ThreadBase):
    """A conversation of a User, under that handle's guard."""

    def messages(self, limit: int | None = None) -> list[Any]:
        """Gives all messages, or so many of the latest, oldest first."""
        return self._log.work.run(self._log.messages(limit), writes=False)

    def append(self, *messages: Any) -> None:
        """Saves all of these JSON values in a row, or none, and starts the thread's lifetime over."""
        self._log.work.run(self._log.append(messages), writes=True)

    def pop(self) -> Any:
        """Erases the latest message and gives it, or None if there is none. The thread keeps its deadline."""
        return self._log.work.run(self._log.pop(), writes=True)

    def clear(self) -> Erased:
        """Erases the thread. Of the handles that have read it, only this one can save again."""
        return self._log.work.run(self._log.clear(), writes=True)


class AsyncThread(_ThreadBase):
    """A Thread for asyncio."""

    async def messages(self, limit: int | None = None) -> list[Any]:
        return await self._log.work.arun(self._log.messages(limit), writes=False)

    async def append(self, *messages: Any) -> None:
        await self._log.work.arun(self._log.append(messages), writes=True)

    async def pop(self) -> Any:
        return await self._log.work.arun(self._log.pop(), writes=True)

    async def clear(self) -> Erased:
        return await self._log.work.arun(self._log.clear(), writes=True)


def _blocking(operation: Callable[P, Operation], _: type[T]) -> Callable[Concatenate["User", P], T]:
    def method(self: "User", /, *args: P.args, **kwargs: P.kwargs) -> T:
        result: T = self.batch([operation(*args, **kwargs)])[0]
        return result

    method.__doc__ = "As the client's call, without the owner."
    return method


def _awaitable(
    operation: Callable[P, Operation], _: type[T]
) -> Callable[Concatenate["AsyncUser", P], Coroutine[Any, Any, T]]:
    async def method(self: "AsyncUser", /, *args: P.args, **kwargs: P.kwargs) -> T:
        result: T = (await self.batch([operation(*args, **kwargs)]))[0]
        return result

    return method


class _UserBase:
    def __init__(
        self, client: "Runner", owner: str, *, ttl: float | timedelta | None = None, keep_until_erased: bool = False
    ) -> None:
        self.owner, self._work = owner, Work(client, owner, ttl, keep_until_erased)


class User(_UserBase):
    """One piece of work for one owner, such as a request. Make a new one for each.

    Its puts and appends raise StaleEpochError once the owner has been erased or cleared since it was made, or another
    has erased anything that it has read or saved. The lifetime is that of its threads, and of puts that give none.
    """

    get = _blocking(Get, Found)
    list = _blocking(List, Page)
    search = _blocking(Search, Page)
    put = _blocking(Put, Written)
    erase_key = _blocking(EraseKey, Erased)

    def batch(self, operations: Iterable[Operation]) -> builtins.list[Any]:
        """As the client's call, without the owner."""
        ops = [*operations]
        return self._work.run(self._work.batch(ops), writes=any(op.writes for op in ops))

    def thread(self, id: str, *, under: Namespace = ROOT) -> Thread:
        """Sends nothing. A thread exists from its first append."""
        return Thread(Log(self._work, _root(under), id))

    def threads(self, limit: int | None = 20, *, offset: int = 0, under: Namespace = ROOT) -> builtins.list[ThreadInfo]:
        """Gives the last appended to first. A limit of None gives all."""
        return self._work.run(threads_of(self._work, _root(under), limit, offset), writes=False)

    def export(self, *, under: Namespace = ROOT) -> Iterator[Json]:
        """Yields each thread as plain JSON, with its id, updated_at and messages."""
        for info in self.threads(None, under=under):
            if messages := self.thread(info.id, under=under).messages():
                yield info.with_messages(messages)


class AsyncUser(_UserBase):
    """A User for asyncio."""

    get = _awaitable(Get, Found)
    list = _awaitable(List, Page)
    search = _awaitable(Search, Page)
    put = _awaitable(Put, Written)
    erase_key = _awaitable(EraseKey, Erased)

    async def batch(self, operations: Iterable[Operation]) -> builtins.list[Any]:
        ops = [*operations]
        return await self._work.arun(self._work.batch(ops), writes=any(op.writes for op in ops))

    def thread(self, id: str, *, under: Namespace = ROOT) -> AsyncThread:
        return AsyncThread(Log(self._work, _root(under), id))

    async def threads(
        self, limit: int | None = 20, *, offset: int = 0, under: Namespace = ROOT
    ) -> builtins.list[ThreadInfo]:
        return await self._work.arun(threads_of(self._work, _root(under), limit, offset), writes=False)

    async def export(self, *, under: Namespace = ROOT) -> AsyncIterator[Json]:
        for info in await self.threads(None, under=under):
            if messages := await self.thread(info.id, under=under).messages():
                yield info.with_messages(messages)


def _root(under: Namespace) -> Labels:
    if isinstance(under, str):
        raise InvalidRequestError('under must be a list of labels, such as ["threads"]')
    return tuple(under)
