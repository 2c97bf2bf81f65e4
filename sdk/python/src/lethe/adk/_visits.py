"""How a handle reaches ADK's later calls, which name only a Session or a user."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Self

from google.adk.errors import StaleSessionError
from google.adk.sessions import Session

from .._errors import LetheError
from .._user.log import Head, Log


@dataclass(slots=True)
class Visit:
    """One reading of a session, and all that is then done with it."""

    log: Log
    app_name: str
    created: float | None = None  # which tells it from an earlier session of that id; None if there is no session
    keys: dict[str, str] = field(default_factory=dict)  # of its events' records, by their ids


current: ContextVar[Visit | None] = ContextVar("lethe_visit", default=None)
"""The visit that this task, or the one that started it, has last begun or appended to."""

turns: ContextVar[tuple[Visit, ...]] = ContextVar("lethe_turns", default=())
"""The last few that it has appended to. Their turns may go on, though a callback has turned to another session."""

_MOST_TURNS = 8


def note_append(visit: Visit) -> None:
    current.set(visit)
    others = [each for each in turns.get() if each is not visit]
    turns.set((*others, visit)[-_MOST_TURNS:])


class _Marker(str):
    """ADK keeps a string for a store's version of a Session. Its copies and its buffer pass on nothing else."""

    visit: Visit
    head: Head | None

    def __deepcopy__(self, _: object) -> Self:
        return self

    def __reduce__(self) -> tuple[type[str], tuple[str]]:
        return str, (str(self),)


def mark(session: Session, visit: Visit) -> None:
    marker = session._storage_update_marker = _Marker(visit.log.head)
    marker.visit, marker.head = visit, visit.log.head


def marker_of(session: Session) -> _Marker | None:
    marker = getattr(session, "_storage_update_marker", None)
    return marker if isinstance(marker, _Marker) else None


def stale() -> StaleSessionError:
    return StaleSessionError("the session has changed or ended, or something in its turn was erased; read it again")


@contextmanager
def as_stale(*kinds: type[LetheError]) -> Iterator[None]:
    try:
        yield
    except kinds as cause:
        raise stale() from cause
