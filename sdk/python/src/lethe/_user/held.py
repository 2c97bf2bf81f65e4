"""What a handle has read or saved, and whether another's erase has covered any of it.

A run's guard lists its reads in each put, so a long thread would cost the square of its length. A handle instead
names the last epoch at which all that it holds was unerased. Only if the owner has had an erase since does it look.
"""

import threading
from collections.abc import Iterable
from typing import NamedTuple

from .._clock import elapsed
from .._errors import StaleEpochError
from .._guard.evidence import around, last_erase, live_revisions
from .._guard.notes import Labels, Name
from .._session import Plan, Session

_SLACK = 900.0  # seconds; more than a call may take, and clocks may differ

NO_REVISION = 0
"""Stands for a name that had no record. Its erase counts all the same."""


class _Version(NamedTuple):
    epoch: int  # at which it was read or saved
    derived: bool


class Held:
    """Reads may be noted at any time. Writes, and `catch_up`, must come one at a time."""

    def __init__(self, session: Session, owner: str) -> None:
        self.sound_at: int | None = None  # no erase by another up to this epoch has covered any of it
        self.latest = 0  # the highest epoch that a reply has shown
        self._session, self._owner, self._began = session, owner, elapsed()
        self._versions: dict[Name, dict[int, _Version]] = {}  # by revision
        self._own_erases: set[int] = set()  # their epochs
        self._late_replies = 0
        self._lock = threading.Lock()

    def read(self, epoch: int, records: Iterable[tuple[Name, int, bool]]) -> None:
        """Takes each record's name, its revision, and whether it is derived."""
        forms = _Version(epoch, False), _Version(epoch, True)
        with self._lock:
            self._late_replies += epoch < self.latest
            self.latest = max(self.latest, epoch)
            for name, revision, derived in records:
                self._versions.setdefault(name, {}).setdefault(revision, forms[derived])
                if self.sound_at is None or epoch < self.sound_at:
                    self.sound_at = epoch

    def saved(self, epoch: int, name: Name, revision: int, derived: bool) -> None:
        with self._lock:
            if epoch == self.sound_at:  # so the earlier versions have nothing more to tell
                earlier = self._versions.pop(name, {})
                derived = derived or any(each.derived for each in earlier.values())
        self.read(epoch, [(name, revision, derived)])

    def erased(self, epoch: int, namespace: Labels, key: str | None = None) -> None:
        """Excuses an erase of the handle's own: of a key, or else of a namespace."""
        with self._lock:
            self._own_erases.add(epoch)
            self.latest = max(self.latest, epoch)
            if self.sound_at != epoch - 1:
                return  # another's came before it, and may have been of the same records
            self.sound_at = epoch
            if key is None:
                covered = [name for name in self._versions if name[0][: len(namespace)] == namespace]
            else:
                covered = [(namespace, key)]
            for name in covered:
                self._forget(name, before=epoch)

    def catch_up(self) -> Plan[None]:
        """Makes it sound at the latest epoch, or raises StaleEpochError."""
        with self._lock:
            if self.sound_at is None or self.sound_at >= self.latest:
                return
            epoch, late_replies = self.latest, self._late_replies
            held = {name: dict(versions) for name, versions in self._versions.items()}
        live = yield from self._live(held)
        for name, versions in held.items():
            if gone := [version for revision, version in versions.items() if revision not in live]:
                yield from self._judge(name, gone)
        with self._lock:
            if self._late_replies == late_replies:
                self.sound_at = epoch

    def _live(self, held: dict[Name, dict[int, _Version]]) -> Plan[set[int]]:
        revisions = [revision for versions in held.values() for revision in versions if revision != NO_REVISION]
        if not revisions:
            return set()
        scope = around({namespace for namespace, _ in held})
        return (yield from live_revisions(self._session, self._owner, scope, min(revisions))).revisions

    def _judge(self, name: Name, gone: list[_Version]) -> Plan[None]:
        """They may as well have been rewritten, or have expired."""
        if any(version.derived for version in gone):
            raise _stale("a derived memory that this handle holds has gone, perhaps with a source")
        since, within = min(version.epoch for version in gone), elapsed() - self._began + _SLACK
        erases: list[int] = []  # the latest first
        while True:
            last = yield from last_erase(self._session, self._owner, name, within, erases[-1] if erases else None)
            if last is None or last.epoch <= since:
                break
            erases.append(last.epoch)
            # The first erase after a read is the one that took it. Only an erase of its own can excuse this one.
            if not any(since < own <= last.epoch for own in self._own_erases):
                break
        firsts = {min((each for each in erases if each > version.epoch), default=0) for version in gone} - {0}
        if not firsts <= self._own_erases:
            raise _stale("something that this handle has read or saved was erased since")
        if firsts:
            with self._lock:
                self._forget(name, before=max(firsts))

    def _forget(self, name: Name, before: int) -> None:
        versions = self._versions.pop(name, {})
        if later := {revision: version for revision, version in versions.items() if version.epoch >= before}:
            self._versions[name] = later


def _stale(cause: str) -> StaleEpochError:
    return StaleEpochError(f"{cause}; drop what the work holds, and begin again with a new handle")
