"""Times a turn through each adapter, and through that framework's own store on replicated PostgreSQL.

    pip install -e . -r requirements-dev.txt sqlalchemy asyncpg 'psycopg[binary,pool]'
    python bench/frameworks.py --turns 50

It starts `lethe dev` and three PostgreSQL servers with pgvector, from the PATH. Both wait for two disks. The models are
scripted and take no time. The systems take turns, and each turn's prompt is checked.
"""

import argparse
import asyncio
import collections
import contextlib
import os
import random
import runpy
import signal
import socket
import statistics
import string
import subprocess
import tempfile
import time
import uuid
from functools import partial
from pathlib import Path

from lethe import AsyncLethe, Lethe

os.environ["OPENAI_AGENTS_DISABLE_TRACING"] = "1"
os.environ["MEM0_TELEMETRY"] = "False"
os.environ["MEM0_DIR"] = tempfile.gettempdir()

NOBODY = 65534  # PostgreSQL does not run as root


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


@contextlib.contextmanager
def running(*command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.send_signal(signal.SIGINT)


def start_lethe(stack):
    directory, port = stack.enter_context(tempfile.TemporaryDirectory()), free_port()
    command = "lethe", "dev", f"--dir={directory}", f"--listen=127.0.0.1:{port}"
    assert "ready\n" in stack.enter_context(running(*command, stdout=subprocess.PIPE, text=True)).stdout
    return f"http://127.0.0.1:{port}"


def start_postgres(stack):
    directory, ports = stack.enter_context(tempfile.TemporaryDirectory()), [free_port() for _ in range(3)]
    options = {"cwd": directory, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    if os.getuid() == 0:
        os.chown(directory, NOBODY, NOBODY)
        options["user"] = NOBODY
    subprocess.run(
        ["initdb", "-D", "0", "-U", "bench", "-A", "trust", "--locale=C", "--no-sync"], check=True, **options
    )
    subprocess.run("for n in 1 2; do cp -a 0 $n && touch $n/standby.signal; done", shell=True, check=True, **options)
    settings = [
        "synchronous_standby_names=ANY 1 (*)",
        f"primary_conninfo=user=bench host=127.0.0.1 port={ports[0]}",
        *["wal_retrieve_retry_interval=100ms", "hot_standby=off", "shared_buffers=1GB", "max_wal_size=16GB", "jit=off"],
    ]
    for n, port in enumerate(ports):
        command = ["postgres", "-D", str(n), "-h", "127.0.0.1", "-p", str(port), "-k", ""]
        stack.enter_context(running(*command, *(f"--{setting}" for setting in settings), **options))
    url = f"postgresql://bench@127.0.0.1:{ports[0]}/postgres"
    count = ["psql", url, "-Atc", "select count(*) from pg_stat_replication where sync_state = 'quorum'"]
    while subprocess.run(count, capture_output=True).stdout != b"2\n":
        time.sleep(0.1)
    return url


def words(characters):
    return "".join(random.choices(string.ascii_lowercase + " " * 5, k=characters)).strip() + "."


# Each gives functions that take a turn, and give its prompt's length: on Lethe, on PostgreSQL, and with no store.
# That last keeps the history in a list, so it shows what the framework itself costs.


async def openai_agents(stack, endpoint, url, answer):
    from agents import Agent, Model, ModelResponse, Runner, Usage
    from agents.extensions.memory import SQLAlchemySession
    from agents.testing import assistant_message
    from sqlalchemy.ext.asyncio import create_async_engine

    from lethe.openai_agents import LetheSession

    class Scripted(Model):
        stream_response = None

        async def get_response(self, system_instructions, input, *_, **__):
            self.length = len(input)
            return ModelResponse([assistant_message(answer())], Usage(), None)

    class Listed:
        session_id, session_settings = "trip", None

        def __init__(self):
            self.items = []

        async def get_items(self, limit=None):
            return [*self.items]

        async def add_items(self, items):
            self.items += items

    lethe = await stack.enter_async_context(AsyncLethe(endpoint))
    engine, agent = create_async_engine(url.replace(":", "+asyncpg:", 1)), Agent(name="a", model=Scripted())
    stack.push_async_callback(engine.dispose)
    await SQLAlchemySession("", engine=engine, create_tables=True).get_items()
    sessions, lists = {}, collections.defaultdict(Listed)  # a SQLAlchemySession is slow to make, so they are kept

    async def turn(session, text):
        await Runner.run(agent, text, session=session)
        return agent.model.length

    def on_postgres(user, text):
        if user not in sessions:
            sessions[user] = SQLAlchemySession(user, engine=engine)
        return turn(sessions[user], text)

    def on_lethe(user, text):
        return turn(LetheSession(lethe.user(user, ttl=3600).thread("trip")), text)

    return on_lethe, on_postgres, lambda user, text: turn(lists[user], text)


async def adk(stack, endpoint, url, answer):
    from google.adk.agents import Agent
    from google.adk.models import BaseLlm, LlmResponse
    from google.adk.runners import Runner
    from google.adk.sessions import BaseSessionService, DatabaseSessionService, InMemorySessionService, Session
    from google.genai import types

    from lethe.adk import LetheSessionService

    class Scripted(BaseLlm):
        length: int = 0

        async def generate_content_async(self, request, stream=False):
            self.length = len(request.contents)
            usage = types.GenerateContentResponseUsageMetadata(prompt_token_count=1, candidates_token_count=1)
            yield LlmResponse(content=types.ModelContent(answer()), usage_metadata=usage)

    class Listed(InMemorySessionService):
        async def get_session(self, *, app_name, user_id, session_id, config=None):
            return self.sessions.setdefault(user_id, Session(app_name=app_name, user_id=user_id, id=session_id))

        append_event = BaseSessionService.append_event

    def on(sessions):
        agent = Agent(name="a", model=Scripted(model="scripted"))
        runner = Runner(app_name="app", agent=agent, session_service=sessions, auto_create_session=True)

        async def turn(user, text):
            async for _ in runner.run_async(user_id=user, session_id="trip", new_message=types.UserContent(text)):
                pass
            return agent.model.length

        return turn

    lethe = await stack.enter_async_context(AsyncLethe(endpoint))
    database = await stack.enter_async_context(DatabaseSessionService(url.replace(":", "+asyncpg:", 1)))
    return on(LetheSessionService(lethe, ttl=3600)), on(database), on(Listed())


async def mem0(stack, endpoint, url, answer):
    """A turn is a search and an add. On PostgreSQL, mem0 still keeps its history in a local SQLite file."""
    import psycopg
    from mem0 import Memory

    example = runpy.run_path(str(Path(__file__).parents[1] / "examples/frameworks/with_mem0.py"))
    lethe, scripted = stack.enter_context(Lethe(endpoint)), example["Scripted"]()
    options = {
        "connection_string": url,
        "embedding_model_dims": 384,
        "hnsw": False,
    }  # an index would lose a user's rows
    file = stack.enter_context(tempfile.TemporaryDirectory()) + "/history.db"
    stores = {"vector_store": {"provider": "pgvector", "config": options}, "history_db_path": file}
    ours, theirs = example["LetheMemory"].from_config(example["CONFIG"]), Memory.from_config(example["CONFIG"] | stores)
    ours.llm = ours.embedding_model = theirs.llm = theirs.embedding_model = scripted
    theirs.get_all(filters={"user_id": "nobody"})  # which makes its table
    with psycopg.connect(url) as connection:
        connection.execute("create index on mem0 ((payload->>'user_id'))")
    counts = collections.Counter()

    async def turn(memory, user, text):
        scripted.facts, key = [f"Fact: {answer()}"], (user, memory is theirs)
        found = memory.search(f"Fact: {text}", filters={"user_id": user}, threshold=0, top_k=5)["results"]
        assert len(found) == min(counts[key], 5)
        counts[key] += len(memory.add(text, user_id=user)["results"])
        return 2 * counts[key] - 1

    return lambda user, text: turn(ours.of(lethe.user(user, ttl=3600)), user, text), partial(turn, theirs)


FRAMEWORKS = {each.__name__: each for each in (openai_agents, adk, mem0)}


async def measure(framework, endpoint, url, flags):
    async with contextlib.AsyncExitStack() as stack:
        systems = await FRAMEWORKS[framework](stack, endpoint, url, lambda: words(flags.characters))
        for run in range(-1, flags.runs):  # the first warms up
            waits, users = {system: [] for system in systems}, [uuid.uuid4().hex for _ in range(flags.users)]
            for turn in range(flags.turns if run >= 0 else 10):
                for user in users:
                    for system in random.sample(systems, len(systems)):
                        text, began = words(flags.characters), time.perf_counter()
                        length = await system(user, text)
                        waits[system].append(1000 * (time.perf_counter() - began))
                        assert length == 2 * turn + 1
            if run >= 0:
                report(framework, *waits.values())


def report(framework, ours, theirs, bare=None):
    def figures(waits):
        return f"{statistics.median(waits):.1f} ms (p99 {statistics.quantiles(waits, n=100)[-1]:.0f})"

    ratio = statistics.median(ours) / statistics.median(theirs)
    bound = f", no store {statistics.median(bare) / statistics.median(theirs):.2f}" if bare else ""
    print(f"{framework}: Lethe {figures(ours)}, PostgreSQL {figures(theirs)}, ratio {ratio:.2f}{bound}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--framework", action="append", choices=FRAMEWORKS)
    for name, default in {"turns": 50, "characters": 250, "users": 4, "runs": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    flags = parser.parse_args()
    with contextlib.ExitStack() as stack:
        endpoint, url = start_lethe(stack), start_postgres(stack)
        for framework in flags.framework or FRAMEWORKS:
            asyncio.run(measure(framework, endpoint, url, flags))


if __name__ == "__main__":
    main()
