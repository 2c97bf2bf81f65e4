// Takes the options of LangGraph's own stores. Each is honoured, changes no answer here, or is refused by its name.

/** LangChain's embeddings, of which embedQuery is optional. */
export interface Embedder {
  embedDocuments(texts: string[]): Promise<number[][]>;
  embedQuery?(text: string): Promise<number[]>;
}

/** The index of LangGraph's InMemoryStore, which has `embeddings`, or of its PostgresStore, which has `embed`. */
export interface IndexOptions {
  dims?: number;
  embeddings?: Embedder;
  embed?: Embedder | Embedder["embedDocuments"];
  fields?: string | string[];
  distanceMetric?: "cosine";
}

// Nothing expired is shown, an embedding tells its own size, and every search is exact.
export const TTL_OPTIONS = ["defaultTtl", "refreshOnRead", "sweepIntervalMinutes"];
const INDEX_WITHOUT_EFFECT = ["dims", "indexType", "hnsw", "ivfflat", "createAllMetricIndexes"];

export function embedderOf(index: IndexOptions): Embedder {
  refuseOthers("index", index, ["embeddings", "embed", "fields", "distanceMetric", ...INDEX_WITHOUT_EFFECT]);
  refuseUnless("distanceMetric", index.distanceMetric, ["cosine"]);
  const embed = index.embeddings ?? index.embed;
  if (!embed) throw new TypeError("index needs embeddings, or embed");
  return typeof embed === "function" ? { embedDocuments: embed } : embed;
}

export function refuseOthers(subject: string, options: object | undefined, known: string[] = []): void {
  for (const [name, value] of Object.entries(options ?? {})) {
    // LangGraph's stores keep their own notes under two underscores.
    if (value !== undefined && !known.includes(name) && !name.startsWith("__")) {
      throw new TypeError(`${subject} cannot honour the option ${name}; leave it out`);
    }
  }
}

export function refuseUnless(name: string, value: string | undefined, honoured: string[]): void {
  if (value !== undefined && !honoured.includes(value)) {
    throw new TypeError(`this store cannot honour the ${name} "${value}", only ${honoured.join(" or ")}`);
  }
}
