"""Whether a thread was deleted before a run's first read there, or before its own delete."""

import time

from ..._client import Lethe
from ..._clock import elapsed
from ..._guard.evidence import EVER, last_erase
from ..._guard.notes import LOOKS, HandedVisit, Notes, Read, Run
from ..._guard.visits import Visit
from ..._results import Erased, Found, Page
from ..._session import Plan
from .._templates import Labels

_CLOCKS_DIFFER = 2.0  # seconds, at most
_ON_THE_WAY = 10.0  # seconds that a look may take
_WITH_RETRIES = 600.0  # seconds, well over the longest timeout


def epoch_to_guard_from(
    client: Lethe, run: Run, owner: str, thread: Labels, visit: Visit, first: Found | Page
) -> Plan[int]:
    """Gives that of the first read, or the one before a delete that may have come during the run."""
    own = run.own_deletes.epoch_before(visit, first.owner_id)
    surely_before = max(run.start.epoch_of(first.owner_id), own)
    handed = yield from _handed_epoch(client, run.by_id.get(first.owner_id), owner, thread, own)
    epoch = first.epoch if handed is None else min(first.epoch, max(handed, own))
    if epoch <= surely_before:
        return epoch
    for _ in range(LOOKS):
        within = _age(run) + _ON_THE_WAY
        last = yield from last_erase(client, owner, (thread, "-"), within + _CLOCKS_DIFFER)
        age = _age(run)
        if (last.epoch <= surely_before or last.seconds_ago > age) if last else within > age:
            return epoch
    return surely_before


def _handed_epoch(client: Lethe, notes: Notes | None, owner: str, thread: Labels, own: int) -> Plan[int | None]:
    """A resumed run began with the one that gave the guard, or where that last knew the thread to be undeleted."""
    if not notes or notes.handed_at is None:
        return None
    if known := [read.epoch for read in notes.reads.copy().values() if read.name == (thread, "-")]:
        return max(notes.handed_at, *known)
    began = notes.handed_began
    if not began or notes.handed_at <= (surely_before := max(began.epoch, own)):
        return notes.handed_at
    for _ in range(LOOKS):  # for a delete between that run's start and its first read
        within = max(time.time() - began.at, 0) + _ON_THE_WAY + _CLOCKS_DIFFER
        last = yield from last_erase(client, owner, (thread, "-"), within, before=notes.handed_at + 1)
        if not last or last.epoch <= surely_before or last.seconds_ago > time.time() - began.at:
            return notes.handed_at
    return surely_before


def delete_since_read(
    client: Lethe, run: Run, owner: str, thread: Labels, visit: Visit, own: Erased
) -> Plan[int | None]:
    """Gives the epoch of the last delete between the run's read and its own."""
    notes = run.by_id.get(own.owner_id)
    reads = notes.threads.copy() if notes else {}
    if not any((each.thread_id, each.input) == (visit.thread_id, visit.input) for each in reads):
        return None
    since = reads[visit].epoch if visit in reads else run.own_deletes.epoch_before(visit, own.owner_id)
    if own.epoch <= since + 1:
        return None
    last = yield from last_erase(client, owner, (thread, "-"), _age(run) + _WITH_RETRIES, before=own.epoch)
    return last.epoch if last and last.epoch > since else None


def excuse_handed(client: Lethe, run: Run, owner: str, thread: Labels, input: str, own: Erased) -> Plan[None]:
    """A worker may start over as the giver of its guard could, unless another's delete came first."""
    if not (notes := run.by_id.get(own.owner_id)):
        return
    anew = Read.of_thread(thread, own.epoch, own.era)
    for visit in notes.handed_visits(input):
        if (visit.read.name, visit.read.era) == (anew.name, anew.era) and visit.read.epoch < own.epoch:
            last = yield from last_erase(client, owner, anew.name, EVER, before=own.epoch)
            if not last or last.epoch <= visit.read.epoch:
                with notes.lock:
                    notes.reads[HandedVisit(input, anew)] = anew
                    notes.reads.pop(visit, None)


def _age(run: Run) -> float:
    return elapsed() - run.start.elapsed
