"""The store: its settings, and LangGraph's operations in Lethe's terms."""

import math
from collections.abc import Awaitable, Generator, Iterable, Mapping, Sequence
from contextlib import AbstractContextManager
from typing import Any, Literal, Self

from langgraph.store.base import (
    NOT_PROVIDED,
    BaseStore,
    IndexConfig,
    InvalidNamespaceError,
    NotProvided,
    Op,
    PutOp,
    Result,
    SearchOp,
    TTLConfig,
    ensure_embeddings,
    get_text_at_path,
)

from .._client import Lethe
from .._errors import ExpiryRequiredError
from .._operations import EraseKey, Put
from .._results import Json
from .._session import Plan
from ._batch import Batch, Step
from ._current import current_guard, current_input, current_run, resuming
from ._handover import hand_over
from ._options import check_options, indexes_all, left_out, paths
from ._registry import Registration
from ._runs import store_clients
from ._templates import Templates

Vectors = dict[str, list[float]]

_MAX_QUERY_BYTES = 64 << 10


class _Unembedded(Put):
    """A gateway would send all the text of an item without an embedding to its endpoint."""

    def body(self) -> Json:
        return Put.body(self) | {"embed": False}


class _Done:
    """Unlike a coroutine, it need not be awaited."""

    def __await__(self) -> Generator[None, None, None]:
        yield from ()


class Connected:
    """What the store and the saver have in common."""

    client: Lethe

    def setup(self) -> Awaitable[None]:
        """Does nothing, awaited or not, for code that was written for a store with tables to create."""
        return _Done()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.client.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.client._aclose()


def _model_of(index: IndexConfig | None) -> str | None:
    embed = index.get("embed") if index else None
    return embed.split(":", 1)[-1] if isinstance(embed, str) else None


class LetheStore(Connected, BaseStore):
    """A LangGraph store whose items expire and are erased for good. It serves blocking and asyncio graphs alike."""

    supports_ttl = True
    ttl_config: TTLConfig

    def __init__(
        self,
        client: Lethe | str | None = None,
        *,
        owner: str | Sequence[str],
        ttl: TTLConfig | None = None,
        ttl_none: Literal["default", "until_erased"] | None = None,
        index: IndexConfig | None = None,
        embedding_model: str | None = None,
        fuse: bool = False,
        scan_owners: int = 0,
    ) -> None:
        """Opens no connection yet.

        Args:
            client: A client, or a gateway's URL.
            owner: Where a namespace names its user, such as "memories/{owner}". Of several, the first that fits wins.
            ttl: default_ttl is in minutes, and math.inf means "until erased". Without it each put needs a ttl.
                refresh_on_read is false unless set.
            ttl_none: What a ttl of None means beside a finite default_ttl. Without it such a put is refused.
            index: Embeds items and queries. Without it a query is a text search.
            embedding_model: The name of the index's model. A search is refused if it selects an item of another.
                If embed is a text, such as "openai:text-embedding-3-small", the default is what follows the provider.
            fuse: With an index, ranks by text and embedding together. Scores are then not cosines.
            scan_owners: Lets a prefix that names no owner read every owner, if the cluster has at most this many.
        """
        check_options(ttl or {}, index or {})
        if ttl_none not in (None, "default", "until_erased"):
            raise ValueError(f'ttl_none must be "default" or "until_erased", not {ttl_none!r}')
        self._ttl_none = ttl_none
        self.client = client if isinstance(client, Lethe) else Lethe(client)
        store_clients.add(self.client)
        # Refreshing keeps what is in use; the gain was not measured. It is off because a read is then a logged write,
        # and a memory that is read never expires (journal/paging-and-renewal.md). Turn it on to count lifetimes from
        # the last use.
        self.ttl_config = {"refresh_on_read": False, **(ttl or {})}
        self.index_config = index
        self.embeddings = ensure_embeddings(index.get("embed")) if index else None
        self._embedding_model = embedding_model or _model_of(index)
        self._templates = Templates(owner)
        self._registration = Registration(self.client, self._templates.texts)
        # Fusing raised recall to 0.703, from 0.421 by embedding alone (docs/guide/search.md, journal/text-search.md).
        # It is off because callers of a LangGraph store expect cosines. Turn it on unless they compare scores with a
        # threshold.
        self._fuse = fuse
        # Scanning lets code that searches across users run unchanged; the gain was not measured. It is off because it
        # reads everyone's memories, one owner at a time. Turn it on in tests and tools. No journal entry covers it.
        self._scan_owners = scan_owners

    def batch(self, ops: Iterable[Op]) -> list[Result]:
        ops = [*map(_within_limits, ops)]
        documents: Vectors = {}
        queries: Vectors = {}
        if self.embeddings:
            if texts := self._texts(ops):
                documents = dict(zip(texts, self.embeddings.embed_documents(texts), strict=True))
            queries = {query: self.embeddings.embed_query(query) for query in _queries(ops)}
        return self.client._run(self._plan(ops, documents, queries))

    async def abatch(self, ops: Iterable[Op]) -> list[Result]:
        ops = [*map(_within_limits, ops)]
        documents: Vectors = {}
        queries: Vectors = {}
        if self.embeddings:
            if texts := self._texts(ops):
                documents = dict(zip(texts, await self.embeddings.aembed_documents(texts), strict=True))
            queries = {query: await self.embeddings.aembed_query(query) for query in _queries(ops)}
        return await self.client._arun(self._plan(ops, documents, queries))

    def put(
        self,
        namespace: tuple[str, ...],
        key: str,
        value: Mapping[str, Any],
        index: Literal[False] | list[str] | None = None,
        *,
        ttl: float | NotProvided | None = NOT_PROVIDED,
    ) -> None:
        super().put(namespace, key, value, index, ttl=self._for_none() if ttl is None else ttl)

    async def aput(
        self,
        namespace: tuple[str, ...],
        key: str,
        value: Mapping[str, Any],
        index: Literal[False] | list[str] | None = None,
        *,
        ttl: float | NotProvided | None = NOT_PROVIDED,
    ) -> None:
        await super().aput(namespace, key, value, index, ttl=self._for_none() if ttl is None else ttl)

    def guard_for(self, owner: str) -> str:
        """Gives what the run has read and deleted of an owner, as JSON, for a worker's resume. It has names, no values.

        Outside a run, it guards against the erases of the owner from now on.
        """
        return self.client._run(hand_over(self.client, current_run(), owner, current_input()))

    async def aguard_for(self, owner: str) -> str:
        return await self.client._arun(hand_over(self.client, current_run(), owner, current_input()))

    def resume(self, guard: str) -> AbstractContextManager[None]:
        """Holds the puts of a with block to a guard from guard_for, as if the run that gave it made them."""
        return resuming(guard)

    def _for_none(self) -> float:
        """LangGraph's documents mean "no expiry" by it, and some of its hosts "not given". Neither is a safe guess."""
        default = self.ttl_config.get("default_ttl")
        if default is None or default == math.inf or self._ttl_none == "until_erased":
            return math.inf
        if self._ttl_none == "default":
            return default
        raise ExpiryRequiredError(
            'a ttl of None could mean the default_ttl or "until erased"; give minutes or math.inf, or tell the store:'
            ' ttl_none="default", as behind a LangGraph server, or ttl_none="until_erased"'
        )

    def _plan(self, ops: list[Op], documents: Vectors, queries: Vectors) -> Plan[list[Result]]:
        if documents:  # Lethe refuses all zeros, which some models give for a text that they know nothing of
            documents = {text: vector for text, vector in documents.items() if any(vector)}
        writes, deleted = [], set()
        for op in ops:
            if isinstance(op, PutOp):
                name = tuple(op.namespace), op.key
                writes.append(self._write(op, documents, afresh=name in deleted))
                if op.value is None:
                    deleted.add(name)
        guard = current_guard(self.client)
        batch = Batch(
            self.client, self._templates, queries, self._embedding_model, self._fuse, self._scan_owners, guard
        )
        return self._registration.before(batch.plan(ops, writes))

    def _write(self, op: PutOp, documents: Vectors, *, afresh: bool) -> Step:
        owner, namespace = self._templates.stored(op.namespace)
        if op.value is None:
            return owner, EraseKey(namespace, op.key)
        if any(not label or "." in label or "\0" in label for label in op.namespace):
            raise InvalidNamespaceError(
                f"a label of {op.namespace} is empty, or has a period or a NUL, so LangGraph could not get or delete"
                " the item; change the label, or save it with store.client"
            )
        # A PutOp has None unless it is given a ttl, also when it comes from a wrapper that does not know the default.
        if op.ttl is None and self.ttl_config.get("default_ttl") is None:
            raise ExpiryRequiredError(
                'every item needs a lifetime: give the put a ttl, or the store ttl={"default_ttl": minutes};'
                ' math.inf means "until erased"'
            )
        minutes = self._for_none() if op.ttl is None else op.ttl
        texts = self._fields(op)
        vectors = [documents[text] for text in texts if text in documents]
        private = texts and not vectors and left_out(self._paths(op), op.value) is not None
        return owner, (_Unembedded if private else Put)(
            namespace,
            op.key,
            op.value,
            ttl=None if minutes == math.inf else minutes * 60,
            keep_until_erased=minutes == math.inf,
            embedding=vectors[0] if vectors else None,
            more_embeddings=vectors[1:],
            embedding_model=self._embedding_model,
            index=bool(texts) if self.index_config else indexes_all(op.index, op.value),
            keep_sources=not afresh,  # an Item has no place for them, so whoever changes one cannot name them again
        )

    def _texts(self, ops: list[Op]) -> list[str]:
        return list(dict.fromkeys(text for op in ops if isinstance(op, PutOp) for text in self._fields(op)))

    def _fields(self, op: PutOp) -> list[str]:
        """The texts to index, of which each gets an embedding."""
        texts = (text for path in self._paths(op) for text in get_text_at_path(op.value, path))
        return list(dict.fromkeys(filter(None, texts)))

    def _paths(self, op: PutOp) -> Sequence[str]:
        if not self.index_config or op.value is None or op.index is False:
            return []
        return paths((self.index_config.get("fields") or ["$"]) if op.index is None else op.index)


def _queries(ops: list[Op]) -> set[str]:
    return {op.query for op in ops if isinstance(op, SearchOp) and op.query}


def _within_limits(op: Op) -> Op:
    """Makes do with the beginning of a long query. LangMem searches by whole messages, and cannot shorten them."""
    if isinstance(op, SearchOp) and op.query and len(encoded := op.query.encode(errors="replace")) > _MAX_QUERY_BYTES:
        return op._replace(query=encoded[:_MAX_QUERY_BYTES].decode(errors="ignore"))
    return op
