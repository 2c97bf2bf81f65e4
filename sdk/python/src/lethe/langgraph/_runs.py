"""What one run of a graph has read, so that it cannot save it again after an erase."""

import contextlib
import re
import threading
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, fields, replace
from datetime import datetime
from typing import Any

from .._client import Lethe
from .._operations import Basis, EraseKey, Operation, Put
from .._results import Found, Json, Memory, Namespaces, Page
from ._templates import Labels

_MAX_BASIS = 1024
_NEVER = 2**53 - 1  # no epoch or revision gets this far
_ASK_OTHER_NAMES = _NEVER  # as if_epoch: refuse the put if the basis has its item under another name

_Name = tuple[Labels, str]


@dataclass(frozen=True, slots=True)
class _Copy(Put):
    """A put that names the ancestors of what it was made from. Unlike sources, they need not be live."""

    ancestors: tuple[_Name, ...] = ()

    def body(self) -> Json:
        return Put.body(self) | {"ancestors": [{"namespace": labels, "key": key} for labels, key in self.ancestors]}


@dataclass(slots=True)
class _Item:
    """What a run may hold a copy of, from all its reads of one item."""

    read_at: int  # the epoch
    last_read_at: int
    lived_at: int  # the last epoch at which it is known not to have been erased
    created_at: datetime
    revision: int  # if it is still the item's, that has all of these ancestors
    ancestors: dict[_Name, int]  # each with a revision of the item that had it
    untraced: bool  # it had ancestors that the read did not show

    @classmethod
    def of(cls, memory: Memory, epoch: int) -> "_Item":
        ancestors = dict.fromkeys(memory.ancestors, memory.revision)
        return cls(epoch, epoch, epoch, memory.created_at, memory.revision, ancestors, memory.derived and not ancestors)

    @property
    def derived(self) -> bool:
        return self.untraced or bool(self.ancestors)

    def lives_on_as(self, later: "Memory | _Item") -> bool:
        """An item that was saved anew has another created_at."""
        return later.created_at == self.created_at or later.revision == self.revision

    def joined(self, later: "_Item") -> "_Item":
        """If this one may have been erased, or had ancestors that the later lacks, the run may put back either."""
        same = self.lives_on_as(later) and not self.untraced and self.ancestors.keys() <= later.ancestors.keys()
        if same or (later.read_at <= self.lived_at and not self.derived):
            return later
        return replace(
            self,
            read_at=min(self.read_at, later.read_at),
            last_read_at=max(self.last_read_at, later.last_read_at),
            revision=min(self.revision, later.revision),
            ancestors=later.ancestors | self.ancestors,
            untraced=self.untraced or later.untraced,
        )

    def hold(self, put: Put, checked_at: int | None) -> Put:
        """A copy keeps its ancestors: it replaces the revision that has them, or else names them."""
        if not self.derived:
            return put
        if checked_at is None:
            return replace(put, if_revision=self.revision)
        terms = {each.name: getattr(put, each.name) for each in fields(put)}
        return replace(_Copy(**terms), ancestors=tuple(self.ancestors), if_epoch=checked_at)


@dataclass(slots=True)
class _Reading:
    """What a run knows of one owner."""

    first: int  # the epoch of its first read
    epoch: int  # the owner was not erased between that one and this
    revision: int = 0  # it was given out no later than that epoch
    deletes: set[int] = field(default_factory=set)  # the epochs that the run's own made
    deleted_at: dict[_Name, int] = field(default_factory=dict)  # the last of those for each item
    items: dict[_Name, _Item] = field(default_factory=dict)
    seen: dict[_Name, int] = field(default_factory=dict)  # the first epoch of each, also once deleted
    aliases: dict[_Name, _Name] = field(default_factory=dict)  # names that a re-key has given to those of items

    def name_of(self, named: Memory | Put | EraseKey) -> _Name:
        name = tuple(named.namespace), named.key
        return self.aliases.get(name, name)

    def copied_by(self, put: Put) -> _Item | None:
        return self.items.get(self.name_of(put)) if put.keep_sources else None

    def note(self, name: _Name, item: _Item) -> None:
        """The run's delete ends the reads from before it, also those that are noted later."""
        if item.last_read_at >= self.deleted_at.get(name, 0):
            self.items[name] = self.items[name].joined(item) if name in self.items else item

    def note_delete(self, name: _Name, epoch: int) -> None:
        self.deleted_at[name] = max(epoch, self.deleted_at.get(name, 0))
        if item := self.items.pop(name, None):
            self.note(name, item)

    def unite(self, alias: _Name, name: _Name) -> None:
        """Takes the two for one item from now on."""
        both = {self.aliases.get(each, each) for each in (alias, name)}
        name = self.aliases.get(name, name)
        self.aliases |= {each: name for each in (alias, *self.aliases) if self.aliases.get(each, each) in both}
        self.deleted_at[name] = max(self.deleted_at.get(each, 0) for each in both)
        for item in sorted((self.items.pop(each) for each in both & self.items.keys()), key=lambda it: it.revision):
            self.note(name, item)

    def basis(self) -> tuple[list[Basis], list[Basis]]:
        """Of too many items, the first of each namespace stands for the plain ones. Only a re-key can part them.

        If it must stand for the derived ones too, this also gives those.
        """
        items: list[Basis] = sorted(((*name, epoch) for name, epoch in self.seen.items()), key=lambda item: -item[2])
        if len(items) > _MAX_BASIS:
            derived: list[Basis] = [(*name, self.seen[name]) for name, item in self.items.items() if item.derived]
            firsts = list({item[0]: item for item in items}.values())
            if len(items := list(dict.fromkeys([*firsts, *derived]))) > _MAX_BASIS:
                return firsts, derived
        return items, []


class Run:
    """Its nodes may use it from several threads, and through several clients."""

    def __init__(self) -> None:
        self._by_id: dict[str | None, _Reading] = {}
        self._guards: dict[Lethe, Guard] = {}
        self._lock = threading.Lock()
        self._deleting: set[object] = set()

    # A config carries its run. A copy of the config stays in it, and one in another process cannot.

    def __deepcopy__(self, _: object) -> "Run":
        return self

    def __reduce__(self) -> tuple[type["Run"], tuple[()]]:
        return Run, ()

    def through(self, client: Lethe) -> "Guard":
        return self._guards.setdefault(client, Guard(self._by_id, self._lock, self._deleting))


class Guard:
    """A run as one client sees it. Another may lead to another cluster, so they share owners by id, not by name."""

    def __init__(self, by_id: dict[str | None, _Reading], lock: threading.Lock, deleting: set[object]) -> None:
        self._owners: dict[str, _Reading] = {}  # by name; a renamed owner's names share one
        self._early: dict[str, list[tuple[EraseKey, int]]] = {}  # deletes that were answered before any read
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
            for delete, made in self._early.pop(owner, ()):
                reading.note_delete(reading.name_of(delete), made)
            for memory in memories:
                name = memory.namespace, memory.key
                reading.note(reading.name_of(memory), _Item.of(memory, epoch))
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

    def left_out(self, owner: str) -> list[list[Basis]]:
        """The derived items that a put has no room to name, in parts."""
        with self._lock:
            derived = reading.basis()[1] if (reading := self._owners.get(owner)) else []
        return [derived[i : i + _MAX_BASIS] for i in range(0, len(derived), _MAX_BASIS)]

    def question(self, owner: str, puts: list[Put], basis: list[Basis]) -> list[Operation]:
        """A batch that cannot apply. Its refusal tells which of the puts the basis has under other names."""
        with self._lock:
            puts = [put for put in puts if (tuple(put.namespace), put.key) not in self._owners[owner].aliases]
        return [
            replace(
                put, if_epoch=_ASK_OTHER_NAMES, if_owner_epoch=_NEVER, if_revision=_NEVER, based_on=() if i else basis
            )
            for i, put in enumerate(puts)
        ]

    def learn_names(self, owner: str, refused: list[Operation], conflict: str) -> bool:
        """Notes the puts that a shard has found in the basis under other names, if that is what it says."""
        pairs = re.findall(r"(\d+)=(\d+)", conflict.partition("as operation=memory:")[2])
        puts = {i + 1: op for i, op in enumerate(refused) if isinstance(op, Put)}
        basis = [(tuple(labels), key) for put in puts.values() for labels, key, _ in put.based_on]
        with self._lock:
            for operation, memory in pairs:
                put = puts[int(operation)]
                self._owners[owner].unite((tuple(put.namespace), put.key), basis[int(memory) - 1])
        return bool(pairs)

    def applied_to(
        self, owner: str, owner_id: str | None, ops: list[Operation], checked_at: int | None
    ) -> list[Operation]:
        """Makes a batch's puts depend on what the run has read, on whom identify found, and on when it checked them."""
        guarded = list(ops)
        puts = [(i, op) for i, op in enumerate(ops) if isinstance(op, Put)]
        with self._lock:
            reading = self._owners.get(owner)
            basis, left_out = reading.basis() if reading and puts else ([], [])
            # Below store floor 3 no other names are told, so any erase since must fail what may be a copy of those.
            left_out_at = min((epoch for *_, epoch in left_out), default=_NEVER)
            erases = [(i, op) for i, op in enumerate(ops) if isinstance(op, EraseKey)]
            deletes = {reading.name_of(op): i for i, op in reversed(erases)} if reading else {}
            for i, put in puts:
                if reading and deletes.get(reading.name_of(put), i) < i:
                    put = replace(put, keep_sources=False)
                if reading and basis and put.keep_sources and (tuple(put.namespace), put.key) not in reading.aliases:
                    put = replace(put, if_epoch=_ASK_OTHER_NAMES)
                if reading and (item := reading.copied_by(put)):
                    put = replace(put, if_owner_epoch=min(reading.epoch, item.lived_at), if_sources_epoch=item.read_at)
                    put = item.hold(put, checked_at)
                elif reading:
                    put = replace(put, if_owner_epoch=min(reading.epoch, left_out_at if put.keep_sources else _NEVER))
                if i == puts[0][0]:  # the batch fails as a whole
                    if len(basis) > _MAX_BASIS:
                        basis, put = [], replace(put, if_epoch=min(epoch for *_, epoch in basis))
                    put = replace(put, if_owner_id=owner_id, based_on=basis)
                guarded[i] = put
        return guarded

    def copies_derived(self, owner: str, put: Put) -> bool:
        with self._lock:
            item = self._owners[owner].copied_by(put)
            return bool(item and item.derived)

    def lost_ancestors(self, owner: str, put: Put, found: Found, deleted: list[_Name]) -> dict[_Name, int] | None:
        """Those that the item no longer has, and that an erase may have met. None if no copy of it may be saved."""
        with self._lock:
            if not (item := self._owners[owner].copied_by(put)):
                return {}
            if not found.memory or not item.lives_on_as(found.memory):
                return None
            if item.untraced:  # the present ones stand in for those that were not shown
                item.ancestors = dict.fromkeys(found.memory.ancestors, found.memory.revision) | item.ancestors
            if not item.ancestors:  # its copy would have no sources
                return None
            present = set(found.memory.ancestors)
            lost = {name: revision for name, revision in item.ancestors.items() if name not in present}
            if any(lost or name in item.ancestors for name in deleted):  # no condition counts its own batch's erases
                return None
            if not lost:
                item.revision = found.memory.revision
            return lost if found.epoch > item.read_at else {}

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
                if isinstance(op, EraseKey):
                    self._early.setdefault(owner, []).append((op, result.epoch))
                return
            if isinstance(op, EraseKey):
                reading.note_delete(reading.name_of(op), result.epoch)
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
