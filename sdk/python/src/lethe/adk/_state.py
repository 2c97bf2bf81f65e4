"""ADK's state. Each key is a record, so that sessions which share it need no lock."""

from collections.abc import Iterable

from google.adk.sessions import State
from google.adk.sessions._session_util import make_json_safe_state

from .._errors import TooLargeError
from .._guard.notes import Labels
from .._json import Json, encode
from .._operations import Get, List, Put
from .._results import Memory
from .._session import Plan, Session
from .._user.layout import HEAD, fields
from .._user.log import Log
from .._user.reading import Wanted, read_whole

_PREFIX = "-state:"  # below the events' keys, as the head is
_MAX_VALUE = 1 << 20


def root(app_name: str) -> Labels:
    return "adk", app_name


def shared(app_name: str) -> Labels:
    """Has the "user:" state in a user's owner, and the "app:" state in an app's."""
    return *root(app_name), "state"


def own(thread: Labels) -> Labels:
    return *thread, "state"


def as_json(state: Json) -> Json:
    """As ADK's own stores write it, without what is temporary."""
    return make_json_safe_state({key: value for key, value in state.items() if not key.startswith(State.TEMP_PREFIX)})


def in_records(records: Iterable[Memory]) -> Json:
    return {each.key.removeprefix(_PREFIX): fields(each)[0] for each in records if each.key.startswith(_PREFIX)}


def read_shared(client: Session, owner: str, app_name: str) -> Plan[Json]:
    namespace = shared(app_name)
    get, wanted = Get(namespace, HEAD), Wanted(List(namespace))
    return read_whole(client, owner, get, [wanted], lambda snapshot: in_records(snapshot.lists[0]))


def puts_of_user(log: Log, app_name: str, delta: Json) -> tuple[list[Put], list[Put]]:
    """Gives those of the "user:" state, and those of the session's own."""
    users = shared(app_name)
    of_user, of_session = [], []
    for key, value in delta.items():
        record = _PREFIX + key, {"value": value}
        if key.startswith(State.USER_PREFIX):
            of_user.append(Put(users, *record, expires_with=users, index=False))
        elif not key.startswith(State.APP_PREFIX):
            of_session.append(log.put(own(log.namespace), *record))
        elif len(encode(record[1])) > _MAX_VALUE:  # the store would refuse it only after the events are saved
            raise TooLargeError(f"the state's {key!r} has over 1 MiB as JSON; keep it as an artifact")
    return of_user, of_session


def puts_of_app(app_name: str, delta: Json) -> list[Put]:
    return [
        Put(shared(app_name), _PREFIX + key, {"value": value}, keep_until_erased=True, index=False)
        for key, value in delta.items()
        if key.startswith(State.APP_PREFIX)
    ]
