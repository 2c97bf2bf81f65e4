// Spares most messages of a long list the serializer, which would take most of a turn's time.

import { isDeepStrictEqual } from "node:util";
import type { SerializerProtocol } from "@langchain/langgraph-checkpoint";
import { type Item, load } from "./codec.js";

const MESSAGES = new Set(["AIMessage", "AIMessageChunk", "HumanMessage", "SystemMessage", "ToolMessage"]);
const MAX_DEPTH = 32;
const END = Symbol();

/**
 * Lists all that a message or plain data holds, in a fraction of the time that serializing takes. Other objects have none.
 * Identity would not do to tell that a message is as it was, since a node can change it in place.
 */
export function likeness(object: unknown): unknown[] | undefined {
  const parts: unknown[] = [];
  const walk = (part: unknown, depth: number): boolean => {
    parts.push(part);
    if (typeof part !== "object" || part === null) return typeof part !== "function";
    if (depth > MAX_DEPTH || !hidesNothing(part)) return false;
    for (const key of Object.keys(part)) {
      parts.push(key);
      if (!walk(Reflect.get(part, key), depth + 1)) return false;
    }
    parts.push(END, Array.isArray(part) && part.length);
    return true;
  };
  return walk(object, 0) ? parts : undefined;
}

export const alike = (a?: unknown[], b?: unknown[]): boolean =>
  a !== undefined && a.length === b?.length && a.every((part, i) => Object.is(part, b[i]));

function hidesNothing(object: object): boolean {
  const kind = Reflect.getPrototypeOf(object)?.constructor as { lc_name?(): string } | undefined;
  if (!kind || kind === Object || kind === Array) return true;
  return Object.hasOwn(kind, "lc_name") && MESSAGES.has(kind.lc_name!()); // a subclass may have private fields
}

const JSON_TYPE = "ujson\n";
const START = /^ujson\n\{"lc":1,"type":"constructor","id":\["langchain_core","messages","(\w+)"\],"kwargs":/;
/** The keys that mark more than plain data. Inside a string, JSON escapes their quotes. */
const SPECIAL_KEY = /"lc":|[{,]"__/;

type Constructor = new (fields: object) => object;

/**
 * LangGraph's serializer loads the first message of each class and set of fields. If calling the constructor with those
 * fields gives the same, the others that hold only plain data are made so.
 */
export async function loadList(serde: SerializerProtocol, items: Item[]): Promise<unknown[]> {
  if (serde.constructor.name !== "JsonPlusSerializer") return Promise.all(items.map((item) => load(serde, item)));
  const [objects, makers] = [[] as unknown[], new Map<string, Constructor | false>()];
  for (const item of items) {
    const plain = plainMessage(item);
    const Maker = plain && makers.get(plain.shape);
    const object = Maker ? new Maker(plain.fields) : await load<object>(serde, item);
    if (plain && Maker === undefined) {
      const Class = object.constructor as Constructor;
      makers.set(plain.shape, isDeepStrictEqual(new Class(plain.fields), object) && Class);
    }
    objects.push(object);
  }
  return objects;
}

function plainMessage(item: Item): { shape: string; fields: object } | undefined {
  const [start, name] = START.exec(item) ?? [];
  const text = item.slice(start?.length, -1);
  if (!name || !MESSAGES.has(name) || SPECIAL_KEY.test(text)) return undefined;
  const { kwargs: fields } = JSON.parse(item.slice(JSON_TYPE.length)) as { kwargs: object };
  return { shape: `${name} ${Object.keys(fields).join()}`, fields };
}
