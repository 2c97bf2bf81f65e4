"""Between Python's objects and the text of a record."""

import base64
import zlib
from typing import Any

import ormsgpack
from langgraph.checkpoint.serde.base import CipherProtocol, SerializerProtocol
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer

Typed = tuple[str, bytes]
"""An object as a serializer has written it."""


class Codec:
    """Encrypts whole records, since objects that were encrypted one by one could be neither compared nor compressed."""

    def __init__(self, serde: SerializerProtocol) -> None:
        self._cipher: CipherProtocol | None = None
        if type(serde) is EncryptedSerializer:
            self._cipher, serde = serde.cipher, serde.serde
        self.dump, self.load = serde.dumps_typed, serde.loads_typed

    def pack(self, content: object) -> str:
        """Takes numbers, texts and bytes, in tuples, lists and dicts."""
        packer = zlib.compressobj(1, memLevel=4)  # most records are small, and larger tables take long to clear
        cipher, data = "", packer.compress(ormsgpack.packb(content)) + packer.flush()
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
        return ormsgpack.unpackb(zlib.decompress(data))
