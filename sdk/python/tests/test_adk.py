"""ADK's turns where their context is lost, its state, and its deleted memories. ADK is imported late."""

import asyncio
import contextvars
import json
import random
import subprocess
from contextlib import nullcontext
from datetime import UTC, datetime

import pytest
from conftest import dev, migrate
from test_adapters import Adk, on_a_loop, stored
from turns import SECRET, Model, run_adk

from lethe import AsyncLethe, EraseKey, InvalidRequestError, Lethe, OutcomeUnknownError, StaleEpochError


def entry(text, id=None):
    from google.adk.memory.memory_entry import MemoryEntry
    from google.genai import types

    return MemoryEntry(id=id, content=types.UserContent(text))


def without_context(call):
    """As when an app takes each event in a task of its own."""
    return asyncio.get_running_loop().create_task(call, context=contextvars.Context())


@pytest.mark.parametrize("erase", ["owner", "memory", "unread"])
@pytest.mark.parametrize("way", ["lost context", "another read", "another turn"])
def test_the_memory_service_is_under_the_guard_of_the_turn_that_calls(endpoint, other, owner, way, erase):
    from google.adk.errors import StaleSessionError
    from google.adk.events import Event

    async def turn(lethe, other, owner):
        adk = Adk(lethe, owner)
        call = without_context if way == "lost context" else lambda call: call
        await adk.memory.add_memory(**adk.user, memories=[entry(SECRET, "memory")])
        await adk.say(trip := await adk.create(), "Hello")
        assert await call(adk.recall(SECRET))
        if way == "another turn":
            await adk.say(await adk.create("log"), "A turn has begun")
        if erase == "owner":
            other.clear_owner(adk.owner)
        else:
            other.erase_key(adk.owner, ["adk", "app", "memories"], erase)
        if way == "another read":
            await adk.get()
        event = Event(author="a", content=entry(SECRET).content)
        for save in (
            lambda: call(adk.memory.add_memory(**adk.user, memories=[entry(SECRET)])),
            lambda: call(adk.memory.add_events_to_memory(**adk.user, events=[event])),
            lambda: adk.say(trip, SECRET),
        ):
            with nullcontext() if erase == "unread" else pytest.raises(StaleSessionError):
                await save()
        assert (SECRET in stored(other, adk.owner)) == (erase == "unread")

    on_a_loop(turn)(endpoint, other, owner)


@on_a_loop
async def test_a_turn_behind_the_buffer_holds_what_it_recalls_after_another_read(lethe, other, owner):
    from google.adk.sessions import BufferedSessionService
    from google.adk.tools.preload_memory_tool import preload_memory_tool

    adk = Adk(lethe, owner)
    await adk.memory.add_memory(**adk.user, memories=[entry(f"My health: {SECRET}", "health")])
    await adk.create("earlier")
    buffered = BufferedSessionService(adk.sessions)

    async def look(callback_context):
        await adk.get("earlier")

    async def turn():
        options = {"before_agent_callback": look, "tools": [preload_memory_tool]}
        await run_adk(buffered, "ana", "trip", "My health?", model, adk.memory, **options)
        await buffered.flush()

    model = Model(lambda _: other.erase_key(adk.owner, ["adk", "app", "memories"], "health"))
    [error] = await asyncio.gather(turn(), return_exceptions=True)
    assert type(error).__name__ in ("StaleSessionError", "SessionPersistenceError")
    assert SECRET in model.prompts
    assert SECRET not in stored(other, adk.owner)


@on_a_loop
async def test_a_turn_that_has_ended_stops_no_later_save(lethe, other, owner):
    adk = Adk(lethe, owner)

    async def replace_the_memory(callback_context):
        for found in (await callback_context.search_memory("fly")).memories:
            await callback_context.delete_memory(found.id)
        await callback_context.add_memory(memories=[entry("I fly")])

    def turn(id):
        options = {"before_agent_callback": replace_the_memory}
        return run_adk(adk.sessions, "ana", id, "Hello", Model(lambda _: None), adk.memory, **options)

    await adk.say(kept := await adk.create("a"), "The app keeps this Session")
    for id in "a", "b":
        await turn(id)
    other.clear_owner(adk.owner)
    await turn("c")
    assert await adk.recall("fly") == ["I fly"]
    del kept
    other.clear_owner(adk.owner)
    await without_context(adk.memory.add_memory(**adk.user, memories=[entry("I fly again")]))
    assert await adk.recall("fly") == ["I fly again"]


@pytest.mark.parametrize("is_deleted_meanwhile", [False, True])
@pytest.mark.parametrize("way", ["branch", "no session"])
def test_a_deleted_memory_stays_out_whichever_way_its_event_comes(
    endpoint, other, owner, monkeypatch, way, is_deleted_meanwhile
):
    from lethe.adk import _deleted

    async def calls(lethe, other, owner):
        adk, elsewhere = Adk(lethe, owner), Adk(other, owner)
        event = await adk.say(trip := await adk.create(), f"I fly with {SECRET}")
        await adk.memory.add_session_to_memory(trip)
        await adk.say(trip, "I fly to Faro")
        await adk.sessions.append_events(branch := await adk.create("branch"), trip.events)
        without_marked = _deleted.without_marked

        def then_delete(*args):
            ops = yield from without_marked(*args)
            monkeypatch.undo()
            yield from _deleted.mark(elsewhere.sessions._work(**adk.user), "app", event.id)
            other.erase_key(adk.owner, ["adk", "app", "memories"], event.id)
            return ops

        if is_deleted_meanwhile:
            monkeypatch.setattr(_deleted, "without_marked", then_delete)
        else:
            await adk.memory.delete_memory(**adk.user, memory_id=event.id)
        events = trip.events
        del trip  # its turn has ended
        if way == "branch":
            await adk.memory.add_session_to_memory(branch)
        else:
            await adk.memory.add_events_to_memory(**adk.user, events=events)
        assert await adk.recall("fly") == ["I fly to Faro"]

    on_a_loop(calls)(endpoint, other, owner)


@on_a_loop
async def test_a_memory_goes_with_each_session_that_it_was_taken_from(lethe, other, owner):
    adk = Adk(lethe, owner)
    await adk.say(trip := await adk.create(), SECRET)
    await adk.sessions.append_events(branch := await adk.create("branch"), trip.events)
    for session in trip, branch:
        await adk.memory.add_session_to_memory(session)
    await adk.memory.add_events_to_memory(**adk.user, events=trip.events)
    await adk.sessions.delete_session(**adk.user, session_id="trip")
    assert await adk.recall(SECRET) == []


def test_sessions_and_memories_work_at_floor_7(endpoint_at_floor_7, owner):
    async def calls(adk):
        event = await adk.say(trip := await adk.create(), "I fly to Porto", state_delta={"user:name": "Ana"})
        await adk.say(trip, "I fly to Faro")
        await adk.memory.add_session_to_memory(trip)
        await adk.memory.delete_memory(**adk.user, memory_id=event.id)
        assert ((await adk.get()).state, await adk.recall("fly")) == ({"user:name": "Ana"}, ["I fly to Faro"])

    with Lethe(endpoint_at_floor_7, version=2) as lethe:
        asyncio.run(calls(Adk(lethe, owner)))


def seconds_left(other, adk, *namespace):
    [deadline] = {each.expires_at for each in other.list(adk.owner, ["adk", "app", *namespace])}
    return round((deadline - datetime.now(UTC)).total_seconds(), -3)


@on_a_loop
async def test_user_state_lasts_as_long_as_the_last_session_whoever_writes(lethe, other, owner):
    brief, lasting, longest = (Adk(lethe, owner, ttl) for ttl in (1000, 5000, 9000))
    temporary = await brief.create("temporary", **{"user:a": 1})
    assert seconds_left(other, brief, "state") == 1000
    trip = await lasting.create()
    await brief.say(temporary, "It has not seen the lasting session")
    await brief.say(temporary, None, state_delta={"user:b": 2})
    assert seconds_left(other, brief, "state") == 5000
    await longest.create("longest")
    await brief.say(temporary, None, state_delta={"user:c": 3})
    await lasting.say(trip, "Hello")
    assert seconds_left(other, brief, "state") == 9000
    assert await brief.sessions.get_user_state(**brief.user) == {"a": 1, "b": 2, "c": 3}
    other.touch(brief.owner, ["adk", "app", "state"], "-head", ttl=10)  # as if the others had all but ended
    await brief.say(await brief.get("temporary"), "Hello")
    assert seconds_left(other, brief, "state") == 1000


@on_a_loop
async def test_the_memory_leaves_a_session_its_deadline(lethe, other, owner):
    brief, lasting = Adk(lethe, owner, 1000), Adk(lethe, owner, 5000)
    await lasting.say(await lasting.create(), "Hello")
    await brief.memory.add_session_to_memory(await brief.get())
    assert (seconds_left(other, brief, "messages"), seconds_left(other, brief, "state")) == (5000, 5000)


def test_a_users_sessions_append_at_once_with_one_request_each(proxy, other, owner):
    async def appends(lethe, other, owner):
        adk = Adk(lethe, owner)
        await adk.create("first")
        sessions = [await adk.create(id) for id in "abc"]
        proxy.seen.clear()
        await asyncio.gather(*(adk.say(each, None, state_delta={"user:last": each.id}) for each in sessions))
        assert sum(b'"put"' in body for _, body in proxy.seen) == len(sessions)

    on_a_loop(appends)(proxy.url, other, owner)


@on_a_loop
async def test_state_comes_back_as_it_was_saved(lethe, other, owner):
    import pydantic

    class Settings(pydantic.BaseModel):
        newsletter: str | None = pydantic.Field("weekly", alias="letter")

    adk, state = Adk(lethe, owner), {"user:settings": Settings(letter=None), "data": b"text"}
    await adk.create("created", **state)
    await adk.say(trip := await adk.create(), None, state_delta=state)
    with pytest.raises(InvalidRequestError):
        await adk.say(trip, None, state_delta={"app:budget": float("inf")})
    expected = {"user:settings": {"letter": None}, "data": "text"}
    assert (await adk.get("created")).state == (read := await adk.get()).state == expected
    assert [each.actions.state_delta for each in read.events] == [expected]


def test_the_repeat_of_an_append_whose_app_state_failed_saves_only_that(proxy, other, owner):
    from google.adk.events import Event, EventActions

    async def appends(*_):
        async with AsyncLethe(proxy.url, timeout=2) as lethe:
            adk = Adk(lethe, owner)
            await adk.create()
            trip, event = await adk.get(), Event(author="user", actions=EventActions(state_delta={"app:paid": 1}))
            proxy.faults += [lambda forward: forward(), *[lambda _: None] * 1000]
            with pytest.raises(OutcomeUnknownError, match="app:"):
                await adk.sessions.append_events(trip, [event])
            proxy.faults.clear()
            await adk.sessions.append_events(trip, events := [event, Event(author="user")])
            for session in trip, await adk.get():
                assert [each.id for each in session.events] == [each.id for each in events]
                assert session.state == {"app:paid": 1}

    asyncio.run(appends())


@pytest.mark.parametrize("seed", range(3))
def test_random_calls_give_what_adks_own_services_give(endpoint, other, owner, seed):
    from google.adk.memory import InMemoryMemoryService
    from google.adk.sessions import InMemorySessionService
    from google.adk.sessions.base_session_service import GetSessionConfig

    def shown(session):
        return session.id, session.state, [each.content.model_dump() for each in session.events]

    async def call(adk, rng, word):
        id, delta = rng.choice("abc"), {rng.choice(["own", "user:a", "app:a", "temp:a"]): rng.choice([1, None, {}])}
        if not (session := await adk.get(id)):
            return shown(await adk.create(id, **delta)) if "temp:a" not in delta else None
        match rng.choice(["say", "say", "get", "list", "remember", "remember apart", "forget", "branch"]):
            case "say":
                await adk.say(session, word, word, state_delta=delta)
                return shown(session)
            case "get":
                return shown(await adk.get(id, config=GetSessionConfig(num_recent_events=rng.randrange(3))))
            case "list":
                return sorted(shown(each) for each in (await adk.sessions.list_sessions(**adk.user)).sessions)
            case "remember":
                await adk.memory.add_session_to_memory(session)
            case "remember apart":
                await adk.memory.add_events_to_memory(**adk.user, events=session.events[-2:])
            case "forget" if session.events:
                text = rng.choice(session.events).content.parts[0].text
                for found in (await adk.memory.search_memory(**adk.user, query=text)).memories:
                    await adk.memory.delete_memory(**adk.user, memory_id=found.id)
            case "branch":
                await adk.sessions.append_events(branch := await adk.create(word), session.events)
                await adk.memory.add_session_to_memory(branch)
        return [{*await adk.recall(each.content.parts[0].text)} for each in session.events]

    async def calls(lethe, other, owner):
        adk, reference = Adk(lethe, owner), Adk(lethe, owner)
        reference.sessions, reference.memory = InMemorySessionService(), InMemoryMemoryService()
        ours, theirs = random.Random(seed), random.Random(seed)
        for step in range(80):
            assert await call(adk, ours, f"word{step}") == await call(reference, theirs, f"word{step}")

    on_a_loop(calls)(endpoint, other, owner)


@pytest.mark.parametrize("has_recalled", [False, True])
def test_a_turn_replaces_a_memory_beside_a_parallel_one(endpoint, other, owner, has_recalled):
    replace_beside_a_parallel_turn(endpoint, other, owner, has_recalled, lambda append: append)


@pytest.mark.parametrize("has_recalled", [False, True])
def test_a_turn_replaces_a_memory_beside_one_that_appends_in_other_tasks(endpoint, other, owner, has_recalled):
    replace_beside_a_parallel_turn(endpoint, other, owner, has_recalled, asyncio.create_task)


@on_a_loop
async def test_a_turn_that_appends_in_other_tasks_is_guarded_though_it_turns_to_other_sessions(lethe, other, owner):
    from google.adk.errors import StaleSessionError

    adk = Adk(lethe, owner)
    await adk.memory.add_memory(**adk.user, memories=[entry(SECRET, "memory")])
    await adk.say(earlier := await adk.create("earlier"), "Hello")
    await asyncio.create_task(adk.say(trip := await adk.create(), "What do you know?"))
    await adk.get(earlier.id)
    assert await adk.recall(SECRET)
    other.erase_key(adk.owner, ["adk", "app", "memories"], "memory")
    with pytest.raises(StaleSessionError):
        await adk.say(trip, SECRET)


def replace_beside_a_parallel_turn(endpoint, other, owner, has_recalled, carry_out):
    from google.adk.errors import StaleSessionError

    async def turns(lethe, other, owner):
        adk, has_begun, is_replaced = Adk(lethe, owner), asyncio.Event(), asyncio.Event()

        async def parallel():
            await carry_out(adk.say(session := await adk.create("weather"), "Is it sunny?"))
            if has_recalled:
                await adk.recall("home")
            has_begun.set()
            await is_replaced.wait()
            with pytest.raises(StaleSessionError) if has_recalled else nullcontext():
                await adk.say(session, "It is")

        await adk.memory.add_memory(**adk.user, memories=[entry("My home is Lisbon", "old")])
        await adk.say(trip := await adk.create(), "I have moved")
        task = without_context(parallel())
        await has_begun.wait()
        assert await adk.recall("home")
        await adk.memory.delete_memory(**adk.user, memory_id="old")
        await adk.memory.add_memory(**adk.user, memories=[entry("My home is Faro")])
        await adk.say(trip, "Noted")
        is_replaced.set()
        await task

    on_a_loop(turns)(endpoint, other, owner)


@on_a_loop
async def test_a_turn_without_its_context_is_guarded_though_the_caller_knows_an_older_one(lethe, other, owner):
    from google.adk.errors import StaleSessionError

    async def begin():
        await adk.say(session := await adk.create(), "Hello")
        return session

    adk = Adk(lethe, owner)
    await adk.memory.add_memory(**adk.user, memories=[entry(SECRET, "health")])
    await adk.say(_older := await adk.create("older"), "Hello")
    trip = await asyncio.create_task(begin())
    assert await asyncio.create_task(adk.recall(SECRET))
    other.erase_key(adk.owner, ["adk", "app", "memories"], "health")
    with pytest.raises(StaleSessionError):
        await adk.say(trip, SECRET)


@on_a_loop
async def test_a_worker_that_an_ended_turn_has_started_is_held_to_later_turns(lethe, other, owner):
    from google.adk.errors import StaleSessionError

    async def work():
        await adk.memory.add_memory(**adk.user, memories=[entry(await job, "again")])

    async def begin():
        await adk.say(session := await adk.create("older"), "Hello")
        return session, asyncio.create_task(work())

    adk, job = Adk(lethe, owner), asyncio.Future()
    await adk.memory.add_memory(**adk.user, memories=[entry(SECRET, "health")])
    _older, worker = await asyncio.create_task(begin())
    await adk.say(_trip := await adk.create(), "Hello")
    [recalled] = await adk.recall(SECRET)
    other.erase_key(adk.owner, ["adk", "app", "memories"], "health")
    job.set_result(recalled)
    with pytest.raises(StaleSessionError):
        await worker


@on_a_loop
async def test_an_event_outside_the_window_that_was_read_is_taken_once(lethe, other, owner):
    from google.adk.sessions.base_session_service import GetSessionConfig

    adk = Adk(lethe, owner)
    trip = await adk.create()
    events = [await adk.say(trip, text) for text in (f"I fly with {SECRET}", "I fly to Faro")]
    await adk.memory.add_session_to_memory(trip)
    del trip  # its turn has ended
    other.erase_namespace(adk.owner, ["adk", "app", "memories"])
    await adk.get(config=GetSessionConfig(num_recent_events=1))
    await adk.memory.add_events_to_memory(**adk.user, session_id="trip", events=events)
    assert not await adk.recall("fly")


@on_a_loop
async def test_an_erase_keeps_a_memory_out_without_the_puts_that_a_restore_undoes(lethe, other, owner):
    adk = Adk(lethe, owner)
    other.clear_owner(adk.owner)
    event = await adk.say(trip := await adk.create(), f"I fly with {SECRET}")
    await adk.say(trip, "I fly to Faro")
    other.erase_key(adk.owner, ["adk", "app", "memories"], event.id)  # all that is left of its memory and its delete
    await adk.memory.add_session_to_memory(trip)
    assert await adk.recall("fly") == ["I fly to Faro"]


def test_threads_and_sessions_outlast_a_re_key_of_their_fields(tmp_path):
    names = "text", "message", "pieces", "next", "created", "updated", "value", "seconds", "taken", "unstored"
    patterns = f"--from={json.dumps({'owner': 'old:{id}'})}", f"--to={json.dumps({'owner': 'new:{id}'})}"
    messages = [5, "x" * 1_100_000]

    async def before(lethe):
        adk = Adk(lethe, "old")
        lethe.user(adk.owner, ttl=600).thread("notes").append(*messages)
        await adk.say(trip := await adk.create(**{"own": 1, "user:name": "Ana"}), "I fly to Faro")
        await adk.memory.add_session_to_memory(trip)
        lethe.erase_namespace(adk.owner, ["adk", "app", "memories"])

    async def after(lethe):
        adk = Adk(lethe, "new")
        (notes := lethe.user(adk.owner, ttl=600).thread("notes")).append("bye")
        assert notes.messages() == [*messages, "bye"]
        trip = await adk.get()
        assert trip.state == {"own": 1, "user:name": "Ana"}
        await adk.say(trip, "I fly back")
        await adk.memory.add_session_to_memory(trip)
        assert await adk.recall("fly") == ["I fly back"]

    with dev(tmp_path, "--nodes=1", "--shards=1") as cluster:
        url = cluster.endpoints[0]
        with Lethe(url, version=2) as lethe:
            asyncio.run(before(lethe))
        migrate(url, "start", "owners", "--version=4", *patterns, *(f"--field={name}=a_{name}" for name in names))
        subprocess.run(["lethe", "floor", "raise", "4", "--wait", "--evict", f"--endpoint={url}"], check=True)
        migrate(url, "commit", "owners")
        with Lethe(url, version=4) as lethe:
            asyncio.run(after(lethe))


@on_a_loop
async def test_a_turn_holds_what_it_reads_from_another_session(lethe, other, owner):
    from google.adk.errors import StaleSessionError

    adk = Adk(lethe, owner)
    await adk.say(await adk.create("health"), SECRET)
    await adk.say(trip := await adk.create(), "What did I tell you?")
    [event] = (await adk.get("health")).events
    other.erase_namespace(adk.owner, ["adk", "app", "messages", "health"])
    with pytest.raises(StaleSessionError):
        await adk.say(trip, event.content.parts[0].text)


@pytest.mark.parametrize(("lister", "deleter"), [("turn", "another"), ("turn", "turn"), ("another", "another")])
def test_a_turn_holds_the_sessions_that_it_lists(endpoint, other, owner, lister, deleter):
    from google.adk.errors import StaleSessionError

    def by(who, call):
        return call if who == "turn" else without_context(call)

    async def turn(lethe, _, owner):
        adk = Adk(lethe, owner)
        await adk.sessions.create_session(**adk.user, session_id="health", state={"title": SECRET})
        await adk.say(trip := await adk.create(), "What did we talk about?")
        assert SECRET in str(await by(lister, adk.sessions.list_sessions(**adk.user)))
        await by(deleter, adk.sessions.delete_session(**adk.user, session_id="health"))
        with pytest.raises(StaleSessionError) if lister != deleter else nullcontext():
            await adk.say(trip, SECRET)

    on_a_loop(turn)(endpoint, other, owner)


@pytest.mark.parametrize("deleter", ["another", "turn"])
@pytest.mark.parametrize("read", ["get", "list", "recall"])
def test_a_turn_holds_what_it_reads_in_another_app(endpoint, other, owner, read, deleter):
    from google.adk.errors import StaleSessionError

    async def turn(lethe, _, owner):
        adk, clinic = Adk(lethe, owner), Adk(lethe, owner)
        clinic.user["app_name"] = "clinic"

        async def earlier():
            await clinic.say(session := await clinic.create(title=SECRET), SECRET)
            await clinic.memory.add_session_to_memory(session)

        await without_context(earlier())
        await adk.say(trip := await adk.create(), "What did we talk about?")
        reads = {"get": clinic.get, "list": lambda: clinic.sessions.list_sessions(**clinic.user)}
        assert SECRET in str(await reads.get(read, lambda: clinic.recall(SECRET))())
        delete = clinic.sessions.delete_session(**clinic.user, session_id="trip")
        await (delete if deleter == "turn" else without_context(delete))
        with nullcontext() if deleter == "turn" and read != "recall" else pytest.raises(StaleSessionError):
            await adk.say(trip, SECRET)

    on_a_loop(turn)(endpoint, other, owner)


@on_a_loop
async def test_a_turn_saves_no_memory_in_another_app_after_a_clearing(lethe, other, owner):
    from google.adk.errors import StaleSessionError

    adk = Adk(lethe, owner)
    await adk.say(trip := await adk.create(), SECRET)
    other.clear_owner(adk.owner)
    with pytest.raises(StaleSessionError):
        await adk.memory.add_memory(app_name="clinic", user_id=trip.user_id, memories=[entry(SECRET)])


@on_a_loop
async def test_a_turn_holds_a_session_that_it_reads_before_its_first_event(lethe, other, owner):
    """As a plugin's on_user_message_callback does."""
    from google.adk.errors import StaleSessionError

    adk = Adk(lethe, owner)
    await without_context(adk.create("health", title=SECRET))
    trip = await adk.create()
    title = (await adk.get("health")).state["title"]
    await without_context(adk.sessions.delete_session(**adk.user, session_id="health"))
    with pytest.raises(StaleSessionError):
        await adk.say(trip, title)


@pytest.mark.parametrize("deleter", ["another", "turn"])
@pytest.mark.parametrize("app", ["app", "clinic"])
@pytest.mark.parametrize("read", ["get", "list", "gather"])
def test_it_does_so_among_many_sessions_and_may_delete_that_one(endpoint, other, owner, read, app, deleter):
    from google.adk.errors import StaleSessionError

    async def turn(lethe, _, owner):
        adk, theirs = Adk(lethe, owner), Adk(lethe, owner)
        theirs.user["app_name"] = app
        await without_context(theirs.create("health", title=SECRET))
        kept = [await adk.create(f"before {i}") for i in range(10)]
        trip = await adk.create()
        kept += [await adk.create(f"after {i}") for i in range(10)]
        reads = {
            "get": lambda: theirs.get("health"),
            "list": lambda: theirs.sessions.list_sessions(**theirs.user),
            "gather": lambda: asyncio.gather(theirs.get("health")),
        }
        assert SECRET in str(await reads[read]())
        await adk.say(kept[-1], "A turn has begun")
        delete = theirs.sessions.delete_session(**theirs.user, session_id="health")
        await (delete if deleter == "turn" else without_context(delete))
        with nullcontext() if deleter == "turn" else pytest.raises(StaleSessionError):
            await adk.say(trip, SECRET)

    on_a_loop(turn)(endpoint, other, owner)


@pytest.mark.parametrize("deleter", ["another", "turn"])
@pytest.mark.parametrize("has_begun", [False, True])
@pytest.mark.parametrize("app", ["app", "clinic"])
def test_a_turn_may_delete_a_memory_that_it_has_recalled_elsewhere(endpoint, other, owner, app, has_begun, deleter):
    from google.adk.errors import StaleSessionError

    async def turn(lethe, _, owner):
        adk, theirs = Adk(lethe, owner), Adk(lethe, owner)
        theirs.user["app_name"] = app

        async def earlier():
            event = await theirs.say(session := await theirs.create("health"), SECRET)
            await theirs.memory.add_session_to_memory(session)
            return event.id

        id, trip = await without_context(earlier()), await adk.create()
        if has_begun:
            await adk.say(trip, "Forget my health")
        await theirs.get("health")
        assert await theirs.recall(SECRET)
        delete = theirs.memory.delete_memory(**theirs.user, memory_id=id)
        await (delete if deleter == "turn" else without_context(delete))
        with nullcontext() if deleter == "turn" else pytest.raises(StaleSessionError):
            await adk.say(trip, "It is gone")

    on_a_loop(turn)(endpoint, other, owner)


@on_a_loop
async def test_a_job_remembers_the_sessions_that_it_has_read_though_one_is_deleted(lethe, other, owner):
    adk = Adk(lethe, owner)
    for id in "trip", "health":
        await adk.say(await adk.create(id), f"My {id}")
    trip, _health = await adk.get(), await adk.get("health")
    await without_context(adk.sessions.delete_session(**adk.user, session_id="health"))
    await adk.memory.add_session_to_memory(trip)
    assert await adk.recall("trip") == ["My trip"]


@on_a_loop
async def test_a_turn_may_delete_a_session_that_it_has_read(lethe, other, owner):
    adk = Adk(lethe, owner)
    await adk.say(await adk.create("health"), SECRET)
    await adk.say(trip := await adk.create(), "Forget our other talk")
    assert await adk.get("health")
    await adk.sessions.delete_session(**adk.user, session_id="health")
    await adk.say(trip, "It is gone")


@pytest.mark.parametrize("kind", ["session", "memory"])
def test_its_delete_spares_an_append_that_is_made_before_the_reply(endpoint, other, owner, monkeypatch, kind):
    """As ADK's buffer makes one."""
    from lethe import _calls

    async def turn(lethe, _, owner):
        adk, appends = Adk(lethe, owner), []
        await without_context(adk.memory.add_memory(**adk.user, memories=[entry(SECRET, "health")]))
        await without_context(adk.create("health"))
        await adk.say(trip := await adk.create(), "Forget my health")
        assert await adk.get("health")
        assert await adk.recall(SECRET)
        name = "erase_namespace" if kind == "session" else "batch"
        send = getattr(_calls, name)

        def with_a_late_reply(*args, **options):
            reply = yield from send(*args, **options)
            if not appends and (kind == "session" or isinstance(args[2][-1], EraseKey)):
                appends.append(without_context(adk.say(trip, "One moment")))
                yield 0.3
            return reply

        monkeypatch.setattr(_calls, name, with_a_late_reply)
        if kind == "session":
            await adk.sessions.delete_session(**adk.user, session_id="health")
        else:
            await adk.memory.delete_memory(**adk.user, memory_id="health")
        await appends[0]

    on_a_loop(turn)(endpoint, other, owner)


@pytest.mark.parametrize("deleter", ["another", "turn"])
def test_a_turn_whose_appends_another_task_makes_is_known_in_other_apps(endpoint, other, owner, deleter):
    """As behind ADK's buffer."""
    from google.adk.errors import StaleSessionError

    async def turn(lethe, _, owner):
        adk, clinic = Adk(lethe, owner), Adk(lethe, owner)
        clinic.user["app_name"] = "clinic"
        await without_context(clinic.create("health", title=SECRET))
        await without_context(adk.say(trip := await adk.create(), "Hello"))
        if deleter == "another":
            await adk.get("earlier")
        assert await clinic.get("health")
        delete = clinic.sessions.delete_session(**clinic.user, session_id="health")
        await (delete if deleter == "turn" else without_context(delete))
        with nullcontext() if deleter == "turn" else pytest.raises(StaleSessionError):
            await adk.say(trip, SECRET)

    on_a_loop(turn)(endpoint, other, owner)


@on_a_loop
async def test_a_turn_saves_no_memory_in_another_app_before_its_first_event_either(lethe, other, owner):
    from google.adk.errors import StaleSessionError

    adk = Adk(lethe, owner)
    trip = await adk.create()
    other.clear_owner(adk.owner)
    with pytest.raises(StaleSessionError):
        await adk.memory.add_memory(app_name="clinic", user_id=trip.user_id, memories=[entry(SECRET)])


@on_a_loop
async def test_a_buffered_turn_that_has_ended_stops_no_later_save(lethe, other, owner):
    from google.adk.sessions import BufferedSessionService

    async def remember(callback_context):
        await callback_context.add_memory(memories=[entry("I fly")])

    adk = Adk(lethe, owner)
    buffered = BufferedSessionService(adk.sessions)
    for id in "abc":
        other.clear_owner(adk.owner)
        await run_adk(buffered, "ana", id, "Hello", Model(lambda _: None), adk.memory, before_agent_callback=remember)
        await buffered.flush()
    assert await adk.recall("fly") == ["I fly"]


@pytest.mark.xfail(strict=True, raises=StaleEpochError, reason="that session's delete counts as another's")
@on_a_loop
async def test_a_turn_may_delete_a_recalled_memory_and_an_unread_session(lethe, other, owner):
    from google.adk.errors import StaleSessionError

    async def earlier():
        event = await adk.say(session := await adk.create("health"), SECRET)
        await adk.memory.add_session_to_memory(session)
        return event.id

    adk = Adk(lethe, owner)
    id = await without_context(earlier())
    await adk.say(trip := await adk.create(), "Forget my health")
    assert await adk.recall(SECRET)
    await adk.memory.delete_memory(**adk.user, memory_id=id)
    await adk.sessions.delete_session(**adk.user, session_id="health")
    try:
        await adk.say(trip, "It is gone")
    except StaleSessionError as refusal:
        raise refusal.__cause__ from None


async def with_a_remembered_secret(lethe, owner):
    """Returns the id of that memory too."""

    async def earlier():
        event = await adk.say(session := await adk.create("health"), SECRET)
        await adk.memory.add_session_to_memory(session)
        await adk.create("trip")
        await adk.create("work")
        return event.id

    adk = Adk(lethe, owner)
    return adk, await without_context(earlier())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the session that was read last guards it")
@on_a_loop
async def test_a_turn_adds_no_deleted_text_before_its_first_event(lethe, other, owner):
    from google.adk.errors import StaleSessionError

    adk, _ = await with_a_remembered_secret(lethe, owner)
    trip = await adk.get("trip")
    assert trip
    assert await adk.recall(SECRET)
    assert await adk.get("work")
    await without_context(adk.sessions.delete_session(**adk.user, session_id="health"))
    with pytest.raises(StaleSessionError):
        await adk.memory.add_memory(**adk.user, memories=[entry(SECRET)])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the delete counts as the turn's own")
@on_a_loop
async def test_a_siblings_delete_of_a_recalled_memory_ends_a_turn(lethe, other, owner):
    from google.adk.errors import StaleSessionError

    async def turn():
        await adk.say(trip, "Hi")
        found.set_result(await adk.recall(SECRET))
        await deleted.wait()
        await adk.say(trip, SECRET)

    async def command():
        await found
        await adk.memory.delete_memory(**adk.user, memory_id=id)
        deleted.set()

    adk, id = await with_a_remembered_secret(lethe, owner)
    trip, work = await adk.get("trip"), await adk.get("work")
    found, deleted = asyncio.Future(), asyncio.Event()
    assert work
    with pytest.raises(StaleSessionError):
        await asyncio.gather(turn(), command())


@on_a_loop
async def test_another_requests_read_and_delete_spare_a_turn(lethe, other, owner):
    async def tidy():
        assert await adk.get("health")
        await adk.sessions.delete_session(**adk.user, session_id="health")

    adk = Adk(lethe, owner)
    await adk.say(await adk.create("health"), SECRET)
    await adk.say(trip := await adk.create(), "Hello")
    await without_context(tidy())
    await adk.say(trip, "Hello to you")


@on_a_loop
async def test_a_task_that_outlives_its_turn_stays_under_its_guard(lethe, other, owner):
    from google.adk.errors import StaleSessionError

    async def sum_up():
        other.clear_owner(adk.owner)
        await adk.get()
        await adk.memory.add_memory(**adk.user, memories=[entry(SECRET)])

    adk = Adk(lethe, owner)
    await adk.say(trip := await adk.create(), SECRET)
    task = asyncio.create_task(sum_up())
    del trip  # its turn has ended
    with pytest.raises(StaleSessionError):
        await task


@on_a_loop
async def test_an_event_may_have_a_lone_surrogate(lethe, other, owner):
    adk = Adk(lethe, owner)
    await adk.say(await adk.create(), "cut at \ud83d")
    [event] = (session := await adk.get()).events
    assert event.content.parts[0].text == "cut at \ud83d"
    await adk.say(await adk.create("long"), long := "\ud83d" + "x" * 1_000_000)
    assert (await adk.get("long")).events[0].content.parts[0].text == long
    await adk.memory.add_session_to_memory(session)
    assert await adk.recall("cut \ud83d") == ["cut at ?"]


@pytest.mark.parametrize("deleter", ["another", "job"])
@pytest.mark.parametrize("read", ["get", "list"])
def test_each_of_many_sessions_holds_one_that_a_job_reads_later(endpoint, other, owner, read, deleter):
    from google.adk.errors import StaleSessionError

    async def job(lethe, _, owner):
        adk = Adk(lethe, owner)
        await without_context(adk.say(await without_context(adk.create("health", title=SECRET)), SECRET))
        sessions = [await adk.create(f"trip {i}") for i in range(12)]
        assert SECRET in str(await (adk.get("health") if read == "get" else adk.sessions.list_sessions(**adk.user)))
        delete = adk.sessions.delete_session(**adk.user, session_id="health")
        await (delete if deleter == "job" else without_context(delete))
        for session in sessions:
            with nullcontext() if deleter == "job" else pytest.raises(StaleSessionError):
                await adk.say(session, SECRET)

    on_a_loop(job)(endpoint, other, owner)
