"""A run's guard in the conditions that store floor 4 has. They refuse more, and know nothing of the run's start."""

from dataclasses import replace
from typing import Any

from .._errors import NeedsFloorError
from .._operations import Operation, Put
from ._runs import MANY_READS, Name, Notes, Read, name_of

_UNDER_THE_NAME_READ = 2**53 - 1  # as if_epoch: a conflict if based_on has the put's item under another name
NEEDS_FLOOR = "below store floor 5 a run cannot {}; run `lethe floor raise --fleet store 5`"


def conditioned(ops: list[Operation], notes: Notes) -> list[Operation]:
    reads = notes.all_reads()
    if len(reads) > MANY_READS:  # too many to name, so any erase counts
        if any(read.derived for read in reads):
            raise NeedsFloorError(
                NEEDS_FLOOR.format(f"put once it has read over {MANY_READS} items, some of them derived")
            )
        terms: dict[str, Any] = {"if_owner_id": notes.owner_id, "if_epoch": notes.since()}
        return [replace(op, **terms) if isinstance(op, Put) else op for op in ops]
    held: dict[Name, list[Read]] = {}
    for read in reads:
        if read.epoch >= notes.deletes.get(read.name, (0, 0))[0]:
            held.setdefault(read.name, []).append(read)
    based_on, ops = [(*read.name, read.epoch) for read in reads], list(ops)
    for i, op in enumerate(ops):
        if not isinstance(op, Put):
            continue
        put = replace(op, if_owner_id=notes.owner_id, if_owner_epoch=notes.since(), based_on=based_on)
        if put.keep_sources:
            put = replace(put, if_epoch=_UNDER_THE_NAME_READ)
        if put.keep_sources and (own := held.pop(name_of(put), None)):
            put = replace(put, if_sources_epoch=own[0].epoch)
            if derived := [read.revision for read in own if read.derived]:  # only the run may have changed it since
                put = replace(put, if_revision=max(derived[0], notes.puts.get(name_of(put), 0)))
        ops[i], based_on = put, []  # the batch fails as a whole
    return ops
