"""LetheSessionService under ADK's own runner, with a scripted model. Only ADK's command line exports telemetry."""

import asyncio
import random
from datetime import UTC, datetime

import pytest
from google.adk.agents import LlmAgent
from google.adk.errors import SessionPersistenceError, StaleSessionError
from google.adk.errors.already_exists_error import AlreadyExistsError
from google.adk.errors.session_not_found_error import SessionNotFoundError
from google.adk.events import Event, EventActions
from google.adk.models import BaseLlm, LlmResponse
from google.adk.runners import Runner
from google.adk.sessions import BufferedSessionService, InMemorySessionService, Session
from google.adk.sessions.base_session_service import GetSessionConfig
from google.adk.sessions.sqlite_session_service import SqliteSessionService
from google.adk.tools import ToolContext
from google.genai.types import Content, Part
from opentelemetry import trace

from lethe import ForbiddenError, InvalidRequestError, TooLargeError
from lethe.adk import LetheSessionService


@pytest.fixture(autouse=True)
def no_telemetry(monkeypatch):
    monkeypatch.setenv("OTEL_SDK_DISABLED", "true")
    yield
    assert isinstance(trace.get_tracer_provider(), trace.ProxyTracerProvider)


@pytest.fixture
def service(endpoint):
    return LetheSessionService(endpoint, ttl=600)


@pytest.fixture
def user(owner):
    return {"app_name": "app_" + owner, "user_id": owner}


class Scripted(BaseLlm):
    """Has the tool remember each message, and then answers."""

    model: str = "scripted"
    shown: list
    on_call: object

    async def generate_content_async(self, llm_request, stream=False):
        parts = [part for content in llm_request.contents for part in content.parts]
        self.shown.append([part.text or (part.function_call or part.function_response).name for part in parts])
        self.on_call()
        text = parts[-1].text
        part = Part.from_function_call(name="remember", args={"fact": text}) if text else Part(text="Noted")
        yield LlmResponse(content=Content(role="model", parts=[part]))


def remember(fact: str, tool_context: ToolContext) -> str:
    """Keeps a fact in each scope."""
    for key in "facts", "user:facts", "app:facts", "temp:facts":
        tool_context.state[key] = [*tool_context.state.get(key, []), fact]
    return "Saved"


async def turn(service, user, id, text, on_call=lambda: None):
    """Gives what the model was shown at each step."""
    agent = LlmAgent(name="assistant", model=(model := Scripted(shown=[], on_call=on_call)), tools=[remember])
    runner = Runner(app_name=user["app_name"], agent=agent, session_service=service, auto_create_session=True)
    message = Content(role="user", parts=[Part(text=text)])
    async for _ in runner.run_async(user_id=user["user_id"], session_id=id, new_message=message):
        pass
    await service.flush()
    return model.shown


def event(**delta):
    return Event(author="user", actions=EventActions(state_delta=delta))


@pytest.mark.parametrize("seed", range(3))
def test_it_acts_as_the_sqlite_service(service, owner, tmp_path, seed):
    async def step(service, draw, held, n):
        user = {"app_name": draw.choice("aab") + owner, "user_id": draw.choice("aab") + owner}
        id, action = draw.choice(["trip", " trip ", "a/b"]), draw.randrange(20)
        values = [n, None, "é", {"deep": {str(n): None}}, datetime(2030, 1, 1, tzinfo=UTC)]
        keys = draw.sample(["a", "9", "user:a", "user:b", "app:a", "temp:a"], draw.randrange(4))
        state = {key: draw.choice(values) for key in keys}
        if action < 4 or not held:
            held.append(await service.create_session(**user, session_id=id, state=state))
        elif action < 9:
            since = draw.choice([None, None, 4e9 + n - 20])
            config = GetSessionConfig(num_recent_events=draw.choice([None, 0, 2]), after_timestamp=since)
            if not (session := await service.get_session(**user, session_id=id, config=config)):
                return None
            held.append(session)
        elif action < 17:
            content = Content(role="user", parts=[Part.from_bytes(data=draw.randbytes(9), mime_type="image/png")])
            events = [
                Event(id=f"{n}.{i}", author="user", timestamp=4e9 + n, content=content, partial=draw.random() < 0.1)
                for i in range(draw.randrange(1, 4))
            ]
            events[0].actions.state_delta = state
            held.append(draw.choice(held[-3:]))
            await service.append_events(held[-1], events)
        elif action == 17:
            return await service.delete_session(**user, session_id=id)
        else:
            listed = (await service.list_sessions(**user)).sessions
            return [(each.id, each.state, each.events) for each in listed], await service.get_user_state(**user)
        return held[-1].model_dump(exclude={"last_update_time"}), max(held[-1].last_update_time, 4e9)

    async def history(service):
        draw, held, seen = random.Random(seed), [], []
        for n in range(150):
            try:
                seen.append(await step(service, draw, held, n))
            except AlreadyExistsError:
                seen.append("exists")
            except (StaleSessionError, SessionNotFoundError):
                seen.append("stale")
            # SQLite would let a deleted session write into a new one of its name.
            if seen[-1] is None:
                names = [{"app_name": s.app_name, "user_id": s.user_id, "session_id": s.id} for s in held[-3:]]
                held = [s for s, name in zip(held[-3:], names, strict=True) if await service.get_session(**name)]
        return seen

    expected = asyncio.run(history(SqliteSessionService(str(tmp_path / "sessions.db"))))
    assert "exists" in expected
    for got, want in zip(asyncio.run(history(service)), expected, strict=True):
        assert got == want


@pytest.mark.parametrize("wrap", [lambda service: service, BufferedSessionService], ids=["plain", "buffered"])
class TestUnderTheRunner:
    def test_the_model_sees_what_it_would_with_the_service_in_memory(self, service, user, wrap):
        async def conversation(service):
            shown = [await turn(service, user, id, f"Fact {n}") for n, id in enumerate("aaba")]
            return shown, (await service.get_session(**user, session_id="b")).state

        shown, state = asyncio.run(conversation(wrap(service)))
        assert (len(shown[-1][-1]), len(state["user:facts"]), state["facts"]) == (11, 4, ["Fact 2"])
        assert (shown, state) == asyncio.run(conversation(InMemorySessionService()))

    @pytest.mark.parametrize("labels", [None, ["sessions", "trip"], ["user"]])
    def test_a_run_saves_nothing_after_an_erase(self, service, user, other, owner, wrap, labels):
        left = []

        def erase():
            if not left:
                other.erase_namespace(owner, ["adk", user["app_name"], *labels]) if labels else other.erase_owner(owner)
                left.append([*other.all(owner)])

        asyncio.run(turn(service, user, "trip", "Lisbon"))
        with pytest.raises((StaleSessionError, SessionPersistenceError)) as raised:  # which the buffer wraps it in
            asyncio.run(turn(wrap(service), user, "trip", "Friday", erase))
        assert StaleSessionError in (raised.type, type(raised.value.__cause__))
        assert [[*other.all(owner)]] == left
        assert asyncio.run(turn(service, user, "next", "Hello"))[0] == ["Hello"]
        state = asyncio.run(service.get_session(**user, session_id="next")).state
        assert state["app:facts"] == ["Lisbon", "Hello"]
        assert state["user:facts"] == (["Lisbon", "Hello"] if labels == ["sessions", "trip"] else ["Hello"])

    def test_the_erase_of_another_session_fails_no_run(self, service, user, other, owner, wrap):
        another = ["adk", user["app_name"], "sessions", "another"]
        asyncio.run(turn(wrap(service), user, "trip", "Lisbon", lambda: other.erase_namespace(owner, another)))
        assert len(asyncio.run(service.get_session(**user, session_id="trip")).events) == 4


@pytest.mark.parametrize(
    "copy", [lambda s: s.model_copy(deep=True), lambda s: Session.model_validate_json(s.model_dump_json())]
)
def test_a_copy_of_a_session_writes_only_while_it_is_current(service, user, other, owner, copy):
    async def main():
        first = await service.create_session(**user, session_id="trip")
        await service.append_event(second := copy(first), event())
        with pytest.raises(StaleSessionError):
            await service.append_event(copy(first), event())
        other.erase_owner(owner, close_for=60)
        with pytest.raises(StaleSessionError):
            await service.append_event(copy(second), event())
        other.reopen_owner(owner)
        await service.create_session(**user, session_id="trip")
        for erased in first, second:
            with pytest.raises(StaleSessionError):
                await service.append_event(copy(erased), event())

    asyncio.run(main())


def test_rivals_lose_nothing(service, user):
    async def main():
        made = await asyncio.gather(
            *(service.create_session(**user, session_id=id) for id in "aabb"), return_exceptions=True
        )
        assert sorted(type(each).__name__ for each in made) == ["AlreadyExistsError"] * 2 + ["Session"] * 2
        sessions = [each for each in made if isinstance(each, Session)]
        await asyncio.gather(*(service.append_event(sessions[n % 2], event(**{f"user:{n}": n})) for n in range(20)))
        assert await service.get_user_state(**user) == {str(n): n for n in range(20)}
        assert (await service.get_session(**user, session_id=sessions[0].id)).events == sessions[0].events

    asyncio.run(main())


def test_a_session_and_its_users_state_live_from_the_last_write(service, endpoint, user, other, owner):
    async def main():
        session = await service.create_session(**user, state={"a": 1, "user:a": 2, "app:a": 3})
        await LetheSessionService(endpoint, ttl=0.05).append_event(session, event())
        while other.list(owner):
            pass
        with pytest.raises(StaleSessionError):
            await service.append_event(session, event())
        assert (await service.create_session(**user, session_id=session.id)).state == {"app:a": 3}

    asyncio.run(main())


def test_large_events_are_kept_and_too_large_ones_change_nothing(service, user):
    def image(size):
        return Event(
            author="user", content=Content(parts=[Part.from_bytes(data=b"\xff" * size, mime_type="image/png")])
        )

    async def main():
        session = await service.create_session(**user)
        for refused in image(7 << 20), event(state="x" * (1 << 20)), event(**{"app:state": "x" * (1 << 20)}):
            with pytest.raises(TooLargeError):
                await service.append_events(session, [event(a=1), refused])
        kept = await service.append_event(session, image(3 << 20))
        for each in session, await service.get_session(**user, session_id=session.id):
            assert (each.events, each.state) == ([kept], {})

    asyncio.run(main())


def test_owners(endpoint, user, other, owner):
    service = LetheSessionService(endpoint, owner="{app_name}/{user_id}", ttl=60)
    asyncio.run(service.create_session(**user, state={"app:a": 1}))
    assert other.list(f"app_{owner}/{owner}")
    assert other.list(f"app_{owner}/adk-app:app_{owner}")
    with pytest.raises(InvalidRequestError, match="may not begin"):
        asyncio.run(service.create_session(app_name="a", user_id="adk-app:a"))
    with pytest.raises(InvalidRequestError, match="give a user_id"):
        asyncio.run(service.list_sessions(app_name="a"))
    for template in "everyone", "{user_id}{session_id}":
        with pytest.raises(ValueError, match="must have"):
            LetheSessionService(owner=template, ttl=60)


def test_a_key_that_does_not_cover_the_apps_state_is_told_its_owner(proxy):
    proxy.faults.append(lambda _: (403, {}, b'{"error": {"code": "forbidden", "message": "confined"}}'))
    service = LetheSessionService(proxy.url, owner="acme:{user_id}", ttl=600)
    with pytest.raises(ForbiddenError, match="acme:adk-app:travel"):
        asyncio.run(service.create_session(app_name="travel", user_id="ana"))
