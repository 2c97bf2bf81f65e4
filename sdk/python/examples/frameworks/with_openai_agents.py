"""The OpenAI Agents SDK with its history in Lethe. The model is scripted, so it needs only `lethe dev`."""

import asyncio

from agents import Agent, Runner, set_tracing_disabled
from agents.testing import ScriptedModel, assistant_message

from lethe import AsyncLethe
from lethe.openai_agents import LetheSession


async def main() -> None:
    set_tracing_disabled(True)
    model = ScriptedModel([[assistant_message("Noted.")]] * 3)
    agent = Agent(name="assistant", model=model)
    async with AsyncLethe() as lethe:

        async def turn(text: str) -> None:
            trip = lethe.user("openai:ana", ttl=3600).thread("trip")  # a new handle for each request
            await Runner.run(agent, text, session=LetheSession(trip))

        await turn("I fly to Lisbon")
        await turn("Where do I fly?")
        print("Remembered:", "Lisbon" in str(model.calls[-1].input))
        await lethe.clear_owner("openai:ana")
        await turn("Where do I fly?")
        print("After the erase:", "Lisbon" in str(model.calls[-1].input))


if __name__ == "__main__":
    asyncio.run(main())
