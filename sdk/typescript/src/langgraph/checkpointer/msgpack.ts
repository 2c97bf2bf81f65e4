// MessagePack with any key. Its library refuses three, which it could not assign safely, but a state may well have them.

import { Buffer } from "node:buffer";
import { decode as decodeSafeKeys, type DecoderOptions } from "@msgpack/msgpack";

const STAND_INS = new Map(["__proto__", "constructor", "prototype"].map((key) => [key, `\0${key}`]));
const ORIGINALS = new Map([...STAND_INS].map(([key, standIn]) => [standIn, key]));

export function decode(data: Uint8Array, options?: DecoderOptions): unknown {
  let hasStandIns = false;
  const keyDecoder = {
    canBeCached: () => true,
    decode(bytes: Uint8Array, at: number, length: number) {
      const key = Buffer.from(bytes.buffer, bytes.byteOffset + at, length).toString();
      hasStandIns ||= STAND_INS.has(key);
      return STAND_INS.get(key) ?? key;
    },
  };
  const value = decodeSafeKeys(data, { ...options, keyDecoder, mapKeyConverter: String });
  return hasStandIns ? restored(value) : value;
}

/** Object.fromEntries defines its keys, so none reaches a prototype. */
function restored(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(restored);
  if (!value || Object.getPrototypeOf(value) !== Object.prototype) return value;
  return Object.fromEntries(Object.entries(value).map(([key, part]) => [ORIGINALS.get(key) ?? key, restored(part)]));
}
