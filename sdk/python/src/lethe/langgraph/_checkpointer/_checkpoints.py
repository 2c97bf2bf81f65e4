"""Saves and loads checkpoints.

A head has its "parent", its "number" of ancestors and an entry for each of its "channels". Its content is the
checkpoint without its values, the metadata, and the values that are inline.
"""

from collections.abc import Callable
from dataclasses import dataclass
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

from ..._clock import Validity
from ..._errors import NotFoundError, RevisionMismatchError
from ..._operations import Check, Get, List, Put
from ..._results import Found, Json, Memory, Page
from ..._session import Plan
from .._runs import Name
from . import _guesses, _transcripts, _values, _writes
from ._chain import Chain, Parcel, Parent, chain_of, joined
from ._thread import GoneError, Thread, gone
from ._values import Value

T = TypeVar("T")

_DELTAS = "counters_since_delta_snapshot"  # in the metadata of a graph with a DeltaChannel


@dataclass(frozen=True, slots=True)
class Head:
    record: Memory
    validity: Validity
    below: dict[Name, Memory] | None = None  # its writes and values, if they came with it

    @property
    def ns(self) -> str:
        return self.record.namespace[-1]


def config_of(thread: Thread, ns: str, id: str) -> RunnableConfig:
    return {"configurable": {"thread_id": thread.id, "checkpoint_ns": ns, "checkpoint_id": id}}


def find(thread: Thread, ns: str, id: str | None, *, refresh: bool = False) -> Plan[Head | None]:
    """Without an id it finds the latest."""
    heads = thread.at("heads", ns)
    if id:
        found: Found = yield from thread.read(Get(heads, id, refresh_ttl=refresh))
        return Head(found.memory, found.validity) if found.memory else None
    page: Page = yield from thread.read(List(heads, order="-key", limit=1, refresh_ttl=refresh))
    return Head(page.memories[0], page.validity) if page.memories else None


def find_to_load(thread: Thread, ns: str, id: str | None, *, refresh: bool) -> Plan[Head | None]:
    if id or refresh or not (guess := _guesses.recall(thread, ns)):
        return (yield from find(thread, ns, id, refresh=refresh))
    ahead = _reads(thread, ns, guess.id, guess.channels) if guess.trusted else []
    page, below = yield from thread.read_ahead(List(thread.at("heads", ns), order="-key", limit=1), ahead)
    guess.trusted = [(each.key, each.value["channels"]) for each in page.memories] == [(guess.id, guess.channels)]
    return Head(page.memories[0], page.validity, below if guess.trusted else None) if page.memories else None


def while_it_lives(thread: Thread, head: Head, reading: Plan[T]) -> Plan[T | None]:
    """Gives what was read below a head, or None if that has gone by the end. Its records never go before it."""
    result, broken = None, False
    try:
        result = yield from reading
    except GoneError:
        broken = True
    if broken or head.validity.lapsed:
        again = yield from find(thread, head.ns, head.record.key)
        if not again or again.record.created_at != head.record.created_at:
            return None
    if broken:
        raise NotFoundError(
            f"checkpoint {head.record.key} has lost a record, so an erase or a policy has covered only a part of its"
            " thread; delete the thread"
        )
    return result


def load(thread: Thread, top: Head, wanted: Callable[[CheckpointMetadata], bool]) -> Plan[CheckpointTuple | None]:
    head, found = top.record, top.below
    ns, id, parent = head.namespace[-1], head.key, head.value["parent"]
    checkpoint, metadata, inline = yield from open_head(thread, head)
    if not wanted(metadata):
        return None
    if found is None:
        found = yield from thread.gather(_reads(thread, ns, id, head.value["channels"]))
    values = yield from assemble(thread, head, inline, found)
    writes = yield from _writes.load(thread, _writes.by_checkpoint(thread, found.values()).get((ns, id), []))
    transcripts = transcripts_of(head)
    last = Parent(id, head.value["number"], dict(checkpoint["channel_versions"]), values, transcripts)
    _keep(chain_of(thread, ns), last, metadata)
    checkpoint["channel_values"] = {name: value.load(thread.codec) for name, value in values.items()} | transcripts
    return CheckpointTuple(
        config_of(thread, ns, id), checkpoint, metadata, parent and config_of(thread, ns, parent), writes
    )


def open_head(thread: Thread, head: Memory) -> Plan[tuple[Checkpoint, CheckpointMetadata, Json]]:
    checkpoint, metadata, inline = yield from thread.open(head)
    return thread.codec.load(tuple(checkpoint)), thread.codec.load(tuple(metadata)), inline


def transcripts_of(head: Memory) -> dict[str, _TranscriptRef]:
    return {name: _TranscriptRef(*ref) for name, ref in head.value.get("transcripts", {}).items()}


def value_reads(thread: Thread, head: Memory) -> list[List]:
    return _value_reads(thread, head.namespace[-1], head.value["channels"])


def _value_reads(thread: Thread, ns: str, channels: Json) -> list[List]:
    return [op for name, entry in channels.items() for op in _values.reads(thread.at("values", ns, name), entry)]


def _reads(thread: Thread, ns: str, id: str, channels: Json) -> list[List]:
    return [_writes.read(thread, ns, [id]), *_value_reads(thread, ns, channels)]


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
    return Parent(head.key, head.value["number"], checkpoint["channel_versions"], values, transcripts_of(head))


def _keep(chain: Chain, last: Parent, metadata: CheckpointMetadata) -> None:
    chain.last = last
    chain.has_deltas |= _DELTAS in metadata


def _parent(thread: Thread, ns: str, id: str | None) -> Plan[Parent]:
    if not id:
        return Parent()
    if (last := chain_of(thread, ns).last) and last.id == id:
        return last
    head = yield from find(thread, ns, id)
    if head and (parent := (yield from while_it_lives(thread, head, as_parent(thread, head.record)))):
        return parent
    raise gone(id)


def save(
    thread: Thread,
    ns: str,
    after: str | None,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    new: ChannelVersions,
) -> Plan[RunnableConfig]:
    chain = chain_of(thread, ns)
    chain.saving = True
    try:
        own, puts = _records(thread, ns, (yield from _parent(thread, ns, after)), checkpoint, metadata, new)
        parcel = Parcel(puts, [Check(thread.at("heads", ns), after)] if after else [], [checkpoint["id"]])
        may_wait = thread.run and metadata.get("source") == "input" and _DELTAS not in metadata
        if any(put.if_revision is not None for put in puts):
            yield from _append(thread, ns, own, parcel, (yield from chain.take()))
        elif not (may_wait and (yield from chain.hand_over_input(parcel))):
            yield from joined((yield from chain.take()), parcel).send(thread)
        _keep(chain, own, metadata)
        _guesses.note(thread, ns, checkpoint["id"], {name: value.entry for name, value in own.values.items()})
    finally:
        chain.saving = False
    return config_of(thread, ns, checkpoint["id"])


def _append(thread: Thread, ns: str, own: Parent, parcel: Parcel, earlier: Parcel) -> Plan[None]:
    """Saves a checkpoint that appends to transcripts. What it has taken from other calls is saved in any case."""
    try:
        yield from joined(earlier, parcel).send(thread)
    except RevisionMismatchError as error:
        yield from earlier.send(thread)
        saved = yield from find(thread, ns, own.id)
        if not saved or transcripts_of(saved.record) != own.transcripts:
            raise TranscriptConflictError("another run has appended to the transcript") from error
        own.values.clear()  # this is a repeat, and the first attempt's values have other keys


def _records(
    thread: Thread, ns: str, parent: Parent, checkpoint: Checkpoint, metadata: CheckpointMetadata, new: ChannelVersions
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
    puts += thread.record((thread.at("heads", ns), checkpoint["id"]), fields, content)
    puts.sort(key=lambda put: put.namespace != thread.at("pieces"))  # so that appends share the head's batch
    return own, puts


def _save_values(thread: Thread, ns: str, parent: Parent, own: Parent, values: Json, new: ChannelVersions) -> list[Put]:
    puts = []
    for name, version in own.versions.items():
        if name not in new and name in parent.values and parent.versions.get(name) == version:
            own.values[name] = parent.values[name]
    for name, value in values.items():
        if name not in own.values and not isinstance(value, _TranscriptRef | _TranscriptWrite):
            namespace = thread.at("values", ns, name)
            own.values[name], more = _values.save(thread, namespace, own.number, value, parent.values.get(name))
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
