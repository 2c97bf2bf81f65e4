"""An event loop's calls for one shard beside those for another."""

import asyncio

import pytest

from lethe import AsyncLethe, _async_http
from lethe._messages import Reply

FOUND_NOTHING = Reply(200, {"Lethe-Valid-For-Ms": "750"}, b'{"memory": null, "epoch": 0, "owner_id": "a"}')


async def get_beside_a_silent_shard(monkeypatch, waiting, patience=None):
    """A gateway keeps a silent shard's calls for 10 s. Another owner's must not wait for them."""

    async def send(_, request):
        if b"silent" in request.body:
            await asyncio.Event().wait()
        return FOUND_NOTHING

    monkeypatch.setattr(_async_http.AsyncPool, "send", send)
    async with AsyncLethe("http://a") as lethe:
        calls = [asyncio.create_task(lethe.get(f"silent {i}", ["notes"], "k")) for i in range(waiting)]
        await asyncio.sleep(0)
        try:
            return await asyncio.wait_for(lethe.get("ada", ["notes"], "k"), patience)
        finally:
            for call in calls:
                call.cancel()


def test_a_few_calls_for_a_silent_shard_hold_up_no_other(monkeypatch):
    assert asyncio.run(get_beside_a_silent_shard(monkeypatch, 63)).memory is None


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="they hold all of the event loop's turns")
def test_many_calls_for_a_silent_shard_hold_up_no_other(monkeypatch):
    assert asyncio.run(get_beside_a_silent_shard(monkeypatch, 100, patience=3)).memory is None
