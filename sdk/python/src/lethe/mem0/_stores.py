"""What mem0 keeps in a vector store and in SQLite, for one user. All else is derived from the memories."""

import builtins
import threading
import uuid
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import partial
from typing import Any

from .._errors import NeedsFloorError, NotFoundError
from .._guard.notes import Labels, Name
from .._json import Json
from .._operations import Get, List, Put, Search
from .._results import Memory
from .._user.handles import User
from .._user.reading import ALL, MOST, QUERY_CHARACTERS, Wanted, read_whole
from ._filters import filter_of

Filters = Mapping[str, Any] | None

_MOST_SOURCES = 256  # of a record
_TEXTS = ("data", "text_lemmatized")  # the other fields are ids, times and the metadata


@dataclass(slots=True)
class Row:
    id: str
    payload: Json
    score: float | None
    updated_at: datetime


def _rows(memories: Iterable[Memory]) -> list[Row]:
    return [Row(each.key, each.value, each.score, each.updated_at) for each in memories]


def read_all(user: User, op: List, number: int = ALL) -> list[Memory]:
    """Reads so many, under the handle's guard. One that is rewritten between two pages comes once."""
    work = user._work
    plan = read_whole(work.client, work.owner, Get(op.namespace, "-"), [Wanted(op, number)], lambda read: read)
    found, [memories] = work.run(plan, writes=False)
    work.hold_memories(found, memories)
    return [*{(each.namespace, each.key): each for each in memories}.values()][:number]


class _LastSearch(threading.local):
    """Each thread has its own, since a request's tools may run at once."""

    def __init__(self) -> None:
        self.found: dict[Name, datetime] = {}  # with when each was written


class Vectors:
    """The memories, or the entities that link to them."""

    def __init__(self, user: User, user_id: str, namespace: Labels, memories: Labels | None = None) -> None:
        self.namespace, self._user, self._user_id, self._memories = namespace, user, user_id, memories
        self.inserted: builtins.list[Name] = []
        self.last_search = _LastSearch()

    def insert(self, vectors: Sequence[Any], payloads: Sequence[Json], ids: Sequence[str]) -> None:
        for payload in payloads:
            self._check(payload.get("user_id"))
        puts = [
            Put(self.namespace, id, payload, embedding=vector, derived_from=self._sources(payload))
            for id, payload, vector in zip(ids, payloads, vectors, strict=True)
        ]
        self._user.batch(puts)
        self.inserted += ((self.namespace, id) for id in ids)

    def update(self, vector_id: str, vector: Any = None, payload: Json | None = None) -> None:
        if not (old := self._user.get(self.namespace, vector_id, with_embeddings=vector is None).memory):
            raise ValueError(f"there is no memory {vector_id}")
        value, embedding = old.value if payload is None else payload, old.embedding if vector is None else vector
        self._user.put(self.namespace, vector_id, value, embedding=embedding, if_revision=old.revision)

    def delete(self, vector_id: str) -> None:
        self._user.erase_key(self.namespace, vector_id)

    def get(self, vector_id: str) -> Row | None:
        memory = self._user.get(self.namespace, vector_id).memory
        return _rows([memory])[0] if memory else None

    def list(self, filters: Filters = None, top_k: int | None = None) -> builtins.list[builtins.list[Row]]:
        op = List(self.namespace, filter=self.filter(filters))
        return [_rows(read_all(self._user, op, ALL if top_k is None else top_k)) if top_k != 0 else []]

    def search(self, query: str, vectors: Any, top_k: int = 5, filters: Filters = None) -> builtins.list[Row]:
        rows = self.search_batch([query], [vectors], top_k, filters)[0]
        self.last_search.found = {(self.namespace, row.id): row.updated_at for row in rows}
        return rows

    def search_batch(
        self, queries: Sequence[str], vectors_list: Sequence[Any], top_k: int = 1, filters: Filters = None
    ) -> builtins.list[builtins.list[Row]]:
        where, limit = self.filter(filters), max(1, min(top_k, MOST))
        searches = [Search(self.namespace, embedding=vector, filter=where, limit=limit) for vector in vectors_list]
        return [_rows(page)[:top_k] for page in self._user.batch(searches)]

    def keyword_search(self, query: str, top_k: int = 5, filters: Filters = None) -> builtins.list[Row]:
        if not query.strip():
            return []
        where, limit = self.filter(filters), max(1, min(top_k, MOST))
        search = partial(self._user.search, self.namespace, query=query[:QUERY_CHARACTERS], filter=where, limit=limit)
        try:
            return _rows(search(fields=_TEXTS))
        except NeedsFloorError:  # during an upgrade the metadata counts too, which is better than no search
            return _rows(search())

    def filter(self, filters: Filters) -> Json | None:
        """All its records have the user's id."""
        rest = dict(filters or {})
        self._check(rest.pop("user_id", self._user_id))
        return filter_of(rest) or None

    def _check(self, user_id: object) -> None:
        """Another user's memory would lie where their erase does not reach."""
        if user_id != self._user_id:
            raise ValueError(f"this Memory is of the user_id {self._user_id!r}; give that, or make another with of()")

    def _sources(self, payload: Json) -> builtins.list[Name]:
        """An entity's text comes from the first memory that named it."""
        return [(self._memories, payload["linked_memory_ids"][0])] if self._memories else []


class History:
    """Stands in for mem0's SQLite file."""

    def __init__(self, user: User, root: Labels, memories: Vectors) -> None:
        self._user, self._root, self._memories = user, root, memories

    def add_history(
        self, memory_id: str, old_memory: str | None, new_memory: str | None, event: str, **more: Any
    ) -> None:
        """An ADD can be told from the memory, which spares a commit. The row of a DELETE would keep the text."""
        if event == "UPDATE":
            place, sources = (*self._root, "history", memory_id), [(self._memories.namespace, memory_id)]
            row = {"old_memory": old_memory, "new_memory": new_memory, "event": event, **more}
            self._user.put(place, str(uuid.uuid4()), row, expires_with=place, index=False, derived_from=sources)

    def batch_add_history(self, records: Sequence[Json]) -> None:
        for record in records:
            self.add_history(**record)

    def get_history(self, memory_id: str) -> list[Json]:
        rows = read_all(self._user, List((*self._root, "history", memory_id)))
        if not (memory := self._memories.get(memory_id)):
            return []
        updates, now = [{"id": row.key, **row.value} for row in reversed(rows)], memory.payload
        text = updates[0]["old_memory"] if updates else now["data"]
        added = {"id": memory_id, "old_memory": None, "new_memory": text, "event": "ADD"}
        added |= dict.fromkeys(("created_at", "updated_at"), now.get("created_at"))
        added |= {name: now.get(name) for name in ("actor_id", "role")}
        return [{"memory_id": memory_id, "is_deleted": False, **row} for row in (added, *updates)]

    def save_messages(self, messages: Sequence[Json], session_scope: str) -> None:
        """They go with any memory that was drawn from them, or the next prompt would still have it.

        The model draws none that it was shown as known, so they go with those too.
        """
        sources = [*self._memories.last_search.found, *self._memories.inserted][-_MOST_SOURCES:]
        place, now = (*self._root, "messages", session_scope), datetime.now(UTC).isoformat()
        kept = [{name: each.get(name) for name in ("role", "content", "name")} for each in messages[-10:]]
        if puts := [
            Put(place, str(uuid.uuid4()), each | {"created_at": now}, index=False, derived_from=sources)
            for each in kept
        ]:
            with suppress(NotFoundError):  # a source has just expired, and they are only context for the next add
                self._user.batch(puts)

    def get_last_messages(self, session_scope: str, limit: int = 10) -> list[Json]:
        """Each add that saves messages begins here."""
        self._memories.inserted.clear()
        return [each.value for each in self._user.list((*self._root, "messages", session_scope), limit=limit)][::-1]

    def close(self) -> None:
        """The client is the caller's."""
