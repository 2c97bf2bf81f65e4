"""The blocking and the asyncio handle of a thread, which carry out the same plans."""

import threading
from typing import TYPE_CHECKING, Any

from .._operations import Namespace, Put
from .._results import Erased, Written
from ._log import Log
from ._turns import turn_at

if TYPE_CHECKING:
    from .._client import Runner


class Thread:
    """A conversation, as Lethe.thread opens it.

    Once its owner is erased, or another handle clears it, all writes through this one raise StaleEpochError.
    """

    def __init__(self, client: "Runner", log: Log) -> None:
        self._client, self._log, self._turn = client, log, threading.Lock()

    def messages(self, limit: int | None = None) -> list[Any]:
        """Gives all messages, or so many of the latest, oldest first."""
        return self._client._run(self._log.messages(limit))

    def append(self, *messages: Any) -> None:
        """Saves all of these JSON values in a row, or none, and starts the thread's lifetime over."""
        with self._turn:
            self._client._run(self._log.append(messages))

    def pop(self) -> Any:
        """Erases the latest message and gives it, or None if there is none."""
        with self._turn:
            return self._client._run(self._log.pop())

    def clear(self) -> Erased:
        """Erases the thread. Of the handles that are open, only this one can write again."""
        with self._turn:
            return self._client._run(self._log.clear())

    def put(
        self, namespace: Namespace, key: str, value: Any, *, idempotency_key: str | None = None, **options: Any
    ) -> Written:
        """Saves a memory of the owner's under this handle's guard. The options are those of Lethe.put."""
        return self._client._run(self._log.send([Put(namespace, key, value, **options)], idempotency_key))


class AsyncThread:
    """A Thread for asyncio, as AsyncLethe.thread opens it."""

    def __init__(self, client: "Runner", log: Log) -> None:
        self._client, self._log = client, log

    async def messages(self, limit: int | None = None) -> list[Any]:
        return await self._client._arun(self._log.messages(limit))

    async def append(self, *messages: Any) -> None:
        async with turn_at(self):
            await self._client._arun(self._log.append(messages))

    async def pop(self) -> Any:
        async with turn_at(self):
            return await self._client._arun(self._log.pop())

    async def clear(self) -> Erased:
        async with turn_at(self):
            return await self._client._arun(self._log.clear())

    async def put(
        self, namespace: Namespace, key: str, value: Any, *, idempotency_key: str | None = None, **options: Any
    ) -> Written:
        return await self._client._arun(self._log.send([Put(namespace, key, value, **options)], idempotency_key))
