"""The operations on one owner's memories, as a batch takes them. Each is a method of the clients too."""

import base64
import struct
from collections.abc import Collection, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from datetime import date, datetime, timedelta
from typing import Any, ClassVar, Literal

from . import _decoding
from ._errors import InvalidRequestError
from ._results import Json

# Not Sequence[str], which a bare string would pass for.
Namespace = tuple[str, ...] | list[str]
Source = tuple[Namespace, str]
"""The namespace and key of another memory of the same owner."""
Basis = tuple[Namespace, str, int]
"""A Source, and the epoch at which it was read."""
Order = Literal["key", "-key"]
"""By the keys' bytes in UTF-8, rising or falling."""


def _labels(namespace: Namespace) -> list[str]:
    """A tuple would be written the slow way, and the caller may change a list before a shared request leaves."""
    return [*namespace] if isinstance(namespace, (tuple, list)) else namespace


def _if_set(**fields: object) -> Json:
    """Keeps the rare fields out of most requests, since each costs both ends time."""
    return {name: value for name, value in fields.items() if value is not None}


def _condition(part: Any, depth: int = 0) -> Any:
    """Writes the dates and times in a filter as text. What is nested too deep is left for the encoder to refuse."""
    if isinstance(part, datetime) and part.utcoffset() is None:
        raise InvalidRequestError("a time in the filter has no time zone; give it one, as in datetime.now(UTC)")
    if isinstance(part, date):
        return part.isoformat()
    if depth < 100 and isinstance(part, Mapping):
        return {name: _condition(each, depth + 1) for name, each in part.items()}
    if depth < 100 and isinstance(part, list):
        return [_condition(each, depth + 1) for each in part]
    return part


def _vector(embedding: Collection[float] | None) -> str | None:
    """Packs the numbers, which is many times quicker than printing them."""
    if embedding is None:
        return None
    try:
        return base64.b64encode(struct.pack(f"<{len(embedding)}f", *embedding)).decode()
    except (struct.error, OverflowError, TypeError) as cause:
        raise InvalidRequestError(f"embedding must be a flat list of 32-bit floats: {cause}") from cause


@dataclass(frozen=True, slots=True)
class Get:
    """Reads one memory, and gives a Found."""

    namespace: Namespace
    key: str
    _: KW_ONLY
    with_embeddings: bool = False
    refresh_ttl: bool = False

    verb: ClassVar = "get"
    writes: ClassVar = False
    decode = staticmethod(_decoding.found)

    def body(self) -> Json:
        body: Json = {"namespace": _labels(self.namespace), "key": self.key}
        if self.with_embeddings or self.refresh_ttl:
            body |= {"with_embeddings": self.with_embeddings, "refresh_ttl": self.refresh_ttl}
        return body


@dataclass(frozen=True, slots=True)
class _Selection:
    namespace: Namespace = ()
    _: KW_ONLY
    filter: Mapping[str, Any] | None = None
    limit: int | None = None
    offset: int = 0
    with_embeddings: bool = False
    refresh_ttl: bool = False

    writes: ClassVar = False
    decode = staticmethod(_decoding.page)

    def selection(self) -> Json:
        body: Json = {"namespace": _labels(self.namespace), "limit": self.limit}
        if self.filter is not None or self.offset != 0:
            body |= {"filter": _condition(self.filter), "offset": self.offset}
        if self.with_embeddings or self.refresh_ttl:
            body |= {"with_embeddings": self.with_embeddings, "refresh_ttl": self.refresh_ttl}
        return body


@dataclass(frozen=True, slots=True, kw_only=True)
class List(_Selection):
    """Reads memories, last written first unless it has an order, and gives a Page."""

    cursor: str | None = None
    order: Order | None = None
    start: str | None = None
    end: str | None = None

    verb: ClassVar = "list"

    def body(self) -> Json:
        if self.cursor is self.order is self.start is self.end is None:
            return self.selection()
        return self.selection() | _if_set(cursor=self.cursor, order=self.order, start=self.start, end=self.end)


@dataclass(frozen=True, slots=True, kw_only=True)
class Search(_Selection):
    """Reads memories, best first, and gives a Page."""

    query: str | None = None
    embedding: Collection[float] | None = None
    embedding_model: str | None = None
    fields: tuple[str, ...] | list[str] | None = None
    half_life: float | timedelta | None = None

    verb: ClassVar = "search"

    def body(self) -> Json:
        body = self.selection() | {"query": self.query, "embedding": _vector(self.embedding)}
        half_life = self.half_life.total_seconds() if isinstance(self.half_life, timedelta) else self.half_life
        return body | _if_set(embedding_model=self.embedding_model, fields=self.fields, half_life_seconds=half_life)


@dataclass(frozen=True, slots=True)
class _Write:
    namespace: Namespace
    key: str
    _: KW_ONLY
    ttl: float | timedelta | None = None
    expires_at: datetime | None = None
    keep_until_erased: bool = False
    if_revision: int | None = None
    if_epoch: int | None = None

    writes: ClassVar = True
    decode = staticmethod(_decoding.written)

    def terms(self) -> Json:
        body: Json = {"namespace": _labels(self.namespace), "key": self.key}
        if self.ttl is not None:
            body["ttl_seconds"] = self.ttl.total_seconds() if isinstance(self.ttl, timedelta) else self.ttl
        if self.expires_at is not None:
            if self.expires_at.utcoffset() is None:
                raise InvalidRequestError("expires_at has no time zone; give it one, as in datetime.now(UTC)")
            body["expires_at"] = self.expires_at.isoformat()
        if self.keep_until_erased:
            body["keep_until_erased"] = self.keep_until_erased
        if self.if_revision is not None or self.if_epoch is not None:
            body |= {"if_revision": self.if_revision, "if_epoch": self.if_epoch}
        return body


@dataclass(frozen=True, slots=True)
class Touch(_Write):
    """Gives a live memory a new lifetime, and gives a Written."""

    verb: ClassVar = "touch"

    def body(self) -> Json:
        return self.terms()


@dataclass(frozen=True, slots=True)
class Put(_Write):
    """Saves a memory, and gives a Written."""

    value: Any
    _: KW_ONLY
    expires_with: Namespace | None = None
    embedding: Collection[float] | None = None
    more_embeddings: Sequence[Collection[float]] = ()
    embedding_model: str | None = None
    index: bool = True
    derived_from: Sequence[Source] = ()
    keep_sources: bool = False
    if_owner_epoch: int | None = None
    if_sources_epoch: int | None = None
    if_owner_id: str | None = None
    based_on: Sequence[Basis] = ()

    verb: ClassVar = "put"

    def body(self) -> Json:
        body = self.terms() | {"value": self.value, "index": self.index}
        if self.expires_with is not None:
            body["expires_with"] = _labels(self.expires_with)
        if self.embedding is not None:
            body["embedding"] = _vector(self.embedding)
        if self.embedding_model:
            body["embedding_model"] = self.embedding_model
        if len(self.more_embeddings):
            body["more_embeddings"] = [_vector(each) for each in self.more_embeddings]
        if self.derived_from:
            body["derived_from"] = [{"namespace": _labels(labels), "key": key} for labels, key in self.derived_from]
        if self.keep_sources:
            body["keep_sources"] = self.keep_sources
        if self.based_on:
            body["based_on"] = [
                {"namespace": _labels(labels), "key": key, "epoch": epoch} for labels, key, epoch in self.based_on
            ]
        return body | _if_set(
            if_owner_epoch=self.if_owner_epoch, if_sources_epoch=self.if_sources_epoch, if_owner_id=self.if_owner_id
        )


@dataclass(frozen=True, slots=True)
class Check:
    """Fails its batch with NotFoundError unless a memory is live, and gives a Written. It changes nothing.

    With if_revision (0: must not exist) it asks for that instead.
    """

    namespace: Namespace
    key: str
    _: KW_ONLY
    if_revision: int | None = None

    verb: ClassVar = "check"
    writes: ClassVar = True
    decode = staticmethod(_decoding.written)

    def body(self) -> Json:
        return {"namespace": _labels(self.namespace), "key": self.key} | _if_set(if_revision=self.if_revision)


@dataclass(frozen=True, slots=True)
class EraseKey:
    """Erases one memory, and gives an Erased. One of the saver's records of a conversation needs part=True."""

    namespace: Namespace
    key: str
    _: KW_ONLY
    part: bool = False
    reference: str | None = None
    """For the feed of erases. A batch takes none."""

    verb: ClassVar = "erase"
    writes: ClassVar = True
    decode = staticmethod(_decoding.erased)

    def body(self) -> Json:
        body: Json = {"scope": "key", "namespace": _labels(self.namespace), "key": self.key}
        return body | _if_set(part=self.part or None, reference=self.reference)


Operation = Get | List | Search | Put | Touch | Check | EraseKey
