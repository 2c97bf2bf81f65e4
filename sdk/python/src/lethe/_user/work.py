"""A handle's calls, as plans. Each put goes under a run's guard, and needs all that the handle holds to be unerased."""

import asyncio
import threading
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from datetime import timedelta
from typing import TYPE_CHECKING, Any, TypeVar
from weakref import WeakKeyDictionary

from .. import _calls
from .._clock import elapsed
from .._errors import ConflictError, InvalidRequestError, LetheError, OutcomeUnknownError, StaleEpochError
from .._guard.notes import Guard, Labels, Name, Run, name_of
from .._guard.sender import Sender
from .._operations import EraseKey, Get, Operation, Put
from .._results import Erased, Found, Memory, Namespaces, Page, Written
from .._session import Plan
from .held import Held, Kind

if TYPE_CHECKING:
    from .._client import Runner

T = TypeVar("T")

_PATIENCE = 10.0  # seconds


def lifetime_of(ttl: float | timedelta | None, keep_until_erased: bool) -> dict[str, Any]:
    """Checks that of an adapter, which would otherwise fail only after its first model's call."""
    if (ttl is None) != keep_until_erased:
        raise ValueError("give a lifetime: either ttl, in seconds, or keep_until_erased=True")
    return {"ttl": ttl, "keep_until_erased": keep_until_erased}


class _Lineage(Guard):
    """Lists only the reads of derived memories, whose changed copies must keep their sources. Held has the rest."""

    owner_id: str | None = None  # whom the name stood for at the first read

    def read(self, owner: str, reply: Found | Page | Namespaces, memories: Sequence[Memory]) -> None:
        self.owner_id = self.owner_id or reply.owner_id
        if reply.owner_id != self.owner_id:
            raise StaleEpochError("a re-key has given the name to another owner; begin again with a new handle")
        super().read(owner, reply, [memory for memory in memories if memory.derived])

    def forget(self, owner: str, namespace: Labels) -> None:
        """The shard would take the handle's own erase of a namespace for another's."""
        if notes := self.owners.get(owner):
            with notes.lock:
                kept = (each for each in notes.reads.items() if each[1].name[0][: len(namespace)] != namespace)
                notes.reads = dict(kept)

    def note(self, owner: str, op: Operation, result: Any) -> None:
        notes = self.owners.get(owner)
        if not isinstance(op, EraseKey) or (notes and notes.reads):
            super().note(owner, op, result)


class Work:
    """One piece of work for one owner. Its guard begins now."""

    def __init__(self, client: "Runner", owner: str, ttl: float | timedelta | None, keep_until_erased: bool) -> None:
        if ttl is not None and keep_until_erased:
            raise InvalidRequestError("give only one of ttl and keep_until_erased")
        self.client, self.owner = client, owner
        self._ttl, self._keep_until_erased = ttl, keep_until_erased
        self._guard, self._held = _Lineage(Run()), Held(client, owner)
        self._sender = Sender(client, self._guard, owner, None)
        self._turn = threading.Lock()
        self._async_turns: WeakKeyDictionary[asyncio.AbstractEventLoop, asyncio.Lock] = WeakKeyDictionary()

    # Writes take turns. Otherwise one could meet the erase that another has made, before it is known as the handle's.

    def run(self, plan: Plan[T], *, writes: bool) -> T:
        if not writes:
            return self.client._run(plan)
        with self._turn:
            return self.client._run(plan)

    async def arun(self, plan: Plan[T], *, writes: bool) -> T:
        if not writes:
            return await self.client._arun(plan)
        async with self._async_turns.setdefault(asyncio.get_running_loop(), asyncio.Lock()):
            return await self.client._arun(plan)

    def hold(self, reply: Found | Page, records: Iterable[tuple[Name, int, Kind]]) -> None:
        """Notes a read that did not go through `batch`."""
        self._guard.read(self.owner, reply, ())
        self._held.read(reply.epoch, records)

    def hold_memories(self, reply: Found | Page, memories: Sequence[Memory]) -> None:
        self._guard.read(self.owner, reply, memories)
        self._held.read(reply.epoch, _versions(memories))

    def batch(
        self, operations: Iterable[Operation], *, unheld: Sequence[Put] = (), kind: Kind = Kind.PLAIN
    ) -> Plan[list[Any]]:
        """The unheld puts come last. They go with records that are held, so their own going does not count."""
        ops = list(operations)
        results = yield from self._send([self._with_lifetime(op) for op in (*ops, *unheld)])
        self._note(ops, results[: len(ops)], kind)
        if failure := next((result for result in results if isinstance(result, LetheError)), None):
            error = OutcomeUnknownError(f"the batch's writes were applied, but a read failed: {failure}")
            error.results = results
            raise error
        return results

    def erase_namespace(self, namespace: Labels) -> Plan[Erased]:
        """A stale handle erases nothing, since it could not save what it means to keep."""
        if self._held.sound_at is not None:
            yield from self._look((namespace, "-"))
            yield from self._held.catch_up()
        erased = yield from _calls.erase_namespace(self.client, self.owner, namespace)
        self._held.erased(erased.epoch, namespace)
        self._guard.forget(self.owner, namespace)
        return erased

    def _with_lifetime(self, op: Operation) -> Operation:
        if not isinstance(op, Put) or op.ttl is not None or op.expires_at or op.keep_until_erased:
            return op
        return replace(op, ttl=self._ttl, keep_until_erased=self._keep_until_erased)

    def _send(self, ops: list[Operation]) -> Plan[list[Any]]:
        at, put = next(((at, op) for at, op in enumerate(ops) if isinstance(op, Put)), (0, None))
        if put is None:
            yield from self._catch_up_before_erases(ops)
            return (yield from self._sender.send(ops))
        deadline = elapsed() + _PATIENCE
        while elapsed() < deadline:
            yield from self._held.catch_up()
            if (epoch := self._held.sound_at) is None:
                return (yield from self._sender.send(ops))
            ops[at] = replace(put, if_epoch=epoch if put.if_epoch is None else min(epoch, put.if_epoch))
            try:
                return (yield from self._sender.send(ops))
            except StaleEpochError:
                yield from self._look(name_of(put))
                if self._held.latest == epoch:  # so it was the run's guard, or the caller's own condition
                    raise
        raise ConflictError("others kept erasing the owner's memories, and this call changed nothing; try again")

    def _catch_up_before_erases(self, ops: list[Operation]) -> Plan[None]:
        """After its erase, nothing shows whether a memory had gone with a source. A stale handle still erases."""
        names = (name_of(op) for op in ops if isinstance(op, EraseKey))
        if name := next(filter(self._held.has_plain, names), None):
            with suppress(LetheError):
                yield from self._look(name)
                yield from self._held.catch_up()

    def _look(self, name: Name) -> Plan[None]:
        self.hold((yield from _calls.single(self.client, self.owner, Get(*name))), ())

    def _note(self, ops: list[Operation], results: list[Any], kind: Kind) -> None:
        """A batch's reads see the state before its writes."""
        for result in results:
            if isinstance(result, Found | Page):
                memories = result.memories if isinstance(result, Page) else [result.memory] if result.memory else []
                self._held.read(result.epoch, _versions(memories))
        for op, result in zip(ops, results, strict=True):
            if isinstance(op, EraseKey) and isinstance(result, Erased):
                self._held.erased(result.epoch, *name_of(op))
            elif isinstance(op, Put) and isinstance(result, Written):
                self._held.saved(result.epoch, name_of(op), result.revision, Kind.DERIVED if op.derived_from else kind)


def _versions(memories: Sequence[Memory]) -> list[tuple[Name, int, Kind]]:
    return [(name_of(each), each.revision, Kind.DERIVED if each.derived else Kind.PLAIN) for each in memories]
