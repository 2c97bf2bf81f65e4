"""The saver: its settings, and each of LangGraph's calls as a plan."""

import builtins
import contextlib
import copy
import itertools
import math
import secrets
from collections.abc import AsyncIterator, Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from datetime import datetime
from functools import partial
from typing import Any, Self, TypeVar
from uuid import UUID

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    BaseCheckpointSaver,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
    DeltaChannelHistory,
    get_checkpoint_id,
    get_checkpoint_metadata,
)
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import _Transcript, _TranscriptRef
from langgraph.store.base import TTLConfig

from ... import _calls
from ..._client import Lethe
from ..._errors import (
    ConflictError,
    ExpiryRequiredError,
    InvalidRequestError,
    LetheError,
    NotFoundError,
    StaleEpochError,
)
from ..._guard.notes import Run
from ..._guard.visits import Visit
from ..._operations import Check, Get, Put
from ..._results import Json
from ..._session import Plan
from ..._user.log import ThreadInfo, page_of
from .._current import current_input, current_run, run_if_any, visit_to
from .._options import check_options
from .._registry import Registration
from .._runs import store_clients, threads_around, visits_in
from .._store import Connected
from .._templates import Templates
from .._thread_ids import ANY_MORE, check_length, check_no_namesake, escaped, unescaped
from . import _answers, _catalog, _checkpoints, _clocks, _copy, _graphs, _history, _transcripts, _upkeep, _writes
from ._chain import chain_of
from ._codec import Codec
from ._deletes import delete_since_read, excuse_handed
from ._fields import DELETED, emptied, run_tag
from ._floor import check_may_prune
from ._plain import plain_messages
from ._thread import PAGE, ROOT, Thread, gone

T = TypeVar("T")
Writes = Sequence[tuple[str, Any]]


class LetheSaver(Connected, BaseCheckpointSaver[str]):
    """A LangGraph checkpointer whose threads expire, and go with their owner. It serves blocking and asyncio graphs."""

    def __init__(
        self,
        client: Lethe | str | None = None,
        *,
        owner: str | Callable[[str], str] | None = None,
        owner_from: str | None = None,
        ttl: TTLConfig,
        serde: SerializerProtocol | None = None,
        scan_owners: int = 0,
    ) -> None:
        """Opens no connection yet.

        Args:
            client: A client, or a gateway's URL.
            owner: Where a thread's id names its user, such as "{owner}/*", or a function from the id to the owner.
                An id may have more labels than the template only if that ends with "/**".
            owner_from: In place of that, the key of a config's "configurable" that names the user, such as "user_id".
            ttl: default_ttl is in minutes from a thread's last write, and math.inf means "until erased".
                With refresh_on_read it also counts from each get_tuple.
            serde: As in any checkpointer.
            scan_owners: Lets a call that names no thread read every owner, if the cluster has at most this many.
        """
        super().__init__(serde=serde)
        check_options(ttl, {})
        if (owner is None) == (not owner_from):
            raise TypeError('give either owner, such as "{owner}/*", or owner_from, such as "user_id"')
        if not (minutes := ttl.get("default_ttl")) or not minutes > 0:
            raise ExpiryRequiredError(
                'threads need a lifetime: give ttl={"default_ttl": minutes}, or math.inf for "until erased"'
            )
        self.client = client if isinstance(client, Lethe) else Lethe(client)
        store_clients.add(self.client)
        self._owner = Templates(owner.removesuffix(ANY_MORE)) if isinstance(owner, str) else owner
        self._template = owner if isinstance(owner, str) else None
        self._owner_from = owner_from
        self._only: str | None = None  # the owner that `of` has confined it to
        if owner_from:
            _graphs.owner_keys.add(owner_from)
        self._last_codec = Codec(self.serde)
        placing = self._owner.texts if isinstance(self._owner, Templates) else ("function",)
        self._registration = Registration(self.client, placing, saver=True)
        self._ttl = None if minutes == math.inf else minutes * 60
        # These two are off by default for the reasons that LetheStore gives.
        self._refresh, self._scan_owners = bool(ttl.get("refresh_on_read")), scan_owners

    def of(self, owner: str) -> Self:
        """Gives a saver that reaches only this owner's threads, for the calls that have no config."""
        confined = copy.copy(self)
        confined._only = self._checked(self._named(owner))
        return confined

    def threads(self, limit: int | None = 20, *, offset: int = 0) -> builtins.list[ThreadInfo]:
        """Gives the last written first. A limit of None gives all. Call it on `of(owner)`."""
        return [ThreadInfo(thread.id, at) for thread, at in self._run(self._latest_threads(limit, offset))]

    async def athreads(self, limit: int | None = 20, *, offset: int = 0) -> builtins.list[ThreadInfo]:
        return [ThreadInfo(thread.id, at) for thread, at in await self._arun(self._latest_threads(limit, offset))]

    def export(self, *, channel: str = "messages") -> Iterator[Json]:
        """Yields each thread as plain JSON, with its id, updated_at and messages. Call it on `of(owner)`."""
        for thread, at in self._run(self._latest_threads(None, 0)):
            if (messages := self._run(plain_messages(thread, channel))) is not None:
                yield ThreadInfo(thread.id, at).with_messages(messages)

    async def aexport(self, *, channel: str = "messages") -> AsyncIterator[Json]:
        for thread, at in await self._arun(self._latest_threads(None, 0)):
            if (messages := await self._arun(plain_messages(thread, channel))) is not None:
                yield ThreadInfo(thread.id, at).with_messages(messages)

    def _latest_threads(self, limit: int | None, offset: int) -> Plan[builtins.list[tuple[Thread, datetime]]]:
        if (owner := self._only) is None:
            raise InvalidRequestError("the call names no user; use saver.of(user)")
        page, thread_at = page_of(limit, offset), partial(self._stored_thread, run_if_any(None), owner)
        return (yield from _catalog.latest_threads(self.client, owner, page.stop, thread_at))[page]

    def _codec(self) -> Codec:
        if self._last_codec.serde is not self.serde:  # LangGraph gives its copies of a saver another
            self._last_codec = Codec(self.serde)
        return self._last_codec

    def _run(self, plan: Plan[T]) -> T:
        return self.client._run(self._registration.before(plan))

    async def _arun(self, plan: Plan[T]) -> T:
        return await self.client._arun(self._registration.before(plan))

    def get_next_version(self, current: str | None, channel: None) -> str:
        """The random part keeps the versions of two forks apart."""
        return f"{int(str(current or 0).partition('.')[0]) + 1:0{_checkpoints.VERSION_DIGITS}}.{secrets.token_hex(4)}"

    def get_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        return self._run(self._get_tuple(config))

    async def aget_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        return await self._arun(self._get_tuple(config))

    def _get_tuple(self, config: RunnableConfig) -> Plan[CheckpointTuple | None]:
        thread, ns, id = self._place(config)
        found, head = None, None
        while not found and (head := (yield from self._find(config, thread, ns, id))):
            found = yield from _checkpoints.load_if_it_lives(thread, head)
        if (begun := _graphs.nested_read.get()) is not None:
            yield from self._check_nested(thread, head, begun)
        if head:
            if not (ns or id) or not thread.anchor():
                thread.anchor_at(head.record)
            if thread.run:
                yield from _clocks.wait_past(head.record.key)
            answers = _graphs.answers(config)
            if answers or (_graphs.reruns(config) and not id):  # from a named checkpoint, all is asked again
                yield from _answers.claim(thread, head, _tag_of(config), answers=answers)
            return found
        yield from self._check_no_namesake(thread)
        if not (ns or id):
            yield from _checkpoints.check_new(thread)
        # LangGraph would start the graph anew, with an old snapshot or the answer to a question that has gone.
        if _graphs.continues(config):
            raise StaleEpochError(
                "the checkpoint has been erased or has expired, so there is nothing to resume; start anew"
            )
        return None

    def _find(self, config: RunnableConfig, thread: Thread, ns: str, id: str | None) -> Plan[_checkpoints.Head | None]:
        waits = bool(thread.run) and (not ns or _graphs.updates(config))
        if not (id or self._refresh):
            return (yield from _checkpoints.find_latest(thread, ns, waits=waits))
        if waits:
            yield from _clocks.wait_past_all(thread)
        return (yield from _checkpoints.find(thread, ns, id, refresh=self._refresh))

    def _check_nested(
        self, thread: Thread, head: _checkpoints.Head | None, begun: builtins.list[_checkpoints.Head]
    ) -> Plan[None]:
        """A subgraph without a checkpoint has yet to begin, unless the root's has gone too."""
        if not begun:
            begun += [head] if head else []
        elif (root := begun[0].record).namespace[:-1] == thread.at("heads"):
            now = (yield from thread.read(Get(root.namespace, root.key))).memory
            if not now or now.created_at != root.created_at or emptied(now) == DELETED:
                raise gone(root.key)

    def list(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> Iterator[CheckpointTuple]:
        if start := self._replay_start(config, before, limit):
            if found := self._run(start):
                yield found
            return
        listings = self._run(self._listings(config, filter, before))
        if _graphs.collects(config):
            yield from self._run(_history.whole(listings[0], limit))
            return
        yield from itertools.islice(iter(lambda: self._run(_history.next_of(listings)), None), limit)

    async def alist(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> AsyncIterator[CheckpointTuple]:
        if start := self._replay_start(config, before, limit):
            if found := await self._arun(start):
                yield found
            return
        listings = await self._arun(self._listings(config, filter, before))
        if _graphs.collects(config):
            for each in await self._arun(_history.whole(listings[0], limit)):
                yield each
            return
        for _ in itertools.islice(itertools.count(), limit):
            if not (found := await self._arun(_history.next_of(listings))):
                return
            yield found

    def _replay_start(
        self, config: RunnableConfig | None, before: RunnableConfig | None, limit: int | None
    ) -> Plan[CheckpointTuple | None] | None:
        """Gives a plan if this is how a subgraph asks where to replay from."""
        if config and before and limit == 1 and "configurable" in config and _graphs.replays(config):
            thread, ns, id = self._place(config)
            if ns and not id and (bound := get_checkpoint_id(before)):
                return _history.replay_start(thread, ns, bound)
        return None

    def _listings(
        self, config: RunnableConfig | None, filter: dict[str, Any] | None, before: RunnableConfig | None
    ) -> Plan[builtins.list[_history.Listing]]:
        given = (config or {}).get("configurable", {})
        if config and "thread_id" in given:
            threads = [self._place(config)[0]]
        else:
            threads = yield from self._all_threads(run_if_any(config), given.get(self._owner_from or ""))
        below = [] if given.get("checkpoint_ns") is None else [given["checkpoint_ns"]]
        id = given.get("checkpoint_id")
        ends = [end for end in (id and id + "\0", get_checkpoint_id(before) if before else None) if end]
        end = min(ends, default=None)
        return [_history.Listing(thread, thread.at("heads", *below), id, end, filter or {}) for thread in threads]

    def put(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        return self._run(self._put(config, checkpoint, metadata, new_versions))

    async def aput(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        return await self._arun(self._put(config, checkpoint, metadata, new_versions))

    def _put(
        self, config: RunnableConfig, checkpoint: Checkpoint, metadata: CheckpointMetadata, new: ChannelVersions
    ) -> Plan[RunnableConfig]:
        metadata = get_checkpoint_metadata(config, metadata)
        tag = run_tag(_graphs.run_id(config, metadata))
        thread, ns, parent = self._place(config)
        self._check_id(thread)
        return _checkpoints.save(thread, ns, parent, checkpoint, metadata, new, tag)

    def put_writes(self, config: RunnableConfig, writes: Writes, task_id: str, task_path: str = "") -> None:
        self._run(self._put_writes(config, writes, (task_id, task_path)))

    async def aput_writes(self, config: RunnableConfig, writes: Writes, task_id: str, task_path: str = "") -> None:
        await self._arun(self._put_writes(config, writes, (task_id, task_path)))

    def _put_writes(self, config: RunnableConfig, writes: Writes, task: tuple[str, str]) -> Plan[None]:
        thread, ns, _ = self._place(config)
        self._check_id(thread)
        id = config["configurable"]["checkpoint_id"]
        puts = _writes.record(thread, ns, id, task, writes, _tag_of(config))
        if thread.run:  # its writes may come before their checkpoint, and it has its anchor instead
            yield from thread.save(puts)
        else:
            yield from _save_after_checkpoint(thread, puts, Check(thread.at("heads", ns), id))
        chain_of(thread, ns).note_writes(id, {puts[-1].key: {channel for channel, _ in writes}})

    def get_transcript(self, *, config: RunnableConfig, ref: _TranscriptRef) -> _Transcript:
        return self._run(self._get_transcript(config, ref))

    async def aget_transcript(self, *, config: RunnableConfig, ref: _TranscriptRef) -> _Transcript:
        return await self._arun(self._get_transcript(config, ref))

    def _get_transcript(self, config: RunnableConfig, ref: _TranscriptRef) -> Plan[_Transcript]:
        thread, ns, id = self._place(config)
        head = yield from _checkpoints.find(thread, ns, id)
        read = partial(_transcripts.load, thread, ns, ref)
        try:
            if head and (found := (yield from _checkpoints.while_it_lives(thread, head, read))):
                return found
        except NotFoundError as error:
            raise ValueError(f"transcript {ref.transcript_id} lacks entries up to head {ref.head}") from error
        raise gone(id or "of this transcript")

    def get_delta_channel_history(
        self, *, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        return self._run(self._deltas(config, channels))

    async def aget_delta_channel_history(
        self, *, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        return await self._arun(self._deltas(config, channels))

    def _deltas(self, config: RunnableConfig, channels: Sequence[str]) -> Plan[Mapping[str, DeltaChannelHistory]]:
        thread, ns, id = self._place(config)
        while channels and (head := (yield from _checkpoints.find(thread, ns, id))):
            read = partial(_history.deltas, thread, head.record, channels)
            if found := (yield from _checkpoints.while_it_lives(thread, head, read)):
                return found
        if channels and id:  # its caller holds the rest of that checkpoint
            raise gone(id)
        return {name: {"writes": []} for name in channels}

    def delete_thread(self, thread_id: str) -> None:
        self.prune([thread_id], strategy="delete")

    async def adelete_thread(self, thread_id: str) -> None:
        await self.aprune([thread_id], strategy="delete")

    def prune(self, thread_ids: Sequence[str], *, strategy: str = "keep_latest") -> None:
        self._run(self._prune(thread_ids, strategy))

    async def aprune(self, thread_ids: Sequence[str], *, strategy: str = "keep_latest") -> None:
        await self._arun(self._prune(thread_ids, strategy))

    def _prune(self, thread_ids: Sequence[str], strategy: str) -> Plan[None]:
        if strategy not in ("keep_latest", "delete"):
            raise ValueError(f'strategy must be "keep_latest" or "delete", not {strategy!r}')
        threads = [self._thread(id, None) for id in _ids("thread_ids", thread_ids)]
        for thread in threads:
            yield from self._check_no_namesake(thread)
        if threads and strategy == "keep_latest":
            yield from check_may_prune(threads[0])
        for thread in threads:
            if strategy == "delete":
                yield from self._delete(thread)
            else:
                yield from _upkeep.keep_latest(thread)

    def _delete(self, thread: Thread) -> Plan[None]:
        run = None if thread.visit in thread.within else run_if_any(None)
        visit = visit_to(thread.id, run, ())
        erased = yield from _calls.erase_namespace(self.client, thread.owner, thread.namespace)
        if run:  # it may start over with what it has read, unless another's delete came first or the look fails
            with contextlib.suppress(LetheError):
                after = yield from delete_since_read(self.client, run, thread.owner, thread.namespace, visit, erased)
                run.own_deletes.note(thread.id, thread.namespace, current_input(), erased, after)
                yield from excuse_handed(self.client, run, thread.owner, thread.namespace, current_input(), erased)

    def delete_for_runs(self, run_ids: Sequence[str]) -> None:
        self._run(self._delete_for_runs(run_ids))

    async def adelete_for_runs(self, run_ids: Sequence[str]) -> None:
        await self._arun(self._delete_for_runs(run_ids))

    def _delete_for_runs(self, run_ids: Sequence[str]) -> Plan[None]:
        tags = {run_tag(id) for id in _ids("run_ids", run_ids)}
        for _ in range(_upkeep.TRIES):  # a copy or a late write may have come meanwhile
            doomed = []
            for thread in (yield from self._all_threads(None)) if tags else []:  # its caller is shown nothing of them
                doomed += [thread] if (yield from _upkeep.has_runs(thread, tags)) else []
            if not doomed:
                return
            for thread in doomed:
                yield from _upkeep.delete_runs(thread, tags)
        raise ConflictError("these runs are still saving; delete them again once they have ended")

    def copy_thread(self, source_thread_id: str, target_thread_id: str) -> None:
        self._run(self._copy_thread(source_thread_id, target_thread_id))

    async def acopy_thread(self, source_thread_id: str, target_thread_id: str) -> None:
        await self._arun(self._copy_thread(source_thread_id, target_thread_id))

    def _copy_thread(self, source_id: str, target_id: str) -> Plan[None]:
        run = current_run()
        source, target = self._thread(source_id, run), self._thread(target_id, run)
        self._check_id(target)
        if source.owner != target.owner:
            raise InvalidRequestError(
                "the copy would have another owner, and outlive an erase of the first; keep the owner"
            )
        if source.namespace == target.namespace:
            raise InvalidRequestError("a thread cannot be copied onto itself; give the copy another id")
        return _copy.copy(source, replace(target, within=(source.visit, *target.within)))

    def _check_id(self, thread: Thread) -> None:
        """Only saves ask, so that a thread which was saved under such an id can still be read and deleted."""
        if self._template:
            check_length(thread.id, self._template)

    def _check_no_namesake(self, thread: Thread) -> Plan[None]:
        if self._template:
            yield from check_no_namesake(self.client, thread.owner, thread.namespace)

    def _place(self, config: RunnableConfig) -> tuple[Thread, str, str | None]:
        """Gives the thread, the checkpoint's namespace and its id."""
        given = config.get("configurable", {})
        if given.get("thread_id") is None:
            raise InvalidRequestError('the config names no thread; give {"configurable": {"thread_id": ...}}')
        named = given.get(self._owner_from or "")
        if named is None and (begun := _graphs.nested_read.get()):  # LangGraph gives its subgraphs only the id
            named = begun[0].record.owner
        thread = self._thread(given["thread_id"], run_if_any(config), visits_in(given), named)
        return thread, given.get("checkpoint_ns") or "", given.get("checkpoint_id")

    def _thread(self, thread_id: object, run: Run | None, given: Sequence[Visit] = (), named: object = None) -> Thread:
        id = label = str(thread_id)
        if isinstance(self._owner, Templates):
            try:
                owner, labels = self._owner.stored(id.split("/"))
            except InvalidRequestError as error:
                raise InvalidRequestError(f"the thread id {id!r}, split at each /, has no owner: {error}") from None
            owner = unescaped(owner)
            label = "/".join(labels)  # in which "{owner}" stands for the name, so a re-key can change that
        else:
            owner = self._owner(id) if self._owner else self._named(named)
        visit = visit_to(id, run, within := (*given, *threads_around()))
        place = self._checked(owner), (ROOT, label)
        return Thread(self.client, self._codec(), visit, *place, self._ttl, run, within, self._naming(owner, named))

    def _named(self, given: object) -> str:
        owner = self._only if given is None else given
        if (isinstance(owner, str) and owner) or isinstance(owner, UUID) or type(owner) is int:
            return str(owner)
        where = f'give "{self._owner_from}" in the config\'s "configurable", or ' if self._owner_from else ""
        raise InvalidRequestError(f"the call names no user as a text, a UUID or a number; {where}use saver.of(user)")

    def _checked(self, owner: str) -> str:
        if self._only not in (None, owner):
            raise InvalidRequestError(f"this saver reaches only the threads of {self._only!r}")
        return owner

    def _naming(self, owner: str, given: object = None) -> Json:
        return {self._owner_from: owner if given is None else given} if self._owner_from else {}

    def _all_threads(self, run: Run | None, named: object = None) -> Plan[builtins.list[Thread]]:
        is_one = named is not None or self._only is not None
        threads = []
        for owner in [self._checked(self._named(named))] if is_one else (yield from self._all_owners()):
            threads += [
                self._stored_thread(run, owner, each) for each in (yield from _catalog.labels_of(self.client, owner))
            ]
        return threads

    def _all_owners(self) -> Plan[builtins.list[str]]:
        owners: builtins.list[str] = []
        page = None
        while self._scan_owners and len(owners) <= self._scan_owners and (page is None or page.cursor):
            page = yield from _calls.owners(self.client, limit=PAGE, cursor=page.cursor if page else None)
            owners += page.owners
        if not self._scan_owners or len(owners) > self._scan_owners:
            raise InvalidRequestError(
                f"this call names no thread, so it must read every owner, and scan_owners allows {self._scan_owners}"
            )
        return owners

    def _stored_thread(self, run: Run | None, owner: str, label: str) -> Thread:
        id = label
        if isinstance(self._owner, Templates):
            id = "/".join(self._owner.shown(escaped(owner), tuple(label.split("/"))))
        visit, named = visit_to(id, run, within := threads_around()), self._naming(owner)
        return Thread(self.client, self._codec(), visit, owner, (ROOT, label), self._ttl, run, within, named)


def _tag_of(config: RunnableConfig) -> str | None:
    return run_tag(_graphs.run_id(config, get_checkpoint_metadata(config, {})))


def _save_after_checkpoint(thread: Thread, puts: list[Put], checkpoint: Check) -> Plan[None]:
    try:
        yield from thread.save(puts, checkpoint)
    except StaleEpochError as error:
        raise StaleEpochError(
            f"checkpoint {checkpoint.key} has been erased, has expired or is yet to be saved;"
            " outside a run, put a checkpoint before its writes"
        ) from error


def _ids(name: str, ids: Sequence[object]) -> list[str]:
    if isinstance(ids, str):
        raise TypeError(f"{name} must be a list of ids, not one text")
    if None in (ids := list(ids)):
        raise TypeError(f"{name} has a None; leave it out")
    return [str(id) for id in ids]
