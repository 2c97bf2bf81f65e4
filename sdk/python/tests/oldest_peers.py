"""What .ci/install-sdks runs on the oldest dependencies that pyproject.toml allows."""

import asyncio
import contextlib

from langchain_core.runnables import RunnableLambda

from lethe import StaleEpochError
from lethe.langgraph import LetheStore

store, home = LetheStore(owner="{owner}", ttl={"default_ttl": 5}), ("python",)


async def summarize(_):
    item = await store.aget(home, "fact")
    store.client.clear_owner("python")
    await store.aput(home, "summary", item.value)


store.put(home, "fact", {"text": "tea"})
with contextlib.suppress(StaleEpochError):
    asyncio.run(RunnableLambda(summarize).ainvoke({}))
assert store.search(home) == []
