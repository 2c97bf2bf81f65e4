"""One exception for each error code."""

from typing import Any


class LetheError(Exception):
    """A refusal. The message may quote your own names, so think before you log it.

    A write that raises anything but OutcomeUnknownError was not applied.
    """

    code = "unknown"


class InvalidRequestError(LetheError):
    """The request is malformed."""

    code = "invalid_request"


class ExpiryRequiredError(LetheError):
    """A write gave no lifetime."""

    code = "expiry_required"


class TooLargeError(LetheError):
    """The request, or its reply, is over a limit."""

    code = "too_large"


class UnauthenticatedError(LetheError):
    """The API key is missing or unknown."""

    code = "unauthenticated"


class ForbiddenError(LetheError):
    """The caller may not do this."""

    code = "forbidden"


class BelowFloorError(LetheError):
    """This app version is below the fleet's floor."""

    code = "below_floor"


class NotFoundError(LetheError):
    """There is no such live memory, or no such receipt."""

    code = "not_found"


class RevisionMismatchError(LetheError):
    """The memory is not at ``if_revision``."""

    code = "revision_mismatch"


class StaleEpochError(LetheError):
    """Something of the owner's was erased after ``if_epoch``."""

    code = "stale_epoch"


class NameRetiredError(LetheError):
    """A migration has retired the name; the message gives the current one."""

    code = "name_retired"


class RollbackRefusedError(LetheError):
    """A rollback could not be proven safe."""

    code = "rollback_refused"


class OwnerClosedError(LetheError):
    """An erase has closed the owner. Drop the write, or call `reopen_owner` if they have come back."""

    code = "owner_closed"


class CursorLostError(LetheError):
    """The feed may have skipped erases. Read a page without a cursor, then check every copy against the store."""

    code = "cursor_lost"


class RecentlyErasedError(LetheError):
    """The write may be a retry from before an erase."""

    code = "recently_erased"


class NotRepeatableError(LetheError):
    """A read of a repeated batch may have been changed by the batch's writes. It is found in results, never raised."""

    code = "not_repeatable"


class NeedsFloorError(LetheError):
    """The feature needs a higher version floor."""

    code = "needs_floor"


class ConflictError(LetheError):
    """The request contradicts another, such as one with the same idempotency key."""

    code = "conflict"


class OverloadedError(LetheError):
    """The cluster turned the call away until its timeout, or turns away so many that the client held it back."""

    code = "overloaded"
    scope: str | None = None
    """Whose share is full, if that is known: "owner", "tenant", "rate", "shard", "node" or "server"."""
    retry_after: float | None = None
    """The seconds after which another try makes sense, if that is known."""


class UnavailableError(LetheError):
    """The call was not served before its timeout."""

    code = "unavailable"


class OutcomeUnknownError(LetheError):
    """The write may have been applied. Read it back, or repeat it under the same idempotency key."""

    code = "outcome_unknown"
    results: list[Any] | None = None
    """Of a batch whose writes were applied: each result, with a LetheError for each read that failed."""


_BY_CODE = {kind.code: kind for kind in LetheError.__subclasses__()}


def error_for(code: str, message: str) -> LetheError:
    """Keeps a code that is newer than this package, on a plain LetheError."""
    error = _BY_CODE.get(code, LetheError)(message)
    error.code = code
    return error
