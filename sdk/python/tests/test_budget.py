"""Many calls at once against a made-up gateway, in made-up time."""

import asyncio
import heapq
import itertools
import json
import queue
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from lethe import AsyncLethe, Lethe, LetheError, OverloadedError, _async_http, _client, _clock, _session
from lethe._messages import NoReply, Reply, Request
from lethe._session import Options, Session

SERVED = Reply(200, {"Lethe-Valid-For-Ms": "750"}, b"{}")
PUT, GET, ERASE = Options(writes=True), Options(reads=True), Options(writes=True, erases=True)


def refusal(scope, ms=20):
    error = {"code": "overloaded", "message": "no", "scope": scope, "retry_after_ms": ms}
    return Reply(429, {"Retry-After": "1", "Lethe-Direct": "true"}, json.dumps({"error": error}).encode())


class World:
    def __init__(self):
        self.now, self.due, self.order = 100.0, [], itertools.count()
        self.session, self.sent, self.ends = Session("http://a"), [], []
        self.answer = lambda _: SERVED

    def start(self, owner, options, after=0):
        plan = self.session._call("/", {"owner": owner}, lambda *_: None, options)
        heapq.heappush(self.due, (self.now + after, next(self.order), plan, None, owner, self.now + after))

    def run(self):
        while self.due:
            self.now, _, plan, outcome, owner, began = heapq.heappop(self.due)
            try:
                step = plan.send(outcome)
            except (StopIteration, LetheError) as end:
                self.ends.append((owner, end if isinstance(end, LetheError) else None, self.now - began))
                continue
            if isinstance(step, Request):
                self.sent.append((self.now, dict(step.headers)))
                step, outcome = 0.01, self.answer(step)
            heapq.heappush(self.due, (self.now + step, next(self.order), plan, outcome, owner, began))

    def slowest(self, owner):
        """Of calls that must all have been served."""
        assert {error for name, error, _ in self.ends if name == owner} == {None}
        return max(took for name, _, took in self.ends if name == owner)

    def serve_each_trip(self, count, scope="server"):
        served = Counter()

        def answer(_):
            served[int(self.now * 100)] += 1
            return SERVED if served[int(self.now * 100)] <= count else refusal(scope)

        self.answer = answer


@pytest.fixture
def world(monkeypatch):
    world = World()
    for module in _session, _client, _clock:
        monkeypatch.setattr(module, "elapsed", lambda: world.now)
    return world


def test_a_flood_sends_little_more_than_is_served_and_ends_with_its_cause(world):
    world.serve_each_trip(10)
    for i in range(12_000):
        world.start("flood", GET, i / 4000)
    for i in range(500):
        world.start("later", GET, 3.5 + i / 500)
    world.run()
    served = sum(error is None for _, error, _ in world.ends)
    assert served > 3400
    assert len(world.sent) < 1.25 * served
    assert world.slowest("later") < 0.02


def test_patient_callers_are_slowed_and_not_failed(world):
    world.serve_each_trip(1)
    for _ in range(64):
        world.start("ana", PUT)
    world.run()
    assert world.slowest("ana") < 5


@pytest.mark.parametrize("scope", ["owner", "shard"])
def test_one_owners_refusals_hold_back_no_other(world, scope):
    world.answer = lambda request: refusal(scope) if b"noisy" in request.body else SERVED
    for i in range(1000):
        world.start("noisy", PUT, i / 1000)
        world.start("quiet", PUT, i / 1000)
    world.run()
    assert world.slowest("quiet") < 0.02


@pytest.mark.parametrize(
    ("options", "replies", "after"),
    [
        (ERASE, [refusal("server")], 0.5),
        (GET, [], 0.5),
        (PUT, [NoReply(OSError(), sent=True), refusal("server")], 0),
        (PUT, [NoReply(OSError(), sent=False)] * 2, 0),
        (Options(reads=True, writes=True), [Reply(200, {"Lethe-Valid-For-Ms": "0"}, b"{}")] * 5, 0),
    ],
    ids=["erase", "another kind", "in doubt", "failover", "lapse"],
)
def test_what_a_spent_budget_lets_pass(world, options, replies, after):
    script = iter(replies)
    world.answer = lambda request: refusal("server") if b"flood" in request.body else next(script, SERVED)
    world.start("ana", options, after)
    for i in range(6000):
        world.start("flood", PUT, i / 10_000)
    world.run()
    assert world.slowest("ana") < 0.1


def test_a_full_gateway_is_left_for_another(world):
    world.session = Session(["http://full", "http://free"])
    world.answer = lambda request: refusal("server", 5000) if "full" in request.url else SERVED
    for _ in range(500):
        world.start("ana", PUT)
    world.run()
    assert world.slowest("ana") < 0.1


@pytest.mark.parametrize("reply", [refusal("tenant", 6000), Reply(429, {"Retry-After": "6"}, b"slow down")])
def test_a_client_stays_away_as_long_as_it_is_asked_to(world, reply):
    world.answer = lambda _: reply
    world.start("ana", PUT)
    world.run()
    (first, _), (second, headers) = world.sent
    assert second - first >= 6
    assert int(headers["Lethe-Timeout-Ms"]) == pytest.approx(10_000 - 1000 * (second - first), abs=2)


def test_the_error_says_whose_share_is_full(world):
    world.answer = lambda _: refusal("tenant", 60_000)
    world.start("ana", PUT)
    world.run()
    [(_, error, took)] = world.ends
    assert (error.scope, error.retry_after, took < 0.02) == ("tenant", 60, True)


@pytest.mark.parametrize(
    ("gap", "scope", "sheds"),
    [(0, "server", False), (0.01, "server", True), (0.01, "rate", False)],
    ids=["all at once", "ever more", "under a key's rate"],
)
def test_an_event_loop_sheds_its_queue_only_if_that_keeps_growing(world, monkeypatch, gap, scope, sheds):
    replies = iter([refusal(scope)])

    async def main():
        everyone_waits = asyncio.Event()

        async def send(*_):
            await everyone_waits.wait()
            return next(replies, SERVED)

        async def call():
            world.now += gap
            await lethe._arun(lethe._call("/", {}, lambda *_: None, PUT))

        monkeypatch.setattr(_async_http.AsyncPool, "send", send)
        async with AsyncLethe("http://a") as lethe:
            calls = asyncio.gather(*(call() for _ in range(300)), return_exceptions=True)
            await asyncio.sleep(0)
            world.now += 1
            everyone_waits.set()
            await call()  # one latecomer makes no flood
            return await calls

    ends = asyncio.run(main())
    assert {type(end) for end in ends if end} == ({OverloadedError} if sheds else set())
    assert not any(ends[:64] + ends[-40:])


@pytest.mark.parametrize(("gap", "sheds"), [(0, False), (0.01, True)], ids=["all at once", "ever more"])
def test_threads_take_turns_and_are_shed_like_tasks(world, monkeypatch, gap, sheds):
    replies, sending, everyone_waits = iter([refusal("server")]), [], threading.Event()
    lethe, arrived = Lethe("http://a", timeout=300), threading.Semaphore(0)
    take_turn = lethe._pool().take_turn

    def send(request):
        sending.append(request)
        everyone_waits.wait()
        return next(replies, SERVED)

    def wait_for_turn(_):
        arrived.release()
        return take_turn(60)

    monkeypatch.setattr(lethe._pool(), "send", send)
    monkeypatch.setattr(lethe._pool(), "take_turn", wait_for_turn)
    with ThreadPoolExecutor(300) as threads:
        calls = []
        for _ in range(300):
            world.now += gap
            calls.append(threads.submit(lethe._run, lethe._call("/", {}, lambda *_: None, PUT)))
            arrived.acquire()
        at_once = len(sending)
        everyone_waits.set()
    assert at_once == 64
    assert {type(error) for call in calls if (error := call.exception())} == ({OverloadedError} if sheds else set())


def test_threads_that_get_no_turn_do_not_all_wake_together(monkeypatch):
    pool, timing, crowds = Lethe("http://a")._pool(), set(), []

    class Stuck:
        def get_nowait(self):
            raise queue.Empty

        def get(self, timeout):
            timing.add(threading.get_ident())
            threading.Event().wait(min(timeout, 0.02))
            crowds.append(len(timing))
            timing.remove(threading.get_ident())
            raise queue.Empty

    monkeypatch.setattr(pool, "_turns", Stuck())
    with ThreadPoolExecutor(20) as threads:
        assert not any(threads.map(pool.take_turn, [60] * 20))
    assert crowds == [1] * 20


def test_a_thread_goes_ahead_while_all_turns_are_stuck(monkeypatch):
    lethe = Lethe("http://a", timeout=0.1)
    assert sum(lethe._pool().take_turn(0) for _ in range(100)) == 64
    monkeypatch.setattr(lethe._pool(), "send", lambda _: SERVED)
    assert lethe._run(lethe._call("/", {}, lambda *_: "served", PUT)) == "served"
    assert not lethe._pool().take_turn(0)


def test_a_keys_rate_slows_any_number_of_threads_and_fails_none(world):
    world.serve_each_trip(5, "rate")
    for _ in range(300):
        world.start("ana", PUT)
    world.run()
    assert world.slowest("ana") < 10
