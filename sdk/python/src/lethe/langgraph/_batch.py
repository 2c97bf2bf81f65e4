"""Carries out one LangGraph batch, which may span owners, as one Lethe batch for each."""

import contextlib
import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, NamedTuple

from langgraph.store.base import GetOp, Item, ListNamespacesOp, Op, Result, SearchItem, SearchOp

from .. import _calls
from .._clock import MAX_VALIDITY, Validity, elapsed
from .._errors import (
    ConflictError,
    InvalidRequestError,
    LetheError,
    NeedsFloorError,
    NotFoundError,
    OutcomeUnknownError,
    RevisionMismatchError,
    StaleEpochError,
    TooLargeError,
)
from .._operations import EraseKey, Get, List, Operation, Put, Search, Source
from .._results import Found, Memory, Namespaces, Page
from .._session import BodyTooLargeError, Plan, Session, lapse_error
from ._runs import Guard
from ._templates import OWNER, Labels, Scope, Templates

_MAX_LIMIT = 1000  # of a page, and of the operations in a batch
_MAX_ROUNDS = 4
_MAX_CATCH_UPS = 64
_MAX_WAIT = 10  # seconds, for a delete whose task may have been cancelled
_GONE = "a derived item has gone, or a source of it may have; delete the item first to start it afresh"

Step = tuple[str, Operation]  # with its owner


@dataclass(slots=True)
class _Answer:
    result: Result = None
    validities: list[Validity] = field(default_factory=list)


class _Hit(NamedTuple):
    memory: Memory
    validity: Validity
    rank: tuple[bool, float]  # the best first, and after them the newest of those without a score


@dataclass(slots=True)
class Batch:
    session: Session
    templates: Templates
    vectors: dict[str, list[float]]  # by query
    fuse: bool
    scan_owners: int
    guard: Guard
    valid_for: float | None = None
    _seen: list[tuple[str, Found | Page | Namespaces, Sequence[Memory]]] = field(default_factory=list)  # this round
    _has_written: bool = False

    def plan(self, ops: list[Op], writes: Sequence[Step]) -> Plan[list[Result]]:
        try:
            return (yield from self._rounds(ops, writes))
        except LetheError as error:
            if not self._has_written:
                raise
            raise OutcomeUnknownError(f"some or all of the batch's writes were applied, and then: {error}") from error

    def _rounds(self, ops: list[Op], writes: Sequence[Step]) -> Plan[list[Result]]:
        """Reads again, without the writes, until all that it returns is valid at one moment."""
        for attempt in range(_MAX_ROUNDS):
            began, self._seen = elapsed(), []
            answers = yield from self._round(ops, () if attempt else writes)
            results = [answer.result for answer in answers]
            for seen in self._seen:
                self.guard.read(*seen)
            first = min((each for answer in answers for each in answer.validities), key=lambda v: v.until, default=None)
            if first is None or not first.lapsed:
                return results
            self.valid_for = MAX_VALIDITY if attempt else 3 * (elapsed() - began)  # no more, as erases wait for it
        raise lapse_error()

    def _round(self, ops: list[Op], writes: Sequence[Step]) -> Plan[list[_Answer]]:
        answers = [_Answer() for _ in ops]
        steps: list[list[Step]] = [[] for _ in ops]
        for i, op in enumerate(ops):
            if isinstance(op, GetOp):
                owner, namespace = self.templates.stored(op.namespace)
                steps[i] = [(owner, Get(namespace, op.key, refresh_ttl=op.refresh_ttl))]
            elif isinstance(op, SearchOp):
                steps[i] = yield from self._search_steps(op)
            elif isinstance(op, ListNamespacesOp):
                answers[i] = yield from self._namespaces(op)

        replies = iter((yield from self._send([*(step for each in steps for step in each), *writes])))
        for i, op in enumerate(ops):
            if isinstance(op, GetOp):
                found = next(replies)
                self._seen.append((steps[i][0][0], found, [found.memory] if found else []))
                if found:
                    answers[i] = _Answer(Item(**self._fields(found.memory)), [found.validity])
            elif isinstance(op, SearchOp):
                answers[i] = yield from self._search(op, [(step, next(replies)) for step in steps[i]])
        return answers

    def _send(self, steps: Sequence[Step]) -> Plan[list[Any]]:
        places = defaultdict(list)
        for i, (owner, _) in enumerate(steps):
            places[owner].append(i)
        replies: list[Any] = [None] * len(steps)
        for owner, indexes in places.items():
            results = yield from self._send_to(owner, [steps[i][1] for i in indexes])
            for i, result in zip(indexes, results, strict=True):
                replies[i] = result
        return replies

    def _send_to(self, owner: str, ops: list[Operation]) -> Plan[list[Any]]:
        """Sends the reads that failed beside the writes again, without those."""
        results = yield from self._send_split(owner, ops)
        if failed := [i for i, result in enumerate(results) if isinstance(result, LetheError)]:
            again = yield from self._send_split(owner, [ops[i] for i in failed])
            for i, result in zip(failed, again, strict=True):
                results[i] = result
        return results

    def _identify(self, owner: str, ops: list[Operation]) -> Plan[str | None]:
        """Finds out whether a write goes to an owner whom the run has read under another name."""
        writes = sorted((op for op in ops if isinstance(op, Put | EraseKey)), key=lambda op: isinstance(op, EraseKey))
        if not writes or not self.guard.has_read_others(owner):
            return None
        try:
            found = yield from _calls.get(self.session, owner, writes[0].namespace, writes[0].key)
        except LetheError:
            if isinstance(writes[0], Put):
                raise
            return None  # a delete works where a get may not, as by a retired name
        self.guard.identify(owner, found.owner_id)
        return found.owner_id

    def _ask_other_names(self, owner: str, ops: list[Operation]) -> Plan[None]:
        """Finds out whether a put is of a derived item that it has no room to name."""
        puts = [op for op in ops if isinstance(op, Put) and op.keep_sources]
        for basis in self.guard.left_out(owner) if puts else ():
            with contextlib.suppress(NotFoundError, RevisionMismatchError):  # it has no more names to tell
                while question := self.guard.question(owner, puts, basis):
                    try:
                        yield from _calls.batch(self.session, owner, question)
                    except ConflictError as error:
                        if not self.guard.learn_names(owner, question, str(error)):
                            raise

    def _catch_up(self, owner: str, ops: list[Operation]) -> Plan[None]:
        self.guard.catch_up(owner, (yield from _calls.list_page(self.session, owner, limit=100)))
        under_way, began = self.guard.deleting.copy(), elapsed()  # the erase may be one of those
        while under_way & self.guard.deleting and elapsed() - began < _MAX_WAIT:
            yield 0.02
        for put in self.guard.in_doubt(owner, ops):
            self.guard.look_again(owner, put, (yield from _calls.get(self.session, owner, put.namespace, put.key)))

    def _check_copies(self, owner: str, ops: list[Operation]) -> Plan[int | None]:
        """Gives an epoch at which the derived items that are put were alive, and no ancestor that was read erased."""
        deletes = {i: (tuple(op.namespace), op.key) for i, op in enumerate(ops) if isinstance(op, EraseKey)}
        puts = {i: op for i, op in enumerate(ops) if isinstance(op, Put) and self.guard.copies_derived(owner, op)}
        items = yield from self._send([(owner, Get(put.namespace, put.key)) for put in puts.values()])
        doubted: list[tuple[Source, int]] = []
        for (i, put), found in zip(puts.items(), items, strict=True):
            deleted = [name for place, name in deletes.items() if place < i]
            if (lost := self.guard.lost_ancestors(owner, put, found, deleted)) is None:
                raise StaleEpochError(_GONE)
            doubted += lost.items()
        ancestors = yield from self._send([(owner, Get(*name)) for name, _ in doubted])
        for (_, revision), found in zip(doubted, ancestors, strict=True):
            if not found or found.memory.revision > revision:  # one that is older than the item was not erased
                raise StaleEpochError(_GONE)
        return min((found.epoch for found in items), default=None)

    def _send_split(self, owner: str, ops: list[Operation]) -> Plan[list[Any]]:
        """Splits what is too much for one batch. The writes, which come last, part only if they alone are too much."""
        if len(ops) <= _MAX_LIMIT:
            try:
                return (yield from self._send_guarded(owner, ops))
            except TooLargeError as error:
                as_a_whole = isinstance(error, BodyTooLargeError) or "with its computed embeddings" in str(error)
                if len(ops) == 1 or (ops[0].writes and not as_a_whole):
                    raise
        cut = next((i for i, op in enumerate(ops) if op.writes), 0) or len(ops) // 2
        return (yield from self._send_split(owner, ops[:cut])) + (yield from self._send_split(owner, ops[cut:]))

    def _send_guarded(self, owner: str, ops: list[Operation]) -> Plan[list[Any]]:
        """Sends again what was refused for a rename, another's change or, below store floor 3, another's delete."""
        owner_id = yield from self._identify(owner, ops)
        yield from self._ask_other_names(owner, ops)
        guarded, tries, checked_at = self.guard.applied_to(owner, owner_id, ops, None), 0, None
        while True:
            try:
                return (yield from self._send_noted(owner, guarded))
            except NotFoundError as error:  # the only source that a gateway names for a put is its own item
                raise StaleEpochError(_GONE) from error
            except (ConflictError, RevisionMismatchError, StaleEpochError) as error:
                if isinstance(error, StaleEpochError):
                    yield from self._catch_up(owner, ops)
                elif isinstance(error, ConflictError) and self.guard.learn_names(owner, guarded, str(error)):
                    tries -= 1  # each name is told once
                elif isinstance(error, ConflictError):
                    owner_id = yield from self._identify(owner, ops)
                if checked_at is not None or isinstance(error, RevisionMismatchError):
                    last, checked_at = checked_at, (yield from self._check_copies(owner, guarded))
                    if last not in (None, checked_at):  # erases go on, so try the revisions that it found
                        checked_at = None
                refused, tries = guarded, tries + 1
                guarded = self.guard.applied_to(owner, owner_id, ops, checked_at)
                if guarded == refused or tries == _MAX_CATCH_UPS:
                    raise

    def _send_noted(self, owner: str, ops: list[Operation]) -> Plan[list[Any]]:
        with self.guard.sending(ops):
            try:
                results = yield from _calls.batch(self.session, owner, ops, valid_for=self.valid_for)
            except OutcomeUnknownError as error:
                if error.results is None:
                    raise
                results = error.results
            self._has_written |= ops[-1].writes
            for op, result in zip(ops, results, strict=True):
                self.guard.wrote(owner, op, result)
        return results

    def _search_steps(self, op: SearchOp) -> Plan[list[Step]]:
        newest, best = List(filter=op.filter), Search(filter=op.filter, query=op.query)
        reads: list[List | Search]
        if not op.query:
            reads = [newest]
        elif (vector := self.vectors.get(op.query)) is not None:
            # All zeros are similar to nothing, which leaves the text.
            reads = [replace(best, embedding=vector, query=op.query if self.fuse else None) if any(vector) else best]
        else:
            # Other stores ignore a query when they have no index, and graphs count on getting items back.
            reads = [best, newest]
        scopes = yield from self._scopes(op.namespace_prefix, wildcards=False)
        # The cluster can skip the offset and renew what is left, unless several reads have to be merged first.
        alone = len(scopes) == len(reads) == 1
        offset, refresh_ttl = op.offset if alone else 0, alone and op.refresh_ttl
        limit = min(_end(op) - offset, _MAX_LIMIT)
        return [
            (owner, replace(read, namespace=stored, offset=offset, limit=limit, refresh_ttl=refresh_ttl))
            for owner, stored in scopes
            for read in reads
            if op.limit
        ]

    def _search(self, op: SearchOp, firsts: list[tuple[Step, Page]]) -> Plan[_Answer]:
        hits: dict[tuple[str, Labels, str], _Hit] = {}
        skipped = 0
        for (owner, read), page in firsts:
            assert isinstance(read, List | Search)
            names, skipped = set(), read.offset  # a memory that is rewritten between two pages may be on both
            age = -math.inf
            while True:
                self._seen.append((owner, page, page.memories))
                for memory in page:
                    names.add(name := (owner, memory.namespace, memory.key))
                    # An import keeps its dates, so they only merge the lists, of which each stays in its order.
                    age = max(age, -memory.updated_at.timestamp())
                    rank = (True, age) if memory.score is None else (False, -memory.score)
                    hits.setdefault(name, _Hit(memory, page.validity, rank))
                limit = min(_end(op) - skipped - len(names), _MAX_LIMIT)
                if limit and isinstance(read, List) and page.cursor:
                    read = replace(read, cursor=page.cursor, offset=0, limit=limit)
                elif limit and isinstance(read, Search) and len(page) == read.limit:
                    read = replace(read, offset=read.offset + len(page), limit=limit)
                else:
                    break
                page = yield from _calls.single(self.session, owner, read, valid_for=self.valid_for)
        # The sort is stable, so the cluster's order decides ties.
        kept = sorted(hits.values(), key=lambda hit: hit.rank)[op.offset - skipped : _end(op) - skipped]
        if op.refresh_ttl and len(firsts) > 1:
            yield from self._send([(m.owner, Get(m.namespace, m.key, refresh_ttl=True)) for m, *_ in kept])
        return _Answer(
            [SearchItem(**self._fields(memory), score=memory.score) for memory, *_ in kept],
            [hit.validity for hit in kept],
        )

    def _namespaces(self, op: ListNamespacesOp) -> Plan[_Answer]:
        paths = {condition.match_type: tuple(condition.path) for condition in op.match_conditions or ()}
        if len(paths) != len(op.match_conditions or ()) or paths.keys() - {"prefix", "suffix"}:
            raise InvalidRequestError("a listing of namespaces takes at most one prefix and one suffix")
        prefix, suffix, end = paths.get("prefix", ()), paths.get("suffix", ()), _end(op)
        found: dict[Labels, Validity] = {}
        named = self.templates.scope(prefix, wildcards=True) is not None
        for owner, stored in (yield from self._scopes(prefix, wildcards=True)):
            # The cluster has a placeholder for the owner's label, so it can neither match nor sort by that label.
            exact = named and owner not in suffix and OWNER not in suffix
            offset, cursor, more = 0, None, end > 0
            while more:
                limit = min(end - offset, _MAX_LIMIT) if exact else _MAX_LIMIT
                read = partial(
                    _calls.namespaces,
                    self.session,
                    owner,
                    prefix=stored,
                    suffix=suffix if exact else (),
                    max_depth=op.max_depth if exact else None,
                    limit=limit,
                    valid_for=self.valid_for,
                )
                try:
                    page = yield from read(cursor=cursor, offset=0 if cursor else offset)
                except NeedsFloorError:  # below store floor 3 there are only offsets, which an expiry can shift
                    page = yield from read(offset=offset)
                self._seen.append((owner, page, ()))
                for namespace in page.namespaces:
                    shown = self.templates.shown(owner, namespace)
                    if exact or _ends_with(shown, suffix):
                        found[shown[: op.max_depth]] = page.validity
                offset, cursor = offset + limit, page.cursor
                more = len(page.namespaces) == limit and (offset < end or not exact)
        kept = sorted(found)[op.offset : end]
        return _Answer(kept, [found[namespace] for namespace in kept])

    def _scopes(self, prefix: Sequence[str], *, wildcards: bool) -> Plan[list[Scope]]:
        if scope := self.templates.scope(prefix, wildcards=wildcards):
            return [scope]
        if not self.scan_owners:
            raise self.templates.no_owner(prefix)
        owners = yield from self._owners()
        return [scope for owner in owners for scope in self.templates.scopes_of(owner, prefix, wildcards=wildcards)]

    def _owners(self) -> Plan[list[str]]:
        owners: list[str] = []
        cursor = None
        while len(owners) <= self.scan_owners:
            page = yield from _calls.owners(self.session, cursor=cursor)
            owners += page.owners
            if (cursor := page.cursor) is None and len(owners) <= self.scan_owners:
                return owners
        raise InvalidRequestError(
            f"the cluster has more owners than scan_owners, {self.scan_owners}; name the owner in the prefix"
        )

    def _fields(self, memory: Memory) -> dict[str, Any]:
        return {
            "namespace": self.templates.shown(memory.owner, memory.namespace),
            "key": memory.key,
            "value": memory.value,
            "created_at": memory.created_at,
            "updated_at": memory.updated_at,
        }


def _end(op: SearchOp | ListNamespacesOp) -> int:
    if op.limit < 0 or op.offset < 0:
        raise InvalidRequestError("limit and offset cannot be negative")
    return op.offset + op.limit


def _ends_with(labels: Labels, suffix: Labels) -> bool:
    pairs = zip(reversed(suffix), reversed(labels), strict=False)
    return len(labels) >= len(suffix) and all(want in ("*", label) for want, label in pairs)
