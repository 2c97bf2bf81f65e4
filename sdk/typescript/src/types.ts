import type { Validity } from "./clock.js";

export interface ClientOptions {
  /** A gateway's URL, or several to fail over between. By default `LETHE_ENDPOINT`, or else http://127.0.0.1:7400. */
  endpoint?: string | readonly string[];
  /** This process's app version. By default the gateway decides: 1, unless it is a sidecar. */
  version?: number;
  /** Its name when it holds up a drain. By default program@host:pid. */
  process?: string;
  /** By default `LETHE_API_KEY`. */
  apiKey?: string;
  /** The authorities to trust in place of Node's, as PEM. By default the file, or the directory's ca.crt, in `LETHE_TLS`. */
  ca?: string | Uint8Array;
  /** How long a call keeps trying: 10,000 by default. Scans get six times as long. */
  timeoutMs?: number;
}

export interface CallOptions {
  /** Ends the call. A write that may have been sent by then throws OutcomeUnknownError. */
  signal?: AbortSignal;
  /** How long a read stays valid, up to 750. An erase of that owner waits this long. */
  validForMs?: number;
  /** For 10 minutes, a repeat of this write returns the first result. By default each call has its own. */
  idempotencyKey?: string;
  /** Lets a write wait up to 8 ms for others, which saves the nodes work. Give it where no user waits. */
  unhurried?: boolean;
}

export type Namespace = readonly string[];
export type Embedding = readonly number[] | Float32Array | Float64Array;
/**
 * Maps fields of the value, `a.b` for nested ones, to a literal or to operators such as `$gt`.
 * It may have `$or` and `$not`, and bounds of `$created_at` and `$updated_at`, such as `{ $gte: new Date(...) }`.
 */
export type Filter = Readonly<Record<string, unknown>>;

export interface Owned {
  owner: string;
}

export interface Erase extends Owned {
  /** A ticket's number, which the feed of erases shows. It should name nobody. */
  reference?: string;
}

/** A memory's name within its owner. */
export interface Name {
  namespace: Namespace;
  key: string;
}

export type Lifetime =
  | { ttlSeconds: number; expiresAt?: never; keepUntilErased?: never }
  | { expiresAt: Date; ttlSeconds?: never; keepUntilErased?: never }
  | { keepUntilErased: true; ttlSeconds?: never; expiresAt?: never };

export interface Part {
  /** Lets an erase take a part of a LangGraph conversation, which may leave the rest unreadable or wrong. */
  part?: boolean;
}

export interface Conditions {
  /** The memory must be as you read it. 0 means that it must not exist. */
  ifRevision?: number;
  /** Nothing of the owner's may have been erased since you read this epoch. */
  ifEpoch?: number;
}

export type Touch = Name & Lifetime & Conditions;

/** Fails its batch with NotFoundError unless a memory is live. With ifRevision it asks for that instead. */
export type Check = Name & Pick<Conditions, "ifRevision">;

export type Put = Touch & {
  /** Anything that JSON.stringify takes, and bigints. */
  value: unknown;
  /** The namespace, or its first labels. Memories with the same one share a lifetime: each put gives them all its own. */
  expiresWith?: Namespace;
  embedding?: Embedding;
  /** Of the same dimensions. A search scores the memory by the best of all. */
  moreEmbeddings?: readonly Embedding[];
  /** The name of their model. */
  embeddingModel?: string;
  /** False leaves the memory out of searches. */
  index?: boolean;
  /** Other memories of this owner, whose erase covers this one too. */
  derivedFrom?: readonly Name[];
  /** Keeps the ancestors of the memory that this one replaces. */
  keepSources?: boolean;
  /** As ifEpoch, but only an erase of the whole owner counts. */
  ifOwnerEpoch?: number;
  /** For a changed copy of a memory that you read at this epoch: it must not have gone with a source since. */
  ifSourcesEpoch?: number;
  /** The name must still stand for the owner whose id a read returned. */
  ifOwnerId?: string;
  /** No namespace of these memories may have been erased since you read them. */
  basedOn?: readonly Basis[];
};

/** A memory, and the epoch at which it was read. */
export interface Basis extends Name {
  epoch: number;
}

/** A memory, and the epoch and era of the reply that told of it. */
export interface Dated extends Basis {
  era?: number;
}

/** A memory as the sender of a guard has seen it. */
export interface Seen extends Dated {
  revision: number;
  derived?: boolean;
  ancestors?: readonly Name[];
}

/** What a batch's sender has read and deleted of its owner. The HTTP API says what it holds the puts to. */
export interface Guard {
  ownerId: string;
  epoch: number;
  era?: number;
  reads?: readonly Seen[];
  deletes?: readonly Dated[];
  partial?: boolean;
}

export interface Get extends Name {
  withEmbeddings?: boolean;
  /** Starts the memory's lifetime over. */
  refreshTtl?: boolean;
}

export interface Selection {
  /** Covers the namespaces below it too. */
  namespace?: Namespace;
  filter?: Filter;
  limit?: number;
  offset?: number;
  withEmbeddings?: boolean;
  /** Starts the lifetime of each memory in the reply over. */
  refreshTtl?: boolean;
}

export interface List extends Selection {
  cursor?: string | null;
  /** By the keys' bytes in UTF-8, rising or falling. By default the last written comes first. */
  order?: "key" | "-key";
  /** In either order by key, these leave the memories with start <= key < end. */
  start?: string;
  end?: string;
}

export interface Search extends Selection {
  query?: string;
  /** Keeps the query to these fields of the value, `a.b` for nested ones. */
  fields?: readonly string[];
  /** Halves a score for each such span of the memory's age. */
  halfLifeSeconds?: number;
  embedding?: Embedding;
  /** If set, the search is refused if it selects a memory whose put named another. */
  embeddingModel?: string;
}

export interface ListNamespaces {
  /** Here and in `suffix`, "*" is any one label. */
  prefix?: Namespace;
  suffix?: Namespace;
  maxDepth?: number;
  cursor?: string | null;
  limit?: number;
  offset?: number;
}

export type Operation =
  | { get: Get }
  | { list: List }
  | { search: Search }
  | { put: Put }
  | { touch: Touch }
  | { check: Check }
  | { erase: Name & Part };

/** A live record. Its value is taken on trust to be a V. */
export interface Memory<V = unknown> {
  owner: string;
  namespace: string[];
  key: string;
  value: V;
  revision: number;
  createdAt: Date;
  updatedAt: Date;
  /** Null means "until erased". */
  expiresAt: Date | null;
  /** Set by a search. */
  score?: number;
  /** Set if asked for. */
  embedding?: number[];
  moreEmbeddings?: number[][];
  embeddingModel?: string;
  /** All that it is derived from. Set by a get, and beside embeddings. */
  ancestors?: Name[];
  /** The namespace whose lifetime it shares. Set likewise. */
  expiresWith?: string[];
  /** Set if nothing shows which thread it is in, after a re-key below store floor 6. Put it again. */
  threadInDoubt?: true;
  /** Set if it has ancestors, shown or not. */
  derived?: true;
  /** Set by a list if it has been rewritten, and by a get also if it was imported or re-keyed. */
  firstRevision?: number;
}

export interface Read {
  epoch: number;
  /** The same under all of the owner's names. */
  ownerId: string;
  /** At least so long ago, the whole owner was last erased. Absent if never. */
  ownerErasedSecondsAgo?: number;
  /** Grows whenever a re-key of namespaces or keys begins or ends. A guard needs it. */
  era?: number;
  validity: Validity;
}

export interface Found<V = unknown> extends Read {
  memory: Memory<V> | null;
}

export interface Page<V = unknown> extends Read {
  memories: Memory<V>[];
  /** Where a list goes on; null at its end, and after a search. */
  cursor: string | null;
}

export interface Namespaces extends Read {
  namespaces: string[][];
  /** Where the listing goes on; null at its end. */
  cursor: string | null;
  /** Set if the validity holds for all pages that led to this one by their cursors. */
  confirmsEarlierPages?: true;
}

/** A page may be short before the end. Only the last can be empty. */
export interface Owners {
  owners: string[];
  cursor: string | null;
  validity: Validity;
}

export interface Written {
  revision: number;
  expiresAt: Date | null;
  epoch: number;
}

export interface Erased {
  receipt: string;
  epoch: number;
  ownerId?: string;
  era?: number;
  /** Whether a live memory was in its scope. Absent if that is not known. */
  found?: boolean;
  /** Whether the owner is closed after `eraseOwner` or `clearOwner`. */
  closed?: boolean;
}

export interface LastErase {
  epoch: number;
  /** At least. */
  secondsAgo: number;
}

export interface Receipt {
  /** "erased" means unreadable. */
  state: "erased" | "purged";
  epoch: number;
  erasedAt: Date;
  /** How many memories went with their sources. Null while they are being counted, and after a restore. */
  derivedErased: number | null;
  /** The whole reply, as the HTTP API describes it. */
  details: Record<string, unknown>;
}

/** An owner's live memories, and the bytes of their keys, values and embeddings. */
export interface Stats {
  memories: number;
  bytes: number;
}

export interface ListErasures {
  /** From the previous page. Without one, the feed begins 30 days ago. */
  cursor?: string | null;
  limit?: number;
  waitSeconds?: number;
}

/** An entry of the feed of erases. It holds no name. */
export interface Erasure {
  ownerId: string;
  /** It is "none" if a re-key had left the name to nobody. */
  scope: "owner" | "namespace" | "key" | "none";
  /** The owner's after the erase, which covers only what was read at a lower one. */
  epoch: number;
  erasedAt: Date;
  reference: string | null;
  keyId: string | null;
  receipt: string;
}

/** A page of the feed, oldest first. Save its cursor once you have acted on it. */
export interface Erasures {
  erasures: Erasure[];
  cursor: string;
}

/** What an operation in a batch gives. */
export type ResultOf<Op> = Op extends { get: unknown }
  ? Found
  : Op extends { list: unknown } | { search: unknown }
    ? Page
    : Op extends { erase: unknown }
      ? Erased
      : Written;

/** What an earlier read with the same ownerId and era showed at one of these revisions is valid for as long as this is. */
export interface Revisions {
  runs: [first: number, last: number][];
  ownerId: string;
  era: number;
  validity: Validity;
}
