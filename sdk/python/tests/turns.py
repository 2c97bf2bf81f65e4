"""One turn through each framework, with a model that repeats the secret if its prompt has it.

Each calls `at` before the model's call, during it, and after it but before the save. It gives the prompts, and raises
nothing if the guard refuses its save. The frameworks are imported late, since most workers of the tests need none.
"""

import copy
import json
import os
import runpy
import tempfile
from contextlib import suppress
from functools import cache
from pathlib import Path
from types import SimpleNamespace

from lethe import AsyncUser, OwnerClosedError, StaleEpochError

os.environ["OPENAI_AGENTS_DISABLE_TRACING"] = "1"
os.environ["MEM0_TELEMETRY"] = "False"
os.environ["MEM0_DIR"] = tempfile.gettempdir()  # or it makes a folder in the home

SECRET = "diabetes"


@cache
def example(name):
    path = Path(__file__).parents[1] / "examples/frameworks" / f"with_{name}.py"
    return SimpleNamespace(**runpy.run_path(str(path)))  # inspect fails on a module whose __file__ is no string


class Model:
    def __init__(self, at):
        self.at, self.prompts = at, ""

    def answer(self, prompt):
        self.prompts += str(prompt)
        self.at("during")
        return f"Your health: {SECRET}" if SECRET in str(prompt) else "Your health: unknown"


async def openai_agents(lethe, owner, text, at):
    from agents import Agent, RunHooks, Runner
    from agents.testing import ModelStep, ScriptedModel, assistant_message

    from lethe.openai_agents import LetheSession

    class Hooks(RunHooks):
        async def on_llm_end(self, *_):
            at("after")

    model, session = Model(at), LetheSession(lethe.user(owner, ttl=600).thread("trip"))
    scripted = ScriptedModel([ModelStep.respond(lambda call: [assistant_message(model.answer(call.input))])])
    at("before")
    with suppress(StaleEpochError, OwnerClosedError):
        await Runner.run(Agent(name="a", model=scripted), text, session=session, hooks=Hooks())
    return model.prompts


async def run_adk(sessions, owner, session_id, text, model, memory=None, **options):
    from google.adk.agents import Agent
    from google.adk.models import BaseLlm, LlmResponse
    from google.adk.runners import Runner
    from google.genai import types

    class Scripted(BaseLlm):
        async def generate_content_async(self, request, stream=False):
            answer = model.answer(request.model_dump_json(include={"contents": True, "config": {"system_instruction"}}))
            yield LlmResponse(content=types.ModelContent(answer))

    agent = Agent(name="a", model=Scripted(model="scripted"), **options)
    runner = Runner(
        app_name="app", agent=agent, session_service=sessions, memory_service=memory, auto_create_session=True
    )
    async for _ in runner.run_async(user_id=owner, session_id=session_id, new_message=types.UserContent(text)):
        pass


async def adk_sessions(lethe, owner, text, at, session_id="trip", with_memory=False):
    from google.adk.errors import StaleSessionError
    from google.adk.tools.preload_memory_tool import preload_memory_tool

    from lethe.adk import LetheMemoryService, LetheSessionService

    model, sessions = Model(at), LetheSessionService(lethe, ttl=600)
    options = {
        "before_agent_callback": lambda callback_context: at("before"),
        "after_model_callback": lambda callback_context, llm_response: at("after"),
    }
    if with_memory:
        memory, remember = LetheMemoryService(sessions, ttl=600), example("adk").remember
        options |= {"memory": memory, "tools": [preload_memory_tool], "after_agent_callback": remember}
    with suppress(StaleSessionError):
        await run_adk(sessions, owner, session_id, text, model, **options)
    return model.prompts


async def adk_memory(lethe, owner, text, at):
    """Each turn has a session of its own, so only the memory can carry the secret."""
    return await adk_sessions(lethe, owner, text, at, os.urandom(8).hex(), with_memory=True)


async def pydantic_ai(lethe, owner, text, at):
    from pydantic_ai import Agent, ModelResponse, TextPart
    from pydantic_ai.conversation import Conversation
    from pydantic_ai.conversation_store import ConversationConflict
    from pydantic_ai.models.function import FunctionModel

    model, store = Model(at), example("pydantic_ai").LetheStore(AsyncUser(lethe, owner, ttl=600))
    agent = Agent(FunctionModel(lambda messages, _: ModelResponse([TextPart(model.answer(messages))])))
    at("before")
    result = await agent.run(text, conversation=await store.load("trip") or Conversation(conversation_id="trip"))
    at("after")
    with suppress(StaleEpochError, OwnerClosedError, ConversationConflict):
        await store.save(result)
    return model.prompts


async def anthropic(lethe, owner, text, at):
    """The model reads one file, and then writes its answer to that or another."""
    model, code = Model(at), example("anthropic")

    class Tool(code.LetheMemoryTool):
        def create(self, command):
            at("after")
            return super().create(command)

    def command_for(messages):
        if len(messages) == 1:
            return {"command": "view", "path": "/memories/health/first.md"}
        path = "/memories/answer.md" if "1\\t" in str(messages) else "/memories/health/first.md"
        return {"command": "create", "path": path, "file_text": model.answer(messages)} if len(messages) == 3 else None

    tool = Tool(lethe.user(owner, ttl=600))
    at("before")
    code.scripted(command_for).beta.messages.tool_runner(
        model="scripted", max_tokens=1, messages=[{"role": "user", "content": text}], tools=[tool]
    ).until_done()
    return model.prompts


@cache
def mem0_memories():
    code = example("mem0")
    memories = code.LetheMemory.from_config(code.CONFIG)
    memories.embedding_model = code.Scripted()
    return memories


async def mem0(lethe, owner, text, at):
    """The model is the one that extracts facts."""
    model, memories = Model(at), copy.copy(mem0_memories())

    def extract(messages, **_):
        fact = model.answer(messages[-1]["content"])
        at("after")
        return json.dumps({"memory": [{"text": f"{fact}, as of {os.urandom(4).hex()}"}]})

    memories.llm = SimpleNamespace(generate_response=extract)
    memory = memories.of(lethe.user(owner, ttl=600))
    at("before")
    with suppress(StaleEpochError, OwnerClosedError):
        memory.add(text, user_id=owner)
    return model.prompts


TURNS = [openai_agents, adk_sessions, adk_memory, pydantic_ai, anthropic, mem0]
