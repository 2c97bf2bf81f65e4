"""Which of a session's events the memory has taken.

Apps add the whole session after each turn. Without this record, that would write the square of its length, and bring
back each memory that was erased. So it lies in the session's thread, and lives as long.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from copy import copy
from typing import Self

from google.adk.events import Event

from .. import _calls
from .._operations import Check, Get, Operation
from .._results import Memory
from .._session import Plan
from .._user.layout import HEAD, fields
from .._user.work import Work
from ._deadline import deadline_of
from ._visits import Visit, keys_in, stale, times_in

_KEY = "-remembered"


class Progress:
    def __init__(self, visit: Visit, head: Memory, stored: Memory | None) -> None:
        self._visit, self._head, self._revision = visit, head, stored.revision if stored else 0
        taken, rewound, unstored = fields(stored) if stored else ([], [], {})
        self._taken, self._rewound = _positions_in(taken), _positions_in(rewound)
        # The events that had no position, since they were buffered or made up. Each has its turn, until it is rewound.
        self._unstored: dict[str, str | None] = unstored

    @classmethod
    def read(cls, visit: Visit) -> Plan[Self]:
        work, thread = visit.log.work, visit.log.namespace
        head, stored = yield from _calls.batch(work.client, work.owner, [Get(thread, HEAD), Get(thread, _KEY)])
        if not head.memory or times_in(head.memory).created != visit.created:  # a later session has other positions
            raise stale()
        return cls(visit, head.memory, stored.memory)

    def locate(self, event_ids: Iterable[str]) -> Plan[None]:
        """The visit may have read only a window of the session, or be older than an event that was taken."""
        visit = self._visit
        is_any_unknown = any(id not in visit.keys and id not in self._unstored for id in event_ids)
        if is_any_unknown and not self._taken <= {*map(int, visit.keys.values())}:
            view, keys = yield from copy(visit.log).peek(None, keys_in)  # the visit keeps the head that it has seen
            if not view.found.memory or times_in(view.found.memory).created != visit.created:
                raise stale()
            visit.keys |= keys

    def has(self, event_id: str, *, is_rewound: bool) -> bool:
        if event_id in self._unstored:
            return not is_rewound or self._unstored[event_id] is None
        key = self._visit.keys.get(event_id)
        return key is not None and int(key) in (self._rewound if is_rewound else self._taken)

    def unstored_of(self, turns: Collection[str]) -> list[str]:
        return [id for id, turn in self._unstored.items() if turn in turns]

    def save_with(
        self, ops: Sequence[Operation], events: Mapping[str, Event | None], beside: Sequence[Work]
    ) -> Plan[None]:
        """Sends them in one batch with the new progress, or raises RevisionMismatchError. The deadline stays."""
        log = self._visit.log
        for id, event in events.items():
            self._note(id, event)
        value = {"taken": _runs_of(self._taken), "rewound": _runs_of(self._rewound), "unstored": self._unstored}
        put = log.put(log.namespace, _KEY, value, if_revision=self._revision, **deadline_of(self._head))
        has_that_deadline = Check(log.namespace, HEAD, if_revision=self._head.revision)
        results = yield from log.work.batch([has_that_deadline, *ops], unheld=[put], beside=beside)
        self._revision = results[-1].revision

    def _note(self, id: str, event: Event | None) -> None:
        """None stands for an event that was rewound."""
        key = self._visit.keys.get(id)
        if key is None or id in self._unstored:
            self._unstored[id] = event.invocation_id if event else None
            return
        self._taken.add(int(key))
        if event is None:
            self._rewound.add(int(key))


def _runs_of(positions: set[int]) -> list[list[int]]:
    runs: list[list[int]] = []
    for position in sorted(positions):
        if runs and runs[-1][1] == position - 1:
            runs[-1][1] = position
        else:
            runs.append([position, position])
    return runs


def _positions_in(runs: Iterable[list[int]]) -> set[int]:
    return {position for first, last in runs for position in range(first, last + 1)}
