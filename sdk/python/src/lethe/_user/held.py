"""What a handle has read or saved, and whether another's erase has covered any of it.

A run's guard lists its reads in each put, so a long thread would cost the square of its length. A handle instead
names the last epoch at which all that it holds was unerased. Only if the owner has had an erase since does it look.
"""

import threading
from collections.abc import Iterable
from enum import Enum, auto
from typing import NamedTuple

from .. import _calls
from .._clock import elapsed
from .._errors import StaleEpochError
from .._guard.evidence import around, is_rewrite, last_erase, live_revisions
from .._guard.notes import Labels, Name
from .._session import Plan, Session

_SLACK = 900.0  # seconds; more than a call may take, and clocks may differ
_MOST_VANISHED = 200  # each takes a request, to tell its expiry from an erase

NO_REVISION = 0
"""Stands for a name that had no record, or whose record the handle has erased. Its erase counts all the same."""


class Kind(Enum):
    """A record that goes with a source leaves no trace under its name. So it matters whether it may have one."""

    SOURCELESS = auto()  # a thread's own record, or one that is known to have gone otherwise
    PLAIN = auto()  # another's put may give it a source
    DERIVED = auto()


class _Version(NamedTuple):
    epoch: int  # at which it was read or saved
    kind: Kind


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

    def read(self, epoch: int, records: Iterable[tuple[Name, int, Kind]]) -> None:
        """Takes each record's name, revision and kind."""
        with self._lock:
            self._late_replies += epoch < self.latest
            self.latest = max(self.latest, epoch)
            for name, revision, kind in records:
                self._versions.setdefault(name, {}).setdefault(revision, _Version(epoch, kind))
                if self.sound_at is None or epoch < self.sound_at:
                    self.sound_at = epoch

    def saved(self, epoch: int, name: Name, revision: int, kind: Kind) -> None:
        with self._lock:
            if epoch == self.sound_at:  # so the new version can stand for the earlier ones
                earlier = self._versions.pop(name, {})
                erased = earlier.pop(NO_REVISION, None)
                if erased and erased.kind is Kind.DERIVED:  # but it lacks that one's sources
                    self._versions[name] = {NO_REVISION: erased}
                if _any_derived(earlier.values()):
                    kind = Kind.DERIVED
        self.read(epoch, [(name, revision, kind)])

    def has_plain(self, name: Name) -> bool:
        with self._lock:
            return any(each.kind is Kind.PLAIN for each in self._versions.get(name, {}).values())

    def erased(self, epoch: int, namespace: Labels, key: str | None = None) -> None:
        """Excuses an erase of the handle's own: of a key, or else of a namespace. The handle still holds the names."""
        with self._lock:
            self._own_erases.add(epoch)
            self.latest = max(self.latest, epoch)
            if self.sound_at is None or not self._made_all(self.sound_at, epoch):
                return  # another's came before it, and may have taken the same records
            self.sound_at = max(self.sound_at, epoch)
            if key is None:
                covered = [name for name in self._versions if name[0][: len(namespace)] == namespace]
            else:
                covered = [(namespace, key)]
            for name in covered:
                self._keep_only_name(name, before=epoch)

    def catch_up(self) -> Plan[None]:
        """Makes it sound at the latest epoch, or raises StaleEpochError."""
        with self._lock:
            sound_at, epoch, late_replies = self.sound_at, self.latest, self._late_replies
            if sound_at is None:
                return
            if self._made_all(sound_at, epoch):
                self.sound_at = epoch
                return
            held = {name: dict(versions) for name, versions in self._versions.items()}
        live = yield from self._live(held)
        if sum(bool(versions.keys() - {NO_REVISION} - live) for versions in held.values()) > _MOST_VANISHED:
            raise _stale(f"over {_MOST_VANISHED} records that this handle holds have gone, perhaps by an erase")
        for name, versions in held.items():
            if gone := {revision: version for revision, version in versions.items() if revision not in live}:
                since = max(sound_at, min(version.epoch for version in gone.values()))
                if (yield from self.was_erased(name, since)):
                    raise _stale("something that this handle has read or saved was erased since")
                yield from self._check_sources(name, gone)
        with self._lock:
            if self._late_replies == late_replies:
                self.sound_at = epoch

    def was_erased(self, name: Name, since: int) -> Plan[bool]:
        """By another, after that epoch. An erase of the handle's own excuses only itself."""
        within, before = elapsed() - self._began + _SLACK, None
        while True:
            last = yield from last_erase(self._session, self._owner, name, within, before)
            if last is None or last.epoch <= since:
                return False
            if last.epoch not in self._own_erases:
                return True
            before = last.epoch

    def _made_all(self, after: int, up_to: int) -> bool:
        return all(epoch in self._own_erases for epoch in range(after + 1, up_to + 1))

    def _live(self, held: dict[Name, dict[int, _Version]]) -> Plan[set[int]]:
        revisions = [revision for versions in held.values() for revision in versions if revision != NO_REVISION]
        if not revisions:
            return set()
        scope = around({namespace for namespace, _ in held})
        return (yield from live_revisions(self._session, self._owner, scope, min(revisions))).revisions

    def _check_sources(self, name: Name, gone: dict[int, _Version]) -> Plan[None]:
        if _any_derived(gone.values()):
            raise _stale("a derived memory that this handle holds has gone, perhaps with a source")
        if plain := [revision for revision, version in gone.items() if version.kind is Kind.PLAIN]:
            now = yield from _calls.get(self._session, self._owner, *name)
            if not is_rewrite(now.memory, min(plain)):
                raise _stale("a memory that this handle holds has gone, perhaps with a source that it was given since")

    def _keep_only_name(self, name: Name, before: int) -> None:
        versions = self._versions.get(name, {})
        if taken := [versions.pop(revision) for revision, each in [*versions.items()] if each.epoch < before]:
            kind = Kind.DERIVED if _any_derived(taken) else Kind.SOURCELESS
            versions[NO_REVISION] = _Version(before, kind)


def _any_derived(versions: Iterable[_Version]) -> bool:
    return any(version.kind is Kind.DERIVED for version in versions)


def _stale(cause: str) -> StaleEpochError:
    return StaleEpochError(f"{cause}; drop what the work holds, and begin again with a new handle")
