"""A handle's calls, as plans. Each put goes under a run's guard, and needs all that the handle holds to be unerased."""

import asyncio
import threading
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, suppress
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
from .held import NO_REVISION, Held, Kind

if TYPE_CHECKING:
    from .._client import Runner

T = TypeVar("T")

_PATIENCE = 10.0  # seconds
_NOWHERE: Name = (), "-"  # only an erase of the whole owner covers it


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
        self._anchors: dict[Labels, Labels] = {}  # by the namespace that is derived from them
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
        async with writing_alone([self]):
            return await self.client._arun(plan)

    def overlook_anchors(self, anchors: Labels, anchored: Labels) -> None:
        """The records of `anchored` are derived only from empty ones in `anchors`, and so count as plain.

        The anchors are not held, since their erase matters only as far as it takes a record that is.
        """
        self._anchors[anchored] = anchors

    def hold(self, reply: Found | Page, records: Iterable[tuple[Name, int, Kind]]) -> None:
        """Notes a read that did not go through `batch`."""
        self._guard.read(self.owner, reply, ())
        self._held.read(reply.epoch, records)

    def hold_memories(self, reply: Found | Page, memories: Sequence[Memory]) -> None:
        self._guard.read(self.owner, reply, memories)
        self._held.read(reply.epoch, self._versions(memories))

    def batch(
        self,
        operations: Iterable[Operation],
        *,
        unheld: Sequence[Put] = (),
        kind: Kind = Kind.PLAIN,
        beside: Sequence["Work"] = (),
    ) -> Plan[list[Any]]:
        """The unheld puts come last. They go with records that are held, so their own going does not count.

        The puts must also pass the guards of the works beside it, which are of the same owner.
        """
        ops, epoch = list(operations), self._held.latest
        try:
            results = yield from self._send([self._with_lifetime(op) for op in (*ops, *unheld)], beside)
        except BaseException as cause:  # a cancellation too
            was_refused = isinstance(cause, LetheError) and not isinstance(cause, OutcomeUnknownError)
            if not was_refused:
                self._hold_unanswered(ops, epoch, kind)
            raise
        self._note(ops, results[: len(ops)], kind)
        if failure := next((result for result in results if isinstance(result, LetheError)), None):
            error = OutcomeUnknownError(f"the batch's writes were applied, but a read failed: {failure}")
            error.results = results
            raise error
        return results

    def vouch(self) -> Plan[int]:
        """Gives the latest epoch that it has seen, or raises StaleEpochError if a put would have been refused then."""
        notes = yield from self._sender.notes(self._guard, Get(*_NOWHERE))
        epoch = self._held.latest
        if not notes.unerased and (yield from self._held.was_erased(_NOWHERE, notes.since())):
            raise StaleEpochError("the owner was erased since this handle was made; begin again with a new handle")
        yield from self._held.catch_up()
        return epoch

    def erase_namespace(self, namespace: Labels) -> Plan[Erased]:
        """A stale handle erases nothing, since it could not save what it means to keep."""
        if self._held.sound_at is not None:
            yield from self._look((namespace, "-"))
            yield from self.vouch()
        erased = yield from _calls.erase_namespace(self.client, self.owner, namespace)
        self.excuse(erased, namespace)
        return erased

    def excuse(self, erased: Erased, namespace: Labels) -> None:
        """Counts the erase of a namespace as its own."""
        self._held.erased(erased.epoch, namespace)
        self._guard.forget(self.owner, namespace)

    def excuse_key(self, erased: Erased, op: EraseKey) -> None:
        """Likewise for that of a key."""
        self._held.erased(erased.epoch, *name_of(op))
        self._guard.note(self.owner, op, erased)

    def _with_lifetime(self, op: Operation) -> Operation:
        if not isinstance(op, Put) or op.ttl is not None or op.expires_at or op.keep_until_erased:
            return op
        return replace(op, ttl=self._ttl, keep_until_erased=self._keep_until_erased)

    def _send(self, ops: list[Operation], beside: Sequence["Work"]) -> Plan[list[Any]]:
        at, put = next(((at, op) for at, op in enumerate(ops) if isinstance(op, Put)), (0, None))
        if put is None:
            yield from self._catch_up_before_erases(ops)
            return (yield from self._sender.send(ops))
        deadline = elapsed() + _PATIENCE
        while elapsed() < deadline:
            yield from self._held.catch_up()
            epochs = [] if self._held.sound_at is None else [self._held.sound_at]
            for other in beside:
                yield from other._look(name_of(put))
                epochs.append((yield from other.vouch()))
            if (epoch := min(epochs, default=None)) is None:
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

    def _hold_unanswered(self, ops: list[Operation], epoch: int, kind: Kind) -> None:
        """The puts may have been applied. If one is then erased, its repeat must not bring it back."""
        if not (notes := self._guard.owners.get(self.owner)):
            return  # no put is sent before the first read
        for put in (op for op in ops if isinstance(op, Put)):
            held_as = Kind.DERIVED if self._kind_of(put, kind) is Kind.DERIVED else Kind.SOURCELESS
            self._held.read(max(epoch, notes.epoch), [(name_of(put), NO_REVISION, held_as)])

    def _note(self, ops: list[Operation], results: list[Any], kind: Kind) -> None:
        """A batch's reads see the state before its writes."""
        for result in results:
            if isinstance(result, Found | Page):
                memories = result.memories if isinstance(result, Page) else [result.memory] if result.memory else []
                self._held.read(result.epoch, self._versions(memories))
        for op, result in zip(ops, results, strict=True):
            if isinstance(op, EraseKey) and isinstance(result, Erased):
                self._held.erased(result.epoch, *name_of(op))
            elif isinstance(op, Put) and isinstance(result, Written) and not self._is_anchor(op):
                self._held.saved(result.epoch, name_of(op), result.revision, self._kind_of(op, kind))

    def _is_anchor(self, put: Put) -> bool:
        return name_of(put)[0] in self._anchors.values()

    def _kind_of(self, put: Put, kind: Kind) -> Kind:
        """A piece of a thread's message is derived only from that message, which is held too."""
        return self._kind_at(name_of(put), is_derived=bool(put.derived_from)) if kind is Kind.PLAIN else kind

    def _kind_at(self, name: Name, *, is_derived: bool) -> Kind:
        return Kind.DERIVED if is_derived and name[0] not in self._anchors else Kind.PLAIN

    def _versions(self, memories: Sequence[Memory]) -> list[tuple[Name, int, Kind]]:
        named = ((name_of(each), each) for each in memories)
        return [(name, each.revision, self._kind_at(name, is_derived=each.derived)) for name, each in named]


@asynccontextmanager
async def writing_alone(works: Iterable[Work]) -> AsyncIterator[None]:
    """Takes their turns to write, always in one order."""
    async with AsyncExitStack() as turns:
        for work in sorted(set(works), key=id):
            await turns.enter_async_context(work._async_turns.setdefault(asyncio.get_running_loop(), asyncio.Lock()))
        yield
