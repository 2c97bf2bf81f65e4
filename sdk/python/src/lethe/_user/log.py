"""A thread's calls, as plans. Every write depends on the head as it was read, which puts all writers in one order."""

import dataclasses
import random
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from datetime import datetime
from typing import Any, NamedTuple, TypeVar

from .. import _calls
from .._clock import elapsed
from .._errors import ConflictError, InvalidRequestError, RevisionMismatchError, TooLargeError
from .._guard.notes import Labels, Name, name_of
from .._json import Json
from .._operations import Check, EraseKey, Get, List, Operation, Put
from .._results import Erased, Found, Memory
from .._session import Plan
from . import layout
from .held import NO_REVISION, Kind
from .layout import HEAD, Message
from .reading import ALL, MOST, Snapshot, Wanted, read_whole
from .work import Work

T = TypeVar("T")

_PATIENCE = 10.0  # seconds
_LONGEST_REST = 0.25


@dataclasses.dataclass(frozen=True, slots=True)
class ThreadInfo:
    """A thread in a user's list."""

    id: str
    updated_at: datetime
    """Of its last append."""

    def with_messages(self, messages: list[Any]) -> Json:
        """Gives the thread as an export has it."""
        return {"id": self.id, "updated_at": self.updated_at.isoformat(), "messages": messages}


class Head(NamedTuple):
    revision: int  # 0 if there is none
    next: int  # the position of the next message


class View(NamedTuple):
    """A thread as it was read."""

    found: Found  # the head's record
    head: Head
    messages: list[Message]  # oldest first
    others: list[Memory]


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
        """Reads and holds so many of the latest messages, and all that some other lists find."""
        view, result = yield from self.peek(limit, build, others)
        self.work.hold(view.found, self.records_in(view))
        return result

    def records_in(self, view: View) -> list[tuple[Name, int, Kind]]:
        """Gives all that a read has found, as a guard holds it."""
        messages = [((self.namespace, each.key), each.revision) for each in view.messages]
        return self._with_head(view, [*messages, *((name_of(each), each.revision) for each in view.others)])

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

    def pop(self, check: Callable[[Any], None] | None = None) -> Plan[Any]:
        """Puts nothing, so the thread keeps its deadline. If `check` raises for the message, that stays."""
        for rest in race():
            if rest:
                yield rest
            view, _ = yield from self.peek(1, lambda _: None)
            self._hold(view, [])
            if not view.messages:
                return None
            [latest] = view.messages
            if check:
                check(latest.content)
            yield from self.work.vouch()
            name = self.namespace, latest.key
            is_latest = Check(self.namespace, HEAD, if_revision=view.head.revision)
            with suppress(RevisionMismatchError):
                yield from self.work.batch([is_latest, Check(*name, if_revision=latest.revision), EraseKey(*name)])
                self._hold(view, [(name, NO_REVISION)])
                return latest.content

    def replace(self, head: Head, old: Sequence[Message], messages: Sequence[Any]) -> Plan[bool]:
        """Appends the messages and erases the old ones. Does neither if the thread has changed since it had that head.

        That is one batch if it fits. Otherwise the new messages are saved first, so a fault can only leave too many.
        """
        end = head.next + len(messages)
        ops: list[Operation] = [self.put(self.namespace, HEAD, {"next": end}, if_revision=head.revision)]
        ops += (Check(self.namespace, each.key, if_revision=each.revision) for each in old[-1:])  # it was not popped
        ops += self._puts_of(messages, head.next)
        ops += (EraseKey(self.namespace, each.key) for each in reversed(old))
        try:
            written, *_ = yield from self.work.batch(ops[:MOST], kind=Kind.SOURCELESS)
        except RevisionMismatchError:
            return False
        self.head = Head(written.revision, end)
        for at in range(MOST, len(ops), MOST):
            yield from self.work.batch(ops[at : at + MOST], kind=Kind.SOURCELESS)
        return True

    def clear(self) -> Plan[Erased]:
        """The store refuses to erase an empty namespace that looks like a pattern, but an id is plain text."""
        self.head = None
        try:
            return (yield from self.work.erase_namespace(self.namespace))
        except InvalidRequestError:
            if "*" not in self.id and "{" not in self.id:
                raise
        filler = Put(self.namespace, "-", {}, ttl=60, index=False)
        yield from _calls.single(self.work.client, self.work.owner, filler)
        return dataclasses.replace((yield from self.work.erase_namespace(self.namespace)), found=False)

    def advance(self, messages: Sequence[Any], more: Sequence[Operation] = (), **fields: Any) -> Plan[list[str]]:
        """Writes after the head as it was last seen, or raises RevisionMismatchError. Gives the messages' keys."""
        revision, first = self.head or Head(0, 0)
        end = first + len(messages)
        ops: list[Operation] = [self.put(self.namespace, HEAD, {"next": end, **fields}, if_revision=revision)]
        ops += *self._puts_of(messages, first), *more
        if len(ops) > MOST:
            raise TooLargeError(f"the append takes {len(ops)} records, and may take {MOST}; append fewer at a time")
        written, *_ = yield from self.work.batch(ops, kind=Kind.SOURCELESS)
        self.head = Head(written.revision, end)
        return [layout.key_of(position) for position in range(first, end)]

    def put(self, namespace: Labels, key: str, value: Json, **options: Any) -> Put:
        """Of a record that shares the thread's lifetime."""
        return Put(namespace, key, value, expires_with=self.namespace, index=False, **options)

    def _puts_of(self, messages: Sequence[Any], first: int) -> Iterator[Put]:
        for position, message in enumerate(messages, first):
            (key, value), *pieces = layout.records_of(message, position).items()
            yield self.put(self.namespace, key, value, if_revision=0)
            for piece in pieces:
                yield self.put(self.namespace, *piece, derived_from=[(self.namespace, key)])

    def peek(self, limit: int | None, build: Callable[[View], T], others: Sequence[List] = ()) -> Plan[tuple[View, T]]:
        """Holds nothing. It reads at least one message, since the next position must lie beyond that."""
        number = _number(limit)

        def built(snapshot: Snapshot) -> tuple[View, T]:
            records, stored = layout.own(self.namespace, snapshot.lists[0]), snapshot.found.memory
            end = layout.position_after(records)
            head = Head(stored.revision, max(layout.fields(stored)[0], end)) if stored else Head(NO_REVISION, end)
            rest = [record for each in snapshot.lists[1:] for record in each]
            view = View(snapshot.found, head, layout.messages_in(records)[:number][::-1], rest)
            return view, build(view)

        wanted = [layout.latest(self.namespace, max(number, 1)), *map(Wanted, others)]
        view, result = yield from read_whole(
            self.work.client, self.work.owner, Get(self.namespace, HEAD), wanted, built
        )
        self.head = view.head
        return view, result

    def _hold(self, view: View, records: Sequence[tuple[Name, int]]) -> None:
        self.work.hold(view.found, self._with_head(view, records))

    def _with_head(self, view: View, records: Sequence[tuple[Name, int]]) -> list[tuple[Name, int, Kind]]:
        """The head is held too, so that the clear of an empty thread counts."""
        held = [*records, ((self.namespace, HEAD), view.head.revision)]
        return [(name, revision, Kind.SOURCELESS) for name, revision in held]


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
