"""Each call of the clients, as a plan. Durations are seconds."""

from collections import deque
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import replace
from datetime import datetime, timedelta
from typing import Any

from . import _decoding, _erases
from ._clock import MAX_VALIDITY, Validity
from ._decoding import Answer, answer
from ._errors import ConflictError, LetheError, OutcomeUnknownError, error_for
from ._json import encode_names
from ._messages import QuickRead
from ._operations import Basis, EraseKey, Get, List, Namespace, Operation, Order, Put, Search, Source, Touch
from ._results import Erased, Erasures, Found, Json, Memory, Namespaces, Owners, Page, Receipt, Stats, Written
from ._session import Options, Plan, Session, StrayReplyError
from ._together import MAX_RECORDS

_LABELS = (list, tuple)
_READS = (List, Get, Search)


def _options(
    ops: Sequence[Operation], valid_for: float | None, idempotency_key: str | None, unhurried: bool
) -> Options:
    options = Options(valid_for=valid_for, idempotency_key=idempotency_key, unhurried=unhurried)
    for op in ops:
        if isinstance(op, _READS):
            options.reads = True
            options.renews |= bool(op.refresh_ttl)
            may_pass_rows = isinstance(op, List) and (op.filter or op.order or op.offset)
            options.scans |= bool(may_pass_rows) or isinstance(op, Search)
        else:
            options.writes = True
            options.erases |= isinstance(op, EraseKey)
    return options


def _within(page: Page, owner: str, namespace: tuple[str, ...]) -> Page:
    for each in page.memories:
        if each.owner != owner or (each.namespace != namespace and each.namespace[: len(namespace)] != namespace):
            raise StrayReplyError
    return page


def _named(found: Found, name: tuple[str, tuple[str, ...], str]) -> Found:
    if (memory := found.memory) and (memory.owner, memory.namespace, memory.key) != name:
        raise StrayReplyError
    return found


def _result(owner: str, op: Operation, sent: Json, reply: Answer, validity: Validity) -> Any:
    result, namespace = op.decode(reply, validity), tuple(sent["namespace"] or ())
    if isinstance(result, Page):
        return _within(result, owner, namespace)
    if isinstance(result, Found) and isinstance(op, Get):
        return _named(result, (owner, namespace, op.key))
    return result


# These two spare a read without options the way through an Operation, which would add a tenth to its cost.


def usual_get(session: Session, owner: str, namespace: tuple[str, ...], key: str) -> Plan[Found]:
    def decode(data: bytes, validity: Validity) -> Found:
        return _named(_decoding.found(answer(data), validity), (owner, namespace, key))

    body = {"owner": owner, "namespace": [*namespace], "key": key}
    options = Options(reads=True, quick=QuickRead(owner, "get", body, 1))
    return session._send("/v1/memories/get", owner, encode_names(body, owner, key, *namespace), decode, options)


def usual_list(session: Session, owner: str, namespace: tuple[str, ...], limit: int) -> Plan[Page]:
    def decode(data: bytes, validity: Validity) -> Page:
        return _within(_decoding.page(answer(data), validity), owner, namespace)

    body = {"owner": owner, "namespace": [*namespace], "limit": limit}
    options = Options(reads=True, quick=QuickRead(owner, "list", body, limit))
    return session._send("/v1/memories/list", owner, encode_names(body, owner, *namespace), decode, options)


def single(
    session: Session,
    owner: str,
    op: Operation,
    *,
    valid_for: float | None = None,
    idempotency_key: str | None = None,
    unhurried: bool = False,
) -> Plan[Any]:
    def decode(reply: bytes, validity: Validity) -> Any:
        return _result(owner, op, body, answer(reply), validity)

    path = "/v1/erase" if isinstance(op, EraseKey) else "/v1/memories/" + op.verb
    body, options = op.body(), _options((op,), valid_for, idempotency_key, unhurried)
    body["owner"] = owner
    slow = options.writes or options.scans or options.renews or body.get("with_embeddings")
    if not slow and isinstance(owner, str):
        records = body.get("limit", 1)
        if isinstance(records, int) and 0 < records < MAX_RECORDS:
            options.quick = QuickRead(owner, op.verb, body, records)
    return session._call(path, body, decode, options)


def put(
    session: Session,
    owner: str,
    namespace: Namespace,
    key: str,
    value: Any,
    *,
    ttl: float | timedelta | None = None,
    expires_at: datetime | None = None,
    keep_until_erased: bool = False,
    expires_with: Namespace | None = None,
    embedding: Collection[float] | None = None,
    more_embeddings: Sequence[Collection[float]] = (),
    embedding_model: str | None = None,
    index: bool = True,
    derived_from: Sequence[Source] = (),
    keep_sources: bool = False,
    if_revision: int | None = None,
    if_epoch: int | None = None,
    if_owner_epoch: int | None = None,
    if_sources_epoch: int | None = None,
    if_owner_id: str | None = None,
    based_on: Sequence[Basis] = (),
    idempotency_key: str | None = None,
    unhurried: bool = False,
) -> Plan[Written]:
    """Saves any JSON value, in place of the whole memory with that name.

    Give exactly one of ttl, expires_at and keep_until_erased. With if_revision (0: must not exist) the write needs
    the memory to be as you read it. With if_epoch it needs nothing of the owner's to have been erased since, and
    with if_owner_epoch only that the whole owner was not. To save a changed copy of a derived memory, give
    keep_sources, and the epoch of your read as if_sources_epoch. With based_on, no namespace of those memories may have
    been erased since you read them. With if_owner_id, the name must still stand for the owner of that read.

    Memories that are put with the same expires_with, which is their namespace or its first labels, share one lifetime.
    Each such put gives them all its own.

    Here and in touch and batch, unhurried lets the write wait up to 8 ms for others, which saves the nodes work.
    """
    op = Put(
        namespace,
        key,
        value,
        ttl=ttl,
        expires_at=expires_at,
        keep_until_erased=keep_until_erased,
        expires_with=expires_with,
        embedding=embedding,
        more_embeddings=more_embeddings,
        embedding_model=embedding_model,
        index=index,
        derived_from=derived_from,
        keep_sources=keep_sources,
        if_revision=if_revision,
        if_epoch=if_epoch,
        if_owner_epoch=if_owner_epoch,
        if_sources_epoch=if_sources_epoch,
        if_owner_id=if_owner_id,
        based_on=based_on,
    )
    return single(session, owner, op, idempotency_key=idempotency_key, unhurried=unhurried)


def touch(
    session: Session,
    owner: str,
    namespace: Namespace,
    key: str,
    *,
    ttl: float | timedelta | None = None,
    expires_at: datetime | None = None,
    keep_until_erased: bool = False,
    if_revision: int | None = None,
    if_epoch: int | None = None,
    idempotency_key: str | None = None,
    unhurried: bool = False,
) -> Plan[Written]:
    """Gives a live memory a new lifetime, or raises NotFoundError."""
    op = Touch(
        namespace,
        key,
        ttl=ttl,
        expires_at=expires_at,
        keep_until_erased=keep_until_erased,
        if_revision=if_revision,
        if_epoch=if_epoch,
    )
    return single(session, owner, op, idempotency_key=idempotency_key, unhurried=unhurried)


def get(
    session: Session,
    owner: str,
    namespace: Namespace,
    key: str,
    *,
    with_embeddings: bool = False,
    refresh_ttl: bool = False,
    valid_for: float | None = None,
) -> Plan[Found]:
    """Reads one memory. Here and in list and search, refresh_ttl starts the lifetime of what is read over."""
    if not (with_embeddings or refresh_ttl) and valid_for is None and type(owner) is str and type(namespace) in _LABELS:
        return usual_get(session, owner, tuple(namespace), key)
    op = Get(namespace, key, with_embeddings=with_embeddings, refresh_ttl=refresh_ttl)
    return single(session, owner, op, valid_for=valid_for)


def list_page(
    session: Session,
    owner: str,
    namespace: Namespace = (),
    *,
    filter: Mapping[str, Any] | None = None,
    limit: int = 20,
    offset: int = 0,
    cursor: str | None = None,
    order: Order | None = None,
    start: str | None = None,
    end: str | None = None,
    with_embeddings: bool = False,
    refresh_ttl: bool = False,
    valid_for: float | None = None,
) -> Plan[Page]:
    """Reads one page of the memories in a namespace and below it, last written first or in an order.

    In either order by key, start and end leave the memories with start <= key < end.
    """
    is_plain = filter is None and valid_for is None and cursor is order is start is end is None
    is_small = type(limit) is int and 0 < limit < MAX_RECORDS and not (offset or with_embeddings or refresh_ttl)
    if is_plain and is_small and type(owner) is str and type(namespace) in _LABELS:
        return usual_list(session, owner, tuple(namespace), limit)
    op = List(
        namespace,
        filter=filter,
        limit=limit,
        offset=offset,
        cursor=cursor,
        order=order,
        start=start,
        end=end,
        with_embeddings=with_embeddings,
        refresh_ttl=refresh_ttl,
    )
    return single(session, owner, op, valid_for=valid_for)


def search(
    session: Session,
    owner: str,
    namespace: Namespace = (),
    *,
    query: str | None = None,
    embedding: Collection[float] | None = None,
    embedding_model: str | None = None,
    fields: tuple[str, ...] | list[str] | None = None,
    half_life: float | timedelta | None = None,
    filter: Mapping[str, Any] | None = None,
    limit: int = 10,
    offset: int = 0,
    with_embeddings: bool = False,
    refresh_ttl: bool = False,
    valid_for: float | None = None,
) -> Plan[Page]:
    """Reads the memories that best match a text, an embedding or both.

    `fields` keeps the text to those of the value. Each `half_life` of a memory's age, in seconds, halves its score.
    """
    op = Search(
        namespace,
        query=query,
        embedding=embedding,
        embedding_model=embedding_model,
        fields=fields,
        half_life=half_life,
        filter=filter,
        limit=limit,
        offset=offset,
        with_embeddings=with_embeddings,
        refresh_ttl=refresh_ttl,
    )
    return single(session, owner, op, valid_for=valid_for)


def batch(
    session: Session,
    owner: str,
    operations: Iterable[Operation],
    *,
    guard: Mapping[str, Any] | None = None,
    valid_for: float | None = None,
    idempotency_key: str | None = None,
    unhurried: bool = False,
) -> Plan[list[Any]]:
    """Runs operations atomically, and gives their results in order.

    The reads see the state before the writes. If the writes apply and a read fails, as one that they changed does
    when the reply was lost, it raises an OutcomeUnknownError that has the results. The guard is as the HTTP API has it.
    """
    ops = list(operations)
    bodies = [(op, op.body()) for op in ops]

    def decode(reply: bytes, validity: Validity) -> list[Any]:
        return [
            error_for(each.error["code"], each.error["message"])
            if each.error
            else _result(owner, op, sent, each, validity)
            for (op, sent), each in zip(bodies, _decoding.given(answer(reply).results), strict=True)
        ]

    body: Json = {"owner": owner, "operations": [{op.verb: sent} for op, sent in bodies]}
    if guard:
        body["guard"] = guard
    options = _options(ops, valid_for, idempotency_key, unhurried)
    results = yield from session._call("/v1/memories/batch", body, decode, options)
    if failure := next((result for result in results if isinstance(result, LetheError)), None):
        error = OutcomeUnknownError(f"the batch's writes were applied, but a read failed: {failure}")
        error.results = results
        raise error
    return results


def namespaces(
    session: Session,
    owner: str,
    *,
    prefix: Namespace = (),
    suffix: Namespace = (),
    max_depth: int | None = None,
    limit: int = 100,
    offset: int = 0,
    cursor: str | None = None,
    valid_for: float | None = None,
) -> Plan[Namespaces]:
    """Reads the namespaces that hold a live memory. In prefix and suffix, "*" is any one label."""
    body = {
        "owner": owner,
        "prefix": prefix,
        "suffix": suffix,
        "max_depth": max_depth,
        "limit": limit,
        "offset": offset,
        **({"cursor": cursor} if cursor else {}),
    }
    return session._call(
        "/v1/namespaces/list", body, _decoding.namespaces, Options(reads=True, scans=True, valid_for=valid_for)
    )


def owners(session: Session, *, limit: int = 100, cursor: str | None = None) -> Plan[Owners]:
    """Reads one page of the owners that have a live memory."""
    return session._call(
        "/v1/owners/list", {"limit": limit, "cursor": cursor}, _decoding.owners, Options(reads=True, scans=True)
    )


def stats(session: Session, owner: str) -> Plan[Stats]:
    """Counts an owner's live memories and their bytes. That reads them all."""
    return session._call("/v1/owners/stats", {"owner": owner}, _decoding.stats, Options(scans=True))


def erase_key(
    session: Session,
    owner: str,
    namespace: Namespace,
    key: str,
    *,
    part: bool = False,
    reference: str | None = None,
    idempotency_key: str | None = None,
) -> Plan[Erased]:
    """Erases one memory. Once this returns, no reader gets it."""
    erase = EraseKey(namespace, key, part=part, reference=reference)
    return single(session, owner, erase, idempotency_key=idempotency_key)


def erase_namespace(
    session: Session,
    owner: str,
    namespace: Namespace,
    *,
    part: bool = False,
    reference: str | None = None,
    idempotency_key: str | None = None,
) -> Plan[Erased]:
    """Erases the memories in a namespace and below it. One inside a conversation needs part=True."""
    body: Json = {"owner": owner, "scope": "namespace", "namespace": namespace}
    if part:
        body["part"] = True
    return _erase_scope(session, body, reference, idempotency_key)


def erase_owner(
    session: Session, owner: str, *, reference: str | None = None, idempotency_key: str | None = None
) -> Plan[Erased]:
    """Erases all that an owner has, and closes the owner: writes raise OwnerClosedError until `reopen_owner`.

    The feed of erases shows the reference.
    """
    return _erase_scope(session, {"owner": owner, "scope": "owner"}, reference, idempotency_key)


def clear_owner(
    session: Session, owner: str, *, reference: str | None = None, idempotency_key: str | None = None
) -> Plan[Erased]:
    """Erases all that an owner has, and neither closes nor reopens the owner."""
    return _erase_scope(session, {"owner": owner, "scope": "owner", "close": False}, reference, idempotency_key)


def _erase_scope(session: Session, body: Json, reference: str | None, idempotency_key: str | None) -> Plan[Erased]:
    if reference is not None:
        body["reference"] = reference
    options = Options(writes=True, erases=True, idempotency_key=idempotency_key)
    return _erases.note((yield from session._call("/v1/erase", body, _decoding.erased_scope, options)))


def erasures(session: Session, *, cursor: str | None = None, limit: int = 100, wait: float = 0) -> Plan[Erasures]:
    """Reads a page of the feed of erases. If there is none yet, it waits, for up to half of an attempt's time."""
    body = {"cursor": cursor, "limit": limit, "wait_seconds": wait}
    return session._call("/v1/erasures/list", body, _decoding.erasures, Options(scans=True))


def reopen_owner(session: Session, owner: str, *, idempotency_key: str | None = None) -> Plan[None]:
    """Lets a closed owner be written again. Call it only once all work from before the erase has ended."""
    options = Options(writes=True, idempotency_key=idempotency_key)
    return session._call("/v1/owners/reopen", {"owner": owner}, _decoding.reopened, options)


def receipt(session: Session, receipt: str) -> Plan[Receipt]:
    """Asks how far an erase has come."""
    return session._call("/v1/receipts/get", {"receipt": receipt}, _decoding.receipt, Options())


def prove_erase(
    session: Session, receipt: str, owner: str | None = None, namespace: Namespace = (), key: str | None = None
) -> Plan[str]:
    """Gives a signed proof of how far an erase has come. With the erase's names, it also shows what was erased."""
    body: Json = {"receipt": receipt}
    if owner is not None or namespace or key is not None:
        scope = "key" if key is not None else "namespace" if namespace else "owner"
        body["erase"] = {"owner": owner, "scope": scope, "namespace": namespace, "key": key}
    return session._call("/v1/receipts/prove", body, _decoding.proof, Options())


class Walk:
    """A way through every page of a list, on which each memory is still valid as it is handed out."""

    def __init__(self, session: Session, owner: str, op: List) -> None:
        self._session, self._owner, self._op = session, owner, op
        self._page: Page | None = None
        self._ahead: deque[Memory] = deque()
        # A memory that is rewritten meanwhile may come again. Older nodes do not tell its first revision,
        # but a re-key keeps its revision, and a write its identity.
        self._revisions: set[int] = set()
        self._identities: set[object] = set()
        # In an order by key, a page that is read again may have new memories behind this one.
        self._last: tuple[str, tuple[str, ...]] | None = None
        self._valid_for: float | None = None

    def take(self) -> Memory | None:
        """Gives the next memory, or None if that takes a call of fill."""
        if not self._ahead or self._page is None or self._page.validity.lapsed:
            return None
        memory = self._ahead.popleft()
        if self._op.order:
            self._last = memory.key, memory.namespace
        else:
            self._revisions |= _revisions(memory)
            self._identities.add(_identity(memory))
        return memory

    def fill(self) -> Plan[bool]:
        """Reads the next page, or the same again if it has lapsed. It is false at the end."""
        if self._ahead:
            self._valid_for = MAX_VALIDITY
        elif self._page is not None:
            if self._page.cursor is None:
                return False
            self._op = replace(self._op, cursor=self._page.cursor)
        # A first page that lapsed half way could not be read again without newer memories, so it holds just one.
        op = replace(self._op, limit=1) if self._op.cursor is None else self._op
        page = yield from single(self._session, self._owner, op, valid_for=self._valid_for)
        if self._page is not None and page.owner_id != self._page.owner_id:
            raise ConflictError("a re-key has given the name to another owner since the first page; start again")
        self._page, self._ahead = page, deque(filter(self._is_due, page))
        return True

    def _is_due(self, memory: Memory) -> bool:
        if self._last:  # code points sort as their UTF-8 does
            place = memory.key, memory.namespace
            return place > self._last if self._op.order == "key" else place < self._last
        return self._revisions.isdisjoint(_revisions(memory)) and _identity(memory) not in self._identities


def _revisions(memory: Memory) -> set[int]:
    return {memory.revision, memory.first_revision or memory.revision}


def _identity(memory: Memory) -> object:
    return memory.namespace, memory.key, memory.created_at
