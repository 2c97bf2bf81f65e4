"""What mem0 keeps in a vector store and in SQLite, for one user. All else is derived from the memories."""

import builtins
import threading
import uuid
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from typing import Any

from mem0.memory.main import _payload_is_expired
from pydantic_core import to_jsonable_python

from .._errors import InvalidRequestError, NotFoundError
from .._guard.notes import Labels, Name
from .._json import Json
from .._operations import Get, List, Put, Search
from .._results import Memory
from .._user.handles import User
from .._user.reading import ALL, MOST, QUERY_CHARACTERS, Wanted, read_whole
from ._filters import all_of, filter_of, untranslatable
from ._scopes import Scope

Filters = Mapping[str, Any] | None
Readings = Sequence[Iterable[Memory]]

_MOST_SOURCES = 256  # of a record
_MESSAGES_AT_ONCE = 5  # a request may trace 8,192 sources and ancestors, and a memory has up to four
_TEXTS = ("data", "text_lemmatized")  # the other fields are ids, times and the metadata
_MOST_CHARACTERS = 100_000  # of a message, so that it fits in a record; the model sees only its beginning


@dataclass(slots=True)
class Row:
    id: str
    payload: Json
    score: float | None
    updated_at: datetime


def _is_shown(memory: Memory) -> bool:
    """mem0 leaves out those whose "expiration_date" has passed, but only after it has read a page."""
    return not _payload_is_expired(memory.value)


def _cut(value: Any) -> Any:
    return value[:_MOST_CHARACTERS] if isinstance(value, str) else value


def read_all(user: User, wanted: Wanted) -> list[Memory]:
    """Reads at least so many, under the handle's guard. One that is rewritten between two pages comes once."""
    work = user._work
    plan = read_whole(work.client, work.owner, Get(wanted.list.namespace, "-"), [wanted], lambda read: read)
    found, [memories] = work.run(plan, writes=False)
    work.hold_memories(found, memories)
    return [*{(each.namespace, each.key): each for each in memories}.values()]


class _TextSearch(Search):
    """A gateway that embeds queries leaves this one alone. Its model is not mem0's."""

    def body(self) -> Json:
        return super().body() | {"embed": False}


class _Recent(threading.local):
    """Each thread has its own, since a request's tools may run at once."""

    def __init__(self) -> None:
        self.inserted: list[Name] = []  # by the add that is under way
        self.found: dict[Name, datetime] = {}  # by the last search, with when each was written
        self.shown = ALL  # how many of those mem0 may show, or ALL if there were no more to find


class Vectors:
    """The memories, or the entities that link to them."""

    def __init__(self, scope: Scope, kind: str, memories: Labels | None = None) -> None:
        self.namespace, self._scope, self._user, self._memories = (*scope.root, kind), scope, scope.user, memories
        self.recent = _Recent()

    def insert(self, vectors: Sequence[Any], payloads: Sequence[Json], ids: Sequence[str]) -> None:
        for payload in payloads:
            self.check(payload.get("user_id"))
        puts = [
            Put(self.namespace, id, self._stored(payload), embedding=vector, derived_from=self._sources(payload))
            for id, payload, vector in zip(ids, payloads, vectors, strict=True)
        ]
        if self._memories:
            self._scope.save_new(puts)
        else:
            self._scope.save_memories(puts)
        self.recent.inserted += ((self.namespace, id) for id in ids)

    def update(self, vector_id: str, vector: Any = None, payload: Json | None = None) -> None:
        if not (old := self._own(vector_id, with_embeddings=vector is None)):
            raise ValueError(f"there is no memory {vector_id}")
        value = old.value if payload is None else self._stored(payload)
        embedding = old.embedding if vector is None else vector
        self._user.put(self.namespace, vector_id, value, embedding=embedding, if_revision=old.revision)

    def delete(self, vector_id: str) -> None:
        self._user.erase_key(self.namespace, vector_id)

    def get(self, vector_id: str) -> Row | None:
        memory = self._own(vector_id)
        return self._rows([memory])[0] if memory else None

    def list(self, filters: Filters = None, top_k: int | None = None) -> builtins.list[builtins.list[Row]]:
        def read(where: Json) -> Readings:
            wanted = Wanted(List(self.namespace, filter=where), ALL if top_k is None else top_k, _is_shown)
            return [read_all(self._user, wanted) if top_k != 0 else []]

        return [self._rows(each) for each in self._filtered(filters, read)]

    def search(self, query: str, vectors: Any, top_k: int = 5, filters: Filters = None) -> builtins.list[Row]:
        memories = self._best(Search(self.namespace, embedding=vectors), top_k, filters)
        self.recent.found = {(self.namespace, each.key): each.updated_at for each in memories}
        self.recent.shown = sum(map(_is_shown, memories)) if len(memories) == top_k else ALL
        return self._rows(memories)

    def search_batch(
        self, queries: Sequence[str], vectors_list: Sequence[Any], top_k: int = 1, filters: Filters = None
    ) -> builtins.list[builtins.list[Row]]:
        searches = [Search(self.namespace, embedding=vector, limit=top_k) for vector in vectors_list]
        return [self._rows(page) for page in self._pages(searches, filters)]

    def keyword_search(self, query: str, top_k: int = 5, filters: Filters = None) -> builtins.list[Row]:
        if not query.strip():
            return []
        text = query[:QUERY_CHARACTERS]
        try:
            return self._by_texts(_TextSearch(self.namespace, query=text), top_k, filters)
        except InvalidRequestError:  # a gateway of an earlier release knows no "embed" in a search
            return self._by_texts(Search(self.namespace, query=text), top_k, filters)

    def _by_texts(self, search: Search, top_k: int, filters: Filters) -> builtins.list[Row]:
        return self._rows(self._best(replace(search, fields=_TEXTS), top_k, filters))

    def _best(self, search: Search, top_k: int, filters: Filters) -> builtins.list[Memory]:
        """The pages are read in one batch, so that no write shifts them. Most often the first is enough."""
        number = max(1, min(top_k, MOST))
        while True:
            pages = [replace(search, offset=at, limit=min(number - at, MOST)) for at in range(0, number, MOST)]
            memories = [memory for page in self._pages(pages, filters) for memory in page]
            if len(memories) < number or number >= top_k:
                return memories[:top_k]
            number = min(4 * number, top_k)

    def _pages(self, searches: Sequence[Search], filters: Filters) -> Readings:
        return self._filtered(filters, lambda where: self._user.batch(replace(each, filter=where) for each in searches))

    def _rows(self, memories: Iterable[Memory]) -> builtins.list[Row]:
        return [Row(each.key, self._scope.as_read(each.value), each.score, each.updated_at) for each in memories]

    def _stored(self, payload: Json) -> Json:
        return self._scope.as_stored(to_jsonable_python(payload))

    def _own(self, id: str, *, with_embeddings: bool = False) -> Memory | None:
        memory = self._user.get(self.namespace, id, with_embeddings=with_embeddings).memory
        return memory if memory and self._scope.has(memory.value) else None

    def _filtered(self, filters: Filters, read: Callable[[Json], Readings]) -> Readings:
        """An owner, such as an account, may have the memories of several user_ids."""
        rest = dict(filters or {})
        self.check(rest.pop("user_id", self._scope.user_id))
        for where, advice in untranslatable(rest):
            if self._scope.has_any(self.namespace, where):
                raise InvalidRequestError(advice)
        while True:
            own = self._scope.filter()
            readings = read(all_of([own, filter_of(rest)]))
            kept = [[memory for memory in each if self._scope.has(memory.value)] for each in readings]
            if self._scope.filter() == own:  # or else it has met another user_id, whose memories took up room
                return kept

    def check(self, user_id: object) -> None:
        """Another user's memory would lie where their erase does not reach."""
        if user_id != (own := self._scope.user_id):
            raise ValueError(f"this Memory is of the user_id {own!r}; give that, or make another with of()")

    def _sources(self, payload: Json) -> builtins.list[Name]:
        """An entity's text comes from the first memory that named it."""
        return [(self._memories, payload["linked_memory_ids"][0])] if self._memories else []


class History:
    """Stands in for mem0's SQLite file."""

    def __init__(self, scope: Scope, memories: Vectors) -> None:
        self._scope, self._user, self._root, self._memories = scope, scope.user, scope.root, memories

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
        rows = read_all(self._user, Wanted(List((*self._root, "history", memory_id))))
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
        sources = [*self._memories.recent.found, *self._memories.recent.inserted][-_MOST_SOURCES:]
        place, now = (*self._root, "messages", session_scope), datetime.now(UTC).isoformat()
        kept = [{name: _cut(each.get(name)) for name in ("role", "content", "name")} for each in messages[-10:]]
        values = [self._scope.as_stored(each | {"created_at": now}) for each in kept]
        puts = [Put(place, str(uuid.uuid4()), value, index=False, derived_from=sources) for value in values]
        with suppress(NotFoundError):  # a source has just expired, and they are only context for the next add
            for at in range(0, len(puts), _MESSAGES_AT_ONCE):
                self._scope.save_new(puts[at : at + _MESSAGES_AT_ONCE])

    def get_last_messages(self, session_scope: str, limit: int = 10) -> list[Json]:
        """Each add that saves messages begins here."""
        self._memories.recent.inserted.clear()
        return [each.value for each in self._user.list((*self._root, "messages", session_scope), limit=limit)][::-1]

    def close(self) -> None:
        """The client is the caller's."""
