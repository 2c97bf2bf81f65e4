"""A read of a checkpoint that lives on, while the writes under it are deleted."""

import pytest
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.types import interrupt
from test_saver import chat, on, save, saver_on, say


class Interrupted(JsonPlusSerializer):
    """Lets something happen once, as some bytes are being read."""

    def __init__(self, meanwhile, at=b"secret"):
        super().__init__()
        self.meanwhile, self.at = [meanwhile], at

    def loads_typed(self, data):
        if self.at in data[1] and self.meanwhile:
            self.meanwhile.pop()()
        return super().loads_typed(data)


@pytest.mark.parametrize("way", ["latest", "by id", "list"])
def test_a_read_that_a_delete_of_runs_overtakes_shows_none_of_their_writes(own_cluster, way):
    url, trip = own_cluster.endpoints[0], on("ana/trip")
    with saver_on(url, scan_owners=1) as other:
        config = save(other, trip, note="kept")
        other.put_writes(config, [("note", "stays")], "first")
        other.put_writes(config | {"metadata": {"run_id": "run"}}, [("note", "secret")], "second")
        with saver_on(url, serde=Interrupted(lambda: other.delete_for_runs(["run"]))) as slow:
            found = next(slow.list(trip)) if way == "list" else slow.get_tuple(trip if way == "latest" else config)
    assert found.checkpoint["channel_values"] == {"note": "kept"}
    assert found.pending_writes == [("first", "note", "stays")]


def test_a_history_that_a_delete_of_runs_overtakes_shows_none_of_their_writes(own_cluster):
    url, trip = own_cluster.endpoints[0], on("ana/trip")
    with saver_on(url, scan_owners=1) as other:
        graph = chat(lambda _: interrupt("why?")).compile(checkpointer=other)
        graph.invoke(say("hi"), trip)
        asked = graph.get_state(trip)
        written = [("messages", ["deleted"])]
        other.put_writes(asked.config | {"metadata": {"run_id": "run"}}, written, asked.tasks[0].id)
        assert "deleted" in str([*graph.get_state_history(trip)])

        oldest = b"source\xa5input"  # in the metadata of the last that is read
        with saver_on(url, serde=Interrupted(lambda: other.delete_for_runs(["run"]), at=oldest)) as slow:
            history = [*graph.builder.compile(checkpointer=slow).get_state_history(trip)]
    assert len(history) == 2
    assert "deleted" not in str(history)
