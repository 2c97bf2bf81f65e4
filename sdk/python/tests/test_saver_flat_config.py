"""LangGraph takes a thread_id at the top of a config, and so does the guard."""

import uuid

import pytest
from test_saver import chat, on, saver_on, say
from test_saver_rules import delete_unnoticed

from lethe import StaleEpochError
from lethe.langgraph import LetheStore


@pytest.fixture
def flat(owner):
    return {"thread_id": f"{owner}/trip"}


def remember(saver, owner):
    LetheStore(saver.client, owner="{owner}", ttl={"default_ttl": 5}).put((owner,), "summary", {})


def test_its_run_can_be_deleted(saver, owner, flat):
    saver, id = saver_on(saver.client, scan_owners=100_000), uuid.uuid4()
    chat().compile(checkpointer=saver).invoke(say("secret"), flat | {"run_id": id})
    assert saver.get_tuple(on(flat["thread_id"]))
    saver.delete_for_runs([str(id)])
    assert saver.get_tuple(on(flat["thread_id"])) is None


@pytest.mark.parametrize("bound", [False, True])
def test_a_node_saves_nothing_after_its_delete_of_the_thread(saver, owner, flat, bound):
    def forget(_):
        saver.delete_thread(flat["thread_id"])
        remember(saver, owner)

    graph = chat(forget).compile(checkpointer=saver).with_config(flat if bound else {})
    with pytest.raises(StaleEpochError):
        graph.invoke(say("secret"), {} if bound else flat)
    assert list(saver.client.all(owner)) == []


def test_a_helper_ends_with_its_callers_thread(endpoint, saver, owner, flat):
    def delegate(state):
        delete_unnoticed(endpoint, owner, "trip")
        chat().compile(checkpointer=saver).invoke(state, on(f"{owner}/helper"))

    with pytest.raises(StaleEpochError):
        chat(delegate).compile(checkpointer=saver).invoke(say("secret"), flat)
    assert list(saver.client.all(owner)) == []


def test_an_erased_owners_snapshot_runs_no_node(saver, owner, flat):
    graph = chat(lambda _: remember(saver, owner)).compile(checkpointer=saver)
    graph.invoke(say("secret"), flat)
    old = graph.get_state(on(flat["thread_id"]))
    saver.client.clear_owner(owner)
    with pytest.raises(StaleEpochError):
        graph.invoke(old.values, old.config["configurable"], durability="exit")
    assert list(saver.client.all(owner)) == []
