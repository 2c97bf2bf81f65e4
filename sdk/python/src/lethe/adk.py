"""A session service for Google's Agent Development Kit. It needs the extra "adk"."""

import json
import string
import time
import uuid
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import timedelta
from typing import Any

from google.adk.errors import StaleSessionError
from google.adk.errors.already_exists_error import AlreadyExistsError
from google.adk.events import Event, EventActions
from google.adk.sessions import BaseSessionService, Session, State
from google.adk.sessions.base_session_service import GetSessionConfig, ListSessionsResponse

from . import _calls
from ._client import AsyncLethe, Lethe, Runner
from ._errors import (
    ForbiddenError,
    InvalidRequestError,
    LetheError,
    OutcomeUnknownError,
    OwnerClosedError,
    RevisionMismatchError,
    StaleEpochError,
    TooLargeError,
)
from ._json import Json, encode
from ._operations import List, Put
from ._results import Memory
from ._session import Plan
from ._threads._clients import client_for
from ._threads._layout import HEAD, PAGE, Labels
from ._threads._log import ALL, Guard, Head, Lifetime
from ._threads._snapshot import Reading, Snapshot
from ._threads._turns import turn_at

__all__ = ["LetheSessionService"]

_APP_USER = "adk-app:"  # before an app's name, it stands in for the user whose owner has the app's state
_STATE = "-state:"  # below the events' keys, as the head is
_MAX_VALUE = 1 << 20

_Mark = tuple[Guard, Head]


class LetheSessionService(BaseSessionService):
    """Keeps each user's sessions and "user:" state with one owner, for ttl seconds from their last write.

    A Session can be appended to until another writer has changed it, or it is deleted, erased or expires.
    From then on, append_event raises StaleSessionError.
    """

    def __init__(
        self,
        client: Lethe | AsyncLethe | str | None = None,
        *,
        owner: str = "{user_id}",
        ttl: float | timedelta | None = None,
        keep_until_erased: bool = False,
    ) -> None:
        if {field for _, field, _, _ in string.Formatter().parse(owner)} - {None, "app_name"} != {"user_id"}:
            raise ValueError('owner must have {user_id}, and may have {app_name}, as in "acme:{user_id}"')
        self._client, self._owner, self._lifetime = client_for(client), owner, Lifetime(ttl, keep_until_erased)

    async def create_session(
        self, *, app_name: str, user_id: str, state: dict[str, Any] | None = None, session_id: str | None = None
    ) -> Session:
        id = (session_id or "").strip() or str(uuid.uuid4())
        delta = _lasting(json.loads(EventActions(state_delta=state or {}).model_dump_json())["state_delta"])
        return await self._client._arun(self._user(app_name, user_id).create(id, delta))

    async def get_session(
        self, *, app_name: str, user_id: str, session_id: str, config: GetSessionConfig | None = None
    ) -> Session | None:
        return await self._client._arun(self._user(app_name, user_id).get(session_id, config or GetSessionConfig()))

    async def list_sessions(self, *, app_name: str, user_id: str | None = None) -> ListSessionsResponse:
        if user_id is None:
            raise InvalidRequestError("no list spans owners; give a user_id, and find the users with Lethe.owners")
        return ListSessionsResponse(sessions=await self._client._arun(self._user(app_name, user_id).sessions()))

    async def delete_session(self, *, app_name: str, user_id: str, session_id: str) -> None:
        user = self._user(app_name, user_id)
        await self._client._arun(_calls.erase_namespace(self._client, user.owner, user.thread(session_id)))

    async def get_user_state(self, *, app_name: str, user_id: str) -> dict[str, Any]:
        user = self._user(app_name, user_id)
        state = await self._client._arun(user.read_state(user.owner, user.at("user")))
        return {key.removeprefix(State.USER_PREFIX): value for key, value in state.items()}

    async def append_event(self, session: Session, event: Event) -> Event:
        await self._append(session, [event])
        return event

    async def append_events(self, session: Session, events: list[Event]) -> list[Event]:
        if type(self).append_event is not LetheSessionService.append_event:  # a subclass must see each
            return await super().append_events(session, events)
        await self._append(session, events)
        return list(events)

    async def _append(self, session: Session, events: Sequence[Event]) -> None:
        if not (events := [event for event in events if not event.partial]):
            return
        user = self._user(session.app_name, session.user_id)
        stored = [json.loads(event.model_dump_json(exclude_none=True)) for event in events]
        delta: Json = {}
        for actions in (each["actions"] for each in stored):
            actions["state_delta"] = _lasting(actions["state_delta"])
            delta |= actions["state_delta"]
        async with turn_at(session):
            await self._client._arun(user.append(session, stored, delta, events[-1].timestamp))
            for event in events:
                await super().append_event(session, event)
            await self._client._arun(user.save_app_state(delta))

    def _user(self, app_name: str, user_id: str) -> "_User":
        if user_id.startswith(_APP_USER):
            raise InvalidRequestError(f'a user_id may not begin with "{_APP_USER}", which holds the state of apps')
        owner, app_owner = (self._owner.format(app_name=app_name, user_id=id) for id in (user_id, _APP_USER + app_name))
        return _User(self._client, self._lifetime, app_name, user_id, owner, app_owner)


@dataclass(frozen=True, slots=True)
class _User:
    """One user of one app. Each key of the state is a record, so that sessions which share it need no lock."""

    client: Runner
    lifetime: Lifetime
    app_name: str
    user_id: str
    owner: str
    app_owner: str

    def at(self, *labels: str) -> Labels:
        return "adk", self.app_name, *labels

    def thread(self, id: str) -> Labels:
        return self.at("sessions", id.strip())  # as ADK's own services do

    def create(self, id: str, delta: Json) -> Plan[Session]:
        state = yield from self._app_state()
        snapshot = yield from self._reading(id, 1).into(lambda snapshot: snapshot)
        session = self._session(id, state | _state(snapshot.others) | delta, time.time())
        mark = Guard.of(snapshot), Head(0, snapshot.tail.end)
        try:
            yield from self._save(session, mark, [], delta, session.last_update_time)
        except RevisionMismatchError:
            raise AlreadyExistsError(f"the session {id} exists already") from None
        yield from self.save_app_state(delta)
        return session

    def get(self, id: str, config: GetSessionConfig) -> Plan[Session | None]:
        since, limit = config.after_timestamp, config.num_recent_events
        state = yield from self._app_state()

        def build(snapshot: Snapshot) -> Session | None:
            if not (head := snapshot.head.memory):
                return None
            events = (Event.model_validate_json(each.content) for each in snapshot.tail.messages)
            session = self._session(head.namespace[-1], state | _state(snapshot.others), head.value["updated"])
            session.events = [each for each in events if since is None or each.timestamp >= since][:limit][::-1]
            _set_mark(session, (Guard.of(snapshot), Head.of(snapshot)))
            return session

        return (yield from self._reading(id, limit if limit is not None and since is None else ALL).into(build))

    def sessions(self) -> Plan[list[Session]]:
        state = yield from self._app_state()

        def build(snapshot: Snapshot) -> list[Session]:
            by_namespace: dict[Labels, list[Memory]] = {}
            for record in snapshot.others:
                by_namespace.setdefault(record.namespace, []).append(record)
            shared = state | _state(by_namespace.get(self.at("user"), ()))
            sessions = []
            for head in snapshot.others:
                if head.key == HEAD and head.namespace[:-1] == self.at("sessions"):
                    own = _state(by_namespace.get((*head.namespace, "state"), ()))
                    sessions.append(self._session(head.namespace[-1], shared | own, head.value["updated"]))
            return sorted(sessions, key=lambda session: (session.last_update_time, session.id))

        lists = [_all_but_events(self.at())]
        return (yield from Reading(self.client, self.owner, self.at(), 0, lists).into(build))

    def append(self, session: Session, events: Sequence[Json], delta: Json, updated: float) -> Plan[None]:
        mark = _mark_of(session) or (yield from self._find_mark(session))
        try:
            yield from self._save(session, mark, events, delta, updated)
        except (RevisionMismatchError, StaleEpochError, OwnerClosedError) as cause:
            raise _stale() from cause

    def save_app_state(self, delta: Json) -> Plan[None]:
        """No batch spans owners. This one comes second, so that a stale session saves nothing."""
        puts = [
            Put(self.at("app"), _STATE + key, {"value": value}, keep_until_erased=True, index=False)
            for key, value in delta.items()
            if key.startswith(State.APP_PREFIX)
        ]
        try:
            if puts:
                yield from _calls.batch(self.client, self.app_owner, puts)
        except LetheError as cause:
            raise OutcomeUnknownError(f'the session was saved, but its "app:" state may not be: {cause}') from cause

    def read_state(self, owner: str, namespace: Labels) -> Plan[Json]:
        reading = Reading(self.client, owner, namespace, 0, [_all_but_events(namespace)])
        return reading.into(lambda snapshot: _state(snapshot.others))

    def _app_state(self) -> Plan[Json]:
        try:
            return (yield from self.read_state(self.app_owner, self.at("app")))
        except ForbiddenError as cause:
            raise ForbiddenError(f'sessions read "app:" state from the owner {self.app_owner!r}: {cause}') from cause

    def _reading(self, id: str, events: int) -> Reading:
        states = [_all_but_events((*self.thread(id), "state")), _all_but_events(self.at("user"))]
        return Reading(self.client, self.owner, self.thread(id), events, states, self.at())

    def _session(self, id: str, state: Json, updated: float) -> Session:
        return Session(app_name=self.app_name, user_id=self.user_id, id=id, state=state, last_update_time=updated)

    def _find_mark(self, session: Session) -> Plan[_Mark]:
        """A session that was listed, or has been through JSON, has only its time to show that it is current."""
        snapshot = yield from Reading(self.client, self.owner, self.thread(session.id), 0).into(lambda found: found)
        if not snapshot.head.memory or snapshot.head.memory.value["updated"] != session.last_update_time:
            raise _stale()
        return Guard.of(snapshot), Head.of(snapshot)

    def _save(self, session: Session, mark: _Mark, events: Sequence[Json], delta: Json, updated: float) -> Plan[None]:
        (guard, head), thread, user = mark, self.thread(session.id), self.at("user")
        texts = [encode(event).decode() for event in events]  # which Pydantic reads as they are
        puts = head.appending(thread, self.lifetime, texts, updated=updated)
        puts.append(self.lifetime.put(user, user, HEAD, {}))  # the user's state lives as long as their last session
        for key, value in delta.items():
            if len(encode({"value": value})) > _MAX_VALUE:  # the store would refuse an app's only after the events
                raise TooLargeError(f"the state's {key!r} has over 1 MiB as JSON; keep it as an artifact")
            if not key.startswith(State.APP_PREFIX):
                where = (user, user) if key.startswith(State.USER_PREFIX) else (thread, (*thread, "state"))
                puts.append(self.lifetime.put(*where, _STATE + key, {"value": value}))
        written, *_ = yield from _calls.batch(self.client, self.owner, puts, guard=guard.over(thread, user))
        session.last_update_time = updated
        _set_mark(session, (guard, Head(written.revision, head.next + len(events))))


# ADK keeps this field for a store's version of the session. Its copies and BufferedSessionService pass on no other.


def _set_mark(session: Session, mark: _Mark) -> None:
    session._storage_update_marker = json.dumps({"lethe": mark})


def _mark_of(session: Session) -> _Mark | None:
    if not (marker := session._storage_update_marker or "").startswith('{"lethe"'):
        return None
    guard, head = json.loads(marker)["lethe"]
    return Guard(*guard), Head(*head)


def _stale() -> StaleSessionError:
    return StaleSessionError("the session was changed, deleted or erased, or has expired, since it was read")


def _all_but_events(namespace: Labels) -> List:
    return List(namespace, order="key", end="0", limit=PAGE)


def _state(records: Iterable[Memory]) -> Json:
    return {each.key.removeprefix(_STATE): each.value["value"] for each in records if each.key.startswith(_STATE)}


def _lasting(delta: Json) -> Json:
    return {key: value for key, value in delta.items() if not key.startswith(State.TEMP_PREFIX)}
