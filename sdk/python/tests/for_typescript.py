"""Evaluates each line of its input with Python's saver, and answers in JSON. The TypeScript package's tests ask it."""

import datetime
import json
import sys
import uuid

from langchain_core import messages
from langgraph.graph import START
from langgraph.types import Command, Send, interrupt
from test_saver import answer, chat, on, save, saver_on, say, texts

saver = saver_on(sys.argv[1])
graphs = {kind: chat(channel=kind).compile(checkpointer=saver) for kind in ("plain", "delta", "transcript")}
graphs["asking"] = chat(answer, lambda _: say(interrupt("where?"))).compile(checkpointer=saver)
graphs["sending"] = (
    chat(lambda _: None)
    .add_node("echo", lambda text: say(text))
    .add_conditional_edges(START, lambda _: [Send("echo", "one"), Send("echo", "two")])
    .compile(checkpointer=saver, interrupt_before=["echo"])
)

NAMES = {"saver": saver, "graphs": graphs, "on": on, "save": save, "say": say, "texts": texts, "Command": Command}
for line in sys.stdin:
    print(
        json.dumps(eval(line, NAMES | vars(messages) | {"datetime": datetime, "uuid": uuid}), default=repr), flush=True
    )
