"""LetheSession under the SDK's own runner, with a scripted model."""

import asyncio
import contextlib
import random

import agents
import pytest
from agents import Agent, Runner, SQLiteSession, function_tool
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call

from lethe import ExpiryRequiredError, StaleEpochError, TooLargeError
from lethe.openai_agents import LetheSession

agents.set_tracing_disabled(True)
agents.set_trace_processors([])


@pytest.fixture
def new_session(endpoint, owner):
    return lambda id="trip", **options: LetheSession(id, owner=owner, client=endpoint, ttl=600, **options)


@function_tool
def weather(city: str) -> str:
    return f"Sunny in {city} ☀"


async def run(session, input, *steps, streamed=False, tools=(weather,)):
    """Gives what the model was shown at each step."""
    agent = Agent(name="assistant", model=(model := ScriptedModel(steps)), tools=[*tools])
    if streamed:
        async for _ in Runner.run_streamed(agent, input, session=session).stream_events():
            pass
    else:
        await Runner.run(agent, input, session=session)
    return [call.input for call in model.calls]


def after(action):
    return ModelStep.respond(lambda _: (action(), [assistant_message("Enjoy Lisbon")])[1])


@pytest.mark.parametrize(("seed", "limit"), [(1, None), (2, 5)])
def test_it_acts_as_the_sqlite_session(new_session, seed, limit):
    async def history(sessions):
        draw, seen = random.Random(seed), []
        for n in range(40):
            session, answer, action = draw.choice(sessions), [assistant_message(f"Answer {n}")], draw.randrange(8)
            if n == 25:
                await session.clear_session()
                sessions = [session, session]
            elif action < 4:
                calls = [[function_call("weather", {"city": "Porto"}, call_id=f"call-{n}")]] * draw.randrange(2)
                seen.append(await run(session, f"Question {n}", *calls, answer, streamed=action == 0))
            elif action < 6:
                await session.add_items([{"role": "user", "content": f"Note {n}"}] * draw.randrange(3))
            else:
                seen.append(await session.pop_item())
            seen.append(await session.get_items(draw.choice([None, -1, 0, 1, 4])))
        return seen

    settings = {"limit": limit}
    with contextlib.closing(SQLiteSession("trip", session_settings=settings)) as reference:
        expected = asyncio.run(history([reference, reference]))
    assert "Sunny in Porto" in str(expected)
    assert asyncio.run(history([new_session(session_settings=settings) for _ in range(2)])) == expected


@pytest.mark.parametrize("streamed", [False, True])
@pytest.mark.parametrize("erased", ["owner", "thread"])
def test_a_run_saves_nothing_after_an_erase(new_session, other, owner, streamed, erased):
    def erase():
        return other.erase_owner(owner) if erased == "owner" else other.thread(owner, "trip", ttl=1).clear()

    async def main():
        session = new_session()
        await run(session, "I fly to Lisbon", [assistant_message("Noted")])
        for input, step in ("Where do I fly?", after(erase)), ("A queued question", [assistant_message("Lisbon")]):
            with pytest.raises(StaleEpochError):
                await run(session, input, step, streamed=streamed)
            assert await session.get_items() == []
        assert not other.list(owner)
        assert await run(new_session(), "Hi", [assistant_message("Hello")]) == [[{"role": "user", "content": "Hi"}]]

    asyncio.run(main())


def test_a_tool_puts_under_the_sessions_guard(new_session, other, owner):
    session, saved = new_session(), []

    @function_tool
    async def remember(fact: str) -> str:
        await (await session.thread()).put(["facts"], fact, fact, ttl=60)
        saved.append(fact)
        return other.erase_owner(owner).receipt

    calls = [function_call("remember", {"fact": "Lisbon"}, call_id="1")]
    with pytest.raises(StaleEpochError):
        asyncio.run(run(session, "Remember", calls, [assistant_message("Done")], tools=[remember]))
    with pytest.raises(StaleEpochError):
        asyncio.run(asyncio.run(session.thread()).put(["facts"], "late", 1, ttl=60))
    assert (saved, other.list(owner).memories) == (["Lisbon"], [])


def test_runs_share_a_session_while_another_thread_is_cleared(new_session, other, owner):
    async def main():
        session, step = new_session(), after(other.thread(owner, "another", ttl=1).clear)
        await asyncio.gather(*(run(session, f"Question {n}", step) for n in range(4)))

    asyncio.run(main())
    items = other.thread(owner, "trip", ttl=1).messages()
    assert len(items) == 8
    assert {each["content"] for each in items if each["role"] == "user"} == {f"Question {n}" for n in range(4)}


def test_it_takes_a_history_of_any_length(new_session):
    session, items = new_session(), [{"role": "user", "content": str(n)} for n in range(2100)]
    with pytest.raises(TooLargeError):
        asyncio.run(session.add_items([*items, {"role": "user", "content": "x" * (8 << 20)}]))
    asyncio.run(session.add_items(items))
    assert asyncio.run(session.get_items()) == items


def test_sessions_share_a_client_and_need_a_lifetime(new_session):
    assert isinstance(new_session(), agents.Session)
    assert new_session()._client is new_session("another")._client
    with pytest.raises(ExpiryRequiredError):
        LetheSession("trip", owner="ana")
