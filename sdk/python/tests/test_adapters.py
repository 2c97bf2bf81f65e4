"""What each framework expects of its adapter. The frameworks are imported late, as in turns.py."""

import asyncio
import copy
import json
import pickle
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from urllib.request import urlopen

import pytest
from turns import SECRET, Model, example, mem0_memories, run_adk

from lethe import AsyncLethe, InvalidRequestError, Lethe, StaleEpochError


def on_a_loop(test):
    """Gives an async test a client and the usual fixtures."""

    def run(endpoint, other, owner):
        async def main():
            async with AsyncLethe(endpoint) as lethe:
                await test(lethe, other, owner)

        asyncio.run(main())

    return run


def stored(other, owner):
    return str([each.value for each in other.all(owner)])


@on_a_loop
async def test_an_openai_session_answers_as_the_sdks_own(lethe, other, owner):
    from agents import SQLiteSession

    from lethe.openai_agents import LetheSession

    items = [{"role": "user", "content": f"né {n}"} for n in range(2100)]
    calls = [("pop_item",), ("add_items", []), ("add_items", items[:5]), ("get_items",), ("get_items", 0)]
    calls += [("get_items", -1), ("pop_item",), ("get_items", 9), ("clear_session",), ("get_items",)]
    calls += [("add_items", items), ("get_items", 1500), ("get_items", -1)]
    ours = LetheSession(lethe.user(owner, ttl=600).thread("trip"), session_settings={"limit": 3})
    theirs = SQLiteSession("trip", session_settings={"limit": 3})
    for name, *args in calls:
        assert await getattr(ours, name)(*args) == await getattr(theirs, name)(*args)
    theirs.close()


@on_a_loop
async def test_what_an_openai_tool_has_read_is_under_the_sessions_guard(lethe, other, owner):
    from agents import Agent, Runner, function_tool
    from agents.testing import ScriptedModel, assistant_message, function_call

    from lethe.openai_agents import LetheSession

    other.put(owner, ["facts"], "health", SECRET, ttl=600)
    ana = lethe.user(owner, ttl=600)

    @function_tool
    async def recall() -> str:
        found = await ana.get(["facts"], "health")
        other.erase_key(owner, ["facts"], "health")
        return found.memory.value

    model = ScriptedModel([[function_call("recall", {}, call_id="1")], [assistant_message(SECRET)]])
    with pytest.raises(StaleEpochError):
        await Runner.run(Agent(name="a", model=model, tools=[recall]), "Hi", session=LetheSession(ana.thread("trip")))
    assert SECRET not in stored(other, owner)


class Adk:
    def __init__(self, lethe, owner, ttl=600):
        from lethe.adk import LetheMemoryService, LetheSessionService

        self.sessions = LetheSessionService(lethe, owner=owner + ":{user_id}", ttl=ttl)
        self.memory = LetheMemoryService(self.sessions, ttl=600)
        self.owner, self.user = owner + ":ana", {"app_name": "app", "user_id": "ana"}

    def create(self, id="trip", **state):
        return self.sessions.create_session(**self.user, session_id=id, state=state)

    def get(self, id="trip", **options):
        return self.sessions.get_session(**self.user, session_id=id, **options)

    def say(self, session, text, turn="", **actions):
        from google.adk.events import Event, EventActions
        from google.genai import types

        content = types.UserContent(text) if text else None
        event = Event(author="user", invocation_id=turn, content=content, actions=EventActions(**actions))
        return self.sessions.append_event(session, event)

    async def recall(self, query):
        found = await self.memory.search_memory(**self.user, query=query)
        return sorted(each.content.parts[0].text for each in found.memories)


@on_a_loop
async def test_adk_keeps_each_kind_of_state_with_its_owner(lethe, other, owner):
    from google.adk.errors.already_exists_error import AlreadyExistsError
    from google.adk.sessions.base_session_service import GetSessionConfig

    adk = Adk(lethe, owner)
    trip = await adk.create(**{"own": 1, "user:name": "Ana", "temp:t": 1})
    await adk.say(trip, "one")
    await adk.say(trip, "two", state_delta={"app:flag": None, "own": 2, "temp:t": 2})
    shared = {"user:name": "Ana", "app:flag": None}
    assert (await adk.create("other")).state == shared
    read = await adk.get(config=GetSessionConfig(num_recent_events=1))
    assert (read.state, [each.id for each in read.events]) == (shared | {"own": 2}, [trip.events[1].id])
    listed = (await adk.sessions.list_sessions(**adk.user)).sessions
    assert [(each.id, each.state) for each in listed] == [("trip", read.state), ("other", shared)]
    assert [each.id for each in other.user(adk.owner).threads(under=["adk", "app"])] == ["other", "trip"]
    with pytest.raises(AlreadyExistsError):
        await adk.create()
    with pytest.raises(InvalidRequestError, match="user_id"):
        await adk.sessions.list_sessions(app_name="app")
    other.clear_owner(adk.owner)
    assert (await adk.get(), (await adk.create()).state) == (None, {"app:flag": None})


@on_a_loop
async def test_a_copy_of_an_adk_session_is_stale_when_the_session_is(lethe, other, owner):
    from google.adk.errors import StaleSessionError

    adk = Adk(lethe, owner)
    ways = copy.deepcopy, lambda s: pickle.loads(pickle.dumps(s)), lambda s: s.model_validate_json(s.model_dump_json())
    for id, copy_of in zip("abc", ways, strict=True):
        first = await adk.create(id)
        await adk.say(second := copy_of(first), SECRET)
        with pytest.raises(StaleSessionError):
            await adk.say(first, "overtaken")
        third = copy_of(second)
        other.erase_key(adk.owner, ["adk", "app", "messages", id], "000000000000")
        with pytest.raises(StaleSessionError):
            await adk.say(third, SECRET)
        with pytest.raises(StaleSessionError):
            await adk.memory.add_session_to_memory(copy_of(second))
    assert SECRET not in stored(other, adk.owner)


@on_a_loop
async def test_adks_memory_takes_each_event_once_and_goes_with_its_session(lethe, other, owner):
    adk = Adk(lethe, owner)
    trip = await adk.create()
    for text in "I fly to Porto", "I fly on Friday", "I fly with Bo":
        await adk.say(trip, text)
        await adk.memory.add_session_to_memory(trip)
    assert await adk.recall("user") == []
    await adk.memory.delete_memory(**adk.user, memory_id=trip.events[0].id)
    other.erase_key(adk.owner, ["adk", "app", "memories"], trip.events[1].id)
    [before] = other.list(adk.owner, ["adk", "app", "memories"])
    await adk.say(trip := await adk.get(), "Hello")
    await adk.memory.add_session_to_memory(trip)
    assert await adk.recall("fly") == ["I fly with Bo"]
    assert other.get(adk.owner, before.namespace, before.key).memory.revision == before.revision
    await adk.sessions.delete_session(**adk.user, session_id="trip")
    assert "fly" not in stored(other, adk.owner)


@on_a_loop
async def test_adks_memory_outlives_a_session_that_expires(lethe, other, owner):
    adk = Adk(lethe, owner, ttl=1.5)
    for text in "I fly to Porto", "I fly to Lisbon":
        await adk.say(trip := await adk.create(), text)
        await adk.memory.add_session_to_memory(trip)
        await asyncio.sleep(1.7)
    assert (await adk.get(), await adk.recall("fly")) == (None, ["I fly to Lisbon", "I fly to Porto"])


@on_a_loop
async def test_adks_memory_drops_what_a_rewind_takes_back(lethe, other, owner):
    adk = Adk(lethe, owner)
    await adk.say(trip := await adk.create(), "I fly to Porto", "1")
    await adk.say(trip, "I fly to Faro", "2")
    await adk.memory.add_session_to_memory(trip)
    await adk.say(trip, "I fly to Braga", "3")
    earlier = copy.deepcopy(trip)
    rewind = await adk.say(trip, None, "4", rewind_before_invocation_id="2")
    await adk.memory.add_events_to_memory(**adk.user, session_id="trip", events=[rewind])
    await adk.memory.add_session_to_memory(earlier)
    assert await adk.recall("fly") == ["I fly to Porto"]


@on_a_loop
async def test_an_erased_memory_stays_gone_while_its_session_lives(lethe, other, owner):
    from lethe.adk import LetheMemoryService

    adk = Adk(lethe, owner)
    adk.memory = LetheMemoryService(adk.sessions, ttl=1)
    event = await adk.say(trip := await adk.create(), SECRET)
    await adk.memory.add_session_to_memory(trip)
    await adk.memory.delete_memory(**adk.user, memory_id=event.id)
    await asyncio.sleep(1.1)
    await adk.memory.add_session_to_memory(await adk.get())
    assert await adk.recall(SECRET) == []


@on_a_loop
async def test_an_expired_session_hides_no_event_of_a_later_one_from_the_memory(lethe, other, owner):
    from google.adk.errors import StaleSessionError

    adk, brief = Adk(lethe, owner), Adk(lethe, owner, ttl=1.5)
    await brief.say(expired := await brief.create(), "I fly to Porto")
    await asyncio.sleep(1.7)
    await adk.say(trip := await adk.create(), "I fly to Faro")
    with pytest.raises(StaleSessionError):
        await brief.memory.add_session_to_memory(expired)
    await adk.memory.add_session_to_memory(trip)
    assert await adk.recall("fly") == ["I fly to Faro"]


@on_a_loop
async def test_a_users_whole_message_may_be_a_query_of_adks_memory(lethe, other, owner):
    adk = Adk(lethe, owner)
    await adk.say(trip := await adk.create(), "I fly to Porto")
    await adk.memory.add_session_to_memory(trip)
    assert await adk.recall("fly " + "😀" * 70_000) == ["I fly to Porto"]


@on_a_loop
async def test_adks_memory_keeps_track_of_events_that_their_session_lacks(lethe, other, owner):
    from google.adk.events import Event
    from google.genai import types

    adk = Adk(lethe, owner)
    await adk.say(trip := await adk.create(), "Hello", "1")
    await adk.say(trip, "Hello again", "2")
    buffered, kept, made_up = events = [
        Event(author="user", invocation_id=turn, content=types.UserContent(f"I fly to {place}"))
        for turn, place in (("1", "Porto"), ("1", "Faro"), ("2", "Braga"))
    ]
    await adk.memory.add_events_to_memory(**adk.user, session_id="trip", events=events)
    await adk.memory.delete_memory(**adk.user, memory_id=buffered.id)
    await adk.say(trip, None, "3", rewind_before_invocation_id="2")
    await adk.sessions.append_event(trip, buffered)
    await adk.memory.add_session_to_memory(trip)
    await adk.memory.add_events_to_memory(**adk.user, session_id="trip", events=[kept, made_up])
    assert await adk.recall("fly") == ["I fly to Faro"]


@on_a_loop
async def test_a_snapshot_adds_no_event_of_a_rewind_that_the_memory_heard_of_first(lethe, other, owner):
    adk = Adk(lethe, owner)
    await adk.say(trip := await adk.create(), "I fly to Porto", "1")
    await adk.say(trip, "I fly to Faro", "2")
    snapshot = copy.deepcopy(trip)
    rewind = await adk.say(trip, None, "3", rewind_before_invocation_id="2")
    await adk.memory.add_events_to_memory(**adk.user, session_id="trip", events=[rewind])
    await adk.memory.add_session_to_memory(snapshot)
    assert await adk.recall("fly") == ["I fly to Porto"]


@on_a_loop
async def test_no_late_call_of_adks_memory_undoes_a_clearing(lethe, other, owner):
    from google.adk.errors import StaleSessionError
    from google.adk.errors.session_not_found_error import SessionNotFoundError
    from google.adk.memory.memory_entry import MemoryEntry

    adk = Adk(lethe, owner)
    event = await adk.say(trip := await adk.create(), SECRET)
    other.clear_owner(adk.owner)
    for late in (
        adk.memory.add_session_to_memory(trip),
        adk.memory.add_events_to_memory(**adk.user, events=[event], session_id="trip"),
        adk.memory.add_events_to_memory(**adk.user, events=[event]),
        adk.memory.add_memory(**adk.user, memories=[MemoryEntry(content=event.content)]),
    ):
        with pytest.raises(StaleSessionError):
            await late
    await adk.create("other")
    with pytest.raises(SessionNotFoundError):
        await adk.memory.add_events_to_memory(**adk.user, events=[event], session_id="trip")
    assert SECRET not in stored(other, adk.owner)


@on_a_loop
async def test_a_turn_of_adk_may_delete_a_memory_that_it_has_recalled(lethe, other, owner):
    adk = Adk(lethe, owner)
    await adk.say(earlier := await adk.create("earlier"), f"I have {SECRET}")
    await adk.memory.add_session_to_memory(earlier)

    async def forget(callback_context):
        [found] = (await callback_context.search_memory(SECRET)).memories
        await callback_context.delete_memory(found.id)

    await run_adk(
        adk.sessions, "ana", "trip", "Forget it", Model(lambda _: None), adk.memory, before_agent_callback=forget
    )
    assert (len((await adk.get()).events), await adk.recall(SECRET)) == (2, [])


@on_a_loop
async def test_a_turn_of_adk_holds_what_it_recalls_after_a_look_at_another_session(lethe, other, owner):
    from google.adk.errors import StaleSessionError
    from google.adk.tools.preload_memory_tool import preload_memory_tool

    adk = Adk(lethe, owner)
    event = await adk.say(earlier := await adk.create("earlier"), f"My health: {SECRET}")
    await adk.memory.add_session_to_memory(earlier)

    async def look(callback_context):
        await adk.say(await adk.create("log"), "A turn has begun")

    model = Model(lambda _: other.erase_key(adk.owner, ["adk", "app", "memories"], event.id))
    options = {"before_agent_callback": look, "tools": [preload_memory_tool]}
    with pytest.raises(StaleSessionError):
        await run_adk(adk.sessions, "ana", "trip", "My health?", model, adk.memory, **options)
    assert SECRET in model.prompts
    assert SECRET not in str((await adk.get()).events)


@on_a_loop
async def test_pydantic_ais_store_forks_branches_lists_and_deletes(lethe, other, owner):
    from pydantic_ai import Agent
    from pydantic_ai.conversation_store import ConversationConflict
    from pydantic_ai.models.test import TestModel

    def store():
        return example("pydantic_ai").LetheStore(lethe.user(owner, ttl=600))

    agent = Agent(TestModel())
    await store().save(first := await agent.run("one"))
    id = first.conversation_id
    loaded = await store().load(id)
    await store().save(await agent.run(SECRET, conversation=loaded))
    with pytest.raises(ConversationConflict):
        await store().save(await agent.run("overtaken", conversation=loaded))
    fork = await store().fork(id, at=2)
    assert [each.conversation_id for each in await store().read_records()] == [fork.conversation_id, id]
    await store().branch(id, at=0, expected_revision=(await store().load(id)).revision)
    assert (await store().load(id)).messages == []
    await store().delete(id)
    assert (await store().load(fork.conversation_id)).messages == loaded.messages
    assert SECRET not in stored(other, owner)


def test_the_memory_tool_has_every_command(endpoint, owner):
    from anthropic.lib.tools import ToolError

    with Lethe(endpoint) as lethe:
        tool = example("anthropic").LetheMemoryTool(lethe.user(owner, ttl=600))

        def call(command, path="/memories/food/a.md", **fields):
            return tool.call({"command": command, "path": path, **fields})

        assert call("view", "/memories") == "Empty."
        call("create", file_text="tea\ntea cake")
        call("str_replace", old_str="cake", new_str="time")
        call("insert", insert_line=0, insert_text="Likes:\n")
        assert call("view", view_range=[2, -1]) == "2\ttea\n3\ttea time"
        call("create", "/memories/b.md", file_text="b")
        for command, fields in (
            ("str_replace", {"old_str": "tea", "new_str": ""}),
            ("insert", {"insert_line": 9, "insert_text": ""}),
            ("create", {"path": "/memories/../threads/x", "file_text": ""}),
            ("view", {"path": "/threads"}),
            ("rename", {"old_path": "/memories/food/a.md", "new_path": "/memories/b.md"}),
        ):
            with pytest.raises(ToolError):
                call(command, **fields)
        call("rename", old_path="/memories/food", new_path="/memories/drink")
        call("delete", "/memories/b.md")
        assert call("view", "/memories") == "19\t/memories/drink/a.md"
        call("delete", "/memories/drink")
        assert not lethe.list(owner)


@pytest.fixture
def mem0(other, owner):
    """Gives a new Memory whose model extracts these facts."""

    def make(*facts):
        memories = copy.copy(mem0_memories())
        memories.llm = example("mem0").Scripted(*facts)
        return memories.of(other.user(owner, ttl=600), user_id="ana")

    return make


def texts(results):
    return sorted(each["memory"] for each in results["results"])


def test_mem0s_filters(mem0):
    for text, metadata in {"tea": {"topic": "Food", "n": 1}, "run": {"topic": "health", "n": 2}, "cat": {}}.items():
        mem0().add(f"likes {text}", user_id="ana", metadata=metadata, infer=False)
    for wanted, filters in [
        ("cat run tea", {}),
        ("run tea", {"OR": [{"topic": "Food"}, {"n": {"gt": 1}}]}),
        ("cat", {"NOT": [{"topic": "Food"}, {"n": 2}]}),
        ("run tea", {"topic": "*"}),
        ("run", {"topic": {"contains": "eal"}}),
        ("tea", {"topic": {"icontains": "FOO"}}),
        ("run", {"topic": ["health", "work"]}),
        ("run", {"AND": [{"n": {"gte": 1}}, {"n": {"ne": 1}}]}),
    ]:
        expected, filters = [f"likes {each}" for each in wanted.split()], {"user_id": "ana", **filters}
        assert texts(mem0().search("likes", filters=filters)) == expected, filters
        assert texts(mem0().get_all(filters=filters)) == expected, filters


def test_mem0s_filters_on_times(mem0):
    for text, due in {"tea": "2030-01-30T23:00:00-02:00", "run": "2030-01-31", "cat": "2030-01-31T01:00+02:00"}.items():
        mem0().add(f"likes {text}", user_id="ana", metadata={"due": due}, infer=False)
    newest = mem0().get_all(filters={"user_id": "ana"})["results"][0]
    for wanted, filters in [
        ("run tea", {"due": {"gte": "2030-01-31"}}),
        ("cat run", {"due": {"lt": "2030-01-31 00:30"}}),
        ("cat", {"created_at": {"gte": datetime.fromisoformat(newest["created_at"])}}),
    ]:
        expected, filters = [f"likes {each}" for each in wanted.split()], {"user_id": "ana", **filters}
        assert texts(mem0().search("likes", filters=filters)) == expected, filters
        assert texts(mem0().get_all(filters=filters)) == expected, filters


def test_mem0s_search_by_keywords_and_age(mem0, other, owner):
    mem0().add("likes tea", user_id="ana", metadata={"topic": "drinks"}, infer=False)
    mem0().add("likes tea", user_id="ana", infer=False)
    assert not mem0().vector_store.keyword_search("drinks")
    by_age = mem0_memories().of(other.user(owner, ttl=600), user_id="ana", half_life=1)
    usual, weighed = (
        [each["score"] for each in memory.search("likes tea", filters={"user_id": "ana"}, threshold=0)["results"]]
        for memory in (mem0(), by_age)
    )
    assert weighed[1] < weighed[0] == usual[0] == usual[1]


def test_mem0s_threshold_hides_no_memory_for_its_age(mem0, endpoint, other, owner):
    mem0().add("likes tea", user_id="ana", infer=False)
    [new] = other.list(owner, ["mem0", "memories"], with_embeddings=True)
    for year in (2020, 2010, 2015):
        line = {"owner": owner, "namespace": new.namespace, "key": str(year), "value": new.value}
        line |= {"embedding": new.embedding, "updated_at": f"{year}-01-01T00:00:00Z", "keep_until_erased": True}
        urlopen(f"{endpoint}/v1/memories/put", json.dumps(line).encode()).close()
    by_age = mem0_memories().of(other.user(owner, ttl=600), user_id="ana", half_life=timedelta(days=1))
    found = by_age.search("likes tea", filters={"user_id": "ana"}, top_k=3)["results"]
    assert [each["id"] for each in found] == [new.key, "2020", "2015"]


def test_mem0s_searches_by_age_may_overlap(mem0, other, owner, monkeypatch):
    for drink in "tea", "milk":
        mem0().add(f"likes {drink}", user_id="ana", metadata={"drink": drink}, infer=False)
    by_age = mem0_memories().of(other.user(owner, ttl=600), user_id="ana", half_life=60)

    def search(drink):
        return texts(by_age.search(f"likes {drink}", filters={"user_id": "ana", "drink": drink}))

    def meanwhile(**_):  # as a parallel tool call would
        monkeypatch.undo()
        with ThreadPoolExecutor() as pool:
            assert pool.submit(search, "milk").result() == ["likes milk"]

    monkeypatch.setattr(by_age.vector_store, "keyword_search", meanwhile)
    assert search("tea") == ["likes tea"]


def test_mem0_searches_at_floor_7(endpoint_at_floor_7, owner):
    with Lethe(endpoint_at_floor_7, version=2) as lethe:
        memory = mem0_memories().of(lethe.user(owner, ttl=600), user_id="ana", half_life=60)
        memory.add("likes tea", user_id="ana", infer=False)
        assert texts(memory.search("likes tea", filters={"user_id": "ana"})) == ["likes tea"]


def test_mem0s_delete_takes_a_memorys_history_messages_and_entities(mem0, other, owner, monkeypatch):
    monkeypatch.setattr("mem0.memory.main.extract_entities_batch", lambda all: [[("NOUN", t.split()[-1])] for t in all])
    mem0("Likes tea").add("I like tea", user_id="ana")
    mem0("Buys tea").add("I buy tea", user_id="ana")
    [added] = mem0(f"Has {SECRET}").add(f"I have {SECRET}", user_id="ana")["results"]
    assert [len(each.value["linked_memory_ids"]) for each in other.list(owner, ["mem0", "entities"])] == [1, 2]
    mem0().update(added["id"], metadata={"topic": "health"})
    mem0().update(added["id"], text=f"Has mild {SECRET}")
    changes = [(each["event"], each["old_memory"], each["new_memory"]) for each in mem0().history(added["id"])]
    old = added["memory"]
    assert changes == [("ADD", None, old), ("UPDATE", old, old), ("UPDATE", old, f"Has mild {SECRET}")]
    assert mem0().get(added["id"])["metadata"] == {"topic": "health"}
    memory = mem0("Is well")
    memory.search(SECRET, filters={"user_id": "ana"})
    memory.delete(added["id"])
    memory.add("Hello", user_id="ana")
    assert "I like tea" in memory.llm.prompt
    assert SECRET not in memory.llm.prompt + stored(other, owner)


def test_mem0s_delete_takes_the_messages_that_repeated_a_memory(mem0, other, owner):
    [added] = mem0(f"Has {SECRET}").add(f"I have {SECRET}", user_id="ana")["results"]
    assert not mem0().add(f"As I said, I have {SECRET}", user_id="ana")["results"]
    mem0().delete(added["id"])
    assert SECRET not in stored(other, owner)


def test_a_users_whole_message_may_be_a_query_of_mem0(mem0):
    mem0().add("likes tea", user_id="ana", infer=False)
    assert texts(mem0().search("likes tea " * 7000, filters={"user_id": "ana"})) == ["likes tea"]


def test_mem0s_add_is_refused_if_a_memory_that_its_model_was_shown_is_erased(mem0, other, owner):
    [added] = mem0(f"Has {SECRET}").add(f"I have {SECRET}", user_id="ana")["results"]
    memory = mem0(f"Still has {SECRET}")
    answer = memory.llm.generate_response
    memory.llm.generate_response = lambda **given: mem0().delete(added["id"]) and answer(**given)
    with pytest.raises(StaleEpochError):
        memory.add("And still", user_id="ana")
    assert SECRET not in stored(other, owner)


def test_mem0s_delete_all_reads_its_ids_as_add_does(mem0):
    for run_id in "kept", " a ", 5, 0:
        mem0().add(f"Run {run_id}", user_id="ana", run_id=run_id, infer=False)
    for run_id in " a ", 5, 0:
        mem0().delete_all(user_id="ana", run_id=run_id)
    with pytest.raises(ValueError, match="run_id"):
        mem0().delete_all(user_id="ana", run_id="")
    assert texts(mem0().get_all(filters={"user_id": "ana"})) == ["Run kept"]


def test_mem0_lists_and_deletes_many_at_once(mem0, other, owner):
    memory = mem0(*(f"Fact {n}" for n in range(600)))
    for run_id in "a", "b":
        memory.add(f"Run {run_id}", user_id="ana", run_id=run_id)
    assert len(memory.get_all(filters={"user_id": "ana"}, top_k=1100)["results"]) == 1100
    memory.delete_all(user_id="ana", run_id="a")
    assert len(memory.get_all(filters={"user_id": "ana"}, top_k=1100)["results"]) == 600
    memory.add("More", user_id="ana", run_id="b")
    memory.delete_all(user_id="ana")
    assert not other.list(owner)
    memory.add("Anew", user_id="ana", infer=False)


def test_mem0_keeps_no_other_users_memory_with_this_one(mem0, other, owner):
    for ids in {"user_id": "bo"}, {"agent_id": "planner"}:
        with pytest.raises(ValueError, match="ana"):
            mem0().add("Hello", infer=False, **ids)
    with pytest.raises(ValueError, match="ana"):
        mem0("A fact").add("Hello", user_id="bo")
    with pytest.raises(ValueError, match="ana"):
        mem0().delete_all(user_id="bo")
    assert not other.list(owner)
