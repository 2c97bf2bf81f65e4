"""Retries and validity, without I/O, so that the blocking and the asyncio client share them.

A call is a Plan: a generator that yields each request to send or time to sleep, is sent what came of it, and
returns the result.
"""

import math
import os
import random
import socket
import ssl
import sys
from collections.abc import Callable, Generator, Hashable, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

from msgspec import Struct

from ._budget import Budget
from ._clock import MAX_VALIDITY, ClusterClock, Validity, elapsed
from ._errors import (
    InvalidRequestError,
    LetheError,
    OverloadedError,
    UnavailableError,
)
from ._failures import (
    Fault,
    advice,
    final,
    foreign,
    is_wrong_path,
    judge,
    lapse_error,
    may_hide_a_copy,
    says_unavailable,
)
from ._json import Json, encode
from ._leaders import Leaders
from ._messages import DATE, ROUTE, VALID_FOR, NoReply, QuickRead, Reply, Request
from ._together import is_crowded_out
from ._tracing import CallSpan, find_tracer

T = TypeVar("T")

_STORE_VERSION = 8  # a cluster with a higher store floor refuses this package
_MAX_LAPSES = 8
_SCAN_FACTOR = 6  # how many times longer than others a read that scans may take
_LEAST_ATTEMPT = 0.1  # seconds; a shorter one would mostly turn a refused write into one in doubt
_MAX_TIMEOUT = 300  # well inside the ten minutes for which the cluster remembers a write's id
_CLOCK_SLACK = 2  # seconds; a Date header is cut to whole ones
_TIMEOUT = "Lethe-Timeout-Ms"
_NO_VERDICT = (502, 503, 504)
_SHARED_SCOPES = ("tenant", "rate", "server")  # any other refusal holds back only its own owner's calls

overtaken = ContextVar("overtaken", default=False)
"""Whether the call that now begins has waited for its turn while newer ones kept coming."""


class StrayReplyError(Exception):
    """A reply holds what its request did not ask for."""


Plan = Generator[Request | float, Any, T]


class Options(Struct):
    reads: bool = False
    writes: bool = False
    erases: bool = False
    renews: bool = False
    scans: bool = False
    unhurried: bool = False
    new_path: bool = False  # a gateway that lacks it answers for all, since it serves only below the floor
    valid_for: float | None = None
    idempotency_key: str | None = None
    quick: QuickRead | None = None


class _Limits:
    """How long a kind of call may take, in seconds."""

    def __init__(self, allowed: float, gateways: int) -> None:
        self.allowed = allowed
        self.patience = allowed / 3 if gateways > 1 else allowed  # a silent gateway must leave time to ask another
        self.least = min(_LEAST_ATTEMPT, allowed / 10)
        # Calls that begin together get the very same timeout, and so may travel together. Nothing changes this dict.
        self.headers = {_TIMEOUT: _whole_ms(self.patience)}

    def timeout_with(self, left: float) -> float:
        return min(self.patience, max(left, self.least))


class _Miss:
    """Why an attempt has brought no result. A success that is not Lethe's answer has an error."""

    def __init__(self, error: LetheError | None = None) -> None:
        self.error = error


_FAILED, _LAPSED, _CROWDED_OUT = _Miss(), _Miss(), _Miss()
_FOR_GOOD = Validity(math.inf)


class Session:
    """A client's settings, and what it has learned of its gateways."""

    def __init__(
        self,
        endpoint: str | Sequence[str] | None = None,
        *,
        version: int | None = None,
        process: str | None = None,
        api_key: str | None = None,
        ca: str | os.PathLike[str] | ssl.SSLContext | None = None,
        timeout: float = 10,
    ) -> None:
        """Opens no connection yet.

        Args:
            endpoint: A gateway's URL, or several to fail over between. By default $LETHE_ENDPOINT, or else
                http://127.0.0.1:7400.
            version: This process's app version. By default the gateway decides: 1, unless it is a sidecar.
            process: Its name when it holds up a drain. By default program@host:pid.
            api_key: By default $LETHE_API_KEY.
            ca: A PEM file of the authorities to trust in place of the system's, or a whole SSLContext. By default
                $LETHE_TLS, which may also name a directory that holds ca.crt.
            timeout: For how many seconds a call keeps trying. Scans get six times as long.
        """
        if endpoint is None:
            endpoint = _setting("LETHE_ENDPOINT") or "http://127.0.0.1:7400"
        self._endpoints = [_check_url(url) for url in ([endpoint] if isinstance(endpoint, str) else endpoint)]
        if not self._endpoints:
            raise ValueError("endpoint is an empty list; give at least one gateway's URL")
        if not 0 < timeout <= _MAX_TIMEOUT:
            raise ValueError(f"timeout must be more than 0 and at most {_MAX_TIMEOUT} seconds")
        self._timeout = timeout
        if ca is None and (path := _setting("LETHE_TLS")):
            ca = Path(path, "ca.crt") if Path(path).is_dir() else path
        self._tls = ca if ca is None or isinstance(ca, ssl.SSLContext) else _trusting(ca)
        self._process = None if process is None else _check_header("process", process)
        self._program = f"{Path(sys.argv[0]).name[:100]}@{socket.gethostname()[:100]}".encode(
            "ascii", "replace"
        ).decode()
        self._headers = {
            "Content-Type": "application/json",
            "Accept-Encoding": "identity",
            "User-Agent": "lethe-python",
            "Lethe-Store-Version": str(_STORE_VERSION),
        }
        if version is not None:
            self._headers["Lethe-Protocol-Version"] = str(version)
        if api_key is None:
            api_key = _setting("LETHE_API_KEY")
        if api_key is not None:
            self._headers["Authorization"] = "Bearer " + _check_header("api_key", api_key.strip())
        self._limits = _Limits(timeout, len(self._endpoints))
        self._scan_limits = _Limits(timeout * _SCAN_FACTOR, len(self._endpoints))
        self._routes = len(self._endpoints) > 1
        self._current = 0  # of the endpoints
        self._clock = ClusterClock()
        self._budget = Budget()
        self._leaders = Leaders(len(self._endpoints))

    def _call(self, path: str, body: Json, decode: Callable[[bytes, Validity], T], options: Options) -> Plan[T]:
        return self._send(path, str(body.get("owner", "")), encode(body), decode, options)

    def _send(
        self, path: str, owner: str, data: bytes, decode: Callable[[bytes, Validity], T], options: Options
    ) -> Plan[T]:
        if (tracer := find_tracer()) is None:
            return self._attempt(path, owner, data, decode, options)
        span = CallSpan(tracer, path, len(data))
        return span.around(self._attempt(path, owner, data, span.ending_in(decode), options))

    def _attempt(
        self, path: str, owner: str, data: bytes, decode: Callable[[bytes, Validity], T], options: Options
    ) -> Plan[T]:
        """Makes the first attempt. Most calls end with it, so all that a retry needs is made only after a failure."""
        limits = self._scan_limits if options.scans and not options.writes else self._limits
        headers, timeout, origin = limits.headers, limits.patience, 0.0
        if options.writes or options.renews or options.valid_for is not None:
            origin = self._clock.origin
            headers = headers | self._headers_for(options)
        endpoint = self._leaders.gateway_for(owner) if self._routes else None
        if endpoint is None:
            endpoint = self._current
        began = sent = elapsed()
        pays = self._budget.in_use and not options.erases
        if pays and (wait := self._pay(owner, endpoint, options, limits.allowed - limits.least)):
            yield wait
            sent = elapsed()
            timeout = limits.timeout_with(began + limits.allowed - sent)
            headers = headers | {_TIMEOUT: _whole_ms(timeout)}
        reply = yield Request(self._endpoints[endpoint] + path, headers, data, timeout, False, options.quick)
        outcome = self._accept(reply, endpoint, sent, owner, decode, options, not options.erases)
        if not isinstance(outcome, _Miss):
            return outcome
        retries = _Retries(self, owner, options, limits, {**headers}, began + limits.allowed, origin, endpoint, sent)
        while isinstance(outcome, _Miss):
            request = yield from retries.prepare(reply, outcome, path, data)
            reply = yield request
            outcome = self._accept(reply, retries.endpoint, retries.sent, owner, decode, options, retries.is_counted)
        return outcome

    def _accept(
        self,
        reply: Reply | NoReply,
        endpoint: int,
        sent: float,
        owner: str,
        decode: Callable[[bytes, Validity], T],
        options: Options,
        is_counted: bool,
    ) -> T | _Miss:
        """Every result passes here, whichever attempt has brought it."""
        if self._budget.in_use and is_counted and not _is_refused(reply):
            self._budget.served(_parties(owner, endpoint, options), elapsed())
        if isinstance(reply, NoReply):
            return _FAILED
        headers = reply.headers
        if (date := headers.get(DATE)) != self._clock.last_date:  # Date may be a proxy's
            self._clock.observe(date, sent)
        if reply.status != 200:
            return _FAILED
        try:
            validity = Validity(sent + int(headers[VALID_FOR]) / 1000) if options.reads else _FOR_GOOD
            result = decode(reply.body, validity)
        except (KeyError, TypeError, ValueError) as cause:
            error = foreign(self._endpoints[endpoint], f"without {VALID_FOR} or the JSON expected")
            error.__cause__ = cause
            return _Miss(error)
        except StrayReplyError:
            return _Miss(foreign(self._endpoints[endpoint], "with another request's reply"))
        if owner and self._routes:
            self._leaders.answered(endpoint, owner, headers.get(ROUTE))
        if reply.shared and options.quick and is_crowded_out(result, options.quick):
            return _CROWDED_OUT
        # An erase is acknowledged once the validities before it have run out, so
        # nothing slow may come between this look at the clock and the caller.
        return _LAPSED if validity.lapsed else result

    def _pay(self, owner: str, endpoint: int, options: Options, patience: float) -> float:
        """Gives the seconds until the budget lets an attempt go."""
        return self._budget.take(_parties(owner, endpoint, options), elapsed(), patience, overtaken=overtaken.get())

    def _next_gateway(self, first: int, ruled_out: set[int]) -> int:
        while first % len(self._endpoints) in ruled_out:
            first += 1
        return first % len(self._endpoints)

    def _common_headers(self) -> str:
        """Of all that this process sends."""
        headers = self._headers | {"Lethe-Process": self._process or f"{self._program}:{os.getpid()}"}
        return "".join(f"{name}: {value}\r\n" for name, value in headers.items())

    def _headers_for(self, options: Options) -> dict[str, str]:
        headers = {}
        if options.valid_for is not None:
            headers[VALID_FOR] = _valid_ms(options.valid_for)
        if options.writes or options.renews:
            key = options.idempotency_key
            headers["Idempotency-Key"] = _new_key() if key is None else _check_header("idempotency_key", key)
        if options.writes:
            headers["Lethe-Not-After"] = self._not_after(self._timeout)
            headers["Connection"] = "keep-alive, lethe-direct"  # if no proxy changes it, a refusal has DIRECT
            if options.unhurried:
                headers["Lethe-Unhurried"] = "1"
        return headers

    def _not_after(self, seconds: float) -> str:
        """Keeps an attempt that is stuck on its way from applying long after its call has given up."""
        return datetime.fromtimestamp(self._clock.origin + elapsed() + seconds + 2 * _CLOCK_SLACK, UTC).isoformat()


@dataclass(slots=True)
class _Retries:
    """The state of a call whose first attempt has missed."""

    session: Session
    owner: str
    options: Options
    limits: _Limits
    headers: dict[str, str]
    deadline: float
    origin: float  # the cluster's clock that the not-after time was made from
    endpoint: int  # of the latest attempt
    sent: float  # likewise
    is_counted: bool = False  # the budget counts first attempts, and those that follow a refusal for overload
    in_doubt: bool = False
    hidden_copy: bool = False  # a doubt that changes only the call's error, and not how it retries
    extended: bool = False
    failures: int = 0
    lapses: int = 0
    ruled_out: set[int] = field(default_factory=set)  # the gateways that cannot serve this call
    silences: list[int] = field(default_factory=list)  # the gateway of each attempt that got no answer
    fenced: LetheError | None = None

    def prepare(self, reply: Reply | NoReply, miss: _Miss, path: str, data: bytes) -> Plan[Request]:
        """Waits until the next attempt is due, or raises the call's error."""
        session = self.session
        self.is_counted = _is_refused(reply) and not self.options.erases and not self.in_doubt
        if miss is not _FAILED:
            self.in_doubt = self.options.writes
        if miss is _LAPSED:
            self._ask_for_longer()
        elif miss is not _CROWDED_OUT:
            error, fault = (miss.error, Fault.GATEWAY) if miss.error else self._judge(reply)
            yield self._rest_after(reply, *self._mend(error, fault))
            self.endpoint = session._next_gateway(session._current, self.ruled_out)
        if self.is_counted and (wait := self._pay()):
            yield wait
        self.sent = elapsed()
        timeout = self.limits.timeout_with(self.deadline - self.sent)
        self.headers[_TIMEOUT] = _whole_ms(timeout)
        return Request(session._endpoints[self.endpoint] + path, self.headers, data, timeout, self.lapses > 1)

    def _pay(self) -> float:
        patience = self.deadline - elapsed() - self.limits.least
        try:
            return self.session._pay(self.owner, self.endpoint, self.options, patience)
        except OverloadedError as held_back:
            if self.hidden_copy:
                raise final(held_back, True) from held_back
            raise

    def _ask_for_longer(self) -> None:
        self.lapses += 1
        if self.lapses == _MAX_LAPSES or (self.extended and elapsed() >= self.deadline):
            raise final(lapse_error(), self.in_doubt)
        self.headers[VALID_FOR] = _valid_ms(MAX_VALIDITY if self.lapses > 1 else 3 * (elapsed() - self.sent))
        later = elapsed() + min(self.limits.allowed, 1)
        if not self.extended and later > self.deadline:
            self.deadline, self.extended = later, True  # the cause may be a long pause

    def _judge(self, reply: Reply | NoReply) -> tuple[LetheError, Fault]:
        error, unsure, fault = judge(reply, self.session._endpoints[self.endpoint])
        if self.options.new_path and is_wrong_path(error):
            raise error
        if self.options.writes:
            self.in_doubt |= unsure
            self.hidden_copy |= may_hide_a_copy(reply, error)
        return error, fault

    def _mend(self, error: LetheError, fault: Fault) -> tuple[LetheError, Fault]:
        """Changes a header that may be all that was refused."""
        origin, options = self.session._clock.origin, self.options
        if options.writes and not self.in_doubt and abs(origin - self.origin) > _CLOCK_SLACK:  # our clock is wrong
            self.origin, fault = origin, Fault.PASSING
            self.headers["Lethe-Not-After"] = self.session._not_after(self.deadline - elapsed())
        if error.code == "not_repeatable" and not options.writes and options.idempotency_key is None:
            # An earlier attempt has ended this renewal, and other records have come into its page since.
            self.headers["Idempotency-Key"], fault = _new_key(), Fault.PASSING
            error = UnavailableError("a renewal's reply was lost, and no time is left to read again")
        return error, fault

    def _rule_out(self, reply: Reply | NoReply, error: LetheError, fault: Fault) -> LetheError:
        """Gives the error that the call would now end with."""
        if fault is Fault.GATEWAY:
            self.ruled_out.add(self.endpoint)
        if error.code == "below_floor":
            self.fenced = error
        elif isinstance(reply, NoReply) or reply.status in _NO_VERDICT:
            # A gateway that says "unavailable" itself may still hold a lease, and serve the call after an election.
            if not says_unavailable(reply):
                self.silences.append(self.endpoint)
            error = self.fenced or error
        if error is self.fenced:
            # A straggler should exit, and not wait for a dead gateway. One silence may be that of an idle connection.
            self.ruled_out |= {each for each in self.silences if self.silences.count(each) > 1}
        return error

    def _rest_after(self, reply: Reply | NoReply, error: LetheError, fault: Fault) -> float:
        session, refused = self.session, _is_refused(reply)
        error = self._rule_out(reply, error, fault)
        if fault is Fault.REQUEST or len(self.ruled_out) == len(session._endpoints):
            raise final(error, self.in_doubt or self.hidden_copy)
        scope, retry_after = advice(reply) if refused and isinstance(reply, Reply) else (None, None)
        if not refused or scope == "server":  # any other refusal would only come by a longer way
            session._leaders.failed(self.endpoint, elapsed() - self.sent)
        moves_on = self.endpoint == session._current and scope in (None, "server")  # the others are alike everywhere
        session._current = session._next_gateway(session._current + moves_on, self.ruled_out)
        # The first retry is at once: most often an idle connection had been closed.
        rest: float = min(0.025 * 2**self.failures, 1) * random.uniform(0.5, 1) if self.failures or refused else 0.0
        self.failures += 1
        if refused:
            party = _parties(self.owner, self.endpoint, self.options)[scope in _SHARED_SCOPES]
            session._budget.refused(party, scope, elapsed())
            another_may_have_room = scope == "server" and self.failures < len(session._endpoints)
            if not another_may_have_room:
                rest = max(rest, (retry_after or 0) * random.uniform(1, 1.5))
        if elapsed() + rest + self.limits.least >= self.deadline:
            raise final(error, self.in_doubt or self.hidden_copy)
        return rest


def _is_refused(reply: Reply | NoReply) -> bool:
    return isinstance(reply, Reply) and reply.status == 429


def _parties(owner: str, endpoint: int, options: Options) -> tuple[Hashable, Hashable]:
    kind = options.writes, options.scans
    return ("owner", owner, kind), ("gateway", endpoint, kind)


def _new_key() -> str:
    return os.urandom(16).hex()


def _whole_ms(seconds: float) -> str:
    return str(math.ceil(seconds * 1000))


def _valid_ms(seconds: float) -> str:
    return _whole_ms(min(seconds, MAX_VALIDITY))


def _trusting(path: str | os.PathLike[str]) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=path)
    except OSError as error:  # which does not name the file
        raise ValueError(f"cannot read {path}: {error.strerror}; set ca or LETHE_TLS to the cluster's ca.crt") from None


def _setting(variable: str) -> str | None:
    """An empty variable is what a failed lookup gives, so it never stands for the default."""
    value = os.environ.get(variable)
    if value == "":
        raise ValueError(f"{variable} is empty; give it a value, or unset it")
    return value


def _check_url(url: str) -> str:
    parts = urlsplit(url)
    if "," in parts.netloc:
        raise ValueError("endpoint and LETHE_ENDPOINT take no commas; give several gateways as a list in endpoint")
    if (
        parts.scheme not in ("http", "https")
        or not parts.hostname
        or parts.port == 0
        or "@" in parts.netloc
        or parts.query
    ):
        raise ValueError("endpoint must be a gateway's URL with no user or query, such as http://127.0.0.1:7400")
    return url.rstrip("/")


def _check_header(name: str, text: str) -> str:
    if not (0 < len(text) <= 255 and text.isascii() and text.isprintable() and text == text.strip()):
        raise InvalidRequestError(f"{name} must be 1 to 255 printable ASCII characters, with no space at either end")
    return text
