// How messages become records, and records messages. Python's client writes the same.

import { InvalidRequestError } from "../errors.js";
import type * as t from "../types.js";

/** Below every position, so that the latest message has the highest key. */
export const HEAD = "-head";
/** That fit in a request. */
export const MOST_PIECES = 34;

const PAGE = 1000;
const WHOLE_BYTES = 1_000_000;
const PIECE = /[^]{1,250000}/gu;
const KEY = /^\d{12}(\.\d{3})?$/;

const digits = (number: number, count: number) => String(number).padStart(count, "0");

export function latest(namespace: t.Namespace, limit: number): t.List {
  return { namespace, order: "-key", start: "0", end: ":", limit: Math.min(limit, PAGE) };
}

export function textOf(message: unknown): string {
  try {
    const text = JSON.stringify(message) as string | undefined;
    if (text === undefined) throw new TypeError(`its type is ${typeof message}`);
    return text;
  } catch (cause) {
    throw new InvalidRequestError(`a message cannot be written as JSON: ${(cause as Error).message}`, { cause });
  }
}

type Keyed = { key: string; value: object };

/** Gives the message's own, and then any pieces. */
export function recordsOf(text: string, position: number): [Keyed, ...Keyed[]] {
  const key = digits(position, 12);
  if (Buffer.byteLength(text) <= WHOLE_BYTES) return [{ key, value: { message: JSON.parse(text) as unknown } }];
  const pieces = text.match(PIECE)!.map((text, n) => ({ key: `${key}.${digits(n, 3)}`, value: { text } }));
  return [{ key, value: { pieces: pieces.length } }, ...pieces];
}

/** The latest messages of a thread, newest first, as far as its pages have been read. */
export class Tail {
  readonly messages: { content: unknown; key: string; revision: number }[] = [];
  /** The position after the last that has a record. */
  end = 0;
  readonly #pieces = new Map<string, unknown[]>();

  constructor(private readonly namespace: t.Namespace) {}

  extend(records: t.Memory[]): void {
    for (const { namespace, key, revision, value } of records) {
      if (namespace.length > this.namespace.length || !KEY.test(key)) continue;
      const position = key.slice(0, 12);
      this.end ||= Number(position) + 1;
      const { message, text, pieces } = (value ?? {}) as Record<string, unknown>;
      const found = this.#pieces.get(position) ?? [];
      if (message !== undefined) this.messages.push({ content: message, key, revision });
      else if (text !== undefined) this.#pieces.set(position, [text, ...found]);
      else if (pieces === found.length) this.messages.push({ content: JSON.parse(found.join("")), key, revision });
    }
  }
}
