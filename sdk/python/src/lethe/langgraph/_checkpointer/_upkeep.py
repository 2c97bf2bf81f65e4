"""Prunes threads, and deletes the checkpoints of runs.

Each plans from one listing of the whole thread, and applies only while the thread's marks say that this still holds.
"""

import contextlib
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, replace
from datetime import timedelta

from langgraph.checkpoint.base import WRITES_IDX_MAP
from langgraph.checkpoint.serde.types import RESUME

from ..._errors import ConflictError, RevisionMismatchError
from ..._guard.notes import Name, name_of
from ..._operations import Check, EraseKey, List, Operation, Put
from ..._results import Json, Memory, Written
from ..._session import Plan
from . import _checkpoints, _history, _writes
from ._fields import DELETED, EMPTIED, FORK, NEEDS, PRUNED, RUN, emptied, run_tag
from ._floor import send_with_parts
from ._thread import PAGE, SAVED, TIDIED, GoneError, Thread, batches

TRIES = 16


@dataclass(frozen=True, slots=True)
class _Listing:
    thread: Thread
    marks: dict[str, int]  # from before its first page
    found: dict[Name, Memory]
    heads: list[Memory]  # the oldest first, also the emptied ones

    @property
    def live(self) -> list[Memory]:
        return [head for head in self.heads if not emptied(head)]


def _list(thread: Thread) -> Plan[_Listing]:
    marks = yield from thread.marks()
    found = yield from thread.gather([List(thread.namespace, limit=PAGE)])
    return _Listing(thread, marks, found, sorted(filter(thread.is_head, found.values()), key=lambda head: head.key))


def keep_latest(thread: Thread) -> Plan[None]:
    """Empties records, since a restore would repeat an erase. It leaves a thread that keeps changing."""
    for _ in range(TRIES):
        try:
            listing = yield from _list(thread)
            kept = yield from _kept(listing)
            old = [head for head in listing.heads if name_of(head) not in kept]
            below = _only_below(listing, old, listing.heads)
            ops = yield from _emptying(thread, [each for each in (*old, *below) if not emptied(each)], PRUNED)
            yield from _apply(listing, ops)
            return
        except (GoneError, RevisionMismatchError):
            continue


def _kept(listing: _Listing) -> Plan[set[Name]]:
    live = listing.live
    if (yield from _rebuilt(listing)):  # also by a release of the graph that did not save the latest
        return set(map(name_of, live))
    latest = {head.namespace[-1]: head for head in live}
    kept = set(map(name_of, latest.values()))
    if root := latest.get(""):
        # A retry starts a subgraph from before the root's checkpoint, or else from before that one's parent.
        for bound in root.key, root.value["parent"] or root.key:
            before = {head.namespace[-1]: head for head in live if head.key < bound and head.namespace[-1]}
            kept.update(map(name_of, before.values()))
    return kept


def _rebuilt(listing: _Listing) -> Plan[set[str]]:
    """Gives the channels that a reader may rebuild from a checkpoint's ancestors."""
    channels: set[str] = set()
    for head in listing.live:
        _, metadata, _ = yield from _checkpoints.open_head(listing.thread, head)
        channels |= {*_checkpoints.deltas_of(metadata), *_checkpoints.transcripts_of(head)}
    return channels


def has_runs(thread: Thread, tags: Collection[str | None]) -> Plan[bool]:
    """Raises if the thread's other checkpoints cannot do without them."""
    try:
        return bool((yield from _erasing_runs((yield from _list(thread)), tags)))
    except GoneError:  # it is changing
        return True


def delete_runs(thread: Thread, tags: Collection[str | None]) -> Plan[None]:
    for _ in range(TRIES):
        try:
            listing = yield from _list(thread)
            yield from _apply(listing, (yield from _erasing_runs(listing, tags)))
            return
        except (GoneError, RevisionMismatchError):
            continue
    raise ConflictError(f"thread {thread.id} keeps changing; delete these runs again once it is at rest")


def _erasing_runs(listing: _Listing, tags: Collection[str | None]) -> Plan[list[Put | EraseKey]]:
    """The heads are emptied first and erased last, so a delete that breaks off shows no part, and can be repeated."""
    thread, heads = listing.thread, []
    for head in listing.heads:
        if (yield from _run_of(thread, head)) in tags:
            heads.append(head)
    # A run's first writes lie under the last checkpoint of the run before.
    writes = [each for each in listing.found.values() if thread.is_writes(each) and each.value.get(RUN) in tags]
    if heads or writes:
        yield from _check_others(listing, heads, writes)
    pieces = [listing.found[name] for each in writes for name in thread.pieces_of(each) if name in listing.found]
    names = dict.fromkeys(map(name_of, [*_only_below(listing, heads, listing.heads), *writes, *pieces, *heads]))
    marking: list[Put | EraseKey] = []
    if heads and all(name_of(head) in names for head in listing.live):
        names |= dict.fromkeys((thread.at("marks"), key) for key in (SAVED, TIDIED))
    elif heads and listing.marks[SAVED]:  # a backup may have no other heads, so a restore must drop the mark
        marking = [EraseKey(*(mark := (thread.at("marks"), SAVED))), _apart(mark, {}, None, listing.live[-1])]
    # What they share only with pruned heads is pruned too. A backup may have those whole.
    below = {name_of(each): each for each in (*_only_below(listing, heads, listing.live), *_strays(listing, tags))}
    shared = [each for name, each in below.items() if not (emptied(each) or name in names)]
    return [
        *marking,
        *(yield from _emptying(thread, heads[::-1], DELETED)),
        *(yield from _emptying(thread, shared, PRUNED)),
        *(EraseKey(*name) for name in names),
    ]


def _strays(listing: _Listing, tags: Collection[str | None]) -> list[Memory]:
    """Gives the runs' records that no head leads to, as where a backup lacks those that took them over."""
    thread, found = listing.thread, listing.found
    own = [each for each in found.values() if thread.is_content(each) and each.value.get(RUN) in tags]
    below = named(thread, found, listing.heads) if own else set()
    return sorted((each for each in own if name_of(each) not in below), key=lambda each: each.revision)


def _check_others(listing: _Listing, heads: list[Memory], writes: list[Memory]) -> Plan[None]:
    thread, gone = listing.thread, set(map(name_of, heads))
    rebuilt, gone_writes = (yield from _rebuilt(listing)), {each.key for each in writes}
    for head in listing.live:
        if name_of(head) in gone:
            continue
        parent = head.value["parent"]
        needs = any(f"{parent}/{key}" in gone_writes for key in head.value.get(NEEDS, ()))
        if needs or ((head.namespace, parent) in gone and (yield from _history.unfilled(thread, head, rebuilt))):
            raise ConflictError(
                f"a later checkpoint of thread {thread.id} has a DeltaChannel that is rebuilt from those of these runs;"
                " delete the later runs too, or the thread"
            )
    by_checkpoint = _writes.by_checkpoint(thread, listing.found.values())
    for head in heads:
        if emptied(head) or (head.namespace, parent := head.value["parent"]) in gone:
            continue
        untagged = [each for each in by_checkpoint.get((head.namespace[-1], parent), []) if RUN not in each.value]
        if (
            untagged
            and (yield from _checkpoints.open_head(thread, head))[1].get("source") != "input"
            and any(
                to == RESUME or to not in WRITES_IDX_MAP for _, to, _ in (yield from _writes.load(thread, untagged))
            )
        ):
            raise ConflictError(
                f"an older saver did not note which run of thread {thread.id} made the writes that these runs began"
                " from; delete the run before them too, or the thread"
            )


def _run_of(thread: Thread, head: Memory) -> Plan[str | None]:
    tag: str | None = head.value.get(RUN)
    if RUN not in head.value:
        with contextlib.suppress(GoneError):  # a damaged thread must not stop the deletes in all others
            tag = run_tag((yield from _checkpoints.open_head(thread, head))[1].get("run_id"))
    return tag


def _emptying(thread: Thread, records: list[Memory], why: str) -> Plan[list[Put]]:
    """Keeps the run and the fields that lead to records below, for a later delete."""
    puts = []
    for record in records:
        value = record.value | ({"text": ""} if "text" in record.value else {}) | {EMPTIED: why}
        if thread.is_head(record):
            value[RUN] = yield from _run_of(thread, record)
            value |= {"parent": None, "text": (yield from _stub(thread, record))}
        puts.append(_apart(name_of(record), value, record.revision, record))
    return puts


def _stub(thread: Thread, head: Memory) -> Plan[str]:
    """Gives what an older saver's delete of runs needs, which opens the heads of all threads."""
    try:
        run = (yield from _checkpoints.open_head(thread, head))[1].get("run_id")
    except GoneError:
        return str(head.value.get("text", ""))
    codec = thread.codec
    return codec.pack((codec.dump(None), codec.dump({} if run is None else {"run_id": run}), {}))


def _apart(name: Name, value: Json, if_revision: int | None, like: Memory) -> Put:
    """A put into the thread's lifetime would give the whole thread its deadline, also one that is out of date."""
    end = like.expires_at
    return Put(*name, value, expires_at=end, keep_until_erased=end is None, index=False, if_revision=if_revision)


def _apply(listing: _Listing, ops: Sequence[Put | EraseKey]) -> Plan[None]:
    """Raises RevisionMismatchError once another call has changed the thread's checkpoints."""
    thread, marks = listing.thread, dict(listing.marks)
    if not ops:
        return
    saved = listing.found.get((thread.at("marks"), SAVED))
    like = listing.live[-1] if listing.live else saved or next(iter(listing.found.values()))
    mark = _apart((thread.at("marks"), TIDIED), {}, None, like)

    def send(batch: Sequence[Put | EraseKey]) -> Plan[list[Written]]:
        checks = [Check(thread.at("marks"), key, if_revision=at) for key, at in marks.items()]
        # A thread from an older saver has no marks that would go with an erase.
        if not marks[TIDIED] and (witness := listing.found.get(name_of(ops[0]))):
            checks.append(Check(*name_of(witness), if_revision=witness.revision))
        # The mark goes last, unless the batch erases it.
        erased = any(isinstance(op, EraseKey) and name_of(op) == name_of(mark) for op in batch)
        sent: list[Operation] = [*checks, *batch, *[mark] * (not erased)]
        results: list[Written] = yield from send_with_parts(thread, sent)
        for op, result in zip(sent, results, strict=True):
            if isinstance(op, Put | EraseKey) and op.namespace == mark.namespace:
                marks[op.key] = result.revision if isinstance(op, Put) else 0
        return results[len(checks) :]

    # A read shows a policy's cap in place of a later deadline. A put with that would shorten the record, and a
    # restore would repeat it. So where the cap may be what ends the thread, the policy alone ends what is pruned.
    if like.expires_at and any(map(_prunes, ops)):
        written = max((each.updated_at for each in listing.live), default=like.updated_at)
        ttl = max(like.expires_at - written, timedelta()) + timedelta(seconds=1)
        as_long, longest, _ = yield from send([replace(mark, expires_at=None, ttl=ttl), _endless(mark)])
        if as_long.expires_at == longest.expires_at:
            ops = [_endless(op) if isinstance(op, Put) else op for op in ops]
    for batch in batches(ops):
        yield from send(batch)


def _prunes(op: Put | EraseKey) -> bool:
    return isinstance(op, Put) and op.value.get(EMPTIED) == PRUNED


def _endless(put: Put) -> Put:
    return replace(put, expires_at=None, keep_until_erased=True)


def _only_below(listing: _Listing, heads: list[Memory], among: list[Memory]) -> list[Memory]:
    """Gives what these heads lead to and no other among those does. A record comes before those that lead to it."""
    own = set(map(name_of, heads))
    others = [head for head in among if name_of(head) not in own]
    names = named(listing.thread, listing.found, heads) - named(listing.thread, listing.found, others)
    records = [listing.found[name] for name in names if name in listing.found]
    return sorted(records, key=lambda each: (each.namespace != listing.thread.at("pieces"), each.key == FORK, each.key))


def named(thread: Thread, found: dict[Name, Memory], heads: Iterable[Memory]) -> set[Name]:
    """Gives all that some heads lead to."""
    writes = _writes.by_checkpoint(thread, found.values())
    records: dict[Name, Memory] = {}
    pieces: set[Name] = set()
    lengths: dict[tuple[str, ...], int] = {}  # of the transcripts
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
        for id, length in _checkpoints.transcripts_of(head).values():
            while id and lengths.get(namespace := thread.at("transcripts", ns, id), -1) < length:
                lengths[namespace] = length
                fork = found.get((namespace, FORK))
                id, length = (fork.value["parent"], min(length, fork.value["head"])) if fork else ("", 0)
    for name, each in found.items():
        if each.namespace in lengths and (each.key == FORK or int(each.key) < lengths[each.namespace]):
            records[name] = each
    return {*records, *pieces, *(piece for each in records.values() for piece in thread.pieces_of(each))}
