// The fields of a thread's records. docs/reference/conversation-format.md has the format, which Python's saver shares.

import { createHash } from "node:crypto";
import type * as t from "../../types.js";

/** The tag of the run that saved a record. */
export const RUN = "lethe:run";
/** In a head, those of its parent's writes that a DeltaChannel is rebuilt from. */
export const NEEDS = "lethe:needs";
const EMPTIED = "lethe:emptied";

export type Chain = [first: string, last: string];

/** Where a head finds a channel's value. Without leaps it is inline. */
export interface Entry {
  list: boolean;
  leaps?: Chain;
  steps?: Chain;
}

export interface Fields {
  text?: string;
  pieces?: string[];
  base?: string | null;
  moment?: [seconds: number, revision: number];
  [RUN]?: string | null;
  [EMPTIED]?: "pruned" | "deleted";
}

export interface HeadFields extends Fields {
  parent: string | null;
  number: number;
  channels: Record<string, Entry>;
  transcripts?: object;
  [NEEDS]?: string[];
}

export type Stored = t.Memory<Fields>;
export type StoredHead = t.Memory<HeadFields>;

/** Gives why a record has lost its content, if it has. */
export const emptied = (record: Stored) => record.value[EMPTIED];

export const runTag = (id: string | undefined) =>
  id === undefined ? null : createHash("sha256").update(id).digest("hex").slice(0, 24);

// A re-key may rename any field, but keeps their order. These come before the content.
const LEADING = new Map([
  ["heads", ["parent", "number", "channels"]],
  ["values", ["base"]],
  ["writes", []],
  ["pieces", []],
]);
const TRAILING = ["transcripts", "text", "pieces", "moment"];

/** Gives the record's fields the names that the saver gave them. */
export function asSaved(record: t.Memory): Stored {
  const leading = LEADING.get(record.namespace[2] ?? "");
  const isOurs = (name: string) => leading!.includes(name) || TRAILING.includes(name) || name.startsWith("lethe:");
  if (!leading || Object.keys(record.value as object).every(isOurs)) return record as Stored;
  const [due, value] = [[...leading], {} as Record<string, unknown>];
  for (const [name, part] of Object.entries(record.value as object))
    value[name.startsWith("lethe:") ? name : (due.shift() ?? trailing(part, value))] = part;
  return { ...record, value };
}

function trailing(part: unknown, before: object): string {
  if ("text" in before || "pieces" in before) return "moment";
  return typeof part === "string" ? "text" : Array.isArray(part) ? "pieces" : "transcripts";
}
