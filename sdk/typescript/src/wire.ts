// Between this package's objects and the HTTP API's JSON.

import { parse, stringify } from "./json.js";
import type { Validity } from "./clock.js";
import { InvalidRequestError } from "./errors.js";
import type {
  Erased,
  Erasure,
  Erasures,
  Found,
  LastErase,
  Memory,
  Name,
  Namespaces,
  Owners,
  Page,
  Read,
  Receipt,
  Stats,
  Revisions,
  Written,
} from "./types.js";

export type Json = Record<string, unknown>;
export type Decode<T> = (body: Json, validity: Validity, request: Json) => T;

/** Passes on the fields that it does not know, so that the gateway refuses a misspelled one. */
export function encode(request: object): Json {
  const body: Json = {};
  for (const name of Object.keys(request)) {
    const field = (request as Json)[name];
    // JSON would make these null, which counts as absent, and a condition would be dropped in silence.
    if (name !== "value" && (typeof field === "number" || field instanceof Date) && !Number.isFinite(Number(field))) {
      throw new InvalidRequestError(`${name} cannot be ${String(field)}`);
    }
    if (name === "filter" && field !== undefined) checkFilter(field);
    body[snakeCase(name)] = name === "embedding" ? pack(field) : field;
  }
  // The reply is held against the name later, so it is kept as it is sent: a key may be a Date, for example.
  if (typeof body.owner === "object") body.owner = asSent(body.owner);
  if (typeof body.namespace === "object") body.namespace = asSent(body.namespace);
  if (typeof body.key === "object") body.key = asSent(body.key);
  if (Array.isArray(body.more_embeddings)) body.more_embeddings = body.more_embeddings.map(pack);
  return body;
}

const KEPT_BY_JSON = new Set(["Null", "Boolean", "Number", "BigInt", "String", "Date", "Array", "Object"]);

/** Refuses what JSON would drop, empty or make null, since the filter would then select other memories. */
function checkFilter(given: unknown): void {
  const part = given instanceof Date ? given : asWritten(given);
  const kind = Object.prototype.toString.call(part).slice("[object ".length, -1);
  if (!KEPT_BY_JSON.has(kind) || ((kind === "Number" || kind === "Date") && !Number.isFinite(Number(part)))) {
    throw new InvalidRequestError(`a filter cannot hold ${String(part)}; leave that condition out, or give null`);
  }
  if (kind === "Array") Array.from(part as unknown[]).forEach(checkFilter); // with its holes
  if (kind === "Object") Object.values(part as object).forEach(checkFilter);
}

function asWritten(part: unknown): unknown {
  const { toJSON } = Object(part) as { toJSON?: unknown };
  return typeof toJSON === "function" ? toJSON.call(part) : part;
}

const snakeCases = new Map<string, string>();

function snakeCase(name: string): string {
  const known = snakeCases.get(name);
  if (known) return known;
  const made = name.replace(/[A-Z]/g, (letter) => "_" + letter.toLowerCase());
  if (snakeCases.size < 256) snakeCases.set(name, made);
  return made;
}

const isText = (label: unknown) => typeof label === "string";

const asSent = (part: unknown): unknown =>
  Array.isArray(part) && part.every(isText) ? [...part] : parse(stringify(part));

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
  const created = Date.parse(body.created_at as string);
  const result: Memory<V> = {
    owner: body.owner as string,
    namespace: body.namespace as string[],
    key: body.key as string,
    value: body.value as V,
    revision: body.revision as number,
    createdAt: new Date(created),
    updatedAt: new Date(body.updated_at === body.created_at ? created : (body.updated_at as string)),
    expiresAt: deadline(body.expires_at),
  };
  if (body.score !== undefined) result.score = body.score as number;
  if (body.embedding !== undefined) result.embedding = body.embedding as number[];
  if (body.more_embeddings !== undefined) result.moreEmbeddings = body.more_embeddings as number[][];
  if (body.embedding_model !== undefined) result.embeddingModel = body.embedding_model as string;
  if (body.ancestors !== undefined) result.ancestors = body.ancestors as Name[];
  if (body.expires_with !== undefined) result.expiresWith = body.expires_with as string[];
  if (body.derived || body.ancestors) result.derived = true;
  if (body.thread_in_doubt) result.threadInDoubt = true;
  if (body.first_revision !== undefined) result.firstRevision = body.first_revision as number;
  return result;
}

const eraOf = (body: Json) => (body.era === undefined ? {} : { era: body.era as number });

/** Completes a result with what all reads tell. */
function asRead<T extends object>(own: T, body: Json, validity: Validity): T & Read {
  const result = own as T & Read;
  result.epoch = body.epoch as number;
  result.ownerId = body.owner_id as string;
  if (body.owner_erased_seconds_ago !== undefined)
    result.ownerErasedSecondsAgo = body.owner_erased_seconds_ago as number;
  if (body.era !== undefined) result.era = body.era as number;
  result.validity = validity;
  return result;
}

const cursorOf = (body: Json) => (body.cursor as string | undefined) ?? null;

/** A reply holds what its request did not ask for. */
export class StrayReply extends Error {}

function isWithin({ owner, namespace }: Memory, request: Json): boolean {
  return owner === request.owner && labelsOf(request).every((label, i) => label === namespace[i]);
}

const labelsOf = (request: Json) => (request.namespace ?? []) as string[];

export function found<V>(body: Json, validity: Validity, request: Json): Found<V> {
  if (body.memory === null) return asRead({ memory: null }, body, validity);
  const got = memory<V>(body.memory as Json);
  if (!isWithin(got, request) || got.namespace.length > labelsOf(request).length || got.key !== request.key)
    throw new StrayReply();
  return asRead({ memory: got }, body, validity);
}

export function page<V>(body: Json, validity: Validity, request: Json): Page<V> {
  const memories = (body.memories as Json[]).map(memory<V>);
  if (!memories.every((each) => isWithin(each, request))) throw new StrayReply();
  return asRead({ memories, cursor: cursorOf(body) }, body, validity);
}

export function namespaces(body: Json, validity: Validity): Namespaces {
  const confirms = body.confirms_earlier_pages === true && { confirmsEarlierPages: true as const };
  return asRead({ namespaces: required(body, "namespaces"), cursor: cursorOf(body), ...confirms }, body, validity);
}

export function revisions(body: Json, validity: Validity): Revisions {
  return { runs: required(body, "runs"), ownerId: required(body, "owner_id"), era: required(body, "era"), validity };
}

/** Fails on another server's 200, or another call's, which must not pass for an acknowledgement. */
function required<T>(body: Json, field: string): T {
  if (body[field] === undefined) throw new TypeError(`the reply has no ${field}`);
  return body[field] as T;
}

const epochOf = (body: Json) => required<number>(body, "epoch");

export function lastErase(body: Json): LastErase | null {
  required(body, "memory");
  const last = body.last_erase as Json | undefined;
  return last ? { epoch: epochOf(last), secondsAgo: required(last, "seconds_ago") } : null;
}

export function written(body: Json): Written {
  return { revision: required(body, "revision"), expiresAt: deadline(body.expires_at), epoch: epochOf(body) };
}

export function erased(body: Json): Erased {
  const owner = body.owner_id === undefined ? {} : { ownerId: body.owner_id as string };
  const found = body.found === undefined ? {} : { found: body.found as boolean };
  const closed = body.closed === undefined ? {} : { closed: body.closed as boolean };
  return { receipt: required(body, "receipt"), epoch: epochOf(body), ...owner, ...eraOf(body), ...found, ...closed };
}

export function receipt(body: Json): Receipt {
  const state = required<Receipt["state"]>(body, "state");
  const derivedErased = (body.derived_erased as number | null | undefined) ?? null;
  return { state, epoch: epochOf(body), erasedAt: new Date(body.erased_at as string), derivedErased, details: body };
}

export function erasures(body: Json): Erasures {
  const entries = required<Json[]>(body, "erasures").map((entry): Erasure => ({
    ownerId: required(entry, "owner_id"),
    scope: required(entry, "scope"),
    epoch: epochOf(entry),
    erasedAt: new Date(entry.erased_at as string),
    reference: entry.reference as string | null,
    keyId: entry.key_id as string | null,
    receipt: required(entry, "receipt"),
  }));
  return { erasures: entries, cursor: required(body, "cursor") };
}

export const proof = (body: Json): string => required(body, "proof");

export const stats = (body: Json): Stats => ({ memories: required(body, "memories"), bytes: required(body, "bytes") });

export function owners(body: Json, validity: Validity): Owners {
  return { owners: required(body, "owners"), cursor: cursorOf(body), validity };
}

export const decoders: Record<string, Decode<unknown>> = {
  get: found,
  list: page,
  search: page,
  put: written,
  touch: written,
  check: written,
  erase: erased,
};
