"""A thread's calls, as plans. Every write replaces the head as it was read, which puts all writers in one order."""

import random
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from typing import Any, NamedTuple, TypeVar

from .._clock import elapsed
from .._errors import ConflictError, InvalidRequestError, RevisionMismatchError, TooLargeError
from .._guard.notes import Labels
from .._json import Json
from .._operations import Check, EraseKey, Get, List, Operation, Put
from .._results import Erased, Memory
from .._session import Plan
from . import layout
from .held import NO_REVISION, Kind
from .layout import HEAD, Message
from .reading import ALL, MOST, Snapshot, Wanted, read_whole
from .work import Work

T = TypeVar("T")

_PATIENCE = 10.0  # seconds
_LONGEST_REST = 0.25


@dataclass(frozen=True, slots=True)
class ThreadInfo:
    """A thread in a user's list."""

    id: str
    updated_at: datetime
    """Of its last write."""

    def with_messages(self, messages: list[Any]) -> Json:
        """Gives the thread as an export has it."""
        return {"id": self.id, "updated_at": self.updated_at.isoformat(), "messages": messages}


class View(NamedTuple):
    """A thread as it was read."""

    head: Json | None
    messages: list[Message]  # oldest first
    others: list[Memory]


class Head(NamedTuple):
    revision: int  # 0 if there is none
    next: int  # the position of the next message


def threads_of(work: Work, root: Labels, limit: int | None, offset: int = 0) -> Plan[list[ThreadInfo]]:
    """Goes by the heads. A record apart from its thread would miss a touch, which changes the thread's lifetime."""
    heads, wanted = layout.heads(root), page_of(limit, offset)

    def build(snapshot: Snapshot) -> list[ThreadInfo]:
        records = [each for each in snapshot.lists[0] if each.key == HEAD and each.namespace[:-1] == heads.namespace]
        records.sort(key=lambda each: (each.updated_at, each.revision), reverse=True)
        return [ThreadInfo(each.namespace[-1], each.updated_at) for each in records[wanted]]

    return read_whole(work.client, work.owner, Get(heads.namespace, HEAD), [Wanted(heads)], build)


def page_of(limit: int | None, offset: int) -> slice:
    return slice(_number(offset), min(offset + _number(limit), ALL))


class Log:
    """One handle's view of a thread."""

    def __init__(self, work: Work, root: Labels, id: str) -> None:
        if not isinstance(id, str) or not id:
            raise InvalidRequestError("a thread's id must be a string that is not empty")
        self.work, self.id, self.namespace = work, id, layout.namespace_of(root, id)
        self.head: Head | None = None  # as it was last seen, which spares most appends a read

    def read(self, limit: int | None, build: Callable[[View], T], others: Sequence[List] = ()) -> Plan[T]:
        """Reads so many of the latest messages, and all that some other lists find."""
        number = _number(limit)

        def view(snapshot: Snapshot) -> tuple[Snapshot, list[Memory], T]:
            records, head = layout.own(self.namespace, snapshot.lists[0]), snapshot.found.memory
            rest = [record for each in snapshot.lists[1:] for record in each]
            messages = layout.messages_in(records)[:number][::-1]
            return snapshot, records, build(View(head.value if head else None, messages, rest))

        wanted = [layout.latest(self.namespace, max(number, 1)), *map(Wanted, others)]
        get = Get(self.namespace, HEAD)
        snapshot, records, result = yield from read_whole(self.work.client, self.work.owner, get, wanted, view)
        self._saw(snapshot, records)
        return result

    def messages(self, limit: int | None) -> Plan[list[Any]]:
        return self.read(limit, lambda view: [each.content for each in view.messages])

    def append(self, messages: Sequence[Any]) -> Plan[None]:
        if not messages:
            return
        for rest in race():
            if rest:
                yield rest
            if self.head is None:
                yield from self.read(0, lambda _: None)
            with suppress(RevisionMismatchError):
                yield from self.advance(messages)
                return
            self.head = None

    def pop(self) -> Plan[Any]:
        for rest in race():
            if rest:
                yield rest
            if not (latest := (yield from self.read(1, lambda view: view.messages))):
                return None
            name = self.namespace, latest[0].key
            with suppress(RevisionMismatchError):
                yield from self.advance((), [Check(*name, if_revision=latest[0].revision), EraseKey(*name)])
                return latest[0].content

    def clear(self) -> Plan[Erased]:
        erased = yield from self.work.erase_namespace(self.namespace)
        self.head = None
        return erased

    def advance(self, messages: Sequence[Any], more: Sequence[Operation] = (), **fields: Any) -> Plan[list[str]]:
        """Writes after the head as it was last seen, or raises RevisionMismatchError. Gives the messages' keys."""
        revision, first = self.head or Head(0, 0)
        end = first + len(messages)
        ops: list[Operation] = [self.put(self.namespace, HEAD, {"next": end, **fields}, if_revision=revision)]
        unheld: list[Put] = []
        for position, message in enumerate(messages, first):
            (key, value), *pieces = layout.records_of(message, position).items()
            ops.append(self.put(self.namespace, key, value, if_revision=0))
            unheld += (self.put(self.namespace, *piece, derived_from=[(self.namespace, key)]) for piece in pieces)
        if (count := len(ops) + len(more) + len(unheld)) > MOST:
            raise TooLargeError(f"the append takes {count} records, and may take {MOST}; append fewer at a time")
        written, *_ = yield from self.work.batch([*ops, *more], unheld=unheld, kind=Kind.SOURCELESS)
        self.head = Head(written.revision, end)
        return [layout.key_of(position) for position in range(first, end)]

    def put(self, namespace: Labels, key: str, value: Json, **options: Any) -> Put:
        """Of a record that shares the thread's lifetime."""
        return Put(namespace, key, value, expires_with=self.namespace, index=False, **options)

    def _saw(self, snapshot: Snapshot, records: list[Memory]) -> None:
        head, end = snapshot.found.memory, layout.position_after(records)
        self.head = Head(head.revision, max(head.value["next"], end)) if head else Head(0, end)
        # A piece is derived only from its message, which is held too.
        kind = Kind.SOURCELESS
        held = [((each.namespace, each.key), each.revision, kind) for part in snapshot.lists for each in part]
        self.work.hold(snapshot.found, [*held, ((self.namespace, HEAD), head.revision if head else NO_REVISION, kind)])


def _number(limit: int | None) -> int:
    if limit is not None and (not isinstance(limit, int) or limit < 0):
        raise InvalidRequestError("a limit or an offset must be a whole number that is not negative")
    return ALL if limit is None else limit


def race() -> Iterator[float]:
    """Gives the rest before each try, to spread out the writers that keep finding the head replaced."""
    deadline, longest = elapsed() + _PATIENCE, 0.02
    yield from (0, 0)  # the first loss is most often to a write of long ago
    while elapsed() < deadline:
        yield random.uniform(0, longest)
        longest = min(2 * longest, _LONGEST_REST)
    raise ConflictError("others kept writing to the thread, and this call changed nothing; try again")
