"""Locks for objects that cannot keep one, since an asyncio.Lock belongs to one event loop."""

import asyncio
from weakref import WeakValueDictionary

_locks: WeakValueDictionary[object, asyncio.Lock] = WeakValueDictionary()


def turn_at(shared: object) -> asyncio.Lock:
    return _locks.setdefault((asyncio.get_running_loop(), id(shared)), asyncio.Lock())
