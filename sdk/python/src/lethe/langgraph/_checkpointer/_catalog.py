"""Finds the threads of an owner."""

from collections.abc import Callable
from datetime import datetime

from ... import _calls
from ..._client import Lethe
from ..._errors import UnavailableError
from ..._operations import Get, List
from ..._results import Memory
from ..._session import Plan
from ..._user.reading import TRIES, Snapshot, Wanted, lives_on, read_whole
from . import _checkpoints
from ._thread import PAGE, ROOT, SAVED, Thread


def labels_of(client: Lethe, owner: str) -> Plan[list[str]]:
    labels: list[str] = []
    page = None
    while page is None or page.cursor:
        cursor: str | None = page.cursor if page else None
        page = yield from _calls.namespaces(client, owner, prefix=[ROOT], max_depth=2, limit=PAGE, cursor=cursor)
        labels += [name[1] for name in page.namespaces if len(name) == 2]
    return labels


def latest_threads(
    client: Lethe, owner: str, number: int, thread_at: Callable[[str], Thread]
) -> Plan[list[tuple[Thread, datetime]]]:
    """Gives so many of those that have a checkpoint, the last written first, each with that time."""
    marks = Wanted(List((ROOT,), order="key", start=SAVED, end=SAVED + "\0"))
    for _ in range(TRIES):
        first, [records] = yield from read_whole(client, owner, Get((ROOT,), SAVED), [marks], lambda each: each)
        last_writes = {each.namespace[1]: each for each in records if each.namespace[2:] == ("marks",)}
        for label in (yield from labels_of(client, owner)):  # an older saver left no mark
            if label not in last_writes and (head := (yield from _checkpoints.find(thread_at(label), "", None))):
                last_writes[label] = head.record
        listed: list[tuple[Thread, datetime]] = []
        heads: list[Memory] = []
        for last in sorted(last_writes.values(), key=lambda each: (each.updated_at, each.revision), reverse=True):
            if len(listed) >= number:
                break
            thread = thread_at(last.namespace[1])
            if head := (yield from _checkpoints.find(thread, "", None)):  # a delete of all its runs leaves the mark
                listed.append((thread, last.updated_at))
                heads.append(head.record)
        if not first.validity.lapsed or (yield from lives_on(client, owner, Snapshot(first, [heads]))):
            return listed
    raise UnavailableError("a thread was erased or lapsed each time that the list was read; ask for fewer")
