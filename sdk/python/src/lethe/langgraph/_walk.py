"""Reads more of one list or search than a page holds, and keeps all of it valid."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from typing import NamedTuple

from langgraph.store.base import SearchItem

from .._clock import Validity
from .._guard.evidence import live_revisions
from .._operations import List, Search
from .._results import Memory, Page
from .._session import Plan, Session
from ._ranking import MAX_LIMIT, steady_pages
from ._templates import Labels

_BEST = False, -math.inf


class Hit(NamedTuple):
    memory: Memory
    item: SearchItem
    rank: tuple[bool, float]  # the best first, and after them the newest of those without a score
    top: int  # the highest revision on its page, which any later write is above


@dataclass(slots=True)
class Walk:
    owner: str
    read: List | Search
    wanted: int
    send: Callable[[str, List | Search], Plan[Page]]
    show: Callable[[Memory], SearchItem]
    hits: dict[tuple[str, Labels, str], Hit] = field(default_factory=dict)
    validities: list[Validity] = field(default_factory=list)
    _names: set[tuple[str, int]] = field(default_factory=set)  # the owner's id and era, on each page
    _rank: tuple[bool, float] = _BEST
    _cursor: str | None = None

    def begin(self, first: Page) -> Plan[None]:
        """Reads all of a search. A list goes on in fill."""
        pages = [first]
        if isinstance(self.read, Search):
            pages = yield from steady_pages(self.read, first, self.wanted, partial(self.send, self.owner))
        self.hits, self.validities, self._names, self._rank = {}, [], set(), _BEST
        for page in pages:
            self._take(page)

    def _take(self, page: Page) -> None:
        top = max((memory.revision for memory in page), default=0)
        for memory in page:
            # An import keeps its dates. So ranks only merge walks, and each keeps its order.
            rank = (True, -memory.updated_at.timestamp()) if memory.score is None else (False, -memory.score)
            self._rank = rank = max(self._rank, rank)
            # A memory that is rewritten between two pages may be on both.
            self.hits.setdefault(self._name(memory), Hit(memory, self.show(memory), rank, top))
        self._note(page)
        self._cursor = page.cursor

    def fill(self) -> Plan[None]:
        while isinstance(self.read, List) and self._cursor and len(self.hits) < self.wanted:
            read = replace(self.read, cursor=self._cursor, offset=0, limit=min(self.wanted - len(self.hits), MAX_LIMIT))
            self._take((yield from self.send(self.owner, read)))

    def confirm(self, session: Session) -> Plan[bool]:
        """Makes it valid again by one short reply, and drops what has gone. False means that it must begin anew."""
        if not self.hits:
            return True
        oldest = min(hit.memory.revision for hit in self.hits.values())
        live = yield from live_revisions(session, self.owner, self.read.namespace, oldest)
        if self._names != {live.names}:  # a re-key has come between
            return False
        self.validities = [live.validity]
        gone = {name: hit for name, hit in self.hits.items() if hit.memory.revision not in live.revisions}
        if gone and isinstance(self.read, Search):
            yield from self.begin((yield from self.send(self.owner, self.read)))
        elif gone:
            yield from self._replace(gone)
        return True

    def _replace(self, gone: dict[tuple[str, Labels, str], Hit]) -> Plan[None]:
        """Those that were only rewritten are at the head of the list. They keep their places."""
        since = min(hit.top for hit in gone.values())
        head = List(self.read.namespace, filter=self.read.filter, limit=MAX_LIMIT)
        while gone:
            self._note(page := (yield from self.send(self.owner, head)))
            for memory in page:
                if was := gone.pop(name := self._name(memory), None):
                    self.hits[name] = Hit(memory, self.show(memory), was.rank, memory.revision)
            if not page.cursor or any(memory.revision <= since for memory in page):
                break
            head = replace(head, cursor=page.cursor)
        for name in gone:
            del self.hits[name]

    def _note(self, page: Page) -> None:
        self._names.add((page.owner_id, page.era))
        if page:
            self.validities.append(page.validity)

    def _name(self, memory: Memory) -> tuple[str, Labels, str]:
        return self.owner, memory.namespace, memory.key
