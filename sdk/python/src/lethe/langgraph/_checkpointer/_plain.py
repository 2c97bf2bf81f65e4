"""A thread's messages as plain JSON, for the user whose they are."""

from collections.abc import Iterable
from functools import partial
from typing import Any

from langchain_core.messages import BaseMessage, convert_to_messages
from langgraph.checkpoint.serde.types import _DeltaSnapshot, _TranscriptRef

from ..._results import Json
from ..._session import Plan
from . import _checkpoints, _history, _transcripts
from ._checkpoints import Head
from ._thread import Thread

_ROLES = {"human": "user", "ai": "assistant"}
_OVERWRITE, _REMOVE_ALL = "__overwrite__", "__remove_all__"


def plain_messages(thread: Thread, channel: str) -> Plan[list[Json] | None]:
    """Gives those of the latest checkpoint, or None if the thread has gone."""
    while head := (yield from _checkpoints.find(thread, "", None)):
        found = yield from _checkpoints.while_it_lives(thread, head, partial(_read, thread, head, channel))
        if found is not None:
            return found
    return None


def _read(thread: Thread, head: Head, channel: str) -> Plan[list[Json]]:
    found = yield from _checkpoints.load(thread, head, lambda _: True)
    assert found
    seed, writes = found.checkpoint["channel_values"].get(channel), []
    if seed is None and channel in _checkpoints.deltas_of(found.metadata):
        head.below = None  # since more is read below it
        history = (yield from _history.deltas(thread, head.record, [channel]))[channel]
        seed, writes = history.get("seed"), [write for _, _, write in history["writes"]]
    if isinstance(seed, _TranscriptRef):
        head.below = None
        transcript = yield from _transcripts.load(thread, "", seed)
        seed, writes = None, [*(entry.value for entry in transcript.entries), *writes]
    return [_plain(each) for each in (_replay([seed, *writes]) if writes else _list_of(seed))]


def _list_of(value: Any) -> list[BaseMessage]:
    given = value.value if isinstance(value, _DeltaSnapshot) else value
    return convert_to_messages(given if isinstance(given, list) else [] if given is None else [given])


def _replay(writes: Iterable[Any]) -> list[BaseMessage]:
    """The saver knows no graph, so it does as LangGraph's reducer of messages."""
    from langgraph.types import Overwrite  # only a graph has such channels

    by_id: dict[object, BaseMessage] = {}
    for write in writes:
        given = {_OVERWRITE: write.value} if isinstance(write, Overwrite) else write
        if isinstance(given, dict) and _OVERWRITE in given:
            by_id, given = {}, given[_OVERWRITE]
        for message in _list_of(given):
            if message.type != "remove":
                by_id[message.id or object()] = message
            elif message.id == _REMOVE_ALL:
                by_id.clear()
            else:
                by_id.pop(message.id, None)
    return list(by_id.values())


def _plain(message: BaseMessage) -> Json:
    calls = [{part: call[part] for part in ("id", "name", "args")} for call in getattr(message, "tool_calls", ())]
    more = {"id": message.id, "name": message.name, "tool_calls": calls}
    more["tool_call_id"] = getattr(message, "tool_call_id", None)
    role = getattr(message, "role", None) or _ROLES.get(kind := message.type.removesuffix("MessageChunk").lower(), kind)
    return {"role": role, "content": message.content} | {name: part for name, part in more.items() if part}
