"""A provider can be set only once in a process, so most of these tests replace the API's getter."""

import asyncio
import inspect
import subprocess
import sys
import time

import pytest
from opentelemetry import trace
from opentelemetry.sdk.trace import SpanProcessor, TracerProvider

from lethe import AsyncLethe, Lethe, LetheError, NotFoundError


class Recorder(SpanProcessor):
    def __init__(self):
        self.spans, self.exports = [], []

    def on_end(self, span):
        self.spans.append(span)
        if self.exports:
            self.exports.pop()()


@pytest.fixture
def recorder(monkeypatch):
    provider, recorder = TracerProvider(shutdown_on_exit=False), Recorder()
    provider.add_span_processor(recorder)
    monkeypatch.setattr(trace, "get_tracer_provider", lambda: provider)
    return recorder


@pytest.mark.parametrize("client", [Lethe, AsyncLethe])
def test_each_call_is_a_span_under_its_callers(recorder, client, endpoint, owner):
    async def finish(call):
        return await call if inspect.isawaitable(call) else call

    async def turn(lethe):
        with trace.get_tracer("app").start_as_current_span("turn"):
            await finish(lethe.put(owner, ["secret"], "secret", "secret", ttl=60))
            await finish(lethe.search(owner, query="secret"))
        await finish(lethe.close())

    asyncio.run(turn(client(endpoint)))
    put, search, parent = recorder.spans
    assert (put.name, search.name) == ("memories/put", "memories/search")
    for span in put, search:
        assert (span.parent.span_id, span.kind) == (parent.context.span_id, trace.SpanKind.CLIENT)
        assert span.status.is_ok
        assert "secret" not in span.to_json()
        assert owner not in span.to_json()


def test_a_failure_shows_its_attempts_and_its_code_but_no_message(recorder, connect, proxy, owner):
    def refuse(status, code):
        return lambda _: (status, {}, b'{"error": {"code": "%b", "message": "secret"}}' % code)

    proxy.faults = [refuse(503, b"unavailable"), refuse(404, b"not_found"), refuse(400, b"secret")]
    lethe = connect(proxy.url)
    with pytest.raises(NotFoundError, match="secret"):
        lethe.touch(owner, [], "k", ttl=60)
    with pytest.raises(LetheError):
        lethe.get(owner, [], "k")
    touch, get = recorder.spans
    assert (touch.attributes["error.type"], touch.attributes["lethe.attempts"]) == ("not_found", 2)
    assert not touch.status.is_ok
    assert "secret" not in touch.to_json() + get.to_json()


def test_a_slow_export_hands_on_nothing_that_was_erased_meanwhile(recorder, lethe, other, owner):
    lethe.put(owner, [], "k", "secret", ttl=60)
    recorder.exports.append(lambda: other.erase_key(owner, [], "k"))
    assert lethe.get(owner, [], "k").memory is None


def test_a_broken_exporter_fails_no_write(recorder, lethe, owner):
    recorder.exports.append(lambda: int("no number"))
    lethe.put(owner, [], "k", 1, ttl=60, if_revision=0)
    assert lethe.get(owner, [], "k").memory.value == 1


def test_a_cancelled_call_ends_its_span(recorder, proxy, owner):
    async def cancel():
        async with AsyncLethe(proxy.url) as lethe:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(lethe.get(owner, [], "k"), 0.1)
            assert [span.attributes["error.type"] for span in recorder.spans] == ["cancelled"]

    proxy.faults = [lambda _: time.sleep(1)]
    asyncio.run(cancel())


PROGRAM = """
import sys, lethe
client = lethe.Lethe(sys.argv[1])
client.get("ana", [], "k")
assert "opentelemetry" not in sys.modules

from opentelemetry import trace
from opentelemetry.sdk.trace import TracerProvider, export
client.get("ana", [], "k")

provider = TracerProvider()
provider.add_span_processor(export.SimpleSpanProcessor(export.ConsoleSpanExporter(formatter=lambda span: span.name)))
trace.set_tracer_provider(provider)
client.list("ana")
"""


def test_the_package_loads_no_api_but_finds_a_provider_that_comes_late(endpoint):
    assert subprocess.check_output([sys.executable, "-c", PROGRAM, endpoint], text=True) == "memories/list"
