"""LetheSession under the SDK's compaction, encryption and approvals. The SDK is imported late, as in turns.py."""

import asyncio
import itertools
import json
import random
from contextlib import nullcontext, suppress

import pytest
from test_adapters import on_a_loop
from turns import SECRET

from lethe import AsyncLethe, ConflictError, LetheError, StaleEpochError


def session_of(lethe, owner, **options):
    from lethe.openai_agents import LetheSession

    return LetheSession(lethe.user(owner, ttl=600).thread("trip"), **options)


def said(*texts):
    return [{"role": "user", "content": str(text)} for text in texts]


async def turn(session, text):
    from agents import Agent, Runner
    from agents.testing import ScriptedModel, assistant_message

    await Runner.run(Agent(name="a", model=ScriptedModel([[assistant_message("Noted.")]])), text, session=session)


def compacting(session, meanwhile=lambda: None, due=True, **more):
    """Compacts after each turn, through a client that calls no host. The summary quotes all that it was given."""
    import httpx2
    from agents import OpenAIResponsesCompactionSession
    from openai import AsyncOpenAI

    def answer(request):
        meanwhile()
        summary = {"type": "compaction", "id": "1", "encrypted_content": str(json.loads(request.content)["input"])}
        return httpx2.Response(200, json={"id": "1", "output": [summary]})

    client = AsyncOpenAI(api_key="none", http_client=httpx2.AsyncClient(transport=httpx2.MockTransport(answer)))
    options = {"client": client, "compaction_mode": "input", "should_trigger_compaction": lambda _: due}
    return OpenAIResponsesCompactionSession("trip", session, **options, **more)


def subclass(thread):
    from lethe.openai_agents import LetheSession

    class Marking(LetheSession):
        async def add_items(self, items):
            await super().add_items(
                [each | {"id": "marked"} if "encrypted_content" in each else each for each in items]
            )

        async def clear_session(self):
            await super().clear_session()

    return Marking(thread)


def encrypted(session):
    from agents.extensions.memory.encrypt_session import EncryptedSession

    return EncryptedSession("trip", session, encryption_key="key")


@pytest.mark.parametrize(
    ("by_hand", "kind"), [(False, "plain"), (True, "plain"), (False, "subclass"), (True, "encrypted")]
)
@pytest.mark.parametrize("event", ["outage", "erase", "append"])
def test_whatever_comes_between_a_compactions_requests_loses_no_turn(proxy, other, owner, event, by_hand, kind):
    from lethe.openai_agents import LetheSession

    make = {"plain": LetheSession, "subclass": subclass, "encrypted": lambda trip: encrypted(LetheSession(trip))}[kind]

    def anothers(owner):
        return make(other.user(owner, ttl=600).thread("trip"))

    async def attempt(lethe, owner, passed):
        happened = []
        await anothers(owner).add_items(said("first"))
        other.put(owner, ["facts"], "seat", "window", ttl=600)

        def fault(forward):
            happened.append(event)
            if event == "outage":
                proxy.faults[:] = [lambda _: None] * 1000
                return None
            if event == "erase":
                other.erase_key(owner, ["facts"], "seat")
            else:
                other.user(owner, ttl=600).thread("trip").append(*said("another's"))
            return forward()

        ana = lethe.user(owner, ttl=600)
        await ana.get(["facts"], "seat")
        faults = [*[lambda forward: forward()] * passed, fault]
        session = compacting(make(ana.thread("trip")), lambda: proxy.faults.extend(faults))
        with suppress(LetheError):
            await (session.run_compaction({"force": True}) if by_hand else turn(session, "second"))
        proxy.faults.clear()
        messages = other.user(owner).thread("trip").messages()
        assert "first" in str(items := await anothers(owner).get_items())
        if not happened:
            assert [(each["type"], each["id"]) for each in items] == [
                ("compaction", "marked" if kind == "subclass" else "1")
            ]
            assert len(messages) == 1
        elif event == "append":
            assert messages[-1:] == said("another's")
        return happened

    async def attempts(*_):
        async with AsyncLethe(proxy.url, timeout=1 if event == "outage" else 10) as lethe:
            for passed in itertools.count():
                if not await attempt(lethe, f"{owner}-{passed}", passed):
                    break

    on_a_loop(attempts)(proxy.url, other, owner)


@pytest.mark.parametrize("by_hand", [False, True])
@pytest.mark.parametrize("is_shown", [False, True])
def test_a_turn_that_comes_after_any_read_of_a_compaction_is_kept(endpoint, other, owner, by_hand, is_shown):
    from lethe.openai_agents import LetheSession

    async def attempt(lethe, owner, reads):
        anothers = encrypted(session_of(lethe, owner))
        await anothers.add_items(said("first"))
        left = [reads]

        class Interrupted(LetheSession):
            async def get_items(self, limit=None):
                items = await super().get_items(limit)
                left[0] -= 1
                if left == [0]:
                    await anothers.add_items(said("another's"))
                    if is_shown:  # the app reads the same session beside the compaction
                        await asyncio.create_task(super().get_items())
                return items

        session = encrypted(compacting(Interrupted(lethe.user(owner, ttl=600).thread("trip")), max_rollback_items=50))
        with suppress(ConflictError):
            await (session.run_compaction({"force": True}) if by_hand else turn(session, "second"))
        items, has_come = await anothers.get_items(), left[0] <= 0
        assert "first" in str(items)
        assert "another" in str(items) if has_come else [each["type"] for each in items] == ["compaction"]
        return has_come

    async def attempts(lethe, _, owner):
        reads = 1
        while await attempt(lethe, f"{owner}{reads}", reads):
            reads += 1
        assert reads > 3

    on_a_loop(attempts)(endpoint, other, owner)


@on_a_loop
async def test_a_compaction_by_hand_keeps_a_turn_that_came_during_its_summary(lethe, other, owner):
    await encrypted(session_of(lethe, owner)).add_items(said("first"))
    another = other.user(owner, ttl=600).thread("trip")
    session = encrypted(compacting(session_of(lethe, owner), lambda: another.append(*said("another's"))))
    with pytest.raises(ConflictError):
        await session.run_compaction({"force": True})
    assert await encrypted(session_of(lethe, owner)).get_items() == said("first")
    assert await session_of(lethe, owner).get_items(1) == said("another's")


@on_a_loop
async def test_a_compaction_may_be_longer_than_a_batch(lethe, other, owner):
    session = session_of(lethe, owner)
    await session.add_items(said(*range(1500)))
    snapshot = await session._get_compaction_snapshot(2000)
    assert await snapshot.replace_suffix(1, output := said(*range(-1200, 0), "x" * 2_000_000))
    await session.add_items(said("next"))
    assert await session_of(lethe, owner).get_items() == [*said(0), *output, *said("next")]


@on_a_loop
async def test_a_pop_with_the_wrong_key_erases_nothing(lethe, other, owner):
    from agents.extensions.memory.encrypt_session import EncryptedSession
    from cryptography.fernet import InvalidToken

    def encrypted(key):
        return EncryptedSession("trip", session_of(lethe, owner), encryption_key=key)

    await encrypted("right").add_items(said(1, 2))
    with pytest.raises(InvalidToken):
        await encrypted("wrong").pop_item()
    assert [await encrypted("right").pop_item() for _ in range(3)] == [*said(2, 1), None]


@pytest.mark.parametrize("is_cleared", [False, True])
@pytest.mark.parametrize("kind", ["plain", "encrypted", "encrypted compaction", "compaction of encrypted"])
def test_a_turn_that_waited_for_approval_does_not_undo_a_clearing(endpoint, other, owner, kind, is_cleared):
    from agents import Agent, Runner, RunState, function_tool
    from agents.testing import ScriptedModel, assistant_message, function_call

    @function_tool(needs_approval=True)
    def book(note: str) -> str:
        return f"Booked: {note}"

    async def requests(lethe, other, owner):
        def session():
            plain = session_of(lethe, owner, session_settings={"limit": 0})
            return {
                "plain": plain,
                "encrypted": encrypted(plain),
                "encrypted compaction": encrypted(compacting(plain, due=False)),
                "compaction of encrypted": compacting(encrypted(plain), due=False),
            }[kind]

        steps = [function_call("book", {"note": SECRET}, call_id="1")], [assistant_message(SECRET)]
        agent = Agent(name="a", model=ScriptedModel([*steps]), tools=[book])
        paused = await Runner.run(agent, "Book it", session=session())
        if is_cleared:
            other.clear_owner(owner)
        state = await RunState.from_json(agent, paused.to_state().to_json())
        state.approve(state.get_interruptions()[0])
        with pytest.raises(StaleEpochError) if is_cleared else nullcontext():
            await Runner.run(agent, state, session=session())
        kept = str(await session().get_items(10))
        assert (SECRET in kept, "Booked" in kept) == (not is_cleared, not is_cleared)
        assert bool(other.user(owner).thread("trip").messages()) != is_cleared

    on_a_loop(requests)(endpoint, other, owner)


@on_a_loop
async def test_a_history_may_be_cut_between_a_call_and_its_output(lethe, other, owner):
    call, output = {"type": "function_call", "call_id": "1"}, {"type": "function_call_output", "call_id": "1"}
    await session_of(lethe, owner).add_items([call, output])
    session = session_of(lethe, owner)
    latest = await session.get_items(1)
    await session.clear_session()
    await session.add_items(latest)
    assert await session.get_items() == [output]


def test_a_session_has_the_hooks_of_the_sdks_own():
    from agents import SQLiteSession

    from lethe.openai_agents import LetheSession

    about_items = ("item", "pop", "compaction", "history")
    hooks = {name for name in vars(SQLiteSession) if any(word in name for word in about_items)}
    # A thread may expire between two appends, so it does not claim to preserve its history.
    assert hooks - {*vars(LetheSession)} == {"_insert_items", "_preserves_history_on_append"}


@pytest.mark.parametrize("seed", range(3))
def test_random_calls_give_what_the_sdks_own_session_gives(endpoint, other, owner, seed):
    from agents import SQLiteSession

    async def call(session, rng):
        match rng.choice(["add", "add", "get", "pop", "clear", "turn", "compacting turn", "compact", "prune"]):
            case "add":
                return await session.add_items(said(*(rng.randrange(9) for _ in range(rng.randrange(5)))))
            case "get":
                return await session.get_items(rng.choice([None, -1, 0, 1, 5]))
            case "pop":
                return await session.pop_item()
            case "clear":
                return await session.clear_session()
            case "turn":
                return await turn(session, "Hi")
            case "compacting turn":
                return await turn(compacting(session), "Hi")
            case "compact":
                return await compacting(session).run_compaction({"force": True})
            case "prune":
                snapshot = await session._get_compaction_snapshot(3, prune_prefix=lambda item: "role" in item)
                return snapshot.items, await snapshot.replace_suffix(rng.randrange(3), said("summary"))

    async def calls(lethe, other, owner):
        reference, ours, theirs = SQLiteSession("trip"), random.Random(seed), random.Random(seed)
        for _ in range(60):
            assert await call(session_of(lethe, owner), ours) == await call(reference, theirs)
            assert await session_of(lethe, owner).get_items() == await reference.get_items()
        reference.close()

    on_a_loop(calls)(endpoint, other, owner)
