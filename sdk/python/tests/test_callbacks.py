"""A run's listeners and callback handlers are a part of it."""

import asyncio

import pytest
from langchain_core.language_models import FakeListChatModel
from langchain_core.runnables import RunnableLambda, RunnablePassthrough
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

    assert outcomes(lambda: other.clear_owner(owner)) == {"refused"}
    assert outcomes(lambda: None) == {"saved"}


@pytest.mark.parametrize("call", ["invoke", "ainvoke", "stream", "astream"])
def test_nor_can_the_function_of_an_outermost_passthrough(other, owner, call):
    store = LetheStore(other, owner="{owner}", ttl={"default_ttl": 5})

    def save(text, config):
        if "erase" in config["tags"]:
            other.clear_owner(owner)
        store.put((owner,), text, {})

    async def asave(text, config):
        save(text, config)

    async def run(*tags):
        result = getattr(RunnablePassthrough(save, asave), call)("summary", {"tags": [*tags]})
        if call == "astream":
            return [chunk async for chunk in result]
        return list(result) if call == "stream" else [await result if call == "ainvoke" else result]

    with pytest.raises(StaleEpochError):
        asyncio.run(run("erase"))
    assert asyncio.run(run()) == ["summary"]


@pytest.mark.xfail(strict=True, raises=StaleEpochError, reason="it looks like a task that saves its run's summary")
def test_a_task_that_a_listener_has_started_saves_for_a_user_who_comes_back(other, owner):
    store, waiting, workers = LetheStore(other, owner="{owner}", ttl={"default_ttl": 5}), asyncio.Queue(), []

    async def work():
        await store.aput((owner,), await waiting.get(), {})

    async def start(_):
        workers.append(asyncio.create_task(work()))

    async def main():
        await RunnableLambda(str).with_alisteners(on_end=start).ainvoke("hi")
        other.clear_owner(owner)
        waiting.put_nowait("new")
        await workers[0]

    asyncio.run(main())
