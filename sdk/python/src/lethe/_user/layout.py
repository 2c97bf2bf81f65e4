"""How a thread is written. docs/reference/thread-format.md has the format, which the TypeScript package shares."""

import re
from collections.abc import Iterable
from typing import Any, NamedTuple

from .._guard.notes import Labels
from .._json import Json, encode, parse
from .._operations import List
from .._results import Memory
from .reading import Wanted

ROOT = ("threads",)
HEAD = "-head"  # below every position, so that the latest message has the highest key

_WHOLE_BYTES = 1_000_000
_PIECE_CHARACTERS = _WHOLE_BYTES // 4
_DIGITS = 12
_KEY = re.compile(r"[0-9]{12}(\.[0-9]{3})?")


class Message(NamedTuple):
    content: Any
    key: str
    revision: int


def namespace_of(root: Labels, id: str) -> Labels:
    return *root, "messages", id


def heads(root: Labels) -> List:
    return List((*root, "messages"), order="key", start=HEAD, end=HEAD + " ")


def key_of(position: int) -> str:
    return f"{position:0{_DIGITS}}"


def latest(namespace: Labels, number: int) -> Wanted:
    """A message's pieces come before it, and do not count."""

    def is_message(record: Memory) -> bool:
        return _is_own(namespace, record) and len(record.key) == _DIGITS

    return Wanted(List(namespace, order="-key", start="0", end=":"), number, is_message)


def records_of(message: Any, position: int) -> dict[str, Json]:
    """Gives the values by key: the message's own, and then any pieces."""
    key, value = key_of(position), {"message": message}
    data = encode(value)[len('{"message":') : -1]
    if len(data) <= _WHOLE_BYTES:
        return {key: value}
    text = data.decode()
    pieces = [text[at : at + _PIECE_CHARACTERS] for at in range(0, len(text), _PIECE_CHARACTERS)]
    return {key: {"pieces": len(pieces)}} | {f"{key}.{n:03}": {"text": piece} for n, piece in enumerate(pieces)}


def own(namespace: Labels, records: Iterable[Memory]) -> list[Memory]:
    """Leaves out what else a program keeps in or below the thread."""
    return [record for record in records if _is_own(namespace, record)]


def _is_own(namespace: Labels, record: Memory) -> bool:
    return record.namespace == namespace and bool(_KEY.fullmatch(record.key))


def fields(record: Memory) -> list[Any]:
    """A re-key may rename a value's fields, but keeps their order."""
    return [*record.value.values()]


def position_after(records: list[Memory]) -> int:
    return int(records[0].key[:_DIGITS]) + 1 if records else 0


def messages_in(records: Iterable[Memory]) -> list[Message]:
    """Both are newest first. A message that has lost a piece is left out."""
    messages = []
    pieces: dict[str, list[str]] = {}
    for record in records:
        content = fields(record)[0]
        if len(record.key) > _DIGITS:
            pieces.setdefault(record.key[:_DIGITS], []).append(content)
        elif record.key not in pieces and "pieces" not in record.value:
            messages.append(Message(content, record.key, record.revision))
        elif len(texts := pieces.pop(record.key, [])) == content:
            messages.append(Message(parse("".join(reversed(texts)).encode()), record.key, record.revision))
    return messages
