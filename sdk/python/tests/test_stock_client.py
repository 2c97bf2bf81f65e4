"""LangGraph's own client, against the gateway's store routes."""

import asyncio
from datetime import timedelta

import httpx
import pytest
from langgraph_sdk import get_client, get_sync_client

from lethe.langgraph import LetheStore


@pytest.fixture
def stock(endpoint):
    with get_sync_client(url=endpoint, api_key=None) as client:
        yield client.store


def test_every_call(stock, other, owner):
    root = ["memories", owner]
    stock.put_item([*root, "a b+c"], "ключ &", {"text": "green tea", "stars": 5}, ttl=2)
    stock.put_item(root, "cat", {"text": "a cat", "stars": 3})
    item = stock.get_item([*root, "a b+c"], "ключ &", refresh_ttl=False)
    assert (item["namespace"], item["value"]["stars"]) == ([*root, "a b+c"], 5)
    assert [m.expires_at - m.updated_at for m in other.list(owner)] == [timedelta(hours=1), timedelta(minutes=2)]

    def search(**options):
        return [hit["key"] for hit in stock.search_items(root, **options)["items"]]

    assert search() == ["cat", "ключ &"]
    assert search(offset=1) == search(filter={"stars": {"$gt": 4}}) == search(query="teas")[:1] == ["ключ &"]
    assert stock.list_namespaces(prefix=root)["namespaces"] == [root, [*root, "a b+c"]]
    stock.delete_item(root, "cat")
    assert stock.get_item(root, "cat") is None
    with pytest.raises(httpx.HTTPStatusError, match="owner"):
        stock.search_items(["memories"])


def test_the_async_client(endpoint, other, owner):
    async def run():
        async with get_client(url=endpoint, api_key=None) as client:
            await client.store.put_item([owner], "k", {"n": 1})
            assert (await client.store.get_item([owner], "k"))["value"] == {"n": 1}
            other.clear_owner(owner)
            assert await client.store.get_item([owner], "k") is None

    asyncio.run(run())


def test_the_routes_and_the_adapter_see_the_same_items(stock, other, owner):
    adapter = LetheStore(other, owner=["memories/{owner}", "{owner}"])
    adapter.put(("memories", owner, "a"), "k", {"by": "adapter"}, ttl=1)
    stock.put_item([owner, "b"], "k", {"by": "route"})
    assert stock.get_item(["memories", owner, "a"], "k")["value"] == {"by": "adapter"}
    assert adapter.get((owner, "b"), "k").value == {"by": "route"}
