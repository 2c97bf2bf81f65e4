"""ADK's long-term memory: a record for each event that has text, derived from that event's."""

import gc
import uuid
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from datetime import datetime, timedelta
from functools import partial
from typing import Any

from google.adk.errors.session_not_found_error import SessionNotFoundError
from google.adk.events import Event
from google.adk.events._rewind_events import get_active_events
from google.adk.memory import BaseMemoryService
from google.adk.memory.base_memory_service import SearchMemoryResponse
from google.adk.memory.memory_entry import MemoryEntry
from google.adk.sessions import Session
from google.adk.sessions.base_session_service import GetSessionConfig
from google.genai import types

from .._errors import NotFoundError, OwnerClosedError, RevisionMismatchError, StaleEpochError
from .._guard.notes import Labels
from .._json import Json
from .._operations import EraseKey, Put, Search
from .._session import Plan
from .._user.layout import HEAD
from .._user.log import race
from .._user.reading import QUERY_CHARACTERS
from .._user.work import Work, lifetime_of, writing_alone
from . import _deleted, _state
from ._progress import Progress
from ._sessions import LetheSessionService
from ._visits import Visit, as_stale, current, is_known, possible_callers, stale

_AT_ONCE = 12  # memories in a batch, which may have 8 MiB
_MOST_CHARACTERS = 100_000  # of an event's memory, so that it fits in a record


class LetheMemoryService(BaseMemoryService):
    """Keeps memories beside a LetheSessionService's sessions, for ttl seconds each, and searches their text.

    A memory outlives its session's expiry, but is erased with that session or its event.
    """

    def __init__(
        self, sessions: LetheSessionService, *, ttl: float | timedelta | None = None, keep_until_erased: bool = False
    ) -> None:
        self._sessions, self._lifetime = sessions, lifetime_of(ttl, keep_until_erased)

    async def add_session_to_memory(self, session: Session) -> None:
        await self._remember(await self._sessions._visit_of(session), session.user_id, session.events, {})

    async def add_events_to_memory(
        self,
        *,
        app_name: str,
        user_id: str,
        events: Sequence[Event],
        session_id: str | None = None,
        custom_metadata: Mapping[str, object] | None = None,
    ) -> None:
        metadata = dict(custom_metadata or {})
        if not session_id:
            entries = [entry for event in get_active_events([*events]) if (entry := _entry_of(event, metadata))]
            puts = [self._put(app_name, entry, keep_sources=True) for entry in entries]
            work = self._work(app_name, user_id)
            return await self._save(work, app_name, user_id, partial(_put_undeleted, work, app_name, puts))
        visit = self._current(app_name, user_id)
        if visit is None or visit.log.id != session_id or visit.created is None:
            visit = self._sessions._visit(app_name, user_id, session_id)
            await self._stored_events(visit, user_id)
            if any(event.id not in visit.keys for event in events):  # no guard shows that they were not erased
                raise stale()
        await self._remember(visit, user_id, events, metadata)

    async def add_memory(
        self,
        *,
        app_name: str,
        user_id: str,
        memories: Sequence[MemoryEntry],
        custom_metadata: Mapping[str, object] | None = None,
    ) -> None:
        work = self._work(app_name, user_id)
        shared = dict(custom_metadata or {})
        entries = [each.model_copy(update={"custom_metadata": shared | each.custom_metadata}) for each in memories]
        puts = [self._put(app_name, entry) for entry in entries]
        await self._save(work, app_name, user_id, partial(_put_all, work, puts))

    async def search_memory(self, *, app_name: str, user_id: str, query: str) -> SearchMemoryResponse:
        if not query.strip():
            return SearchMemoryResponse()
        work = self._work(app_name, user_id)
        search = Search(_memories(app_name), query=_whole(query[:QUERY_CHARACTERS]))  # it may be a user's whole message
        [page] = await work.arun(work.batch([search]), writes=False)
        for visit in {*self._callers_beside(work, app_name, user_id), *self._known_beside(work, app_name, user_id)}:
            visit.note(lambda turn: turn.log.work.hold_memories(page, page.memories))
        return SearchMemoryResponse(memories=[_entry_in(each.key, each.value) for each in page])

    async def delete_memory(self, *, app_name: str, user_id: str, memory_id: str | None = None) -> None:
        if not memory_id:
            return
        work, erase = self._work(app_name, user_id), EraseKey(_memories(app_name), memory_id)
        turns = self._known_beside(work, app_name, user_id)
        try:
            await work.arun(_deleted.mark(work, app_name, memory_id), writes=True)
        finally:  # an erase may work where a put does not, as on a full disk
            async with writing_alone([work, *(turn.log.work for turn in turns)]):
                [erased] = await work.client._arun(work.batch([erase]))
                for turn in turns:  # one may delete a memory that it has recalled, and go on
                    turn.note(lambda turn: turn.log.work.excuse_key(erased, erase))

    def _current(self, app_name: str, user_id: str) -> Visit | None:
        visit = current.get()
        return visit if visit and self._sessions._is_for(visit, app_name, user_id) else None

    def _work(self, app_name: str, user_id: str) -> Work:
        """That of the turn which calls, so that what it recalls is under its session's guard."""
        visit = current.get()
        is_ours = self._current(app_name, user_id) or visit in self._sessions._known_turns(app_name, user_id)
        if not (visit and is_ours):
            return self._sessions._work(app_name, user_id)
        visit.catch_up()
        return visit.log.work

    def _known_beside(self, work: Work, app_name: str, user_id: str) -> list[Visit]:
        return [turn for turn in self._sessions._known_turns(app_name, user_id) if turn.log.work is not work]

    def _callers_beside(self, work: Work, app_name: str, user_id: str) -> list[Visit]:
        callers = possible_callers(lambda visit: self._sessions._is_for(visit, app_name, user_id))
        # A buffer keeps the Sessions of ended turns, which would stop every save after an erase.
        callers += filter(is_known, self._sessions._known_turns(app_name, user_id))
        return [visit for visit in dict.fromkeys(callers) if visit.log.work is not work]

    async def _save(self, work: Work, app_name: str, user_id: str, plan: Callable[[list[Work]], Plan[None]]) -> None:
        """Carries out the plan under the guard of every turn that may have made the call."""

        def turns() -> list[Work]:
            return [visit.log.work for visit in self._callers_beside(work, app_name, user_id) if visit.appended_at]

        with as_stale(StaleEpochError, OwnerClosedError, NotFoundError):
            beside = turns()
            try:
                return await work.arun(plan(beside), writes=True)
            except StaleEpochError:
                if not beside:
                    raise
            gc.collect()  # a turn may have ended, and its Session be garbage in a cycle
            await work.arun(plan(turns()), writes=True)

    def _put(self, app_name: str, entry: MemoryEntry, **options: Any) -> Put:
        return Put(_memories(app_name), entry.id or str(uuid.uuid4()), _value_of(entry), **self._lifetime, **options)

    async def _stored_events(self, visit: Visit, user_id: str) -> list[Event]:
        if not (stored := await self._sessions._read(visit, user_id, GetSessionConfig())):
            raise SessionNotFoundError(f"there is no session {visit.log.id}")
        return stored.events

    async def _remember(self, visit: Visit, user_id: str, events: Sequence[Event], metadata: Json) -> None:
        """Saves those of the events that rewinds have left, and erases the memories of all that they took back."""
        history = [*events]
        if any(event.actions.rewind_before_invocation_id for event in events):
            history = await self._stored_events(visit, user_id)
            history += (event for event in events if event.id not in visit.keys)
        active = {event.id for event in get_active_events(history)}
        changes: dict[str, Event | None] = {event.id: None for event in history if event.id not in active}
        changes |= {event.id: event for event in events if event.id in active}
        live_turns = {event.invocation_id for event in history if event.id in active}
        rewound_turns = {event.invocation_id for event in history} - live_turns - {""}
        apply = partial(self._apply, visit, changes, rewound_turns, metadata)
        # The session's own guard covers the events that it has, whoever calls.
        are_stored = all(event.id in visit.keys for event in events)
        if not are_stored:
            visit.catch_up()
        await self._save(visit.log.work, visit.app_name, user_id, lambda turns: apply([] if are_stored else turns))

    def _apply(
        self,
        visit: Visit,
        changes: dict[str, Event | None],
        rewound_turns: set[str],
        metadata: Json,
        beside: list[Work],
    ) -> Plan[None]:
        """None stands for an event that was rewound."""
        for rest in race():
            if rest:
                yield rest
            progress = yield from Progress.read(visit)
            yield from progress.locate(changes)
            due = {id: event for id, event in changes.items() if not progress.has(id, is_rewound=event is None)}
            due |= dict.fromkeys(progress.unstored_of(rewound_turns))
            ops = [op for id, event in due.items() if (op := self._operation(visit, id, event, metadata))]
            with suppress(RevisionMismatchError):
                for at in range(0, len(ops), _AT_ONCE):
                    some = ops[at : at + _AT_ONCE]
                    sent = yield from _deleted.without_marked(visit.log.work, visit.app_name, some)
                    yield from progress.save_with(sent, {op.key: due[op.key] for op in some}, beside)
                return

    def _operation(self, visit: Visit, id: str, event: Event | None, metadata: Json) -> Put | EraseKey | None:
        if event is None:
            return EraseKey(_memories(visit.app_name), id)
        if not (entry := _entry_of(event, metadata)):
            return None
        source = visit.log.namespace, visit.keys.get(id, HEAD)
        return self._put(visit.app_name, entry, derived_from=[source], keep_sources=True)  # a branch has the event too


def _put_all(work: Work, puts: list[Put], beside: list[Work]) -> Plan[None]:
    for at in range(0, len(puts), _AT_ONCE):
        yield from work.batch(puts[at : at + _AT_ONCE], beside=beside)


def _put_undeleted(work: Work, app_name: str, puts: list[Put], beside: list[Work]) -> Plan[None]:
    for at in range(0, len(puts), _AT_ONCE):
        for rest in race():
            if rest:
                yield rest
            with suppress(RevisionMismatchError):
                if ops := (yield from _deleted.without_marked(work, app_name, puts[at : at + _AT_ONCE])):
                    yield from work.batch(ops, beside=beside)
                break


def _memories(app_name: str) -> Labels:
    return *_state.root(app_name), "memories"


def _whole(text: str) -> str:
    """Replaces the halves of surrogate pairs, which a session keeps but no search can."""
    return text.encode(errors="replace").decode()


def _entry_of(event: Event, metadata: Json) -> MemoryEntry | None:
    content = event.content or types.Content()
    parts = [part for part in content.parts or () if not part.thought and not part.inline_data]
    parts = [part.model_copy(update={"text": _whole(part.text)}) if part.text else part for part in parts]
    if not (text := " ".join(part.text for part in parts if part.text)):
        return None
    if sum(len(part.model_dump_json(exclude_none=True)) for part in parts) > _MOST_CHARACTERS:
        parts = [types.Part(text=text[:_MOST_CHARACTERS])]
    content, time = types.Content(role=content.role, parts=parts), datetime.fromtimestamp(event.timestamp).isoformat()
    return MemoryEntry(id=event.id, content=content, author=event.author, timestamp=time, custom_metadata=metadata)


def _value_of(entry: MemoryEntry) -> Json:
    """A search reads a value's strings, but not the names of its fields. So "user" finds no memory by its role."""
    value = entry.model_dump(mode="json", exclude_none=True, exclude={"id"})
    about = {"role": value["content"].pop("role", None)} | {
        name: value.pop(name, None) for name in ("author", "timestamp")
    }
    return value | {name: {text: None} for name, text in about.items() if text is not None}


def _entry_in(key: str, value: Json) -> MemoryEntry:
    role, author, timestamp = (next(iter(value.get(name, ())), None) for name in ("role", "author", "timestamp"))
    fields = {"id": key, "content": value["content"] | {"role": role}, "author": author, "timestamp": timestamp}
    return MemoryEntry.model_validate(value | fields)
