"""Whose a record of mem0 is, and the erase of all that was saved under some ids.

Each record says whether its user_id was the owner's name, or a guest's. The owner's stay the owner's whatever
user_id they have, since a re-key changes the name and not the values. Records of earlier releases do not say, so
Lethe is asked whether their user_id is another name of the owner.

A memory is derived from an anchor for each way to delete it. What a program derives from the memory then has those
among its ancestors, and goes with their erase even after the memory has expired.
"""

import ast
import hashlib
import json
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import combinations
from typing import Any
from urllib.parse import unquote

from mem0.memory.main import _build_session_scope

from .. import _calls
from .._errors import (
    ConflictError,
    ForbiddenError,
    InvalidRequestError,
    LetheError,
    NameRetiredError,
    RevisionMismatchError,
    StaleEpochError,
    TooLargeError,
)
from .._guard.notes import Labels, Name
from .._json import Json
from .._operations import Check, EraseKey, Get, List, Operation, Put
from .._results import Memory
from .._user.handles import User
from .._user.log import race
from .._user.reading import MOST, Wanted, read_whole
from ._filters import all_of

_GUEST = "lethe:guest"
_NOTICE = "-erasing"  # keeps other user_ids from saving, between the look for them and the erase of the collection
_NOTICE_SECONDS = 60
_ANCHOR_SECONDS = 0.001  # a source must be live only within the batch
_MOST_PASSES = 50
_OF_USERS = "memories", "entities", "messages"


class Scope:
    """One user_id's part of an owner's collection."""

    def __init__(self, user: User, root: Labels, user_id: str) -> None:
        self.user, self.root, self.user_id = user, root, user_id
        self._is_guest = user_id != user.owner
        self._is_owners_name = {user_id: True}  # by the user_ids that it has met in records of earlier releases
        self._anchors = *root, "scopes"
        user._work.overlook_anchors(self._anchors, (*root, "memories"))

    def has(self, value: Json) -> bool:
        user_id = value.get("user_id")
        if user_id == self.user_id or self._is_guest:
            return user_id == self.user_id
        if _GUEST in value:
            return not value[_GUEST]
        if not isinstance(user_id, str):
            return True
        if user_id not in self._is_owners_name:
            self._is_owners_name[user_id] = self._names_the_owner(user_id)
        return self._is_owners_name[user_id]

    def _names_the_owner(self, name: str) -> bool:
        work, nothing = self.user._work, List((*self.root, _NOTICE), limit=1)
        try:
            theirs = work.run(_calls.single(work.client, name, nothing), writes=False)
        except NameRetiredError as refusal:  # while a re-key is open, the owner has two names that may succeed it
            return (successor := _successor_in(refusal)) is not None and self._names_the_owner(successor)
        except ForbiddenError as cause:
            raise ForbiddenError(
                f"an earlier release has saved memories here for the user_id {name!r}, which may be this owner's "
                "former name; give that as the user_id, or use a key that may read the owner of that name"
            ) from cause
        except (InvalidRequestError, TooLargeError):
            return False
        [ours] = self._ask(nothing)
        return bool(theirs.owner_id == ours.owner_id)

    def filter(self) -> Json:
        """Selects all that it has, and those records of earlier releases whose user_id it has yet to meet."""
        by_id, no_guests = {"user_id": self.user_id}, {_GUEST: {"$ne": True}}
        strangers = [name for name, is_owners in self._is_owners_name.items() if not is_owners]
        if self._is_guest:
            return by_id
        if not strangers:
            return {"$or": [by_id, no_guests]}
        return {"$or": [by_id, {_GUEST: False}, no_guests | {"user_id": {"$nin": strangers}}]}

    def has_any(self, namespace: Labels, where: Json) -> bool:
        [page] = self._ask(List(namespace, filter=all_of([self.filter(), where]), limit=1))
        return bool(page.memories)

    def as_read(self, value: Json) -> Json:
        return {name: part for name, part in value.items() if name != _GUEST} | {"user_id": self.user_id}

    def as_stored(self, value: Json) -> Json:
        return self.as_read(value) | {_GUEST: self._is_guest}

    def save_memories(self, puts: Sequence[Put]) -> None:
        derived = [replace(put, derived_from=self._anchors_of(put.value)) for put in puts]
        anchors = dict.fromkeys(name for put in derived for name in put.derived_from)
        self.save_new([*(Put(*name, {}, ttl=_ANCHOR_SECONDS, index=False) for name in anchors), *derived])

    def _anchors_of(self, value: Json) -> list[Name]:
        ids = sorted(_ids_in(value | {"user_id": None}))
        choices = (some for number in range(len(ids) + 1) for some in combinations(ids, number))
        return [self._anchor(some, is_guest=self._is_guest) for some in choices]

    def _anchor(self, ids: Iterable[str], *, is_guest: bool) -> Name:
        """It is a hash, since an ancestor's name lasts as long as what was derived from it."""
        scope = json.dumps([self.user_id if is_guest else None, *sorted(ids)])
        return self._anchors, hashlib.sha256(scope.encode()).hexdigest()[:32]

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
        """A record of an earlier release may be the owner's from before a re-key. A delete by keys takes that too."""
        of_others: Json = {"user_id": {"$ne": self.user_id}} | ({} if self._is_guest else {_GUEST: {"$ne": False}})
        of_guests = of_others if self._is_guest else of_others | {_GUEST: True}  # such a message has no user_id
        filters = zip(_OF_USERS, (of_others, of_others, of_guests), strict=True)
        lists = (List((*self.root, kind), filter=where, limit=1) for kind, where in filters)
        if any(page.memories or page.cursor for page in self._ask(*lists)):
            return True
        unmarked = self._read("messages", {_GUEST: {"$nin": [True, False]}})
        return any(_user_id_of(message) != self.user_id for message in unmarked)

    def _erase_keys(self, ids: Json) -> None:
        """An add may draw a memory from those that are about to go, so this ends only once it finds none."""
        # The owner may have saved as a guest, while it had another name.
        anchors = {self._anchor(_ids_in(ids), is_guest=is_guest) for is_guest in (self._is_guest, True)}
        for _ in range(_MOST_PASSES):
            names = [*((each.namespace, each.key) for each in self._records(ids)), *anchors]
            if not (erases := [EraseKey(*name) for name in names]):
                return
            anchors.clear()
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
            *(each for each in messages if wanted <= _parts(each.namespace[-1]) and self._has_message(each)),
            *(row for row in history if row.namespace[-1] not in live),
        ]

    def _has_message(self, message: Memory) -> bool:
        return self.has({"user_id": _user_id_of(message)} | message.value)

    # The handle holds nothing of what these two read.

    def _read(self, kind: str, where: Json | None = None) -> list[Memory]:
        work, namespace = self.user._work, (*self.root, kind)
        wanted = Wanted(List(namespace, filter=where, order="key"))
        plan = read_whole(work.client, work.owner, Get(namespace, "-"), [wanted], lambda snapshot: snapshot.lists[0])
        return work.run(plan, writes=False)

    def _ask(self, *ops: Operation) -> list[Any]:
        work = self.user._work
        return work.run(_calls.batch(work.client, work.owner, ops), writes=False)


def _successor_in(refusal: NameRetiredError) -> str | None:
    """The name is quoted as in Go, which escapes more than JSON does, and only as Python would."""
    _, _, quoted = str(refusal).partition("; use ")
    return str(ast.literal_eval(quoted)) if quoted else None


def _user_id_of(message: Memory) -> str | None:
    """Those of earlier releases have it only in their namespace."""
    ids = (part.partition("=") for part in _parts(message.namespace[-1]))
    return next((unquote(id) for name, _, id in ids if name == "user_id"), None)


def _ids_in(value: Json) -> set[str]:
    return _parts(_build_session_scope(value))


def _parts(scope: str) -> set[str]:
    """Of a text such as "run_id=1&user_id=ana"."""
    return set(scope.split("&")) - {""}
