"""Reads the objects that the serializer of LangGraph.js has written.

Python's serializer knows its JSON and its messages, but not how it marks what JSON lacks.
"""

import base64
import json
from collections.abc import Callable
from typing import Any

from langchain_core import messages
from langchain_core.messages import BaseMessage
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import INTERRUPT, TASKS, _DeltaSnapshot

from ..._results import Json

TYPE = "json"  # which Python's serializer no longer writes

_UNDEFINED = {"lc": 2, "type": "undefined"}
_ESCAPED = "__lc_escaped__"
_PACKED_INTEGERS = range(-(2**63), 2**64)
_SET_ASIDE = "lethe:message"
_MESSAGES: dict[str, type[BaseMessage]] = {
    name: getattr(messages, name)
    for role in ("Human", "AI", "System", "Tool", "Chat", "Function")
    for name in (f"{role}Message", f"{role}MessageChunk")
}
_JOIN = "join:"  # begins the name of a channel that waits for several nodes

NO_VALUES = [(TYPE, b'{"lc":2,"type":"undefined"}')], [(TYPE, b"")]
"""The items of a channel that is empty. Python leaves such a one out, and None would be a value."""


def load(serde: SerializerProtocol, data: bytes) -> Any:
    text = data or "null"  # an older saver stored a function as no text

    def through(hook: Callable[[Json], Json]) -> Any:
        defined = json.loads(text, object_hook=hook, parse_int=_number)
        originals = _take_originals(defined)
        value = _revived(serde.loads_typed((TYPE, json.dumps(defined).encode())))
        for at, original in originals:
            value.value[at] = serde.loads_typed(("msgpack", base64.b64decode(original)))
        return with_contents(value)

    try:
        return through(_acceptable)
    except (KeyError, TypeError, ValueError):  # JavaScript validates no message
        return through(lambda fields: _set_aside(_acceptable(fields)))


def _take_originals(value: Any) -> list[Any]:
    """A snapshot has Python's messages twice: as JSON for earlier releases, and as they were, by their places."""
    match value:
        case {"lc": 2, "type": "delta_snapshot", "value": list(items), "python": list(originals)}:
            for at, _ in originals:
                items[at] = None
            return originals
    return []


def with_contents(value: Any) -> Any:
    """The last saver of store version 7 put a message into a snapshot with "contentBlocks" in place of its content."""
    if type(value) is _DeltaSnapshot and type(value.value) is list:
        for message in value.value:
            if isinstance(message, BaseMessage):
                blocks = (message.model_extra or {}).pop("contentBlocks", None)
                if blocks is not None or "content" not in vars(message):
                    message.content = blocks or []
    return value


def _number(digits: str) -> int | float:
    """JavaScript writes a float below 1e21 without an exponent, and MessagePack has no integer that large."""
    return whole if (whole := int(digits)) in _PACKED_INTEGERS else float(digits)


def _acceptable(fields: Json) -> Json:
    """A message refuses a field that is undefined, no content, a call without an id, and a count that is null."""
    match fields:
        case {"lc": 1, "id": ["langchain_core", "messages", _], "kwargs": dict(given)}:
            if not given.keys() & {"content", "content_blocks"} and fields["id"][-1] != "RemoveMessage":
                given["content"] = []
    match fields:
        case {"lc": 1, "kwargs": {"tool_calls": list(calls)}}:
            calls[:] = [{"id": None} | call for call in calls]
    match fields:
        case {"lc": 1, "kwargs": {"usage_metadata": dict(usage)}}:
            usage |= {name: usage.get(name) or 0 for name in ("input_tokens", "output_tokens", "total_tokens")}
            for name in usage.keys() & {"input_token_details", "output_token_details"}:
                usage[name] = {kind: count for kind, count in (usage[name] or {}).items() if count is not None}
    return {name: part for name, part in fields.items() if part != _UNDEFINED}


def _set_aside(fields: Json) -> Json:
    """Keeps a message from the serializer, as text."""
    match fields:
        case {"lc": 1, "id": ["langchain_core", "messages", str(name)], "kwargs": dict(given)} if name in _MESSAGES:
            return {"lc": 2, "type": _SET_ASIDE, "name": name, "fields": json.dumps(given)}
    return fields


def _message(name: str, fields: Json) -> BaseMessage:
    """Takes one that validation refuses as it is, as the serializer does in its own form."""
    if "content_blocks" in fields:
        fields.setdefault("content", fields.pop("content_blocks"))
    try:
        return _MESSAGES[name](**fields)
    except (KeyError, TypeError, ValueError):
        return _MESSAGES[name].model_construct(**fields)


def _revived(value: Any) -> Any:
    if type(value) is list:
        return [_revived(each) for each in value]
    if isinstance(value, BaseMessage):
        vars(value).update(_unescaped(vars(value)))
    if type(value) is not dict:
        return value
    match fields := {name: _revived(part) for name, part in value.items()}:
        case {"lc": 2, "type": "undefined"}:
            return None
        case {"lc": 2, "type": kind, "name": str(name), "fields": str(text)} if kind == _SET_ASIDE:
            return _message(name, _unescaped(json.loads(text)))
        case {"lc": 2, "type": "delta_snapshot", "value": snapshot}:
            return _DeltaSnapshot(snapshot)
        case {"lc": 2, "id": ["Uint8Array"], "args": [numbers]}:
            return bytes(numbers)
        case {"lc": 2, "id": ["Set"], "args": [items]} if all(map(_is_hashable, items)):
            return set(items)
        case {"lc": 2, "id": ["Map"], "args": [pairs]} if all(_is_hashable(key) for key, _ in pairs):
            return dict(pairs)
    return fields


def _unescaped(value: Any) -> Any:
    """Within a message, LangChain.js wraps plain data that has the key "lc"."""
    if type(value) is list:
        return [_unescaped(each) for each in value]
    if type(value) is not dict:
        return value
    return value[_ESCAPED] if value.keys() == {_ESCAPED} else {name: _unescaped(part) for name, part in value.items()}


def _is_hashable(value: object) -> bool:
    return value is None or isinstance(value, str | int | float | bytes)


def as_control(channel: str, value: Any) -> Any:
    """Its Sends, interrupts and joins are plain objects, which a graph would skip or fail on."""
    if channel.startswith(_JOIN):
        return _as_join(value)
    if channel not in (TASKS, INTERRUPT):
        return value
    from langgraph.types import Interrupt, Send  # only a graph writes to those channels

    match value:
        case list():
            return [as_control(channel, each) for each in value]
        case {"node": str(node), **rest} if channel == TASKS:
            return Send(node, rest.get("args"))
        case {"id": str(id), **rest} if channel == INTERRUPT:
            return Interrupt(rest.get("value"), id)
    return value


def _as_join(value: Any) -> Any:
    match value:
        case [list(seen), bool(finished)]:  # of a deferred node
            return [set(seen), finished]
        case list() if all(isinstance(node, str) for node in value):
            return set(value)
    return value
