"""Seeded random histories, which must go as with LangGraph's own saver."""

import asyncio
import os
import random
from collections import OrderedDict
from typing import Annotated, Any, TypedDict

import pytest
from langchain_core.messages import AIMessage, HumanMessage, RemoveMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from test_saver import CHANNELS, on, saver_on

from lethe.langgraph._checkpointer import _guesses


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


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", 3))))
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
