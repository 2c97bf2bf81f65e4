"""Carries out one LangGraph batch, which may span owners, as one Lethe batch for each."""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Any

from langgraph.store.base import GetOp, Item, ListNamespacesOp, Op, Result, SearchItem, SearchOp

from .. import _calls
from .._clock import MAX_VALIDITY, Validity, elapsed
from .._errors import InvalidRequestError, NotFoundError, OutcomeUnknownError, RevisionMismatchError, TooLargeError
from .._operations import Get, List, Operation, Search, Touch
from .._results import Memory, Page
from .._session import Plan, Session, lapse_error
from ._templates import OWNER, Labels, Scope, Templates

_MAX_LIMIT = 1000  # of a page, and of the operations in a batch
_MAX_ROUNDS = 4

Step = tuple[str, Operation]  # with its owner


@dataclass(slots=True)
class _Answer:
    result: Result = None
    validities: list[Validity] = field(default_factory=list)
    renew: list[Memory] = field(default_factory=list)


@dataclass(slots=True)
class Batch:
    session: Session
    templates: Templates
    vectors: dict[str, list[float]]  # by query
    fuse: bool
    scan_owners: int
    valid_for: float | None = None

    def run(self, ops: list[Op], writes: Sequence[Step]) -> Plan[list[Result]]:
        """Reads again, without the writes, until all that it returns is valid at one moment."""
        for attempt in range(_MAX_ROUNDS):
            began = elapsed()
            answers = yield from self._round(ops, () if attempt else writes)
            if not attempt:
                yield from self._renew([memory for answer in answers for memory in answer.renew])
            results = [answer.result for answer in answers]
            first = min((each for answer in answers for each in answer.validities), key=lambda v: v.until, default=None)
            if first is None or not first.lapsed:
                return results
            self.valid_for = MAX_VALIDITY if attempt else 3 * (elapsed() - began)  # no more, as erases wait for it
        raise OutcomeUnknownError(f"the writes were applied, but {lapse_error()}") if writes else lapse_error()

    def _round(self, ops: list[Op], writes: Sequence[Step]) -> Plan[list[_Answer]]:
        answers = [_Answer() for _ in ops]
        steps: list[list[Step]] = [[] for _ in ops]
        for i, op in enumerate(ops):
            if isinstance(op, GetOp):
                owner, namespace = self.templates.stored(op.namespace)
                steps[i] = [(owner, Get(namespace, op.key))]
            elif isinstance(op, SearchOp):
                steps[i] = yield from self._search_steps(op)
            elif isinstance(op, ListNamespacesOp):
                answers[i] = yield from self._namespaces(op)

        replies = iter((yield from self._send([*(step for each in steps for step in each), *writes])))
        for i, op in enumerate(ops):
            if isinstance(op, GetOp):
                found = next(replies)
                if memory := found.memory:
                    answers[i] = _Answer(
                        Item(**self._fields(memory)), [found.validity], [memory] if op.refresh_ttl else []
                    )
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
        """Splits what is too much for one batch."""
        if len(ops) <= _MAX_LIMIT:
            try:
                return (yield from _calls.batch(self.session, owner, ops, valid_for=self.valid_for))
            except TooLargeError:
                if len(ops) == 1:
                    raise
        half = len(ops) // 2
        return (yield from self._send_to(owner, ops[:half])) + (yield from self._send_to(owner, ops[half:]))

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
        # The cluster can skip the offset, unless several reads have to be merged first.
        offset = op.offset if len(scopes) == len(reads) == 1 else 0
        limit = min(_end(op) - offset, _MAX_LIMIT)
        return [
            (owner, replace(read, namespace=stored, offset=offset, limit=limit))
            for owner, stored in scopes
            for read in reads
            if op.limit
        ]

    def _search(self, op: SearchOp, firsts: list[tuple[Step, Page]]) -> Plan[_Answer]:
        hits: dict[tuple[str, Labels, str], tuple[Memory, Validity]] = {}
        skipped = 0
        for (owner, read), page in firsts:
            assert isinstance(read, List | Search)
            count = skipped = read.offset
            while True:
                for memory in page:
                    hits.setdefault((owner, memory.namespace, memory.key), (memory, page.validity))
                count += len(page)
                limit = min(_end(op) - count, _MAX_LIMIT)
                if limit and isinstance(read, List) and page.cursor:
                    read = replace(read, cursor=page.cursor, offset=0, limit=limit)
                elif limit and isinstance(read, Search) and len(page) == read.limit:
                    read = replace(read, offset=count, limit=limit)
                else:
                    break
                page = yield from _calls.single(self.session, owner, read, valid_for=self.valid_for)
        # The sort is stable, so the cluster's order decides ties.
        kept = sorted(hits.values(), key=lambda hit: _rank(hit[0]))[op.offset - skipped : _end(op) - skipped]
        return _Answer(
            [SearchItem(**self._fields(memory), score=memory.score) for memory, _ in kept],
            [validity for _, validity in kept],
            [memory for memory, _ in kept if op.refresh_ttl],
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
            offset, more = 0, end > 0
            while more:
                limit = min(end - offset, _MAX_LIMIT) if exact else _MAX_LIMIT
                page = yield from _calls.namespaces(
                    self.session,
                    owner,
                    prefix=stored,
                    suffix=suffix if exact else (),
                    max_depth=op.max_depth if exact else None,
                    limit=limit,
                    offset=offset,
                    valid_for=self.valid_for,
                )
                for namespace in page.namespaces:
                    shown = self.templates.shown(owner, namespace)
                    if exact or _ends_with(shown, suffix):
                        found[shown[: op.max_depth]] = page.validity
                offset += limit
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

    def _renew(self, memories: list[Memory]) -> Plan[None]:
        """Starts each lifetime over, unless the memory has changed or gone since it was read."""
        # A touch moves a memory to the front of a list, so the oldest goes first.
        unique = sorted({(memory.owner, memory.revision): memory for memory in memories}.items())
        touches = [
            (
                memory.owner,
                Touch(
                    memory.namespace, memory.key, ttl=memory.expires_at - memory.updated_at, if_revision=memory.revision
                ),
            )
            for _, memory in unique
            if memory.expires_at
        ]
        try:
            yield from self._send(touches)
        except (NotFoundError, RevisionMismatchError):
            for touch in touches if len(touches) > 1 else ():
                with suppress(NotFoundError, RevisionMismatchError):
                    yield from self._send([touch])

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


def _rank(memory: Memory) -> tuple[bool, float]:
    return (True, -memory.updated_at.timestamp()) if memory.score is None else (False, -memory.score)


def _ends_with(labels: Labels, suffix: Labels) -> bool:
    pairs = zip(reversed(suffix), reversed(labels), strict=False)
    return len(labels) >= len(suffix) and all(want in ("*", label) for want, label in pairs)
