"""What tasks have written after a checkpoint."""

import secrets
from collections.abc import Collection, Iterable, Sequence
from typing import Any

from langgraph.checkpoint.base import WRITES_IDX_MAP, PendingWrite, writes_sort_key
from langgraph.checkpoint.serde.types import INTERRUPT

from ..._operations import List, Put
from ..._results import Json, Memory, Page
from ..._session import Plan
from ._fields import RUN, tagged
from ._javascript import as_control
from ._thread import Thread, between

_FEW = 4


def record(
    thread: Thread, ns: str, id: str, task: tuple[str, str], writes: Sequence[tuple[str, Any]], run: str | None
) -> list[Put]:
    """The task is its id and its path."""
    dumped = [(WRITES_IDX_MAP.get(to, i), to, *thread.codec.dump(value)) for i, (to, value) in enumerate(writes)]
    puts = thread.record((thread.at("writes", ns), f"{id}/{secrets.token_hex(8)}"), {RUN: run}, [*task, dumped])
    return tagged(puts, run)


def read(thread: Thread, ns: str, ids: Collection[str]) -> List:
    return between(thread.at("writes", ns), min(id + "/" for id in ids), max(id + "/g" for id in ids))


def read_since(thread: Thread, ns: str, id: str) -> List:
    """Reads the latest few, of one checkpoint or later ones."""
    return between(thread.at("writes", ns), id + "/", None, _FEW)


def has_all(read: List, page: Page, id: str) -> bool:
    """Tells whether the page of such a read has all of a checkpoint's."""
    lowest = page.memories[-1].key if page.cursor else read.start or ""
    return lowest <= id + "/"


def by_checkpoint(thread: Thread, records: Iterable[Memory]) -> dict[tuple[str, str], list[Memory]]:
    """Picks the writes among some records, by the namespace and id of their checkpoint."""
    grouped: dict[tuple[str, str], list[Memory]] = {}
    for each in records:
        if thread.is_writes(each):
            grouped.setdefault((each.namespace[-1], each.key.rpartition("/")[0]), []).append(each)
    return grouped


def moment_of(record: Memory) -> list[float]:
    """When it was first saved. Revisions alone would not do, since an import gives new ones in any order."""
    return record.value.get("moment") or [record.created_at.timestamp(), record.revision]


def to_copy(thread: Thread, record: Memory) -> Json:
    """Gives the value for a copy of any record. Writes take their order along."""
    value: Json = record.value
    return value | {"moment": moment_of(record)} if thread.is_writes(record) else value


def load(
    thread: Thread,
    records: list[Memory],
    channels: Collection[str] | None = None,
    written: dict[str, set[str]] | None = None,
) -> Plan[list[PendingWrite]]:
    """Takes one checkpoint's. Of a repeated write the first counts, but of an error or an interrupt the last.

    It notes in written which channels each record is for.
    """
    kept = {}
    for each in sorted(records, key=moment_of):
        task, path, writes = yield from thread.open(each)
        if written is not None:
            written[each.key] = {channel for _, channel, _, _ in writes}
        for index, channel, kind, data in writes:
            if index < 0 or (task, index) not in kept:
                kept[task, index] = writes_sort_key(path, task, index), task, channel, (kind, data)
    asked = {
        place: thread.codec.is_javascripts(kind) for place, (_, _, to, (kind, _)) in kept.items() if to == INTERRUPT
    }
    if not all(asked.values()):  # Python has run the step anew, and would count each question twice
        kept = {place: write for place, write in kept.items() if not asked.get(place)}
    return [
        (task, channel, as_control(channel, thread.codec.load(value)))
        for _, task, channel, value in sorted(kept.values())
        if channels is None or channel in channels
    ]
