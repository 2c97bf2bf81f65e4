// Reads the objects that the serializer of Python's LangGraph has written.

import { Buffer } from "node:buffer";
import * as messages from "@langchain/core/messages";
import { DeltaSnapshot } from "@langchain/langgraph-checkpoint";
import { ExtData, type ExtensionCodecType } from "@msgpack/msgpack";
import type { LongIntegers } from "./integers.js";
import { decode } from "./msgpack.js";

const [NUMPY_ARRAY, DELTA_SNAPSHOT] = [6, 7];

type Fields = Record<string, unknown>;

const BYTE_ORDER_MARK = "\ufeff";

const extensions = (integers: LongIntegers): ExtensionCodecType<undefined> => ({
  tryToEncode: () => null,
  decode(data, code) {
    if (code === DELTA_SNAPSHOT) return new DeltaSnapshot(unpack(data, integers));
    if (code >= NUMPY_ARRAY)
      throw new TypeError(`the thread has a Python object of kind ${code}, such as an array of NumPy`);
    return instance(...(unpack(data, integers) as [string, string, unknown]));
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
