"""Between Python's objects and the text of a record."""

import base64
import struct
import zlib
from typing import Any

import ormsgpack
from langgraph.checkpoint.serde.base import CipherProtocol, SerializerProtocol
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer

from . import _javascript, _messages

# Below this, zlib saves a fifth of a thread's bytes and costs a tenth of a turn's wait. See journal/saver-speed.md.
_WORTH_COMPRESSING = 2048
_STORED_BLOCK = struct.Struct("<3sHH")

Typed = tuple[str, bytes]
"""An object as a serializer has written it."""


class Codec:
    """Encrypts whole records, since objects that were encrypted one by one could be neither compared nor compressed."""

    def __init__(self, serde: SerializerProtocol) -> None:
        self.serde = serde
        self._cipher: CipherProtocol | None = None
        if type(serde) is EncryptedSerializer:
            self._cipher, serde = serde.cipher, serde.serde
        self._inner = serde
        self._is_stock = type(serde) is JsonPlusSerializer and not getattr(serde, "_custom_unpack_ext_hook", True)

    def dump(self, value: object) -> Typed:
        return (self._is_stock and _messages.dump(value)) or self._inner.dumps_typed(value)

    def load(self, item: Typed) -> Any:
        return (self._is_stock and _messages.load(item)) or self._load_slowly(item)

    def dump_all(self, values: list[Any]) -> list[Typed]:
        quick = map(_messages.dump, values) if self._is_stock else [None] * len(values)
        return [item or self._dump_for_good(value) for item, value in zip(quick, values, strict=True)]

    def load_all(self, items: list[Typed]) -> list[Any]:
        quick = map(_messages.load, items) if self._is_stock else [None] * len(items)
        return [value or self._load_slowly(item) for value, item in zip(quick, items, strict=True)]

    def is_javascripts(self, kind: str) -> bool:
        return kind == _javascript.TYPE and isinstance(self._inner, JsonPlusSerializer)

    def _load_slowly(self, item: Typed) -> Any:
        if self.is_javascripts(item[0]):
            return _javascript.load(self._inner, item[1])
        return _javascript.with_contents(self._inner.loads_typed(item))

    def _dump_for_good(self, value: object) -> Typed:
        """A bytearray is its own serialization, and may yet change."""
        kind, data = self._inner.dumps_typed(value)
        return kind, bytes(data)

    def pack(self, content: object) -> str:
        """Takes numbers, texts and bytes, in tuples, lists and dicts."""
        cipher, data = "", _deflated(ormsgpack.packb(content))
        if self._cipher:
            cipher, data = self._cipher.encrypt(data)
        return f"{cipher}:{base64.b64encode(data).decode()}"

    def unpack(self, text: str) -> Any:
        """Gives lists for tuples."""
        cipher, _, encoded = text.rpartition(":")
        data = base64.b64decode(encoded)
        if cipher:
            if not self._cipher:
                raise ValueError(f"the thread is encrypted with {cipher}; give the saver that EncryptedSerializer")
            data = self._cipher.decrypt(cipher, data)
        return ormsgpack.unpackb(_inflated(data))


def _deflated(data: bytes) -> bytes:
    """Gives a zlib stream. A short one is a single block that is stored as it is."""
    if (size := len(data)) < _WORTH_COMPRESSING:
        return _STORED_BLOCK.pack(b"\x78\x01\x01", size, size ^ 0xFFFF) + data + zlib.adler32(data).to_bytes(4, "big")
    packer = zlib.compressobj(1, memLevel=4)  # larger tables take long to clear
    return packer.compress(data) + packer.flush()


def _inflated(stream: bytes) -> bytes:
    """A call of zlib lets other Python threads in, which a short record is not worth."""
    data = stream[_STORED_BLOCK.size : -4]
    is_short = len(data) < _WORTH_COMPRESSING
    return data if is_short and stream == _deflated(data) else zlib.decompress(stream)
