"""A call that may work for a run, and cannot tell for which, belongs to every run that is under way in the process.

Its reads go to all of them, and its puts must pass the guards of all.
"""

from collections.abc import Sequence
from weakref import WeakValueDictionary

from .._client import Lethe
from .._guard.notes import Guard, Run
from .._results import Found, Memory, Namespaces, Page
from ._greenlets import is_stray

under_way: WeakValueDictionary[int, Run] = WeakValueDictionary()
"""By their id(). It also has runs that have ended, and are yet to be collected."""


def guard_of_stray(client: Lethe) -> Guard | None:
    if not is_stray():
        return None
    runs = [run for each in under_way.valuerefs() if (run := each()) and run.outermost is not None]
    return _Joint(client, runs) if runs else None


class _Joint(Guard):
    def __init__(self, client: Lethe, runs: list[Run]) -> None:
        super().__init__(Run(min((run.start for run in runs), key=lambda start: start.elapsed)))
        self._guards = [run.through(client) for run in runs]

    def read(self, owner: str, reply: Found | Page | Namespaces, memories: Sequence[Memory]) -> None:
        is_new = reply.owner_id not in self.run.by_id
        super().read(owner, reply, memories)
        for guard in self._guards if memories else ():
            guard.read(owner, reply, memories)
        if is_new:
            self._join(reply.owner_id)

    def _join(self, owner_id: str) -> None:
        joint = self.run.by_id[owner_id]
        all_notes = [notes for guard in self._guards if (notes := guard.run.by_id.get(owner_id))]
        for notes in all_notes:
            joint.add(notes.all_reads(()))
            joint.epoch, joint.era = min(joint.epoch, notes.epoch), min(joint.era, notes.era)
        if len(all_notes) == 1:  # one run's delete is no excuse for another's read
            joint.deletes |= all_notes[0].deletes.copy()
