// Between JavaScript's objects and the text of a record.

import { Buffer } from "node:buffer";
import { deflateSync, inflateSync } from "node:zlib";
import { isDeltaSnapshot, type SerializerProtocol } from "@langchain/langgraph-checkpoint";
import { Encoder } from "@msgpack/msgpack";
import { hasRoundedInteger, LongIntegers } from "./integers.js";
import * as messages from "./messages.js";
import { decode } from "./msgpack.js";
import { packSnapshot, PYTHON_TYPES, restoreOriginals, withOriginals } from "./python.js";

/** An object as a serializer has written it. */
export type Typed = [type: string, data: Uint8Array];

const WORTH_COMPRESSING = 2048;

const [encoder, utf8] = [new Encoder(), new TextDecoder("utf-8", { ignoreBOM: true })];

/** JSON has no text for a function or a symbol. Within a whole checkpoint, LangGraph leaves such a value out. */
const isNothing = (type: string, data: Uint8Array | string) => type === "json" && data.length === 0;

export class Codec {
  /** Only with LangGraph's own serializer does it know what the bytes mean. */
  constructor(
    private readonly serde: SerializerProtocol,
    private readonly isStock: boolean,
    private readonly integers = new LongIntegers(),
  ) {}

  /** Gives one that notes there the long integers that it reads. */
  noting(integers: LongIntegers): Codec {
    return new Codec(this.serde, this.isStock, integers);
  }

  /** Gives an item as it must be stored, with Python's integers in place of the rounded ones. */
  exact(item: Typed): Typed {
    if (!this.integers.hasRounded || item[0] !== "json") return item;
    return ["json", Buffer.from(this.integers.restoredIn(utf8.decode(item[1])))];
  }

  /** Tells whether a stored item may hold more than the object that it loads as. */
  loadsInPart([type, data]: Typed): boolean {
    if (type !== "json") return this.isPythons(type);
    return this.integers.hasRounded && hasRoundedInteger(utf8.decode(data));
  }

  async dump(value: unknown): Promise<Typed> {
    const packed = this.isStock && isDeltaSnapshot(value) && packSnapshot(value, this.integers);
    if (packed) return ["msgpack", packed];
    const [type, data] = await this.serde.dumpsTyped(value);
    if (isNothing(type, data) && value !== undefined) return this.dump(undefined);
    if (this.isStock && isDeltaSnapshot(value)) return [type, withOriginals(value, Buffer.from(data))];
    // Bytes are their own serialization, and may yet change.
    return [type, typeof data === "string" || data === value ? Buffer.from(data) : data];
  }

  isPythons(type: string): boolean {
    return this.isStock && PYTHON_TYPES.has(type);
  }

  async load([type, data]: Typed): Promise<unknown> {
    if (isNothing(type, data)) return undefined; // as an older saver stored it
    if (this.isPythons(type)) return PYTHON_TYPES.get(type)!(data, this.integers);
    if (!this.isStock || type !== "json") return (await this.serde.loadsTyped(type, new Uint8Array(data))) as unknown;
    const value: unknown = await this.serde.loadsTyped(type, new Uint8Array(messages.withContents(data)));
    if (isDeltaSnapshot(value)) restoreOriginals(value, utf8.decode(data), this.integers);
    return value;
  }

  dumpAll(values: unknown[]): Promise<Typed[]> {
    const quickly = (value: unknown): Typed | undefined => {
      const text = messages.dump(value);
      return text === undefined ? undefined : ["json", Buffer.from(text)];
    };
    return this.#mapAll(values, quickly, (value) => this.dump(value));
  }

  loadAll(items: Typed[]): Promise<unknown[]> {
    const quickly = ([type, data]: Typed) => {
      if (type !== "json") return undefined;
      const json = utf8.decode(data);
      this.integers.readAllIn(json);
      return messages.load(json);
    };
    return this.#mapAll<Typed, unknown>(items, quickly, (item) => this.load(item));
  }

  /** Makes no promise for an item that takes the quick way. Each would cost more than the item. */
  async #mapAll<A, B>(all: A[], quickly: (one: A) => B | undefined, slowly: (one: A) => Promise<B>): Promise<B[]> {
    const waits: Promise<unknown>[] = [];
    const results: (B | undefined)[] = Array.from(all, (one, i) => {
      const result = this.isStock ? quickly(one) : undefined;
      if (result === undefined) waits.push(slowly(one).then((late) => (results[i] = late)));
      return result;
    });
    await Promise.all(waits);
    return results as B[];
  }
}

/** Takes numbers, texts and bytes, in arrays and objects. */
export function pack(content: unknown): string {
  const data = encoder.encodeSharedRef(content);
  return `:${deflateSync(data, { level: data.length < WORTH_COMPRESSING ? 0 : 1, memLevel: 4 }).toString("base64")}`;
}

export function unpack(text: string): unknown {
  const cipher = text.slice(0, text.lastIndexOf(":"));
  if (cipher) throw new TypeError(`the thread is encrypted with ${cipher}, so only Python's saver can read it`);
  return decode(inflateSync(Buffer.from(text.slice(1), "base64")));
}
