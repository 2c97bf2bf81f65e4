import type { ListNamespacesOperation, Operation, SearchItem, SearchOperation } from "@langchain/langgraph-checkpoint";
import type { Lethe } from "../client.js";
import { MAX_VALIDITY_MS, Stopwatch, type Validity } from "../clock.js";
import {
  ConflictError,
  InvalidRequestError,
  LetheError,
  NeedsFloorError,
  NotFoundError,
  OutcomeUnknownError,
  RevisionMismatchError,
  StaleEpochError,
  TooLargeError,
} from "../errors.js";
import { BodyTooLargeError, lapseError } from "../session.js";
import type * as t from "../types.js";
import type { Ancestor, Guard } from "./runs.js";
import { OWNER, type Scope, type Templates } from "./templates.js";

const MAX_LIMIT = 1000; // of a page, and of the operations in a batch
const MAX_ROUNDS = 4;
const MAX_CATCH_UPS = 64;
const GONE = "a derived item has gone, or a source of it may have; delete the item first to start it afresh";

export interface Settings {
  client: Lethe;
  templates: Templates;
  fuse: boolean;
  scanOwners: number;
  /** Never false, which a gateway of store version 2 would refuse. */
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
}

interface Hit {
  memory: t.Memory;
  validity: Validity;
  time: number;
}

/** How one of LangGraph's operations is read: what to send, and what to make of the replies. */
interface Reading {
  steps: Step[];
  answer(replies: unknown[]): Answer | Promise<Answer>;
}

/** Carries out one LangGraph batch, which may span owners, as one Lethe batch for each. */
export class Batch {
  readonly #call: t.CallOptions = {};
  #mayHaveWritten = false;

  constructor(
    private readonly settings: Settings,
    private readonly vectors: Vectors, // by query
    private readonly guard: Guard,
  ) {}

  async carryOut(operations: Operation[], writes: Step[]): Promise<unknown[]> {
    try {
      return await this.#rounds(operations, writes);
    } catch (cause) {
      if (!this.#mayHaveWritten || cause instanceof OutcomeUnknownError) throw cause;
      throw new OutcomeUnknownError(
        `some or all of the batch's writes may have been applied, beside ${String(cause)}`,
        { cause },
      );
    }
  }

  /** Reads again, without the writes, until all that it returns is valid at one moment. */
  async #rounds(operations: Operation[], writes: Step[]): Promise<unknown[]> {
    for (let round = 0; round < MAX_ROUNDS; round++) {
      const began = new Stopwatch();
      const readings = await Promise.all(operations.map((op) => this.#reading(op)));
      const replies = await this.#send([...readings.flatMap(({ steps }) => steps), ...(round ? [] : writes)]);
      let next = 0;
      const answers = await Promise.all(
        readings.map(async (each) => each.answer(replies.slice(next, (next += each.steps.length)))),
      );
      const results = answers.map(({ result }) => result);
      if (![...new Set(answers.flatMap(({ validities }) => validities))].some((validity) => validity.lapsed))
        return results;
      this.#call.validForMs = round ? MAX_VALIDITY_MS : Math.max(3 * began.ms, 1); // no more, as erases wait for it
    }
    throw lapseError();
  }

  async #reading(op: Operation): Promise<Reading> {
    if ("value" in op) return { steps: [], answer: () => ({ result: undefined, validities: [] }) };
    if ("namespacePrefix" in op) {
      const steps = await this.#searchSteps(op);
      return { steps, answer: (pages) => this.#search(op, steps, pages as t.Page[]) };
    }
    if ("key" in op) {
      const { owner, namespace } = this.settings.templates.stored(op.namespace);
      return {
        steps: [{ owner, op: { get: { namespace, key: op.key, refreshTtl: this.settings.refreshTtl } } }],
        answer: ([found]) => this.#get(owner, found as t.Found),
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
    return results.map((result) => (result instanceof LetheError ? again.shift() : result));
  }

  /** Finds out whether a put goes to an owner whom the run has read under another name. */
  async #identify(owner: string, operations: t.Operation[]): Promise<string | undefined> {
    const put = operations.find((op) => "put" in op)?.put;
    const name = put ?? operations.find((op) => "erase" in op)?.erase;
    if (!name || !this.guard.hasReadOthers(owner)) return undefined;
    const asked = this.settings.client.get({ owner, namespace: name.namespace, key: name.key });
    const found = await (put ? asked : asked.catch(() => undefined)); // a delete works where a get may not
    if (found) this.guard.identify(owner, found);
    return found?.ownerId;
  }

  /** Finds out whether a put is of a derived item that it has no room to name. */
  async #askOtherNames(owner: string, unguarded: t.Operation[]): Promise<void> {
    const puts = unguarded.flatMap((op) => ("put" in op && op.put.keepSources ? [op.put] : []));
    for (const basis of puts.length > 0 ? this.guard.leftOut(owner) : []) {
      for (let operations; (operations = this.guard.question(owner, puts, basis)).length > 0;) {
        try {
          await this.settings.client.batch({ owner, operations });
        } catch (error) {
          if (error instanceof NotFoundError || error instanceof RevisionMismatchError) break; // it has no more names to tell
          if (!(error instanceof ConflictError && this.guard.learnNames(owner, operations, error.message))) throw error;
        }
      }
    }
  }

  /** Splits what is too much for one batch. The writes, which come last, part only if they alone are too much. */
  async #sendSplit(owner: string, operations: t.Operation[]): Promise<unknown[]> {
    if (operations.length <= MAX_LIMIT) {
      try {
        return await this.#sendGuarded(owner, operations);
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

  /** Sends again what was refused for a rename, another's change or, below store floor 3, another's delete. */
  async #sendGuarded(owner: string, unguarded: t.Operation[]): Promise<unknown[]> {
    let ownerId = await this.#identify(owner, unguarded);
    await this.#askOtherNames(owner, unguarded);
    for (let tries = 1, checkedAt: number | undefined; ; tries++) {
      const operations = this.guard.appliedTo(owner, ownerId, unguarded, checkedAt);
      try {
        const sent = this.#sendNoted(owner, operations);
        if (operations.some((op) => "erase" in op)) this.guard.deleting.add(sent);
        return await sent.finally(() => this.guard.deleting.delete(sent));
      } catch (error) {
        this.#mayHaveWritten ||= error instanceof OutcomeUnknownError;
        // The only source that a gateway names for a put is its own item.
        if (error instanceof NotFoundError) throw new StaleEpochError(GONE, { cause: error });
        if (error instanceof StaleEpochError) await this.#catchUp(owner, unguarded);
        else if (error instanceof ConflictError) {
          // Each name is told once.
          if (this.guard.learnNames(owner, operations, error.message)) tries--;
          else ownerId = await this.#identify(owner, unguarded);
        } else if (!(error instanceof RevisionMismatchError)) throw error;
        if (checkedAt !== undefined || error instanceof RevisionMismatchError) {
          const epoch = await this.#checkCopies(owner, operations);
          // If erases go on, try the revisions that it found.
          checkedAt = checkedAt === undefined || checkedAt === epoch ? epoch : undefined;
        }
        const next = this.guard.appliedTo(owner, ownerId, unguarded, checkedAt);
        if (conditionsOf(next) === conditionsOf(operations) || tries === MAX_CATCH_UPS) throw error;
      }
    }
  }

  async #sendNoted(owner: string, operations: t.Operation[]): Promise<unknown[]> {
    const { client } = this.settings;
    const results = await client.batch({ owner, operations }, this.#call).catch((error: unknown) => {
      if (error instanceof OutcomeUnknownError && error.results) return error.results;
      throw error;
    });
    this.#mayHaveWritten ||= operations.some(isWrite);
    operations.forEach((op, i) => this.guard.wrote(owner, op, results[i]));
    return results;
  }

  /** Gives an epoch at which the derived items that are put were alive, and no ancestor that was read erased. */
  async #checkCopies(owner: string, operations: t.Operation[]): Promise<number | undefined> {
    const get = (names: t.Name[]) =>
      this.#send(names.map(({ namespace, key }) => ({ owner, op: { get: { namespace, key } } }))) as Promise<t.Found[]>;
    const deletes: t.Name[] = [];
    const copies = operations.flatMap((op) => {
      if ("erase" in op) deletes.push(op.erase);
      return "put" in op && this.guard.copiesDerived(owner, op.put) ? { put: op.put, deleted: [...deletes] } : [];
    });
    const items = await get(copies.map(({ put }) => put));
    const doubted = copies.flatMap(({ put, deleted }, i): Ancestor[] => {
      const lost = this.guard.lostAncestors(owner, put, items[i]!, deleted);
      if (!lost) throw new StaleEpochError(GONE);
      return lost;
    });
    // One that is older than the item was not erased.
    if ((await get(doubted)).some(({ memory }, i) => !memory || memory.revision > doubted[i]!.revision))
      throw new StaleEpochError(GONE);
    return items.length > 0 ? Math.min(...items.map(({ epoch }) => epoch)) : undefined;
  }

  async #catchUp(owner: string, operations: t.Operation[]): Promise<void> {
    const { client } = this.settings;
    this.guard.catchUp(owner, await client.list({ owner, limit: 100 }));
    await Promise.allSettled(this.guard.deleting); // the erase may be one of those
    for (const put of this.guard.inDoubt(owner, operations))
      this.guard.lookAgain(owner, put, await client.get({ owner, namespace: put.namespace, key: put.key }));
  }

  #get(owner: string, found: t.Found): Answer {
    const { memory, validity } = found;
    this.guard.read(owner, found, memory ? [memory] : []);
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
      const search = { ...list, embedding, query: embedding && !this.settings.fuse ? undefined : query };
      return [...(query ? [{ owner, op: { search } }] : []), ...(wantsNewest ? [{ owner, op: { list } }] : [])];
    });
  }

  async #search(search: SearchOperation, steps: Step[], firsts: t.Page[]): Promise<Answer> {
    const [start, end] = range(search, 10);
    const skipped = steps[0] ? (selectionOf(steps[0].op).offset ?? 0) : 0;
    const hits = new Map<string, Hit>();
    for (const [i, { owner, op }] of steps.entries()) {
      const names = new Set<string>(); // a memory that is rewritten between two pages may be on both
      for (let page = firsts[i]!, count = skipped, time = Infinity; ;) {
        this.guard.read(owner, page, page.memories);
        for (const memory of page.memories) {
          const name = JSON.stringify([owner, memory.namespace, memory.key]);
          names.add(name);
          // An import keeps its dates, so they only merge the lists, of which each stays in its order.
          time = Math.min(time, +memory.updatedAt);
          if (!hits.has(name)) hits.set(name, { memory, validity: page.validity, time });
        }
        count += page.memories.length;
        const limit = Math.min(end - skipped - names.size, MAX_LIMIT);
        if (limit && "list" in op && page.cursor) {
          page = await this.settings.client.list(
            { ...op.list, owner, limit, offset: 0, cursor: page.cursor },
            this.#call,
          );
        } else if (limit && "search" in op && page.memories.length === MAX_LIMIT) {
          page = await this.settings.client.search({ ...op.search, owner, limit, offset: count }, this.#call);
        } else break;
      }
    }
    // The sort is stable, so the cluster's order decides ties.
    const kept = [...hits.values()].sort(byRank).slice(start - skipped, end - skipped);
    const memories = kept.map(({ memory }) => memory);
    if (this.settings.refreshTtl && steps.length > 1) {
      await this.#send(
        memories.map(({ owner, namespace, key }) => ({ owner, op: { get: { namespace, key, refreshTtl: true } } })),
      );
    }
    return { result: memories.map((memory) => this.#item(memory)), validities: kept.map(({ validity }) => validity) };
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
      for (let offset = 0, more = end > 0; more;) {
        const limit = exact ? Math.min(end - offset, MAX_LIMIT) : MAX_LIMIT;
        const request = { owner, prefix: stored, limit, offset, ...(exact && { suffix, maxDepth: op.maxDepth }) };
        const page = await this.#namespacesFrom(cursor, request);
        const { namespaces, validity } = page;
        cursor = page.cursor;
        this.guard.read(owner, page, []);
        for (const namespace of namespaces) {
          const shown = templates.shown({ owner, namespace });
          const labels = shown.slice(0, op.maxDepth);
          if (exact || endsWith(shown, suffix)) found.set(labels.join("\0"), { labels, validity });
        }
        offset += limit;
        more = namespaces.length === limit && (offset < end || !exact);
      }
    }
    const kept = sortedAsUtf8([...found.keys()])
      .slice(start, end)
      .map((name) => found.get(name)!);
    return { result: kept.map(({ labels }) => labels), validities: kept.map(({ validity }) => validity) };
  }

  /** Below store floor 3 there are only offsets, which an expiry can shift. */
  async #namespacesFrom(cursor: string | null, request: t.Owned & t.ListNamespaces): Promise<t.Namespaces> {
    try {
      return await this.settings.client.namespaces(cursor ? { ...request, cursor, offset: 0 } : request, this.#call);
    } catch (error) {
      if (!(error instanceof NeedsFloorError)) throw error;
      return this.settings.client.namespaces(request, this.#call);
    }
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

const conditionsOf = (operations: t.Operation[]) =>
  JSON.stringify(
    operations.map((op) => "put" in op && [op.put.ifEpoch, op.put.ifOwnerEpoch, op.put.ifOwnerId, op.put.ifRevision]),
  );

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
  if (a.memory.score === undefined && b.memory.score === undefined) return b.time - a.time;
  return (b.memory.score ?? -Infinity) - (a.memory.score ?? -Infinity);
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
