// Retries and validity.

import { Buffer } from "node:buffer";
import { randomUUID } from "node:crypto";
import { readFileSync, statSync } from "node:fs";
import { hostname } from "node:os";
import { basename, join } from "node:path";
import { performance } from "node:perf_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { Budget } from "./budget.js";
import { ClusterClock, MAX_VALIDITY_MS, Stopwatch, Validity } from "./clock.js";
import * as errors from "./errors.js";
import { Gateway, type Headers, type NoReply, type Reply } from "./http.js";
import { parse, stringify } from "./json.js";
import { Leaders } from "./leaders.js";
import { type QuickRead, Together } from "./together.js";
import { Turns } from "./turns.js";
import type { CallOptions, ClientOptions } from "./types.js";
import { type Decode, type Json, StrayReply } from "./wire.js";

const { InvalidRequestError, LetheError, OutcomeUnknownError, TooLargeError, UnavailableError } = errors;

const VALID_FOR = "lethe-valid-for-ms";
const CALLS_AT_ONCE = 64;
const OVERTAKEN_AFTER_MS = 150;
const MAX_BODY = 8 << 20;
const LEAST_ATTEMPT_MS = 100; // a shorter one would mostly turn a refused write into one in doubt
const MAX_LAPSES = 8;
const SCAN_FACTOR = 6; // how many times longer than others a read that scans may take
const MAX_TIMEOUT_MS = 300_000; // well inside the ten minutes for which the cluster remembers a write's id
const STORE_VERSION = 7; // a cluster with a higher store floor refuses this package
const CLOCK_SLACK_MS = 2000; // a Date header is cut to whole seconds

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
const PROXY_GOT_NO_REPLY = new Set([502, 504]);
const SHARED_SCOPES = new Set<unknown>(["tenant", "rate", "server"]); // any other refusal holds back only its own owner's calls
const BY_CODE = new Map(Object.values(errors).map((kind) => [new kind().code, kind]));

/** The request as a whole is over the limit, and was not sent. */
export class BodyTooLargeError extends TooLargeError {
  override readonly name = TooLargeError.name;
}

export interface Kind {
  reads?: boolean;
  writes?: boolean;
  erases?: boolean;
  renews?: boolean;
  scans?: boolean;
  /** A gateway that lacks the path answers for all, since it serves only below the floor. */
  newPath?: boolean;
  /** Set if it may travel with others. */
  quick?: QuickRead;
}

interface Call<T> {
  path: string;
  body: Json;
  data: string;
  decode: Decode<T>;
  kind: Kind;
  options: CallOptions;
  /** Whether it has waited for its turn while newer calls kept coming. */
  overtaken: boolean;
}

interface Failure {
  error: Error;
  /** Whether the attempt may have applied all the same. */
  unsure: boolean;
  /** Whether a proxy's earlier copy may have. That changes only the call's error, and not how it retries. */
  hidesCopy?: boolean;
  /** After a passing one any gateway may do better, after the gateway's only another, and after the request's none. */
  fault: "passing" | "gateway" | "request";
}

/** A client's settings, and what it has learned of its gateways. */
export class Session {
  readonly #gateways: Gateway[];
  readonly #leaders: Leaders;
  readonly #together = new Together();
  readonly #timeoutMs: number;
  readonly #turns = new Turns(CALLS_AT_ONCE);
  readonly #budget = new Budget();
  readonly #arrivals: number[] = []; // of the newest calls
  readonly #clock = new ClusterClock();
  #current = 0; // of the gateways

  constructor(options: ClientOptions) {
    const endpoint = options.endpoint ?? (process.env.LETHE_ENDPOINT || "http://127.0.0.1:7400");
    const ca = options.ca ?? authorityFromEnvironment();
    this.#timeoutMs = options.timeoutMs ?? 10_000;
    if (!(this.#timeoutMs > 0 && this.#timeoutMs <= MAX_TIMEOUT_MS)) {
      throw new RangeError(`timeoutMs must be more than 0 and at most ${MAX_TIMEOUT_MS}`);
    }
    const program = `${basename(process.argv[1] ?? "node")}@${hostname()}`.replace(/[^!-~]/g, "?").slice(0, 200);
    const headers: Headers = { "content-type": "application/json", "lethe-store-version": String(STORE_VERSION) };
    headers["lethe-process"] = checkHeader("process", options.process ?? `${program}:${process.pid}`);
    if (options.version !== undefined)
      headers["lethe-protocol-version"] = checkHeader("version", String(options.version));
    const apiKey = options.apiKey || process.env.LETHE_API_KEY;
    if (apiKey) headers.authorization = "Bearer " + checkHeader("apiKey", apiKey.trim());
    this.#gateways = [endpoint].flat().map((url) => new Gateway(url, headers, ca));
    if (this.#gateways.length === 0) throw new TypeError("endpoint is an empty list; give at least one gateway's URL");
    this.#leaders = new Leaders(this.#gateways.length);
  }

  async call<T>(path: string, body: Json, decode: Decode<T>, kind: Kind, options: CallOptions): Promise<T> {
    const data = serialize(body);
    const arrival = performance.now();
    if (this.#arrivals.push(arrival) > CALLS_AT_ONCE) this.#arrivals.shift();
    options.signal?.throwIfAborted();
    // A call waits here before its clocks start, or a long queue would use up each reply's validity.
    if (!this.#turns.takeIfFree()) await this.#turns.wait(options.signal);
    try {
      const overtaken = this.#arrivals[0]! - arrival > OVERTAKEN_AFTER_MS;
      return await this.#attempts({ path, body, data, decode, kind, options, overtaken });
    } finally {
      this.#turns.give();
    }
  }

  close(): void {
    for (const gateway of this.#gateways) gateway.close();
  }

  async #attempts<T>(call: Call<T>): Promise<T> {
    const { writes = false, scans, erases, quick } = call.kind;
    const { signal, idempotencyKey } = call.options;
    const headers = this.#headersFor(call.kind, call.options);
    const owner = typeof call.body.owner === "string" ? call.body.owner : "";
    const allowed = this.#timeoutMs * (scans && !writes ? SCAN_FACTOR : 1);
    // A silent gateway must leave time to ask another.
    const patience = this.#gateways.length === 1 ? allowed : allowed / 3;
    const least = Math.min(LEAST_ATTEMPT_MS, allowed / 10);
    const began = new Stopwatch();
    let deadline = allowed;
    let origin = this.#clock.origin;
    let inDoubt = false;
    let hiddenCopy = false;
    let failures = 0;
    let lapses = 0;
    const ruledOut = new Set<number>(); // the gateways that cannot serve this call
    const silences = this.#gateways.map(() => 0); // how often each has not answered
    let fenced: Error | undefined;
    const kind = writes ? "write" : scans ? "scan" : "read";
    // The budget counts first attempts, and those that follow a refusal for overload.
    let counted = !erases;
    for (;;) {
      const leader = failures ? undefined : this.#leaders.gatewayFor(owner);
      const current = leader ?? this.#nextGateway(this.#current, ruledOut);
      const gateway = this.#gateways[current]!;
      const parties: [string, string] = [`${kind} of ${owner}`, `${kind} at ${current}`];
      let wait;
      try {
        wait =
          counted &&
          this.#budget.take(parties, performance.now(), deadline - began.ms - least, call.overtaken && !failures);
        if (wait) await sleep(wait, undefined, { signal }).catch(() => signal?.throwIfAborted());
      } catch (cause) {
        throw hiddenCopy ? unknownAfter(cause as Error) : cause;
      }
      // Calls that begin together get the very same timeout, and so may travel together.
      const first = !(failures || lapses || wait);
      const sent = first ? began : new Stopwatch();
      const timeout = first ? patience : Math.min(patience, Math.max(deadline - began.ms, least));
      headers["lethe-timeout-ms"] = String(Math.ceil(timeout));
      const share = first && quick && (await this.#together.join(gateway, quick, headers, timeout, signal));
      const reply = share || (await gateway.post(call.path, headers, call.data, timeout - sent.ms, signal));
      if ("status" in reply) this.#clock.observe(reply.headers["lethe-date"], sent); // Date may be a proxy's
      const refused = "status" in reply && reply.status === 429;
      if (counted && !refused) this.#budget.served(parties, performance.now());
      counted = refused && !erases && !inDoubt;
      const outcome =
        "status" in reply && reply.status === 200 ? accept(reply, gateway, sent, call) : judge(reply, gateway);

      if ("result" in outcome) {
        if (owner && this.#gateways.length > 1) this.#leaders.answered(current, owner, outcome.route);
        inDoubt = writes;
        // An erase is acknowledged once the validities before it have run out, so
        // nothing slow may come between this look at the clock and the caller.
        if (!outcome.validity.lapsed) return outcome.result;
        const extended = deadline > allowed; // once, as the cause may be a long pause
        if (++lapses === MAX_LAPSES || (extended && began.ms >= deadline)) throw final(lapseError(), inDoubt);
        headers[VALID_FOR] = wholeMs(lapses > 1 ? MAX_VALIDITY_MS : 3 * sent.ms);
        if (!extended) deadline = Math.max(deadline, began.ms + Math.min(allowed, 1000));
        continue;
      }

      if (call.kind.newPath && outcome.error instanceof LetheError && isWrongPath(outcome.error)) throw outcome.error;
      if (outcome.error instanceof errors.NotRepeatableError && !writes && idempotencyKey === undefined) {
        // An earlier attempt has ended this renewal, and other records have come into its page since.
        [headers["idempotency-key"], outcome.fault] = [randomUUID(), "passing"];
        outcome.error = new errors.UnavailableError("a renewal's reply was lost, and no time is left to read again");
      }
      if (outcome.error instanceof errors.BelowFloorError) {
        fenced = outcome.error;
      } else if ("cause" in reply || PROXY_GOT_NO_REPLY.has(reply.status)) {
        silences[current]!++;
        outcome.error = fenced ?? outcome.error;
      }
      const { error, unsure, hidesCopy = false, fault } = outcome;
      inDoubt ||= unsure && writes;
      hiddenCopy ||= hidesCopy && writes;
      // If our clock is wrong, the not-after time may be all that was refused.
      const skewed = writes && !inDoubt && Math.abs(this.#clock.origin - origin) > CLOCK_SLACK_MS;
      if (skewed) [origin, headers["lethe-not-after"]] = [this.#clock.origin, this.#notAfter(deadline - began.ms)];
      // The first retry is at once: most often an idle connection had been closed.
      let rest = failures++ || refused ? Math.min(25 * 2 ** (failures - 1), 1000) * (1 - Math.random() / 2) : 0;
      const { scope, retryAfterMs = 0 } = refused ? adviceIn(reply) : {};
      if (refused) {
        this.#budget.refused(parties[SHARED_SCOPES.has(scope) ? 1 : 0], scope, performance.now());
        const anotherMayHaveRoom = scope === "server" && failures < this.#gateways.length;
        if (!anotherMayHaveRoom) rest = Math.max(rest, retryAfterMs * (1 + Math.random() / 2));
      }
      if (!signal?.aborted) {
        if (fault === "gateway") ruledOut.add(current);
        // A straggler should exit, and not wait for a dead gateway. One silence may be that of an idle connection.
        if (error === fenced) silences.forEach((count, each) => count > 1 && ruledOut.add(each));
        if ((fault === "request" && !skewed) || ruledOut.size === this.#gateways.length)
          throw final(error, inDoubt || hiddenCopy);
        if (fault !== "request") {
          // Any other refusal would only come by a longer way.
          if (!refused || scope === "server") this.#leaders.failed(current, sent.ms);
          const alikeEverywhere = scope !== undefined && scope !== "server";
          if (current === this.#current && !alikeEverywhere) this.#current = this.#nextGateway(current + 1, ruledOut);
        }
        if (began.ms + rest + least >= deadline) throw final(error, inDoubt || hiddenCopy);
        await sleep(rest, undefined, { signal }).catch(() => {});
      }
      // The reason may be any error, even the cluster's word on another write.
      if (signal?.aborted)
        throw inDoubt || hiddenCopy ? unknownAfter(signal.reason as Error) : (signal.reason as Error);
    }
  }

  #nextGateway(first: number, ruledOut: Set<number>): number {
    while (ruledOut.has(first % this.#gateways.length)) first++;
    return first % this.#gateways.length;
  }

  #headersFor({ writes, renews }: Kind, { validForMs, idempotencyKey }: CallOptions): Headers {
    const headers: Headers = {};
    if (validForMs !== undefined) headers[VALID_FOR] = wholeMs(validForMs);
    if (writes || renews) headers["idempotency-key"] = checkHeader("idempotencyKey", idempotencyKey ?? randomUUID());
    if (writes) headers["lethe-not-after"] = this.#notAfter(this.#timeoutMs);
    if (writes) headers.connection = "keep-alive, lethe-direct"; // if no proxy changes it, a refusal says so
    return headers;
  }

  /** Keeps an attempt that is stuck on its way from applying long after its call has given up. */
  #notAfter(ms: number): string {
    return new Date(this.#clock.origin + performance.now() + ms + 2 * CLOCK_SLACK_MS).toISOString();
  }
}

export function lapseError(): Error {
  return new UnavailableError(
    `replies took longer than they may be relied on, which is ${MAX_VALIDITY_MS} ms at most;` +
      " ask for less at a time, and keep other work from blocking the event loop",
  );
}

function granted(reply: Reply): number {
  const ms = Number(reply.headers[VALID_FOR]);
  if (!Number.isFinite(ms)) throw new TypeError("the reply has no validity");
  return ms;
}

function accept<T>(
  reply: Reply,
  gateway: Gateway,
  sent: Stopwatch,
  { kind, decode, body }: Call<T>,
): { result: T; validity: Validity; route?: string } | Failure {
  try {
    const validity = new Validity(sent, kind.reads ? granted(reply) : Infinity);
    const result = decode(reply.parsed ?? (parse(reply.body) as Json), validity, body);
    return { result, validity, route: reply.headers["lethe-route"] };
  } catch (cause) {
    const how =
      cause instanceof StrayReply ? "with another request's reply" : "without Lethe-Valid-For-Ms or the JSON expected";
    return { error: foreign(gateway, how, cause), unsure: true, fault: "gateway" };
  }
}

function judge(reply: Reply | NoReply, gateway: Gateway): Failure {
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

function refusalIn(body: string): errors.LetheError | undefined {
  try {
    const { code, message } = (JSON.parse(body) as { error: { code: unknown; message: string } }).error;
    if (typeof code === "string") return errorFor({ code, message });
  } catch {
    return undefined;
  }
}

/** Gives whose share is full, and how long to stay away for. A proxy sends only the header. */
function adviceIn({ body, headers }: Reply): { scope?: string; retryAfterMs?: number } {
  try {
    const { scope, retry_after_ms: ms } = (JSON.parse(body) as { error: Json }).error;
    if (typeof scope === "string") return { scope, retryAfterMs: Number(ms) || 0 };
  } catch {
    // not a gateway's JSON
  }
  const seconds = Number(headers["retry-after"]);
  return seconds >= 0 ? { retryAfterMs: 1000 * seconds } : {};
}

function foreign(gateway: Gateway, how: string, cause?: unknown): Error {
  return new UnavailableError(`${gateway.url} answered ${how}, unlike a Lethe gateway; check the URL and any proxy`, {
    cause,
  });
}

/** A refusal of a later attempt says nothing of an earlier one whose answer was lost. */
function final(cause: Error, inDoubt: boolean): Error {
  const settled = cause instanceof LetheError && SETTLED.has(cause.code) && !isWrongPath(cause);
  return !inDoubt || settled || cause instanceof OutcomeUnknownError ? cause : unknownAfter(cause);
}

/** Every release of the gateway says so, under the code that also means that a memory is missing. */
const isWrongPath = ({ code, message }: errors.LetheError) =>
  code === "not_found" && message.startsWith("there is no such path");

function unknownAfter(cause: Error): Error {
  return new OutcomeUnknownError(`the write may have been applied; its last attempt ended with ${String(cause)}`, {
    cause,
  });
}

function serialize(body: Json): string {
  let data;
  try {
    data = stringify(body);
  } catch (cause) {
    throw new InvalidRequestError(`the request cannot be written as JSON: ${(cause as Error).message}`, { cause });
  }
  // A gateway would hang up on it, which leaves a write in doubt.
  const bytes = Buffer.byteLength(data);
  if (bytes > MAX_BODY) {
    throw new BodyTooLargeError(`the request has ${bytes} bytes, and the limit is ${MAX_BODY}; send less at a time`);
  }
  return data;
}

const wholeMs = (validity: number) => String(Math.ceil(Math.min(validity, MAX_VALIDITY_MS)));

function authorityFromEnvironment(): Uint8Array | undefined {
  const path = process.env.LETHE_TLS;
  try {
    return path ? readFileSync(statSync(path).isDirectory() ? join(path, "ca.crt") : path) : undefined;
  } catch (cause) {
    throw new TypeError(`cannot read ${String(path)}; set LETHE_TLS to the cluster's ca.crt`, { cause });
  }
}

function checkHeader(name: string, text: string): string {
  if (!/^[ -~]{1,255}$/.test(text) || text !== text.trim()) {
    throw new InvalidRequestError(`${name} must be 1 to 255 printable ASCII characters, with no space at either end`);
  }
  return text;
}
