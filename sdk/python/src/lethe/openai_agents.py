"""A session for the OpenAI Agents SDK. It needs the extra "openai-agents"."""

from typing import Any

from agents import TResponseInputItem
from agents.memory import SessionSettings, await_session_mutation, coerce_session_settings, resolve_session_limit

from ._errors import LetheError, OutcomeUnknownError, StaleEpochError, TooLargeError
from ._json import encode
from ._user.handles import AsyncThread, Thread

__all__ = ["LetheSession"]


class LetheSession:
    """Keeps a conversation in a user's thread, under that handle's guard. Make a new one for each request.

    After an erase of the user, or of anything that the handle has read, a run raises StaleEpochError.
    """

    def __init__(
        self, thread: Thread | AsyncThread, *, session_settings: SessionSettings | dict[str, Any] | None = None
    ) -> None:
        self.session_id = thread.id
        self.session_settings: SessionSettings | None = coerce_session_settings(session_settings or {})
        self._thread = AsyncThread(thread._log)

    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        limit = resolve_session_limit(limit, self.session_settings)
        return await self._thread.messages(None if limit is None or limit < 0 else limit)  # as SQLiteSession

    # As in the SDK's own sessions, a cancelled write is settled first, so the runner can read what became of it.

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        await await_session_mutation(self._add(items))

    async def pop_item(self) -> TResponseInputItem | None:
        item: TResponseInputItem | None = await await_session_mutation(self._thread.pop())
        return item

    async def clear_session(self) -> None:
        await await_session_mutation(self._thread.clear())

    async def _add(self, items: list[TResponseInputItem]) -> None:
        """Takes any number, since a compaction that has failed puts a whole history back in one call."""
        try:
            await self._thread.append(*items)
        except TooLargeError:
            if len(items) < 2:
                raise
            await self._add_in_halves(items)

    async def _add_in_halves(self, items: list[TResponseInputItem]) -> None:
        for item in items:
            encode({"message": item})  # refuses one that fits in no request, before any is saved
        half = len(items) // 2
        await self._add(items[:half])
        try:
            await self._add(items[half:])
        except StaleEpochError:
            raise
        except LetheError as cause:
            raise OutcomeUnknownError(f"the first {half} items were saved, but then: {cause}") from cause
