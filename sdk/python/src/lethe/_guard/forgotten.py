"""Keeps a run from saving a memory that quotes one which somebody else has erased since the run read it.

The shard holds a put to the erases of its own item and of namespaces. For all other items, the put names an epoch up to
which none of them was erased. Only if the owner has had an erase since does the run look at what that took.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any, NamedTuple

from .. import _calls
from .._clock import elapsed
from .._errors import ConflictError, ForbiddenError, StaleEpochError
from .._operations import EraseKey, Operation, Put
from .._session import Plan, Session
from .evidence import last_erase, not_lived_on
from .notes import Guard, Notes, Read, Run
from .sender import Sender

_PATIENCE = 10.0  # seconds
_PAUSE = 0.005  # seconds
_OF_THE_EPOCH = "the owner is at epoch"  # in that refusal. Any other is the guard's, and final.
_EVER = 10 * 365 * 86400.0  # seconds; a guard that was handed over may have any age


class MemorySender(Sender):
    """For a run's puts to the store. Its checkpoints go without this rule, or housekeeping would drop turns."""

    _deletes = False

    def send(self, ops: list[Operation]) -> Plan[list[Any]]:
        self._deletes = any(isinstance(op, EraseKey) for op in ops)
        if not (self._guard and self._deletes):
            return (yield from super().send(ops))
        self._guard.run.deleting.add(self)
        try:
            return (yield from super().send(ops))
        finally:
            self._guard.run.deleting.discard(self)

    def _attempt(
        self, guard: Guard, notes: Notes, ops: list[Operation], puts: list[Put], *, again: bool
    ) -> Plan[list[Any]]:
        deadline = elapsed() + _PATIENCE
        while elapsed() < deadline:
            if not (unerased := _unerased_until(notes)):
                return (yield from super()._attempt(guard, notes, ops, puts, again=again))
            epoch = min(unerased.values())
            held = [replace(op, if_epoch=epoch) if isinstance(op, Put) else op for op in ops]
            try:
                return (yield from super()._attempt(guard, notes, held, puts, again=again))
            except StaleEpochError as refusal:
                is_of_the_epoch = _OF_THE_EPOCH in str(refusal)
                if not (is_of_the_epoch and (yield from self._catch_up_by_any_key(guard.run, notes, deadline))):
                    raise
        raise ConflictError("others kept erasing the owner's memories, and this put changed nothing; try again")

    def _catch_up_by_any_key(self, run: Run, notes: Notes, deadline: float) -> Plan[bool]:
        """This key may be unable to read. Then the run has read the owner with another, or was handed a guard."""
        guards = run.guards.copy().items()
        others = [(each, name) for each, guard in guards for name, of in guard.owners.copy().items() if of is notes]
        for session, owner in dict.fromkeys([(self._session, self._owner), *others]):
            plan = self._catch_up(session, owner, run, notes, deadline)
            with contextlib.suppress(ForbiddenError):
                yield from plan if session is self._session else _through(session, plan)
                return True
        return False

    def _catch_up(self, session: Session, owner: str, run: Run, notes: Notes, deadline: float) -> Plan[None]:
        now = yield from _calls.get(session, owner, (), "-")
        yield from self._await_own_deletes(run, deadline)
        yield from _Reader(session, owner, now.epoch).clear(notes)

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

    def clear(self, notes: Notes) -> Plan[None]:
        """Notes that no other has erased the items that were read up to its epoch, or raises."""
        doubtful = [read for read, until in _unerased_until(notes).items() if until < self.epoch]
        with notes.lock:
            deletes = notes.deletes.copy()
        own = {each for _, each, _ in deletes}
        for read in (yield from not_lived_on(self.session, self.owner, doubtful)):
            if (yield from self._erased_by_another(read, own)):
                raise _stale("an item has gone since the run read it, as another has erased it")
            is_deleted_here = any(name == read.name and each > read.epoch for name, each, _ in deletes)
            if read.derived and not is_deleted_here:
                raise _stale("an item has gone since the run read it, and may have gone with a source")
        with notes.lock:
            notes.cleared |= dict.fromkeys(doubtful, self.epoch)

    def _erased_by_another(self, read: Read, own: set[int]) -> Plan[bool]:
        """The run's own delete excuses only itself."""
        last = yield from last_erase(self.session, self.owner, read.name, _EVER)
        while last and last.epoch > read.epoch:
            if last.epoch not in own:
                return True
            last = yield from last_erase(self.session, self.owner, read.name, _EVER, last.epoch)
        return False


def _through(client: Any, plan: Plan[None]) -> Plan[None]:
    """A plan's requests bear the key of the client that runs it. A thread keeps that one from blocking a loop."""
    pool = ThreadPoolExecutor(1)
    outcome = pool.submit(client._run, plan)
    pool.shutdown(wait=False)
    while not outcome.done():
        yield _PAUSE
    outcome.result()


def _unerased_until(notes: Notes) -> dict[Read, int]:
    """Gives, for each read of an item, the last epoch up to which surely no other has erased it."""
    with notes.lock:
        past_own: dict[int, int] = {}  # from an epoch, through the run's own deletes that directly follow it
        for epoch in sorted((each for _, each, _ in notes.deletes), reverse=True):
            past_own[epoch - 1] = past_own.get(epoch, epoch)
        reads = [read for read in notes.reads.values() if not read.is_of_thread()]
        epochs = [notes.cleared.get(read, read.epoch) for read in reads]
    return {read: past_own.get(epoch, epoch) for read, epoch in zip(reads, epochs, strict=True)}


def _stale(cause: str) -> StaleEpochError:
    return StaleEpochError(f"{cause}; redo the work in a new run")
