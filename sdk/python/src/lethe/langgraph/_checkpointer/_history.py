"""Reads of many checkpoints."""

from collections import deque
from collections.abc import Collection, Sequence
from datetime import datetime
from functools import partial
from typing import Any

from langgraph.checkpoint.base import CheckpointMetadata, CheckpointTuple, DeltaChannelHistory

from ..._guard.notes import Name, name_of
from ..._operations import Get, List
from ..._results import Memory, Page
from ..._session import Plan
from .._templates import Labels
from . import _checkpoints, _writes
from ._checkpoints import Head
from ._fields import DELETED, NEEDS, RUN, emptied
from ._thread import PAGE, TIDIED, GoneError, Thread, between, gone

_FIRST_PAGE = 64


class Listing:
    """A way through a thread's checkpoints, the latest first. Each is loaded when it is due, so it is valid then."""

    def __init__(
        self, thread: Thread, heads: Labels, start: str | None, end: str | None, filter: dict[str, Any]
    ) -> None:
        self._thread, self._heads, self._start, self._end, self._filter = thread, heads, start, end, filter
        self.rewind()

    def rewind(self) -> None:
        self._page: Page | None = None
        self._ahead: deque[Head] = deque()
        self._passed: dict[Name, datetime] = {}  # when each head was made, from the first that it has given
        self._writes: set[Name] = set()  # that it has given

    def peek(self) -> Plan[str | None]:
        """Gives the id of the next."""
        while not self._ahead and (self._page is None or self._page.cursor):
            cursor, limit = (None, _FIRST_PAGE) if self._page is None else (self._page.cursor, PAGE)
            op = List(self._heads, order="-key", start=self._start, end=self._end, limit=limit, cursor=cursor)
            self._page = page = yield from self._thread.read(op)
            self._ahead = deque(Head(record, page.validity) for record in page if not emptied(record))
        return self._ahead[0].record.key if self._ahead else None

    def take(self) -> Plan[CheckpointTuple | None]:
        """Gives that one, unless it has gone or the filter leaves it out."""
        head = self._ahead.popleft()
        found = yield from _checkpoints.while_it_lives(self._thread, head, partial(self._load, head))
        if found:
            self._writes.update(head.writes)
        if found or self._passed:
            self._passed[name_of(head.record)] = head.record.created_at
        elif found is None:  # a prune may have kept only later ones
            self.rewind()
        return found[0] if found else None

    def overtaken(self) -> Plan[bool]:
        """Tells whether a head that it has passed, or a write, has gone since, other than by a prune."""
        if not (ids := [id for _, id in self._passed]):
            return False
        thread, heads = self._thread, between(self._heads, min(ids), max(ids))
        tidied = thread.at("marks"), TIDIED
        now = yield from thread.gather([heads, Get(*tidied)])
        if self._writes and tidied in now:  # without that mark, no write has gone before its head
            keys = [key for _, key in self._writes]
            now = yield from thread.gather([heads, between(thread.at("writes"), min(keys), max(keys))])
            if not self._writes <= now.keys():
                return True
        left = {name: head.created_at for name, head in now.items() if emptied(head) != DELETED}
        return not self._passed.items() <= left.items()

    def _load(self, head: Head) -> Plan[list[CheckpointTuple]]:
        """An older saver's prune may have kept a checkpoint only for its writes, without what it is rebuilt from."""
        found = yield from _checkpoints.load(self._thread, head, self._wants)
        if found and RUN not in head.record.value:
            head.below = None  # since more is read below it
            deltas = found.checkpoint["channel_versions"].keys() & _checkpoints.deltas_of(found.metadata)
            try:
                yield from replayed(self._thread, head.record, list(deltas - _filled(head.record)))
            except GoneError:
                return []
        return [found] if found else []

    def _wants(self, metadata: CheckpointMetadata) -> bool:
        return all(metadata.get(name) == value for name, value in self._filter.items())


def next_of(listings: Sequence[Listing]) -> Plan[CheckpointTuple | None]:
    while True:
        ids = []
        for listing in listings:
            ids.append((yield from listing.peek()) or "")
        if not any(ids):
            return None
        if found := (yield from listings[ids.index(max(ids))].take()):
            return found


def whole(listing: Listing, limit: int | None) -> Plan[list[CheckpointTuple]]:
    """For a caller that hands on the first only once it has the last, so all must be valid then."""
    while True:
        found: list[CheckpointTuple] = []
        while (limit is None or len(found) < limit) and (each := (yield from next_of([listing]))):
            found.append(each)
        if not (yield from listing.overtaken()):
            return found
        listing.rewind()


def replay_start(thread: Thread, ns: str, before: str) -> Plan[CheckpointTuple | None]:
    """Gives the checkpoint that a subgraph replays from. If that was pruned, it must not start from any other."""
    heads = thread.at("heads", ns)
    for record in (page := (yield from thread.read(List(heads, order="-key", end=before, limit=1)))):
        if found := (yield from _checkpoints.load_if_it_lives(thread, Head(record, page.validity))):
            return found
        if emptied(record) and (yield from _of_a_former_conversation(thread, record)):
            return None
        raise gone(record.key)
    for oldest in (yield from thread.read(List(heads, order="key", limit=1))):
        if oldest.value["parent"] and RUN not in oldest.value:  # an older saver's prune left no trace
            raise gone(oldest.value["parent"])
    return None


def _of_a_former_conversation(thread: Thread, pruned: Memory) -> Plan[bool]:
    """Emptied heads outlive a thread that was shortened, and a new one may have begun under its id since."""
    later = yield from thread.gather([between(thread.at("heads", ""), pruned.key, None)])
    return any(head.value["number"] == 0 and head.created_at > pruned.updated_at for head in later.values())


def deltas(thread: Thread, head: Memory, channels: Sequence[str]) -> Plan[dict[str, DeltaChannelHistory]]:
    ns, histories = head.namespace[-1], {name: DeltaChannelHistory(writes=[]) for name in channels}
    if not (ancestors := (yield from replayed(thread, head, channels))):
        return histories
    found = yield from thread.gather([_writes.read(thread, ns, [ancestor.key for ancestor, _ in ancestors])])
    writes = _writes.by_checkpoint(thread, found.values())
    children = [head, *(ancestor for ancestor, _ in ancestors[:-1])]
    for child in children:
        if any(
            (thread.at("writes", ns), f"{child.value['parent']}/{key}") not in found
            for key in child.value.get(NEEDS, ())
        ):
            raise GoneError
    for (ancestor, names), child in zip(reversed(ancestors), reversed(children), strict=True):
        if seeded := names & _filled(ancestor):
            seeds = yield from _checkpoints.as_parent(thread, ancestor)
            for name in seeded:
                histories[name]["seed"] = seeds.transcripts.get(name) or seeds.values[name].load(thread.codec)
        written: dict[str, set[str]] = {}  # also by repeats, since LangGraph may give an update a finished task's id
        for write in (yield from _writes.load(thread, writes.get((ns, ancestor.key), []), names, written)):
            histories[write[1]]["writes"].append(write)
        unwritten = names.difference(_filled(child), *written.values())
        if unwritten and RUN not in child.value and (yield from _changes_a_delta(thread, ancestor, child, unwritten)):
            raise GoneError
    return histories


def _changes_a_delta(thread: Thread, parent: Memory, head: Memory, channels: set[str]) -> Plan[bool]:
    """An older saver's head names no writes, but a DeltaChannel gets a new version only by one."""
    before, _, _ = yield from _checkpoints.open_head(thread, parent)
    after, metadata, _ = yield from _checkpoints.open_head(thread, head)
    return any(
        before["channel_versions"].get(name) != after["channel_versions"].get(name)
        for name in channels.intersection(_checkpoints.deltas_of(metadata))  # the others were of another kind then
    )


def replayed(thread: Thread, head: Memory, channels: Sequence[str]) -> Plan[list[tuple[Memory, set[str]]]]:
    """Gives the ancestors that DeltaChannels are rebuilt from, the nearest first, each with those that need it."""
    ancestors, names, limit = [], set(channels), 4 * _FIRST_PAGE
    known: dict[str, Memory] = {}
    while names and (id := head.value["parent"]):
        if id not in known:
            page: Page = yield from thread.read(between(head.namespace, None, id, limit))
            known, limit = known | {each.key: each for each in page}, PAGE
        if id not in known or emptied(known[id]):
            if (yield from _needs_parent(thread, head, names, known.values())):
                raise GoneError
            break
        ancestors.append((head := known[id], names))
        names = names - _filled(head)
    return ancestors


def unfilled(thread: Thread, head: Memory, channels: Collection[str]) -> Plan[set[str]]:
    """Gives those of the DeltaChannels that it needs its parent for. One without a version has yet to be written."""
    checkpoint, _, _ = yield from _checkpoints.open_head(thread, head)
    return (checkpoint["channel_versions"].keys() & channels) - _filled(head)


def _needs_parent(thread: Thread, head: Memory, channels: Collection[str], known: Collection[Memory]) -> Plan[bool]:
    """A channel of another kind that has no value was empty at this head.

    The graph that saved the head may lack a DeltaChannel, so the nearest head before the gap counts too.
    """
    names = yield from unfilled(thread, head, channels)
    earlier = sorted((each for each in known if each.key < head.key and not emptied(each)), key=lambda each: each.key)
    for each in [head, *earlier[-1:]] if names else ():
        _, metadata, _ = yield from _checkpoints.open_head(thread, each)
        if names.intersection(_checkpoints.deltas_of(metadata)):
            return True
    return False


def _filled(head: Memory) -> set[str]:
    return {*head.value["channels"], *head.value.get("transcripts", ())}
