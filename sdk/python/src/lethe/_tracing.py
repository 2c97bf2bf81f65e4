"""Makes each call a span, if the program has given OpenTelemetry a tracer provider.

A span holds no name and no content. An error's message may quote a name, so the span gets only its code.
"""

import functools
import sys
from collections.abc import Callable, Generator
from contextlib import suppress
from importlib import import_module
from typing import Any, TypeVar

from ._clock import Validity
from ._errors import LetheError
from ._messages import Request

T = TypeVar("T")
_Decode = Callable[[bytes, Validity], T]
_Plan = Generator[Request | float, Any, T]

_API = "opentelemetry.trace"


def find_tracer() -> Any:
    """Gives None if nothing would be recorded. A program that has a provider has loaded the API, so this never does."""
    if _API not in sys.modules:
        return None
    return _tracer_of(_api().get_tracer_provider())


@functools.cache
def _api() -> Any:
    return import_module(_API)  # it waits for another thread that is still loading it


@functools.lru_cache(1)
def _tracer_of(provider: Any) -> Any:
    records = not isinstance(provider, _api().ProxyTracerProvider | _api().NoOpTracerProvider)
    return provider.get_tracer("lethe") if records else None


class CallSpan:
    """The span of one call, with all its attempts."""

    def __init__(self, tracer: Any, path: str, request_bytes: int) -> None:
        self._tracer, self._operation, self._request_bytes = tracer, path.removeprefix("/v1/"), request_bytes
        self._span: Any = None
        self._attempts = 0

    def around(self, plan: _Plan[T]) -> _Plan[T]:
        attributes = {
            "db.system.name": "lethe",
            "db.operation.name": self._operation,
            "lethe.request_bytes": self._request_bytes,
        }
        self._span = self._tracer.start_span(self._operation, kind=_api().SpanKind.CLIENT, attributes=attributes)
        outcome = None
        try:
            while True:
                step = plan.send(outcome)
                self._attempts += isinstance(step, Request)
                outcome = yield step
        except StopIteration as end:
            result: T = end.value
            return result
        except BaseException as error:
            self._end(_code_of(error))
            raise

    def ending_in(self, decode: _Decode[T]) -> _Decode[T]:
        """To end a span may export it, which takes any time. So that comes before the last look at the validity."""

        def decode_and_end(body: bytes, validity: Validity) -> T:
            result = decode(body, validity)
            if not validity.lapsed:
                self._end(None)
            return result

        return decode_and_end

    def _end(self, error_code: str | None) -> None:
        span, self._span = self._span, None
        if span is None:
            return
        with suppress(Exception):  # a write that was applied must not fail because of its span
            span.set_attribute("lethe.attempts", self._attempts)
            if error_code:
                span.set_attribute("error.type", error_code)
                span.set_status(_api().StatusCode.ERROR)
            span.end()


def _code_of(error: BaseException) -> str:
    """The class's code, since that of an unknown refusal is a stranger's text."""
    if isinstance(error, LetheError):
        return type(error).code
    return "cancelled" if isinstance(error, GeneratorExit) else type(error).__name__
