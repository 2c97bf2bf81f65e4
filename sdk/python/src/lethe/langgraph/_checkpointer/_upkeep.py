"""Copies threads, and deletes some of their checkpoints."""

import contextlib
from collections.abc import Collection, Iterable

from ..._errors import ConflictError, StaleEpochError
from ..._operations import Check, Get, List
from ..._results import Memory
from ..._session import Plan
from .._runs import Name, name_of
from . import _checkpoints, _history, _transcripts, _writes
from ._thread import PAGE, GoneError, Thread


def copy(source: Thread, target: Thread) -> Plan[None]:
    """Both need a run, whose guard ends the copy if either is erased meanwhile."""
    for thread in source, target:
        yield from thread.read(Get(thread.namespace, "-"))
    found = yield from source.gather([List(source.namespace, limit=PAGE)])
    records = sorted(found.values(), key=lambda each: (source.is_head(each), each.key))  # a head follows what it names
    if not records or not source.is_head(latest := records[-1]):
        return
    whole = {name_of(head) for head in [latest, *(yield from _heads(source))]}  # a prune may have come between pages
    puts = [
        target.put((target.at(*each.namespace[len(source.namespace) :]), each.key), _writes.to_copy(source, each))
        for each in records
        if name_of(each) in whole or not source.is_head(each)
    ]
    try:
        yield from target.save(puts, Check(*name_of(latest)))  # or the copy would outlive a source that has expired
    except StaleEpochError:
        yield from target.erase([name_of(put) for put in reversed(puts)])
        raise


def keep_latest(thread: Thread) -> Plan[None]:
    heads = yield from _heads(thread)
    latest = list({head.namespace: head for head in sorted(heads, key=lambda head: head.key)}.values())
    kept = {name_of(head) for head in latest} | (yield from _replayed(thread, latest, heads))
    yield from drop(thread, [head for head in heads if name_of(head) not in kept])


def of_runs(thread: Thread, run_ids: Collection[str]) -> Plan[list[Memory]]:
    """Gives the heads that some runs have saved, if the others can do without them."""
    heads = yield from _heads(thread)
    theirs: list[Memory] = []
    others: list[Memory] = []
    for head in heads:
        with contextlib.suppress(GoneError):
            _, metadata, _ = yield from _checkpoints.open_head(thread, head)
            (theirs if str(metadata.get("run_id")) in run_ids else others).append(head)
    ids = {head.key for head in theirs}
    needed = yield from _replayed(thread, [head for head in others if head.value["parent"] in ids], heads)
    if any(name_of(head) in needed for head in theirs):
        raise ConflictError(
            f"a later checkpoint of thread {thread.id} has a DeltaChannel that is rebuilt from those of these runs;"
            " delete the later runs too, or the thread"
        )
    return theirs


def _heads(thread: Thread) -> Plan[list[Memory]]:
    return list((yield from thread.gather([List(thread.at("heads"), limit=PAGE)])).values())


def _replayed(thread: Thread, heads: list[Memory], among: list[Memory]) -> Plan[set[Name]]:
    """Gives the ancestors that the heads' DeltaChannels need."""
    needed: set[Name] = set()
    for head in heads:
        with contextlib.suppress(GoneError):  # the thread is being erased
            checkpoint, metadata, _ = yield from _checkpoints.open_head(thread, head)
            deltas = metadata.get("counters_since_delta_snapshot", {}).keys() & checkpoint["channel_versions"].keys()
            if channels := list(deltas - head.value["channels"].keys()):
                known = {each.key: each for each in among if each.namespace == head.namespace}
                needed |= {name_of(each) for each, _ in (yield from _history.replayed(thread, head, channels, known))}
    return needed


def drop(thread: Thread, heads: list[Memory]) -> Plan[None]:
    """The heads go first. No checkpoint can follow them then, so what only they have named is out of use for good."""
    if not heads:
        return
    yield from thread.erase([name_of(head) for head in sorted(heads, key=lambda head: head.key, reverse=True)])
    found = yield from thread.gather([List(thread.namespace, limit=PAGE)])
    left = [each for each in found.values() if thread.is_head(each)]
    yield from thread.erase(sorted(_named(thread, heads, found) - _named(thread, left, found)))


def _named(thread: Thread, heads: Iterable[Memory], found: dict[Name, Memory]) -> set[Name]:
    """Gives all that some heads lead to."""
    writes = _writes.by_checkpoint(thread, found.values())
    records: dict[Name, Memory] = {}
    pieces: set[Name] = set()
    transcripts = set()
    for head in heads:
        ns = head.namespace[-1]
        pieces.update(thread.pieces_of(head))
        records |= {name_of(each): each for each in writes.get((ns, head.key), [])}
        for channel, entry in head.value["channels"].items():
            for kind in {"leaps", "steps"} & entry.keys():
                name = thread.at("values", ns, channel, kind), entry[kind][1]
                while name in found and name not in records:
                    records[name] = found[name]
                    name = name[0], found[name].value["base"]
        for id, _ in _checkpoints.transcripts_of(head).values():
            while id and (namespace := thread.at("transcripts", ns, id)) not in transcripts:
                transcripts.add(namespace)
                id = fork.value["parent"] if (fork := found.get((namespace, _transcripts.FORK))) else ""
    records |= {name: each for name, each in found.items() if each.namespace in transcripts}
    return {*records, *pieces, *(piece for each in records.values() for piece in thread.pieces_of(each))}
