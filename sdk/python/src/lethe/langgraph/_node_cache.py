"""LangGraph's node cache hands a run what an earlier one had read, and calls neither the node nor the store.

So a graph sees its cache through a view. Each entry keeps what its run had read. It is a miss once any of those owners
has had an erase, or any of it has expired. Otherwise the reads become those of the run that hits it, whose guard covers
them from then on.
"""

import copy
from collections.abc import Mapping, Sequence
from typing import Any, cast

import msgspec
from langchain_core.runnables import RunnableConfig
from langgraph.cache.base import BaseCache, FullKey, Namespace

from .. import _calls
from .._client import Lethe
from .._errors import LetheError
from .._guard.evidence import is_rewrite, not_lived_on
from .._guard.notes import Read, Run
from .._operations import Get
from .._results import Found
from .._session import Plan
from ._runs import store_clients

_CACHE = "__pregel_cache"
_SUFFIX = ":lethe"  # so a process without the store shares no entry with one that has it

Pairs = Mapping[FullKey, tuple[Any, int | None]]


class _Held(msgspec.Struct):
    """What a run had read of one owner."""

    endpoints: list[str]
    owner: str
    owner_id: str
    epoch: int  # of its first read
    era: int
    reads: list[Read]
    threads: list[Read]
    witnesses: list[Read] = []  # an older package has kept none


class _Guarded(BaseCache[Any]):
    def __init__(self, cache: BaseCache[Any], run: Run) -> None:
        self.cache, self._run = cache, run

    def get(self, keys: Sequence[FullKey]) -> dict[FullKey, Any]:
        hits = {}
        for key, (value, text) in self.cache.get([_marked(key) for key in keys]).items():
            if all(client and client._run(self._take_over(client, held)) for client, held in _checks(text)):
                hits[_unmarked(key)] = value
        return hits

    async def aget(self, keys: Sequence[FullKey]) -> dict[FullKey, Any]:
        hits = {}
        for key, (value, text) in (await self.cache.aget([_marked(key) for key in keys])).items():
            if all([client and await client._arun(self._take_over(client, held)) for client, held in _checks(text)]):
                hits[_unmarked(key)] = value
        return hits

    def set(self, pairs: Pairs) -> None:
        self.cache.set(self._with_reads(pairs))

    async def aset(self, pairs: Pairs) -> None:
        await self.cache.aset(self._with_reads(pairs))

    def clear(self, namespaces: Sequence[Namespace] | None = None) -> None:
        self.cache.clear(namespaces)

    async def aclear(self, namespaces: Sequence[Namespace] | None = None) -> None:
        await self.cache.aclear(namespaces)

    def _with_reads(self, pairs: Pairs) -> Pairs:
        """Takes all the run's reads and threads, since a node may get them through its input or a closure."""
        held = []
        for client, guard in self._run.guards.copy().items():
            for owner, notes in guard.owners.copy().items():
                with notes.lock:
                    reads, threads = list(notes.reads.values()), list(notes.threads.values())
                    whose = client._endpoints, owner, notes.owner_id
                    held.append(_Held(*whose, notes.epoch, notes.era, reads, threads, list(notes.witnesses.values())))
        if self._run.by_id.keys() - {each.owner_id for each in held}:
            return {}  # a guard that was handed over has no owner's name, so no hit could be checked
        text = msgspec.json.encode(held).decode()
        return {_marked(key): ([value, text], ttl) for key, (value, ttl) in pairs.items()}

    def _take_over(self, client: Lethe, held: _Held) -> Plan[bool]:
        """Tells whether the reads still stand, and if so makes them the run's own."""
        # A derived item may expire or lose a source without an erase, and the guard would then refuse every hit's put.
        derived = {read.name: read.revision for read in held.reads if read.derived}
        gets = [Get((), "-"), *(Get(*name) for name in derived)]
        try:
            replies: list[Found] = yield from _calls.batch(client, held.owner, gets)
            items = [read for read in held.reads if not read.is_of_thread()]
            gone = yield from not_lived_on(client, held.owner, items)
            for witness in held.witnesses:
                found = yield from _calls.get(client, held.owner, *witness.name)
                gone += [] if is_rewrite(found.memory, witness.revision) else [witness]
        except LetheError:
            return False
        now = replies[0]
        is_same_owner = now.owner_id == held.owner_id
        times = {(held.epoch, held.era), *((read.epoch, read.era) for read in (*held.reads, *held.threads))}
        is_unerased = times == {(now.epoch, now.era)}
        revisions = [reply.memory and reply.memory.revision for reply in replies[1:]]
        if gone or not (is_same_owner and is_unerased and revisions == list(derived.values())):
            return False
        guard = self._run.through(client)
        guard.read(held.owner, now, ())
        notes = guard.owners[held.owner]
        own_threads = {read.name for read in notes.threads.copy().values()}  # which the run may delete, and go on
        notes.add([*held.reads, *(read for read in held.threads if read.name not in own_threads)])
        with notes.lock:
            notes.witnesses |= {witness.name[0]: witness for witness in held.witnesses}
        return True


def _checks(text: str) -> list[tuple[Lethe | None, _Held]]:
    """An entry that another process has made may name gateways that no store or saver here uses."""
    clients = {tuple(client._endpoints): client for client in store_clients.copy()}
    return [(clients.get(tuple(held.endpoints)), held) for held in msgspec.json.decode(text, type=list[_Held])]


def _marked(key: FullKey) -> FullKey:
    return key[0], key[1] + _SUFFIX


def _unmarked(key: FullKey) -> FullKey:
    return key[0], key[1].removesuffix(_SUFFIX)


def _view(cache: BaseCache[Any], run: Run) -> _Guarded:
    return _Guarded(cache.cache if isinstance(cache, _Guarded) else cache, run)


def with_guarded_cache(graph: Any, config: RunnableConfig, run: Run) -> tuple[Any, RunnableConfig]:
    """Gives copies, since other runs use the graph. A cache in a config takes the place of the graph's own."""
    for source in config, graph.config or {}:
        if (given := (source.get("configurable") or {}).get(_CACHE)) is not None:
            configurable = {**(config.get("configurable") or {}), _CACHE: _view(given, run)}
            return graph, cast(RunnableConfig, {**config, "configurable": configurable})
    if getattr(graph, "cache", None) is not None:
        graph = copy.copy(graph)
        graph.cache = _view(graph.cache, run)
    return graph, config
