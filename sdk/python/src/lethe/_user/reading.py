"""Reads any number of pages, and hands them on only while all of them are valid."""

import sys
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import NamedTuple, TypeVar

from .. import _calls
from .._clock import MAX_VALIDITY
from .._errors import UnavailableError
from .._guard.evidence import around, is_rewrite, live_revisions
from .._guard.notes import name_of
from .._operations import Get, List
from .._results import Found, Memory
from .._session import Plan, Session

T = TypeVar("T")

ALL = sys.maxsize
MOST = 1000  # of a page's records, and of a batch's operations
QUERY_CHARACTERS = 16_384  # so many fit in a query, whatever they are

TRIES = 8


class Wanted(NamedTuple):
    """A list, to be read until it has shown so many records that count."""

    list: List
    number: int = ALL
    counts: Callable[[Memory], bool] = lambda _: True


class Snapshot(NamedTuple):
    found: Found
    lists: list[list[Memory]]


def read_whole(
    session: Session, owner: str, get: Get, wanted: Sequence[Wanted], build: Callable[[Snapshot], T]
) -> Plan[T]:
    """Builds before the last look at the validity, since that may be slow."""
    for _ in range(TRIES):
        firsts = [replace(each.list, limit=min(each.number, MOST)) for each in wanted]
        found, *pages = yield from _calls.batch(session, owner, [get, *firsts])
        snapshot, at_once = Snapshot(found, []), True
        for each, page in zip(wanted, pages, strict=True):
            records, counted = [*page.memories], 0
            while page.cursor and (counted := counted + sum(map(each.counts, page.memories))) < each.number:
                rest = replace(each.list, cursor=page.cursor, limit=min(each.number - counted + 40, MOST))
                page, at_once = (yield from _calls.single(session, owner, rest)), False
                records += page.memories
            snapshot.lists.append(records)
        result = build(snapshot)
        if (at_once and not found.validity.lapsed) or (yield from lives_on(session, owner, snapshot)):
            return result
    raise UnavailableError("a part was erased or lapsed each time that it was read; ask for less at a time")


def lives_on(session: Session, owner: str, snapshot: Snapshot) -> Plan[bool]:
    """Makes it valid again by a short reply. A record may have been rewritten, but not have gone."""
    found = snapshot.found
    records = [record for each in snapshot.lists for record in each] + ([found.memory] if found.memory else [])
    if not records:
        return True
    scope = around({record.namespace for record in records})
    live = yield from live_revisions(session, owner, scope, min(record.revision for record in records))
    changed = [record for record in records if record.revision not in live.revisions]
    if live.names != (found.owner_id, found.era) or len(changed) > MOST:
        return False
    if changed:
        gets = [Get(*name_of(record)) for record in changed]
        now: list[Found] = yield from _calls.batch(session, owner, gets, valid_for=MAX_VALIDITY)
        for record, again in zip(changed, now, strict=True):
            if not is_rewrite(again.memory, record.revision):
                return False
    return not live.validity.lapsed
