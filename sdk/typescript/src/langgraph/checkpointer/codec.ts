// Between a program's objects and the text of a record.

import { isUtf8 } from "node:buffer";
import { deflateSync, inflateSync } from "node:zlib";
import type { SerializerProtocol } from "@langchain/langgraph-checkpoint";

/** An object as a serializer has written it: "u" for UTF-8 or "b" for base64, its type, a line break, and its bytes. */
export type Item = string;

export async function dump(serde: SerializerProtocol, object: unknown): Promise<Item> {
  const [type, data] = await serde.dumpsTyped(object);
  const bytes = Buffer.from(data);
  return isUtf8(bytes) ? `u${type}\n${bytes.toString()}` : `b${type}\n${bytes.toString("base64")}`;
}

export function load<T = unknown>(serde: SerializerProtocol, item: Item): Promise<T> {
  const end = item.indexOf("\n");
  const bytes = Buffer.from(item.slice(end + 1), item[0] === "u" ? "utf8" : "base64");
  return serde.loadsTyped(item.slice(1, end), new Uint8Array(bytes)) as Promise<T>;
}

// Most records are small, and larger tables take long to clear.
export const pack = (content: unknown): string =>
  deflateSync(JSON.stringify(content), { level: 1, memLevel: 4 }).toString("base64");

export const unpack = (text: string): unknown => JSON.parse(inflateSync(Buffer.from(text, "base64")).toString());
