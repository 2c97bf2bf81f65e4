"""How much an owner has."""

from dataclasses import dataclass

from ._clock import Validity
from ._json import parse
from ._session import Options, Plan, Session


@dataclass(slots=True)
class Stats:
    """An owner's live memories, and the bytes of their keys, values and embeddings."""

    memories: int
    bytes: int


def _decode(body: bytes, _: Validity) -> Stats:
    reply = parse(body)
    return Stats(reply["memories"], reply["bytes"])


def stats(session: Session, owner: str) -> Plan[Stats]:
    """Counts an owner's live memories. The cluster reads them all for it."""
    return session._call("/v1/owners/stats", {"owner": owner}, _decode, Options(scans=True))
