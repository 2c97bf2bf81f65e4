"""A session for the OpenAI Agents SDK. It needs the extra "openai-agents"."""

from collections.abc import Callable, Iterable
from itertools import takewhile
from typing import Any

from agents import TResponseInputItem
from agents.memory import (
    SessionABC,
    SessionSettings,
    await_session_mutation,
    coerce_session_settings,
    resolve_session_limit,
)
from agents.memory.session import _CompactionSnapshot

from ._errors import ConflictError, LetheError, OutcomeUnknownError, StaleEpochError, TooLargeError
from ._json import Json, encode
from ._openai_callers import compaction, decryption, is_replacing
from ._user.handles import AsyncThread, Thread
from ._user.layout import Message
from ._user.log import Head, View

__all__ = ["LetheSession"]


class LetheSession(SessionABC):
    """Keeps a conversation in a user's thread, under that handle's guard. Make a new one for each request.

    After an erase of the user, or of anything that the handle has read, a run raises StaleEpochError.
    """

    def __init__(
        self, thread: Thread | AsyncThread, *, session_settings: SessionSettings | dict[str, Any] | None = None
    ) -> None:
        self.session_id = thread.id
        self.session_settings = coerce_session_settings(session_settings or {})
        self._log, self._thread = thread._log, AsyncThread(thread._log)
        self._compaction: object = None  # the last that has read
        self._summed_up: Head | None = None  # as that first saw it
        self._calls: set[str] = set()  # the ids of the tool calls that the handle holds
        self._owes_clear = False  # a compaction has asked for one, which goes into the batch of its summary

    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        limit = resolve_session_limit(limit, self.session_settings)
        if window := self._take_history_window():
            window.limit = limit
        view = await self._read(None if limit is None or limit < 0 else limit)  # as SQLiteSession
        if (caller := compaction()) not in (None, self._compaction):
            self._compaction, self._summed_up = caller, view.head
        elif self._summed_up is None:  # a compaction is hidden if it reads in another task
            self._summed_up = view.head
        return [each.content for each in view.messages]

    # As in the SDK's own sessions, a cancelled write is settled first, so the runner can read what became of it.

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        replaces = self._owes_clear and is_replacing()
        self._owes_clear &= not replaces
        decrypt = decryption() or (lambda item: item)
        plain = [decrypt(item) for item in items]
        if replaces:
            await await_session_mutation(self._replace_all(items))
        else:
            await self._require_calls_of(plain, decrypt)
            await await_session_mutation(self._add(items))
        self._calls |= _calls_in(plain)
        if self._compaction is None:
            self._summed_up = None

    async def pop_item(self) -> TResponseInputItem | None:
        return await self._pop_item_with_validation()

    async def clear_session(self) -> None:
        self._owes_clear = is_replacing()
        if not self._owes_clear:
            await await_session_mutation(self._thread.clear())

    # The SDK looks for these by name. Without them it would erase first, and check or save afterwards.

    _windowed_get_items = get_items
    _validatable_pop = pop_item

    async def _pop_item_with_validation(
        self, validate: Callable[[TResponseInputItem], None] | None = None
    ) -> TResponseInputItem | None:
        pop = self._log.work.arun(self._log.pop(validate), writes=True)
        item: TResponseInputItem | None = await await_session_mutation(pop)
        self._calls |= _calls_in([item])
        return item

    async def _get_compaction_snapshot(
        self, limit: int, *, prune_prefix: Callable[[TResponseInputItem], bool] | None = None
    ) -> _CompactionSnapshot | None:
        """Serves a run's compaction. `prune_prefix` tells which of the oldest items have expired, and go too."""
        if self._overrides("get_items", "add_items", "clear_session"):  # the SDK then replaces the whole history
            return None
        view = await self._read(None if prune_prefix else limit)
        older, window = view.messages[:-limit], view.messages[-limit:]

        def has_expired(message: Message) -> bool:
            return prune_prefix is not None and prune_prefix(message.content)

        async def replace_suffix(start: int, output: list[TResponseInputItem]) -> bool:
            if not (suffix := window[start:]):
                return False
            expired = takewhile(has_expired, [*older, *window[:start]])
            return await self._replace(view.head, [*expired, *suffix], output)

        return _CompactionSnapshot([each.content for each in window], len(view.messages) < limit, replace_suffix)

    async def _atomic_replace_items(self, items: list[TResponseInputItem]) -> bool:
        """Serves a compaction that has no snapshot, through the calls that a subclass may have changed."""
        await self.clear_session()
        await self.add_items(items)
        return True

    def _overrides(self, *calls: str) -> bool:
        return any(getattr(type(self), name) is not getattr(LetheSession, name) for name in calls)

    async def _replace_all(self, items: list[TResponseInputItem]) -> None:
        """The SDK reads several times, before and after its model's call. The summary may be of the first read."""
        view = await self._read(None)
        if not await self._replace(self._summed_up or view.head, view.messages, items):
            raise ConflictError("another request wrote to the session during its compaction, which changed nothing")

    async def _read(self, limit: int | None) -> View:
        view = await self._log.work.arun(self._log.read(limit, lambda view: view), writes=False)
        self._calls |= _calls_in(each.content for each in view.messages)
        return view

    async def _replace(self, head: Head, old: list[Message], items: list[TResponseInputItem]) -> bool:
        return await await_session_mutation(self._log.work.arun(self._log.replace(head, old, items), writes=True))

    async def _require_calls_of(self, items: list[TResponseInputItem], decrypt: Callable[[Any], Any]) -> None:
        """A turn that waited for approval goes on under a new handle. Only its call shows that it was not erased."""
        answered = _calls_in(filter(_is_answer, items)) - _calls_in(each for each in items if not _is_answer(each))
        if not answered <= self._calls:
            view = await self._read(None)
            self._calls |= _calls_in(decrypt(each.content) for each in view.messages)
        if not answered <= self._calls:
            raise StaleEpochError(
                "the session lacks the call that a tool's output answers, so its turn may have been erased; "
                "begin a new turn, or add the call with its output"
            )

    async def _add(self, items: list[TResponseInputItem]) -> None:
        """Takes any number, as the SDK's own sessions do."""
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


def _is_answer(item: Any) -> bool:
    return isinstance(item, dict) and str(item.get("type")).endswith(("_call_output", "_approval_response"))


def _calls_in(items: Iterable[Any]) -> set[str]:
    """Gives the ids of the tool calls and requests for approval that the items make or answer."""
    ids = (_call_of(item) for item in items if isinstance(item, dict))
    return {id for id in ids if isinstance(id, str)}


def _call_of(item: Json) -> object:
    if item.get("type") == "mcp_approval_request":
        return item.get("id")
    return item.get("call_id") or item.get("approval_request_id")
