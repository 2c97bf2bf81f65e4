"""A thread's delete ends every visit to it that had begun. A run that has itself deleted it may begin another."""

import threading
from typing import NamedTuple

from .._results import Erased


class Visit(NamedTuple):
    """A run's use of a thread, between its own deletes of that. A graph stays in the one that it was called in."""

    thread_id: str
    input: str  # the inputs of a sequence's batch share a run, but none knows of another's deletes
    deletes: int  # how many came before it


class OwnDeletes:
    """The deletes of threads that a run has made from outside them."""

    def __init__(self) -> None:
        self._made: dict[tuple[str, str], list[Erased]] = {}
        self._waiting: dict[tuple[str, str, str, int], Erased] = {}  # by the epoch of the delete before
        self._namespaces: dict[tuple[str, str], tuple[str, ...]] = {}  # by the thread's id and the owner's
        self._lock = threading.Lock()

    def note(self, thread_id: str, namespace: tuple[str, ...], input: str, erased: Erased, after: int | None) -> None:
        """A delete that came after another counts only once that does. Their replies may come in any order."""
        with self._lock:
            made, owner_id = self._made.setdefault((thread_id, input), []), erased.owner_id
            self._namespaces[thread_id, owner_id] = namespace
            if after and not any((each.owner_id, each.epoch) == (owner_id, after) for each in made):
                self._waiting[thread_id, input, owner_id, after] = erased
                return
            made.append(erased)
            while later := self._waiting.pop((thread_id, input, owner_id, made[-1].epoch), None):
                made.append(later)

    def latest_visit(self, thread_id: str, input: str) -> Visit:
        return Visit(thread_id, input, len(self._made.get((thread_id, input), ())))

    def epoch_before(self, visit: Visit, owner_id: str) -> int:
        """That of the delete which the visit began after."""
        return max((each.epoch for each in self._of(visit)[: visit.deletes] if each.owner_id == owner_id), default=0)

    def last_after(self, visit: Visit, owner_id: str) -> Erased | None:
        """Gives the latest of the deletes since the visit began. No delete by another lies between."""
        later = (each for each in self._of(visit)[visit.deletes :] if each.owner_id == owner_id)
        return max(later, key=lambda each: each.epoch, default=None)

    def latest_by_thread(self, owner_id: str) -> dict[tuple[str, ...], Erased]:
        with self._lock:
            made = [(id, each) for (id, _), all in self._made.items() for each in all if each.owner_id == owner_id]
            made.sort(key=lambda pair: pair[1].epoch)
            return {self._namespaces[id, owner_id]: each for id, each in made}

    def _of(self, visit: Visit) -> list[Erased]:
        return self._made.get((visit.thread_id, visit.input), [])
