"""Seeded random histories, which must go as with LangGraph's own saver."""

import asyncio
import contextlib
import operator
import os
import random
import uuid
from collections import OrderedDict
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any, TypedDict

import pytest
from conftest import dev
from langchain_core.messages import AIMessage, HumanMessage, RemoveMessage
from langgraph.channels import AnyValue, EphemeralValue, Topic, UntrackedValue
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, Send, interrupt
from test_saver import CHANNELS, on, saver_on

from lethe import ConflictError
from lethe.langgraph._checkpointer import _guesses

SEEDS = range(int(os.environ.get("SEEDS", 3)))


def builder(channel):
    class State(TypedDict):
        messages: Annotated[list, CHANNELS[channel]()]
        seed: int
        file: Any
        left: list
        right: list

    def think(state):
        rng, messages = random.Random(state["seed"]), state["messages"]
        said = [AIMessage(rng.randbytes(rng.choice([1, 200, 900])).hex(), id=f"ai{state['seed']}")]
        if messages and rng.random() < 0.5 and (id := rng.choice(messages).id) != said[0].id:
            said.append(rng.choice([RemoveMessage(id), AIMessage(f"edit {state['seed']}", id=id)]))
        files = [None, [], [None, b"x" * 300, "é"], [1, "a"], {"a": [1.5]}, ["same" * 99] * rng.randrange(4)]
        file = rng.randbytes(800_000) if rng.random() < 0.03 else rng.choice(files)
        return {"messages": said} | ({"file": file} if rng.random() < 0.5 else {})

    def side(name):
        def ask(state):
            questions = random.Random(f"{name}{state['seed']}").choice([0, 0, 0, 1, 2])
            return {name: [*state.get(name, []), *(interrupt(f"{name} {i}") for i in range(questions))]}

        def note(state):
            return {name: [*state[name][-5:], f"{state['seed']}" * 20]}

        own, given = TypedDict("own", {name: list}), TypedDict("given", {name: list, "seed": int})
        return StateGraph(given, output_schema=own).add_sequence([ask, note]).add_edge(START, "ask").compile()

    graph = StateGraph(State).add_node(think).add_edge(START, "think")
    for name in "left", "right":
        graph.add_node(name, side(name)).add_edge("think", name)
    return graph


def shown(state):
    values = state.values | {"messages": [(each.id, each.content) for each in state.values.get("messages", [])]}
    tasks = [(task.name, [each.value for each in task.interrupts]) for task in state.tasks]
    return values, state.next, tasks, (state.metadata or {}).get("step")


def story(seed, thread, processes, upkeep):
    """Each process is a saver, and a function that switches to what it remembers."""
    rng, seen = random.Random(seed), []
    graphs = [(builder(list(CHANNELS)[seed % 3]).compile(checkpointer=saver), enter) for saver, enter in processes]
    forks = []
    for turn in range(24):
        graph, enter = rng.choice(graphs)
        enter()
        state, action = graph.get_state(on(thread)), rng.choice(["say"] * 6 + ["fork", "update", "copy", "prune"])
        config, input = on(thread), {"messages": [HumanMessage("hi " * 99, id=f"h{turn}")], "seed": rng.getrandbits(30)}
        if state.interrupts and action == "say":
            input = Command(resume={min(state.interrupts, key=lambda each: each.value).id: f"yes {turn}"})
        elif forks and (action == "fork" or (action == "update" and rng.random() < 0.5)):
            config = {"configurable": {"thread_id": thread, "checkpoint_ns": "", "checkpoint_id": rng.choice(forks)}}
        durability = rng.choice(["sync", "async", "exit"])
        if action in ("copy", "prune"):
            thread, forks = upkeep(action, thread), forks if action == "copy" else []
        elif action == "update" and forks:
            graph.update_state(config, input, "think")
        elif rng.random() < 0.5:
            graph.invoke(input, config, durability=durability)
        else:
            asyncio.run(graph.ainvoke(input, config, durability=durability))
        seen.append((turn, action, shown(state := graph.get_state(on(thread)))))
        if state.values and not state.next:
            forks.append(state.config["configurable"]["checkpoint_id"])
    kept = [{"configurable": {"thread_id": thread, "checkpoint_id": id}} for id in forks]
    return seen + [shown(graph.get_state(config)) for config in kept]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_history_goes_as_in_memory(endpoint, owner, monkeypatch, seed):
    def process(saver):
        guesses = OrderedDict()
        return saver, lambda: monkeypatch.setattr(_guesses, "_guesses", guesses)

    def upkeep(action, thread):
        if action == "prune":
            one.prune([thread])
            return thread
        one.copy_thread(thread, thread + "+")
        one.delete_thread(thread)
        return thread + "+"

    want = story(seed, f"{owner}/t", [process(InMemorySaver())] * 2, lambda _, thread: thread)
    with saver_on(endpoint) as one, saver_on(endpoint) as two:
        got = story(seed, f"{owner}/t", [process(one), process(two)], upkeep)
    for step, wanted in zip(got, want, strict=True):
        assert step == wanted


MIXES = [["plain"], ["delta"], ["plain"], ["transcript"], ["plain"], list(CHANNELS)]

OTHER_CHANNELS = {
    "topic": Annotated[list, Topic(str, accumulate=True)],
    "news": Annotated[list, Topic(str)],
    "any": Annotated[int, AnyValue],
    "brief": Annotated[int, EphemeralValue],
    "untracked": Annotated[int, UntrackedValue],
    "total": Annotated[int, operator.add],
}


def add_other_channels(graph):
    """A join, sends and a deferred node have channels of their own."""

    def join(state):
        sends = [Send("part", (state["turn"], i)) for i in range(2)]
        return Command(update=dict.fromkeys(["brief", "untracked"], state["turn"]), goto=sends)

    def part(sent):
        turn, i = sent
        said = f"{sent} {interrupt('go on?') if i and turn % 4 == 0 else ''}"
        return {"topic": said, "news": said, "any": turn, "total": turn}

    graph.add_node(join).add_node(part).add_node("last", lambda state: {"total": len(state["topic"])}, defer=True)
    graph.add_edge(["left", "right"], "join").add_edge("part", "last")


def troubled(saver, seed, trouble):
    """An expert that remembers, and then two nodes side by side. Trouble holds what the expert does in this run."""
    channels, others = MIXES[seed % len(MIXES)], OTHER_CHANNELS if seed // len(MIXES) % 2 else {}

    class Expert(TypedDict):
        turn: int
        heard: Annotated[list, operator.add]
        advice: list

    def consult(state):
        if "fail" in trouble:
            raise ConnectionError
        said = f"{state['turn']} {interrupt('sure?') if state['turn'] % 3 == 0 else ''}" * 30
        return {"heard": [said], "advice": [*state["heard"], said]}

    def speak(name):
        def node(state):
            said = f"{name} {state['turn']} " * 40
            return {each: [AIMessage(said, id=f"{name}{state['turn']}.{len(state[each])}")] for each in channels}

        return node

    fields = {"turn": int, "advice": list} | {each: Annotated[list, CHANNELS[each]()] for each in channels}
    expert = StateGraph(Expert).add_node(consult).add_edge(START, "consult").compile(checkpointer=True)
    graph = StateGraph(TypedDict("State", fields | others)).add_node("expert", expert).add_edge(START, "expert")
    for name in "left", "right":
        graph.add_node(name, speak(name)).add_edge("expert", name)
    if others:
        add_other_channels(graph)
    return graph.compile(checkpointer=saver)


class Model(InMemorySaver):
    """Adds the calls that it lacks. A prune changes nothing that the histories look at."""

    def __init__(self):
        super().__init__()
        self.writers = {}

    def put_writes(self, config, writes, task_id, task_path=""):
        place = tuple(config["configurable"][name] for name in ("thread_id", "checkpoint_ns", "checkpoint_id"))
        self.writers.setdefault(config["metadata"].get("run_id"), {}).setdefault(place, dict(self.writes[place]))
        super().put_writes(config, writes, task_id, task_path)

    def delete_for_runs(self, run_ids):
        """Only for the latest run."""
        [run] = run_ids
        self.writes.update(self.writers.pop(run, {}))
        for found in list(self.list(None, filter={"run_id": run})):
            place = found.config["configurable"]
            del self.storage[place["thread_id"]][place["checkpoint_ns"]][place["checkpoint_id"]]

    def prune(self, thread_ids):
        pass


def troubled_story(seed, saver, thread, beside, move):
    """Beside gives a context in which others tidy the thread, and move goes on in a copy of it."""
    rng, trouble, seen, forks = random.Random(seed), set(), [], []
    graph, channels = troubled(saver, seed, trouble), MIXES[seed % len(MIXES)]

    async def cancelled(input, config, durability):
        """It is cancelled where it waits between two steps, so that each saver has had the same calls."""
        async with contextlib.aclosing(
            graph.astream(input, config, durability=durability, stream_mode="values")
        ) as steps:
            await anext(steps, None)
            asyncio.current_task().cancel()
            await asyncio.sleep(0)

    def look(turn, action):
        state = graph.get_state(on(thread))
        values = {
            name: [each.content for each in value] if name in channels else value
            for name, value in state.values.items()
        }
        seen.append((turn, action, values, state.next, [each.value for each in state.interrupts]))
        return state

    state = look(0, None)
    for turn in range(1, 34):
        action = {31: "delete", 32: "say"}.get(turn) or rng.choice(  # chance alone seldom deletes
            ["say"] * 4
            + ["fail", "retry", "fork", "cancel", "undo", "prune", "prune", "copy"]
            + ["delete"] * (turn % 7 == 0)
        )
        input = {"turn": turn} | {each: [HumanMessage(f"turn {turn}", id=f"h{turn}")] for each in channels}
        config, durability, awaited = on(thread), rng.choice(["sync", "async", "exit"]), rng.random() < 0.5
        if action == "retry" and state.next:
            input, config = None, state.config
        elif action == "fork" and forks:
            config = {"configurable": {"thread_id": thread, "checkpoint_ns": "", "checkpoint_id": rng.choice(forks)}}
        elif state.interrupts and action != "cancel":
            input = Command(resume=f"yes {turn}")
        config = config | {"metadata": {"run_id": (run := uuid.uuid4().hex)}}
        trouble.update({action})
        if action == "prune":
            saver.prune([thread])
            forks = []
        elif action == "copy":
            thread = move(saver, thread)
        elif action == "delete":
            saver.delete_thread(thread)
            forks = []
        else:
            # A prune beside a run takes its ancestors, and those that an undo would go back to.
            calm = action in ("undo", "fork") or rng.random() < 0.7
            forks = forks if calm else []
            with (
                contextlib.nullcontext() if calm else beside(thread),
                contextlib.suppress(ConnectionError, asyncio.CancelledError),
            ):
                if action == "cancel":
                    asyncio.run(cancelled(input, config, durability))
                elif awaited:
                    asyncio.run(graph.ainvoke(input, config, durability=durability))
                else:
                    graph.invoke(input, config, durability=durability)
            if action == "undo":
                saver.delete_for_runs([run])
        trouble.clear()
        if (state := look(turn, action)).values and not state.next:
            forks.append(state.config["configurable"]["checkpoint_id"])
    return seen


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    with dev(tmp_path_factory.mktemp("lethe"), "--nodes=1", "--shards=1") as cluster:
        yield cluster.endpoints[0]


@pytest.mark.parametrize("seed", range(2 * len(MIXES) * len(SEEDS) // 3))
def test_a_history_with_failures_and_deletes_goes_as_in_memory(small_cluster, owner, seed):
    @contextlib.contextmanager
    def tidying(thread):
        def tidy(call):
            while not ended:
                call()

        def copy():
            with contextlib.suppress(ConflictError):  # the prunes may keep overtaking it
                job.copy_thread(thread, spare := f"{owner}/{uuid.uuid4().hex}")
                troubled(job, seed, set()).get_state(on(spare), subgraphs=True)
                job.delete_thread(spare)

        ended = False
        with ThreadPoolExecutor() as pool:
            jobs = [pool.submit(tidy, call) for call in (*[lambda: job.prune([thread])] * 2, copy)]
            try:
                yield
            finally:
                ended = True
        for each in jobs:
            each.result()

    def move(saver, thread):
        saver.copy_thread(thread, thread + "+")
        saver.delete_thread(thread)
        return thread + "+"

    want = troubled_story(seed, Model(), f"{owner}/t", lambda _: contextlib.nullcontext(), lambda _, thread: thread)
    with saver_on(small_cluster, scan_owners=1) as saver, saver_on(small_cluster) as job:
        try:
            got = troubled_story(seed, saver, f"{owner}/t", tidying, move)
        finally:
            saver.client.clear_owner(owner)
    for step, wanted in zip(got, want, strict=True):
        assert step == wanted
