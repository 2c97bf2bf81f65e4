import type {
  GetOperation,
  ListNamespacesOperation,
  Operation,
  SearchItem,
  SearchOperation,
} from "@langchain/langgraph-checkpoint";
import type { Lethe } from "../client.js";
import { MAX_VALIDITY_MS, Stopwatch, type Validity } from "../clock.js";
import { InvalidRequestError, LetheError, NotRepeatableError, OutcomeUnknownError, TooLargeError } from "../errors.js";
import { lapseError } from "../failures.js";
import { BodyTooLargeError } from "../session.js";
import { stringify } from "../json.js";
import type * as t from "../types.js";
import { MemorySender } from "../guard/forgotten.js";
import { MAX_LIMIT } from "./ranking.js";
import { type Guard, memoriesOf } from "../guard/notes.js";
import { OWNER, type Scope, type Templates } from "./templates.js";
import { type Hit, type Read, Walk } from "./walk.js";

const MAX_ROUNDS = 4;
const SLOW_MS = MAX_VALIDITY_MS / 10; // for the later pages of a search
const BESIDE_WRITES_MS = 500; // of validity for a read, which may have only that one chance
const CHANGED = "a read had to run after them, and they may have changed what it shows; send reads and writes apart";

export interface Settings {
  client: Lethe;
  templates: Templates;
  embeddingModel?: string;
  fuse: boolean;
  scanOwners: number;
  refreshTtl?: true;
}

/** The embeddings of texts. One that is similar to nothing is undefined. */
export type Vectors = Map<string, number[] | undefined>;

export interface Step {
  owner: string;
  op: t.Operation;
}

interface Answer {
  result: unknown;
  validities: Validity[];
  /** Only for a search that has taken too long to be read again. */
  confirmed?: () => Promise<Answer>;
}

/** How one of LangGraph's operations is read: what to send, and what to make of the replies. */
interface Reading {
  steps: Step[];
  answer(replies: unknown[]): Answer | Promise<Answer>;
}

/** Carries out one LangGraph batch, which may span owners, as one Lethe batch for each. */
export class Batch {
  readonly #call: t.CallOptions = {};
  /** In this round, by owner. */
  readonly #written = new Map<string, { op: t.Operation; result: unknown }[]>();
  #mayHaveWritten = false;

  constructor(
    private readonly settings: Settings,
    private readonly vectors: Vectors, // by query
    private readonly guard: Guard | undefined,
  ) {}

  carryOut(operations: Operation[], writes: Step[]): Promise<unknown[]> {
    const lone = operations.length === 1 && this.#loneRead(operations[0]!);
    return lone || this.#inRounds(operations, writes);
  }

  /** Most batches are one get or one page of one owner, and need nothing sorted, split or merged. */
  #loneRead(op: Operation): Promise<unknown[]> | undefined {
    if ("value" in op) return undefined;
    if (!("namespacePrefix" in op)) return "key" in op ? this.#loneGet(op) : undefined;
    const [start, end] = range(op, 10);
    const isFirstPage = !op.query && start === 0 && end > 0 && end <= MAX_LIMIT;
    const scope = isFirstPage ? this.settings.templates.scope(op.namespacePrefix, false) : undefined;
    return scope && this.#loneList(op, scope, end - start);
  }

  async #loneGet(op: GetOperation): Promise<unknown[]> {
    const { client, templates, refreshTtl } = this.settings;
    const { owner, namespace } = templates.stored(op.namespace);
    const began = new Stopwatch();
    const found = await client.get({ owner, namespace, key: op.key, refreshTtl });
    this.guard?.read(owner, found, memoriesOf(found));
    const answer = this.#get(found);
    return found.validity.lapsed ? this.#settle([op], [answer], began) : [answer.result];
  }

  async #loneList(op: SearchOperation, { owner, namespace }: Scope, limit: number): Promise<unknown[]> {
    const { client, refreshTtl } = this.settings;
    const began = new Stopwatch();
    const page = await client.list({ owner, namespace, filter: op.filter, limit, refreshTtl });
    this.guard?.read(owner, page, page.memories);
    if (isWhole(page, limit)) {
      const items = page.memories.map((memory) => this.#item(memory));
      if (!page.validity.lapsed) return [items];
    }
    const step = { owner, op: { list: { namespace, filter: op.filter, offset: 0, limit, refreshTtl } } };
    return this.#settle([op], [await this.#search(op, [step], [page])], began);
  }

  async #inRounds(operations: Operation[], writes: Step[]): Promise<unknown[]> {
    const began = new Stopwatch();
    try {
      return await this.#settle(operations, await this.#round(operations, writes), began);
    } catch (cause) {
      if (!this.#mayHaveWritten || cause instanceof OutcomeUnknownError) throw cause;
      throw new OutcomeUnknownError(
        `some or all of the batch's writes may have been applied, beside ${String(cause)}`,
        { cause },
      );
    }
  }

  /**
   * Reads again until all that it returns is valid at one moment.
   * Reads come before writes. So after those, one may only confirm what it showed.
   */
  async #settle(operations: Operation[], answers: Answer[], began: Stopwatch): Promise<unknown[]> {
    for (let round = 1; ; round++) {
      const results = answers.map(({ result }) => result);
      if (![...new Set(answers.flatMap(({ validities }) => validities))].some((validity) => validity.lapsed))
        return results;
      if (round === MAX_ROUNDS) throw lapseError();
      this.#call.validForMs = round > 1 ? MAX_VALIDITY_MS : Math.max(3 * began.ms, 1); // no more, as erases wait for it
      began = new Stopwatch();
      this.#written.clear();
      // The slow ones come first, or the others would lapse meanwhile.
      for (const [i, { confirmed }] of answers.entries()) if (confirmed) answers[i] = await confirmed();
      const quick = answers.flatMap(({ validities, confirmed }, i) => (validities.length > 0 && !confirmed ? [i] : []));
      const again = await this.#round(
        quick.map((i) => operations[i]!),
        [],
      );
      quick.forEach((place, i) => (answers[place] = again[i]!));
      if (this.#mayHaveWritten && unscored(answers.map(({ result }) => result)) !== unscored(results))
        throw new NotRepeatableError(CHANGED);
    }
  }

  async #round(operations: Operation[], writes: Step[]): Promise<Answer[]> {
    const readings = await Promise.all(operations.map((op) => this.#reading(op, writes.length > 0)));
    const replies = await this.#send([...readings.flatMap(({ steps }) => steps), ...writes]);
    let next = 0;
    return Promise.all(readings.map(async (each) => each.answer(replies.slice(next, (next += each.steps.length)))));
  }

  async #reading(op: Operation, besideWrites: boolean): Promise<Reading> {
    if ("value" in op) return { steps: [], answer: () => ({ result: undefined, validities: [] }) };
    if ("namespacePrefix" in op) {
      // Several pages must end before the writes.
      const [early] = besideWrites && range(op, 10)[1] > MAX_LIMIT ? await this.#round([op], []) : [];
      if (early && (early.result as SearchItem[]).length >= MAX_LIMIT) return { steps: [], answer: () => early };
      const steps = await this.#searchSteps(op);
      return { steps, answer: (pages) => this.#search(op, steps, pages as t.Page[]) };
    }
    if ("key" in op) {
      const { owner, namespace } = this.settings.templates.stored(op.namespace);
      return {
        steps: [{ owner, op: { get: { namespace, key: op.key, refreshTtl: this.settings.refreshTtl } } }],
        answer: ([found]) => this.#get(found as t.Found),
      };
    }
    const answer = await this.#namespaces(op);
    return { steps: [], answer: () => answer };
  }

  async #send(steps: Step[]): Promise<unknown[]> {
    const places = new Map<string, number[]>();
    steps.forEach(({ owner }, i) => (places.get(owner) ?? places.set(owner, []).get(owner)!).push(i));
    const replies = new Array<unknown>(steps.length);
    const sends = [...places].map(async ([owner, indexes]) => {
      const results = await this.#sendTo(
        owner,
        indexes.map((i) => steps[i]!.op),
      );
      indexes.forEach((place, i) => (replies[place] = results[i]));
    });
    await Promise.allSettled(sends); // so that no write is still under way when another's error is thrown
    await Promise.all(sends);
    return replies;
  }

  /** Sends the reads that failed beside the writes again, without those. */
  async #sendTo(owner: string, operations: t.Operation[]): Promise<unknown[]> {
    const results = await this.#sendSplit(owner, operations);
    const failed = operations.filter((_, i) => results[i] instanceof LetheError);
    const again = failed.length > 0 ? await this.#sendSplit(owner, failed) : [];
    return results.map((result, i) =>
      result instanceof LetheError ? this.#unchanged(owner, operations[i]!, again.shift() as t.Found | t.Page) : result,
    );
  }

  /** Gives the reply to a read that has run after the writes, unless they can have changed it. */
  #unchanged<Reply extends t.Found | t.Page>(owner: string, read: t.Operation, reply: Reply): Reply {
    const revisions = new Set(memoriesOf(reply).map(({ revision }) => revision));
    const { namespace = [] } = "get" in read ? read.get : selectionOf(read);
    for (const { op, result } of this.#written.get(owner) ?? []) {
      // By its sources, or its other name.
      if (!("put" in op) || revisions.has((result as t.Written).revision)) throw new NotRepeatableError(CHANGED);
      const isWithin = namespace.every((label, i) => label === op.put.namespace[i]);
      if (isWithin && (!("get" in read) || read.get.key === op.put.key)) throw new NotRepeatableError(CHANGED);
    }
    return reply;
  }

  /** Splits what is too much for one batch. The writes, which come last, part only if they alone are too much. */
  async #sendSplit(owner: string, operations: t.Operation[]): Promise<unknown[]> {
    if (operations.length <= MAX_LIMIT) {
      try {
        return await this.#sendWhole(owner, operations);
      } catch (error) {
        if (!(error instanceof TooLargeError) || operations.length === 1) throw error;
        const asAWhole = error instanceof BodyTooLargeError || error.message.includes("with its computed embeddings");
        if (isWrite(operations[0]!) && !asAWhole) throw error;
      }
    }
    const reads = operations.findIndex(isWrite);
    const cut = reads > 0 ? reads : operations.length >> 1;
    return (await this.#sendSplit(owner, operations.slice(0, cut))).concat(
      await this.#sendSplit(owner, operations.slice(cut)),
    );
  }

  async #sendWhole(owner: string, operations: t.Operation[]): Promise<unknown[]> {
    const validForMs =
      operations.some(isWrite) && !operations.every(isWrite) ? BESIDE_WRITES_MS : this.#call.validForMs;
    const results = await new MemorySender(this.settings.client, this.guard, owner, validForMs)
      .send(operations)
      .catch((error: unknown) => {
        this.#mayHaveWritten ||= error instanceof OutcomeUnknownError;
        throw error;
      });
    const written = operations.flatMap((op, i) => (isWrite(op) ? [{ op, result: results[i] }] : []));
    this.#mayHaveWritten ||= written.length > 0;
    this.#written.set(owner, [...(this.#written.get(owner) ?? []), ...written]);
    return results;
  }

  #get({ memory, validity }: t.Found): Answer {
    return memory ? { result: this.#item(memory), validities: [validity] } : { result: null, validities: [] };
  }

  async #searchSteps(op: SearchOperation): Promise<Step[]> {
    const [start, end] = range(op, 10);
    const query = op.query || undefined;
    const embedding = query === undefined ? undefined : this.vectors.get(query);
    // Other stores ignore a query when they have no index, and graphs count on getting items back.
    const wantsNewest = query === undefined || !this.vectors.has(query);
    const scopes = await this.#scopes(op.namespacePrefix, false);
    // The cluster can skip the offset and renew what is left, unless several reads have to be merged first.
    const alone = scopes.length === 1 && !(query && wantsNewest);
    const [offset, refreshTtl] = alone ? [start, this.settings.refreshTtl] : [0];
    return (start === end ? [] : scopes).flatMap(({ owner, namespace }) => {
      const limit = Math.min(end - offset, MAX_LIMIT);
      const list = { namespace, filter: op.filter, offset, limit, refreshTtl };
      const { embeddingModel, fuse } = this.settings;
      const search = { ...list, embedding, embeddingModel, query: embedding && !fuse ? undefined : query };
      return [...(query ? [{ owner, op: { search } }] : []), ...(wantsNewest ? [{ owner, op: { list } }] : [])];
    });
  }

  async #search(search: SearchOperation, steps: Step[], firsts: t.Page[]): Promise<Answer> {
    const [start, end] = range(search, 10);
    const [first] = firsts;
    if (firsts.length === 1 && first && isWhole(first, end - start)) {
      const result = first.memories.map((memory) => this.#item(memory));
      return { result, validities: result.length > 0 ? [first.validity] : [] };
    }
    const began = new Stopwatch();
    const walks = steps.map(({ owner, op }) => {
      const send = async (read: Read) =>
        this.#unchanged(owner, read, (await this.#sendWhole(owner, [read]))[0] as t.Page);
      return new Walk(owner, op as Read, end - (selectionOf(op).offset ?? 0), send);
    });
    for (const [i, walk] of walks.entries()) await walk.begin(firsts[i]!);
    const confirmed = async (): Promise<Answer> => {
      const stand = await Promise.all(walks.map((walk) => walk.confirm(this.settings.client)));
      if (stand.includes(false)) return (await this.#round([search], []))[0]!;
      return { ...(await this.#merged(search, walks, false)), confirmed };
    };
    const answer = await this.#merged(search, walks, !!this.settings.refreshTtl && walks.length > 1);
    return began.ms > SLOW_MS ? { ...answer, confirmed } : answer;
  }

  async #merged(search: SearchOperation, walks: Walk[], renew: boolean): Promise<Answer> {
    const [start, end] = range(search, 10);
    const skipped = walks[0]?.selection.offset ?? 0;
    const hits = new Map<string, Hit>();
    for (const walk of walks) {
      await walk.fill();
      for (const [name, hit] of walk.hits) if (!hits.has(name)) hits.set(name, hit);
    }
    // The sort is stable, so the cluster's order decides ties.
    const kept = [...hits.values()].sort(byRank).slice(start - skipped, end - skipped);
    const memories = kept.map(({ memory }) => memory);
    if (renew) {
      await this.#send(
        memories.map(({ owner, namespace, key }) => ({ owner, op: { get: { namespace, key, refreshTtl: true } } })),
      );
    }
    const validities = kept.length > 0 ? walks.flatMap((walk) => walk.validities) : [];
    return { result: memories.map((memory) => this.#item(memory)), validities };
  }

  async #namespaces(op: ListNamespacesOperation): Promise<Answer> {
    const { templates } = this.settings;
    const [start, end] = range(op, 100);
    const conditions = op.matchConditions ?? [];
    const paths = new Map(conditions.map(({ matchType, path }) => [matchType, path]));
    if (paths.size < conditions.length)
      throw new InvalidRequestError("a listing of namespaces takes at most one prefix and one suffix");
    const [prefix, suffix] = [paths.get("prefix") ?? [], paths.get("suffix") ?? []];
    const named = templates.scope(prefix, true) !== undefined;
    const found = new Map<string, { labels: string[]; validity: Validity }>();
    for (const { owner, namespace: stored } of await this.#scopes(prefix, true)) {
      // The cluster has a placeholder for the owner's label, so it can neither match nor sort by that label.
      const exact = named && !suffix.includes(owner) && !suffix.includes(OWNER);
      let cursor: string | null = null;
      const own: { labels: string[]; validity: Validity }[] = [];
      for (let offset = 0, more = end > 0; more;) {
        const limit = exact ? Math.min(end - offset, MAX_LIMIT) : MAX_LIMIT;
        const request = { owner, prefix: stored, limit, cursor, ...(exact && { suffix, maxDepth: op.maxDepth }) };
        const page: t.Namespaces = await this.settings.client.namespaces(request, this.#call);
        const { namespaces, validity } = page;
        cursor = page.cursor;
        this.guard?.read(owner, page, []);
        for (const namespace of namespaces) {
          const shown = templates.shown({ owner, namespace });
          const labels = shown.slice(0, op.maxDepth);
          if (exact || endsWith(shown, suffix)) own.push({ labels, validity });
        }
        offset += limit;
        more = namespaces.length === limit && (offset < end || !exact);
        if (page.confirmsEarlierPages && !more) for (const each of own) each.validity = validity;
      }
      for (const each of own) found.set(each.labels.join("\0"), each);
    }
    const kept = sortedAsUtf8([...found.keys()])
      .slice(start, end)
      .map((name) => found.get(name)!);
    return { result: kept.map(({ labels }) => labels), validities: kept.map(({ validity }) => validity) };
  }

  async #scopes(prefix: string[], wildcards: boolean): Promise<Scope[]> {
    const { client, templates, scanOwners } = this.settings;
    const scope = templates.scope(prefix, wildcards);
    if (scope) return [scope];
    if (!scanOwners) throw templates.noOwner(prefix);
    const owners: string[] = [];
    let cursor: string | null = null;
    do {
      const page: t.Owners = await client.owners({ cursor });
      if (owners.push(...page.owners) > scanOwners) {
        throw new InvalidRequestError(
          `the cluster has more owners than scanOwners, ${scanOwners}; name the owner in the prefix`,
        );
      }
      cursor = page.cursor;
    } while (cursor !== null);
    return owners.flatMap((owner) => templates.scopesOf(owner, prefix, wildcards));
  }

  #item(memory: t.Memory): SearchItem {
    const { key, createdAt, updatedAt, score } = memory;
    const item = {
      namespace: this.settings.templates.shown(memory),
      key,
      value: memory.value as SearchItem["value"],
      createdAt,
      updatedAt,
    };
    return score === undefined ? item : { ...item, score };
  }
}

const isWrite = (op: t.Operation) => "put" in op || "erase" in op;

/** A write to one item may change the scores of others. */
const unscored = (result: unknown) =>
  stringify(result, (field, value: unknown) => (field === "score" ? undefined : value));

function selectionOf(op: t.Operation): t.Selection {
  return "list" in op ? op.list : "search" in op ? op.search : {};
}

function range({ offset = 0, limit }: { offset?: number; limit?: number }, defaultLimit: number): [number, number] {
  limit ??= defaultLimit;
  if (!(offset >= 0 && limit >= 0)) throw new InvalidRequestError("limit and offset cannot be negative");
  return [offset, offset + limit];
}

/** Puts the best first, and after them the newest of those without a score. */
function byRank(a: Hit, b: Hit): number {
  if (a.score === undefined && b.score === undefined) return b.time - a.time;
  return (b.score ?? -Infinity) - (a.score ?? -Infinity);
}

function endsWith(labels: string[], suffix: string[]): boolean {
  const start = labels.length - suffix.length;
  return start >= 0 && suffix.every((want, i) => want === "*" || want === labels[start + i]);
}

/** Sorts as the cluster does, or pages would overlap where JavaScript's own order differs. */
function sortedAsUtf8(texts: string[]): string[] {
  return texts
    .map((text) => Buffer.from(text))
    .sort((a, b) => a.compare(b))
    .map(String);
}

/** Whether the first page of a search's only read is its answer. */
const isWhole = (page: t.Page, wanted: number) =>
  wanted <= MAX_LIMIT && (page.memories.length === wanted || page.cursor === null);
