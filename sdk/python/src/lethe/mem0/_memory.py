"""mem0 has no hook for its stores, and its get, update and delete name no user. So each user gets a Memory."""

import math
from datetime import datetime, timedelta
from typing import Any, Self

from mem0 import Memory
from mem0.configs.base import MemoryConfig
from mem0.memory.main import _validate_and_trim_entity_id
from mem0.utils.factory import EmbedderFactory, LlmFactory, RerankerFactory

from .._json import Json
from .._user.handles import User
from ._scopes import Scope
from ._stores import History, Vectors

_WEIGHED = 100  # of the best matches; mem0 reads four times as many


class LetheMemory:
    """Has mem0's model, embedder and reranker. A process needs one. The config's stores are not used."""

    def __init__(self, config: MemoryConfig | None = None, *, collection: str = "mem0") -> None:
        self.config = config = config or MemoryConfig()
        self.collection = collection
        self.llm = LlmFactory.create(config.llm.provider, config.llm.config)
        self.embedding_model = EmbedderFactory.create(config.embedder.provider, config.embedder.config, None)
        self.reranker = config.reranker and RerankerFactory.create(config.reranker.provider, config.reranker.config)

    @classmethod
    def from_config(cls, config: dict[str, Any], *, collection: str = "mem0") -> Self:
        return cls(MemoryConfig(**config), collection=collection)

    def of(self, user: User, *, user_id: str | None = None, half_life: float | timedelta | None = None) -> Memory:
        """Gives mem0's Memory for one request, under that handle's guard.

        Its calls must name this user_id, which by default is the handle's owner.
        With a half_life, in seconds, its `search` weighs memories by their age.
        """
        if not isinstance(user, User):
            raise TypeError("mem0's Memory blocks, so give a handle of Lethe, and not of AsyncLethe")
        if half_life is not None and not isinstance(half_life, timedelta):
            half_life = timedelta(seconds=half_life)
        if half_life is not None and half_life < timedelta(seconds=1):
            raise ValueError("the half-life must be at least a second")
        return _UsersMemory(self, user, user_id or user.owner, half_life)


def _by_age(matches: list[Json], written: dict[str, datetime], half_life: timedelta) -> list[Json]:
    """Ages count from the newest match. The order goes by logarithms, since an old score may round to zero."""
    newest = max((written[match["id"]] for match in matches), default=datetime.min)

    def halvings(match: Json) -> float:
        return (newest - written[match["id"]]) / half_life

    ranked = sorted(matches, key=lambda match: halvings(match) - math.log2(match["score"] or math.ulp(0)))
    return [match | {"score": match["score"] * 0.5 ** halvings(match)} for match in ranked]


class _UsersMemory(Memory):  # type: ignore[misc]  # mem0 has no types
    def __init__(self, shared: LetheMemory, user: User, user_id: str, half_life: timedelta | None) -> None:
        """Sets all that mem0's would, which opens a vector store and a file."""
        self.config, self.collection_name = shared.config, shared.collection
        self.api_version, self.custom_instructions = shared.config.version, shared.config.custom_instructions
        self.llm, self.embedding_model, self.reranker = shared.llm, shared.embedding_model, shared.reranker
        self._scope, self._half_life = Scope(user, (shared.collection,), user_id), half_life
        self.vector_store = memories = Vectors(self._scope, "memories")
        self._entity_store = Vectors(self._scope, "entities", memories.namespace)
        self.db = History(self._scope, memories)

    def _search_vector_store(self, query: str, filters: Json, limit: int, *args: Any, **options: Any) -> list[Json]:
        """Weighs by age only after mem0's threshold, which would otherwise hide every memory of a few half-lives."""
        wanted = number = limit if self._half_life is None else max(limit, _WEIGHED)
        recent = self.vector_store.recent
        while True:
            matches: list[Json] = super()._search_vector_store(query, filters, number, *args, **options)[:wanted]
            if len(matches) == wanted or recent.shown >= wanted:
                break
            number *= 4  # memories past their "expiration_date" have crowded out the others
        if self._half_life is None:
            return matches
        written = {id: at for (_, id), at in recent.found.items()}
        return _by_age(matches, written, self._half_life)[:limit]

    def delete_all(
        self, user_id: str | None = None, agent_id: str | None = None, run_id: str | None = None
    ) -> dict[str, str]:
        """mem0's own would wait for one erase after another, and leave the messages."""
        given = {"user_id": user_id, "agent_id": agent_id, "run_id": run_id}
        filters = {name: _validate_and_trim_entity_id(id, name) for name, id in given.items() if id is not None}
        if not filters:
            raise ValueError("give a user_id, an agent_id or a run_id")
        self.vector_store.check(filters.pop("user_id", self._scope.user_id))
        self._scope.erase(filters)
        return {"message": "Memories deleted successfully!"}

    def reset(self) -> None:
        """Erases all of this user's collection."""
        self._scope.erase({})
