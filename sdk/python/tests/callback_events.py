"""Prints the events that callback handlers get in some stories. With an argument, it first imports the connectors."""

import asyncio
import itertools
import sys
from collections import Counter
from typing import TypedDict

from langchain_core.callbacks import BaseCallbackHandler, CallbackManager
from langchain_core.language_models import FakeListChatModel
from langchain_core.runnables import RunnableLambda
from langgraph.graph import START, StateGraph

if sys.argv[1:]:
    from lethe.langgraph import LetheSaver  # noqa: F401


class Handler(BaseCallbackHandler):
    def __init__(self):
        self.events = []
        for name in dir(BaseCallbackHandler):
            if name.startswith("on_"):
                setattr(self, name, lambda *_, event=name, **__: self.events.append(event))


class State(TypedDict, total=False):
    text: str


def ask(_):
    return {"text": FakeListChatModel(responses=["tea"]).invoke("hi").content}


GRAPH = StateGraph(State).add_node(ask).add_edge(START, "ask").compile()


def by_hand(runnable, manager, change):
    parent = manager.on_chain_start({}, {})
    runnable.invoke({}, {"callbacks": parent.get_child()})
    change()
    runnable.invoke({}, {"callbacks": parent.get_child()})
    parent.on_chain_end({})


def in_a_step(runnable, manager, change):
    (RunnableLambda(lambda _: change() or {}) | runnable).invoke({}, {"callbacks": manager})


def bound(runnable, manager, change):
    runnable = runnable.with_config(callbacks=manager)
    change()
    runnable.batch([{}, {}])
    asyncio.run(runnable.ainvoke({}))


def before_the_first_chunk(runnable, manager, change):
    chunks = runnable.stream({}, {"callbacks": manager})
    change()
    list(chunks)


def before_the_first_awaited_chunk(runnable, manager, change):
    async def main():
        chunks = runnable.astream({}, {"callbacks": manager})
        change()
        return [each async for each in chunks]

    asyncio.run(main())


def tell(story, runnable, inherit):
    kept, removed, added, manager = Handler(), Handler(), Handler(), CallbackManager([])
    for each in kept, removed:
        manager.add_handler(each, inherit)
    story(runnable, manager, lambda: manager.remove_handler(removed) or manager.add_handler(added, inherit))
    counts = [sorted(Counter(each.events).items()) for each in (kept, removed, added)]
    print(story.__name__, runnable.get_name(), inherit, len(manager.handlers), counts)


STORIES = by_hand, in_a_step, bound, before_the_first_chunk, before_the_first_awaited_chunk
for variant in itertools.product(STORIES, [GRAPH, RunnableLambda(ask)], [True, False]):
    tell(*variant)
