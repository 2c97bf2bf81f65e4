// What a failed attempt means for its call.

import { MAX_VALIDITY_MS } from "./clock.js";
import * as errors from "./errors.js";
import type { Gateway, NoReply, Reply } from "./http.js";
import type { Json } from "./wire.js";

const { LetheError, OutcomeUnknownError, UnavailableError } = errors;

const FAULTS = new Map<string, Failure["fault"]>([
  ["overloaded", "passing"],
  ["unavailable", "passing"],
  ["outcome_unknown", "passing"],
  ["below_floor", "gateway"], // during a drain, only those that already hold a lease serve an old version
]);
// The cluster remembers these under the write's id, so they speak for every attempt at it.
const SETTLED = new Set(["revision_mismatch", "stale_epoch", "owner_closed", "not_found", "expiry_required"]);
// A proxy may have sent an earlier copy, which need not have got these.
const OF_ONE_COPY = new Set([...FAULTS.keys(), "unauthenticated"]);
const BY_CODE = new Map(Object.values(errors).map((kind) => [new kind().code, kind]));

export interface Failure {
  error: Error;
  /** Whether the attempt may have applied all the same. */
  unsure: boolean;
  /** Whether a proxy's earlier copy may have. That changes only the call's error, and not how it retries. */
  hidesCopy?: boolean;
  /** After a passing one any gateway may do better, after the gateway's only another, and after the request's none. */
  fault: "passing" | "gateway" | "request";
}

export function lapseError(): Error {
  return new UnavailableError(
    `replies took longer than they may be relied on, which is ${MAX_VALIDITY_MS} ms at most;` +
      " ask for less at a time, and keep other work from blocking the event loop",
  );
}

export function judge(reply: Reply | NoReply, gateway: Gateway): Failure {
  if ("cause" in reply) {
    const { cause } = reply;
    const why = cause.message || (cause as NodeJS.ErrnoException).code;
    const error = new UnavailableError(`no answer from the gateway at ${gateway.url}: ${why}`, { cause });
    return { error, unsure: reply.sent, fault: reply.hopeless ? "gateway" : "passing" };
  }
  const error = refusalIn(reply.body);
  if (error instanceof errors.OverloadedError) Object.assign(error, adviceIn(reply));
  if (error && isWrongPath(error)) return { error, unsure: false, fault: "gateway" };
  // A code that is unknown here may be a proxy's.
  if (error && BY_CODE.has(error.code)) {
    const hidesCopy = OF_ONE_COPY.has(error.code) && !reply.headers["lethe-direct"];
    return { error, unsure: error.code === "outcome_unknown", hidesCopy, fault: FAULTS.get(error.code) ?? "request" };
  }
  const { status } = reply;
  const fault = status >= 500 || status === 408 || status === 429 ? "passing" : "gateway";
  return { error: error ?? foreign(gateway, `HTTP ${status}`), unsure: status >= 500, fault };
}

/** Keeps a code that is newer than this package, on a plain LetheError. */
export function errorFor({ code, message }: { code: string; message: string }): errors.LetheError {
  return Object.assign(new (BY_CODE.get(code) ?? LetheError)(message), { code });
}

/** An unknown refusal's code is a stranger's text. */
export const knownCodeOf = (error: unknown) =>
  error instanceof LetheError && BY_CODE.has(error.code) ? error.code : undefined;

export function refusalIn(body: string): errors.LetheError | undefined {
  try {
    const { code, message } = (JSON.parse(body) as { error: { code: unknown; message: string } }).error;
    if (typeof code === "string") return errorFor({ code, message });
  } catch {
    return undefined;
  }
}

/** Gives whose share is full, and how long to stay away for. A proxy sends only the header. */
export function adviceIn({ body, headers }: Reply): { scope?: string; retryAfterMs?: number } {
  try {
    const { scope, retry_after_ms: ms } = (JSON.parse(body) as { error: Json }).error;
    if (typeof scope === "string") return { scope, retryAfterMs: Number(ms) || 0 };
  } catch {
    // not a gateway's JSON
  }
  const seconds = Number(headers["retry-after"]);
  return seconds >= 0 ? { retryAfterMs: 1000 * seconds } : {};
}

export function foreign(gateway: Gateway, how: string, cause?: unknown): Error {
  return new UnavailableError(`${gateway.url} answered ${how}, unlike a Lethe gateway; check the URL and any proxy`, {
    cause,
  });
}

/** A refusal of a later attempt says nothing of an earlier one whose answer was lost. */
export function final(cause: Error, inDoubt: boolean): Error {
  const settled = cause instanceof LetheError && SETTLED.has(cause.code) && !isWrongPath(cause);
  return !inDoubt || settled || cause instanceof OutcomeUnknownError ? cause : unknownAfter(cause);
}

/** Every release of the gateway says so, under the code that also means that a memory is missing. */
export const isWrongPath = ({ code, message }: errors.LetheError) =>
  code === "not_found" && message.startsWith("there is no such path");

export function unknownAfter(cause: Error): Error {
  return new OutcomeUnknownError(`the write may have been applied; its last attempt ended with ${String(cause)}`, {
    cause,
  });
}
