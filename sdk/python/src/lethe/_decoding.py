"""From the bytes of a reply to its results. What is not the JSON expected raises a ValueError or a KeyError."""

from datetime import datetime
from typing import Any, TypeVar

import msgspec
from msgspec import UNSET, UnsetType

from ._clock import Validity
from ._json import parse
from ._results import Erased, Erasures, Found, Memory, Namespaces, Owners, Page, Receipt, Stats, Written

T = TypeVar("T")


class LastErase(msgspec.Struct):
    epoch: int
    seconds_ago: float  # at least


class Answer(msgspec.Struct):
    """The fields of the reply to any operation, or to a batch of them."""

    memory: Memory | UnsetType | None = UNSET
    memories: list[Memory] | UnsetType = UNSET
    cursor: str | None = None
    epoch: int | UnsetType = UNSET
    owner_id: str | UnsetType = UNSET
    owner_erased_seconds_ago: float | None = None
    era: int = 0
    last_erase: LastErase | None = None
    revision: int | UnsetType = UNSET
    expires_at: datetime | UnsetType | None = UNSET
    receipt: str | UnsetType = UNSET
    found: bool | None = None
    closed: bool = False
    error: dict[str, Any] | None = None
    results: "list[Answer] | UnsetType" = UNSET


_decode = msgspec.json.Decoder(Answer).decode


def answer(body: bytes) -> Answer:
    try:
        return _decode(body)
    except ValueError:
        # Ancestors change their shape. And msgspec refuses half a surrogate pair, 1e999 and a very long integer.
        return msgspec.convert(_with_ancestors(parse(body)), Answer)


def _with_ancestors(reply: Any) -> Any:
    try:
        for result in reply.get("results", [reply]):
            for memory in [result.get("memory") or {}, *result.get("memories", ())]:
                if "ancestors" in memory:
                    memory["ancestors"] = [(each["namespace"], each["key"]) for each in memory["ancestors"]]
                    memory["derived"] = True
    except AttributeError as cause:
        raise ValueError("an object was expected") from cause
    return reply


def given(field: T | UnsetType) -> T:
    """Fails on another server's 200, or another call's, which must not pass for an answer."""
    if field is UNSET:
        raise ValueError("a field is missing")
    return field


def found(reply: Answer, validity: Validity) -> Found:
    if reply.memory is UNSET or reply.epoch is UNSET or reply.owner_id is UNSET:
        raise ValueError("a field is missing")
    return Found(reply.memory, reply.epoch, validity, reply.owner_id, reply.owner_erased_seconds_ago, reply.era)


def page(reply: Answer, validity: Validity) -> Page:
    if reply.memories is UNSET or reply.epoch is UNSET or reply.owner_id is UNSET:
        raise ValueError("a field is missing")
    erased_ago = reply.owner_erased_seconds_ago
    return Page(reply.memories, reply.cursor, reply.epoch, validity, reply.owner_id, erased_ago, reply.era)


def written(reply: Answer, _: Validity) -> Written:
    return Written(given(reply.revision), given(reply.expires_at), given(reply.epoch))


def erased(reply: Answer, _: Validity) -> Erased:
    return Erased(given(reply.receipt), given(reply.epoch), reply.owner_id or "", reply.era, reply.found, reply.closed)


def reopened(body: bytes, _: Validity) -> None:
    answer(body)  # which refuses what is no reply


def erased_scope(body: bytes, validity: Validity) -> Erased:
    return erased(answer(body), validity)


def namespaces(body: bytes, validity: Validity) -> Namespaces:
    reply = parse(body)
    owner = reply["owner_id"], reply.get("owner_erased_seconds_ago"), reply.get("era", 0)
    names, confirms = [*map(tuple, reply["namespaces"])], reply.get("confirms_earlier_pages", False)
    return Namespaces(names, reply["epoch"], validity, reply.get("cursor"), *owner, confirms)


def owners(body: bytes, validity: Validity) -> Owners:
    reply = parse(body)
    return Owners(reply["owners"], reply["cursor"], validity)


def erasures(body: bytes, _: Validity) -> Erasures:
    return msgspec.json.decode(body, type=Erasures)


def proof(body: bytes, _: Validity) -> str:
    return str(parse(body)["proof"])


def stats(body: bytes, _: Validity) -> Stats:
    return msgspec.json.decode(body, type=Stats)


def receipt(body: bytes, _: Validity) -> Receipt:
    reply = parse(body)
    return Receipt(reply["state"], reply["epoch"], datetime.fromisoformat(reply["erased_at"]), reply)
