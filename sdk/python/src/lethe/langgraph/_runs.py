"""What one run of a graph has read, so that it cannot save it again after an erase."""

import contextlib
import threading
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from datetime import datetime
from typing import Any

from .._client import Lethe
from .._operations import Basis, EraseKey, Operation, Put
from .._results import Found, Memory, Namespaces, Page
from ._templates import Labels

_MAX_BASIS = 1024
_LAST_EPOCH = 2**53 - 1


@dataclass(slots=True)
class _Item:
    """An item as a run last saw it."""

    read_at: int  # the epoch
    lived_at: int  # the last epoch at which it is known not to have been erased
    created_at: datetime
    revision: int
    derived: bool

    def lives_on_as(self, memory: Memory) -> bool:
        """An item that was saved anew has another created_at."""
        return memory.created_at == self.created_at or memory.revision == self.revision

    def hold(self, put: Put, *, contended: bool) -> Put:
        """A derived item that has expired has no sources left to keep, so its copy must replace a live one."""
        if not self.derived:
            return put
        if contended:
            return replace(put, derived_from=[(put.namespace, put.key)])
        return replace(put, if_revision=self.revision)


@dataclass(slots=True)
class _Reading:
    """What a run knows of one owner."""

    first: int  # the epoch of its first read
    epoch: int  # the owner was not erased between that one and this
    revision: int = 0  # it was given out no later than that epoch
    deletes: set[int] = field(default_factory=set)  # the epochs that the run's own made
    items: dict[tuple[Labels, str], _Item] = field(default_factory=dict)
    seen: dict[tuple[Labels, str], int] = field(default_factory=dict)  # the first epoch of each, also once deleted

    def copied_by(self, put: Put) -> _Item | None:
        return self.items.get((tuple(put.namespace), put.key)) if put.keep_sources else None

    def basis(self) -> tuple[list[Basis], int | None]:
        """Also gives the if_sources_epoch of a put that may copy a derived item under another name.

        The shard finds that item in the basis. Of too many items, the first of each namespace stands for the plain
        ones, and if need be for all. Only a re-key can part them.
        """
        items: list[Basis] = sorted(((*name, epoch) for name, epoch in self.seen.items()), key=lambda item: -item[2])
        derived = {(*name, self.seen[name]): item.read_at for name, item in self.items.items() if item.derived}
        if len(items) > _MAX_BASIS:
            firsts = list({item[0]: item for item in items}.values())
            if len(items := list(dict.fromkeys([*firsts, *derived]))) > _MAX_BASIS:
                return firsts, min(derived.values(), default=None)
        return items, _LAST_EPOCH if derived else None


class Run:
    """Its nodes may use it from several threads, and through several clients."""

    def __init__(self) -> None:
        self._by_id: dict[str | None, _Reading] = {}
        self._guards: dict[Lethe, Guard] = {}
        self._lock = threading.Lock()
        self._deleting: set[object] = set()

    def through(self, client: Lethe) -> "Guard":
        return self._guards.setdefault(client, Guard(self._by_id, self._lock, self._deleting))


class Guard:
    """A run as one client sees it. Another may lead to another cluster, so they share owners by id, not by name."""

    def __init__(self, by_id: dict[str | None, _Reading], lock: threading.Lock, deleting: set[object]) -> None:
        self._owners: dict[str, _Reading] = {}  # by name; a renamed owner's names share one
        self._by_id, self._lock = by_id, lock
        self.deleting = deleting  # a token for each of the run's batches with deletes that is under way

    def read(self, owner: str, reply: Found | Page | Namespaces, memories: Iterable[Memory]) -> None:
        epoch = reply.epoch
        with self._lock:
            reading = self._by_id.get(reply.owner_id) or self._owners.get(owner) or _Reading(epoch, epoch)
            self._owners[owner] = reading
            if reply.owner_id:
                self._by_id[reply.owner_id] = reading
            if epoch < reading.first:  # an earlier read was slower
                reading.first, reading.epoch, reading.revision = epoch, epoch, 0
            for memory in memories:
                name = memory.namespace, memory.key
                known = reading.items.get(name)
                # If the one that it knows was derived, or may have been erased, the run may still put that one back.
                same = known and known.lives_on_as(memory) and known.derived <= memory.derived
                if not known or (epoch <= known.lived_at and not known.derived) or same:
                    reading.items[name] = _Item(epoch, epoch, memory.created_at, memory.revision, memory.derived)
                else:
                    known.derived |= memory.derived  # it may put back either
                reading.seen[name] = min(epoch, reading.seen.get(name, epoch))
                if epoch <= reading.epoch:
                    reading.revision = max(reading.revision, memory.revision)

    def has_read_others(self, owner: str) -> bool:
        """If so, this name may stand for one of them: in another client, or by a re-key since its last use."""
        with self._lock:
            own = self._owners.get(owner)
            return any(reading is not own for reading in self._by_id.values())

    def identify(self, owner: str, owner_id: str | None) -> None:
        """Notes whom a name stands for. It does not count as a read of them."""
        with self._lock:
            if reading := self._by_id.get(owner_id):
                self._owners[owner] = reading

    def applied_to(self, owner: str, owner_id: str | None, ops: list[Operation], *, contended: bool) -> list[Operation]:
        """Makes a batch's puts depend on what the run has read, and on whom identify found."""
        guarded = list(ops)
        puts = [(i, op) for i, op in enumerate(ops) if isinstance(op, Put)]
        with self._lock:
            reading = self._owners.get(owner)
            basis, of_unknown = reading.basis() if reading and puts else ([], None)
            for i, put in puts:
                if reading and (item := reading.copied_by(put)):
                    put = replace(put, if_owner_epoch=min(reading.epoch, item.lived_at), if_sources_epoch=item.read_at)
                    put = item.hold(put, contended=contended)
                elif reading:
                    sources_epoch = of_unknown if put.keep_sources else None
                    put = replace(put, if_owner_epoch=reading.epoch, if_sources_epoch=sources_epoch)
                if i == puts[0][0]:  # the batch fails as a whole
                    if len(basis) > _MAX_BASIS:
                        basis, put = [], replace(put, if_epoch=min(epoch for *_, epoch in basis))
                    put = replace(put, if_owner_id=owner_id, based_on=basis)
                guarded[i] = put
        return guarded

    def lives_on(self, owner: str, put: Put, found: Found) -> bool:
        with self._lock:
            item = self._owners[owner].copied_by(put)
            return not item or (found.memory is not None and found.memory.derived and item.lives_on_as(found.memory))

    # Below store floor 3 any erase fails if_owner_epoch. So the run moves its epoch past
    # the erases that it can prove were not of the whole owner, nor of an item that it puts back.

    @contextlib.contextmanager
    def sending(self, ops: list[Operation]) -> Iterator[None]:
        token = object()
        if any(isinstance(op, EraseKey) for op in ops):
            self.deleting.add(token)
        try:
            yield
        finally:
            self.deleting.discard(token)

    def wrote(self, owner: str, op: Operation, result: Any) -> None:
        with self._lock:
            if not (reading := self._owners.get(owner)):
                return
            if isinstance(op, EraseKey):
                reading.items.pop((tuple(op.namespace), op.key), None)
                reading.deletes.add(result.epoch)
            elif isinstance(op, Put) and op.if_owner_epoch is not None:
                reading.epoch = max(reading.epoch, result.epoch)
                reading.revision = max(reading.revision, result.revision)
                if item := reading.copied_by(op):
                    item.lived_at, item.revision = result.epoch, result.revision
            while reading.epoch + 1 in reading.deletes:
                reading.epoch += 1

    def catch_up(self, owner: str, newest: Page) -> None:
        """An erase of the owner would have left no memory from before it."""
        with self._lock:
            reading = self._owners[owner]
            if any(memory.revision <= reading.revision for memory in newest):
                reading.epoch = max(reading.epoch, newest.epoch)

    def in_doubt(self, owner: str, ops: list[Operation]) -> list[Put]:
        """The puts of items that an erase which the run has got past may have taken."""
        with self._lock:
            reading = self._owners[owner]
            puts = [op for op in ops if isinstance(op, Put)]
            return [put for put in puts if (item := reading.copied_by(put)) and item.lived_at < reading.epoch]

    def look_again(self, owner: str, put: Put, found: Found) -> None:
        with self._lock:
            item, now = self._owners[owner].copied_by(put), found.memory
            if item and now and item.lives_on_as(now):
                item.lived_at = max(item.lived_at, found.epoch)
