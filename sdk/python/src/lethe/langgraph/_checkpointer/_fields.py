"""The fields of a thread's records."""

import hashlib
from dataclasses import replace

from ..._operations import Put
from ..._results import Json, Memory

RUN = "lethe:run"
"""The tag of the run that saved a record. Only older savers leave it out of a head or of writes."""
NEEDS = "lethe:needs"
"""In a head, those of its parent's writes that a DeltaChannel is rebuilt from."""
EMPTIED = "lethe:emptied"
"""In a record that has lost its content, why: PRUNED, or DELETED until it is erased."""
PRUNED, DELETED = "pruned", "deleted"

# A re-key may rename any field, but keeps their order. These come before the content.
_LEADING = {"heads": ["parent", "number", "channels"], "values": ["base"], "transcripts": ["head"]}
_TRAILING = "transcripts", "text", "pieces", "moment"
FORK = "-"
"""The key of the record that says which transcript another has its first entries from."""


def as_saved(record: Memory) -> Memory:
    """Gives the record's fields the names that the saver gave them."""
    kind = record.namespace[2] if len(record.namespace) > 2 else None
    if kind not in (*_LEADING, "writes", "pieces") or not isinstance(record.value, dict):
        return record
    names = ["parent", "head"] if (kind, record.key) == ("transcripts", FORK) else _LEADING.get(kind or "", [])
    if all(name in names or name in _TRAILING or name.startswith("lethe:") for name in record.value):
        return record  # in any order, as after a tool has sorted an export
    leading = iter(names)
    value: Json = {}
    for name, part in record.value.items():
        value[name if name.startswith("lethe:") else next(leading, None) or _trailing(part, value)] = part
    record.value = value
    return record


def _trailing(part: object, before: Json) -> str:
    if "text" in before or "pieces" in before:
        return "moment"
    return "text" if isinstance(part, str) else "transcripts" if isinstance(part, dict) else "pieces"


def emptied(record: Memory) -> str | None:
    why: str | None = record.value.get(EMPTIED)
    return why


def run_tag(run_id: object) -> str | None:
    """Outlasts a prune, so that a later delete of the run reaches the backups. The id itself may be encrypted."""
    return None if run_id is None else hashlib.sha256(str(run_id).encode()).hexdigest()[:24]


def tagged(puts: list[Put], tag: str | None) -> list[Put]:
    """Lets a delete of the run find those that no head leads to, as after a save that broke off."""
    return [replace(put, value=put.value | {RUN: tag}) for put in puts] if tag else puts
