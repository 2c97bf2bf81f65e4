"""Evaluates each line of its input with Python's saver, and answers in JSON. The TypeScript package's tests ask it."""

import datetime
import json
import sys
import uuid

from langchain_core import messages
from langgraph.graph import START
from langgraph.types import Command, Send, interrupt
from test_saver import answer, chat, on, save, saver_on, say, texts

from lethe import ConflictError

saver = saver_on(sys.argv[1])
graphs = {kind: chat(channel=kind).compile(checkpointer=saver) for kind in ("plain", "delta", "transcript")}
graphs["asking"] = chat(answer, lambda _: say(interrupt("where?"))).compile(checkpointer=saver)
graphs["twice"] = chat(lambda _: say(interrupt("where?") + interrupt("when?"))).compile(checkpointer=saver)
graphs["sending"] = (
    chat(lambda _: None)
    .add_node("echo", lambda text: say(text))
    .add_conditional_edges(START, lambda _: [Send("echo", "one"), Send("echo", "two")])
    .compile(checkpointer=saver, interrupt_before=["echo"])
)
asks = [lambda _, text=text: say(f"{text} {interrupt(text)}") for text in ("pay?", "receipt?", "news?")]
graphs["paying"] = chat(chat(*asks[:2]).compile()).compile(checkpointer=saver)
graphs["three"] = chat(chat(*asks).compile()).compile(checkpointer=saver)
keeping = chat(lambda _: say(interrupt("pay?") + interrupt("receipt?"))).compile(checkpointer=True)
graphs["keeping"] = chat(keeping).compile(checkpointer=saver)


def joining(defer):
    builder = chat(lambda _: say("long"), lambda _: None).add_node("short", lambda _: None).add_edge(START, "short")
    builder.add_node("both", lambda _: say("both"), defer=defer).add_edge(["n1", "short"], "both")
    return builder.compile(checkpointer=saver, interrupt_before=["n1"])


NAMES = {"saver": saver, "graphs": graphs, "on": on, "save": save, "say": say, "texts": texts, "Command": Command}
NAMES |= {"joining": joining, "datetime": datetime, "uuid": uuid}
for line in sys.stdin:
    try:
        result = eval(line, NAMES | vars(messages))
    except ConflictError as refusal:
        result = refusal
    print(json.dumps(result, default=repr), flush=True)
