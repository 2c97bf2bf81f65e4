"""Times a turn through Thread and the frameworks' sessions, and through their own on SQLite, a turn of each in turn.

It needs a `lethe dev` at $LETHE_ENDPOINT. A turn opens the conversation, reads it, and appends two messages, one at a
time, as the runners do. Every read is checked.
"""

import asyncio
import random
import secrets
import statistics
import tempfile
import time

from agents import SQLiteSession
from google.adk.events import Event
from google.adk.sessions.base_session_service import GetSessionConfig
from google.adk.sessions.sqlite_session_service import SqliteSessionService
from google.genai.types import Content, Part

from lethe import AsyncLethe
from lethe.adk import LetheSessionService
from lethe.openai_agents import LetheSession

TURNS = 5  # on each conversation, so that it keeps about its length
CONVERSATIONS = 6
TTL = 600


def items(texts):
    return [{"role": "user", "content": text} for text in texts]


def thread_turn(client):
    async def turn(id, limit, appends):
        thread = await client.thread("thread-" + id, id, ttl=TTL)
        read = await thread.messages(limit)
        for texts in appends:
            await thread.append(*items(texts))
        return [each["content"] for each in read]

    return turn


def openai_turn(session_for):
    async def turn(id, limit, appends):
        read = await (session := session_for(id)).get_items(limit)
        for texts in appends:
            await session.add_items(items(texts))
        return [each["content"] for each in read]

    return turn


def adk_turn(service):
    async def turn(id, limit, appends):
        name = {"app_name": "bench", "user_id": "adk-" + id, "session_id": id}
        session = await service.get_session(**name, config=GetSessionConfig(num_recent_events=limit))
        session = session or await service.create_session(**name)
        read = [each.content.parts[0].text for each in session.events]
        for texts in appends:
            events = [Event(author="user", content=Content(parts=[Part(text=text)])) for text in texts]
            await service.append_events(session, events)
        return read

    return turn


async def measure(turns, length, limit):
    waits = {name: [] for name in turns}
    for _ in range(CONVERSATIONS):
        id, script = secrets.token_hex(8), [secrets.token_hex(125) for _ in range(length + TURNS)]
        first = script[: length - TURNS]
        for turn in turns.values():
            await turn(id, 0, [first[at : at + 500] for at in range(0, len(first), 500)])
        for said in range(len(first), len(script), 2):
            for name, turn in random.sample([*turns.items()], len(turns)):  # or one would pay for all garbage
                began = time.perf_counter()
                read = await turn(id, limit, [[script[said]], [script[said + 1]]])
                waits[name].append(1000 * (time.perf_counter() - began))
                if read != script[:said][-(limit or said) :]:
                    raise SystemExit(f"{name} gave a wrong conversation")
    return waits


async def main(directory):
    client, kept = AsyncLethe(), {}

    def sqlite_session(id):
        """Keeps its connections open, which is quickest."""
        return kept.get(id) or kept.setdefault(id, SQLiteSession(id, f"{directory}/openai.db"))

    turns = {
        "AsyncThread": thread_turn(client),
        "LetheSession": openai_turn(lambda id: LetheSession(id, owner="openai-" + id, client=client, ttl=TTL)),
        "SQLiteSession": openai_turn(sqlite_session),
        "LetheSessionService": adk_turn(LetheSessionService(client, ttl=TTL)),
        "SqliteSessionService": adk_turn(SqliteSessionService(f"{directory}/adk.db")),
    }
    for length, limit in (10, None), (2000, 10), (2000, None):
        print(f"{length} messages, reading {limit or 'all'}")
        for name, waits in (await measure(turns, length, limit)).items():
            print(f"  {name:22} median {statistics.median(waits):6.1f} ms, mean {statistics.mean(waits):6.1f} ms")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(main(directory))
