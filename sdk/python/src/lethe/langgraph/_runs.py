"""What one run of a graph has read, so that it cannot save it again after an erase."""

import threading
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from typing import Any, cast
from weakref import WeakKeyDictionary

from langchain_core.callbacks import BaseCallbackHandler
from langchain_core.runnables.config import var_child_runnable_config
from langchain_core.tracers.context import register_configure_hook

from .._client import Lethe
from .._operations import Basis, EraseKey, Operation, Put
from .._results import Found, Memory, Namespaces, Page
from ._templates import Labels

_MAX_BASIS = 1024


@dataclass(slots=True)
class _Reading:
    """What a run knows of one owner."""

    first: int  # the epoch of its first read
    epoch: int  # the owner was not erased between that one and this
    revision: int = 0  # it was given out no later than that epoch
    deletes: set[int] = field(default_factory=set)  # the epochs that the run's own made
    items: dict[tuple[Labels, str], int] = field(default_factory=dict)  # the epoch at which each was last seen
    seen: dict[tuple[Labels, str], int] = field(default_factory=dict)  # and first seen, also if it was deleted since

    def basis(self) -> list[Basis]:
        """Of too many items, the first of each namespace stands for the others. Only a re-key can part them."""
        items = sorted(((*name, epoch) for name, epoch in self.seen.items()), key=lambda item: -item[2])
        return list(items if len(items) <= _MAX_BASIS else {item[0]: item for item in items}.values())


class Run:
    """Its nodes may use it from several threads."""

    def __init__(self) -> None:
        self._owners: dict[str, _Reading] = {}  # by name; a renamed owner's names share one
        self._by_id: dict[str | None, _Reading] = {}
        self._lock = threading.Lock()

    def read(self, owner: str, reply: Found | Page | Namespaces, memories: Iterable[Memory]) -> None:
        epoch = reply.epoch
        with self._lock:
            reading = self._by_id.get(reply.owner_id) or self._owners.get(owner) or _Reading(epoch, epoch)
            self._owners[owner] = reading
            if reply.owner_id:
                self._by_id[reply.owner_id] = reading
            if epoch < reading.first:  # an earlier read was slower
                reading.first, reading.epoch, reading.revision = epoch, epoch, 0
            for memory in memories:
                name = memory.namespace, memory.key
                reading.items[name], reading.seen[name] = epoch, min(epoch, reading.seen.get(name, epoch))
                if epoch <= reading.epoch:
                    reading.revision = max(reading.revision, memory.revision)

    def has_read_others(self, owner: str) -> bool:
        """If so, a re-key may have given this name to one of them, also since the run last used it."""
        with self._lock:
            own = self._owners.get(owner)
            return any(reading is not own for reading in self._by_id.values())

    def identify(self, owner: str, owner_id: str | None) -> None:
        """Notes whom a name stands for. It does not count as a read of them."""
        with self._lock:
            if reading := self._by_id.get(owner_id):
                self._owners[owner] = reading

    def guard(self, owner: str, owner_id: str | None, ops: list[Operation]) -> list[Operation]:
        """Makes a batch's puts depend on what the run has read, and on whom identify found."""
        guarded = list(ops)
        puts = [(i, op) for i, op in enumerate(ops) if isinstance(op, Put)]
        with self._lock:
            reading = self._owners.get(owner)
            for i, put in puts:
                if reading:
                    last_seen = reading.items.get((tuple(put.namespace), put.key))
                    put = replace(put, if_owner_epoch=reading.epoch, if_sources_epoch=last_seen)
                if i == puts[0][0]:  # the batch fails as a whole
                    basis = reading.basis() if reading else []
                    if len(basis) > _MAX_BASIS:
                        basis, put = [], replace(put, if_epoch=min(epoch for *_, epoch in basis))
                    put = replace(put, if_owner_id=owner_id, based_on=basis)
                guarded[i] = put
        return guarded

    # Below store floor 3 any erase fails if_owner_epoch. So the run moves its epoch past
    # the erases that it can prove were not of the whole owner.

    def wrote(self, owner: str, op: Operation, result: Any) -> None:
        with self._lock:
            if not (reading := self._owners.get(owner)):
                return
            if isinstance(op, EraseKey):
                reading.items.pop((tuple(op.namespace), op.key), None)
                reading.deletes.add(result.epoch)
            elif isinstance(op, Put) and op.if_owner_epoch is not None:
                reading.epoch = max(reading.epoch, result.epoch)
                reading.revision = max(reading.revision, result.revision)
            while reading.epoch + 1 in reading.deletes:
                reading.epoch += 1

    def catch_up(self, owner: str, newest: Page) -> None:
        """An erase of the owner would have left no memory from before it."""
        with self._lock:
            reading = self._owners[owner]
            if any(memory.revision <= reading.revision for memory in newest):
                reading.epoch = max(reading.epoch, newest.epoch)


class _Carrier(BaseCallbackHandler):
    """Holds a run's reads. LangChain hands it down to every node, subgraph and tool, and it heeds no event."""

    run_inline = True
    ignore_llm = ignore_retry = ignore_chain = ignore_agent = True
    ignore_retriever = ignore_chat_model = ignore_custom_event = True

    def __init__(self) -> None:
        self.runs: dict[Lethe, Run] = {}

    @classmethod
    def get(cls) -> "_Carrier":
        """Stands in for the hook's context variable. LangChain takes the result only where none is inherited."""
        return cls()


# LangGraph has no object of its own that is new for each run and shared with subgraphs:
# a RunControl may serve many runs, and a run_id is optional.
register_configure_hook(cast(Any, _Carrier), inheritable=True, handle_class=_Carrier)

_by_writer: WeakKeyDictionary[object, _Carrier] = WeakKeyDictionary()


def current_run(client: Lethe) -> Run:
    """Outside a graph, each call is a run of its own."""
    config = var_child_runnable_config.get() or {}
    handlers = getattr(config.get("callbacks"), "inheritable_handlers", ())
    carrier = next((handler for handler in handlers if isinstance(handler, _Carrier)), None)
    if not carrier and (runtime := config.get("configurable", {}).get("__pregel_runtime")):
        # A graph that is given a ready-made CallbackManager skips the hook. Its stream writer is new for each run.
        carrier = _by_writer.setdefault(runtime.stream_writer, _Carrier())
    return carrier.runs.setdefault(client, Run()) if carrier else Run()
