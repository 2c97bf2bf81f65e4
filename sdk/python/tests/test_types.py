"""What programs do with the public types, besides sending and reading them."""

import copy
import pickle
from dataclasses import FrozenInstanceError, asdict, fields, replace
from datetime import UTC, datetime

import pytest
from pydantic import TypeAdapter, ValidationError

from lethe import Check, EraseKey, Found, Get, List, Memory, Page, Put, Search, Touch, Validity

NOW = datetime(2027, 1, 1, tzinfo=UTC)
NAME = ("notes",), "k"
MEMORY = Memory("ana", *NAME, {"text": "tea"}, 1, NOW, NOW, None, embedding=[1.0], ancestors=((("chats",), "c"),))
FROZEN = [Validity(1), Get(*NAME), List(), Search(), Put(*NAME, 1), Touch(*NAME), Check(*NAME), EraseKey(*NAME)]
RESULTS = [MEMORY, Found(MEMORY, 1, Validity(1)), Page([MEMORY], None, 1, Validity(1))]


@pytest.mark.parametrize("value", FROZEN, ids=type)
def test_operations_and_validities_are_frozen_and_hashable(value):
    assert len({value, replace(value)}) == 1
    with pytest.raises(FrozenInstanceError):
        setattr(value, fields(value)[0].name, None)


@pytest.mark.parametrize("value", FROZEN + RESULTS, ids=type)
def test_every_copy_is_equal(value):
    assert copy.copy(value) == copy.deepcopy(value) == replace(value) == value
    assert pickle.loads(pickle.dumps(value)) == value


@pytest.mark.parametrize("value", RESULTS, ids=type)
def test_pydantic_reads_and_writes_results(value):
    adapter = TypeAdapter(type(value))
    assert adapter.validate_python(value) == adapter.validate_python(asdict(value)) == value
    assert adapter.validate_json(adapter.dump_json(value)) == value
    assert adapter.dump_python(value) == asdict(value)


def test_pydantic_knows_the_fields_of_a_memory():
    adapter, required = TypeAdapter(Memory), dict(list(asdict(MEMORY).items())[:8])
    for mode in ("validation", "serialization"):
        assert TypeAdapter(Page).json_schema(mode=mode)["$defs"]["Memory"]["required"] == [*required]
    assert adapter.validate_python(required) == Memory(**required)
    assert adapter.dump_python(MEMORY, include={"key"}) == {"key": "k"}
    with pytest.raises(ValidationError, match="revision"):
        adapter.validate_python(required | {"revision": "first"})
