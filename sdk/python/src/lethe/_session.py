"""Retries and validity, without I/O, so that the blocking and the asyncio client share them.

A call is a Plan: a generator that yields each request to send or time to sleep, is sent what came of it, and
returns the result.
"""

import json
import math
import os
import random
import secrets
import socket
import ssl
import sys
from collections.abc import Callable, Generator, Sequence
from contextlib import suppress
from contextvars import ContextVar
from datetime import UTC, datetime
from enum import Enum, auto
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

from msgspec import Struct

from ._budget import Budget
from ._clock import MAX_VALIDITY, ClusterClock, Validity, elapsed
from ._errors import (
    InvalidRequestError,
    LetheError,
    OutcomeUnknownError,
    OverloadedError,
    UnavailableError,
    error_for,
)
from ._json import Json, encode
from ._leaders import Leaders
from ._messages import DIRECT, ROUTE, VALID_FOR, NoReply, QuickRead, Reply, Request
from ._together import is_crowded_out

T = TypeVar("T")

_STORE_VERSION = 7  # a cluster with a higher store floor refuses this package
_MAX_LAPSES = 8
_SCAN_FACTOR = 6  # how many times longer than others a read that scans may take
_LEAST_ATTEMPT = 0.1  # seconds; a shorter one would mostly turn a refused write into one in doubt
_MAX_TIMEOUT = 300  # well inside the ten minutes for which the cluster remembers a write's id
_CLOCK_SLACK = 2  # seconds; a Date header is cut to whole ones

overtaken = ContextVar("overtaken", default=False)
"""Whether the call that now begins has waited for its turn while newer ones kept coming."""


class _Fault(Enum):
    """Where the cause of a failure lies."""

    PASSING = auto()  # any gateway may do better next time
    GATEWAY = auto()  # only another one may
    REQUEST = auto()  # none will


_FAULTS = {
    "overloaded": _Fault.PASSING,
    "unavailable": _Fault.PASSING,
    "outcome_unknown": _Fault.PASSING,
    "below_floor": _Fault.GATEWAY,  # during a drain, only those that already hold a lease serve an old version
}
# The cluster remembers these under the write's id, so they speak for every attempt at it.
_SETTLED = {"revision_mismatch", "stale_epoch", "owner_closed", "not_found", "expiry_required"}
# A proxy may have sent an earlier copy, which need not have got these.
_OF_ONE_COPY = {*_FAULTS, "unauthenticated"}
_PROXY_GOT_NO_REPLY = (502, 504)
_SHARED_SCOPES = ("tenant", "rate", "server")  # any other refusal holds back only its own owner's calls


class StrayReplyError(Exception):
    """A reply holds what its request did not ask for."""


Plan = Generator[Request | float, Any, T]


class Options(Struct):
    reads: bool = False
    writes: bool = False
    erases: bool = False
    renews: bool = False
    scans: bool = False
    new_path: bool = False  # a gateway that lacks it answers for all, since it serves only below the floor
    valid_for: float | None = None
    idempotency_key: str | None = None
    quick: QuickRead | None = None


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
            endpoint = os.environ.get("LETHE_ENDPOINT") or "http://127.0.0.1:7400"
        self._endpoints = [_check_url(url) for url in ([endpoint] if isinstance(endpoint, str) else endpoint)]
        if not self._endpoints:
            raise ValueError("endpoint is an empty list; give at least one gateway's URL")
        if not 0 < timeout <= _MAX_TIMEOUT:
            raise ValueError(f"timeout must be more than 0 and at most {_MAX_TIMEOUT} seconds")
        self._timeout = timeout
        if ca is None and (path := os.environ.get("LETHE_TLS")):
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
        if api_key := api_key or os.environ.get("LETHE_API_KEY"):
            self._headers["Authorization"] = "Bearer " + _check_header("api_key", api_key.strip())
        self._current = 0  # of the endpoints
        self._clock = ClusterClock()
        self._budget = Budget()
        self._leaders = Leaders(len(self._endpoints))

    def _call(self, path: str, body: Json, decode: Callable[[bytes, Validity], T], options: Options) -> Plan[T]:
        data, origin, headers = encode(body), self._clock.origin, self._headers_for(options)
        owner, kind = str(body.get("owner", "")), (options.writes, options.scans)
        allowed = self._timeout * (_SCAN_FACTOR if options.scans and not options.writes else 1)
        # A silent gateway must leave time to ask another.
        patience = allowed / 3 if (several := len(self._endpoints) > 1) else allowed
        least = min(_LEAST_ATTEMPT, allowed / 10)
        began = sent = elapsed()
        deadline = began + allowed
        in_doubt, extended, failures, lapses = False, False, 0, 0
        hidden_copy = False  # a doubt that changes only the call's error, and not how it retries
        ruled_out: set[int] = set()  # the gateways that cannot serve this call
        silences: tuple[int, ...] = ()  # the gateway of each attempt that got no answer
        fenced: LetheError | None = None
        # The budget counts first attempts, and those that follow a refusal for overload.
        counted = not options.erases
        if not several or (endpoint := self._leaders.gateway_for(owner)) is None:
            endpoint = self._current
        first = True
        while True:
            parties, quick = (("owner", owner, kind), ("gateway", endpoint, kind)), options.quick
            if not first:
                sent, quick = elapsed(), None
            first = False
            pays = counted and self._budget.in_use
            try:
                wait = pays and self._budget.take(parties, sent, deadline - sent - least, overtaken=overtaken.get())
            except OverloadedError as held_back:
                if hidden_copy:
                    raise _final(held_back, True) from held_back
                raise
            if wait:
                yield wait
                sent = elapsed()
            # Calls that begin together get the very same timeout, and so may travel together.
            timeout = patience if sent == began else min(patience, max(deadline - sent, least))
            url, headers["Lethe-Timeout-Ms"] = self._endpoints[endpoint], str(math.ceil(timeout * 1000))
            reply = yield Request(url + path, headers, data, timeout, lapses > 1, quick)
            if isinstance(reply, Reply):
                self._clock.observe(reply.headers.get("Lethe-Date"), sent)  # Date may be a proxy's
            refused = isinstance(reply, Reply) and reply.status == 429
            if counted and not refused and self._budget.in_use:
                self._budget.served(parties, elapsed())
            counted = refused and not options.erases and not in_doubt

            if isinstance(reply, Reply) and reply.status == 200:
                in_doubt = options.writes
                try:
                    validity = Validity(sent + int(reply.headers[VALID_FOR]) / 1000 if options.reads else math.inf)
                    result = decode(reply.body, validity)
                except (KeyError, TypeError, ValueError) as cause:
                    error, fault = _foreign(url, f"without {VALID_FOR} or the JSON expected"), _Fault.GATEWAY
                    error.__cause__ = cause
                except StrayReplyError:
                    error, fault = _foreign(url, "with another request's reply"), _Fault.GATEWAY
                else:
                    if owner and several:
                        self._leaders.answered(endpoint, owner, reply.headers.get(ROUTE))
                    if quick and reply.shared and is_crowded_out(result, quick):
                        continue
                    # An erase is acknowledged once the validities before it have run out, so
                    # nothing slow may come between this look at the clock and the caller.
                    if not validity.lapsed:
                        return result
                    if (lapses := lapses + 1) == _MAX_LAPSES or (extended and elapsed() >= deadline):
                        raise _final(lapse_error(), in_doubt)
                    headers[VALID_FOR] = _milliseconds(MAX_VALIDITY if lapses > 1 else 3 * (elapsed() - sent))
                    if not extended and (later := elapsed() + min(allowed, 1)) > deadline:
                        deadline, extended = later, True  # the cause may be a long pause
                    continue
            else:
                error, unsure, fault = _judge(reply, url)
                if options.new_path and _is_wrong_path(error):
                    raise error
                in_doubt = in_doubt or (unsure and options.writes)
                hidden_copy |= options.writes and _may_hide_a_copy(reply, error)

            if options.writes and not in_doubt and abs(self._clock.origin - origin) > _CLOCK_SLACK:
                # Our clock is wrong, and the not-after time may be all that was refused.
                origin, fault = self._clock.origin, _Fault.PASSING
                headers["Lethe-Not-After"] = self._not_after(deadline - elapsed())
            if error.code == "not_repeatable" and not options.writes and options.idempotency_key is None:
                # An earlier attempt has ended this renewal, and other records have come into its page since.
                headers["Idempotency-Key"], fault = secrets.token_hex(16), _Fault.PASSING
                error = UnavailableError("a renewal's reply was lost, and no time is left to read again")
            if fault is _Fault.GATEWAY:
                ruled_out.add(endpoint)
            if error.code == "below_floor":
                fenced = error
            elif isinstance(reply, NoReply) or reply.status in _PROXY_GOT_NO_REPLY:
                silences += (endpoint,)
                error = fenced or error
            if error is fenced:  # a straggler should exit, and not wait for a dead gateway
                ruled_out |= {each for each in silences if silences.count(each) > 1}  # once may be an idle connection
            if fault is _Fault.REQUEST or len(ruled_out) == len(self._endpoints):
                raise _final(error, in_doubt or hidden_copy)
            scope, retry_after = _advice(reply) if refused else (None, None)
            if not refused or scope == "server":  # any other refusal would only come by a longer way
                self._leaders.failed(endpoint, elapsed() - sent)
            moves_on = endpoint == self._current and scope in (None, "server")  # the others are alike everywhere
            self._current = self._next_gateway(self._current + moves_on, ruled_out)
            # The first retry is at once: most often an idle connection had been closed.
            rest = min(0.025 * 2**failures, 1) * random.uniform(0.5, 1) if failures or refused else 0.0
            if refused:
                self._budget.refused(parties[scope in _SHARED_SCOPES], scope, elapsed())
                if scope != "server" or failures + 1 >= len(self._endpoints):  # or else the next gateway may have room
                    rest = max(rest, (retry_after or 0) * random.uniform(1, 1.5))
            if elapsed() + rest + least >= deadline:
                raise _final(error, in_doubt or hidden_copy)
            failures += 1
            yield rest
            endpoint = self._next_gateway(self._current, ruled_out)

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
            headers[VALID_FOR] = _milliseconds(options.valid_for)
        if options.writes or options.renews:
            key = options.idempotency_key
            headers["Idempotency-Key"] = secrets.token_hex(16) if key is None else _check_header("idempotency_key", key)
        if options.writes:
            headers["Lethe-Not-After"] = self._not_after(self._timeout)
            headers["Connection"] = "keep-alive, lethe-direct"  # if no proxy changes it, a refusal has DIRECT
        return headers

    def _not_after(self, seconds: float) -> str:
        """Keeps an attempt that is stuck on its way from applying long after its call has given up."""
        return datetime.fromtimestamp(self._clock.origin + elapsed() + seconds + 2 * _CLOCK_SLACK, UTC).isoformat()


def lapse_error() -> LetheError:
    return UnavailableError(
        f"replies took longer than they may be relied on, which is {MAX_VALIDITY} s at most;"
        " ask for less at a time, and keep other work from blocking the event loop"
    )


def _judge(reply: Reply | NoReply, endpoint: str) -> tuple[LetheError, bool, _Fault]:
    """Gives an attempt's error, whether it may have applied all the same, and where the fault lies."""
    error: LetheError
    if isinstance(reply, NoReply):
        error = UnavailableError(f"no answer from the gateway at {endpoint}: {str(reply.cause) or 'timed out'}")
        error.__cause__ = reply.cause
        return error, reply.sent, _Fault.GATEWAY if reply.hopeless else _Fault.PASSING
    try:
        refusal = json.loads(reply.body)["error"]
        error = error_for(refusal["code"], refusal["message"])
    except (KeyError, TypeError, ValueError):
        error = _foreign(endpoint, f"HTTP {reply.status}")
    else:
        if isinstance(error, OverloadedError):
            error.scope, error.retry_after = _advice(reply)
        if _is_wrong_path(error):
            return error, False, _Fault.GATEWAY
        if type(error) is not LetheError:  # a code that is unknown here may be a proxy's
            return error, error.code == "outcome_unknown", _FAULTS.get(error.code, _Fault.REQUEST)
    passing = reply.status >= 500 or reply.status in (408, 429)
    return error, reply.status >= 500, _Fault.PASSING if passing else _Fault.GATEWAY


def _may_hide_a_copy(reply: Reply | NoReply, error: LetheError) -> bool:
    if isinstance(reply, NoReply) or DIRECT in reply.headers:
        return False
    proxys_own = isinstance(error, UnavailableError) and reply.status < 500  # so it has sent none
    return error.code in _OF_ONE_COPY and not proxys_own


def _is_wrong_path(error: LetheError) -> bool:
    """Every release of the gateway says so, under the code that also means that a memory is missing."""
    return error.code == "not_found" and str(error).startswith("there is no such path")


def _advice(reply: Reply) -> tuple[str | None, float | None]:
    """Gives whose share is full, and the seconds to stay away for. A proxy sends only the header."""
    with suppress(KeyError, TypeError, ValueError):
        refusal = json.loads(reply.body)["error"]
        return str(refusal["scope"]), refusal.get("retry_after_ms", 0) / 1000
    with suppress(KeyError, ValueError):
        return None, int(reply.headers["Retry-After"])
    return None, None


def _foreign(endpoint: str, how: str) -> LetheError:
    return UnavailableError(f"{endpoint} answered {how}, unlike a Lethe gateway; check the URL and any proxy")


def _final(error: LetheError, in_doubt: bool) -> LetheError:
    """A refusal of a later attempt says nothing of an earlier one whose answer was lost."""
    if not in_doubt or (error.code in _SETTLED and not _is_wrong_path(error)) or isinstance(error, OutcomeUnknownError):
        return error
    unknown = OutcomeUnknownError(f"the write may have been applied; its last attempt ended with: {error}")
    unknown.__cause__ = error
    return unknown


def _milliseconds(validity: float) -> str:
    return str(math.ceil(min(validity, MAX_VALIDITY) * 1000))


def _trusting(path: str | os.PathLike[str]) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=path)
    except OSError as error:  # which does not name the file
        raise ValueError(f"cannot read {path}: {error.strerror}; set ca or LETHE_TLS to the cluster's ca.crt") from None


def _check_url(url: str) -> str:
    parts = urlsplit(url)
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
