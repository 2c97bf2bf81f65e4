// Makes each call a span, if the program has given OpenTelemetry a tracer provider.
// A span holds no name and no content. An error's message may quote a name, so the span gets only its code.

import { Buffer } from "node:buffer";
import { knownCodeOf } from "./failures.js";
import type { Decode } from "./wire.js";

interface Span {
  setAttribute(name: string, value: string | number): unknown;
  setStatus(status: { code: number }): unknown;
  end(): void;
}

interface Provider {
  getTracer(name: string): { startSpan(name: string, options: { kind: number; attributes: object }): Span };
}

// All copies of the API's version 1 share their provider here. So this package needs none, and a bundle gets none.
const API = Symbol.for("opentelemetry.js.api.1");
const globals = globalThis as { [API]?: { trace?: Provider } };
const KIND_CLIENT = 2;
const STATUS_ERROR = 2;

/** Gives nothing if the program has no provider. */
export function startSpan(path: string, request: string): CallSpan | undefined {
  const provider = globals[API]?.trace;
  if (!provider) return undefined;
  const operation = path.slice("/v1/".length);
  const attributes = {
    "db.system.name": "lethe",
    "db.operation.name": operation,
    "lethe.request_bytes": Buffer.byteLength(request),
  };
  return new CallSpan(provider.getTracer("lethe").startSpan(operation, { kind: KIND_CLIENT, attributes }));
}

/** The span of one call, with all its attempts. */
export class CallSpan {
  #span: Span | undefined;
  attempts = 0;

  constructor(span: Span) {
    this.#span = span;
  }

  /** To end a span may export it, which takes any time. So that comes before the last look at the validity. */
  endingIn<T>(decode: Decode<T>): Decode<T> {
    return (body, validity, request) => {
      const result = decode(body, validity, request);
      if (!validity.lapsed) this.#end();
      return result;
    };
  }

  fail(error: unknown, signal: AbortSignal | undefined): void {
    this.#end(knownCodeOf(error) ?? (signal?.aborted ? "cancelled" : "unknown"));
  }

  #end(errorCode?: string): void {
    const span = this.#span;
    if (!span) return;
    this.#span = undefined;
    try {
      span.setAttribute("lethe.attempts", this.attempts);
      if (errorCode) {
        span.setAttribute("error.type", errorCode);
        span.setStatus({ code: STATUS_ERROR });
      }
      span.end();
    } catch {
      // A write that was applied must not fail because of its span.
    }
  }
}
