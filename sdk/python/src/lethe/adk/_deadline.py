"""The deadline of "user:" state, which is that of the user's last session. So a write may only lengthen it.

Every append moves it, and a condition on it would make all of a user's sessions conflict. So a second record has the
longest lifetime that it may have left. That seldom changes, and a writer with the same lifetime need check no more.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import Any

from .._guard.notes import Labels
from .._operations import Check, Get, Operation, Put
from .._results import Memory
from .._user.layout import HEAD, fields

_LONGEST = "-longest"


def deadline_of(record: Memory) -> dict[str, Any]:
    """Gives the options with which a put leaves that record's thread its deadline."""
    return {"expires_at": record.expires_at, "keep_until_erased": record.expires_at is None}


class UserDeadline:
    """As one writer has last seen it. That writer's ttl is None if it keeps its sessions until erased."""

    def __init__(self, namespace: Labels, ttl: float | timedelta | None) -> None:
        self._namespace = namespace
        self._seconds = ttl.total_seconds() if isinstance(ttl, timedelta) else ttl
        self._head: Memory | None = None
        self._longest: Memory | None = None

    def gets(self) -> list[Get]:
        return [Get(self._namespace, HEAD), Get(self._namespace, _LONGEST)]

    def see(self, records: Iterable[Memory]) -> None:
        by_key = {each.key: each for each in records if each.namespace == self._namespace}
        self._head, self._longest = by_key.get(HEAD), by_key.get(_LONGEST)

    def writes(self, puts: Sequence[Put]) -> list[Operation]:
        """Gives what saves the puts, and has the state last as long as a session that is written now."""
        head, longest = self._head, self._longest
        if longest and fields(longest)[0] == self._seconds:
            return [Check(self._namespace, _LONGEST, if_revision=longest.revision), self._put(HEAD, {}), *puts]
        if head and self._outlasts_a_write(head):
            kept = [replace(put, **deadline_of(head)) for put in puts]
            return [Check(self._namespace, HEAD, if_revision=head.revision), *kept] if kept else []
        renewal = self._put(HEAD, {}, if_revision=head.revision if head else 0)
        return [renewal, self._put(_LONGEST, {"seconds": self._seconds}), *puts]

    def _outlasts_a_write(self, head: Memory) -> bool:
        left = (head.expires_at - datetime.now(UTC)).total_seconds() if head.expires_at else math.inf
        return self._seconds is not None and left > self._seconds

    def _put(self, key: str, value: object, if_revision: int | None = None) -> Put:
        return Put(self._namespace, key, value, expires_with=self._namespace, index=False, if_revision=if_revision)
