"""Carries out one LangGraph batch, which may span owners, as one Lethe batch for each."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

from langgraph.store.base import GetOp, Item, ListNamespacesOp, Op, Result, SearchItem, SearchOp

from .. import _calls
from .._clock import MAX_VALIDITY, Validity, elapsed
from .._errors import InvalidRequestError, LetheError, NotRepeatableError, OutcomeUnknownError, TooLargeError
from .._failures import lapse_error
from .._guard.forgotten import MemorySender
from .._guard.notes import Guard
from .._json import BodyTooLargeError
from .._operations import Get, List, Operation, Put, Search
from .._results import Found, Memory, Page
from .._session import Plan, Session
from ._ranking import MAX_LIMIT
from ._runs import threads_around
from ._templates import OWNER, Labels, Scope, Templates
from ._walk import Hit, Walk

_MAX_ROUNDS = 4
_SLOW = MAX_VALIDITY / 10  # for the later pages of a search
_BESIDE_WRITES = 0.5  # seconds of validity for a read, which may have only that one chance
_CHANGED = "a read had to run after them, and they may have changed what it shows; send reads and writes apart"

Step = tuple[str, Operation]  # with its owner


@dataclass(slots=True)
class _Answer:
    result: Result = None
    validities: list[Validity] = field(default_factory=list)
    walks: list[Walk] = field(default_factory=list)  # of a search that has taken too long to be read again


@dataclass(slots=True)
class Batch:
    session: Session
    templates: Templates
    vectors: dict[str, list[float]]  # by query
    embedding_model: str | None
    fuse: bool
    scan_owners: int
    guard: Guard | None
    valid_for: float | None = None
    _has_written: bool = False
    _written: dict[str, list[tuple[Operation, Any]]] = field(default_factory=dict)  # this round, by owner

    def plan(self, ops: list[Op], writes: Sequence[Step]) -> Plan[list[Result]]:
        if len(ops) == 1 and (lone := self._lone_read(ops[0])):
            return lone
        return self._in_rounds(ops, writes)

    def _lone_read(self, op: Op) -> Plan[list[Result]] | None:
        """Most batches are one get or one page of one owner, and need nothing sorted, split or merged."""
        if isinstance(op, GetOp):
            return self._lone_get(op, *self.templates.stored(op.namespace))
        if isinstance(op, SearchOp) and not op.query and op.offset == 0 and 0 < op.limit <= MAX_LIMIT:
            scope = self.templates.scope(op.namespace_prefix, wildcards=False)
            return scope and self._lone_list(op, *scope)
        return None

    def _lone_get(self, op: GetOp, owner: str, namespace: Labels) -> Plan[list[Result]]:
        began = elapsed()
        found = yield from _calls.get(self.session, owner, namespace, op.key, refresh_ttl=op.refresh_ttl)
        if self.guard:
            self.guard.read(owner, found, [found.memory] if found.memory else [])
        if not found.memory:
            return [None]
        item = self._gotten(found.memory)
        if not found.validity.lapsed:
            return [item]
        return (yield from self._settle([op], [_Answer(item, [found.validity])], began))

    def _lone_list(self, op: SearchOp, owner: str, namespace: Labels) -> Plan[list[Result]]:
        began = elapsed()
        page = yield from _calls.list_page(
            self.session, owner, namespace, filter=op.filter, limit=op.limit, refresh_ttl=op.refresh_ttl
        )
        if self.guard:
            self.guard.read(owner, page, page.memories)
        if _is_whole(op, page):
            items = self._items(page.memories)
            if not page.validity.lapsed:
                return [items]
        read = List(namespace, filter=op.filter, limit=op.limit, refresh_ttl=op.refresh_ttl)
        answer = yield from self._search(op, [((owner, read), page)])
        return (yield from self._settle([op], [answer], began))

    def _in_rounds(self, ops: list[Op], writes: Sequence[Step]) -> Plan[list[Result]]:
        began = elapsed()
        try:
            return (yield from self._settle(ops, (yield from self._round(ops, writes)), began))
        except LetheError as error:
            if not self._has_written:
                raise
            raise OutcomeUnknownError(f"some or all of the batch's writes were applied, and then: {error}") from error

    def _settle(self, ops: list[Op], answers: list[_Answer], began: float) -> Plan[list[Result]]:
        """Reads again until all that it returns is valid at one moment.

        Reads come before writes. So after those, one may only confirm what it showed.
        """
        for attempt in range(1, _MAX_ROUNDS + 1):
            results = [answer.result for answer in answers]
            first = min((each for answer in answers for each in answer.validities), key=lambda v: v.until, default=None)
            if first is None or not first.lapsed:
                return results
            if attempt == _MAX_ROUNDS:
                break
            self.valid_for = MAX_VALIDITY if attempt > 1 else 3 * (elapsed() - began)  # no more, as erases wait for it
            began, self._written = elapsed(), {}
            # The slow ones come first, or the others would lapse meanwhile.
            for i, answer in enumerate(answers):
                if answer.walks:
                    answers[i] = yield from self._confirmed(ops[i], answer.walks)
            quick = [i for i, answer in enumerate(answers) if answer.validities and not answer.walks]
            for i, answer in zip(quick, (yield from self._round([ops[i] for i in quick], ())), strict=True):
                answers[i] = answer
            if self._has_written and [answer.result for answer in answers] != results:
                raise NotRepeatableError(_CHANGED)
        raise lapse_error()

    def _round(self, ops: list[Op], writes: Sequence[Step]) -> Plan[list[_Answer]]:
        answers = [_Answer() for _ in ops]
        steps: dict[int, list[Step]] = {}
        for i, op in enumerate(ops):
            if isinstance(op, GetOp):
                owner, namespace = self.templates.stored(op.namespace)
                steps[i] = [(owner, Get(namespace, op.key, refresh_ttl=op.refresh_ttl))]
            elif isinstance(op, SearchOp):
                if writes and _end(op) > MAX_LIMIT:  # several pages must end before the writes
                    [answers[i]] = yield from self._round([op], ())
                if not isinstance(early := answers[i].result, list) or len(early) < MAX_LIMIT:
                    steps[i] = yield from self._search_steps(op)
            elif isinstance(op, ListNamespacesOp):
                answers[i] = yield from self._namespaces(op)

        replies = iter((yield from self._send([*(step for each in steps.values() for step in each), *writes])))
        for i, each in steps.items():
            if isinstance(op := ops[i], SearchOp):
                answers[i] = yield from self._search(op, [(step, next(replies)) for step in each])
            elif found := next(replies):
                answers[i] = _Answer(self._gotten(found.memory), [found.validity])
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
                results[i] = self._unchanged(owner, ops[i], result)
        return results

    def _unchanged(self, owner: str, read: Operation, reply: Any) -> Any:
        """Gives the reply to a read that has run after the writes, unless they can have changed it."""
        memories = [reply.memory] if isinstance(reply, Found) else reply.memories
        revisions, scope = {memory.revision for memory in memories if memory}, tuple(read.namespace)
        for write, result in self._written.get(owner, ()):
            if not isinstance(write, Put) or result.revision in revisions:  # by its sources, or its other name
                raise NotRepeatableError(_CHANGED)
            if write.namespace[: len(scope)] == scope and (not isinstance(read, Get) or read.key == write.key):
                raise NotRepeatableError(_CHANGED)
        return reply

    def _send_split(self, owner: str, ops: list[Operation]) -> Plan[list[Any]]:
        """Splits what is too much for one batch. The writes, which come last, part only if they alone are too much."""
        if len(ops) <= MAX_LIMIT:
            try:
                return (yield from self._send_whole(owner, ops))
            except TooLargeError as error:
                as_a_whole = isinstance(error, BodyTooLargeError) or "with its computed embeddings" in str(error)
                if len(ops) == 1 or (ops[0].writes and not as_a_whole):
                    raise
        cut = next((i for i, op in enumerate(ops) if op.writes), 0) or len(ops) // 2
        return (yield from self._send_split(owner, ops[:cut])) + (yield from self._send_split(owner, ops[cut:]))

    def _send_whole(self, owner: str, ops: list[Operation]) -> Plan[list[Any]]:
        valid_for = _BESIDE_WRITES if ops[-1].writes and not ops[0].writes else self.valid_for
        results = yield from MemorySender(self.session, self.guard, owner, valid_for, threads_around()).send(ops)
        if written := [(op, result) for op, result in zip(ops, results, strict=True) if op.writes]:
            self._has_written = True
            self._written.setdefault(owner, []).extend(written)
        return results

    def _search_steps(self, op: SearchOp) -> Plan[list[Step]]:
        newest, best = partial(List, filter=op.filter), partial(Search, filter=op.filter, query=op.query)
        reads: list[Callable[..., List | Search]]
        if not op.query:
            reads = [newest]
        elif (vector := self.vectors.get(op.query)) is not None:
            # All zeros are similar to nothing, which leaves the text.
            by_embedding = partial(best, embedding=vector, embedding_model=self.embedding_model)
            reads = [partial(by_embedding, query=op.query if self.fuse else None) if any(vector) else best]
        else:
            # Other stores ignore a query when they have no index, and graphs count on getting items back.
            reads = [best, newest]
        scopes = yield from self._scopes(op.namespace_prefix, wildcards=False)
        # The cluster can skip the offset and renew what is left, unless several reads have to be merged first.
        alone = len(scopes) == len(reads) == 1
        offset, refresh_ttl = op.offset if alone else 0, alone and op.refresh_ttl
        limit = min(_end(op) - offset, MAX_LIMIT)
        return [
            (owner, read(stored, offset=offset, limit=limit, refresh_ttl=refresh_ttl))
            for owner, stored in scopes
            for read in reads
            if op.limit
        ]

    def _search(self, op: SearchOp, firsts: list[tuple[Step, Page]]) -> Plan[_Answer]:
        if len(firsts) == 1 and _is_whole(op, page := firsts[0][1]):
            return _Answer(self._items(page.memories), [page.validity] if page.memories else [])
        began, walks = elapsed(), []
        for (owner, read), page in firsts:
            assert isinstance(read, List | Search)
            walks.append(walk := Walk(owner, read, _end(op) - read.offset, self._page, self._item))
            yield from walk.begin(page)
        answer = yield from self._merged(op, walks, renew=op.refresh_ttl and len(walks) > 1)
        if elapsed() - began > _SLOW:
            answer.walks = walks
        return answer

    def _confirmed(self, op: Op, walks: list[Walk]) -> Plan[_Answer]:
        assert isinstance(op, SearchOp)
        for walk in walks:
            if not (yield from walk.confirm(self.session)):
                return (yield from self._round([op], ()))[0]
        return replace((yield from self._merged(op, walks, renew=False)), walks=walks)

    def _merged(self, op: SearchOp, walks: list[Walk], *, renew: bool) -> Plan[_Answer]:
        hits: dict[object, Hit] = {}
        for walk in walks:
            yield from walk.fill()
            for name, hit in walk.hits.items():
                hits.setdefault(name, hit)
        start = op.offset - (walks[0].read.offset if walks else 0)
        # The sort is stable, so the cluster's order decides ties.
        kept = sorted(hits.values(), key=lambda hit: hit.rank)[start : start + op.limit]
        if renew:
            yield from self._send([(m.owner, Get(m.namespace, m.key, refresh_ttl=True)) for m, *_ in kept])
        return _Answer([hit.item for hit in kept], [each for walk in walks for each in walk.validities if kept])

    def _page(self, owner: str, read: List | Search) -> Plan[Any]:
        return self._unchanged(owner, read, (yield from self._send_whole(owner, [read]))[0])

    def _items(self, memories: list[Memory]) -> list[SearchItem]:
        """They are of one owner, and most share their neighbour's namespace."""
        items: list[SearchItem] = []
        stored, shown = None, None
        for memory in memories:
            if shown is None or memory.namespace != stored:
                stored, shown = memory.namespace, self.templates.shown(memory.owner, memory.namespace)
            items.append(
                SearchItem(shown, memory.key, memory.value, memory.created_at, memory.updated_at, memory.score)
            )
        return items

    def _item(self, memory: Memory) -> SearchItem:
        return self._items([memory])[0]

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
            own: dict[Labels, Validity] = {}
            while more:
                limit = min(end - offset, MAX_LIMIT) if exact else MAX_LIMIT
                page = yield from _calls.namespaces(
                    self.session,
                    owner,
                    prefix=stored,
                    suffix=suffix if exact else (),
                    max_depth=op.max_depth if exact else None,
                    limit=limit,
                    cursor=cursor,
                    valid_for=self.valid_for,
                )
                if self.guard:
                    self.guard.read(owner, page, ())
                for namespace in page.namespaces:
                    shown = self.templates.shown(owner, namespace)
                    if exact or _ends_with(shown, suffix):
                        own[shown[: op.max_depth]] = page.validity
                offset, cursor = offset + limit, page.cursor
                more = len(page.namespaces) == limit and (offset < end or not exact)
                if page.confirms_earlier_pages and not more:
                    own = dict.fromkeys(own, page.validity)
            found |= own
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

    def _gotten(self, memory: Memory) -> Item:
        return Item(
            namespace=self.templates.shown(memory.owner, memory.namespace),
            key=memory.key,
            value=memory.value,
            created_at=memory.created_at,
            updated_at=memory.updated_at,
        )


def _is_whole(op: SearchOp, page: Page) -> bool:
    """Whether the first page of a search's only read is its answer."""
    return op.limit <= MAX_LIMIT and (len(page.memories) == op.limit or page.cursor is None)


def _end(op: SearchOp | ListNamespacesOp) -> int:
    if op.limit < 0 or op.offset < 0:
        raise InvalidRequestError("limit and offset cannot be negative")
    return op.offset + op.limit


def _ends_with(labels: Labels, suffix: Labels) -> bool:
    pairs = zip(reversed(suffix), reversed(labels), strict=False)
    return len(labels) >= len(suffix) and all(want in ("*", label) for want, label in pairs)
