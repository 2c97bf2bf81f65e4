"""A thread's calls, as plans. Every write replaces the head as it was read, which puts all writers in one order."""

import random
import sys
from collections.abc import Sequence
from contextlib import suppress
from datetime import timedelta
from typing import Any, NamedTuple

from .. import _calls
from .._clock import elapsed
from .._errors import (
    ConflictError,
    ExpiryRequiredError,
    InvalidRequestError,
    LetheError,
    RevisionMismatchError,
    StaleEpochError,
    TooLargeError,
)
from .._json import Json
from .._operations import Check, EraseKey, Operation, Put
from .._results import Erased, Written
from .._session import Plan, Session
from ._layout import HEAD, Labels, Message, records_of
from ._snapshot import Reading, Snapshot

ROOT = "threads"
ALL = sys.maxsize

_MOST_OPERATIONS = 1000
_NO_REVISION = 2**53 - 1
_LONGEST_REST = 0.25  # seconds


class Lifetime:
    """That of a thread, from its last write."""

    def __init__(self, ttl: float | timedelta | None, keep_until_erased: bool) -> None:
        if ttl is None and not keep_until_erased:
            raise ExpiryRequiredError("a thread needs a lifetime; give ttl, in seconds, or keep_until_erased=True")
        if ttl is not None and keep_until_erased:
            raise InvalidRequestError("give only one of ttl and keep_until_erased")
        self._ttl = ttl

    def put(self, thread: Labels, namespace: Labels, key: str, value: Json, **options: Any) -> Put:
        options |= {"ttl": self._ttl, "keep_until_erased": self._ttl is None}
        return Put(namespace, key, value, expires_with=thread, index=False, **options)


class Guard(NamedTuple):
    """Says which erases a writer has missed."""

    owner_id: str
    era: int
    owner_epoch: int
    thread_epoch: int  # which its own clear moves

    @classmethod
    def of(cls, snapshot: Snapshot) -> "Guard":
        return cls(snapshot.head.owner_id, snapshot.head.era, snapshot.head.epoch, snapshot.head.epoch)

    def over(self, *namespaces: Labels) -> Json:
        """Claims to have read a record in each, so that the erase of one counts even if it was empty."""
        read = {"key": "-", "epoch": self.thread_epoch, "era": self.era, "revision": 1, "derived": False}
        reads = [read | {"namespace": [*namespace]} for namespace in namespaces]
        return {"owner_id": self.owner_id, "epoch": self.owner_epoch, "era": self.era, "reads": reads}


class Head(NamedTuple):
    revision: int  # 0 if there is none
    next: int

    @classmethod
    def of(cls, snapshot: Snapshot) -> "Head":
        if head := snapshot.head.memory:
            return cls(head.revision, max(head.value["next"], snapshot.tail.end))
        return cls(0, snapshot.tail.end)

    def appending(self, thread: Labels, lifetime: Lifetime, messages: Sequence[Any], **fields: Any) -> list[Put]:
        """Gives the puts of the next head, which also has those fields, and of the messages."""
        head = {"next": self.next + len(messages), **fields}
        puts = [lifetime.put(thread, thread, HEAD, head, if_revision=self.revision)]
        for position, message in enumerate(messages, self.next):
            (key, value), *pieces = records_of(message, position).items()
            puts.append(lifetime.put(thread, thread, key, value, if_revision=0))
            puts += (lifetime.put(thread, thread, *piece, derived_from=[(thread, key)]) for piece in pieces)
        if len(puts) > _MOST_OPERATIONS:
            raise TooLargeError(
                f"the messages take {len(puts) - 1} records, and one append may have {_MOST_OPERATIONS - 1};"
                " append fewer at a time"
            )
        return puts


def namespace_of(thread_id: str) -> Labels:
    if not isinstance(thread_id, str) or not thread_id:
        raise InvalidRequestError("a thread's id must be a string that is not empty")
    return ROOT, thread_id


def open_log(session: Session, owner: str, namespace: Labels, lifetime: Lifetime) -> Plan["Log"]:
    return Reading(session, owner, namespace, 1).into(lambda first: Log(session, owner, namespace, lifetime, first))


class Log:
    """One handle's view of a thread. Its appends, pops and clears must come one at a time."""

    def __init__(self, session: Session, owner: str, namespace: Labels, lifetime: Lifetime, first: Snapshot) -> None:
        self._session, self._owner, self._namespace, self._lifetime = session, owner, namespace, lifetime
        self._guard = Guard.of(first)
        self._head = Head.of(first)  # only a guess, which spares most appends a read

    def messages(self, limit: int | None) -> Plan[list[Any]]:
        if limit is not None and (not isinstance(limit, int) or limit < 0):
            raise InvalidRequestError("limit must be None, or a whole number that is not negative")

        def contents(snapshot: Snapshot) -> list[Any]:
            self._head = max(self._head, Head.of(snapshot))
            return [each.content for each in reversed(snapshot.tail.messages[:limit])]

        return self._reading(ALL if limit is None else max(limit, 1)).into(contents)

    def append(self, messages: Sequence[Any]) -> Plan[None]:
        race = _Race(self._session)
        while messages:
            with suppress(RevisionMismatchError):
                return (yield from self._advance(self._head, messages))
            yield from race.lost()
            yield from self._last()

    def pop(self) -> Plan[Any]:
        race = _Race(self._session)
        while True:
            head, last = yield from self._last()
            if last is None:
                return (yield from self._probe())
            name = self._namespace, last.record.key
            with suppress(RevisionMismatchError):
                yield from self._advance(head, (), Check(*name, if_revision=last.record.revision), EraseKey(*name))
                return last.content
            yield from race.lost()

    def clear(self) -> Plan[Erased]:
        try:
            yield from self._probe()
            current = True
        except StaleEpochError:
            raise
        except LetheError:  # such as a full disk, which must not stop an erase
            current = False
        erased = yield from _calls.erase_namespace(self._session, self._owner, self._namespace)
        if current or erased.epoch == self._guard.thread_epoch + 1:
            self._guard, self._head = self._guard._replace(thread_epoch=erased.epoch), Head(0, 0)
        return erased

    def _reading(self, messages: int) -> Reading:
        return Reading(self._session, self._owner, self._namespace, messages)

    def _last(self) -> Plan[tuple[Head, Message | None]]:
        snapshot = yield from self._reading(1).into(lambda snapshot: snapshot)
        self._head = head = Head.of(snapshot)
        return head, next(iter(snapshot.tail.messages), None)

    def _advance(self, head: Head, messages: Sequence[Any], *more: Operation) -> Plan[None]:
        written = yield from self.send([*head.appending(self._namespace, self._lifetime, messages), *more])
        self._head = Head(written.revision, head.next + len(messages))

    def _probe(self) -> Plan[None]:
        """Raises if the guard is stale. Only a put is held to it, so this sends one that cannot apply."""
        with suppress(RevisionMismatchError):
            yield from self._advance(Head(_NO_REVISION, 0), ())

    def send(self, ops: Sequence[Operation], idempotency_key: str | None = None) -> Plan[Written]:
        """Sends a batch under the guard, and gives its first result."""
        guard = self._guard.over(self._namespace)
        try:
            results: list[Written] = yield from _calls.batch(
                self._session, self._owner, ops, guard=guard, idempotency_key=idempotency_key
            )
        except StaleEpochError as error:
            error.add_note("After an erase of its owner, or another's clear, open the thread again to begin anew.")
            raise
        return results[0]


class _Race:
    """Spreads out the writers that keep finding the head replaced."""

    def __init__(self, session: Session) -> None:
        self._deadline, self._rest = elapsed() + session._timeout, 0.0

    def lost(self) -> Plan[None]:
        if self._rest:  # the first loss is most often to a write of long ago
            if elapsed() > self._deadline:
                raise ConflictError(
                    "others kept writing to the thread until the timeout, and this call changed nothing"
                )
            yield random.uniform(0, self._rest)
        self._rest = min(2 * self._rest or 0.02, _LONGEST_REST)
