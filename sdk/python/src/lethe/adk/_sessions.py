"""ADK's sessions, each as a user's thread of events."""

import string
import time
import uuid
from collections.abc import Sequence
from datetime import timedelta
from functools import partial
from typing import Any

from google.adk.errors.already_exists_error import AlreadyExistsError
from google.adk.errors.session_not_found_error import SessionNotFoundError
from google.adk.events import Event
from google.adk.sessions import BaseSessionService, Session, State
from google.adk.sessions.base_session_service import GetSessionConfig, ListSessionsResponse

from .. import _calls
from .._client import AsyncLethe, Lethe
from .._errors import (
    InvalidRequestError,
    LetheError,
    OutcomeUnknownError,
    OwnerClosedError,
    RevisionMismatchError,
    StaleEpochError,
)
from .._guard.notes import Labels, Name, name_of
from .._json import Json
from .._operations import Get, List
from .._results import Found, Memory
from .._session import Plan
from .._user.held import Kind
from .._user.layout import HEAD
from .._user.log import Log, View, race
from .._user.reading import Snapshot, Wanted, read_whole
from .._user.work import Work, lifetime_of, writing_alone
from . import _state
from ._deadline import UserDeadline
from ._visits import (
    Visit,
    as_stale,
    is_known,
    keys_in,
    mark,
    marker_of,
    note_append,
    note_read,
    possible_readers,
    share,
    stale,
    times_in,
    waiting_visits,
)

_APP_USER = "adk-app:"  # before an app's name, it stands in for the user whose owner has the app's state


class LetheSessionService(BaseSessionService):
    """Keeps each user's sessions and "user:" state with one owner, for ttl seconds from their last write.

    A Session can be appended to until another writer has changed it, it has ended, or something that its turn has read
    is erased. From then on, append_event raises StaleSessionError.
    """

    def __init__(
        self,
        client: Lethe | AsyncLethe,
        *,
        owner: str = "{user_id}",
        ttl: float | timedelta | None = None,
        keep_until_erased: bool = False,
    ) -> None:
        fields = {field for _, field, _, _ in string.Formatter().parse(owner)}
        if fields - {None, "app_name"} != {"user_id"}:
            raise ValueError('owner must have {user_id}, and may have {app_name}, as in "acme:{user_id}"')
        self._client, self._template, self._lifetime = client, owner, lifetime_of(ttl, keep_until_erased)

    async def create_session(
        self, *, app_name: str, user_id: str, state: dict[str, Any] | None = None, session_id: str | None = None
    ) -> Session:
        visit = self._visit(app_name, user_id, (session_id or "").strip() or str(uuid.uuid4()))
        delta, now = _state.as_json(state or {}), time.time()
        app_state = await self._app_state(app_name)
        view = await self._client._arun(visit.log.read(0, lambda view: view, [List(_state.shared(app_name))]))
        exists = AlreadyExistsError(f"the session {visit.log.id} exists already")
        if view.found:
            raise exists
        visit.user_deadline.see(view.others)
        visit.created, state = now, app_state | _state.in_records(view.others) | delta
        session = Session(app_name=app_name, user_id=user_id, id=visit.log.id, state=state)
        try:
            await visit.log.work.arun(_save(visit, session, [], delta, now), writes=True)
        except RevisionMismatchError:
            raise exists from None
        note_read(visit)
        await self._save_app_state(app_name, delta)
        return session

    async def get_session(
        self, *, app_name: str, user_id: str, session_id: str, config: GetSessionConfig | None = None
    ) -> Session | None:
        visit = self._visit(app_name, user_id, session_id.strip() or " ")  # no session has a blank id
        turns = self._turns_beside(visit, user_id)
        note_read(visit)
        return await self._read(visit, user_id, config or GetSessionConfig(), turns)

    async def list_sessions(self, *, app_name: str, user_id: str | None = None) -> ListSessionsResponse:
        if user_id is None:
            raise InvalidRequestError("no list spans owners; give a user_id, and find the users with Lethe.owners")
        root, app_state = _state.root(app_name), await self._app_state(app_name)
        # Only those that it knows: to list sessions and delete one is what other requests do all the time.
        turns = self._known_turns(app_name, user_id)

        def build(snapshot: Snapshot) -> ListSessionsResponse:
            records: dict[Labels, list[Memory]] = {}
            for record in snapshot.lists[0]:
                records.setdefault(record.namespace, []).append(record)
            shared, sessions = app_state | _state.in_records(records.get(_state.shared(app_name), ())), []
            for head in snapshot.lists[0]:
                if head.key == HEAD and head.namespace[:-1] == (*root, "messages"):
                    state = shared | _state.in_records(records.get(_state.own(head.namespace), ()))
                    sessions.append(_session(app_name, user_id, head.namespace[-1], state, head))
                    _share(turns, head.namespace, snapshot.found, [(name_of(head), head.revision, Kind.SOURCELESS)])
            return ListSessionsResponse(sessions=sorted(sessions, key=lambda each: (each.last_update_time, each.id)))

        owner, heads_and_state = self._owner(app_name, user_id), List(root, order="key", start="-", end=".")
        return await self._client._arun(
            read_whole(self._client, owner, Get(root, HEAD), [Wanted(heads_and_state)], build)
        )

    async def delete_session(self, *, app_name: str, user_id: str, session_id: str) -> None:
        visit = self._visit(app_name, user_id, session_id.strip() or " ")
        namespace, turns = visit.log.namespace, self._known_turns(app_name, user_id)

        def excuse(turn: Visit) -> None:
            """One may delete another session that it has looked at, and go on."""
            if namespace in turn.looked_at and namespace != turn.log.namespace:
                turn.log.work.excuse(erased, namespace)

        async with writing_alone(turn.log.work for turn in turns):
            erased = await self._client._arun(visit.log.clear())
            for turn in turns:
                turn.note(excuse)

    async def get_user_state(self, *, app_name: str, user_id: str) -> dict[str, Any]:
        state = await self._client._arun(_state.read_shared(self._client, self._owner(app_name, user_id), app_name))
        return {key.removeprefix(State.USER_PREFIX): value for key, value in state.items()}

    async def append_event(self, session: Session, event: Event) -> Event:
        await self._append(session, [event])
        return event

    async def append_events(self, session: Session, events: list[Event]) -> list[Event]:
        if type(self).append_event is not LetheSessionService.append_event:  # a subclass must see each
            return await super().append_events(session, events)
        await self._append(session, events)
        return list(events)

    async def _append(self, session: Session, given: Sequence[Event]) -> None:
        if not (events := [event for event in given if not event.partial]):
            return
        visit = await self._visit_of(session)
        note_append(visit)
        stored = [_as_json(event) for event in events]
        # The caller may repeat an append whose second write has failed, as ADK's buffer does.
        if new := [event for event in events if event.id not in visit.unfinished]:
            unsaved = [each for each in stored if each["id"] not in visit.unfinished]
            save = _save(visit, session, unsaved, _delta_of(unsaved), new[-1].timestamp)
            with as_stale(RevisionMismatchError, StaleEpochError, OwnerClosedError):
                await visit.log.work.arun(save, writes=True)
        ids = {event.id for event in events}
        visit.unfinished |= ids
        for event in new:
            await super().append_event(session, event)
        await self._save_app_state(session.app_name, _delta_of(stored))
        visit.unfinished -= ids

    def _turns_beside(self, visit: Visit, user_id: str) -> list[Visit]:
        """Gives those of the user's other sessions that may be making this call."""
        turns = possible_readers(lambda turn: self._is_for(turn, visit.app_name, user_id))
        turns += self._known_turns(visit.app_name, user_id)
        return [turn for turn in dict.fromkeys(turns) if turn.log.namespace != visit.log.namespace]

    def _known_turns(self, app_name: str, user_id: str) -> list[Visit]:
        """Gives those that this task has taken part in or may yet, of any app that keeps the user with that owner."""
        ours = self._client, self._owner(app_name, user_id)

        def is_ours(turn: Visit) -> bool:
            return (turn.log.work.client, turn.log.work.owner) == ours

        return [*possible_readers(lambda turn: is_known(turn) and is_ours(turn)), *filter(is_ours, waiting_visits())]

    async def _read(
        self, visit: Visit, user_id: str, config: GetSessionConfig, turns: Sequence[Visit] = ()
    ) -> Session | None:
        """The turns hold what it reads, too."""
        since, limit, log = config.after_timestamp, config.num_recent_events, visit.log
        app_state = await self._app_state(visit.app_name)

        def build(view: View) -> Session | None:
            if not (head := view.found.memory):
                return None
            visit.user_deadline.see(view.others)
            if turns:
                _share(turns, log.namespace, view.found, log.records_in(view))
            visit.created, visit.keys = times_in(head).created, keys_in(view)
            session = _session(visit.app_name, user_id, log.id, app_state | _state.in_records(view.others), head)
            events = [each.content for each in view.messages if since is None or each.content["timestamp"] >= since]
            session.events = [Event.model_validate(each) for each in events[::-1][:limit][::-1]]
            return session

        states = [List(_state.shared(visit.app_name)), List(_state.own(log.namespace))]
        if session := await self._client._arun(log.read(limit if since is None else None, build, states)):
            mark(session, visit)
        return session

    async def _visit_of(self, session: Session) -> Visit:
        """A Session that was listed, or has been through JSON, must show that it is as the store has it."""
        if (marker := marker_of(session)) and self._is_visit_of(marker.visit, session):
            return marker.visit
        visit = self._visit(session.app_name, session.user_id, session.id)
        if not (stored := await self._read(visit, session.user_id, GetSessionConfig())):
            raise SessionNotFoundError(f"there is no session {session.id}")
        missing = sum(event.id not in visit.keys for event in session.events)
        if stored.last_update_time != session.last_update_time or missing > session._unstored_event_count:
            raise stale()
        mark(session, visit)
        return visit

    def _is_visit_of(self, visit: Visit, session: Session) -> bool:
        return visit.log.id == session.id and self._is_for(visit, session.app_name, session.user_id)

    def _is_for(self, visit: Visit, app_name: str, user_id: str) -> bool:
        work = visit.log.work
        return (work.client, work.owner, visit.app_name) == (self._client, self._owner(app_name, user_id), app_name)

    def _visit(self, app_name: str, user_id: str, session_id: str) -> Visit:
        log = Log(self._work(app_name, user_id), _state.root(app_name), session_id)
        return Visit(log, app_name, UserDeadline(_state.shared(app_name), self._lifetime["ttl"]))

    def _work(self, app_name: str, user_id: str) -> Work:
        return Work(self._client, self._owner(app_name, user_id), **self._lifetime)

    def _owner(self, app_name: str, user_id: str) -> str:
        if user_id.startswith(_APP_USER):
            raise InvalidRequestError(f'a user_id may not begin with "{_APP_USER}", which holds the state of apps')
        return self._template.format(app_name=app_name, user_id=user_id)

    def _app_owner(self, app_name: str) -> str:
        return self._template.format(app_name=app_name, user_id=_APP_USER + app_name)

    async def _app_state(self, app_name: str) -> Json:
        return await self._client._arun(_state.read_shared(self._client, self._app_owner(app_name), app_name))

    async def _save_app_state(self, app_name: str, delta: Json) -> None:
        """No batch spans owners. This one comes second, so that a stale session saves nothing."""
        try:
            if puts := _state.puts_of_app(app_name, delta):
                await self._client._arun(_calls.batch(self._client, self._app_owner(app_name), puts))
        except LetheError as cause:
            raise OutcomeUnknownError(f'the session was saved, but its "app:" state may not be: {cause}') from cause


def _share(turns: Sequence[Visit], session: Labels, found: Found, records: list[tuple[Name, int, Kind]]) -> None:
    def hold(some: list[tuple[Name, int, Kind]], turn: Visit) -> None:
        turn.looked_at.add(session)
        turn.log.work.hold(found, some)

    share(partial(hold, records), partial(hold, records[:1]), turns)  # an event if there is one, which never changes


def _save(visit: Visit, session: Session, events: Sequence[Json], delta: Json, updated: float) -> Plan[None]:
    """Copies of a Session share its visit, but each has seen its own head."""
    if marker := marker_of(session):
        visit.log.head = marker.head
    keys = yield from _advance(visit, events, delta, updated)
    visit.keys |= zip((event["id"] for event in events), keys, strict=True)
    session.last_update_time = updated
    mark(session, visit)


def _advance(visit: Visit, events: Sequence[Json], delta: Json, updated: float) -> Plan[list[str]]:
    """Raises RevisionMismatchError if the session has changed, and tries again if only the "user:" state has."""
    log, deadline = visit.log, visit.user_deadline
    of_user, of_session = _state.puts_of_user(log, visit.app_name, delta)
    rests = race()
    while True:
        if rest := next(rests):
            yield rest
        try:
            ops = [*deadline.writes(of_user), *of_session]
            return (yield from log.advance(events, ops, created=visit.created, updated=updated))
        except RevisionMismatchError:
            gets = [Get(log.namespace, HEAD), *deadline.gets()]
            head, *others = yield from _calls.batch(log.work.client, log.work.owner, gets)
            if not log.head or log.head.revision != (head.memory.revision if head else 0):
                raise
            deadline.see(each.memory for each in others if each)


def _session(app_name: str, user_id: str, id: str, state: Json, head: Memory) -> Session:
    return Session(app_name=app_name, user_id=user_id, id=id, state=state, last_update_time=times_in(head).updated)


def _delta_of(events: Sequence[Json]) -> Json:
    return {key: value for each in events for key, value in each["actions"]["state_delta"].items()}


def _as_json(event: Event) -> Json:
    """The state is written apart, since it must keep its fields that are None."""
    stored = event.model_dump(mode="json", exclude_none=True, exclude={"actions": {"state_delta"}})
    stored["actions"]["state_delta"] = _state.as_json(event.actions.state_delta)
    return stored
