"""One language answers a step.

Each runs the other's unfinished step anew, and so would give a later answer to its first question. LangGraph does not
always save an answer under the root's checkpoint, so the first call with an answer saves a claim there. That is a
record without writes, whose task is the language.
"""

import secrets
from collections.abc import Iterable

from langgraph.checkpoint.serde.types import RESUME

from ..._errors import ConflictError, RevisionMismatchError
from ..._guard.notes import Name, name_of
from ..._operations import Check, Get, List
from ..._results import Memory
from ..._session import Plan
from ._checkpoints import Head, open_head
from ._fields import RUN, emptied
from ._thread import PAGE, GoneError, Thread, gone
from ._writes import moment_of

_OURS, _THEIRS = "python", "javascript"
_FIRST_CLAIM = "0" * 16  # ends its key, so that only one can be made


def claim(thread: Thread, head: Head, run_tag: str | None, *, answers: bool) -> Plan[None]:
    """Raises if the other language has answered the step that follows a root's checkpoint, and keeps it from that."""

    def named(end: str) -> Name:
        return thread.at("writes", head.ns), f"{head.record.key}/{end}"

    def save(end: str) -> Plan[int]:
        puts = thread.record(named(end), {RUN: run_tag}, [_OURS, "", []], if_revision=0)
        return thread.save(puts, Check(*name_of(head.record)))

    try:
        records = [*(yield from _writes_before_updates(thread, head.record)), *head.writes.values()]
        while not (first := (yield from _first_answer(thread, records))):
            try:
                if answers:
                    yield from save(_FIRST_CLAIM)
                return
            except RevisionMismatchError:
                records = list((yield from thread.gather([Get(*named(_FIRST_CLAIM))])).values())
    except GoneError:
        raise gone(head.record.key) from None
    if first.value.get(RUN) not in (None, run_tag):  # a delete of that run would take it, and leave this one's work
        yield from save(secrets.token_hex(8))


def _first_answer(thread: Thread, records: Iterable[Memory]) -> Plan[Memory | None]:
    """Raises if that is the other language's. Older savers claim nothing, so a saved answer counts too."""
    for record in sorted(records, key=moment_of):
        task, _, writes = yield from thread.open(record)
        kinds = [kind for _, channel, kind, _ in writes if channel == RESUME]
        claimant = None if writes else task
        if claimant == _THEIRS or (kinds and thread.codec.is_javascripts(kinds[0])):
            raise ConflictError("JavaScript has answered an earlier question of this step; go on with the step there")
        if claimant == _OURS or kinds:
            return record
    return None


def _writes_before_updates(thread: Thread, head: Memory) -> Plan[list[Memory]]:
    """An update begins a step anew, but a subgraph with checkpointer=True keeps its answers. Its name has no ":"."""
    at: Memory | None = head
    since = None
    while at and at.value["parent"] and not emptied(at):
        _, metadata, _ = yield from open_head(thread, at)
        if metadata.get("source") != "update":
            break
        since = at.value["parent"]
        at = (yield from thread.read(Get(head.namespace, since))).memory
    if not since:
        return []
    found = yield from thread.gather([List(thread.at("writes"), order="key", start=since, end=head.key, limit=PAGE)])
    return [each for each in found.values() if (ns := each.namespace[-1]) and ":" not in ns and not emptied(each)]
