"""Holds one conversation through LetheSaver, PostgresSaver and InMemorySaver, a turn of each in turn.

It starts three replicas of each store from the PATH, and checks every answer and a sample of the history.
With --workers, Lethe's turns go to one of several savers at random, which remember nothing of each other's.
It needs the packages langgraph-checkpoint-postgres and psycopg[binary].
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import socket
import statistics
import subprocess
import tempfile
import time
import uuid

import psycopg
from langchain_core.messages import AIMessage, HumanMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.postgres import PostgresSaver
from langgraph.graph import START, MessagesState, StateGraph

from lethe.langgraph import LetheSaver

STEPS_A_TURN = 3  # the input, the start and the node each save a checkpoint
ROW_BYTES = 192  # more than a node keeps beside a record's name and value: its slot, times, lifetime and indexes


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


@contextlib.contextmanager
def lethe_cluster():
    with tempfile.TemporaryDirectory() as directory:
        command = ["lethe", "dev", f"--dir={directory}", f"--listen=127.0.0.1:{(port := free_port())}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                if "ready\n" not in process.stdout:
                    raise SystemExit("lethe dev did not start")
                yield f"http://127.0.0.1:{port}"
            finally:
                process.terminate()
                process.communicate()


@contextlib.contextmanager
def postgres_cluster():
    """A commit waits for one of two standbys, as Lethe's waits for a majority."""
    user = "nobody" if os.geteuid() == 0 else None  # it refuses to run as root
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:

        def run(*command):
            subprocess.run(command, check=True, user=user, cwd=directory, stdout=subprocess.DEVNULL)

        def start(name, port):
            options = f"-h 127.0.0.1 -p {port} -k '' -c shared_buffers=1GB -c max_wal_size=8GB -c jit=off"
            run(
                "pg_ctl",
                "start",
                "-D",
                name,
                "-l",
                f"{name}.log",
                "-o",
                f"{options} -c 'synchronous_standby_names=ANY 1 (*)'",
            )
            stack.callback(run, "pg_ctl", "stop", "-D", name, "--mode=immediate")

        if user:
            shutil.chown(directory, user)
        run("initdb", "-D", "primary", "--username=bench", "--auth=trust", "--locale=C", "--encoding=UTF8", "--no-sync")
        start("primary", port := free_port())
        uri = f"postgresql://bench@127.0.0.1:{port}/postgres"
        for name in "standby-1", "standby-2":
            run("pg_basebackup", "-D", name, "-d", uri, "--write-recovery-conf", "--checkpoint=fast", "--no-sync")
            start(name, free_port())
        yield uri


def postgres_bytes(uri):
    """Also empties the tables, for the next run."""
    tables = ["checkpoints", "checkpoint_blobs", "checkpoint_writes"]
    with psycopg.connect(uri, autocommit=True) as connection:
        sizes = [connection.execute("select pg_total_relation_size(%s)", [table]).fetchone()[0] for table in tables]
        connection.execute("truncate " + ", ".join(tables))
    return sum(sizes)


def lethe_bytes(client, owner):
    records = ([owner, each.namespace, each.key, each.value] for each in client.all(owner))
    return sum(ROW_BYTES + len(json.dumps(record, separators=(",", ":"))) for record in records)


def new_script(turns, characters):
    """Words of uneven frequency compress about as prose does."""
    words = ["".join(random.choices("etaoinshrdlucmfwyp", k=random.randint(2, 8))) for _ in range(5000)]
    weights = [1 / rank for rank in range(1, len(words) + 1)]
    return [" ".join(random.choices(words, weights, k=characters // 2))[:characters] for _ in range(2 * turns)]


def reply(text):
    """Has the fields that a model's has."""
    usage = {"input_tokens": 900, "output_tokens": 60, "total_tokens": 960, "input_token_details": {"cache_read": 800}}
    about = {"model_name": "a-model", "finish_reason": "stop"}
    return AIMessage(text, additional_kwargs={"refusal": None}, response_metadata=about, usage_metadata=usage)


def converse(savers, owner, turns, characters=250):
    """Takes the workers' savers of each kind, and gives each kind's waits for a step, in milliseconds."""
    script, config = new_script(turns, characters), {"configurable": {"thread_id": f"{owner}/chat"}}

    def answer(state):
        return {"messages": [reply(script[len(state["messages"])])]}

    def check(name, values, count):
        if [message.content for message in values.get("messages", [])] != script[:count]:
            raise SystemExit(f"{name} gave a wrong conversation, where it should have {count} messages")

    builder = StateGraph(MessagesState).add_node(answer).add_edge(START, "answer")
    graphs = [(name, [builder.compile(checkpointer=each) for each in workers]) for name, workers in savers.items()]
    waits = {name: [] for name in savers}
    for turn in range(turns):
        for name, workers in random.sample(graphs, len(graphs)):
            graph = random.choice(workers)
            began = time.perf_counter()
            values = graph.invoke({"messages": [HumanMessage(script[2 * turn])]}, config, durability="sync")
            waits[name].append(1000 * (time.perf_counter() - began) / STEPS_A_TURN)
            check(name, values, 2 * turn + 2)
    for name, (graph, *_) in graphs:
        for number in random.sample(range(STEPS_A_TURN * turns), 3):
            [state] = graph.get_state_history(config, filter={"step": number - 1})
            check(name, state.values, 2 * (number // STEPS_A_TURN) + number % STEPS_A_TURN)
    return waits


def parser_of(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--turns", type=int, nargs="+", default=[50, 500])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--characters", type=int, default=250, help="of a message")
    return parser


def main():
    parser = parser_of(__doc__)
    parser.add_argument("--workers", type=int, default=1)
    options = parser.parse_args()
    with lethe_cluster() as url, postgres_cluster() as uri, PostgresSaver.from_conn_string(uri) as postgres:
        postgres.setup()
        lethe = [LetheSaver(url, owner="{owner}/*", ttl={"default_ttl": 43200}) for _ in range(options.workers)]
        converse({"lethe": lethe, "postgres": [postgres]}, "warm", 20)
        postgres_bytes(uri)
        print("turns  saver     median ms  p99 ms  last ten ms  one copy, MB  over postgres")
        for turns in sorted(options.turns * options.runs):
            owner = uuid.uuid4().hex
            savers = {"lethe": lethe, "postgres": [postgres], "memory": [InMemorySaver()]}
            waits = converse(savers, owner, turns, options.characters)
            sizes = {"lethe": lethe_bytes(lethe[0].client, owner), "postgres": postgres_bytes(uri)}
            for name, each in waits.items():
                median, last = statistics.median(each), statistics.median(each[-10:])
                p99 = statistics.quantiles(each, n=100, method="inclusive")[98]
                size = f"{sizes[name] / 1e6:.2f}" if name in sizes else ""
                ratio = median / statistics.median(waits["postgres"])
                print(f"{turns:5}  {name:8}  {median:9.2f}  {p99:6.1f}  {last:11.2f}  {size:>12}  {ratio:13.2f}")


if __name__ == "__main__":
    main()
