"""Which checkpoint this process last saved in each thread. If it is still the latest, one request can read it all.

A guess has only the keys of records and the names of channels, under a hash. So an erase leaves nothing to forget here.
"""

from collections import OrderedDict
from dataclasses import dataclass

from ..._results import Json
from ._thread import Thread

_THREADS = 4096


@dataclass(slots=True)
class Guess:
    id: str
    channels: Json
    trusted: bool  # the one before was right, as it seldom is where processes take turns


_guesses: OrderedDict[int, Guess] = OrderedDict()


def _key(thread: Thread, ns: str) -> int:
    return hash((thread.owner, thread.at(ns)))


def recall(thread: Thread, ns: str) -> Guess | None:
    return _guesses.get(_key(thread, ns))


def note(thread: Thread, ns: str, id: str, channels: Json) -> None:
    before = _guesses.pop(key := _key(thread, ns), None)
    _guesses[key] = Guess(id, channels, bool(before and before.trusted))
    if len(_guesses) > _THREADS:
        _guesses.popitem(last=False)
