"""Google's ADK with its sessions and memory in Lethe. The model is scripted, so it needs only `lethe dev`."""

import asyncio
from collections.abc import AsyncGenerator

from google.adk.agents import Agent
from google.adk.agents.callback_context import CallbackContext
from google.adk.models import BaseLlm, LlmRequest, LlmResponse
from google.adk.runners import Runner
from google.adk.tools.load_memory_tool import load_memory_tool
from google.genai import types

from lethe import AsyncLethe
from lethe.adk import LetheMemoryService, LetheSessionService


class Scripted(BaseLlm):
    prompt: str = ""

    async def generate_content_async(
        self, llm_request: LlmRequest, stream: bool = False
    ) -> AsyncGenerator[LlmResponse, None]:
        self.prompt = llm_request.model_dump_json(include={"contents"})
        recall = types.Part.from_function_call(name="load_memory", args={"query": "fly"})
        content = types.ModelContent(recall if len(llm_request.contents) == 1 else "Noted.")
        usage = types.GenerateContentResponseUsageMetadata(prompt_token_count=1, candidates_token_count=1)
        yield LlmResponse(content=content, usage_metadata=usage)


async def remember(callback_context: CallbackContext) -> None:
    await callback_context.add_session_to_memory()


async def main() -> None:
    model = Scripted(model="scripted")
    agent = Agent(name="assistant", model=model, tools=[load_memory_tool], after_agent_callback=remember)
    async with AsyncLethe() as lethe:
        sessions = LetheSessionService(lethe, owner="adk:{user_id}", ttl=3600)
        memory = LetheMemoryService(sessions, ttl=30 * 86400)
        runner = Runner(app_name="travel", agent=agent, session_service=sessions, memory_service=memory)

        async def turn_in_a_new_session(text: str) -> None:
            session = await sessions.create_session(app_name="travel", user_id="ana")
            async for _ in runner.run_async(user_id="ana", session_id=session.id, new_message=types.UserContent(text)):
                pass

        await turn_in_a_new_session("I fly to Lisbon")
        await turn_in_a_new_session("Where do I fly?")
        print("Remembered:", "Lisbon" in model.prompt)
        await lethe.clear_owner("adk:ana")
        await turn_in_a_new_session("Where do I fly?")
        print("After the erase:", "Lisbon" in model.prompt)


if __name__ == "__main__":
    asyncio.run(main())
