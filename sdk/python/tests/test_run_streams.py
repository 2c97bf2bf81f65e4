"""Every stream of a graph begins its run at the call, and shows its caller nothing of that run."""

import asyncio
import json
import subprocess
import sys
import uuid
from collections.abc import AsyncIterator

import pytest
from conftest import dev
from langchain_core.runnables import RunnableLambda
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.pregel.remote import RemoteGraph
from test_saver import chat, on, saver_on, say, texts

from lethe import StaleEpochError


async def one(input):
    yield input


STREAMS = {
    "stream": lambda graph, config: graph.stream(say("secret"), config),
    "astream": lambda graph, config: graph.astream(say("secret"), config),
    "events 1": lambda graph, config: graph.astream_events(say("secret"), config, version="v1"),
    "events 2": lambda graph, config: graph.astream_events(say("secret"), config, version="v2"),
    "events 3": lambda graph, config: graph.stream_events(say("secret"), config, version="v3"),
    "async events 3": lambda graph, config: graph.astream_events(say("secret"), config, version="v3"),
    "log": lambda graph, config: graph.astream_log(say("secret"), config),
    "transform": lambda graph, config: graph.transform(iter([say("secret")]), config),
    "atransform": lambda graph, config: graph.atransform(one(say("secret")), config),
}


def drain(stream):
    async def awaited():
        return [each async for each in (stream if isinstance(stream, AsyncIterator) else await stream)]

    return list(stream) if hasattr(stream, "__iter__") else asyncio.run(awaited())


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("kind", STREAMS)
def test_a_stream_begins_its_run_at_the_call(saver, other, owner, kind):
    graph = chat().compile(checkpointer=saver)
    assert drain(STREAMS[kind](graph, on(f"{owner}/trip")))
    stream = STREAMS[kind](graph, on(f"{owner}/trip"))
    other.erase_namespace(owner, ["checkpoints", "{owner}/trip"])
    with pytest.raises(StaleEpochError):
        drain(stream)
    assert list(other.all(owner)) == []


def test_a_run_from_a_streamed_config_is_deleted_by_its_own_id(tmp_path):
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, saver_on(cluster.endpoints[0], scan_owners=1) as saver:
        graph, first, second = chat().compile(checkpointer=saver), uuid.uuid4(), uuid.uuid4()
        *_, last = graph.stream(say("hi"), on("ana/trip") | {"run_id": first}, stream_mode="checkpoints")
        graph.invoke(say("secret"), last["config"] | {"run_id": second})
        saver.delete_for_runs([second])
        assert texts(graph.get_state(on("ana/trip")).values)[::2] == ["hi"]


@pytest.mark.parametrize("ours", [False, True])
def test_no_config_that_a_caller_gets_has_a_runs_state(saver, owner, ours):
    graph = chat(chat().compile()).compile(checkpointer=saver if ours else InMemorySaver())
    config = on(f"{owner}/trip") | {"run_id": uuid.uuid4()}
    graph.invoke(say("hi"), config)
    config |= graph.update_state(config, say("more"))
    kept = [config["configurable"], *(state.config for state in graph.get_state_history(config))]
    for _, event in graph.stream(say("again"), config, stream_mode="checkpoints", subgraphs=True):
        kept += [event["config"], event["parent_config"]]
    assert "lethe" not in json.dumps(kept)


def test_a_remote_graph_is_sent_none_of_a_runs_state(saver, owner):
    remote, sent = RemoteGraph("unused", client=object(), sync_client=object()), []

    def node(state, config):
        sent.append(remote._sanitize_config(config))

    chat(node).compile(checkpointer=saver).invoke(say("hi"), on(f"{owner}/trip") | {"run_id": uuid.uuid4()})
    assert owner in repr(sent)
    assert "lethe" not in repr(sent)


WITHOUT_A_SAVER = """
import sys
from langgraph.graph import START, StateGraph
from lethe.langgraph import LetheStore

endpoint, owner = sys.argv[1:]
store = LetheStore(endpoint, owner="{owner}", ttl={"default_ttl": 5})
graph = StateGraph(dict).add_node("save", lambda state: store.put((owner,), "k", state)).add_edge(START, "save")
stream = graph.compile().stream({"text": "secret"})
store.client.clear_owner(owner)
list(stream)
"""


def test_a_stream_begins_at_the_call_in_a_program_without_a_saver(endpoint, owner):
    command = [sys.executable, "-c", WITHOUT_A_SAVER, endpoint, owner]
    assert "StaleEpochError" in subprocess.run(command, capture_output=True, text=True, check=False).stderr


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("kind", STREAMS)
def test_a_stream_that_a_run_returns_stays_in_that_run(saver, other, owner, kind):
    graph = chat().compile(checkpointer=saver)
    [stream] = RunnableLambda(lambda _: [STREAMS[kind](graph, on(f"{owner}/trip"))]).invoke(None)
    other.clear_owner(owner)
    with pytest.raises(StaleEpochError):
        drain(stream)
    assert list(other.all(owner)) == []
