"""A "/" in a user's id never gives their conversation to another owner."""

import pytest
from conftest import allow_templates, dev, rename
from langgraph.checkpoint.base import empty_checkpoint
from test_saver import chat, on, saver_on, say

from lethe import ConflictError, InvalidRequestError, StaleEpochError
from lethe.langgraph import LetheSaver, thread_id


@pytest.mark.parametrize("user", ["{}/ana", "https://{}.example/ana"])
def test_an_id_that_may_have_a_slash_in_its_owner_is_not_saved(saver, owner, user):
    user, graph = user.format(owner), chat().compile(checkpointer=saver)
    with pytest.raises(InvalidRequestError, match="thread_id"):
        graph.invoke(say("secret"), on(f"{user}/trip"))
    assert not graph.get_state(on(f"{user}/trip")).values


def test_a_built_id_is_listed_and_goes_with_its_owner(tmp_path):
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, saver_on(cluster.endpoints[0], scan_owners=5) as saver:
        graph = chat().compile(checkpointer=saver)
        ids = {user: thread_id(user, "a/b") for user in ("acme/ana", "acme", "acme%2Fana")}
        for id in ids.values():
            graph.invoke(say("secret"), on(id))
        saver.client.clear_owner("acme")
        assert {each.config["configurable"]["thread_id"] for each in saver.list(None)} == {*ids.values()} - {
            ids["acme"]
        }
        saver.client.clear_owner("acme/ana")
        assert [user for user, id in ids.items() if graph.get_state(on(id)).values] == ["acme%2Fana"]


def test_no_two_users_get_one_id():
    assert thread_id("ana", "trip") == "ana/trip"
    with pytest.raises(InvalidRequestError):
        thread_id("acme{slash}ana", "trip")


def save_as_version_6(saver, user):
    """It knew no escape, so the id's first label was the owner."""
    old = LetheSaver(saver.client, owner=lambda _: user, ttl={"default_ttl": 5})
    return chat().compile(checkpointer=old).invoke(say("hi"), on("{owner}/trip"))


def test_a_thread_of_an_owner_whose_name_has_the_escape_does_not_pass_for_an_empty_one(saver, owner):
    save_as_version_6(saver, user := owner + "{slash}ana")
    with pytest.raises(ConflictError, match="rename that owner"):
        chat().compile(checkpointer=saver).get_state(on(f"{user}/trip"))
    with pytest.raises(ConflictError, match="rename that owner"):
        saver.delete_thread(f"{user}/trip")


def test_such_a_thread_opens_once_its_owner_is_renamed(tmp_path):
    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster, saver_on(cluster.endpoints[0]) as saver:
        for template in "{owner}/*", "function":  # the second stands in for version 6
            allow_templates(cluster.endpoints[0], "--saver", template)
        values = save_as_version_6(saver, "acme{slash}ana")
        rename(cluster.endpoints[0], "slash", "acme{{slash}}ana", "acme/ana")
        assert chat().compile(checkpointer=saver).get_state(on("acme{slash}ana/trip")).values == values


def test_a_template_may_allow_more_labels(saver, owner):
    id, loose = f"{owner}/trips/1", LetheSaver(saver.client, owner="{owner}/*/**", ttl={"default_ttl": 5})
    values = chat().compile(checkpointer=loose).invoke(say("hi"), on(id))
    assert chat().compile(checkpointer=saver).get_state(on(id)).values == values
    with pytest.raises(InvalidRequestError, match="more labels"):
        saver.copy_thread(id, f"{owner}/trips/2")
    saver.delete_thread(id)
    assert list(saver.client.all(owner)) == []


def test_writes_before_their_checkpoint_are_told_the_order(saver, owner):
    checkpoint = empty_checkpoint()
    config = {"configurable": {"thread_id": f"{owner}/trip", "checkpoint_ns": "", "checkpoint_id": checkpoint["id"]}}
    with pytest.raises(StaleEpochError, match="put a checkpoint before its writes"):
        saver.put_writes(config, [("log", 1)], "task")
    saver.put_writes(saver.put(on(f"{owner}/trip"), checkpoint, {}, {}), [("log", 1)], "task")
    assert saver.get_tuple(config).pending_writes == [("task", "log", 1)]
