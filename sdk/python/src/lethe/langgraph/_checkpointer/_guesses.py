"""Where this client last saw each thread's latest checkpoint. From there one request can read the latest whole.

A guess has only the keys of records and the names of channels, under a hash. So an erase leaves nothing to forget here,
and a wrong guess costs only a second request.
"""

from collections import OrderedDict
from typing import NamedTuple

from ..._results import Json
from ._thread import Thread

_THREADS = 4096


class Guess(NamedTuple):
    id: str
    channels: Json


_guesses: OrderedDict[int, Guess] = OrderedDict()


def _key(thread: Thread, ns: str) -> int:
    return hash((id(thread.client), thread.owner, thread.namespace, ns))


def recall(thread: Thread, ns: str) -> Guess | None:
    return _guesses.get(_key(thread, ns))


def note(thread: Thread, ns: str, id: str, channels: Json) -> None:
    _guesses.pop(key := _key(thread, ns), None)
    _guesses[key] = Guess(id, channels)
    if len(_guesses) > _THREADS:
        _guesses.popitem(last=False)
