"""The latest erases of owners and namespaces that this process has had confirmed. Later work surely follows them."""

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
