"""The calls of the saver that depend on store version 7."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from ... import _calls
from ..._operations import EraseKey, Get, Operation
from ..._session import Options, Plan
from ._thread import SAVED, Thread

_OLD_SAVERS_FENCED = 7


def send_with_parts(thread: Thread, ops: Sequence[Operation]) -> Plan[list[Any]]:
    """Sends a batch whose erases mean a part of the thread."""
    with_parts = [replace(op, part=True) if isinstance(op, EraseKey) else op for op in ops]
    return _calls.batch(thread.client, thread.owner, with_parts)


def check_may_prune(thread: Thread) -> Plan[None]:
    """The saver of store version 5 takes an emptied checkpoint for a whole one, so none may be served any more."""
    look = {"get": Get(thread.at("marks"), SAVED).body()}
    body = {"owner": thread.owner, "operations": [look], "if_store_floor": _OLD_SAVERS_FENCED}
    yield from thread.client._call("/v1/memories/batch", body, lambda *_: None, Options())
