"""A channel's values. A list that grows is not saved anew at each step: a record has only what is new.

A value is a list of serialized items; one that is no list has a single item. A record has slices of the items of its
base, and new items. Reading thus follows a chain of records. To keep that short, every so many steps a leap takes the
place of the steps since the last leap.
"""

import operator
import secrets
from dataclasses import dataclass, field, replace
from typing import Any

from ..._guard.notes import Name
from ..._operations import List, Put
from ..._results import Json, Memory
from ..._session import Plan
from .._templates import Labels
from ._codec import Codec, Typed
from ._javascript import NO_VALUES
from ._thread import PAGE, GoneError, Thread, between

_INLINE_BYTES = 256  # so much costs less in each head than the way to a record
_NAME_BYTES = 3000  # a wide join's name holds those of all its nodes, and may not fit in a namespace
_STEPS_A_LEAP = 16
_SPARE_LEAPS = 4  # that other processes may have added since a guess
_kind_of, _data_of = operator.itemgetter(0), operator.itemgetter(1)

Edit = tuple[int, int] | Typed


@dataclass(frozen=True, slots=True)
class Value:
    """Its entry in a head has "list", and the first and last key of its "leaps" and "steps". With none it is inline."""

    entry: Json
    items: list[Typed]
    leapt: list[Typed] = field(default_factory=list)  # the items as of the last leap
    leaps_bytes: int = 0  # that a read goes through
    steps_bytes: tuple[int, ...] = ()  # likewise, for each
    rewritten: dict[Typed, Typed] = field(default_factory=dict)  # what Python would make of each item of JavaScript's

    @property
    def is_empty(self) -> bool:
        return not self.entry["list"] and self.items in NO_VALUES

    def load(self, codec: Codec) -> Any:
        return codec.load_all(self.items) if self.entry["list"] else codec.load(self.items[0])


def is_inline(entry: Json) -> bool:
    return "leaps" not in entry


def dump(codec: Codec, value: Any, source: Value | None) -> Value:
    """Python reads only a part of some objects of JavaScript. So the items that are as in the source keep its bytes."""
    is_list = type(value) is list and not (value and isinstance(value[0], int | float))
    entry, items = {"list": is_list}, codec.dump_all(value.copy() if is_list else [value])
    if not source or source.is_empty or not any(map(codec.is_javascripts, set(map(_kind_of, source.items)))):
        return Value(entry, items)
    rewritten = {
        item: source.rewritten.get(item) or codec.dump_all([codec.load(item)])[0]
        for item in source.items
        if codec.is_javascripts(item[0])
    }
    originals: dict[Typed, list[Typed]] = {}  # several may read alike, and are taken in their order
    for item in reversed(source.items):
        originals.setdefault(rewritten.get(item, item), []).append(item)
    return Value(entry, [(originals.get(item) or [item]).pop() for item in items], rewritten=rewritten)


def save(thread: Thread, namespace: Labels, number: int, new: Value, before: Value | None) -> tuple[Value, list[Put]]:
    """The number counts the checkpoint's ancestors, so a chain's keys rise."""
    entry, items = new.entry, new.items
    size = len(items) + sum(map(len, map(_data_of, items)))
    if size <= _INLINE_BYTES or len("".join(namespace).encode()) > _NAME_BYTES:
        return new, []

    def record(kind: str, base: str | None, edits: list[Edit]) -> tuple[str, list[Put]]:
        key = f"{number:09}.{secrets.token_hex(8)}"  # a fork has the same numbers
        return key, thread.record(((*namespace, kind), key), {"base": base}, edits)

    # A chain ends once half of what a read would go through is out of use.
    if entry["list"] and before and not is_inline(before.entry):
        leaps, steps = before.entry["leaps"], before.entry.get("steps")
        edits = _edits(before.items, items)
        steps_bytes = *before.steps_bytes, _bytes(edits)
        if len(steps_bytes) < _STEPS_A_LEAP and before.leaps_bytes + sum(steps_bytes) < 2 * size:
            key, puts = record("steps", steps[1] if steps else None, edits)
            chain = {"leaps": leaps, "steps": [steps[0] if steps else key, key]}
            return Value(entry | chain, items, before.leapt, before.leaps_bytes, steps_bytes, new.rewritten), puts
        edits = _edits(before.leapt, items)
        if (total := before.leaps_bytes + _bytes(edits)) < 2 * size:
            key, puts = record("leaps", leaps[1], edits)
            return replace(new, entry=entry | {"leaps": [leaps[0], key]}, leapt=items, leaps_bytes=total), puts
    key, puts = record("leaps", None, [*items])
    return replace(new, entry=entry | {"leaps": [key, key]}, leapt=items, leaps_bytes=size), puts


def reads(namespace: Labels, entry: Json) -> list[List]:
    return [between((*namespace, kind), *entry[kind]) for kind in ("leaps", "steps") if kind in entry]


def reads_since(namespace: Labels, entry: Json) -> list[List]:
    """Gives reads for a value or, if it is a list that has been growing, for what it has most likely become since."""
    if is_inline(entry):
        return []
    (first_leap, last_leap), steps = entry["leaps"], entry.get("steps")
    if first_leap == last_leap and not steps:  # it may be replaced at each step, and all of those would be read
        return reads(namespace, entry)
    leaps = (_number(last_leap) - _number(first_leap)) // _STEPS_A_LEAP + 1 + _SPARE_LEAPS
    return [
        between((*namespace, "leaps"), first_leap, None, min(leaps, PAGE)),
        between((*namespace, "steps"), last_leap, None, _STEPS_A_LEAP),
    ]


def _number(key: str) -> int:
    return int(key.partition(".")[0])


def is_among(namespace: Labels, entry: Json, found: dict[Name, Memory]) -> bool:
    try:
        for kind in "leaps", "steps":
            chain(namespace, entry, kind, found)
    except GoneError:
        return False
    return True


def chain(namespace: Labels, entry: Json, kind: str, found: dict[Name, Memory]) -> list[Memory]:
    """Gives a value's records of one kind, the first first."""
    records, key = [], entry[kind][1] if kind in entry else None
    namespace = *namespace, kind
    while key:
        if not (record := found.get((namespace, key))):
            raise GoneError
        records.append(record)
        key = record.value["base"]
    return records[::-1]


def assemble(thread: Thread, namespace: Labels, entry: Json, found: dict[Name, Memory]) -> Plan[Value]:
    """Takes what its reads have found."""
    items: list[Typed] = []
    leaps_bytes = 0
    for record in chain(namespace, entry, "leaps", found):
        leaps_bytes += _apply(items, (yield from thread.open(record)))
    leapt, steps_bytes = items.copy(), []
    for record in chain(namespace, entry, "steps", found):
        steps_bytes.append(_apply(items, (yield from thread.open(record))))
    return Value(entry, items, leapt, leaps_bytes, tuple(steps_bytes))


def _bytes(edits: list[Edit]) -> int:
    return sum([len(data) + 1 for _, data in edits if not isinstance(data, int)])


def _edits(base: list[Typed], items: list[Typed]) -> list[Edit]:
    if items[: len(base)] == base:
        return [(0, len(base)), *items[len(base) :]]
    places = {(kind, bytes(data)): at for at, (kind, data) in enumerate(base)}
    edits: list[Any] = []
    for kind, data in items:
        if (at := places.get((kind, bytes(data)))) is None:
            edits.append((kind, data))
        elif edits and edits[-1][1] == at:
            edits[-1] = edits[-1][0], at + 1
        else:
            edits.append((at, at + 1))
    return edits


def _apply(items: list[Typed], edits: list[Any]) -> int:
    """Changes the items in place, and gives the bytes of the new ones."""
    base, size = items.copy(), 0
    items.clear()
    for first, second in edits:
        if isinstance(first, int):
            items += base[first:second]
        else:
            items.append((first, second))
            size += len(second) + 1
    return size
