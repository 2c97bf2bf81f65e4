"""What one run of a graph has read and deleted. It goes with each put, and the shard judges it."""

import threading
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from .._client import Lethe
from .._clock import elapsed
from .._operations import EraseKey, Operation, Put
from .._results import Found, Json, Memory, Namespaces, Page
from ._templates import Labels

MANY_READS = 1024  # beyond these, a put first tries with only those that matter unless there was a re-key

Name = tuple[Labels, str]


def name_of(named: Memory | Put | EraseKey) -> Name:
    return tuple(named.namespace), named.key


class Read(NamedTuple):
    """An item as a run has seen it."""

    name: Name
    epoch: int
    revision: int
    derived: bool
    ancestors: tuple[Name, ...]  # only a get shows them


@dataclass(slots=True)
class Notes:
    """What a run knows of one owner."""

    owner_id: str
    epoch: int  # of its first read
    unerased: bool = False  # a read has shown that the owner was not erased since the run began
    reads: dict[object, Read] = field(default_factory=dict)  # the first of each item, in each form that it was seen in
    deletes: dict[Name, int] = field(default_factory=dict)  # the epoch that the run's last made
    puts: dict[Name, int] = field(default_factory=dict)  # the revision of the run's last
    lock: threading.Lock = field(default_factory=threading.Lock)

    def all_reads(self) -> list[Read]:
        """The earliest first."""
        with self.lock:
            return sorted(self.reads.values(), key=lambda read: (read.epoch, read.revision))

    def guard(self, puts: Sequence[Put], *, whole: bool) -> Json:
        names, reads = {name_of(put) for put in puts}, self.all_reads()
        with self.lock:
            deletes = list(self.deletes.items())
        if partial := not whole and max(len(reads), len(deletes)) > MANY_READS:
            reads = list(dict.fromkeys([*_firsts(reads), *(read for read in reads if read.name in names)]))
            deletes = [delete for delete in deletes if delete[0] in names]
        return {
            "owner_id": self.owner_id,
            "epoch": self.epoch,
            "reads": [
                as_json(read.name)
                | {"epoch": read.epoch, "revision": read.revision, "derived": read.derived}
                | ({"ancestors": [as_json(each) for each in read.ancestors]} if read.name in names else {})
                for read in reads
            ],
            "deletes": [as_json(name) | {"epoch": epoch} for name, epoch in deletes],
            "partial": partial,
        }


def _firsts(reads: list[Read]) -> list[Read]:
    """Gives the first in each namespace."""
    return list({read.name[0]: read for read in reversed(reads)}.values())


def as_json(name: Name) -> Json:
    return {"namespace": name[0], "key": name[1]}


class Run:
    """Its nodes may use it from several threads, and through several clients."""

    def __init__(self) -> None:
        self.began = elapsed()
        self.by_id: dict[str, Notes] = {}
        self._guards: dict[Lethe, Guard] = {}

    # A config carries its run. A copy of the config stays in it, and one in another process cannot.

    def __deepcopy__(self, _: object) -> "Run":
        return self

    def __reduce__(self) -> tuple[type["Run"], tuple[()]]:
        return Run, ()

    def through(self, client: Lethe) -> "Guard":
        return self._guards.setdefault(client, Guard(self))


class Guard:
    """A run as one client sees it. Another may lead to another cluster, so they share owners by id, not by name."""

    def __init__(self, run: Run) -> None:
        self.run = run
        self.owners: dict[str, Notes] = {}  # by name; a renamed owner's names share theirs
        self.below_floor_5 = False

    def read(self, owner: str, reply: Found | Page | Namespaces, memories: Sequence[Memory]) -> None:
        notes = self.owners[owner] = self.run.by_id.setdefault(reply.owner_id, Notes(reply.owner_id, reply.epoch))
        with notes.lock:
            notes.epoch = min(notes.epoch, reply.epoch)
            # Only durations are compared, and a delay on the way can only make the erase seem later.
            notes.unerased |= reply.owner_erased_ago is None or reply.owner_erased_ago > elapsed() - self.run.began
            for memory in memories:
                read = Read(name_of(memory), reply.epoch, memory.revision, memory.derived, memory.ancestors)
                form = read.name, memory.created_at, read.derived, read.ancestors
                notes.reads[form] = min(read, notes.reads.get(form, read))

    def note(self, owner: str, op: Operation, result: Any) -> None:
        if isinstance(result, Found):
            self.read(owner, result, [result.memory] if result.memory else [])
        elif isinstance(result, Page):
            self.read(owner, result, result.memories)
        elif isinstance(op, Put | EraseKey) and (notes := self.owners.get(owner)):
            last, now = (notes.puts, result.revision) if isinstance(op, Put) else (notes.deletes, result.epoch)
            with notes.lock:
                last[name_of(op)] = max(now, last.get(name_of(op), 0))
