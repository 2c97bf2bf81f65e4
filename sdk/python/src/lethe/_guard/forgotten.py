"""Keeps a run from saving a memory that quotes one which somebody else has erased since the run read it.

The shard holds a put to the erases of its own item and of namespaces. For all other items, the put names an epoch up to
which none of them was erased. Only if the owner has had an erase since does the run look at what that took.
"""

from dataclasses import replace
from typing import Any

from .. import _calls
from .._clock import elapsed
from .._errors import ConflictError, ForbiddenError, StaleEpochError
from .._operations import EraseKey, Operation, Put
from .._session import Plan
from .evidence import last_erase, not_lived_on
from .notes import Guard, Notes, Read, Run
from .sender import Sender

_PATIENCE = 10.0  # seconds
_PAUSE = 0.005  # seconds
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
                try:
                    now = yield from _calls.get(self._session, self._owner, (), "-")
                except ForbiddenError:
                    raise refusal from None
                if now.epoch <= epoch:  # so it was the shard's own check of the guard
                    raise
            yield from self._await_own_deletes(guard.run, deadline)
            yield from self._clear(notes, list(unerased), now.epoch)
        raise ConflictError("others kept erasing the owner's memories, and this put changed nothing; try again")

    def _await_own_deletes(self, run: Run, deadline: float) -> Plan[None]:
        """Until its reply comes, the delete of a parallel task looks like another's."""
        run.deleting.discard(self)  # or two could wait for each other
        while run.deleting and elapsed() < deadline:
            yield _PAUSE
        if self._deletes:
            run.deleting.add(self)

    def _clear(self, notes: Notes, reads: list[Read], epoch: int) -> Plan[None]:
        """Notes that no other has erased their items up to the epoch, or raises."""
        since = _unerased_until(notes)
        doubtful = [read for read in reads if since.get(read, read.epoch) < epoch]
        with notes.lock:
            deletes = notes.deletes.copy()
        own = {each for _, each, _ in deletes}
        for read in (yield from not_lived_on(self._session, self._owner, doubtful)):
            if (yield from self._erased_by_another(read, own)):
                raise _stale("an item has gone since the run read it, as another has erased it")
            is_deleted_here = any(name == read.name and each > read.epoch for name, each, _ in deletes)
            if read.derived and not is_deleted_here:
                raise _stale("an item has gone since the run read it, and may have gone with a source")
        with notes.lock:
            notes.cleared |= dict.fromkeys(doubtful, epoch)

    def _erased_by_another(self, read: Read, own: set[int]) -> Plan[bool]:
        """The run's own delete excuses only itself."""
        last = yield from last_erase(self._session, self._owner, read.name, _EVER)
        while last and last.epoch > read.epoch:
            if last.epoch not in own:
                return True
            last = yield from last_erase(self._session, self._owner, read.name, _EVER, last.epoch)
        return False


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
