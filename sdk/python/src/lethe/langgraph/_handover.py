"""A run's guard as JSON, for a worker that no context reaches. It extends the HTTP API's guard."""

import json
import time
from dataclasses import replace

from .._client import Lethe
from .._clock import elapsed
from .._errors import InvalidRequestError
from .._guard.notes import Began, HandedVisit, Name, Notes, Read, Run
from .._guard.sender import Sender
from .._operations import Get
from .._results import Json
from .._session import Plan
from ._runs import threads_around


def hand_over(client: Lethe, run: Run, owner: str, input: str) -> Plan[str]:
    """The owner's epoch dates the run's first read. A worker needs a clock only for a thread's delete before that."""
    guard = run.through(client)
    notes = yield from Sender(client, guard, owner, None).notes(guard, Get((), "-"))
    own = Began(time.time() - (elapsed() - run.start.elapsed), run.start.epoch_of(notes.owner_id))
    began = _earliest(own, notes.handed_began)
    return json.dumps(notes.whole_guard(threads_around(), input) | {"began": began._asdict()})


def take_over(run: Run, text: str, input: str, *, is_new: bool) -> None:
    """Adds a guard to what the run knows. A run that is not new may have begun before the guard did."""
    try:
        given = json.loads(text)
        first = Notes(str(given["owner_id"]), run.start, run.own_deletes, int(given["epoch"]), int(given.get("era", 0)))
        reads = [_read(each) for each in given["reads"]]
        visits = set(given.get("visits", ()))  # the places of those reads; an earlier release gives none
        deletes = {(_name(each), int(each["epoch"]), int(each.get("era", 0))) for each in given["deletes"]}
        began = Began(float(given["began"]["at"]), int(given["began"]["epoch"])) if "began" in given else None
    except (KeyError, TypeError, ValueError) as error:
        raise InvalidRequestError("this is no guard; give resume the text that guard_for returned") from error
    notes = run.by_id.setdefault(first.owner_id, replace(first, unerased=is_new))
    with notes.lock:
        notes.epoch, notes.era = min(notes.epoch, first.epoch), min(notes.era, first.era)
        notes.deletes |= deletes
        notes.handed_at = first.epoch if notes.handed_at is None else min(notes.handed_at, first.epoch)
        if began:  # an earlier release gives none
            notes.handed_began = _earliest(began, notes.handed_began)
        notes.reads |= {HandedVisit(input, read) if at in visits else read: read for at, read in enumerate(reads)}


def _earliest(one: Began, other: Began | None) -> Began:
    return Began(min(one.at, other.at), min(one.epoch, other.epoch)) if other else one


def _name(given: Json) -> Name:
    return tuple(given["namespace"]), given["key"]


def _read(given: Json) -> Read:
    ancestors = tuple(map(_name, given.get("ancestors", ())))
    epoch, revision, era = int(given["epoch"]), int(given["revision"]), int(given.get("era", 0))
    return Read(_name(given), epoch, revision, bool(given.get("derived")), ancestors, era)
