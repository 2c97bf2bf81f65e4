"""Which memories `delete_memory` has taken. An event keeps its id in every copy of its session, and must stay out.

A mark has only a hash of the id. It is kept until the user is erased, since an app may keep an event for any time.
A restore may undo a mark, but it repeats the erase. So the store's own record of that erase counts too.
"""

from collections.abc import Sequence
from contextlib import suppress
from hashlib import sha256

from .. import _calls
from .._errors import OwnerClosedError
from .._guard.evidence import last_erase
from .._guard.notes import Name, name_of
from .._operations import Check, EraseKey, Get, Operation, Put
from .._session import Plan
from .._user.work import Work
from . import _state

_EVER = 100 * 365 * 86400.0  # seconds


def mark(work: Work, app_name: str, memory_id: str) -> Plan[None]:
    """Goes by no guard, since a stale turn may still delete."""
    put = Put(*_name_of_mark(app_name, memory_id), {}, keep_until_erased=True, index=False)
    with suppress(OwnerClosedError):
        yield from _calls.single(work.client, work.owner, put)


def without_marked(work: Work, app_name: str, ops: Sequence[Put | EraseKey]) -> Plan[list[Operation]]:
    """Leaves out the puts of deleted memories. The batch gets RevisionMismatchError if another is deleted first."""
    marks = [_name_of_mark(app_name, op.key) for op in ops]
    found = yield from _calls.batch(work.client, work.owner, [Get(*name) for name in marks])
    kept: list[Operation] = []
    for op, name, marked in zip(ops, marks, found, strict=True):
        if isinstance(op, EraseKey):
            kept.append(op)
        elif not marked and not (marked.epoch and (yield from _was_erased_by_key(work, name_of(op)))):
            kept += Check(*name, if_revision=0), op
    return kept


def _was_erased_by_key(work: Work, name: Name) -> Plan[bool]:
    """Since the last erase of the user or of a namespace, which also covers a key that no memory has."""
    if not (last := (yield from last_erase(work.client, work.owner, name, _EVER))):
        return False
    wider = yield from last_erase(work.client, work.owner, (name[0], "-"), _EVER)
    return wider is None or wider.epoch < last.epoch


def _name_of_mark(app_name: str, memory_id: str) -> Name:
    return (*_state.root(app_name), "deleted"), sha256(memory_id.encode()).hexdigest()
