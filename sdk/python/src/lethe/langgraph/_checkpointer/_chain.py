"""What a run keeps of the checkpoints of one graph or subgraph.

A turn's calls come in bursts, and each request waits for a commit. So a call may hand its records to another of the
same run, which has begun and has yet to send. LangGraph waits for that one too, and fails the run if it fails.
"""

import threading
from dataclasses import dataclass, field

from langgraph.checkpoint.base import ChannelVersions
from langgraph.checkpoint.serde.types import _TranscriptRef

from ..._errors import LetheError
from ..._operations import Check, Put
from ..._session import Plan
from ._thread import Thread
from ._values import Value

_LINGER = 0.002  # seconds; a step's checkpoint follows its last task's writes much sooner
_LOOKS = 8
_NAPS = 2  # each ends by taking the interpreter from the thread that saves


@dataclass(frozen=True, slots=True)
class Parent:
    """What saving a checkpoint needs of the one before."""

    id: str | None = None
    number: int = -1
    versions: ChannelVersions = field(default_factory=dict)
    values: dict[str, Value] = field(default_factory=dict)
    transcripts: dict[str, _TranscriptRef] = field(default_factory=dict)


@dataclass(slots=True, eq=False)
class Parcel:
    """Records on their way, and what must be there already."""

    puts: list[Put] = field(default_factory=list)
    checks: list[Check] = field(default_factory=list)
    checkpoints: list[str] = field(default_factory=list)

    def add(self, later: "Parcel") -> None:
        self.checks += [check for check in later.checks if check.key not in self.checkpoints]
        self.puts += later.puts
        self.checkpoints += later.checkpoints

    def send(self, thread: Thread) -> Plan[None]:
        return thread.save(self.puts, *self.checks)


@dataclass(slots=True)
class Chain:
    last: Parent | None = None  # that it has read or saved
    missing: str | None = None  # the checkpoint that it was to begin from, if that had gone
    has_deltas: bool = False  # LangGraph then begins a checkpoint only once the writes are saved
    saving: bool = False
    _waiting: list[Parcel] = field(default_factory=list)
    _sending: list[Parcel] = field(default_factory=list)
    _failure: LetheError | None = None  # of a checkpoint that was handed over, which the next would take for erased
    _lock: threading.Lock = field(default_factory=threading.Lock)

    def save_writes(self, thread: Thread, writes: Parcel) -> Plan[None]:
        """Waits a little for the checkpoint that follows them."""
        with self._lock:
            self._waiting.append(writes)
        yield from self._linger(writes)
        if writes.checkpoints and writes in self._waiting:  # the next could not begin sooner
            yield from self._linger(writes)
        while self.saving and writes in self._waiting:
            yield from self._linger(writes)
        with self._lock:
            if writes not in self._waiting:
                return
            self._waiting.remove(writes)
            self._sending.append(writes)
        try:
            yield from writes.send(thread)
        except LetheError as error:
            self._failure = error if writes.checkpoints else self._failure
            raise
        finally:
            self._sending.remove(writes)

    def _linger(self, writes: Parcel) -> Plan[None]:
        """A commit may take less than the whole wait, and the run cannot end before this has."""
        for _ in range(_NAPS):
            if writes in self._waiting:
                yield _LINGER / _NAPS

    def hand_over_input(self, checkpoint: Parcel) -> Plan[bool]:
        """Gives the checkpoint of a run's input to the writes that follow it. No durability waits for it alone."""
        for _ in range(_LOOKS):
            with self._lock:
                if self._waiting:
                    self._waiting[-1].add(checkpoint)
                    return True
            yield _LINGER / _LOOKS
        return False

    def take(self) -> Plan[Parcel]:
        """Gives all that waits, once no earlier checkpoint is on its way."""
        while True:
            with self._lock:
                if not any(parcel.checkpoints for parcel in self._sending.copy()):
                    failure, self._failure = self._failure, None
                    if failure:
                        raise failure
                    waiting, self._waiting = self._waiting, []
                    return joined(*waiting)
            yield _LINGER / _LOOKS


def joined(*parcels: Parcel) -> Parcel:
    whole = Parcel()
    for parcel in parcels:
        whole.add(parcel)
    return whole


def chain_of(thread: Thread, ns: str) -> Chain:
    """Outside a run, each call has a new one."""
    chains = thread.run.chains if thread.run else {}
    chain: Chain = chains.get(key := (thread.client, thread.owner, thread.at(ns))) or chains.setdefault(key, Chain())
    return chain
