// Writes and reads LangChain's four usual kinds of message without its loader, which takes most of a long thread's time.
//
// The JSON is what LangGraph's serializer reads, and the objects are those that it gives. Each function gives undefined
// for what it cannot be sure of. Nothing is kept between calls, since nodes change messages in place.

import { Buffer } from "node:buffer";
import { AIMessage, type BaseMessage, HumanMessage, SystemMessage, ToolMessage } from "@langchain/core/messages";

type Kind = new (fields: never) => BaseMessage;

const COMMON = ["content", "additional_kwargs", "response_metadata", "id", "name"];

/** Each with the fields that the serializer writes under their own names. */
const KINDS = (
  [
    [HumanMessage, "HumanMessage", []],
    [SystemMessage, "SystemMessage", []],
    [AIMessage, "AIMessage", ["tool_calls", "invalid_tool_calls", "usage_metadata"]],
    [ToolMessage, "ToolMessage", ["tool_call_id", "status", "artifact", "metadata"]],
  ] as [Kind, string, string[]][]
).map(([make, name, more]) => ({
  make,
  fields: new Set([...COMMON, ...more]),
  opening: `{"lc":1,"type":"constructor","id":["langchain_core","messages","${name}"],"kwargs":`,
}));

const BY_CLASS = new Map<unknown, (typeof KINDS)[number]>(KINDS.map((kind) => [kind.make, kind]));
const MAX_DEPTH = 30; // which also ends a cycle

export function dump(value: unknown): string | undefined {
  const kind = BY_CLASS.get((value as object | null | undefined)?.constructor);
  const fields = kind && plainFieldsOf(value as BaseMessage);
  if (!fields) return undefined;
  for (const name in fields) if (!kind.fields.has(name)) return undefined;
  return `${kind.opening}${JSON.stringify(fields)}}`;
}

/** Gives those that the message was made with, unless JSON cannot hold them as they are. */
export function plainFieldsOf(message: BaseMessage): Record<string, unknown> | undefined {
  const fields: Record<string, unknown> = {};
  for (const name in message.lc_kwargs) {
    fields[name] = Reflect.get(message, name);
    if (fields[name] !== undefined && !isPlain(fields[name], 0)) return undefined;
  }
  return fields;
}

function isPlain(value: unknown, depth: number): boolean {
  if (typeof value !== "object")
    return typeof value === "string" || typeof value === "boolean" || typeof value === "number";
  if (value === null) return true;
  if (depth > MAX_DEPTH) return false;
  if (Array.isArray(value)) return value.every((each) => isPlain(each, depth + 1));
  if (Object.getPrototypeOf(value) !== Object.prototype) return false;
  if ("lc" in value || "__lc_escaped__" in value || "lg_name" in value) return false;
  return Object.values(value).every((each) => each === undefined || isPlain(each, depth + 1));
}

export function load(text: string): BaseMessage | undefined {
  const kind = KINDS.find(({ opening }) => text.startsWith(opening));
  if (!kind || text.includes('"lc"', kind.opening.length) || text.includes('"__lc_escaped__"')) return undefined;
  const { kwargs } = JSON.parse(text) as { kwargs: object };
  return Object.keys(kwargs).every((name) => kind.fields.has(name)) ? new kind.make(kwargs as never) : undefined;
}

/** The older LangChains write an AIMessage that was made of blocks without a content, and then load it as empty. */
const LOSES_BLOCKS =
  new AIMessage({ contentBlocks: [{ type: "text", text: "" }], response_metadata: { output_version: "v1" } }).content
    .length === 0;

/** Gives the JSON with a content in each such message, for the loader. */
export function withContents(json: Uint8Array): Uint8Array {
  if (!LOSES_BLOCKS || !Buffer.from(json).includes('"content_blocks"')) return json;
  const value: unknown = JSON.parse(Buffer.from(json).toString());
  giveContents(value);
  return Buffer.from(JSON.stringify(value));
}

function giveContents(value: unknown): void {
  if (typeof value !== "object" || value === null || "__lc_escaped__" in value) return;
  const { lc, id, kwargs } = value as { lc?: unknown; id?: unknown; kwargs?: Record<string, unknown> };
  if (lc === 1 && Array.isArray(id) && id.at(-1) === "AIMessage" && kwargs?.content_blocks)
    kwargs.content ??= kwargs.content_blocks;
  Object.values(value).forEach(giveContents);
}
