"""The blocking and the asyncio client, which carry out the same plans."""

import asyncio
import functools
import os
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextvars import copy_context
from dataclasses import replace
from datetime import timedelta
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from . import _calls
from ._async_http import AsyncPool
from ._clock import MAX_VALIDITY, elapsed
from ._http import BlockingPool
from ._messages import NoReply, Reply, Request
from ._operations import List, Namespace, Order
from ._results import Memory
from ._session import Plan, Session, overtaken
from ._user.handles import AsyncUser, User

P = ParamSpec("P")
T = TypeVar("T")

_OVERTAKEN_AFTER = 0.15  # seconds
_TURN_PATIENCE = 1  # seconds, in which a gateway begins to refuse a flood


def _this_loop() -> tuple[int, asyncio.AbstractEventLoop]:
    """A forked child may run the loop that it inherited."""
    return os.getpid(), asyncio.get_running_loop()


def _overtaken(plan: Plan[T]) -> Callable[[Any], Request | float]:
    """Gives plan.send, for a call that has had its turn while many came much later."""
    context = copy_context()
    context.run(overtaken.set, True)
    return lambda outcome: context.run(plan.send, outcome)


class Runner(Session):
    """Carries out plans, on connections that belong to the calling process or event loop."""

    @functools.cached_property
    def _pools(self) -> dict[int, BlockingPool]:
        return {}

    @functools.cached_property
    def _async_pools(self) -> dict[tuple[int, asyncio.AbstractEventLoop], AsyncPool]:
        return {}

    @functools.cached_property
    def _turn_patience(self) -> float:
        return min(self._timeout / 10, _TURN_PATIENCE)

    def _pool(self) -> BlockingPool:
        # A forked child that used its parent's connections could be handed the parent's replies.
        pid = os.getpid()
        return self._pools.get(pid) or self._pools.setdefault(pid, BlockingPool(self._tls, self._common_headers()))

    def _run(self, plan: Plan[T]) -> T:
        pool = self._pools.get(os.getpid()) or self._pool()
        outcome = None
        pool.arrivals.append(arrival := elapsed())
        has_turn = pool.take_turn(self._turn_patience)
        try:
            advance = _overtaken(plan) if pool.arrivals[0] - arrival > _OVERTAKEN_AFTER else plan.send
            while True:
                if isinstance(step := advance(outcome), Request):
                    outcome = pool.send(step)
                else:
                    time.sleep(step)
        except StopIteration as end:
            result: T = end.value
            return result
        finally:
            plan.close()  # if it was interrupted, its span ends now
            if has_turn:
                pool.end_turn()

    async def _arun(self, plan: Plan[T]) -> T:
        pool = self._async_pools.get(_this_loop()) or await self._open_async_pool()
        outcome = None
        pool.arrivals.append(arrival := elapsed())
        async with pool.turn:
            advance = _overtaken(plan) if pool.arrivals[0] - arrival > _OVERTAKEN_AFTER else plan.send
            try:
                while True:
                    if not isinstance(step := advance(outcome), Request):
                        await asyncio.sleep(step)
                    elif step.quick:
                        outcome = await pool.together.send(step, step.quick)
                    else:
                        outcome = await (self._send_beside_loop(step) if step.urgent else pool.send(step))
            except StopIteration as end:
                result: T = end.value
                return result
            finally:
                plan.close()  # if it was cancelled, its span ends now

    async def _send_beside_loop(self, request: Request) -> Reply | NoReply:
        """Takes one turn of the loop, where the pool takes two or more, which may outlast any validity."""
        thread = ThreadPoolExecutor(1)
        reply, lapses_at = thread.submit(self._pool().send, request), elapsed() + MAX_VALIDITY
        thread.shutdown(wait=False)
        while not reply.done():  # noqa: ASYNC110, since to be woken would take a second turn
            await asyncio.sleep(0 if elapsed() < lapses_at else 0.01)
        return reply.result()

    async def _open_async_pool(self) -> AsyncPool:
        for pid, loop in list(self._async_pools):
            if loop.is_closed():
                self._async_pools.pop((pid, loop), None)
        pool = self._async_pools[_this_loop()] = AsyncPool(self._tls, self._common_headers())
        await pool.close_with_loop()
        return pool

    def _close(self) -> None:
        if pool := self._pools.pop(os.getpid(), None):
            pool.close()

    async def _aclose(self) -> None:
        if pool := self._async_pools.pop(_this_loop(), None):
            await pool.close()
        self._close()


def _blocking(call: Callable[Concatenate[Session, P], Plan[T]]) -> Callable[Concatenate[Runner, P], T]:
    @functools.wraps(call, assigned=("__name__", "__doc__"))
    def method(self: Runner, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return self._run(call(self, *args, **kwargs))

    return method


def _awaitable(
    call: Callable[Concatenate[Session, P], Plan[T]],
) -> Callable[Concatenate[Runner, P], Coroutine[Any, Any, T]]:
    @functools.wraps(call, assigned=("__name__", "__doc__"))
    async def method(self: Runner, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await self._arun(call(self, *args, **kwargs))

    return method


class Lethe(Runner):
    """A blocking client. A process needs one, which its threads and forked children can share."""

    put = _blocking(_calls.put)
    touch = _blocking(_calls.touch)
    get = _blocking(_calls.get)
    list = _blocking(_calls.list_page)
    search = _blocking(_calls.search)
    batch = _blocking(_calls.batch)
    namespaces = _blocking(_calls.namespaces)
    owners = _blocking(_calls.owners)
    stats = _blocking(_calls.stats)
    erase_key = _blocking(_calls.erase_key)
    erase_namespace = _blocking(_calls.erase_namespace)
    erase_owner = _blocking(_calls.erase_owner)
    clear_owner = _blocking(_calls.clear_owner)
    erasures = _blocking(_calls.erasures)
    prove_erase = _blocking(_calls.prove_erase)
    reopen_owner = _blocking(_calls.reopen_owner)
    receipt = _blocking(_calls.receipt)

    def user(self, owner: str, *, ttl: float | timedelta | None = None, keep_until_erased: bool = False) -> User:
        """Gives a handle that saves nothing once the owner, or anything that it has read, is erased."""
        return User(self, owner, ttl=ttl, keep_until_erased=keep_until_erased)

    def all(
        self,
        owner: str,
        namespace: Namespace = (),
        *,
        filter: Mapping[str, Any] | None = None,
        order: Order | None = None,
        start: str | None = None,
        end: str | None = None,
        page_size: int = 200,
        with_embeddings: bool = False,
    ) -> Iterator[Memory]:
        """Yields every memory that a list covers. Each is valid as it is yielded, however slow the loop."""
        op = List(namespace, filter=filter, limit=page_size, with_embeddings=with_embeddings)
        walk = _calls.Walk(self, owner, replace(op, order=order, start=start, end=end))
        while self._run(walk.fill()):
            yield from iter(walk.take, None)

    def close(self) -> None:
        """Closes the idle connections. A later call opens new ones."""
        self._close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class AsyncLethe(Runner):
    """An asyncio client, with the calls of Lethe. A write that is cancelled may have been applied."""

    put = _awaitable(_calls.put)
    touch = _awaitable(_calls.touch)
    get = _awaitable(_calls.get)
    list = _awaitable(_calls.list_page)
    search = _awaitable(_calls.search)
    batch = _awaitable(_calls.batch)
    namespaces = _awaitable(_calls.namespaces)
    owners = _awaitable(_calls.owners)
    stats = _awaitable(_calls.stats)
    erase_key = _awaitable(_calls.erase_key)
    erase_namespace = _awaitable(_calls.erase_namespace)
    erase_owner = _awaitable(_calls.erase_owner)
    clear_owner = _awaitable(_calls.clear_owner)
    erasures = _awaitable(_calls.erasures)
    prove_erase = _awaitable(_calls.prove_erase)
    reopen_owner = _awaitable(_calls.reopen_owner)
    receipt = _awaitable(_calls.receipt)

    def user(self, owner: str, *, ttl: float | timedelta | None = None, keep_until_erased: bool = False) -> AsyncUser:
        """Gives a handle that saves nothing once the owner, or anything that it has read, is erased."""
        return AsyncUser(self, owner, ttl=ttl, keep_until_erased=keep_until_erased)

    async def all(
        self,
        owner: str,
        namespace: Namespace = (),
        *,
        filter: Mapping[str, Any] | None = None,
        order: Order | None = None,
        start: str | None = None,
        end: str | None = None,
        page_size: int = 200,
        with_embeddings: bool = False,
    ) -> AsyncIterator[Memory]:
        """Yields every memory that a list covers. Each is valid as it is yielded, however slow the loop."""
        op = List(namespace, filter=filter, limit=page_size, with_embeddings=with_embeddings)
        walk = _calls.Walk(self, owner, replace(op, order=order, start=start, end=end))
        while await self._arun(walk.fill()):
            for memory in iter(walk.take, None):
                yield memory

    async def close(self) -> None:
        """Closes this event loop's connections once their calls have ended. A later call opens new ones."""
        await self._aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
