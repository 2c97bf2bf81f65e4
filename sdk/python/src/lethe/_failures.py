"""What a failed attempt means for its call."""

import json
from contextlib import suppress
from enum import Enum, auto

from ._clock import MAX_VALIDITY
from ._errors import LetheError, OutcomeUnknownError, OverloadedError, UnavailableError, error_for
from ._messages import DIRECT, NoReply, Reply


class Fault(Enum):
    """Where the cause of a failure lies."""

    PASSING = auto()  # any gateway may do better next time
    GATEWAY = auto()  # only another one may
    REQUEST = auto()  # none will


_FAULTS = {
    "overloaded": Fault.PASSING,
    "unavailable": Fault.PASSING,
    "outcome_unknown": Fault.PASSING,
    "below_floor": Fault.GATEWAY,  # during a drain, only those that already hold a lease serve an old version
}
# The cluster remembers these under the write's id, so they speak for every attempt at it.
_SETTLED = {"revision_mismatch", "stale_epoch", "owner_closed", "not_found", "expiry_required"}
# A proxy may have sent an earlier copy, which need not have got these.
_OF_ONE_COPY = {*_FAULTS, "unauthenticated"}


def lapse_error() -> LetheError:
    return UnavailableError(
        f"replies took longer than they may be relied on, which is {MAX_VALIDITY} s at most;"
        " ask for less at a time, and keep other work from blocking the event loop"
    )


def judge(reply: Reply | NoReply, endpoint: str) -> tuple[LetheError, bool, Fault]:
    """Gives an attempt's error, whether it may have applied all the same, and where the fault lies."""
    error: LetheError
    if isinstance(reply, NoReply):
        error = UnavailableError(f"no answer from the gateway at {endpoint}: {str(reply.cause) or 'timed out'}")
        error.__cause__ = reply.cause
        return error, reply.sent, Fault.GATEWAY if reply.hopeless else Fault.PASSING
    try:
        refusal = json.loads(reply.body)["error"]
        error = error_for(refusal["code"], refusal["message"])
    except (KeyError, TypeError, ValueError):
        error = foreign(endpoint, f"HTTP {reply.status}")
    else:
        if isinstance(error, OverloadedError):
            error.scope, error.retry_after = advice(reply)
        if is_wrong_path(error):
            return error, False, Fault.GATEWAY
        if type(error) is not LetheError:  # a code that is unknown here may be a proxy's
            return error, error.code == "outcome_unknown", _FAULTS.get(error.code, Fault.REQUEST)
    passing = reply.status >= 500 or reply.status in (408, 429)
    return error, reply.status >= 500, Fault.PASSING if passing else Fault.GATEWAY


def may_hide_a_copy(reply: Reply | NoReply, error: LetheError) -> bool:
    if isinstance(reply, NoReply) or DIRECT in reply.headers:
        return False
    proxys_own = isinstance(error, UnavailableError) and reply.status < 500  # so it has sent none
    return error.code in _OF_ONE_COPY and not proxys_own


def says_unavailable(reply: Reply | NoReply) -> bool:
    """Whether a gateway has said so itself, and not a proxy in its place."""
    with suppress(KeyError, TypeError, ValueError):
        return isinstance(reply, Reply) and json.loads(reply.body)["error"]["code"] == "unavailable"
    return False


def is_wrong_path(error: LetheError) -> bool:
    """Every release of the gateway says so, under the code that also means that a memory is missing."""
    return error.code == "not_found" and str(error).startswith("there is no such path")


def advice(reply: Reply) -> tuple[str | None, float | None]:
    """Gives whose share is full, and the seconds to stay away for. A proxy sends only the header."""
    with suppress(KeyError, TypeError, ValueError):
        refusal = json.loads(reply.body)["error"]
        return str(refusal["scope"]), refusal.get("retry_after_ms", 0) / 1000
    with suppress(KeyError, ValueError):
        return None, int(reply.headers["Retry-After"])
    return None, None


def foreign(endpoint: str, how: str) -> LetheError:
    return UnavailableError(f"{endpoint} answered {how}, unlike a Lethe gateway; check the URL and any proxy")


def final(error: LetheError, in_doubt: bool) -> LetheError:
    """A refusal of a later attempt says nothing of an earlier one whose answer was lost."""
    if not in_doubt or (error.code in _SETTLED and not is_wrong_path(error)) or isinstance(error, OutcomeUnknownError):
        return error
    unknown = OutcomeUnknownError(f"the write may have been applied; its last attempt ended with: {error}")
    unknown.__cause__ = error
    return unknown
