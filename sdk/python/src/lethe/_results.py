"""What calls return."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

import msgspec

from ._clock import Validity
from ._json import Json as Json


# A Struct is decoded twice as fast. It is a dataclass too, for asdict, replace and the libraries that know those.
@dataclass(init=False, repr=False, eq=False, match_args=False)
class Memory(msgspec.Struct):
    """A live record."""

    owner: str
    namespace: tuple[str, ...]
    key: str
    value: Any
    revision: int
    created_at: datetime
    updated_at: datetime
    expires_at: datetime | None
    """None means "until erased"."""
    score: float | None = None
    """Set by a search."""
    embedding: list[float] | None = None
    """Set if asked for."""
    more_embeddings: list[list[float]] | None = None
    """Likewise, if it has several."""
    embedding_model: str | None = None
    """Likewise, if its put named one."""
    ancestors: tuple[tuple[tuple[str, ...], str], ...] = ()
    """The namespace and key of all that it is derived from. Set by a get, and beside embeddings."""
    derived: bool = False
    """Whether it has ancestors, shown or not."""
    first_revision: int | None = None
    """Set by a list if it has been rewritten, and by a get also if it was imported or re-keyed."""
    expires_with: tuple[str, ...] | None = None
    """The namespace whose lifetime it shares. Set by a get, and beside embeddings."""
    for_export: dict[str, Any] | None = None
    """What a copy needs, such as its own deadline under a policy, as the HTTP API gives it. Set beside embeddings."""
    index: bool = True
    """False if searches by query leave it out."""
    thread_in_doubt: bool = False
    """True if nothing shows which thread it is in, after a re-key below store floor 6. Put it again."""

    def __repr__(self) -> str:
        shown = (f"{name}={getattr(self, name)!r}" for name in self.__struct_fields__ if "embedding" not in name)
        return f"Memory({', '.join(shown)})"

    @classmethod
    def __get_pydantic_core_schema__(cls, _: object, handler: Any) -> Any:
        """Pydantic would build it as a dataclass, without calling it, which a Struct does not allow."""
        from pydantic_core import core_schema  # no dependency: only Pydantic comes here

        shape = core_schema.typed_dict_schema(
            {
                each.name: core_schema.typed_dict_field(handler.generate_schema(each.type), required=each.required)
                for each in msgspec.structs.fields(cls)
            }
        )
        return core_schema.no_info_wrap_validator_function(
            lambda given, check: given if isinstance(given, cls) else cls(**check(given)),
            shape,
            ref=f"{cls.__module__}.{cls.__name__}:{id(cls)}",
            serialization=core_schema.wrap_serializer_function_ser_schema(
                lambda given, write: write(msgspec.structs.asdict(given) if isinstance(given, cls) else given),
                schema=shape,
            ),
        )


@dataclass(slots=True)
class Found:
    """The answer to a get. It is false if there is no such memory."""

    memory: Memory | None
    epoch: int
    validity: Validity = field(repr=False)
    owner_id: str = ""
    """The same under all of the owner's names."""
    owner_erased_ago: float | None = None
    """At least so many seconds ago, the whole owner was last erased. None if never."""
    era: int = 0
    """Grows whenever a re-key of namespaces or keys begins or ends. A guard needs it."""

    def __bool__(self) -> bool:
        return self.memory is not None


@dataclass(slots=True)
class Page:
    """The answer to a list or a search. Iterating it gives its memories."""

    memories: list[Memory]
    cursor: str | None
    """Where a list goes on; None at its end, and after a search."""
    epoch: int
    validity: Validity = field(repr=False)
    owner_id: str = ""
    owner_erased_ago: float | None = None
    era: int = 0

    def __iter__(self) -> Iterator[Memory]:
        return iter(self.memories)

    def __len__(self) -> int:
        return len(self.memories)


@dataclass(slots=True)
class Namespaces:
    """Those that hold a live memory, sorted."""

    namespaces: list[tuple[str, ...]]
    epoch: int
    validity: Validity = field(repr=False)
    cursor: str | None = None
    """Where the listing goes on; None at its end."""
    owner_id: str = ""
    owner_erased_ago: float | None = None
    era: int = 0
    confirms_earlier_pages: bool = False
    """Whether the validity holds for all pages that led to this one by their cursors."""


@dataclass(slots=True)
class Owners:
    """Those that have a live memory. A page may be short before the end. Only the last can be empty."""

    owners: list[str]
    cursor: str | None
    validity: Validity = field(repr=False)


@dataclass(slots=True)
class Stats:
    """An owner's live memories, and the bytes of their keys, values and embeddings."""

    memories: int
    bytes: int


@dataclass(slots=True)
class Written:
    """The answer to a put or a touch."""

    revision: int
    expires_at: datetime | None
    epoch: int


@dataclass(slots=True)
class Erased:
    """The answer to an erase."""

    receipt: str
    epoch: int
    owner_id: str = ""
    era: int = 0
    found: bool | None = None
    """Whether a live memory was in its scope. None if that is not known."""
    closed: bool = False
    """Whether the owner is closed after `erase_owner` or `clear_owner`."""


@dataclass(slots=True)
class Erasure:
    """An entry of the feed of erases. It holds no name."""

    owner_id: str
    scope: str
    """One of "owner", "namespace" and "key", or "none" if a re-key had left the name to nobody."""
    epoch: int
    """The owner's after the erase, which covers only what was read at a lower one."""
    erased_at: datetime
    reference: str | None
    key_id: str | None
    receipt: str


@dataclass(slots=True)
class Erasures:
    """A page of the feed, oldest first. Save its cursor once you have acted on it."""

    erasures: list[Erasure]
    cursor: str


@dataclass(slots=True)
class Receipt:
    """How far an erase has come."""

    state: str
    """Either "erased", which means unreadable, or "purged"."""
    epoch: int
    erased_at: datetime
    details: Json
    """The whole reply, as the HTTP API describes it."""

    @property
    def derived_erased(self) -> int | None:
        """How many memories went with their sources. None while they are being counted, and after a restore."""
        count: int | None = self.details.get("derived_erased")
        return count
