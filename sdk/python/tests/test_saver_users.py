"""Owners that come from a run's config, and a user's list and export of their threads."""

import asyncio
import json
import uuid

import pytest
from langchain_core.messages import AIMessage, RemoveMessage, ToolMessage
from langgraph.types import Command, Overwrite, interrupt
from test_saver import answer, any_channel, any_durability, chat, on, saver_on, say, texts

from lethe import InvalidRequestError, StaleEpochError


@pytest.fixture
def by_config(endpoint):
    with saver_on(endpoint, owner=None, owner_from="user_id") as saver:
        yield saver


def as_user(user, thread="main"):
    return {"configurable": {"thread_id": thread, "user_id": user}}


def ask(_):
    return say(interrupt("where?"))


@any_channel
@any_durability
def test_each_config_that_a_graph_gives_leads_back_to_its_user(by_config, other, owner, channel, durability):
    inner = chat(answer, ask, channel=channel).compile()
    graph, config = chat(inner, channel=channel).compile(checkpointer=by_config), as_user(owner, uuid.uuid4())
    graph.invoke(say("book it"), config, durability=durability)
    deep = graph.get_state(config, subgraphs=True).tasks[0].state
    assert texts(deep.values)[0] == "book it"

    async def latest():
        return await anext(graph.aget_state_history(config))

    for state in graph.get_state(config), next(graph.get_state_history(config)), asyncio.run(latest()):
        assert graph.get_state(state.tasks[0].state).values == deep.values
    assert graph.get_state(deep.config).values == deep.values
    assert texts(graph.invoke(Command(resume="Lisbon"), config, durability=durability))[-1] == "Lisbon"
    edited = graph.update_state(graph.get_state(config).config, say("edited"), as_node="n0")
    assert texts(graph.get_state(graph.update_state(edited, None, as_node="__copy__")).values)[-1] == "edited"
    other.clear_owner(owner)
    assert graph.get_state(config).values == {}


def test_one_id_is_a_thread_of_each_user(by_config, owner):
    graph, ben = chat().compile(checkpointer=by_config), uuid.uuid4()
    graph.invoke(say("Ana's"), as_user(owner))
    assert texts(graph.invoke(say("Ben's"), as_user(ben)))[::2] == ["Ben's"]
    by_config.of(owner).copy_thread("main", "copy")
    by_config.of(owner).delete_thread("main")
    assert graph.get_state(as_user(owner)).values == {}
    assert texts(graph.get_state(as_user(ben)).values)[0] == "Ben's"
    for found in by_config.of(owner).list(None), by_config.list({"configurable": {"user_id": owner}}):
        assert {each.config["configurable"]["thread_id"] for each in found} == {"copy"}


@pytest.mark.parametrize("scope", ["owner", "thread"])
def test_a_run_saves_nothing_after_its_users_erase(by_config, other, owner, scope):
    def erase(state):
        if scope == "owner":
            other.clear_owner(owner)
        else:
            other.erase_namespace(owner, ["checkpoints", "main"])
        return answer(state)

    with pytest.raises(StaleEpochError):
        chat(erase).compile(checkpointer=by_config).invoke(say("secret"), as_user(owner), durability="exit")
    assert not list(other.all(owner))


def test_a_call_without_its_user_or_beyond_its_user_is_refused(by_config, saver, endpoint, owner):
    for call, words in [
        (lambda: by_config.get_tuple(on("main")), '"user_id"'),
        (lambda: by_config.get_tuple(as_user("")), '"user_id"'),
        (lambda: by_config.get_tuple(as_user({"id": 1})), '"user_id"'),
        (lambda: by_config.delete_thread("main"), "saver.of"),
        (by_config.threads, "saver.of"),
        (lambda: by_config.of(owner).get_tuple(as_user("ben")), "only the threads"),
        (lambda: by_config.of(owner).of("ben"), "only the threads"),
        (lambda: saver.of(owner).delete_thread("ben/trip"), "only the threads"),
        (lambda: saver.of(None), "no user"),
    ]:
        with pytest.raises(InvalidRequestError, match=words):
            call()
    for options in {"owner": None}, {"owner_from": "user_id"}:
        with pytest.raises(TypeError, match="either owner"):
            saver_on(endpoint, **options)


def test_the_list_has_the_last_written_first_and_only_what_lives(saver, other, owner):
    graph, ana = chat().compile(checkpointer=saver), saver.of(owner)
    for turn, name in enumerate("abcdea"):
        graph.invoke(say(name), on(f"{owner}/{name}") | {"metadata": {"run_id": f"run {turn}"}})
    other.put(owner, ["checkpoints", "model"], "saved", "no thread", ttl=60)
    ana.delete_thread(f"{owner}/c")
    ana.delete_for_runs(["run 4"])
    assert [each.id[-1] for each in ana.threads()] == ["a", "d", "b"]
    assert [each.id for each in asyncio.run(ana.athreads(1, offset=1))] == [f"{owner}/d"]
    other.clear_owner(owner)
    assert ana.threads() == []


@any_channel
def test_an_export_has_the_users_words(by_config, owner, channel):
    graph, config = chat(channel=channel).compile(checkpointer=by_config), as_user(owner)
    graph.invoke(say("dropped"), config)
    graph.update_state(config, {"messages": Overwrite([])}, as_node="n0")
    for turn in range(10):
        said = graph.invoke(say(f"turn {turn}"), config)["messages"]
    call = {"id": "c", "name": "book", "args": {"to": "Lisbon"}}
    more = [AIMessage("", id="1", tool_calls=[call]), ToolMessage("done", id="2", tool_call_id="c", name="book")]
    graph.update_state(config, {"messages": [RemoveMessage(said[1].id), *more]}, as_node="n0")

    async def exported():
        return [each async for each in by_config.of(owner).aexport()]

    [thread] = json.loads(json.dumps(list(by_config.of(owner).export())))
    assert asyncio.run(exported()) == [thread]
    assert thread["id"] == "main"
    assert [each["content"] for each in thread["messages"]] == texts(graph.get_state(config).values)
    assert [each["content"] for each in thread["messages"] if each["role"] == "user"] == [
        f"turn {n}" for n in range(10)
    ]
    assert thread["messages"][-2:] == [
        {"role": "assistant", "content": "", "id": "1", "tool_calls": [call]},
        {"role": "tool", "content": "done", "id": "2", "name": "book", "tool_call_id": "c"},
    ]
