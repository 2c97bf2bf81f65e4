"""How a handle reaches ADK's later calls, which name only a Session or a user.

The memory service finds its turn in context variables. An app can lose those, as by taking each event in a task of its
own. So a call also belongs to each of the user's turns in this process that its context is too old to know of.
A call within a turn is spared those that have surely kept their contexts, as in parallel requests.
"""

import asyncio
import itertools
import math
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Self
from weakref import WeakValueDictionary, ref

from google.adk.errors import StaleSessionError
from google.adk.sessions import Session

from .._clock import elapsed
from .._errors import LetheError, StaleEpochError
from .._guard.notes import Labels
from .._results import Memory
from .._user.layout import fields
from .._user.log import Head, Log, View
from ._deadline import UserDeadline

_MOST_TURNS = 8
_MOST_WAITING = 1024
_LONGEST_SILENCE = 3600.0  # seconds; ADK gives no sign of a turn's end, and an app may keep a Session for ever


class Times(NamedTuple):
    created: float
    updated: float


def times_in(head: Memory) -> Times:
    return Times(*fields(head)[1:3])


def keys_in(view: View) -> dict[str, str]:
    return {each.content["id"]: each.key for each in view.messages}


def _this_task() -> "ref[asyncio.Task[Any]] | None":
    task = asyncio.current_task()
    return ref(task) if task else None


@dataclass(slots=True, eq=False)
class Visit:
    """One reading of a session, and all that is then done with it. It is a turn once it has been appended to."""

    log: Log
    app_name: str
    user_deadline: UserDeadline
    created: float | None = None  # which tells it from an earlier session of that id; None if there is no session
    keys: dict[str, str] = field(default_factory=dict)  # of its events' records, by their ids
    unfinished: set[str] = field(default_factory=set)  # the events that are saved, but perhaps not their "app:" state
    began: float = field(default_factory=elapsed)
    appended_at: float | None = None
    home: "ref[asyncio.Task[Any]] | None" = field(
        default_factory=_this_task
    )  # None once an unrelated task has appended
    reader: "ref[asyncio.Task[Any]] | None" = field(default_factory=_this_task)
    is_displaced: bool = False  # a context that had made no append to it has turned to another session
    spawner: "Visit | None" = None  # the turn that started the reader's task; it counts until this one is a turn
    looked_at: set[Labels] = field(default_factory=set)  # the other sessions that its turn may have read
    deferred: "deque[Callable[[Visit], None]]" = field(default_factory=deque)  # what counts only once it saves

    def note(self, call: "Callable[[Visit], None]") -> None:
        """Counts what a call on its behalf has read or deleted."""
        self.deferred.append(call)
        if self.appended_at:
            self.catch_up()

    def catch_up(self) -> None:
        while self.deferred:
            # Another thread may have taken the last. A visit from before a re-key can save nothing.
            with suppress(IndexError, StaleEpochError):
                self.deferred.popleft()(self)

    def has_kept_its_context(self) -> bool:
        """The task that has read it still runs, and only it and its children have appended. So its calls know it."""
        return bool(self.home and self.appended_at) and not (self.is_displaced or self.has_ended())

    def has_ended(self) -> bool:
        """False if that is unknown, since an unrelated task has appended."""
        return self.home is not None and ((task := self.home()) is None or task.done())


class _Presence:
    """Lives as long as any Session of a visit. The visit itself may live on in any context that was copied."""


current: ContextVar[Visit | None] = ContextVar("lethe_visit", default=None)
"""The visit that this task, or the one that started it, has last begun or appended to."""

_turns: ContextVar[tuple[Visit, ...]] = ContextVar("lethe_turns", default=())
"""The last few that it has appended to. Their turns may go on, though a callback has turned to another session."""

_waiting: ContextVar[tuple[Visit, ...]] = ContextVar("lethe_waiting", default=())
"""Those that it has read, and not itself appended to, as in a plugin's on_user_message_callback or behind a buffer."""

_present: WeakValueDictionary[Visit, _Presence] = WeakValueDictionary()
_present_lock = threading.Lock()


def note_read(visit: Visit) -> None:
    """A task that a turn has started still has what that turn knew, though it reads a session anew."""
    if (last := current.get()) and last.appended_at is None:
        visit.spawner = last.spawner
    elif last and last.reader != visit.reader:
        visit.spawner = last
    _turn_to(visit)
    _waiting.set((*waiting_visits(), visit)[-_MOST_WAITING:])


def waiting_visits() -> list[Visit]:
    recent = elapsed() - _LONGEST_SILENCE
    visits = [each for each in _waiting.get() if (each.appended_at or each.began) > recent and each in _present]
    overtaken = set([each for each in visits if each.appended_at][:-_MOST_TURNS])
    return [each for each in visits if each not in overtaken]


def share(hold: Callable[[Visit], None], hold_one: Callable[[Visit], None], visits: Iterable[Visit]) -> None:
    """Only a few that wait take on all records, or a job that reads all sessions and then appends could not hold them.

    The others take one, which is enough to show the delete of the session.
    """
    takers = itertools.count()

    def hold_by_place(visit: Visit) -> None:
        (hold if next(takers) < _MOST_TURNS else hold_one)(visit)

    for visit in visits:
        visit.note(hold if visit.appended_at else hold_by_place)


def note_append(visit: Visit) -> None:
    visit.appended_at, visit.spawner = elapsed(), None
    visit.catch_up()
    if visit.home == _this_task():
        visit.is_displaced = False
    elif not is_known(visit):
        visit.home = None
    _turn_to(visit)
    _waiting.set(tuple(each for each in _waiting.get() if each is not visit))
    others = [each for each in _turns.get() if _session_of(each) != _session_of(visit)]  # it has overtaken the rest
    _turns.set((*others, visit)[-_MOST_TURNS:])


def _turn_to(visit: Visit) -> None:
    if (last := current.get()) and last is not visit and last not in _turns.get():
        last.is_displaced = True
    current.set(visit)


def _session_of(visit: Visit) -> object:
    return visit.log.work.owner, visit.log.namespace


def possible_callers(is_of_user: Callable[[Visit], bool]) -> list[Visit]:
    """Gives the visits on whose behalf this call may be made."""
    known = [each for each in (*_turns.get(), current.get()) if each and is_of_user(each)]
    known_until = max((each.appended_at for each in known if each.appended_at), default=-math.inf)
    with _present_lock:
        present = [*_present]
    recent = elapsed() - _LONGEST_SILENCE
    under_way = [each for each in present if (each.appended_at or each.began) > recent]
    own = [each for each in under_way if each in known]
    later = [each for each in under_way if each not in known and each.began > known_until and is_of_user(each)]
    if any(each.appended_at and not each.has_ended() for each in own):  # or else it may be a worker of all turns
        later = [each for each in later if not each.has_kept_its_context()]
    spawner = (last := current.get()) and last.spawner
    if spawner and spawner not in own and is_of_user(spawner) and (spawner.appended_at or 0) > recent:
        own.append(spawner)
    return own + later


def possible_readers(is_of_user: Callable[[Visit], bool]) -> list[Visit]:
    """Gives the turns that may be reading a session. Most reads begin a request, so it spares all that it can."""
    turns = (each for each in possible_callers(is_of_user) if each.appended_at)
    return [each for each in turns if is_known(each) or not each.has_kept_its_context()]


def is_known(visit: Visit) -> bool:
    """Tells whether this task, or the one that started it, has taken part in it."""
    return visit in _turns.get() or visit is current.get()


class _Marker(str):
    """ADK keeps a string for a store's version of a Session. Its copies and its buffer pass on nothing else."""

    visit: Visit
    head: Head | None
    presence: _Presence

    def __deepcopy__(self, _: object) -> Self:
        return self

    def __reduce__(self) -> tuple[type[str], tuple[str]]:
        return str, (str(self),)


def mark(session: Session, visit: Visit) -> None:
    marker = session._storage_update_marker = _Marker(visit.log.head)
    marker.visit, marker.head = visit, visit.log.head
    with _present_lock:
        marker.presence = _present.setdefault(visit, _Presence())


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
