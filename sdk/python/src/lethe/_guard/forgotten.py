"""Keeps a run from saving a memory that quotes one which somebody else has erased since the run read it.

The shard holds a put to the erases of its own item and of namespaces. For all other items, the put names an epoch up to
which none of them was erased. Only if the owner has had an erase since does the run look at what that took.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any, NamedTuple

from .. import _calls
from .._clock import MAX_VALIDITY, elapsed
from .._errors import ConflictError, ForbiddenError, LetheError, RevisionMismatchError, StaleEpochError
from .._operations import EraseKey, Get, Operation, Put
from .._session import Plan, Session
from .evidence import EVER, changed, last_erase
from .notes import Guard, Name, Notes, Read, Run, name_of
from .sender import Sender

_PATIENCE = 10.0  # seconds
_PAUSE = 0.005  # seconds
_QUICK_ROUNDS = 2  # later ones ask for a long validity, for which erasers wait, so that the put gets its turn
_NO_REVISION = 2**53 - 1


class _Round(NamedTuple):
    epoch: int  # that the put has named
    refusal: str
    number: int
    deadline: float  # of all rounds


class MemorySender(Sender):
    """For a run's puts to the store. Its checkpoints go without this rule, or housekeeping would drop turns."""

    _deletes = False

    def send(self, ops: list[Operation]) -> Plan[list[Any]]:
        self._deletes = any(isinstance(op, EraseKey) for op in ops)
        if not (self._guard and self._deletes):
            return (yield from super().send(ops))
        yield from self._note_sources(self._guard, ops)
        self._guard.run.deleting.add(self)
        try:
            return (yield from super().send(ops))
        finally:
            self._guard.run.deleting.discard(self)

    def _note_sources(self, guard: Guard, ops: list[Operation]) -> Plan[None]:
        """A search shows none, and after the delete nothing will. If this fails, they stay in doubt."""
        if not (notes := guard.owners.get(self._owner)):
            return
        deleted = {name_of(op) for op in ops if isinstance(op, EraseKey)}
        with notes.lock:
            hits = {read.name for read in notes.reads.values() if read.derived and not read.ancestors}
        if gets := [Get(*name) for name in hits & deleted]:
            with contextlib.suppress(LetheError):
                replies = yield from _calls.batch(self._session, self._owner, gets)
                notes.sources.update({each.memory.revision: each.memory.ancestors for each in replies if each.memory})

    def _attempt(
        self, guard: Guard, notes: Notes, ops: list[Operation], puts: list[Put], *, again: bool
    ) -> Plan[list[Any]]:
        deadline, rounds = elapsed() + _PATIENCE, 0
        while elapsed() < deadline:
            if not (unerased := _unerased_until(notes)):
                return (yield from super()._attempt(guard, notes, ops, puts, again=again))
            epoch, rounds = min(unerased.values()), rounds + 1
            held = [replace(op, if_epoch=epoch) if isinstance(op, Put) else op for op in ops]
            try:
                return (yield from super()._attempt(guard, notes, held, puts, again=again))
            except StaleEpochError as refusal:
                failed = _Round(epoch, str(refusal), rounds, deadline)
                if not (yield from self._catch_up_by_any_key(guard.run, notes, failed)):
                    raise
        raise ConflictError("others kept erasing the owner's memories, and this put changed nothing; try again")

    def _catch_up_by_any_key(self, run: Run, notes: Notes, failed: _Round) -> Plan[bool]:
        """This key may be unable to read. Then the run has read the owner with another, or was handed a guard."""
        guards = run.guards.copy().items()
        others = [(each, name) for each, guard in guards for name, of in guard.owners.copy().items() if of is notes]
        for session, owner in dict.fromkeys([(self._session, self._owner), *others]):
            plan = self._catch_up(session, owner, run, notes, failed)
            with contextlib.suppress(ForbiddenError):
                return (yield from plan if session is self._session else _through(session, plan))
        return False

    def _catch_up(self, session: Session, owner: str, run: Run, notes: Notes, failed: _Round) -> Plan[bool]:
        """Tells whether to try again. If the owner is still at the put's epoch, the refusal was the guard's."""
        now = yield from _calls.get(session, owner, (), "-")
        if now.epoch <= failed.epoch:
            return False
        yield from self._await_own_deletes(run, failed.deadline)
        valid_for = MAX_VALIDITY if failed.number > _QUICK_ROUNDS else None
        yield from _Reader(session, owner, now.epoch, failed.refusal).clear(notes, valid_for)
        return True

    def _await_own_deletes(self, run: Run, deadline: float) -> Plan[None]:
        """Until its reply comes, the delete of a parallel task looks like another's."""
        run.deleting.discard(self)  # or two could wait for each other
        while run.deleting and elapsed() < deadline:
            yield _PAUSE
        if self._deletes:
            run.deleting.add(self)


class _Reader(NamedTuple):
    session: Session
    owner: str
    epoch: int  # that it has just seen
    refusal: str  # which may name a wider cause

    def clear(self, notes: Notes, valid_for: float | None) -> Plan[None]:
        """Notes that no other has erased the items that were read, or their sources, up to its epoch. Or it raises."""
        doubtful = [read for read, until in _unerased_until(notes).items() if until < self.epoch]
        with notes.lock:
            own = {each for _, each, _ in notes.deletes}
        for read, lives_on in (yield from changed(self.session, self.owner, doubtful, valid_for)).items():
            if not lives_on and (yield from self._erased_by_another(read.name, read.epoch, own)):
                raise self._stale("an item has gone since the run read it, as another has erased it")
            sources = read.ancestors or notes.sources.get(read.revision, ())
            for source in sources:
                if (yield from self._erased_by_another(source, read.epoch, own)):
                    raise self._stale("a source that an item had when the run read it was erased")
            if read.derived and not sources:
                if not lives_on:
                    raise self._stale("an item has gone since the run read it, and may have gone with a source")
                yield from self._check_sources_kept(notes, read)
        with notes.lock:
            notes.cleared |= dict.fromkeys(doubtful, self.epoch)

    def _stale(self, cause: str) -> StaleEpochError:
        return StaleEpochError(f"{cause}; redo the work in a new run (the cluster said: {self.refusal})")

    def _erased_by_another(self, name: Name, since: int, own: set[int]) -> Plan[bool]:
        """The run's own delete excuses only itself."""
        last = yield from last_erase(self.session, self.owner, name, EVER)
        while last and last.epoch > since:
            if last.epoch not in own:
                return True
            last = yield from last_erase(self.session, self.owner, name, EVER, last.epoch)
        return False

    def _check_sources_kept(self, notes: Notes, read: Read) -> Plan[None]:
        """Only the shard knows whether a rewrite has dropped one. Its guard tells a put, also one that cannot apply."""
        never = Put(*read.name, {}, ttl=1, index=False, if_revision=_NO_REVISION)
        with contextlib.suppress(RevisionMismatchError):
            yield from _calls.batch(self.session, self.owner, [never], guard=notes.guard_of(read))


def _through(client: Any, plan: Plan[bool]) -> Plan[bool]:
    """A plan's requests bear the key of the client that runs it. A thread keeps that one from blocking a loop."""
    pool = ThreadPoolExecutor(1)
    outcome = pool.submit(client._run, plan)
    pool.shutdown(wait=False)
    while not outcome.done():
        yield _PAUSE
    return bool(outcome.result())


def _unerased_until(notes: Notes) -> dict[Read, int]:
    """Gives, for each read of an item, the last epoch up to which surely no other has erased it."""
    with notes.lock:
        past_own: dict[int, int] = {}  # from an epoch, through the run's own deletes that directly follow it
        for epoch in sorted((each for _, each, _ in notes.deletes), reverse=True):
            past_own[epoch - 1] = past_own.get(epoch, epoch)
        reads = [read for read in notes.reads.values() if not read.is_of_thread()]
        epochs = [notes.cleared.get(read, read.epoch) for read in reads]
    return {read: past_own.get(epoch, epoch) for read, epoch in zip(reads, epochs, strict=True)}
