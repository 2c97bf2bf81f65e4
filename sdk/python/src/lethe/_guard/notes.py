"""What one run has read and deleted. It goes with each put, and the shard judges it."""

import threading
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Any, NamedTuple

from .. import _erases
from .._clock import elapsed
from .._operations import Check, EraseKey, Operation, Put
from .._results import Erased, Found, Json, Memory, Namespaces, Page
from .._session import Session
from .visits import OwnDeletes, Visit

LOOKS = 8  # a slow reply leaves it open whether an erase just before the run's start came before it
FEW_READS = 16  # beyond these, a put first tries with only those that matter, which works unless a re-key has been open
MANY_READS = 1024  # likewise, if a re-key was open at the first read, or its era is not known
_AGE = attrgetter("epoch", "revision")

Labels = tuple[str, ...]
Name = tuple[Labels, str]
Delete = tuple[Name, int, int]  # with the epoch and the era of its reply


def name_of(named: Memory | Put | EraseKey) -> Name:
    return tuple(named.namespace), named.key


class Read(NamedTuple):
    """An item as a run has seen it."""

    name: Name
    epoch: int
    revision: int
    derived: bool
    ancestors: tuple[Name, ...]  # only a get shows them
    era: int

    @classmethod
    def of_thread(cls, thread: Labels, epoch: int, era: int) -> "Read":
        """Stands for an item in a conversation, whatever that holds."""
        return cls((thread, "-"), epoch, 1, False, (), era)

    def is_of_thread(self) -> bool:
        return self.name[1] == "-" and self.revision == 1


class HandedVisit(NamedTuple):
    """Another run's visit to a thread, from outside it. The own delete of the input that has resumed it excuses it."""

    input: str
    read: Read


@dataclass(frozen=True, slots=True)
class Start:
    """The moment at which a run was called."""

    elapsed: float = field(default_factory=elapsed)
    erases: tuple[Erased, ...] = field(default_factory=_erases.confirmed)

    def epoch_of(self, owner_id: str) -> int:
        """One that the owner had surely reached by then."""
        return max((each.epoch for each in self.erases if each.owner_id == owner_id), default=0)


class Began(NamedTuple):
    """A run's start, as another process can use it."""

    at: float  # on the wall clock
    epoch: int  # one that the owner had surely reached by then


@dataclass(slots=True)
class Notes:
    """What a run knows of one owner."""

    owner_id: str
    start: Start
    own_deletes: OwnDeletes
    epoch: int  # of its first read
    era: int  # likewise
    unerased: bool = False  # a read has shown that the owner was not erased since the run began
    reads: dict[object, Read] = field(default_factory=dict)  # the first of each item, in each form that it was seen in
    threads: dict[Visit, Read] = field(default_factory=dict)  # the first read of each
    witnesses: dict[Labels, Read] = field(default_factory=dict)  # a record of each thread, which expires with it
    cleared: dict[Read, int] = field(default_factory=dict)  # an epoch up to which no other has erased a read's item
    sources: dict[int, tuple[Name, ...]] = field(default_factory=dict)  # of the hits that it has deleted, by revision
    handed_at: int | None = None  # the epoch of the earliest guard that it has resumed
    handed_began: Began | None = None  # and the earliest start of the runs that gave those guards
    deletes: set[Delete] = field(default_factory=set)  # all of the run's, or the shard would take one for another's
    lock: threading.Lock = field(default_factory=threading.Lock)

    def since(self) -> int:
        """The epoch after which an erase of the owner counts. In doubt, it is one that surely preceded the run."""
        with self.lock:
            return self.epoch if self.unerased else min(self.epoch, self.start.epoch_of(self.owner_id))

    def add(self, reads: Iterable[Read]) -> None:
        """Takes reads that another run has made."""
        with self.lock:
            self.reads.update({read: read for read in reads})

    def handed_visits(self, input: str) -> list[HandedVisit]:
        with self.lock:
            return [each for each in self.reads if isinstance(each, HandedVisit) and each.input == input]

    def saved_anew(self, read: Read) -> None:
        """Counts the item as deleted by the run, and then read."""
        with self.lock:
            self.deletes.add((read.name, read.epoch, read.era))
            self.reads[read] = read

    def all_reads(self, within: Collection[Visit]) -> list[Read]:
        """The earliest first. The run's own deletes excuse its visits, except those that the caller is within."""
        with self.lock:
            visits = self.threads.items()
            watched = [read if visit in within else self._since_own_delete(visit, read) for visit, read in visits]
            return sorted([*self.reads.values(), *watched], key=_AGE)

    def _since_own_delete(self, visit: Visit, read: Read) -> Read:
        """The run still holds what it read there, so another's later delete counts."""
        own = self.own_deletes.last_after(visit, self.owner_id)
        return read._replace(epoch=own.epoch, era=own.era) if own else read

    def guard(self, puts: Sequence[Put], within: Collection[Visit], *, whole: bool) -> Json:
        names, reads = {name_of(put) for put in puts}, self.all_reads(within)
        with self.lock:
            deletes = sorted(self.deletes)
        is_between_rekeys = self.era % 2 == 1
        most = FEW_READS if is_between_rekeys else MANY_READS
        if partial := not whole and max(len(reads), len(deletes)) > most:
            reads = list(dict.fromkeys([*_firsts(reads), *[read for read in reads if read.name in names]]))
            deletes = [delete for delete in deletes if delete[0] in names]
        return self._as_json(reads, deletes, names) | {"partial": partial}

    def guard_of(self, read: Read) -> Json:
        return self._as_json([read], [], {read.name})

    def whole_guard(self, within: Collection[Visit], input: str) -> Json:
        """Serves for any later put, and for a graph on a thread that the run has started over."""
        started_over = self.own_deletes.latest_by_thread(self.owner_id).items()
        reads = self.all_reads(within) + [Read.of_thread(name, own.epoch, own.era) for name, own in started_over]
        excusable = set(self.handed_visits(input))
        with self.lock:
            deletes = sorted(self.deletes)
            binding = {read for form, read in self.reads.items() if form not in excusable}
            for visit, read in self.threads.items():
                if visit in within or visit.input != input:
                    binding |= {read, self._since_own_delete(visit, read)}
        visits = [at for at, read in enumerate(reads) if read.is_of_thread() and read not in binding]
        return self._as_json(reads, deletes, {read.name for read in reads}) | {"visits": visits}

    def _as_json(self, reads: list[Read], deletes: list[Delete], traced: set[Name]) -> Json:
        return {
            "owner_id": self.owner_id,
            "epoch": self.since(),
            "era": self.era,
            "reads": [
                as_json(read.name)
                | {"epoch": read.epoch, "era": read.era, "revision": read.revision, "derived": read.derived}
                | ({"ancestors": [as_json(each) for each in read.ancestors]} if read.name in traced else {})
                for read in reads
            ],
            "deletes": [as_json(name) | {"epoch": epoch, "era": era} for name, epoch, era in deletes],
        }


def _firsts(reads: list[Read]) -> list[Read]:
    """Gives the first in each namespace."""
    return list({read.name[0]: read for read in reversed(reads)}.values())


def as_json(name: Name) -> Json:
    return {"namespace": [*name[0]], "key": name[1]}


class Run:
    """Its nodes may use it from several threads, and through several clients."""

    def __init__(self, start: Start | None = None) -> None:
        self.start = start or Start()
        self.by_id: dict[str, Notes] = {}
        self.chains: dict[object, Any] = {}  # what the saver keeps of each graph's checkpoints
        self.anchors: dict[object, Sequence[Check]] = {}  # and of each thread
        self.own_deletes = OwnDeletes()
        self.deleting: set[object] = set()  # the senders whose deletes of items are under way
        self.outermost: object = None  # stands for its outermost chain or resume block, while that is under way
        self.guards: dict[Session, Guard] = {}

    # A config carries its run. A copy of the config stays in it, and one in another process cannot.

    def __deepcopy__(self, _: object) -> "Run":
        return self

    def __reduce__(self) -> tuple[type["Run"], tuple[()]]:
        return Run, ()

    def watches(self, owner_id: str, visit: Visit) -> bool:
        return owner_id in self.by_id and visit in self.by_id[owner_id].threads

    def through(self, client: Session) -> "Guard":
        return self.guards.setdefault(client, Guard(self))


class Guard:
    """A run as one client sees it. Another may lead to another cluster, so they share owners by id, not by name."""

    def __init__(self, run: Run) -> None:
        self.run = run
        self.owners: dict[str, Notes] = {}  # by name; a renamed owner's names share theirs

    def read(self, owner: str, reply: Found | Page | Namespaces, memories: Sequence[Memory]) -> None:
        if not (notes := self.run.by_id.get(reply.owner_id)):
            first = Notes(reply.owner_id, self.run.start, self.run.own_deletes, reply.epoch, reply.era)
            notes = self.run.by_id.setdefault(reply.owner_id, first)
        self.owners[owner] = notes
        with notes.lock:
            notes.epoch, notes.era = min(notes.epoch, reply.epoch), min(notes.era, reply.era)
            # Only durations are compared, and a delay on the way can only make the erase seem later.
            age = elapsed() - self.run.start.elapsed
            notes.unerased |= reply.owner_erased_ago is None or reply.owner_erased_ago > age
            for memory in memories:
                name = memory.namespace, memory.key
                read = Read(name, reply.epoch, memory.revision, memory.derived, memory.ancestors, reply.era)
                # A hit shows no sources, so each of its revisions may have had others.
                form = name, memory.created_at, memory.derived and (memory.ancestors or memory.revision)
                known = notes.reads.setdefault(form, read)
                if known is not read and read < known:
                    notes.reads[form] = read

    def watch(self, owner: str, reply: Found | Page, thread: Labels, visit: Visit, epoch: int) -> None:
        """Counts a reply as the read of an item in a conversation at an epoch, whatever it holds."""
        self.read(owner, reply, ())
        notes = self.owners[owner]
        read = Read.of_thread(thread, epoch, reply.era)
        seen = reply.memory if isinstance(reply, Found) else next(iter(reply.memories), None)
        with notes.lock:
            if seen and thread not in notes.witnesses:
                notes.witnesses[thread] = Read(name_of(seen), reply.epoch, seen.revision, False, (), reply.era)
            notes.threads[visit] = min(read, notes.threads.get(visit, read))

    def note(self, owner: str, op: Operation, result: Any) -> None:
        if isinstance(result, Found):
            self.read(owner, result, [result.memory] if result.memory else [])
        elif isinstance(result, Page):
            self.read(owner, result, result.memories)
        elif isinstance(op, EraseKey) and (notes := self.owners.get(owner)):
            with notes.lock:
                notes.deletes.add((name_of(op), result.epoch, result.era))
