"""A run's guard as JSON, for a worker that no context reaches. It has the form of the HTTP API's guard."""

import json
from dataclasses import replace

from .._client import Lethe
from .._errors import InvalidRequestError
from .._guard.notes import Name, Notes, Read, Run
from .._guard.sender import Sender
from .._operations import Get
from .._results import Json
from .._session import Plan
from ._runs import threads_around


def hand_over(client: Lethe, run: Run, owner: str) -> Plan[str]:
    """The owner's epoch dates the run's start, so the worker needs no clock."""
    guard = run.through(client)
    notes = yield from Sender(client, guard, owner, None).notes(guard, Get((), "-"))
    return json.dumps(notes.whole_guard(threads_around()))


def take_over(run: Run, text: str, *, is_new: bool) -> None:
    """Adds a guard to what the run knows. A run that is not new may have begun before the guard did."""
    try:
        given = json.loads(text)
        first = Notes(str(given["owner_id"]), run.start, run.own_deletes, int(given["epoch"]), int(given.get("era", 0)))
        reads = [_read(each) for each in given["reads"]]
        deletes = {(_name(each), int(each["epoch"]), int(each.get("era", 0))) for each in given["deletes"]}
    except (KeyError, TypeError, ValueError) as error:
        raise InvalidRequestError("this is no guard; give resume the text that guard_for returned") from error
    notes = run.by_id.setdefault(first.owner_id, replace(first, unerased=is_new))
    with notes.lock:
        notes.epoch, notes.era = min(notes.epoch, first.epoch), min(notes.era, first.era)
        notes.deletes |= deletes
        notes.handed_at = first.epoch if notes.handed_at is None else min(notes.handed_at, first.epoch)
    notes.add(reads)


def _name(given: Json) -> Name:
    return tuple(given["namespace"]), given["key"]


def _read(given: Json) -> Read:
    ancestors = tuple(map(_name, given.get("ancestors", ())))
    epoch, revision, era = int(given["epoch"]), int(given["revision"]), int(given.get("era", 0))
    return Read(_name(given), epoch, revision, bool(given.get("derived")), ancestors, era)
