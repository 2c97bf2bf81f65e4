"""What a run remembers of the checkpoints of one graph or subgraph. All of it is committed, and none of it changes."""

from dataclasses import dataclass, field

from langgraph.checkpoint.base import ChannelVersions
from langgraph.checkpoint.serde.types import _TranscriptRef

from ._thread import Thread
from ._values import Value


@dataclass(frozen=True, slots=True)
class Parent:
    """What saving a checkpoint needs of the one before."""

    id: str | None = None
    number: int = -1
    versions: ChannelVersions = field(default_factory=dict)
    values: dict[str, Value] = field(default_factory=dict)
    transcripts: dict[str, _TranscriptRef] = field(default_factory=dict)
    revision: int = 0  # of its head


@dataclass(slots=True)
class Chain:
    last: Parent | None = None  # that it has read or saved
    writes: dict[str, dict[str, set[str]]] = field(default_factory=dict)  # their channels, by checkpoint and key

    def note_writes(self, id: str, channels: dict[str, set[str]]) -> None:
        self.writes.setdefault(id, {}).update(channels)


def chain_of(thread: Thread, ns: str) -> Chain:
    """Outside a run, each call has a new one."""
    chains = thread.run.chains if thread.run else {}
    chain: Chain = chains.setdefault((thread.client, thread.owner, thread.at(ns)), Chain())
    return chain
