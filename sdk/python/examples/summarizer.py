"""A background summarizer that cannot save what was just erased. Start `lethe dev`, then run this."""

import asyncio
from datetime import timedelta

from lethe import AsyncLethe, StaleEpochError

DAY = timedelta(days=1)


async def summarize(lethe: AsyncLethe, owner: str, has_read: asyncio.Event) -> str:
    while True:
        turns = await lethe.list(owner, ["turns"])
        has_read.set()
        await asyncio.sleep(1)  # a model thinks
        summary = " ".join(turn.value for turn in reversed(turns.memories))
        try:
            await lethe.put(owner, ["summaries"], "today", summary, ttl=30 * DAY, if_epoch=turns.epoch)
            return summary
        except StaleEpochError:
            print("Something was erased meanwhile; starting over.")


async def main() -> None:
    async with AsyncLethe(version=1) as lethe:
        await lethe.put("bo", ["turns"], "1", "I have a cat.", ttl=DAY)
        await lethe.put("bo", ["turns"], "2", "My PIN is 1234.", ttl=DAY)

        has_read = asyncio.Event()
        summary = asyncio.create_task(summarize(lethe, "bo", has_read))
        await has_read.wait()
        await lethe.erase_key("bo", ["turns"], "2")
        print("Saved:", await summary)
        await lethe.clear_owner("bo")


asyncio.run(main())
