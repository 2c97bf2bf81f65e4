"""Sends the quick reads of one owner that begin in one turn of an event loop as one batch.

This lies below the retries. Each call gets what it would have got alone, and judges that for itself.
"""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Sequence

import msgspec
from msgspec.structs import replace

from ._json import Json, encode
from ._messages import NoReply, QuickRead, Reply, Request
from ._results import Page

MAX_RECORDS = 200
"""Of the usual size, these fit the 128 KiB that a gateway lets a read return without taking room and reading again."""

_Share = Reply | NoReply | None  # None has the call go alone


class _Results(msgspec.Struct):
    results: list[msgspec.Raw]


_split = msgspec.json.Decoder(_Results).decode


class _Party:
    def __init__(self, records: int) -> None:
        self.waiting: dict[asyncio.Future[_Share], tuple[Request, QuickRead]] = {}
        self.records = records
        self.task: asyncio.Task[None] | None = None


class Together:
    def __init__(self, send: Callable[[Request], Awaitable[Reply | NoReply]]) -> None:
        self._send, self._loop = send, asyncio.get_running_loop()
        self._gathering: dict[Hashable, _Party] = {}

    async def send(self, request: Request, read: QuickRead) -> Reply | NoReply:
        """The first read waits a turn for others. If none has come, it goes by itself, and needs no task."""
        terms = request.url.removesuffix(read.verb), read.owner, *request.headers.items()  # with timeout and validity
        party = self._gathering.get(terms)
        if party is not None and party.records + read.records <= MAX_RECORDS:
            party.records += read.records
            return await self._ride(party, request, read)
        party = self._gathering[terms] = _Party(read.records)
        try:
            await asyncio.sleep(0)
        finally:  # also if this call is cancelled, the others must leave
            if self._gathering.get(terms) is party:
                del self._gathering[terms]
            if party.waiting:
                party.task = asyncio.Task(self._leave(party), loop=self._loop)  # a loop's own factory may be eager
        if not party.waiting:
            return await self._send(request)
        return await self._ride(party, request, read, is_first=True)

    async def _ride(
        self, party: _Party, request: Request, read: QuickRead, *, is_first: bool = False
    ) -> Reply | NoReply:
        began = self._loop.time()
        share: asyncio.Future[_Share] = self._loop.create_future()
        if is_first:
            party.waiting = {share: (request, read), **party.waiting}
        else:
            party.waiting[share] = request, read
        try:
            outcome = await share
        except asyncio.CancelledError:
            del party.waiting[share]
            if party.task and not party.waiting:
                party.task.cancel()
            raise
        return outcome or await self._send(replace(request, timeout=began + request.timeout - self._loop.time()))

    async def _leave(self, party: _Party) -> None:
        waiting, (requests, reads) = list(party.waiting), zip(*party.waiting.values(), strict=True)
        shares: Sequence[_Share] = [None] * len(reads)
        try:
            if len(reads) > 1:
                first, url = requests[0], requests[0].url.removesuffix(reads[0].verb) + "batch"
                body = encode({"owner": reads[0].owner, "operations": [*map(_as_operation, reads)]})
                outcome = await self._send(Request(url, first.headers, body, first.timeout))
                shares = _share_out(outcome, len(reads)) or shares
        finally:
            for future, share in zip(waiting, shares, strict=True):
                if not future.done():
                    future.set_result(share)


def _as_operation(read: QuickRead) -> Json:
    body = {**read.body}
    del body["owner"]
    return {read.verb: body}


def _share_out(outcome: Reply | NoReply, count: int) -> Sequence[_Share]:
    """Gives nothing if the batch may have failed because of one of its reads."""
    if isinstance(outcome, NoReply) or outcome.status == 429 or outcome.status >= 500:
        return [outcome] * count
    try:
        results = _split(outcome.body).results if outcome.status == 200 else []
    except ValueError:
        return ()
    return [Reply(200, outcome.headers, bytes(each), shared=True) for each in results] if len(results) == count else ()


def is_crowded_out(result: object, read: QuickRead) -> bool:
    """The lists of a batch end once its reply is full, so alone this one might have been longer."""
    return isinstance(result, Page) and len(result.memories) < read.records and result.cursor is not None
