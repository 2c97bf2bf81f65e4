// Between this package's objects and the HTTP API's JSON.

import type { Validity } from "./clock.js";
import { InvalidRequestError } from "./errors.js";
import type { Erased, Found, Memory, Name, Namespaces, Page, Read, Receipt, Written } from "./types.js";

export type Json = Record<string, unknown>;
export type Decode<T> = (body: Json, validity: Validity) => T;

/** Passes on the fields that it does not know, so that the gateway refuses a misspelled one. */
export function encode(request: object): Json {
  const body: Json = {};
  for (const [name, field] of Object.entries(request) as [string, unknown][]) {
    // JSON would make these null, which counts as absent, and a condition would be dropped in silence.
    if (name !== "value" && (typeof field === "number" || field instanceof Date) && !Number.isFinite(Number(field))) {
      throw new InvalidRequestError(`${name} cannot be ${String(field)}`);
    }
    body[name.replace(/[A-Z]/g, (letter) => "_" + letter.toLowerCase())] = name === "embedding" ? pack(field) : field;
  }
  if (Array.isArray(body.more_embeddings)) body.more_embeddings = body.more_embeddings.map(pack);
  return body;
}

/** Packs an embedding's numbers, which is many times quicker than printing them. */
function pack(embedding: unknown): unknown {
  if (!Array.isArray(embedding) && !ArrayBuffer.isView(embedding)) return embedding;
  const numbers = embedding as ArrayLike<unknown>;
  const packed = new DataView(new ArrayBuffer(4 * numbers.length));
  for (let i = 0; i < numbers.length; i++) {
    const number = numbers[i];
    packed.setFloat32(4 * i, typeof number === "number" ? number : NaN, true); // the gateway refuses NaN
  }
  return Buffer.from(packed.buffer).toString("base64");
}

const deadline = (text: unknown) => (text === null ? null : new Date(text as string));

function memory<V>(body: Json): Memory<V> {
  const result: Memory<V> = {
    owner: body.owner as string,
    namespace: body.namespace as string[],
    key: body.key as string,
    value: body.value as V,
    revision: body.revision as number,
    createdAt: new Date(body.created_at as string),
    updatedAt: new Date(body.updated_at as string),
    expiresAt: deadline(body.expires_at),
  };
  if (body.score !== undefined) result.score = body.score as number;
  if (body.embedding !== undefined) result.embedding = body.embedding as number[];
  if (body.more_embeddings !== undefined) result.moreEmbeddings = body.more_embeddings as number[][];
  if (body.ancestors !== undefined) result.ancestors = body.ancestors as Name[];
  return result;
}

function read(body: Json, validity: Validity): Read {
  return { epoch: body.epoch as number, ownerId: body.owner_id as string | undefined, validity };
}

const cursorOf = (body: Json) => (body.cursor as string | undefined) ?? null;

export function found<V>(body: Json, validity: Validity): Found<V> {
  return { memory: body.memory === null ? null : memory(body.memory as Json), ...read(body, validity) };
}

export function page<V>(body: Json, validity: Validity): Page<V> {
  const memories = (body.memories as Json[]).map(memory<V>);
  return { memories, cursor: cursorOf(body), ...read(body, validity) };
}

export function namespaces(body: Json, validity: Validity): Namespaces {
  return { namespaces: body.namespaces as string[][], cursor: cursorOf(body), ...read(body, validity) };
}

/** Fails on another server's 200, which must not pass for an acknowledgement. */
function epochOf(body: Json): number {
  if (typeof body.epoch !== "number") throw new TypeError("the reply has no epoch");
  return body.epoch;
}

export function written(body: Json): Written {
  return { revision: body.revision as number, expiresAt: deadline(body.expires_at), epoch: epochOf(body) };
}

export function erased(body: Json): Erased {
  return { receipt: body.receipt as string, epoch: epochOf(body) };
}

export function receipt(body: Json): Receipt {
  const state = body.state as Receipt["state"];
  const derivedErased = (body.derived_erased as number | null | undefined) ?? null;
  return { state, epoch: epochOf(body), erasedAt: new Date(body.erased_at as string), derivedErased, details: body };
}

/** For a reply whose fields are already as this package has them. */
export function asIs<T>(body: Json, validity: Validity): T {
  return { ...body, validity } as T;
}

export const decoders: Record<string, Decode<unknown>> = {
  get: found,
  list: page,
  search: page,
  put: written,
  touch: written,
  erase: erased,
};
