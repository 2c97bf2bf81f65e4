"""Saves and loads checkpoints.

A head has its "parent", its "number" of ancestors and an entry for each of its "channels". Its content is the
checkpoint without its values, the metadata, and the values that are inline.
"""

import contextlib
import re
from collections.abc import Callable, Collection
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, TypeVar

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
    TranscriptConflictError,
)
from langgraph.checkpoint.serde.types import _TranscriptRef, _TranscriptWrite

from ... import _calls
from ..._clock import Validity
from ..._errors import NotFoundError, RevisionMismatchError, StaleEpochError
from ..._guard.notes import Name, name_of
from ..._operations import Check, Get, List, Operation, Put
from ..._results import Found, Json, Memory, Page
from ..._session import Plan
from .._templates import Labels
from . import _clocks, _guesses, _transcripts, _values, _writes
from ._chain import Parent, chain_of
from ._fields import NEEDS, PRUNED, RUN, emptied, tagged
from ._javascript import as_control
from ._thread import PAGE, READS_AT_ONCE, SAVED, GoneError, Thread, between, gone
from ._values import Value

T = TypeVar("T")

_CHECKED_WRITES = 400  # which fit in a batch beside its puts
VERSION_DIGITS = 32  # as in LangGraph's own savers, since versions compare as text
_SHORT_VERSION = re.compile(r"\d{10}\.[0-9a-f]{8}")  # of older savers


@dataclass(slots=True)
class Head:
    record: Memory
    validity: Validity
    below: dict[Name, Memory] | None = None  # its writes and values, if they came in one reply with it
    writes: dict[Name, Memory] = field(default_factory=dict)  # that have been loaded with it

    @property
    def ns(self) -> str:
        return self.record.namespace[-1]


def config_of(thread: Thread, ns: str, id: str) -> RunnableConfig:
    return {"configurable": {"thread_id": thread.id, "checkpoint_ns": ns, "checkpoint_id": id, **thread.named}}


def find(thread: Thread, ns: str, id: str | None, *, refresh: bool = False) -> Plan[Head | None]:
    """Without an id it finds the latest."""
    heads = thread.at("heads", ns)
    if id:
        found: Found = yield from thread.read(Get(heads, id, refresh_ttl=refresh))
        return Head(found.memory, found.validity) if found.memory and not emptied(found.memory) else None
    op = List(heads, order="-key", limit=1)
    while True:
        page: Page = yield from thread.read(op)
        if latest := next((each for each in page if not emptied(each)), None):
            if refresh:  # by its id, since an emptied head has a lifetime of its own
                yield from thread.read(Get(heads, latest.key, refresh_ttl=True))
            return Head(latest, page.validity)
        if not page.cursor:
            return None
        op = replace(op, limit=PAGE, cursor=page.cursor)


def check_new(thread: Thread) -> Plan[None]:
    """Raises if a thread without checkpoints has had some. Those of subgraphs may come before the root's first.

    An older saver left no mark, and the values of a first checkpoint may come before it. Records with a
    run's tag lack the mark only where a restore has repeated a delete of runs, perhaps of all in its backup.
    """
    reads: list[Operation] = [
        List(thread.at(kind, ""), order="-key", limit=1) for kind in ("heads", "values", "transcripts")
    ]
    reads += [List(thread.at("heads"), limit=1), Get(thread.at("marks"), SAVED)]
    roots, values, transcripts, heads, mark = yield from _calls.batch(thread.client, thread.owner, reads)
    later = [each for each in values if int(each.key.partition(".")[0]) and not emptied(each)]
    headless = False
    if mark.memory and not heads.memories:  # an older saver's delete of all runs leaves just the two marks
        rest: Page = yield from thread.read(List(thread.namespace, limit=PAGE))
        apart = not mark.memory.expires_with  # by a delete of runs, so it may outlive the thread, like what was emptied
        headless = not all(thread.is_mark(each) or (apart and emptied(each)) for each in rest)
    if headless or (
        not roots.memories and any(mark.memory or RUN not in each.value for each in (*later, *transcripts))
    ):
        raise NotFoundError(
            f"thread {thread.id} has records but no checkpoint: a copy into it has not ended, or an erase, a policy or"
            " a restore has covered only a part of it; delete the thread to start anew"
        )


def find_latest(thread: Thread, ns: str, *, waits: bool) -> Plan[Head | None]:
    """Asks for its records too, if this client has seen the thread. With waits, it does as _clocks.wait_past_all."""
    ops = [between(thread.at("heads", ns), None, None, 1)]
    if waits:
        ops.append(_clocks.latest_of_all(thread))
    ahead = []
    if guess := _guesses.recall(thread, ns):
        ahead = [
            _writes.read_since(thread, ns, guess.id),
            *_value_reads(thread, ns, guess.channels, _values.reads_since),
        ]
    if len(ops) + len(ahead) > READS_AT_ONCE:
        ahead = []
    pages, found = yield from thread.read_at_once([*ops, *ahead])
    for latest in pages[1] if waits else ():
        yield from _clocks.wait_past(latest.key)
    if not pages[0].memories:
        return None
    head = Head(pages[0].memories[0], pages[0].validity)
    if emptied(head.record):
        return (yield from find(thread, ns, None))
    id, channels = head.record.key, head.record.value["channels"]
    _guesses.note(thread, ns, id, channels)
    has_writes = bool(ahead) and _writes.has_all(ahead[0], pages[len(ops)], id)
    if has_writes and all(_values.is_among(thread.at("values", ns, name), channels[name], found) for name in channels):
        head.below = found
    return head


def _records_below(thread: Thread, head: Head) -> Plan[dict[Name, Memory]]:
    """Reads the head again beside them, if one reply can hold all. That spares a second look at it."""
    record = head.record
    ops = [_writes.read(thread, head.ns, [record.key]), *value_reads(thread, record)]
    if len(ops) >= READS_AT_ONCE:
        return (yield from thread.gather(ops))
    (again, *pages), found = yield from thread.read_at_once([Get(record.namespace, record.key), *ops])
    if not _is_same(again.memory, record):
        raise GoneError
    if rest := [replace(op, cursor=page.cursor) for op, page in zip(ops, pages, strict=True) if page.cursor]:
        return found | (yield from thread.gather(rest))
    head.below, head.validity = found, again.validity
    return found


def while_it_lives(thread: Thread, head: Head, read: Callable[[], Plan[T]]) -> Plan[T | None]:
    """Gives what was read below a head, or None if that has gone by the end.

    Nothing tells writes that have gone from none, so only what came in one reply with the head needs no second look.
    Only writes may go before their head, with a later run that made them. Then it reads again.
    """
    while True:
        result, broken = None, False
        try:
            result = yield from read()
        except GoneError:
            broken = True
        if not broken and head.below is not None and not head.validity.lapsed:
            return result
        now = yield from _second_look(thread, head)
        if not _is_same(now.get(name_of(head.record)), head.record):
            return None
        if all(name in now for name in head.writes):
            break
        head.below, head.writes = None, {}
    if broken:
        raise NotFoundError(
            f"checkpoint {head.record.key} has lost a record, so an erase or a policy has covered only a part of its"
            " thread; delete the thread"
        )
    return result


def _second_look(thread: Thread, head: Head) -> Plan[dict[Name, Memory]]:
    """Reads the head again, and its writes if any have been loaded."""
    record = head.record
    if head.writes:
        return (yield from thread.gather([Get(*name_of(record)), _writes.read(thread, head.ns, [record.key])]))
    again = yield from find(thread, head.ns, record.key)
    return {name_of(record): again.record} if again else {}


def _is_same(now: Memory | None, head: Memory) -> bool:
    return now is not None and not emptied(now) and now.created_at == head.created_at


def load_if_it_lives(thread: Thread, head: Head) -> Plan[CheckpointTuple | None]:
    return while_it_lives(thread, head, partial(load, thread, head, lambda _: True))


def load(thread: Thread, top: Head, wanted: Callable[[CheckpointMetadata], bool]) -> Plan[CheckpointTuple | None]:
    head, found = top.record, top.below
    ns, id, parent = head.namespace[-1], head.key, head.value["parent"]
    checkpoint, metadata, inline = yield from open_head(thread, head)
    if not wanted(metadata):
        return None
    if found is None:
        found = yield from _records_below(thread, top)
    values = yield from assemble(thread, head, inline, found)
    written: dict[str, set[str]] = {}
    records = _writes.by_checkpoint(thread, found.values()).get((ns, id), [])
    top.writes = {name_of(each): each for each in records}
    writes = yield from _writes.load(thread, records, written=written)
    transcripts, chain = transcripts_of(head), chain_of(thread, ns)
    versions = dict(checkpoint["channel_versions"])
    chain.last = Parent(id, head.value["number"], versions, values, transcripts, head.revision)
    chain.note_writes(id, written)
    filled = {name: value for name, value in values.items() if not value.is_empty}
    loaded = {name: as_control(name, value.load(thread.codec)) for name, value in filled.items()}
    checkpoint["channel_values"] = loaded | transcripts
    return CheckpointTuple(
        config_of(thread, ns, id), checkpoint, metadata, parent and config_of(thread, ns, parent), writes
    )


def open_head(thread: Thread, head: Memory) -> Plan[tuple[Checkpoint, CheckpointMetadata, Json]]:
    packed, metadata, inline = yield from thread.open(head)
    checkpoint = thread.codec.load(tuple(packed))
    _pad_versions(checkpoint, is_in_run=bool(thread.run))
    return checkpoint, thread.codec.load(tuple(metadata)), inline


def _pad_versions(checkpoint: Checkpoint, *, is_in_run: bool) -> None:
    """A graph triggers a node by comparing versions, so all must have the form that get_next_version gives.

    A checkpoint that was copied from another saver may have only numbers. Outside a run it gets no new versions, and
    keeps those.
    """
    has_texts = any(isinstance(version, str) for version in checkpoint["channel_versions"].values())
    if not (is_in_run or has_texts):
        return
    for versions in checkpoint["channel_versions"], *checkpoint.get("versions_seen", {}).values():
        for name, version in versions.items():
            if isinstance(version, int):
                versions[name] = f"{version:0{VERSION_DIGITS}}"
            elif isinstance(version, str) and _SHORT_VERSION.fullmatch(version):
                versions[name] = "0" * (VERSION_DIGITS - 10) + version


def deltas_of(metadata: CheckpointMetadata) -> Collection[str]:
    """Gives the DeltaChannels of the graph that saved a checkpoint, but for those with a snapshot in it."""
    return metadata.get("counters_since_delta_snapshot") or ()


def transcripts_of(head: Memory) -> dict[str, _TranscriptRef]:
    return {name: _TranscriptRef(*ref) for name, ref in head.value.get("transcripts", {}).items()}


def value_reads(thread: Thread, head: Memory) -> list[List]:
    return _value_reads(thread, head.namespace[-1], head.value["channels"], _values.reads)


def _value_reads(thread: Thread, ns: str, channels: Json, reads: Callable[[Labels, Json], list[List]]) -> list[List]:
    return [op for name, entry in channels.items() for op in reads(thread.at("values", ns, name), entry)]


def assemble(thread: Thread, head: Memory, inline: Json, found: dict[Name, Memory]) -> Plan[dict[str, Value]]:
    values = {}
    for name, entry in head.value["channels"].items():
        if _values.is_inline(entry):
            values[name] = Value(entry, [(kind, data) for kind, data in inline[name]])
        else:
            values[name] = yield from _values.assemble(
                thread, thread.at("values", head.namespace[-1], name), entry, found
            )
    return values


def as_parent(thread: Thread, head: Memory) -> Plan[Parent]:
    checkpoint, _, inline = yield from open_head(thread, head)
    values = yield from assemble(thread, head, inline, (yield from thread.gather(value_reads(thread, head))))
    versions = checkpoint["channel_versions"]
    return Parent(head.key, head.value["number"], versions, values, transcripts_of(head), head.revision)


def _parent(thread: Thread, ns: str, id: str, *, may_be_pruned: bool) -> Plan[Parent]:
    """A pruned one has no values, so its child saves all of its own."""
    while True:
        found: Found = yield from thread.read(Get(thread.at("heads", ns), id))
        if not (head := found.memory) or emptied(head) not in (None, PRUNED) or (emptied(head) and not may_be_pruned):
            raise gone(id)
        if emptied(head):
            if not (yield from find(thread, ns, None)):  # it may outlive a thread that was shortened
                raise gone(id)
            return Parent(id, head.value["number"], revision=head.revision)
        read = partial(as_parent, thread, head)
        if parent := (yield from while_it_lives(thread, Head(head, found.validity), read)):
            return parent


def _original(thread: Thread, ns: str, after: str, fork: Checkpoint, step: int | None) -> Plan[Memory]:
    """Gives the live head that a fork copies, which has its parent and values, and is one step behind it."""
    for head in (yield from thread.gather([List(thread.at("heads", ns), limit=PAGE)])).values():
        if not emptied(head) and head.value["parent"] == after:
            with contextlib.suppress(GoneError):
                checkpoint, metadata, _ = yield from open_head(thread, head)
                if checkpoint["channel_versions"] == fork["channel_versions"] and metadata.get("step", -1) + 1 == step:
                    return head
    raise gone(after)


def save(
    thread: Thread,
    ns: str,
    after: str | None,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    new: ChannelVersions,
    run_tag: str | None,
) -> Plan[RunnableConfig]:
    chain, values = chain_of(thread, ns), checkpoint["channel_values"]
    rebuilt = set(deltas_of(metadata)) - values.keys()
    written = chain.writes.pop(after or "", {}).copy()
    fields: Json = {RUN: run_tag}
    if needs := [key for key, channels in written.items() if channels & rebuilt]:
        fields[NEEDS] = [key.rpartition("/")[2] for key in needs]
    # Those that the run has loaded come first, and their own run may have been deleted since.
    needed = [Check(thread.at("writes", ns), key) for key in needs[:_CHECKED_WRITES]]
    # A run has read its parent while that was whole, and a prune since need not fail it.
    stands_alone = not (rebuilt or any(isinstance(each, _TranscriptRef | _TranscriptWrite) for each in values.values()))
    is_fork = metadata.get("source") == "fork"
    has_read = bool(thread.run) or is_fork  # LangGraph saves a fork without its run's config
    parent = chain.last if after else Parent()
    witness = after  # the head that must still be at parent.revision
    while True:
        if after and not (parent and parent.id == after):
            try:
                parent = yield from _parent(thread, ns, after, may_be_pruned=has_read and stands_alone)
                witness = after
            except StaleEpochError:
                if not (is_fork and stands_alone):
                    raise
                # A copy is saved under its original's parent, which expires by itself once it is pruned.
                head = yield from _original(thread, ns, after, checkpoint, metadata.get("step"))
                parent, witness = Parent(after, head.value["number"] - 1, revision=head.revision), head.key
        assert parent
        own, puts = _records(thread, ns, parent, checkpoint, metadata, new, fields)
        checks = [Check(thread.at("heads", ns), witness, if_revision=parent.revision)] if witness else []
        try:
            chain.last = replace(own, revision=(yield from thread.save(puts, *needed, *checks)))
            break
        except RevisionMismatchError as error:
            if witness and not (
                (now := (yield from thread.read(Get(checks[0].namespace, witness))).memory)
                and now.revision == parent.revision
            ):
                parent = None
                continue
            saved = yield from find(thread, ns, own.id)
            if not saved or transcripts_of(saved.record) != own.transcripts:
                raise TranscriptConflictError("another run has appended to the transcript") from error
            return config_of(thread, ns, checkpoint["id"])  # this is a repeat
    _guesses.note(thread, ns, checkpoint["id"], {name: value.entry for name, value in own.values.items()})
    return config_of(thread, ns, checkpoint["id"])


def _records(
    thread: Thread,
    ns: str,
    parent: Parent,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    new: ChannelVersions,
    more: Json,
) -> tuple[Parent, list[Put]]:
    own = Parent(checkpoint["id"], parent.number + 1, dict(checkpoint["channel_versions"]))
    puts = _save_values(thread, ns, parent, own, checkpoint["channel_values"], new)
    puts += _save_transcripts(thread, ns, parent, own, checkpoint["channel_values"], new)

    fields: Json = {
        "parent": parent.id,
        "number": own.number,
        "channels": {name: v.entry for name, v in own.values.items()},
    }
    bare = {name: part for name, part in checkpoint.items() if name != "channel_values"}
    inline = {name: value.items for name, value in own.values.items() if _values.is_inline(value.entry)}
    content = thread.codec.dump(bare), thread.codec.dump(metadata), inline
    if own.transcripts:
        fields["transcripts"] = own.transcripts
    puts += thread.record((thread.at("heads", ns), checkpoint["id"]), fields | more, content)
    puts.sort(key=lambda put: put.namespace != thread.at("pieces"))  # so that appends share the head's batch
    return own, tagged(puts, more[RUN])


def _save_values(thread: Thread, ns: str, parent: Parent, own: Parent, values: Json, new: ChannelVersions) -> list[Put]:
    puts = []
    root = chain_of(thread, "").last or Parent()  # from which a subgraph has its first values
    for name, version in own.versions.items():
        if name not in new and name in parent.values and parent.versions.get(name) == version:
            own.values[name] = parent.values[name]
    for name, value in values.items():
        if name not in own.values and not isinstance(value, _TranscriptRef | _TranscriptWrite):
            namespace = thread.at("values", ns, name)
            before = parent.values.get(name)
            source = before if before and before.items else root.values.get(name)
            dumped = _values.dump(thread.codec, value, source)
            own.values[name], more = _values.save(thread, namespace, own.number, dumped, before)
            puts += more
    return puts


def _save_transcripts(
    thread: Thread, ns: str, parent: Parent, own: Parent, values: Json, new: ChannelVersions
) -> list[Put]:
    puts, heads = [], dict(parent.transcripts.values())
    for name, value in values.items():
        write: Any = _TranscriptWrite(*value, value.head) if isinstance(value, _TranscriptRef) else value
        if not isinstance(write, _TranscriptWrite):
            continue
        own.transcripts[name] = _TranscriptRef(write.transcript_id, write.head)
        if name in new:
            puts += _transcripts.save(thread, ns, write, heads)
        elif write.entries:
            raise ValueError(f"transcript {write.transcript_id}: the channel {name} has entries, but no new version")
    return puts
