"""A session for the OpenAI Agents SDK. It needs the extra "openai-agents"."""

from datetime import timedelta
from typing import Any

from agents import TResponseInputItem
from agents.memory import SessionSettings, await_session_mutation, coerce_session_settings, resolve_session_limit

from ._client import AsyncLethe, Lethe
from ._errors import LetheError, OutcomeUnknownError, StaleEpochError, TooLargeError
from ._json import encode
from ._threads._clients import client_for
from ._threads._handles import AsyncThread
from ._threads._log import Lifetime, namespace_of, open_log
from ._threads._turns import turn_at

__all__ = ["LetheSession"]


class LetheSession:
    """Keeps a conversation as the owner's thread of that id, for ttl seconds from its last write.

    Its guard begins at its first call. Once the owner is erased, or another session clears the thread, its writes
    raise StaleEpochError. Runs may share a session, so no read renews the guard: make a new session then.
    """

    def __init__(
        self,
        session_id: str,
        *,
        owner: str,
        client: Lethe | AsyncLethe | str | None = None,
        ttl: float | timedelta | None = None,
        keep_until_erased: bool = False,
        session_settings: SessionSettings | dict[str, Any] | None = None,
    ) -> None:
        self.session_id = session_id
        self.session_settings: SessionSettings | None = coerce_session_settings(session_settings or {})
        self._client, self._owner = client_for(client), owner
        self._namespace, self._lifetime = namespace_of(session_id), Lifetime(ttl, keep_until_erased)
        self._thread: AsyncThread | None = None

    async def thread(self) -> AsyncThread:
        """Gives its handle, through which a tool can put memories under the same guard."""
        async with turn_at(self):
            if self._thread is None:
                log = await self._client._arun(open_log(self._client, self._owner, self._namespace, self._lifetime))
                self._thread = self._thread or AsyncThread(self._client, log)  # another event loop may have been first
            return self._thread

    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        limit = resolve_session_limit(limit, self.session_settings)
        return await (await self.thread()).messages(None if limit is None or limit < 0 else limit)  # as SQLiteSession

    # As in the SDK's own sessions, a cancelled write is settled first, so the runner can read what became of it.

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        await await_session_mutation(_add(await self.thread(), items))

    async def pop_item(self) -> TResponseInputItem | None:
        item: TResponseInputItem | None = await await_session_mutation((await self.thread()).pop())
        return item

    async def clear_session(self) -> None:
        await await_session_mutation((await self.thread()).clear())


async def _add(thread: AsyncThread, items: list[TResponseInputItem]) -> None:
    """Takes any number, since a compaction that has failed puts a whole history back in one call."""
    try:
        await thread.append(*items)
    except TooLargeError:
        if not (half := len(items) // 2):
            raise
        for item in items:
            encode({"message": item})  # refuses one that fits in no request, before any is saved
        await _add(thread, items[:half])
        try:
            await _add(thread, items[half:])
        except StaleEpochError:
            raise
        except LetheError as cause:
            raise OutcomeUnknownError(f"the first {half} items were saved, but then: {cause}") from cause
