"""Reads any number of pages, and hands them on only while all of them are valid."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import TypeVar

from .. import _calls
from .._clock import elapsed
from .._errors import UnavailableError
from .._operations import Get, List
from .._results import Found, Memory
from .._revisions import live_revisions
from .._session import Plan, Session
from ._layout import HEAD, MOST_PIECES, Labels, Tail, latest

T = TypeVar("T")


@dataclass(slots=True)
class Snapshot:
    head: Found
    tail: Tail
    others: list[Memory] = field(default_factory=list)
    requests: int = 1


@dataclass(frozen=True, slots=True)
class Reading:
    """Of a thread's head, at least so many of its messages, and all that some other lists find."""

    session: Session
    owner: str
    namespace: Labels
    messages: int
    others: Sequence[List] = ()
    scope: Labels | None = None  # which holds them all, if the thread does not

    def into(self, build: Callable[[Snapshot], T]) -> Plan[T]:
        """Builds before the last look at the validity, since that may be slow."""
        deadline = elapsed() + self.session._timeout
        while True:
            snapshot = yield from self._read()
            result = build(snapshot)
            if (snapshot.requests == 1 and not snapshot.head.validity.lapsed) or (yield from self._holds(snapshot)):
                return result
            if elapsed() > deadline:
                raise UnavailableError("parts of the thread were erased each time that it was read; ask for less of it")

    def _read(self) -> Plan[Snapshot]:
        last = latest(self.namespace, self.messages)
        lists = [*self.others, last] if self.messages else self.others
        head, *pages = yield from _calls.batch(self.session, self.owner, [Get(self.namespace, HEAD), *lists])
        snapshot = Snapshot(head, Tail(self.namespace))
        for op, page in zip(lists, pages, strict=True):
            while True:
                (snapshot.tail if op is last else snapshot.others).extend(page.memories)
                missing = self.messages - len(snapshot.tail.messages)
                if not page.cursor or (op is last and missing <= 0):
                    break
                more = latest(self.namespace, missing + MOST_PIECES) if op is last else op
                page = yield from _calls.single(self.session, self.owner, replace(more, cursor=page.cursor))
                snapshot.requests += 1
        return snapshot

    def _holds(self, snapshot: Snapshot) -> Plan[bool]:
        """Asks whether all of it still lives. A message never changes, but other records may have been rewritten."""
        head = snapshot.head
        messages = {each.record.revision for each in snapshot.tail.messages}
        others = {each.revision for each in snapshot.others}
        if head.memory and not messages:
            others.add(head.memory.revision)
        if not (messages or others):
            return True
        live = yield from live_revisions(self.session, self.owner, self.scope or self.namespace, min(messages | others))
        if live.names != (head.owner_id, head.era) or not messages <= live.revisions:
            return False
        if others <= live.revisions:
            return not live.validity.lapsed
        now = yield from _calls.get(self.session, self.owner, self.namespace, HEAD)
        return now.epoch == head.epoch
