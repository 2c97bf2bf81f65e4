"""A run's listeners and callback handlers are a part of it."""

import asyncio

import pytest
from langchain_core.language_models import FakeListChatModel
from langchain_core.runnables import RunnableLambda
from langgraph.callbacks import GraphCallbackHandler
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.types import interrupt
from test_saver import chat, on, say

from lethe import StaleEpochError
from lethe.langgraph import LetheStore


@pytest.mark.parametrize("piped", [False, True])
@pytest.mark.parametrize("awaited", [False, True])
@pytest.mark.parametrize("event", ["listener", "on_chain_start", "on_chain_end", "on_llm_end", "on_interrupt"])
def test_a_handler_cannot_save_to_an_owner_erased_during_its_run(other, owner, event, awaited, piped):
    store, handler = LetheStore(other, owner="{owner}", ttl={"default_ttl": 5}), GraphCallbackHandler()

    def outcomes(act):
        def save(*_, **__):
            try:
                seen.add(acted and store.put((owner,), "summary", {}) is None and "saved")
            except StaleEpochError:
                seen.add("refused")

        def first(_):
            nonlocal acted
            act()
            acted = True

        seen, acted = set(), False
        ask = FakeListChatModel(responses=["tea"]).invoke
        graph = chat(first, lambda _: interrupt(ask("hi").content)).compile(checkpointer=InMemorySaver())
        chain = graph | RunnableLambda(str) if piped else graph
        chain = chain.with_listeners(on_end=lambda _: save()) if event == "listener" else chain
        setattr(handler, event, save)
        args = say("hi"), on("1") | {"callbacks": [handler]}
        asyncio.run(chain.ainvoke(*args)) if awaited else chain.invoke(*args)
        return seen - {False}

    assert outcomes(lambda: other.erase_owner(owner)) == {"refused"}
    assert outcomes(lambda: None) == {"saved"}
