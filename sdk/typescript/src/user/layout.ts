// How a thread is written. docs/reference/thread-format.md has the format, which the Python package shares.

import { Buffer } from "node:buffer";
import { InvalidRequestError } from "../errors.js";
import { parse, stringify } from "../json.js";
import type * as t from "../types.js";
import type { Wanted } from "./reading.js";

export const ROOT: t.Namespace = ["threads"];
/** Below every position, so that the latest message has the highest key. */
export const HEAD = "-head";

const WHOLE_BYTES = 1_000_000;
const PIECE_CHARACTERS = WHOLE_BYTES / 4;
const DIGITS = 12;
const KEY = /^[0-9]{12}(\.[0-9]{3})?$/;

type Value = { message: unknown } | { pieces: number } | { text: string };

export interface Message {
  content: unknown;
  key: string;
  revision: number;
}

export const namespaceOf = (root: t.Namespace, id: string) => [...root, "messages", id];

/** A message's pieces come before it, and do not count. */
export const latest = (namespace: t.Namespace, number: number): Wanted => ({
  list: { namespace, order: "-key", start: "0", end: ":" },
  number,
  counts: (record) => isOwn(namespace, record) && record.key.length === DIGITS,
});

export const heads = (root: t.Namespace) =>
  ({ namespace: [...root, "messages"], order: "key", start: HEAD, end: `${HEAD} ` }) as const;

/** Gives the keys and values: the message's own, and then any pieces. */
export function recordsOf(message: unknown, position: number): { key: string; value: Value }[] {
  const key = String(position).padStart(DIGITS, "0");
  const text = stringify(message) as string | undefined;
  if (text === undefined) throw new InvalidRequestError("a message must be a JSON value");
  if (Buffer.byteLength(text) <= WHOLE_BYTES) return [{ key, value: { message } }];
  const pieces = [];
  for (let at = 0, end; at < text.length; at = end) {
    end = at + PIECE_CHARACTERS;
    if (text.codePointAt(end - 1)! > 0xffff) end++; // a surrogate pair stays whole
    pieces.push({ key: `${key}.${String(pieces.length).padStart(3, "0")}`, value: { text: text.slice(at, end) } });
  }
  return [{ key, value: { pieces: pieces.length } }, ...pieces];
}

/** Leaves out what else a program keeps in or below the thread. */
export const own = (namespace: t.Namespace, records: t.Memory[]) => records.filter((each) => isOwn(namespace, each));

const isOwn = (namespace: t.Namespace, record: t.Memory) =>
  record.namespace.length === namespace.length && KEY.test(record.key);

/** A re-key may rename a value's fields, but keeps their order. */
export const firstField = (record: t.Memory): unknown => Object.values(record.value as object)[0];

export const positionAfter = ([last]: t.Memory[]) => (last ? Number(last.key.slice(0, DIGITS)) + 1 : 0);

/** Both are newest first. A message that has lost a piece is left out. */
export function messagesIn(records: t.Memory[]): Message[] {
  const messages: Message[] = [];
  const pieces = new Map<string, string[]>();
  for (const record of records as t.Memory<Value>[]) {
    const { key, revision, value } = record;
    const [position, content] = [key.slice(0, DIGITS), firstField(record)];
    const texts = pieces.get(position) ?? [];
    if (key !== position) pieces.set(position, [content as string, ...texts]);
    else if (!texts.length && !("pieces" in value)) messages.push({ content, key, revision });
    else if (texts.length === content) messages.push({ content: parse(texts.join("")), key, revision });
  }
  return messages;
}
