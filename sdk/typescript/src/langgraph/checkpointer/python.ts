// Reads the objects that the serializer of Python's LangGraph has written.

import * as messages from "@langchain/core/messages";
import { DeltaSnapshot } from "@langchain/langgraph-checkpoint";
import type { ExtensionCodecType } from "@msgpack/msgpack";
import { decode } from "./msgpack.js";

const [NUMPY_ARRAY, DELTA_SNAPSHOT] = [6, 7];

type Fields = Record<string, unknown>;

const extensionCodec: ExtensionCodecType<undefined> = {
  tryToEncode: () => null,
  decode(data, code) {
    if (code === DELTA_SNAPSHOT) return new DeltaSnapshot(unpack(data));
    if (code >= NUMPY_ARRAY)
      throw new TypeError(`the thread has a Python object of kind ${code}, such as an array of NumPy`);
    return instance(...(unpack(data) as [string, string, unknown]));
  },
};

/** The bytes are copied, since those of a value would be views of them. */
const unpack = (data: Uint8Array): unknown => decode(new Uint8Array(data), extensionCodec);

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

export const PYTHON_TYPES = new Map<string, (data: Uint8Array) => unknown>([
  ["msgpack", unpack],
  ["null", () => null],
  ["bytearray", (data) => new Uint8Array(data)],
]);
