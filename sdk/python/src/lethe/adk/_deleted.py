"""Which memories `delete_memory` has taken. An event keeps its id in every copy of its session, and must stay out.

A mark has only a hash of the id. It is kept until the user is erased, since an app may keep an event for any time.
"""

from collections.abc import Sequence
from contextlib import suppress
from hashlib import sha256

from .. import _calls
from .._errors import OwnerClosedError
from .._guard.notes import Name
from .._operations import Check, EraseKey, Get, Operation, Put
from .._session import Plan
from .._user.work import Work
from . import _state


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
    for op, name, is_deleted in zip(ops, marks, found, strict=True):
        if isinstance(op, EraseKey):
            kept.append(op)
        elif not is_deleted:
            kept += Check(*name, if_revision=0), op
    return kept


def _name_of_mark(app_name: str, memory_id: str) -> Name:
    return (*_state.root(app_name), "deleted"), sha256(memory_id.encode()).hexdigest()
