"""Writes and reads LangChain's four usual kinds of message without Pydantic, which takes most of a long thread's time.

The bytes are those of LangGraph's serializer, and so are the objects. Each function gives None for what it cannot be
sure of, which then goes to that serializer. Nothing is kept between calls, since nodes change messages in place.
"""

from typing import Any

import ormsgpack
from langchain_core.messages import AIMessage, BaseMessage, HumanMessage, SystemMessage, ToolMessage
from langgraph.checkpoint.serde.jsonplus import EXT_PYDANTIC_V2

from ..._results import Json

_ONLY_PLAIN_DATA = (
    ormsgpack.OPT_PASSTHROUGH_SUBCLASS
    | ormsgpack.OPT_PASSTHROUGH_DATACLASS
    | ormsgpack.OPT_PASSTHROUGH_DATETIME
    | ormsgpack.OPT_PASSTHROUGH_ENUM
    | ormsgpack.OPT_PASSTHROUGH_UUID
)
_EXTENSION_MARKS = b"\xc7", b"\xc8", b"\xc9"
_COMMON = "content", "additional_kwargs", "response_metadata", "type", "name", "id"
_CALL = "name", "args", "id", "type"
_USAGE_DETAILS = "input_token_details", "output_token_details"

# The fields and validators that _stays_as_it_is was written for.
_KNOWN: dict[type[BaseMessage], tuple[tuple[str, ...], set[str]]] = {
    HumanMessage: (_COMMON, set()),
    SystemMessage: (_COMMON, set()),
    AIMessage: ((*_COMMON, "tool_calls", "invalid_tool_calls", "usage_metadata"), {"_backwards_compat_tool_calls"}),
    ToolMessage: ((*_COMMON, "tool_call_id", "artifact", "status"), {"coerce_args"}),
}


def _is_as_known(kind: type[BaseMessage]) -> bool:
    """Another release of LangChain may have given it more to do."""
    hooks = kind.__pydantic_decorators__
    names = {*hooks.model_validators, *hooks.field_validators, *hooks.model_serializers, *hooks.field_serializers}
    has_more = hooks.computed_fields or kind.__private_attributes__ or kind.__pydantic_post_init__
    return (tuple(kind.model_fields), names) == _KNOWN[kind] and not has_more


_FIELDS = {kind: fields for kind, (fields, _) in _KNOWN.items() if _is_as_known(kind)}
_NAMES = {kind: (kind.__module__, kind.__name__) for kind in _FIELDS}
_KINDS = {name: (kind, _FIELDS[kind], frozenset(_FIELDS[kind])) for kind, name in _NAMES.items()}

_pack, _unpack, _Ext, _set = ormsgpack.packb, ormsgpack.unpackb, ormsgpack.Ext, object.__setattr__


def dump(message: Any) -> tuple[str, bytes] | None:
    name = _NAMES.get(type(message))
    if not name or message.__pydantic_extra__:
        return None
    fields = message.__dict__
    if tuple(fields) != _FIELDS[type(message)]:  # a private attribute lies there too, and must not be stored
        return None
    if (calls := fields.get("tool_calls")) and not _are_plain_calls(calls):
        return None
    try:
        inner = _pack((*name, fields, "model_validate_json"), None, _ONLY_PLAIN_DATA)
    except ormsgpack.MsgpackEncodeError:
        return None
    return "msgpack", _pack(_Ext(EXT_PYDANTIC_V2, inner))


def load(item: tuple[str, bytes]) -> BaseMessage | None:
    form, data = item
    if form != "msgpack" or data[:1] not in _EXTENSION_MARKS:
        return None
    try:
        message: BaseMessage | None = _unpack(data, ext_hook=_message)
    except ValueError:  # it has an object within
        return None
    return message


def _message(code: int, data: bytes) -> BaseMessage | None:
    if code != EXT_PYDANTIC_V2:
        return None
    module, name, fields, _ = _unpack(data)
    if not (known := _KINDS.get((module, name))):
        return None
    kind, names, name_set = known
    if tuple(fields) != names or not _stays_as_it_is(fields):
        return None
    message = object.__new__(kind)
    _set(message, "__dict__", fields)
    _set(message, "__pydantic_fields_set__", set(name_set))
    _set(message, "__pydantic_extra__", {})
    _set(message, "__pydantic_private__", None)
    return message


def _stays_as_it_is(fields: Json) -> bool:
    """Tells whether validation would change nothing. What that refuses, the serializer too takes as it is."""
    content, id, name = fields["content"], fields["id"], fields["name"]
    if type(content) is not str and not (type(content) is list and {str, dict}.issuperset(map(type, content))):
        return False
    if (type(id) is not str and id is not None) or (name is not None and type(name) is not str):
        return False
    if "tool_calls" not in fields:
        return type(fields.get("tool_call_id", "")) is str
    calls, more, usage = fields["tool_calls"], fields["additional_kwargs"], fields["usage_metadata"]
    has_its_calls = (
        _are_plain_calls(calls) if calls else calls == [] and type(more) is dict and "tool_calls" not in more
    )
    return has_its_calls and fields["invalid_tool_calls"] == [] and (usage is None or _are_counts(usage))


def _are_plain_calls(calls: object) -> bool:
    return type(calls) is list and all(map(_is_plain_call, calls))


def _is_plain_call(call: object) -> bool:
    if type(call) is not dict or tuple(call) != _CALL:
        return False
    return call["type"] == "tool_call" and type(call["name"]) is str and type(call["id"]) is str


def _are_counts(usage: object) -> bool:
    if type(usage) is not dict:
        return False
    for name, count in usage.items():
        if type(count) is not int and not (name in _USAGE_DETAILS and _are_counts(count)):
            return False
    return True
