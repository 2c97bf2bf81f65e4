// Attempts and validity.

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
import {
  adviceIn,
  type Failure,
  final,
  foreign,
  isWrongPath,
  judge,
  lapseError,
  refusalIn,
  unknownAfter,
} from "./failures.js";
import { parse, stringify } from "./json.js";
import { Leaders } from "./leaders.js";
import { CALL_OPTIONS, checkOptions, CLIENT_OPTIONS, setting } from "./options.js";
import { type QuickRead, Together } from "./together.js";
import { type CallSpan, startSpan } from "./tracing.js";
import { Turns } from "./turns.js";
import type { CallOptions, ClientOptions } from "./types.js";
import { type Decode, type Json, StrayReply } from "./wire.js";

const { InvalidRequestError, LetheError, TooLargeError } = errors;

const VALID_FOR = "lethe-valid-for-ms";
const TIMEOUT = "lethe-timeout-ms";
const CALLS_AT_ONCE = 64;
const OVERTAKEN_AFTER_MS = 150;
const MAX_BODY = 8 << 20;
const LEAST_ATTEMPT_MS = 100; // a shorter one would mostly turn a refused write into one in doubt
const MAX_LAPSES = 8;
const SCAN_FACTOR = 6; // how many times longer than others a read that scans may take
const MAX_TIMEOUT_MS = 300_000; // well inside the ten minutes for which the cluster remembers a write's id
const STORE_VERSION = 8; // a cluster with a higher store floor refuses this package
const CLOCK_SLACK_MS = 2000; // a Date header is cut to whole seconds

const NO_VERDICT = new Set([502, 503, 504]);
const SHARED_SCOPES = new Set<unknown>(["tenant", "rate", "server"]); // any other refusal holds back only its own owner's calls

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

/** How long a kind of call may take. */
class Limits {
  readonly patience: number;
  readonly least: number;
  /** Calls that begin together get the very same timeout, and so may travel together. */
  readonly headers: Readonly<Headers>;

  constructor(
    readonly allowed: number,
    gateways: number,
  ) {
    this.patience = gateways === 1 ? allowed : allowed / 3; // a silent gateway must leave time to ask another
    this.least = Math.min(LEAST_ATTEMPT_MS, allowed / 10);
    this.headers = { [TIMEOUT]: String(Math.ceil(this.patience)) };
  }
}

/** A call, with the terms of its latest attempt. */
interface Call<T> {
  readonly body: Json;
  readonly owner: string;
  readonly decode: Decode<T>;
  readonly kind: Kind;
  readonly options: CallOptions;
  readonly limits: Limits;
  readonly began: Stopwatch;
  /** The cluster's clock that the not-after time was made from. */
  origin: number;
  deadline: number;
  gateway: number;
  sent: Stopwatch;
  timeout: number;
  headers: Readonly<Headers>;
  /** The budget counts first attempts, and those that follow a refusal for overload. */
  counted: boolean;
}

/** What a call knows of its attempts that have missed. */
class Misses {
  inDoubt = false;
  hiddenCopy = false;
  failures = 0;
  lapses = 0;
  fenced: Error | undefined;
  /** The gateways that cannot serve the call. */
  readonly ruledOut = new Set<number>();
  /** The gateway of each attempt that got no answer. */
  readonly silences: number[] = [];

  get mayHaveApplied(): boolean {
    return this.inDoubt || this.hiddenCopy;
  }
}

/** Why an attempt has brought no result. Without a failure, its reply has lapsed. */
class Miss {
  constructor(readonly failure?: Failure) {}
}

/** A client's settings, and what it has learned of its gateways. */
export class Session {
  readonly endpoints: readonly string[];
  readonly #gateways: Gateway[];
  readonly #leaders: Leaders;
  readonly #together = new Together();
  readonly #timeoutMs: number;
  readonly #limits: Limits;
  readonly #scanLimits: Limits;
  readonly #turns = new Turns(CALLS_AT_ONCE);
  readonly #budget = new Budget();
  readonly #arrivals = new Float64Array(CALLS_AT_ONCE); // of the newest calls, in a ring
  #calls = 0;
  readonly #clock = new ClusterClock();
  #current = 0; // of the gateways

  constructor(options: ClientOptions) {
    checkOptions(options, CLIENT_OPTIONS);
    const endpoint = options.endpoint ?? setting("LETHE_ENDPOINT") ?? "http://127.0.0.1:7400";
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
    const apiKey = options.apiKey ?? setting("LETHE_API_KEY");
    if (apiKey !== undefined) headers.authorization = "Bearer " + checkHeader("apiKey", apiKey.trim());
    this.endpoints = [endpoint].flat();
    this.#gateways = this.endpoints.map((url) => new Gateway(url, headers, ca));
    if (this.#gateways.length === 0) throw new TypeError("endpoint is an empty list; give at least one gateway's URL");
    this.#leaders = new Leaders(this.#gateways.length);
    this.#limits = new Limits(this.#timeoutMs, this.#gateways.length);
    this.#scanLimits = new Limits(this.#timeoutMs * SCAN_FACTOR, this.#gateways.length);
  }

  /** Most calls end with their first attempt, so all that a retry needs is made only after a miss. */
  async call<T>(path: string, body: Json, decode: Decode<T>, kind: Kind, options: CallOptions): Promise<T> {
    checkOptions(options, CALL_OPTIONS);
    const data = serialize(body);
    const { signal } = options;
    let began = new Stopwatch();
    let overtaken = false;
    this.#arrivals[this.#calls++ % CALLS_AT_ONCE] = began.start;
    signal?.throwIfAborted();
    if (!this.#turns.takeIfFree()) {
      // A call waits here before its clocks start, or a long queue would use up each reply's validity.
      await this.#turns.wait(signal);
      overtaken = this.#arrivals[this.#calls % CALLS_AT_ONCE]! - began.start > OVERTAKEN_AFTER_MS;
      began = new Stopwatch();
    }
    let span: CallSpan | undefined;
    try {
      span = startSpan(path, data);
      const call = this.#begin(body, span?.endingIn(decode) ?? decode, kind, options, began);
      const wait = this.#budget.inUse && this.#pay(call, overtaken);
      if (wait) await this.#waitForBudget(call, wait);
      const gateway = this.#gateways[call.gateway]!;
      const share =
        !wait && kind.quick && (await this.#together.join(gateway, kind.quick, call.headers, call.timeout, signal));
      let reply = share || (await gateway.post(path, call.headers, data, call.timeout - call.sent.ms, signal));
      let misses: Misses | undefined;
      for (;;) {
        if (span) span.attempts++;
        const outcome = this.#accept(call, reply);
        if (!(outcome instanceof Miss)) return outcome;
        await this.#prepareRetry(call, (misses ??= new Misses()), reply, outcome);
        reply = await this.#gateways[call.gateway]!.post(path, call.headers, data, call.timeout, signal);
      }
    } catch (error) {
      span?.fail(error, signal);
      throw error;
    } finally {
      this.#turns.give();
    }
  }

  close(): void {
    for (const gateway of this.#gateways) gateway.close();
  }

  #begin<T>(body: Json, decode: Decode<T>, kind: Kind, options: CallOptions, began: Stopwatch): Call<T> {
    const owner = typeof body.owner === "string" ? body.owner : "";
    const limits = kind.scans && !kind.writes ? this.#scanLimits : this.#limits;
    const isPlain = !kind.writes && !kind.renews && options.validForMs === undefined;
    return {
      body,
      owner,
      decode,
      kind,
      options,
      limits,
      began,
      origin: kind.writes ? this.#clock.origin : 0,
      deadline: limits.allowed,
      gateway: this.#leaders.gatewayFor(owner) ?? this.#current,
      sent: began,
      timeout: limits.patience,
      headers: isPlain ? limits.headers : this.#headersFor(kind, options, limits),
      counted: !kind.erases,
    };
  }

  /** Every result passes here, whichever attempt has brought it. */
  #accept<T>(call: Call<T>, reply: Reply | NoReply): T | Miss {
    const gateway = this.#gateways[call.gateway]!;
    if (this.#budget.inUse && call.counted && !isRefused(reply))
      this.#budget.served(partiesOf(call), performance.now());
    if ("cause" in reply) return new Miss(judge(reply, gateway));
    this.#clock.observe(reply.headers["lethe-date"], call.sent); // Date may be a proxy's
    if (reply.status !== 200) return new Miss(judge(reply, gateway));
    let validity, result;
    try {
      validity = new Validity(call.sent, call.kind.reads ? granted(reply) : Infinity);
      result = call.decode(reply.parsed ?? (parse(reply.body) as Json), validity, call.body);
    } catch (cause) {
      const how =
        cause instanceof StrayReply
          ? "with another request's reply"
          : "without Lethe-Valid-For-Ms or the JSON expected";
      return new Miss({ error: foreign(gateway, how, cause), unsure: true, fault: "gateway" });
    }
    if (call.owner && this.#gateways.length > 1)
      this.#leaders.answered(call.gateway, call.owner, reply.headers["lethe-route"]);
    // An erase is acknowledged once the validities before it have run out, so
    // nothing slow may come between this look at the clock and the caller.
    return validity.lapsed ? new Miss() : result;
  }

  /** Gives the time until the budget lets an attempt go. */
  #pay(call: Call<unknown>, overtaken: boolean): number {
    const patience = call.deadline - call.began.ms - call.limits.least;
    return call.counted ? this.#budget.take(partiesOf(call), performance.now(), patience, overtaken) : 0;
  }

  async #waitForBudget(call: Call<unknown>, ms: number): Promise<void> {
    const { signal } = call.options;
    await sleep(ms, undefined, { signal }).catch(() => signal?.throwIfAborted());
    startAnew(call);
  }

  /** Waits until the next attempt is due, or throws the call's error. */
  async #prepareRetry(call: Call<unknown>, misses: Misses, reply: Reply | NoReply, { failure }: Miss): Promise<void> {
    const { signal } = call.options;
    call.counted = isRefused(reply) && !call.kind.erases && !misses.inDoubt;
    if (failure) {
      const rest = this.#restAfter(call, misses, reply, failure);
      if (!signal?.aborted) await sleep(rest, undefined, { signal }).catch(() => {});
      // The reason may be any error, even the cluster's word on another write.
      if (signal?.aborted)
        throw misses.mayHaveApplied ? unknownAfter(signal.reason as Error) : (signal.reason as Error);
    } else {
      askForLonger(call, misses);
    }
    const leader = misses.failures ? undefined : this.#leaders.gatewayFor(call.owner);
    call.gateway = leader ?? this.#nextGateway(this.#current, misses.ruledOut);
    try {
      const wait = this.#pay(call, false);
      if (wait) await this.#waitForBudget(call, wait);
      else startAnew(call);
    } catch (cause) {
      throw misses.hiddenCopy ? unknownAfter(cause as Error) : cause;
    }
  }

  #restAfter(call: Call<unknown>, misses: Misses, reply: Reply | NoReply, failure: Failure): number {
    const { error, fault } = learn(call, misses, reply, failure);
    // If our clock is wrong, the not-after time may be all that was refused.
    const skewed = call.kind.writes && !misses.inDoubt && Math.abs(this.#clock.origin - call.origin) > CLOCK_SLACK_MS;
    if (skewed) {
      call.origin = this.#clock.origin;
      call.headers = { ...call.headers, "lethe-not-after": this.#notAfter(call.deadline - call.began.ms) };
    }
    const refused = isRefused(reply);
    // The first retry is at once: most often an idle connection had been closed.
    let rest = misses.failures || refused ? Math.min(25 * 2 ** misses.failures, 1000) * (1 - Math.random() / 2) : 0;
    misses.failures++;
    const { scope, retryAfterMs = 0 } = refused ? adviceIn(reply as Reply) : {};
    if (refused) {
      this.#budget.refused(partiesOf(call)[SHARED_SCOPES.has(scope) ? 1 : 0], scope, performance.now());
      const anotherMayHaveRoom = scope === "server" && misses.failures < this.#gateways.length;
      if (!anotherMayHaveRoom) rest = Math.max(rest, retryAfterMs * (1 + Math.random() / 2));
    }
    if (call.options.signal?.aborted) return 0;
    const { ruledOut, silences } = misses;
    if (fault === "gateway") ruledOut.add(call.gateway);
    // A straggler should exit, and not wait for a dead gateway. One silence may be that of an idle connection.
    if (error === misses.fenced) silences.forEach((each, i) => silences.indexOf(each) < i && ruledOut.add(each));
    if ((fault === "request" && !skewed) || ruledOut.size === this.#gateways.length)
      throw final(error, misses.mayHaveApplied);
    if (fault !== "request") {
      // Any other refusal would only come by a longer way.
      if (!refused || scope === "server") this.#leaders.failed(call.gateway, call.sent.ms);
      const alikeEverywhere = scope !== undefined && scope !== "server";
      if (call.gateway === this.#current && !alikeEverywhere)
        this.#current = this.#nextGateway(call.gateway + 1, ruledOut);
    }
    if (call.began.ms + rest + call.limits.least >= call.deadline) throw final(error, misses.mayHaveApplied);
    return rest;
  }

  #nextGateway(first: number, ruledOut: Set<number>): number {
    while (ruledOut.has(first % this.#gateways.length)) first++;
    return first % this.#gateways.length;
  }

  #headersFor(
    { writes, renews }: Kind,
    { validForMs, idempotencyKey, unhurried }: CallOptions,
    limits: Limits,
  ): Headers {
    const headers: Headers = { ...limits.headers };
    if (validForMs !== undefined) headers[VALID_FOR] = wholeMs(validForMs);
    if (writes || renews) headers["idempotency-key"] = checkHeader("idempotencyKey", idempotencyKey ?? randomUUID());
    if (writes) headers["lethe-not-after"] = this.#notAfter(this.#timeoutMs);
    if (writes) headers.connection = "keep-alive, lethe-direct"; // if no proxy changes it, a refusal says so
    if (writes && unhurried) headers["lethe-unhurried"] = "1";
    return headers;
  }

  /** Keeps an attempt that is stuck on its way from applying long after its call has given up. */
  #notAfter(ms: number): string {
    return new Date(this.#clock.origin + performance.now() + ms + 2 * CLOCK_SLACK_MS).toISOString();
  }
}

const isRefused = (reply: Reply | NoReply) => "status" in reply && reply.status === 429;

function partiesOf({ kind: { writes, scans }, owner, gateway }: Call<unknown>): [string, string] {
  const kind = writes ? "write" : scans ? "scan" : "read";
  return [`${kind} of ${owner}`, `${kind} at ${gateway}`];
}

function granted(reply: Reply): number {
  const ms = Number(reply.headers[VALID_FOR]);
  if (!Number.isFinite(ms)) throw new TypeError("the reply has no validity");
  return ms;
}

/** Starts the clock of an attempt that leaves later than its call began. */
function startAnew(call: Call<unknown>): void {
  call.sent = new Stopwatch();
  call.timeout = Math.min(call.limits.patience, Math.max(call.deadline - call.began.ms, call.limits.least));
  call.headers = { ...call.headers, [TIMEOUT]: String(Math.ceil(call.timeout)) };
}

function askForLonger(call: Call<unknown>, misses: Misses): void {
  const { began, limits } = call;
  const extended = call.deadline > limits.allowed; // once, as the cause may be a long pause
  misses.inDoubt = Boolean(call.kind.writes);
  misses.lapses++;
  if (misses.lapses === MAX_LAPSES || (extended && began.ms >= call.deadline))
    throw final(lapseError(), misses.inDoubt);
  call.headers = { ...call.headers, [VALID_FOR]: wholeMs(misses.lapses > 1 ? MAX_VALIDITY_MS : 3 * call.sent.ms) };
  if (!extended) call.deadline = Math.max(call.deadline, began.ms + Math.min(limits.allowed, 1000));
}

/** Notes what a failure tells of the call, and gives it as it counts there. */
function learn(call: Call<unknown>, misses: Misses, reply: Reply | NoReply, failure: Failure): Failure {
  const { writes = false, newPath } = call.kind;
  let { error, fault } = failure;
  if (newPath && error instanceof LetheError && isWrongPath(error)) throw error;
  if (error instanceof errors.NotRepeatableError && !writes && call.options.idempotencyKey === undefined) {
    // An earlier attempt has ended this renewal, and other records have come into its page since.
    call.headers = { ...call.headers, "idempotency-key": randomUUID() };
    error = new errors.UnavailableError("a renewal's reply was lost, and no time is left to read again");
    fault = "passing";
  }
  if (error instanceof errors.BelowFloorError) {
    misses.fenced = error;
  } else if ("cause" in reply || NO_VERDICT.has(reply.status)) {
    // A gateway that says "unavailable" itself may still hold a lease, and serve the call after an election.
    const isAlive = !("cause" in reply) && refusalIn(reply.body)?.code === "unavailable";
    if (!isAlive) misses.silences.push(call.gateway);
    error = misses.fenced ?? error;
  }
  misses.inDoubt ||= writes && failure.unsure;
  misses.hiddenCopy ||= writes && Boolean(failure.hidesCopy);
  return { ...failure, error, fault };
}

function serialize(body: Json): string {
  let data;
  try {
    data = stringify(body);
  } catch (cause) {
    throw new InvalidRequestError(`the request cannot be written as JSON: ${(cause as Error).message}`, { cause });
  }
  // A gateway would hang up on it, which leaves a write in doubt.
  const bytes = 3 * data.length <= MAX_BODY ? 0 : Buffer.byteLength(data);
  if (bytes > MAX_BODY) {
    throw new BodyTooLargeError(`the request has ${bytes} bytes, and the limit is ${MAX_BODY}; send less at a time`);
  }
  return data;
}

const wholeMs = (validity: number) => String(Math.ceil(Math.min(validity, MAX_VALIDITY_MS)));

function authorityFromEnvironment(): Uint8Array | undefined {
  const path = setting("LETHE_TLS");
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
