"""A call below the floor says so at once, though another gateway is dead."""

import time

import pytest
from conftest import free_ports
from test_faults import lose, refuse

from lethe import BelowFloorError

FENCED = refuse(403, "below_floor", {"Lethe-Direct": "true"})


@pytest.mark.parametrize("dead_first", [False, True])
def test_a_dead_gateway_hides_no_floor(connect, proxy, owner, dead_first):
    endpoints = [proxy.url, f"http://127.0.0.1:{free_ports(1)}"]
    lethe, began = connect(endpoints[::-1] if dead_first else endpoints, timeout=20), time.monotonic()
    proxy.faults = [FENCED] * 2
    with pytest.raises(BelowFloorError):
        lethe.get(owner, [], "k")
    with pytest.raises(BelowFloorError):
        lethe.put(owner, [], "k", 1, ttl=60)
    assert time.monotonic() - began < 10


def test_a_gateway_that_still_serves_is_asked_again_after_a_lost_reply(connect, proxy, owner):
    proxy.faults = [FENCED, lose]
    assert not connect([proxy.url, proxy.url]).get(owner, [], "k")
    assert len(proxy.seen) == 3


def test_a_proxy_that_says_503_hides_no_floor(connect, proxy, owner):
    proxy.faults = [FENCED, *[lambda _: (503, {}, b"no healthy upstream")] * 2]
    with pytest.raises(BelowFloorError):
        connect([proxy.url, proxy.url]).get(owner, [], "k")


def test_a_gateway_that_is_unavailable_gets_its_time_and_hides_no_floor(connect, proxy, owner):
    unavailable = refuse(503, "unavailable")
    proxy.faults = [FENCED, unavailable, unavailable]
    assert not connect([proxy.url, proxy.url]).get(owner, [], "k")
    proxy.faults = [FENCED, *[unavailable] * 100]
    with pytest.raises(BelowFloorError):
        connect([proxy.url, proxy.url], timeout=2).get(owner, [], "k")
