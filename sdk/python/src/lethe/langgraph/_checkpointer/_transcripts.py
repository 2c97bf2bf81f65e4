"""The entries of a TranscriptChannel. An append's key is the head that it follows, so of two rivals one fails."""

from langgraph.checkpoint.serde.types import _Transcript, _TranscriptEntry, _TranscriptRef, _TranscriptWrite

from ..._operations import Put
from ..._session import Plan
from ._fields import FORK
from ._thread import GoneError, Thread, between


def save(thread: Thread, ns: str, write: _TranscriptWrite, heads: dict[str, int]) -> list[Put]:
    """The heads are those of the transcripts that the parent checkpoint points at."""
    id, namespace, parent = (
        write.transcript_id,
        thread.at("transcripts", ns, write.transcript_id),
        write.parent_transcript_id,
    )
    if [entry.seq for entry in write.entries] != list(range(write.base + 1, write.head + 1)) or write.head < write.base:
        raise ValueError(f"transcript {id}: entries must be seqs {write.base + 1}..{write.head}")
    if not all(isinstance(entry.message_id, str) and entry.message_id for entry in write.entries):
        raise ValueError(f"transcript {id}: each entry needs a message_id")
    if (parent is None) != (write.fork_seq is None):
        raise ValueError(f"transcript {id}: parent_transcript_id and fork_seq go together")
    if write.base != heads.get(id, write.fork_seq or 0):
        raise ValueError(f"transcript {id}: base {write.base} is neither the parent checkpoint's head nor its start")
    puts = []
    if parent is not None and id not in heads:
        if heads.get(parent, -1) < write.base:
            raise ValueError(f"transcript {id}: the parent checkpoint does not point at {parent} through {write.base}")
        puts.append(thread.put((namespace, FORK), {"parent": parent, "head": write.base}))
    if write.entries:
        entries = [(entry.seq, entry.message_id, *thread.codec.dump(entry.value)) for entry in write.entries]
        puts += thread.record((namespace, f"{write.base:09}"), {"head": write.head}, entries, if_revision=0)
    return puts


def load(thread: Thread, ns: str, ref: _TranscriptRef) -> Plan[_Transcript]:
    entries, later = [], False
    id, head = ref
    while id:
        namespace = thread.at("transcripts", ns, id)
        found = yield from thread.gather([between(namespace, None, None)])
        fork = found.pop((namespace, FORK), None)
        later |= id == ref.transcript_id and any(append.value["head"] > head for append in found.values())
        for append in found.values():
            if int(append.key) < head:
                entries += [entry for entry in (yield from thread.open(append)) if entry[0] <= head]
        id, head = (fork.value["parent"], min(head, fork.value["head"])) if fork else ("", 0)
    if len(entries) != ref.head:
        raise GoneError
    loaded = [_TranscriptEntry(seq, name, thread.codec.load((kind, data))) for seq, name, kind, data in sorted(entries)]
    return _Transcript(ref.transcript_id, loaded, later)
