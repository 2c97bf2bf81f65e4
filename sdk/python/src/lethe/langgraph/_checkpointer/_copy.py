"""Copies a thread into an empty one."""

import contextlib
import math
from dataclasses import replace

from ..._errors import ConflictError, RevisionMismatchError, StaleEpochError
from ..._guard.notes import Name, name_of
from ..._operations import Check, EraseKey, List, Operation, Put
from ..._results import Memory
from ..._session import Plan
from . import _writes
from ._fields import PRUNED, emptied
from ._floor import send_with_parts
from ._thread import PAGE, SAVED, TIDIED, Thread, batches, between
from ._upkeep import TRIES, named


def copy(source: Thread, target: Thread) -> Plan[None]:
    """Both need a run, whose guard ends the copy if either is erased meanwhile."""
    for _ in range(TRIES):
        if (yield from target.read(List(target.namespace, limit=1))).memories:
            raise ConflictError(f"thread {target.id} is not empty; delete it first, or give the copy another id")
        copied: dict[Name, int] = {}
        try:
            yield from _attempt(source, target, copied)
            return
        except RevisionMismatchError:
            yield from _take_back(target, copied)
        except StaleEpochError:
            yield from _take_back(target, copied)
            raise
    raise ConflictError(f"thread {source.id} is pruned or has runs deleted all the time; copy it once it is at rest")


def _attempt(source: Thread, target: Thread, copied: dict[Name, int]) -> Plan[None]:
    """Notes the revision of each record that it has made."""
    tidied = (yield from source.marks())[TIDIED]
    # From the latest down, and before the rest, so that each comes with all that it names.
    all_heads = [between(source.at("heads"), None, None)]
    listed = yield from source.gather(all_heads)
    found = yield from source.gather([List(source.namespace, limit=PAGE)])
    # The copy ends before the first head that it has missed, since later writes may rest on a subgraph's.
    missed = [head for name, head in (yield from source.gather(all_heads)).items() if name not in listed]
    end = min(map(_first_revision, missed), default=math.inf)
    # A program's own memories below the thread are left out, since a copy would outlive their sources.
    own = [each for each in (found | listed).values() if source.is_head(each) or source.is_content(each)]
    whole = [each for each in own if not emptied(each) and _first_revision(each) < end]
    heads = sorted((each for each in whole if name_of(each) in listed), key=lambda head: head.key)
    below = named(source, found, heads)  # the values of a missed head come before it
    rest = [each for each in whole if name_of(each) in below]
    checks = [Check(source.at("marks"), TIDIED, if_revision=tidied), Check(target.at("marks"), TIDIED, if_revision=0)]
    if not heads:
        if (yield from source.marks())[TIDIED] != tidied:
            raise RevisionMismatchError("the thread has changed")
        return
    checks.append(Check(*name_of(heads[-1])))  # or the copy would outlive a source that has expired
    parents = {(head.namespace, head.value["parent"]) for head in heads}  # a fork needs its parent, pruned or not
    pruned = [head for name, head in listed.items() if name in parents and emptied(head) == PRUNED]
    puts = [
        target.put((target.at(*each.namespace[len(source.namespace) :]), each.key), _writes.to_copy(source, each), 0)
        for each in [*sorted(rest, key=lambda each: each.key), *heads, *pruned]
    ]
    for batch in batches(puts):
        mark = target.saved_mark()
        sent: list[Put] = [mark if copied else replace(mark, if_revision=0), *batch]
        results = yield from target.send(sent, checks)
        copied |= {name_of(put): result.revision for put, result in zip(sent, results, strict=True)}


def _first_revision(record: Memory) -> int:
    return record.first_revision or record.revision


def _take_back(target: Thread, copied: dict[Name, int]) -> Plan[None]:
    """It stops at what another call has changed."""
    with contextlib.suppress(RevisionMismatchError):
        for batch in batches([EraseKey(*name) for name in reversed(copied)]):
            ops: list[Operation] = [Check(*name_of(op), if_revision=copied[name_of(op)]) for op in batch]
            mark = target.at("marks"), SAVED
            ops.append(Check(*mark, if_revision=copied[mark]))  # no run has gone on from the copy
            yield from send_with_parts(target, [*ops, *batch])
