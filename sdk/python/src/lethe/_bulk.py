"""Erases of many owners, side by side. Results come in the order of the owners."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from typing import TypeVar

from ._errors import InvalidRequestError, LetheError
from ._http import CONNECTIONS
from ._results import Erased

T = TypeVar("T")

ABREAST = CONNECTIONS * 3 // 4  # which leaves room for the process's other calls


def erase_each(owners: Iterable[str], erase: Callable[[str], Erased]) -> Iterator[tuple[str, Erased | LetheError]]:
    def attempt(owner: str) -> tuple[str, Erased | LetheError]:
        try:
            return owner, erase(_name(owner))
        except LetheError as error:
            return owner, error

    with ThreadPoolExecutor(ABREAST, "lethe-erase") as threads:
        for running in _ahead((threads.submit(attempt, owner) for owner in _several(owners)), deque()):
            yield running.result()


async def aerase_each(
    owners: Iterable[str], erase: Callable[[str], Awaitable[Erased]]
) -> AsyncGenerator[tuple[str, Erased | LetheError]]:
    async def attempt(owner: str) -> tuple[str, Erased | LetheError]:
        try:
            return owner, await erase(_name(owner))
        except LetheError as error:
            return owner, error

    begun: deque[asyncio.Task[tuple[str, Erased | LetheError]]] = deque()
    try:
        for running in _ahead((asyncio.create_task(attempt(owner)) for owner in _several(owners)), begun):
            yield await running
    finally:
        for running in begun:
            running.cancel()


def _ahead(calls: Iterator[T], begun: deque[T]) -> Iterator[T]:
    begun.extend(islice(calls, ABREAST))
    while begun:
        yield begun.popleft()
        begun.extend(islice(calls, 1))


def _several(owners: Iterable[str]) -> Iterable[str]:
    if isinstance(owners, str | bytes):
        raise InvalidRequestError("owners is one string, of which each letter would be erased; give a list of names")
    if hasattr(owners, "readline"):
        raise InvalidRequestError("owners is a file, whose lines have their ends; give file.read().splitlines()")
    return owners


def _name(owner: str) -> str:
    """Refuses a raw line of a file, whose erase would succeed in vain."""
    if isinstance(owner, str) and owner != owner.strip("\r\n\ufeff"):
        raise InvalidRequestError(
            "the name has a file's line end or byte order mark;"
            " remove that, or use erase_owner if it is part of the name"
        )
    return owner
