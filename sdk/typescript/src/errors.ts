/**
 * A refusal. The message may quote your own names, so think before you log it.
 * A write that throws anything but {@link OutcomeUnknownError} was not applied.
 */
export class LetheError extends Error {
  override readonly name: string = this.constructor.name;
  readonly code: string = "unknown";
}

/** The request is malformed. */
export class InvalidRequestError extends LetheError {
  override readonly code = "invalid_request";
}

/** A write gave no lifetime. */
export class ExpiryRequiredError extends LetheError {
  override readonly code = "expiry_required";
}

/** The request, or its reply, is over a limit. */
export class TooLargeError extends LetheError {
  override readonly code = "too_large";
}

/** The API key is missing or unknown. */
export class UnauthenticatedError extends LetheError {
  override readonly code = "unauthenticated";
}

/** The caller may not do this. */
export class ForbiddenError extends LetheError {
  override readonly code = "forbidden";
}

/** This app version is below the fleet's floor. */
export class BelowFloorError extends LetheError {
  override readonly code = "below_floor";
}

/** There is no such live memory, or no such receipt. */
export class NotFoundError extends LetheError {
  override readonly code = "not_found";
}

/** The memory is not at `ifRevision`. */
export class RevisionMismatchError extends LetheError {
  override readonly code = "revision_mismatch";
}

/** Something of the owner's was erased after `ifEpoch`. */
export class StaleEpochError extends LetheError {
  override readonly code = "stale_epoch";
}

/** A migration has retired the name; the message gives the current one. */
export class NameRetiredError extends LetheError {
  override readonly code = "name_retired";
}

/** A rollback could not be proven safe. */
export class RollbackRefusedError extends LetheError {
  override readonly code = "rollback_refused";
}

/** An erase has closed the owner. Drop the write, or call `reopenOwner` if they have come back. */
export class OwnerClosedError extends LetheError {
  override readonly code = "owner_closed";
}

/** The write may be a retry from before an erase. */
export class RecentlyErasedError extends LetheError {
  override readonly code = "recently_erased";
}

/** A read of a repeated batch may have been changed by the batch's writes. It is found in results, never thrown. */
export class NotRepeatableError extends LetheError {
  override readonly code = "not_repeatable";
}

/** The feed may have skipped erases. Read a page without a cursor, then check every copy against the store. */
export class CursorLostError extends LetheError {
  override readonly code = "cursor_lost";
}

/** The feature needs a higher version floor. */
export class NeedsFloorError extends LetheError {
  override readonly code = "needs_floor";
}

/** The request contradicts another, such as one with the same idempotency key. */
export class ConflictError extends LetheError {
  override readonly code = "conflict";
}

/** The cluster turned the call away until its timeout, or turns away so many that the client held it back. */
export class OverloadedError extends LetheError {
  override readonly code = "overloaded";
  /** Whose share is full, if that is known: "owner", "tenant", "rate", "shard", "node" or "server". */
  declare scope?: string;
  /** After how long another try makes sense, if that is known. */
  declare retryAfterMs?: number;
}

/** The call was not served before its timeout. */
export class UnavailableError extends LetheError {
  override readonly code = "unavailable";
}

/** The write may have been applied. Read it back, or repeat it under the same idempotency key. */
export class OutcomeUnknownError extends LetheError {
  override readonly code = "outcome_unknown";
  /** Of a batch whose writes were applied: each result, with a {@link LetheError} for each read that failed. */
  declare results?: unknown[];
}
