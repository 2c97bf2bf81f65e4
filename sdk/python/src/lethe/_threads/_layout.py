"""How messages become records, and records messages."""

import re
from collections.abc import Iterable
from typing import Any, NamedTuple

from .._json import Json, encode, parse
from .._operations import List
from .._results import Memory

Labels = tuple[str, ...]

HEAD = "-head"  # below every position, so that the latest message has the highest key
PAGE = 1000
MOST_PIECES = 34  # that fit in a request

_WHOLE_BYTES = 1_000_000
_PIECE_CHARACTERS = _WHOLE_BYTES // 4
_KEY = re.compile(r"[0-9]{12}(\.[0-9]{3})?")


class Message(NamedTuple):
    content: Any
    record: Memory


def latest(namespace: Labels, limit: int) -> List:
    return List(namespace, order="-key", start="0", end=":", limit=min(limit, PAGE))


def records_of(message: Any, position: int) -> dict[str, Json]:
    """Gives the values by key: the message's own, and then any pieces."""
    key, value = f"{position:012}", {"message": message}
    data = encode(value)[len('{"message":') : -1]
    if len(data) <= _WHOLE_BYTES:
        return {key: value}
    text = data.decode()
    pieces = [text[at : at + _PIECE_CHARACTERS] for at in range(0, len(text), _PIECE_CHARACTERS)]
    return {key: {"pieces": len(pieces)}} | {f"{key}.{n:03}": {"text": piece} for n, piece in enumerate(pieces)}


class Tail:
    """The latest messages of a thread, newest first, as far as its pages have been read."""

    def __init__(self, namespace: Labels) -> None:
        self.messages: list[Message] = []
        self.end = 0  # the position after the last that has a record
        self._namespace = namespace
        self._pieces: dict[str, list[str]] = {}

    def extend(self, records: Iterable[Memory]) -> None:
        for record in records:
            if record.namespace != self._namespace or not _KEY.fullmatch(record.key):
                continue
            position = record.key[:12]
            self.end = self.end or int(position) + 1
            match record.value:
                case {"message": content}:
                    self.messages.append(Message(content, record))
                case {"text": piece}:
                    self._pieces.setdefault(position, []).append(piece)
                case {"pieces": count} if len(pieces := self._pieces.pop(position, [])) == count:  # none was erased
                    self.messages.append(Message(parse("".join(reversed(pieces)).encode()), record))
