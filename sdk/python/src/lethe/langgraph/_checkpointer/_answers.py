"""One language answers a step.

Each runs the other's unfinished step anew, and so would give a later answer to its first question. LangGraph does not
always save an answer under the root's checkpoint, so the first call with an answer saves a claim there.
"""

from collections.abc import Iterable

from langgraph.checkpoint.serde.types import RESUME

from ..._errors import ConflictError, RevisionMismatchError
from ..._guard.notes import name_of
from ..._operations import Check, Get
from ..._results import Memory
from ..._session import Plan
from ._checkpoints import Head
from ._fields import RUN
from ._thread import GoneError, Thread, gone
from ._writes import moment_of

_OURS, _THEIRS = "python", "javascript"
_CLAIM = "/" + "0" * 16  # ends the key of a record without writes, whose task is the language


def check(thread: Thread, head: Head) -> Plan[None]:
    """Raises if the other language has answered the step that follows a root's checkpoint."""
    yield from _is_answered_here(thread, head, head.writes.values())


def claim(thread: Thread, head: Head, run_tag: str | None) -> Plan[None]:
    """Does as check, and keeps the other language from answering later."""
    name = thread.at("writes", head.ns), head.record.key + _CLAIM
    records = list(head.writes.values())
    while not (yield from _is_answered_here(thread, head, records)):
        puts = thread.record(name, {RUN: run_tag}, [_OURS, "", []], if_revision=0)
        try:
            yield from thread.save(puts, Check(*name_of(head.record)))
            return
        except RevisionMismatchError:
            records = list((yield from thread.gather([Get(*name)])).values())


def _is_answered_here(thread: Thread, head: Head, records: Iterable[Memory]) -> Plan[bool]:
    try:
        language = yield from _first_to_answer(thread, records)
    except GoneError:
        raise gone(head.record.key) from None
    if language == _THEIRS:
        raise ConflictError("JavaScript has answered an earlier question of this step; go on with the step there")
    return language == _OURS


def _first_to_answer(thread: Thread, records: Iterable[Memory]) -> Plan[str | None]:
    """Older savers claim nothing, so a saved answer counts too."""
    for record in sorted(records, key=moment_of):
        task, _, writes = yield from thread.open(record)
        if record.key.endswith(_CLAIM):
            return str(task)
        for _, channel, kind, _ in writes:
            if channel == RESUME:
                return _THEIRS if thread.codec.is_javascripts(kind) else _OURS
    return None
