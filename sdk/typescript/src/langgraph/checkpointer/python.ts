// Reads the objects that the serializer of Python's LangGraph has written, and writes snapshots that have some.

import { Buffer } from "node:buffer";
import { isDeepStrictEqual } from "node:util";
import * as messages from "@langchain/core/messages";
import { DeltaSnapshot } from "@langchain/langgraph-checkpoint";
import { encode, ExtData, type ExtensionCodecType } from "@msgpack/msgpack";
import { LongIntegers } from "./integers.js";
import { plainFieldsOf } from "./messages.js";
import { decode } from "./msgpack.js";

const [PYDANTIC_MODEL, NUMPY_ARRAY, DELTA_SNAPSHOT] = [5, 6, 7];

type Fields = Record<string, unknown>;

const BYTE_ORDER_MARK = "\ufeff";
/** In JSON, which escapes no other surrogate. */
const HALF_A_PAIR = /(?<!\\)(\\\\)*\\ud[89a-f]/;

/** The bytes that messages were read from. */
const origins = new WeakMap<messages.BaseMessage, ExtData>();

const extensions = (integers: LongIntegers): ExtensionCodecType<undefined> => ({
  tryToEncode: () => null,
  decode(data, code) {
    if (code === DELTA_SNAPSHOT) return new DeltaSnapshot(unpack(data, integers));
    if (code >= NUMPY_ARRAY)
      throw new TypeError(`the thread has a Python object of kind ${code}, such as an array of NumPy`);
    const object = instance(...(unpack(data, integers) as [string, string, unknown]));
    if (messages.BaseMessage.isInstance(object)) origins.set(object, new ExtData(code, data));
    return object;
  },
});

function unpack(data: Uint8Array, integers: LongIntegers): unknown {
  const bytes = new Uint8Array(data); // a copy, since those of a value would be views of them
  const value = decode(bytes, { extensionCodec: extensions(integers), useBigInt64: true });
  // The library drops that mark from the start of a long text.
  const hasMark = Buffer.from(bytes.buffer).includes(BYTE_ORDER_MARK);
  return mended(value, hasMark ? decode(bytes, { rawStrings: true }) : undefined, integers);
}

/** Makes numbers of its bigints, in place. Raw is the same value with bytes for its texts, if those are needed. */
function mended(value: unknown, raw: unknown, integers: LongIntegers): unknown {
  if (typeof value === "string" && raw instanceof Uint8Array) return Buffer.from(raw).toString();
  if (typeof value === "bigint") return integers.read(String(value));
  const isPlain = Array.isArray(value) || (!!value && Object.getPrototypeOf(value) === Object.prototype);
  if (!isPlain) return value;
  const [parts, rawParts] = [value as Fields, raw instanceof ExtData ? undefined : (raw as Fields | undefined)];
  for (const key of Object.keys(parts)) parts[key] = mended(parts[key], rawParts?.[key], integers);
  return value;
}

/** What has no like in JavaScript stays the arguments that would make it: a model's fields, or a time's text. */
function instance(module: string, name: string, args: unknown): unknown {
  if (module.startsWith("langchain_core.messages")) return message(name, args as Fields);
  switch (`${module}.${name}`) {
    case "builtins.set":
    case "builtins.frozenset":
      return new Set(args as unknown[]);
    case "langgraph.types.Send":
      return { node: (args as unknown[])[0], args: (args as unknown[])[1] };
    case "langgraph.types.Overwrite":
      return { __overwrite__: (args as Fields).value };
    case "uuid.UUID":
      return (args as string).replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
    default:
      return args;
  }
}

function message(name: string, fields: Fields): unknown {
  const make = (messages as Fields)[name] as (new (fields: Fields) => unknown) | undefined;
  const given = Object.entries(fields).filter(([field, value]) => field !== "type" && value !== null);
  return make ? new make(Object.fromEntries(given)) : fields;
}

export const PYTHON_TYPES = new Map<string, (data: Uint8Array, integers: LongIntegers) => unknown>([
  ["msgpack", unpack],
  ["null", () => null],
  ["bytearray", (data) => new Uint8Array(data)],
]);

/**
 * JSON would spoil the sets, bytes and infinities in Python's messages. So a snapshot that has such messages takes
 * Python's form, in which they keep their bytes. Gives undefined if it has none, or something that has no such form.
 */
export function packSnapshot({ value }: DeltaSnapshot, integers: LongIntegers): Uint8Array | undefined {
  if (!Array.isArray(value) || !value.some((each) => origins.has(each as messages.BaseMessage))) return undefined;
  const items = value.map((each) => unchanged(each as messages.BaseMessage) ?? asPythons(each, integers));
  return items.includes(undefined) ? undefined : encode(new ExtData(DELTA_SNAPSHOT, encode(items)));
}

/**
 * Another snapshot stays JSON, which every release reads. The bytes of Python's messages follow in a field that earlier
 * releases overlook, by their places.
 */
export function withOriginals({ value }: DeltaSnapshot, json: Uint8Array): Uint8Array {
  if (!Array.isArray(value)) return json;
  const originals = value.flatMap((each, at) => {
    const origin = unchanged(each as messages.BaseMessage);
    return origin ? [[at, Buffer.from(encode(origin)).toString("base64")]] : [];
  });
  if (originals.length === 0) return json;
  return Buffer.concat([json.subarray(0, -1), Buffer.from(`,"python":${JSON.stringify(originals)}}`)]);
}

export function restoreOriginals({ value }: DeltaSnapshot, json: string, integers: LongIntegers): void {
  if (!json.endsWith('"]]}')) return;
  for (const [at, text] of (JSON.parse(json) as { python?: [number, string][] }).python ?? [])
    (value as unknown[])[at] = unpack(Buffer.from(text, "base64"), integers);
}

function unchanged(message: messages.BaseMessage): ExtData | undefined {
  const origin = origins.get(message);
  return origin && isDeepStrictEqual(unpack(encode(origin), new LongIntegers()), message) ? origin : undefined;
}

function asPythons(message: unknown, integers: LongIntegers): ExtData | undefined {
  if (!messages.BaseMessage.isInstance(message)) return undefined;
  const [name, fields] = [(message.constructor as typeof messages.BaseMessage).lc_name(), plainFieldsOf(message)];
  if (!fields || !/^(Human|AI|System|Tool)Message(Chunk)?$/.test(name)) return undefined;
  // One that was made of blocks, or of nothing, was given no content.
  const text = JSON.stringify({ ...fields, content: message.content, contentBlocks: undefined });
  if (HALF_A_PAIR.test(text)) return undefined; // UTF-8 has no form for it
  if (integers.restoredIn(text) !== text) return undefined; // only JSON gets the digits of long integers back
  const model = [
    `langchain_core.messages.${message.type}`,
    name,
    acceptable(JSON.parse(text) as Fields),
    "model_validate_json",
  ];
  return new ExtData(PYDANTIC_MODEL, encode(model));
}

/** Python refuses a tool's call without an id, and a count of tokens that is missing or null. */
function acceptable({ tool_calls: calls, usage_metadata: usage, ...fields }: Fields): Fields {
  if (Array.isArray(calls)) fields.tool_calls = calls.map((call: Fields) => ({ id: null, ...call }));
  if (!usage) return fields;
  const counts = JSON.parse(JSON.stringify(usage, (_, count: unknown) => count ?? undefined)) as Fields;
  return { ...fields, usage_metadata: { input_tokens: 0, output_tokens: 0, total_tokens: 0, ...counts } };
}
