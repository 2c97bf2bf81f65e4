"""Which of a session's events the memory has taken.

Apps add the whole session after each turn. Without this record, that would write the square of its length, and bring
back each memory that was erased.
"""

from collections.abc import Iterable, Sequence
from typing import Self

from .. import _calls
from .._guard.notes import Name
from .._json import Json
from .._operations import EraseKey, Put
from .._results import Memory
from .._session import Plan
from .._user.layout import HEAD
from . import _state
from ._visits import Visit


class Progress:
    def __init__(self, visit: Visit, stored: Memory | None) -> None:
        self._visit, self._revision = visit, stored.revision if stored else 0
        known = stored.value if stored and stored.value["created"] == visit.created else {}
        self._taken = _positions_in(known.get("taken", ()))
        self._rewound = _positions_in(known.get("rewound", ()))

    @classmethod
    def read(cls, visit: Visit) -> Plan[Self]:
        work = visit.log.work
        return cls(visit, (yield from _calls.get(work.client, work.owner, *_name(visit))).memory)

    def has(self, event_id: str, *, is_rewound: bool) -> bool:
        key = self._visit.keys.get(event_id)
        return key is not None and int(key) in (self._rewound if is_rewound else self._taken)

    def save_with(self, ops: Sequence[Put | EraseKey], lifetime: Json) -> Plan[None]:
        """Sends them in one batch with the new progress, or raises RevisionMismatchError."""
        visit = self._visit
        for op in ops:
            if key := visit.keys.get(op.key):
                self._taken.add(int(key))
                if isinstance(op, EraseKey):
                    self._rewound.add(int(key))
        value = {"created": visit.created, "taken": _runs_of(self._taken), "rewound": _runs_of(self._rewound)}
        (namespace, key), sources = _name(visit), [(visit.log.namespace, HEAD)]
        put = Put(namespace, key, value, if_revision=self._revision, index=False, derived_from=sources, **lifetime)
        self._revision = (yield from visit.log.work.batch(ops, unheld=[put]))[-1].revision


def _name(visit: Visit) -> Name:
    return (*_state.root(visit.app_name), "remembered"), visit.log.id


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
