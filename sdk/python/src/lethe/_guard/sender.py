"""Sends one owner's batch under the guard of its run."""

import contextlib
from collections.abc import Collection
from dataclasses import replace
from typing import Any

from .. import _calls
from .._errors import ConflictError, ForbiddenError, LetheError, OutcomeUnknownError, StaleEpochError
from .._operations import EraseKey, Get, Operation, Put
from .._results import Json
from .._session import Plan, Session
from .notes import LOOKS, Guard, Notes
from .visits import Visit


class Sender:
    """Without a guard, as outside any run, it only sends."""

    def __init__(
        self,
        session: Session,
        guard: Guard | None,
        owner: str,
        valid_for: float | None,
        within: Collection[Visit] = (),
    ) -> None:
        """Another's delete of any thread that the run has read ends its puts. So does its own of those within."""
        self._within = within
        self._session, self._guard, self._owner, self._valid_for = session, guard, owner, valid_for

    def send(self, ops: list[Operation]) -> Plan[list[Any]]:
        """A read that has failed beside the writes has its error for a result."""
        if not (guard := self._guard):
            return (yield from self._batch(ops))
        puts, deletes = [op for op in ops if isinstance(op, Put)], [op for op in ops if isinstance(op, EraseKey)]
        if puts:
            results = yield from self._put(guard, ops, puts)
        else:
            if deletes and guard.run.by_id and self._owner not in guard.owners:  # it may be a known one's other name
                with contextlib.suppress(LetheError):  # a delete works where a get may not, as by a retired name
                    yield from self._look(guard, deletes[0])
            results = yield from self._batch(ops)
        for op, result in zip(ops, results, strict=True):
            guard.note(self._owner, op, result)
        return results

    def _put(self, guard: Guard, ops: list[Operation], puts: list[Put]) -> Plan[list[Any]]:
        try:
            try:
                notes = yield from self.notes(guard, puts[0])
                return (yield from self._attempt(guard, notes, ops, puts, again=False))
            except ConflictError:  # the name stands for another owner after a re-key, or the guard must be whole
                yield from self._look(guard, puts[0])
                notes = yield from self.notes(guard, puts[0])
                return (yield from self._attempt(guard, notes, ops, puts, again=True))
        except ForbiddenError:
            return (yield from self._put_blindly(guard, ops, puts))

    def notes(self, guard: Guard, named: Put | Get) -> Plan[Notes]:
        """A run's input may be its user's data, so an erase counts from its start, whatever it has read."""
        for _ in range(LOOKS):
            if (notes := guard.owners.get(self._owner)) and notes.unerased:
                break
            yield from self._look(guard, named)
        return guard.owners[self._owner]

    def _look(self, guard: Guard, named: Put | EraseKey | Get) -> Plan[None]:
        """Reads the owner's id and epoch. The run does not see the item."""
        guard.read(
            self._owner, (yield from _calls.single(self._session, self._owner, Get(named.namespace, named.key))), []
        )

    def _put_blindly(self, guard: Guard, ops: list[Operation], puts: list[Put]) -> Plan[list[Any]]:
        """The key cannot ask who the owner is, but the run may have read them with another."""
        for notes in reversed(guard.run.by_id.copy().values()):
            with contextlib.suppress(ConflictError):  # they are another owner's
                results = yield from self._attempt(guard, notes, ops, puts, again=True)
                guard.owners[self._owner] = notes
                return results
        try:
            return (
                yield from self._batch([replace(op, if_owner_epoch=0) if isinstance(op, Put) else op for op in ops])
            )
        except StaleEpochError as error:
            raise StaleEpochError(
                "the owner was erased, perhaps during the run; let the key read, to tell when"
            ) from error

    def _attempt(
        self, guard: Guard, notes: Notes, ops: list[Operation], puts: list[Put], *, again: bool
    ) -> Plan[list[Any]]:
        return (yield from self._batch(ops, notes.guard(puts, self._within, whole=again)))

    def _batch(self, ops: list[Operation], guard: Json | None = None) -> Plan[list[Any]]:
        if len(ops) == 1 and not ops[0].writes:  # it may then travel with other tasks' reads
            return [(yield from _calls.single(self._session, self._owner, ops[0], valid_for=self._valid_for))]
        try:
            return (yield from _calls.batch(self._session, self._owner, ops, guard=guard, valid_for=self._valid_for))
        except OutcomeUnknownError as error:
            if error.results is None:
                raise
            return error.results
