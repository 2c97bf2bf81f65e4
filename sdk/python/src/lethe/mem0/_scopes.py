"""Whose a record of mem0 is, and the erase of all that was saved under some ids.

A user_id that is not the owner's name marks its records as a guest's. All the others are the owner's, whatever
user_id they have, since a re-key changes the name and not the values.
"""

import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from mem0.memory.main import _build_session_scope

from .. import _calls
from .._errors import ConflictError, LetheError, RevisionMismatchError, StaleEpochError
from .._guard.notes import Labels
from .._json import Json
from .._operations import Check, EraseKey, Get, List, Operation, Put
from .._results import Memory
from .._user.handles import User
from .._user.log import race
from .._user.reading import MOST, Wanted, read_whole

_GUEST = "lethe:guest"
_NOTICE = "-erasing"  # keeps other user_ids from saving, between the look for them and the erase of the collection
_NOTICE_SECONDS = 60
_MOST_PASSES = 50
_OF_USERS = "memories", "entities", "messages"


class Scope:
    """One user_id's part of an owner's collection."""

    def __init__(self, user: User, root: Labels, user_id: str) -> None:
        self.user, self.root, self.user_id = user, root, user_id
        self._is_guest = user_id != user.owner

    def has(self, value: Json) -> bool:
        return value.get("user_id") == self.user_id or not (self._is_guest or _GUEST in value)

    def filter(self, *, at_floor_6: bool = False) -> Json:
        """Floor 6 has no "$or". The owner then misses what it has saved as a guest, under another name."""
        by_id, unmarked = {"user_id": self.user_id}, {_GUEST: {"$ne": True}}
        if self._is_guest:
            return by_id
        return unmarked if at_floor_6 else {"$or": [by_id, unmarked]}

    def as_read(self, value: Json) -> Json:
        return {name: part for name, part in value.items() if name != _GUEST} | {"user_id": self.user_id}

    def as_stored(self, value: Json) -> Json:
        return self.as_read(value) | ({_GUEST: True} if self._is_guest else {})

    def save_new(self, puts: Sequence[Put]) -> None:
        """Waits while another user_id, who has found itself alone, erases the collection."""
        revision = 0
        for rest in race():
            time.sleep(rest)
            with suppress(RevisionMismatchError):
                self.user.batch([Check(self.root, _NOTICE, if_revision=revision), *puts])
                return
            [found] = self._ask(Get(self.root, _NOTICE))
            revision = found.memory.revision if found and found.memory.value == self.user_id else 0

    def erase(self, ids: Json) -> None:
        """The ids are an agent_id, a run_id, both or none."""
        if ids or not self._erase_collection():
            self._erase_keys(ids)

    def _erase_collection(self) -> bool:
        """Is atomic, and also takes what was derived from expired memories. False if it might take another's."""
        if self._is_shared():
            return False
        try:
            self._ask(Put(self.root, _NOTICE, self.user_id, ttl=_NOTICE_SECONDS, if_revision=0, index=False))
        except LetheError:  # an erase may work where a put does not, as on a full disk
            return False
        if self._is_shared():
            self.user.erase_key(self.root, _NOTICE)
            return False
        work = self.user._work
        try:
            work.run(work.erase_namespace(self.root), writes=True)
        except StaleEpochError:  # a stale handle may still delete
            work.run(_calls.erase_namespace(work.client, work.owner, self.root), writes=True)
        return True

    def _is_shared(self) -> bool:
        of_others: Json = {"user_id": {"$ne": self.user_id}} | ({} if self._is_guest else {_GUEST: True})
        pages = self._ask(*(List((*self.root, kind), filter=of_others, limit=1) for kind in _OF_USERS))
        return any(page.memories or page.cursor for page in pages)

    def _erase_keys(self, ids: Json) -> None:
        """An add may draw a memory from those that are about to go, so this ends only once it finds none."""
        for _ in range(_MOST_PASSES):
            if not (erases := [EraseKey(each.namespace, each.key) for each in self._records(ids)]):
                return
            for at in range(0, len(erases), MOST):
                self.user.batch(erases[at : at + MOST])
        raise ConflictError("others kept adding memories, so the latest of those are left; delete again")

    def _records(self, ids: Json) -> list[Memory]:
        """History goes with its memory. What has outlived its memory shows no ids, and nothing reads it, so it goes."""
        history = self._read("history")  # first, so that no row is newer than the list of memories
        memories, entities, messages = map(self._read, _OF_USERS)
        wanted, live = _parts(_build_session_scope(ids)), {each.key for each in memories}
        return [
            *(each for each in (*memories, *entities) if self.has(each.value) and wanted <= _ids_in(each.value)),
            *(each for each in messages if self._has_message(each) and wanted <= _parts(each.namespace[-1])),
            *(row for row in history if row.namespace[-1] not in live),
        ]

    def _has_message(self, message: Memory) -> bool:
        """Those of earlier releases have their user_id only in their namespace."""
        return self.has(message.value) or _ids_in({"user_id": self.user_id}) <= _parts(message.namespace[-1])

    # The handle holds nothing of what these two read.

    def _read(self, kind: str) -> list[Memory]:
        work, namespace = self.user._work, (*self.root, kind)
        wanted = Wanted(List(namespace, order="key"))
        plan = read_whole(work.client, work.owner, Get(namespace, "-"), [wanted], lambda snapshot: snapshot.lists[0])
        return work.run(plan, writes=False)

    def _ask(self, *ops: Operation) -> list[Any]:
        work = self.user._work
        return work.run(_calls.batch(work.client, work.owner, ops), writes=False)


def _ids_in(value: Json) -> set[str]:
    return _parts(_build_session_scope(value))


def _parts(scope: str) -> set[str]:
    """Of a text such as "run_id=1&user_id=ana"."""
    return set(scope.split("&")) - {""}
