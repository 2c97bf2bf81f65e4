// LangGraph's BaseStore on Lethe. It needs the package @langchain/langgraph-checkpoint.

import {
  BaseStore,
  type Operation,
  type OperationResults,
  type PutOperation,
  type SearchItem,
  validateNamespace,
} from "@langchain/langgraph-checkpoint";
import { Lethe } from "../client.js";
import { ExpiryRequiredError } from "../errors.js";
import { Batch, type Settings, type Step, type Vectors } from "./batch.js";
import { currentGuard, currentRun, resuming } from "./current.js";
import { indexesAll, leftOut, textsAt } from "./fields.js";
import { forAskers } from "./graphs.js";
import { handOver } from "./handover.js";
import { noteClient } from "./node-cache.js";
import { type Embedder, embedderOf, type IndexOptions, refuseOthers, refuseUnless, TTL_OPTIONS } from "./options.js";
import { Registration } from "./registry.js";
import { Templates } from "./templates.js";

export interface StoreOptions {
  /** A client, or a gateway's URL. */
  client?: Lethe | string;
  /** Where a namespace names its user, such as "memories/{owner}". Of several, the first that fits wins. */
  owner: string | readonly string[];
  ttl?: {
    /** In minutes, and Infinity means "until erased". Without it each put needs a ttl, which a graph's cannot give. */
    defaultTtl?: number;
    // Keeps what is in use; the gain was not measured. It is off because a read is then a logged write, and a memory that is
    // read never expires (journal/paging-and-renewal.md). Turn it on where a lifetime should count from the last use.
    /** Starts an item's lifetime over whenever it is read. */
    refreshOnRead?: boolean;
  };
  /** Embeds items and queries. Without it a query is a text search. */
  index?: IndexOptions;
  /** The name of the index's model. A search is refused if it selects an item of another. */
  embeddingModel?: string;
  // Raised recall to 0.703, from 0.421 by embedding alone (docs/guide/search.md, journal/text-search.md). It is off because callers
  // of a LangGraph store expect cosines. Turn it on unless they compare scores with a threshold.
  /** With an index, ranks by text and embedding together. Scores are then not cosines. */
  fuse?: boolean;
  // Lets code that searches across users run unchanged; the gain was not measured. It is off because such a search reads
  // everyone's memories, one owner at a time. Turn it on in tests and tools. No journal entry covers it.
  /** Lets a prefix that names no owner read every owner, if the cluster has at most this many. */
  scanOwners?: number;
}

/** Those of LangGraph's PostgreSQL store that this one can honour. */
export type SearchOptions = Parameters<BaseStore["search"]>[1] & {
  refreshTtl?: boolean;
  distanceMetric?: "cosine";
  /** It must be "auto", or what the store's index and fuse make it. */
  mode?: "auto" | "text" | "vector" | "hybrid";
};

const MAX_QUERY_BYTES = 64 << 10;

type TimedPut = PutOperation & { options?: { ttl?: number | null } };

const NO_VECTORS: Vectors = new Map();

/** A LangGraph store whose items expire and are erased for good. */
export class LetheStore extends BaseStore {
  readonly client: Lethe;
  readonly #settings: Settings;
  readonly #registration: Registration;
  readonly #defaultTtl?: number;
  readonly #index?: { embedder: Embedder; fields?: string | string[] };

  constructor({ client, owner, ttl, index, embeddingModel, fuse = false, scanOwners = 0, ...others }: StoreOptions) {
    super();
    refuseOthers("LetheStore", others);
    refuseOthers("ttl", ttl, TTL_OPTIONS);
    this.client = typeof client === "object" ? client : new Lethe(client);
    noteClient(this.client);
    this.#settings = {
      client: this.client,
      templates: new Templates(owner),
      embeddingModel,
      fuse,
      scanOwners,
      refreshTtl: ttl?.refreshOnRead || undefined,
    };
    this.#registration = new Registration(this.client, [owner].flat());
    this.#defaultTtl = ttl?.defaultTtl;
    this.#index = index && { embedder: embedderOf(index), fields: index.fields };
  }

  /** Takes a lifetime in minutes too, as LangGraph's PostgreSQL store does. Null means "until erased". */
  override async put(
    namespace: string[],
    key: string,
    value: Record<string, unknown>,
    index?: false | string[],
    options?: { ttl?: number | null },
  ): Promise<void> {
    validateNamespace(namespace);
    refuseOthers("put", options, ["ttl"]);
    await this.batch<TimedPut[]>([{ namespace, key, value, index, options }]);
  }

  override async search(namespacePrefix: string[], options: SearchOptions = {}): Promise<SearchItem[]> {
    const { filter, limit = 10, offset = 0, query, refreshTtl, distanceMetric, mode, ...others } = options;
    validateNamespace(namespacePrefix, { allowEmpty: true, allowReservedRoot: true });
    refuseOthers("search", others);
    refuseUnless("distanceMetric", distanceMetric, ["cosine"]);
    refuseUnless("mode", mode, ["auto", !this.#index ? "text" : this.#settings.fuse ? "hybrid" : "vector"]);
    const search = { namespacePrefix, filter, limit, offset, query };
    if (refreshTtl === undefined) return (await this.batch([search]))[0] as SearchItem[];
    const settings = { ...this.#settings, refreshTtl: refreshTtl || undefined };
    return (await this.#carryOut([search], settings))[0] as SearchItem[];
  }

  async batch<Op extends Operation[]>(operations: Op): Promise<OperationResults<Op>> {
    return (await forAskers(operations, () => this.#carryOut(operations, this.#settings))) as OperationResults<Op>;
  }

  async #carryOut(given: Operation[], settings: Settings): Promise<unknown[]> {
    const operations = given.map(withinLimits);
    const guard = currentGuard(this.client);
    const puts: TimedPut[] = operations.filter((op) => "value" in op);
    const [documents, queries] = this.#index
      ? await Promise.all([this.#embedDocuments(puts), this.#embedQueries(operations)])
      : [NO_VECTORS, NO_VECTORS];
    const deleted = new Set<string>();
    const writes = puts.map((op) => {
      const name = JSON.stringify([op.namespace, op.key]);
      if (op.value === null) deleted.add(name);
      return this.#write(op, documents, deleted.has(name));
    });
    const check = this.#registration.pending();
    if (check) await check;
    return new Batch(settings, queries, guard).carryOut(operations, writes);
  }

  /**
   * Gives what the run has read and deleted of an owner, as JSON, for a worker's `resume`. It has names, and no values.
   * Outside a run, it guards against the erases of the owner from now on.
   */
  guardFor(owner: string): Promise<string> {
    return handOver(this.client, currentRun(), owner);
  }

  /** Holds the work's puts to a guard from `guardFor`, as if the run that gave it made them. */
  async resume<T>(guard: string, work: () => T | Promise<T>): Promise<T> {
    return resuming(guard, work);
  }

  /** Does nothing, for code that was written for a store with tables to create. */
  async setup(): Promise<void> {}

  override stop(): void {
    this.client.close();
  }

  #write(op: TimedPut, documents: Vectors, afresh: boolean): Step {
    if (op.value === null) {
      const { owner, namespace } = this.#settings.templates.stored(op.namespace);
      return { owner, op: { erase: { namespace, key: op.key } } };
    }
    validateNamespace(op.namespace, { allowReservedRoot: true });
    const { owner, namespace } = this.#settings.templates.stored(op.namespace);
    const minutes = op.options?.ttl === null ? Infinity : (op.options?.ttl ?? this.#defaultTtl);
    if (minutes === undefined) {
      throw new ExpiryRequiredError(
        'every item needs a lifetime: give the store ttl: { defaultTtl: minutes }; Infinity means "until erased"',
      );
    }
    const lifetime = minutes === Infinity ? { keepUntilErased: true as const } : { ttlSeconds: minutes * 60 };
    const texts = this.#fields(op);
    const [embedding, ...moreEmbeddings] = texts
      .map((text) => documents.get(text))
      .filter((vector) => vector !== undefined);
    const index = this.#index ? texts.length > 0 : indexesAll(op.index, op.value);
    // A gateway would send all the text of an item without an embedding to its endpoint.
    const isPrivate = texts.length > 0 && !embedding && leftOut(this.#paths(op), op.value) !== undefined;
    const embeddings = { embedding, moreEmbeddings, embeddingModel: this.#settings.embeddingModel };
    const content = { value: op.value, ...embeddings, index, ...(isPrivate && { embed: false }) };
    // An item has no place for its sources, so whoever changes one cannot name them again.
    return {
      owner,
      op: { put: { namespace, key: op.key, ...content, ...lifetime, keepSources: !afresh || undefined } },
    };
  }

  async #embedDocuments(puts: PutOperation[]): Promise<Vectors> {
    const texts = [...new Set(puts.flatMap((op) => this.#fields(op)))];
    if (!this.#index || texts.length === 0) return new Map();
    const vectors = await this.#index.embedder.embedDocuments(texts);
    if (vectors.length !== texts.length)
      throw new Error(`the index gave ${vectors.length} embeddings for ${texts.length} texts`);
    return byText(texts, vectors);
  }

  async #embedQueries(operations: Operation[]): Promise<Vectors> {
    const embedder = this.#index?.embedder;
    if (!embedder) return new Map();
    const queries = [...new Set(operations.flatMap((op) => ("query" in op && op.query ? [op.query] : [])))];
    const embed = async (query: string) => embedder.embedQuery?.(query) ?? (await embedder.embedDocuments([query]))[0]!;
    return byText(queries, await Promise.all(queries.map(embed)));
  }

  /** The texts to index, of which each gets an embedding. */
  #fields(op: PutOperation): string[] {
    return [...new Set(this.#paths(op).flatMap((path) => textsAt(op.value, path)))].filter(Boolean);
  }

  #paths(op: PutOperation): string[] {
    if (!this.#index || op.value === null || op.index === false) return [];
    return [op.index ?? this.#index.fields ?? "$"].flat();
  }
}

/** Makes do with the beginning of a long query. Graphs search by whole messages, and cannot shorten them. */
function withinLimits(op: Operation): Operation {
  if (!("query" in op) || !op.query || 3 * op.query.length <= MAX_QUERY_BYTES) return op;
  const { read } = new TextEncoder().encodeInto(op.query, new Uint8Array(MAX_QUERY_BYTES));
  return { ...op, query: op.query.slice(0, read) };
}

/** Lethe refuses all zeros, which some models give for a text that they know nothing of. */
function byText(texts: string[], vectors: number[][]): Vectors {
  return new Map(texts.map((text, i) => [text, vectors[i]!.some((number) => number !== 0) ? vectors[i] : undefined]));
}
