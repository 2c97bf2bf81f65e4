"""The latest erases of owners that this process has had confirmed. Work that begins later surely follows them."""

import threading

from ._results import Erased

_KEPT = 1024

_lock = threading.Lock()
_confirmed: tuple[Erased, ...] = ()


def note(erased: Erased) -> Erased:
    global _confirmed
    with _lock:
        _confirmed = (*_confirmed[1 - _KEPT :], erased)
    return erased


def confirmed() -> tuple[Erased, ...]:
    return _confirmed
