"""A reader that has only docs/reference/conversation-format.md, and none of the saver's code."""

import base64
import os
import zlib

import ormsgpack
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from test_saver import on, save

THREAD = "checkpoints", "{owner}/trip"


class Reader:
    def __init__(self, client, owner):
        everything = client.all(owner, THREAD)
        self.records = {(*each.namespace[len(THREAD) :], each.key): each.value for each in everything}

    def content(self, record):
        text = record.get("text") or "".join(self.records["pieces", key]["text"] for key in record["pieces"])
        return ormsgpack.unpackb(zlib.decompress(base64.b64decode(text.removeprefix(":"))))

    def chain(self, channel, kind, key):
        if key is None:
            return []
        record = self.records["values", "", channel, kind, key]
        return [*self.chain(channel, kind, record["base"]), self.content(record)]

    def values(self, id):
        head, values = self.records["heads", "", id], {}
        for channel, entry in head["channels"].items():
            items = self.content(head)[2].get(channel, [])
            for kind in "leaps", "steps":
                for edits in self.chain(channel, kind, entry[kind][1] if kind in entry else None):
                    parts = [items[slice(*edit)] if isinstance(edit[0], int) else [edit] for edit in edits]
                    items = [item for part in parts for item in part]
            loaded = [JsonPlusSerializer().loads_typed(tuple(item)) for item in items]
            values[channel] = loaded if entry["list"] else loaded[0]
        return values


def test_the_documented_format_is_enough_to_read_each_checkpoint(saver, other, owner):
    saved, config, items = {}, on(f"{owner}/trip"), []
    for step in range(40):
        items = [*items[step % 7 == 0 :], os.urandom(300)]
        values = {"items": items, "step": step, "numbers": [0.5] * 99, "large": os.urandom(900_000 * (step == 3))}
        fork = save(saver, config, items=[*items, b"fork"])
        config = save(saver, config, **values)
        saved[fork["configurable"]["checkpoint_id"]] = {"items": [*items, b"fork"]}
        saved[config["configurable"]["checkpoint_id"]] = values
    reader = Reader(other, owner)
    assert {id: reader.values(id) for id in saved} == saved
