"""As conversations.py, through LangGraph.js: LetheSaver, PostgresSaver and MemorySaver take a turn each in turn.

It needs the built TypeScript package, with @langchain/langgraph-checkpoint-postgres installed beside it.
"""

import contextlib
import json
import random
import statistics
import subprocess
import uuid
from pathlib import Path

from conversations import STEPS_A_TURN, lethe_cluster, new_script, parser_of, postgres_cluster

WORKER = Path(__file__).parents[2] / "typescript/bench/conversations.js"


def converse(workers, turns, characters):
    """Gives each saver's waits for a step, in milliseconds."""
    script, thread = new_script(turns, characters), f"{uuid.uuid4().hex}/chat"
    waits = {name: [] for name in workers}
    for turn in range(turns):
        for name, worker in random.sample(list(workers.items()), len(workers)):
            order = {"thread_id": thread, "turn": turn, "script": None if turn else script}
            print(json.dumps(order), file=worker.stdin, flush=True)
            waits[name].append(float(worker.stdout.readline()) / STEPS_A_TURN)
    return waits


def main():
    parser = parser_of(__doc__)
    parser.add_argument("--durability", default="sync")
    options = parser.parse_args()
    with lethe_cluster() as url, postgres_cluster() as uri, contextlib.ExitStack() as stack:
        workers = {}
        for name, address in {"lethe": url, "postgres": uri, "memory": "-"}.items():
            command = ["node", WORKER, name, address, options.durability]
            worker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            workers[name] = stack.enter_context(worker)
        for _ in range(4):  # until V8 has compiled them
            converse(workers, 50, options.characters)
        print("turns  saver     median ms  p99 ms  over postgres")
        for turns in sorted(options.turns * options.runs):
            waits = converse(workers, turns, options.characters)
            for name, each in waits.items():
                median, p99 = statistics.median(each), statistics.quantiles(each, n=100, method="inclusive")[98]
                ratio = median / statistics.median(waits["postgres"])
                print(f"{turns:5}  {name:8}  {median:9.2f}  {p99:6.1f}  {ratio:13.2f}", flush=True)


if __name__ == "__main__":
    main()
