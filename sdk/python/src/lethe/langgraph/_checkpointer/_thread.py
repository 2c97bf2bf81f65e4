"""The records of one thread: reading them in few requests, and saving them under a run's guard."""

import json
import secrets
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any, TypeVar

from ... import _calls
from ..._client import Lethe
from ..._errors import NotFoundError, RevisionMismatchError, StaleEpochError
from ..._guard.notes import Name, Run
from ..._guard.sender import Sender
from ..._guard.visits import Visit
from ..._operations import Check, EraseKey, Get, List, Operation, Put
from ..._results import Found, Json, Memory, Page, Written
from ..._session import Plan
from .._templates import Labels
from ._codec import Codec
from ._deletes import epoch_to_guard_from
from ._fields import as_saved, emptied

ROOT = "checkpoints"
PAGE = 1000
SAVED, TIDIED = "saved", "tidied"  # the keys of the marks

Write = TypeVar("Write", bound=Put | EraseKey)

_PIECE_BYTES = 1_000_000
_BATCH_BYTES = 6_000_000  # which leaves room for the guard
_ALWAYS_FIT = 5  # records, however large
_BATCH_OPERATIONS = 490  # which leaves room for a check of each
READS_AT_ONCE = 8  # each may add a whole record to a reply that is full


class GoneError(Exception):
    """A record that another one names is not there."""


def gone(id: str) -> StaleEpochError:
    return StaleEpochError(f"checkpoint {id} has been erased or has expired; drop what was read from it")


@dataclass(frozen=True, slots=True)
class Thread:
    client: Lethe
    codec: Codec
    visit: Visit
    owner: str
    namespace: Labels
    ttl: float | None  # None means "until erased"
    run: Run | None
    within: tuple[Visit, ...]  # even the run's own delete of those ends its saves
    named: Json  # what a config needs beside the id, to name its owner

    @property
    def id(self) -> str:
        return self.visit.thread_id

    def at(self, *labels: str) -> Labels:
        return *self.namespace, *labels

    def read(self, op: Get | List) -> Plan[Any]:
        return (yield from self._watch((yield from _calls.single(self.client, self.owner, op))))

    def read_at_once(self, ops: Sequence[Get | List]) -> Plan[tuple[list[Any], dict[Name, Memory]]]:
        """Gives the replies to a few reads, which are of one moment, and all that they have found."""
        replies = yield from _calls.batch(self.client, self.owner, ops)
        found = {(each.namespace, each.key): each for reply in replies for each in _records(reply)}
        yield from self._watch(replies[0])
        return replies, found

    def _watch(self, reply: Any) -> Plan[Any]:
        """A run saves nothing once the thread has been deleted, even if it was empty."""
        _records(reply)
        if self.run:
            epoch = reply.epoch
            if not self.run.watches(reply.owner_id, self.visit):
                epoch = yield from epoch_to_guard_from(
                    self.client, self.run, self.owner, self.namespace, self.visit, reply
                )
            self.run.through(self.client).watch(self.owner, reply, self.namespace, self.visit, epoch)
        return reply

    def marks(self) -> Plan[dict[str, int]]:
        """Gives their revisions."""
        page = yield from self.read(List(self.at("marks"), limit=2))
        return {SAVED: 0, TIDIED: 0} | {each.key: each.revision for each in page}

    def saved_mark(self) -> Put:
        return self.put((self.at("marks"), SAVED), {})

    def gather(self, ops: Sequence[Get | List]) -> Plan[dict[Name, Memory]]:
        """Gives all that the reads find, on all their pages."""
        found: dict[Name, Memory] = {}
        waiting = list(ops)
        while waiting:
            sent, waiting = waiting[:READS_AT_ONCE], waiting[READS_AT_ONCE:]
            replies: list[Found | Page] = yield from _calls.batch(self.client, self.owner, sent)
            for op, reply in zip(sent, replies, strict=True):
                found |= {(each.namespace, each.key): each for each in _records(reply)}
                if isinstance(op, List) and isinstance(reply, Page) and reply.cursor:
                    waiting.append(replace(op, cursor=reply.cursor))
        return found

    def open(self, record: Memory) -> Plan[Any]:
        """Gives the content that it was made with."""
        if emptied(record):
            raise GoneError
        if "text" in record.value:
            return self.codec.unpack(record.value["text"])
        names = self.pieces_of(record)
        found = yield from self.gather([Get(*name) for name in names])
        if len(found) < len(names) or any(map(emptied, found.values())):
            raise GoneError
        return self.codec.unpack("".join(found[name].value["text"] for name in names))

    def pieces_of(self, record: Memory) -> list[Name]:
        return [(self.at("pieces"), key) for key in record.value.get("pieces", ())]

    def record(self, name: Name, fields: Json, content: object, *, if_revision: int | None = None) -> list[Put]:
        """Gives the puts of a record. Any pieces come first, under fresh names, so only the last put shows anything."""
        text = self.codec.pack(content)
        if len(text) <= _PIECE_BYTES // 2:
            return [self.put(name, fields | {"text": text}, if_revision)]
        pieces = {secrets.token_hex(12): text[at : at + _PIECE_BYTES] for at in range(0, len(text), _PIECE_BYTES)}
        puts = [self.put((self.at("pieces"), key), {"text": piece}) for key, piece in pieces.items()]
        return [*puts, self.put(name, fields | {"pieces": list(pieces)}, if_revision)]

    def put(self, name: Name, value: Json, if_revision: int | None = None) -> Put:
        forever = self.ttl is None
        return Put(
            *name,
            value,
            ttl=self.ttl,
            keep_until_erased=forever,
            expires_with=self.namespace,
            index=False,
            if_revision=if_revision,
        )

    def save(self, puts: Sequence[Put], *checks: Check) -> Plan[int]:
        """Saves in order, and the last ones together. Gives the revision of the last."""
        first, last = puts[0], puts[-1]
        made: list[Check] = []  # until the last comes, a delete of the run takes the others for strays
        for batch in reversed(list(batches([self.saved_mark()] * self.is_head(last) + list(puts[::-1])))):
            try:
                results = yield from self.send(batch[::-1], (*made, *checks))
            except RevisionMismatchError as error:
                now = (yield from self.read(Get(first.namespace, first.key))).memory if made else None
                if made and not (now and now.revision == made[0].if_revision):
                    raise gone(last.key) from error
                raise
            made = made or [Check(first.namespace, first.key, if_revision=results[0].revision)]
        if self.is_head(last):
            self.anchor_at(last)
        revision: int = results[-1 - self.is_head(last)].revision
        return revision

    def send(self, puts: list[Put], given: Sequence[Check]) -> Plan[list[Written]]:
        guard = self.run.through(self.client) if self.run else None
        sender = Sender(self.client, guard, self.owner, None, (self.visit, *self.within))
        while True:
            checks = given or self.anchor()
            ops: list[Operation] = [*checks, *puts]
            try:
                return (yield from sender.send(ops))[len(checks) :]
            except NotFoundError as error:
                if given or checks == self.anchor():  # or else the run has gone on, and a prune may have followed
                    raise gone(checks[-1].key) from error

    def is_head(self, record: Put | Memory) -> bool:
        return record.namespace[:-1] == self.at("heads")

    def is_writes(self, record: Memory) -> bool:
        return record.namespace[:-1] == self.at("writes")

    def is_content(self, record: Memory) -> bool:
        """Tells whether it is of a kind that is read only by way of a head."""
        kind = record.namespace[: len(self.namespace) + 1]
        return kind in map(self.at, ("values", "transcripts", "writes", "pieces"))

    def is_mark(self, record: Memory) -> bool:
        return record.namespace == self.at("marks")

    def anchor(self) -> Sequence[Check]:
        """The guard knows nothing of expiry. So a save without a parent needs the run's latest checkpoint to live."""
        return self.run.anchors.get((self.client, self.owner, self.visit), ()) if self.run else ()

    def anchor_at(self, head: Put | Memory) -> None:
        if self.run:
            self.run.anchors[self.client, self.owner, self.visit] = [Check(head.namespace, head.key)]


def _records(reply: Found | Page) -> list[Memory]:
    return list(map(as_saved, reply.memories if isinstance(reply, Page) else [reply.memory] if reply.memory else []))


def between(namespace: Labels, first: str | None, last: str | None, limit: int = PAGE) -> List:
    """Reads from the last key down to the first, which costs nothing for those below."""
    return List(namespace, order="-key", start=first, end=last and last + "\0", limit=limit)


def batches(writes: Sequence[Write]) -> Iterator[list[Write]]:
    if 0 < len(writes) <= _ALWAYS_FIT:
        yield list(writes)
        return
    batch: list[Write] = []
    total = 0
    for write in writes:
        size = 2 * len(json.dumps([write.namespace, write.key])) + (
            len(json.dumps(write.value)) if isinstance(write, Put) else 0
        )
        if batch and (total + size > _BATCH_BYTES or len(batch) == _BATCH_OPERATIONS):
            yield batch
            batch, total = [], 0
        batch.append(write)
        total += size
    if batch:
        yield batch
