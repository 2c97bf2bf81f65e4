import { Buffer } from "node:buffer";
import { noteErase } from "./erases.js";
import { MAX_VALIDITY_MS } from "./clock.js";
import { ConflictError, InvalidRequestError, LetheError, OutcomeUnknownError } from "./errors.js";
import { errorFor } from "./failures.js";
import { checkOptions, USER_OPTIONS } from "./options.js";
import { type Kind, Session } from "./session.js";
import { MAX_RECORDS, type QuickRead } from "./together.js";
import type * as t from "./types.js";
import { User } from "./user/user.js";
import type { UserOptions } from "./user/work.js";
import * as wire from "./wire.js";

const NO_OPTIONS: t.CallOptions = {};
const READ_PATHS = { get: "/v1/memories/get", list: "/v1/memories/list", search: "/v1/memories/search" };
const ERASE: Kind = { writes: true, erases: true };
const DEFAULT_LIMIT = 20; // a gateway's, of a list

/** Sorts as a list by key does: by the key's bytes, and then by each label's. */
const placeOf = ({ key, namespace }: t.Memory) =>
  Buffer.from([key, ...namespace].map((text) => text.replaceAll("\0", "\0\x01")).join("\0\0"));

/** A call never throws, but an async method would put more steps between a result's last check and its caller. */
const rejection = (error: unknown) => Promise.reject(error as Error);

const isEndpoint = (given: unknown): given is string | readonly string[] =>
  typeof given === "string" || Array.isArray(given);

/** A client. A process needs one, and it opens no connection before the first call. */
export class Lethe {
  readonly #session: Session;

  constructor(options: t.ClientOptions | string | readonly string[] = {}, second?: never) {
    if (second !== undefined)
      throw new InvalidRequestError("give the options in one object, with `endpoint` among them");
    this.#session = new Session(isEndpoint(options) ? { endpoint: options } : options);
  }

  /** The URLs of its gateways. */
  get endpoints(): readonly string[] {
    return this.#session.endpoints;
  }

  /** Gives a handle that saves nothing once the owner, or anything that it has read, is erased. */
  user(owner: string, options?: UserOptions): User {
    checkOptions(options, USER_OPTIONS);
    return new User(this, owner, options);
  }

  /** Saves a value, in place of the whole memory with that name. */
  put(request: t.Owned & t.Put, options?: t.CallOptions): Promise<t.Written> {
    return this.#call("/v1/memories/put", request, wire.written, options, { writes: true });
  }

  /** Gives a live memory a new lifetime, or throws NotFoundError. */
  touch(request: t.Owned & t.Touch, options?: t.CallOptions): Promise<t.Written> {
    return this.#call("/v1/memories/touch", request, wire.written, options, { writes: true });
  }

  /**
   * Has the cluster check a list of LangGraph owner templates, as a store or a saver does at its first use. It throws
   * InvalidRequestError if a known list places some namespace otherwise, and gives false if it cannot tell yet.
   */
  checkTemplates(
    templates: readonly string[],
    { saver, ...options }: t.CallOptions & { saver?: boolean } = {},
  ): Promise<boolean> {
    const decode: wire.Decode<boolean> = (body) => body.checked === true;
    return this.#session.call("/v1/templates/check", { templates, saver }, decode, { newPath: true }, options);
  }

  /** Reads one memory. */
  get<V = unknown>(request: t.Owned & t.Get, options?: t.CallOptions): Promise<t.Found<V>> {
    return this.#read("get", request, wire.found<V>, options);
  }

  /** Reads one page of memories, last written first or in an order. */
  list<V = unknown>(request: t.Owned & t.List, options?: t.CallOptions): Promise<t.Page<V>> {
    return this.#read("list", request, wire.page<V>, options);
  }

  /** Yields every memory that a list covers. Each is valid as it is yielded, however slow the loop. */
  async *all<V = unknown>(
    request: t.Owned & Omit<t.List, "limit" | "offset"> & { pageSize?: number },
    options?: t.CallOptions,
  ): AsyncGenerator<t.Memory<V>, void> {
    const { pageSize = 200, ...selection } = request;
    // A memory that is rewritten meanwhile may come again. Older nodes do not tell its first revision,
    // but a re-key keeps its revision, and a write its identity.
    const yielded = new Set<number | string>();
    const identity = ({ namespace, key, createdAt }: t.Memory) => JSON.stringify([namespace, key, createdAt]);
    const marks = (memory: t.Memory) => [memory.revision, memory.firstRevision ?? memory.revision, identity(memory)];
    // In an order by key, a page that is read again may have new memories behind the last one.
    let last: Buffer | undefined;
    let ownerId: string | undefined;
    const isDue = (memory: t.Memory) =>
      last
        ? placeOf(memory).compare(last) === (selection.order === "key" ? 1 : -1)
        : !marks(memory).some((mark) => yielded.has(mark));
    for (;;) {
      // A first page that lapsed half way could not be read again without newer memories, so it holds just one.
      const limit = selection.cursor ? pageSize : 1;
      const page = await this.list<V>({ ...selection, limit }, options);
      if (page.ownerId !== (ownerId ??= page.ownerId))
        throw new ConflictError("a re-key has given the name to another owner since the first page; start again");
      const ahead = page.memories.filter(isDue).reverse();
      while (ahead.length > 0 && !page.validity.lapsed) {
        const memory = ahead.pop()!;
        if (selection.order) last = placeOf(memory);
        else for (const mark of marks(memory)) yielded.add(mark);
        yield memory;
      }
      if (ahead.length > 0) options = { signal: options?.signal, validForMs: MAX_VALIDITY_MS };
      else if (page.cursor === null) return;
      else selection.cursor = page.cursor;
    }
  }

  /** Reads the memories that best match a text, an embedding or both. */
  search<V = unknown>(request: t.Owned & t.Search, options?: t.CallOptions): Promise<t.Page<V>> {
    return this.#read("search", request, wire.page<V>, options);
  }

  /**
   * Runs operations atomically, and gives their results in order. The reads see the state before the writes. If the
   * writes apply and a read fails, as one that they changed does when the reply was lost, it throws an
   * {@link OutcomeUnknownError} that has the results.
   */
  async batch<const Ops extends readonly t.Operation[]>(
    request: t.Owned & { operations: Ops; guard?: t.Guard },
    options?: t.CallOptions,
  ): Promise<{ -readonly [I in keyof Ops]: t.ResultOf<Ops[I]> }> {
    const operations = request.operations.map((op) =>
      Object.fromEntries(Object.entries(op).map(([verb, body]) => [verb, wire.encode(body as object)])),
    );
    const decode: wire.Decode<unknown[]> = (body, validity, { owner }) => {
      const results = body.results as wire.Json[];
      if (results.length !== operations.length) throw new wire.StrayReply();
      return results.map((result, i) => {
        const [verb, op] = Object.entries(operations[i]!)[0]!;
        return result.error
          ? errorFor(result.error as never)
          : wire.decoders[verb]!(result, validity, { ...op, owner });
      });
    };
    const guard = request.guard && wire.encode(request.guard);
    const results = await this.#call("/v1/memories/batch", { ...request, operations, guard }, decode, options, {
      reads: operations.some((op) => op.get ?? op.list ?? op.search),
      erases: operations.some((op) => op.erase),
      writes: operations.some((op) => op.put ?? op.touch ?? op.check ?? op.erase),
      renews: operations.some((op) => (op.get ?? op.list ?? op.search)?.refresh_ttl),
      scans: operations.some((op) => op.search ?? op.list?.filter ?? op.list?.order ?? op.list?.offset),
    });
    const failure = results.find((result) => result instanceof LetheError);
    if (!failure) return results as never;
    const error = new OutcomeUnknownError(`the batch's writes were applied, but a read failed: ${failure.message}`);
    throw Object.assign(error, { results });
  }

  /** Reads the namespaces that hold a live memory, sorted. */
  namespaces(request: t.Owned & t.ListNamespaces, options?: t.CallOptions): Promise<t.Namespaces> {
    return this.#call("/v1/namespaces/list", request, wire.namespaces, options, { reads: true, scans: true });
  }

  /** Reads which revisions are live, which confirms at once more memories than one reply could hold. */
  revisions(
    request: t.Owned & { namespace?: t.Namespace; from?: number },
    options?: t.CallOptions,
  ): Promise<t.Revisions> {
    return this.#call("/v1/revisions/list", request, wire.revisions, options, { reads: true, scans: true });
  }

  /** Gives the latest erase of a key, of a namespace that holds it or of its owner, or null. */
  lastErase(
    request: t.Owned & t.Name & { erasedWithinSeconds: number; erasedBeforeEpoch?: number },
    options?: t.CallOptions,
  ): Promise<t.LastErase | null> {
    return this.#call("/v1/memories/get", request, wire.lastErase, options, {});
  }

  /** Reads one page of the owners that have a live memory. */
  owners(request: { limit?: number; cursor?: string | null } = {}, options?: t.CallOptions): Promise<t.Owners> {
    return this.#call("/v1/owners/list", request, wire.owners, options, { reads: true, scans: true });
  }

  /** Counts an owner's live memories and their bytes. That reads them all. */
  stats(request: t.Owned, options?: t.CallOptions): Promise<t.Stats> {
    return this.#call("/v1/owners/stats", request, wire.stats, options, { scans: true });
  }

  /** Erases one memory. Once this resolves, no reader gets it. */
  eraseKey(request: t.Erase & t.Name & t.Part, options?: t.CallOptions): Promise<t.Erased> {
    return this.#call("/v1/erase", { ...request, scope: "key" }, wire.erased, options, ERASE);
  }

  /** Erases the memories in a namespace and below it. */
  eraseNamespace(request: t.Erase & t.Part & { namespace: t.Namespace }, options?: t.CallOptions): Promise<t.Erased> {
    return this.#call("/v1/erase", { ...request, scope: "namespace" }, wire.erased, options, ERASE);
  }

  /**
   * Erases all that an owner has, and closes the owner: writes throw OwnerClosedError until `reopenOwner`.
   */
  eraseOwner(request: t.Erase, options?: t.CallOptions): Promise<t.Erased> {
    return this.#call("/v1/erase", { ...request, scope: "owner" }, wire.erased, options, ERASE).then(noteErase);
  }

  /** Erases all that an owner has, and neither closes nor reopens the owner. */
  clearOwner(request: t.Erase, options?: t.CallOptions): Promise<t.Erased> {
    const body = { ...request, scope: "owner", close: false };
    return this.#call("/v1/erase", body, wire.erased, options, ERASE).then(noteErase);
  }

  /** Lets a closed owner be written again. Call it only once all work from before the erase has ended. */
  reopenOwner(request: t.Owned, options?: t.CallOptions): Promise<void> {
    return this.#call("/v1/owners/reopen", request, () => undefined, options, { writes: true });
  }

  /** Reads a page of the feed of erases. If there is none yet, it waits, for up to half of an attempt's time. */
  erasures(request: t.ListErasures = {}, options?: t.CallOptions): Promise<t.Erasures> {
    return this.#call("/v1/erasures/list", request, wire.erasures, options, { scans: true });
  }

  /** Asks how far an erase has come. */
  receipt(receipt: string, options?: t.CallOptions): Promise<t.Receipt> {
    return this.#call("/v1/receipts/get", { receipt }, wire.receipt, options, {});
  }

  /** Gives a signed proof of how far an erase has come. With the erase's names, it also shows what was erased. */
  proveErase(receipt: string, erased?: t.Owned & Partial<t.Name>, options?: t.CallOptions): Promise<string> {
    const { owner, namespace = [], key } = erased ?? {};
    const wider = namespace.length > 0 ? "namespace" : "owner";
    const erase = erased && { owner, namespace, key, scope: key === undefined ? wider : "key" };
    return this.#call("/v1/receipts/prove", { receipt, erase }, wire.proof, options, {});
  }

  /** Closes the idle connections, which keep no process alive in any case. A later call opens new ones. */
  close(): void {
    this.#session.close();
  }

  #call<T>(path: string, request: object, decode: wire.Decode<T>, options = NO_OPTIONS, kind: Kind): Promise<T> {
    try {
      return this.#session.call(path, wire.encode(request), decode, kind, options);
    } catch (error) {
      return rejection(error);
    }
  }

  #read<T>(
    verb: QuickRead["verb"] | "search",
    request: object,
    decode: wire.Decode<T>,
    options = NO_OPTIONS,
  ): Promise<T> {
    let body, records;
    try {
      body = wire.encode(request);
      records = verb === "get" ? 1 : Number(body.limit ?? DEFAULT_LIMIT);
    } catch (error) {
      return rejection(error);
    }
    const renews = !!body.refresh_ttl;
    const scans = verb === "search" || !!(body.filter ?? body.order ?? body.offset);
    const small = !body.with_embeddings && records > 0 && records < MAX_RECORDS;
    const quick = !scans && !renews && small && typeof body.owner === "string";
    const kind = { reads: true, renews, scans, quick: quick ? { verb, body, records } : undefined };
    return this.#session.call(READ_PATHS[verb], body, decode, kind, options);
  }
}
