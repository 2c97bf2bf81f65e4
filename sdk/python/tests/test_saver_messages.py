"""The saver's own way to write and read messages gives what LangGraph's serializer gives."""

import collections
import datetime
import enum
import random
import uuid

import ormsgpack
import pytest
from langchain_core.messages import AIMessage, AIMessageChunk, HumanMessage, RemoveMessage, SystemMessage, ToolMessage
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer

from lethe.langgraph._checkpointer import _codec, _messages

pytestmark = pytest.mark.filterwarnings("ignore:Pydantic serializer warnings")

USAGE = {"input_tokens": 9, "output_tokens": 1, "total_tokens": 10}
DETAILS = {"input_token_details": {"cache_read": 4, "ephemeral_5m_input_tokens": 0}, "output_token_details": {}}
CALL = {"name": "look", "args": {"at": ["sky", 1.5, None]}, "id": "call_1"}
RAW_CALL = {"id": "1", "type": "function", "function": {"name": "look", "arguments": "{}"}}
USUAL = [
    HumanMessage("hi"),
    HumanMessage([{"type": "text", "text": "see"}, {"type": "image", "url": "x"}, "this"], id="1", name="ana"),
    SystemMessage("be brief " * 9000, id="2"),
    AIMessage("", id="3", tool_calls=[CALL], additional_kwargs={"refusal": None}, usage_metadata=USAGE | DETAILS),
    AIMessage("北京", id="4", response_metadata={"model": "m", "usage": {"n": [1]}}, usage_metadata=USAGE),
    ToolMessage("blue", tool_call_id="call_1", artifact={"bytes": b"\0"}, status="error"),
]


class Colour(enum.StrEnum):
    RED = "red"


class Note(HumanMessage):
    pass


ODD = [
    *(None, True, 7, 2.0, 1 << 70, "", "7", "\ud800", b"x", bytearray(b"x"), Colour.RED, uuid.UUID(int=1)),
    *([], [1], [b"x"], ["x"], (1,), {1}, {}, {1: 2}, {"a": (1, 2)}, collections.OrderedDict(a=1)),
    *({"when": datetime.date(2020, 1, 1)}, {"inner": HumanMessage("x")}, {"tool_calls": [RAW_CALL]}, "tool", "error"),
    *([CALL], [CALL | {"type": "tool_call"}], [CALL | {"type": "other"}], [CALL | {"type": "tool_call", "more": 1}]),
    *([CALL | {"type": "tool_call", "name": b"x"}], [CALL | {"type": "tool_call", "id": b"x"}]),
    *(USAGE, USAGE | {"input_tokens": 9.0}, USAGE | {"more": 1}, USAGE | {"input_token_details": {"audio": "1"}}),
]


def exactly(value):
    """Tells 1 from 1.0 and True, and one class from another."""
    if hasattr(value, "model_fields_set"):
        return type(value), exactly(vars(value)), value.model_extra, value.model_fields_set
    if isinstance(value, dict):
        return type(value), {name: exactly(each) for name, each in value.items()}
    return type(value), [*map(exactly, value)] if isinstance(value, list) else value


def outcome(dump, load, message):
    try:
        return exactly(load(dump(message)))
    except TypeError:
        return "refused"


def test_usual_messages_need_no_serializer_and_have_its_bytes():
    serde = JsonPlusSerializer()
    for message in USUAL:
        assert (dumped := _messages.dump(message)) == serde.dumps_typed(message)
        assert exactly(_messages.load(dumped)) == exactly(serde.loads_typed(dumped))


def test_any_message_comes_back_as_from_the_serializer():
    rng, serde = random.Random(1), JsonPlusSerializer()
    codec = _codec.Codec(serde)
    for _ in range(10_000):
        message = rng.choice([*USUAL[:2], *USUAL[3:], Note("x"), AIMessageChunk("x"), RemoveMessage("1")]).model_copy()
        for _ in range(rng.randrange(3)):  # as a node may, and nothing checks
            setattr(message, rng.choice([*vars(message), "extra"]), rng.choice(ODD))
        want = outcome(serde.dumps_typed, serde.loads_typed, message)
        assert outcome(codec.dump, codec.load, message) == want, vars(message)
        assert outcome(serde.dumps_typed, codec.load, message) == want, vars(message)
        assert outcome(codec.dump, serde.loads_typed, message) == want, vars(message)


def test_two_reads_of_a_message_share_nothing():
    dumped = _messages.dump(USUAL[3])
    first = _messages.load(dumped)
    first.tool_calls[0]["args"].clear()
    first.extra = first.additional_kwargs["seen"] = True
    assert _messages.load(dumped) == USUAL[3]


def test_a_private_attribute_of_a_message_is_not_stored():
    serde = JsonPlusSerializer()
    for usual in USUAL:
        message = usual.model_copy()
        message._token = "not for the disk"
        assert _codec.Codec(serde).dump(message) == serde.dumps_typed(message)


BLOCKS = [{"type": "text", "text": "Booked"}]


@pytest.mark.parametrize(
    ("kind", "name", "fields"),
    [
        ("ai", "AIMessage", {"contentBlocks": BLOCKS}),
        ("tool", "ToolMessage", {"contentBlocks": BLOCKS, "tool_call_id": "1"}),
        ("ai", "AIMessage", {}),
    ],
)
def test_a_snapshot_that_javascript_has_saved_without_contents_has_them(kind, name, fields):
    """As the last saver of store version 7 wrote it."""
    message = ormsgpack.Ext(
        5, ormsgpack.packb([f"langchain_core.messages.{kind}", name, fields, "model_validate_json"])
    )
    snapshot = ormsgpack.packb(ormsgpack.Ext(7, ormsgpack.packb([message])))
    [read] = _codec.Codec(JsonPlusSerializer()).load(("msgpack", snapshot)).value
    assert (read.content, read.model_extra) == (fields.get("contentBlocks", []), {})
