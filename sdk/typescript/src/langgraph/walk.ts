import type { Lethe } from "../client.js";
import { MAX_VALIDITY_MS, type Validity } from "../clock.js";
import { NeedsFloorError, NotFoundError } from "../errors.js";
import type * as t from "../types.js";

export const MAX_LIMIT = 1000; // of a page, and of the operations in a batch
const LEAST_OVERLAP = 32;

export type Read = { list: t.List } | { search: t.Search };

export interface Hit {
  memory: t.Memory;
  score?: number;
  time: number;
  /** The highest revision on its page, which any later write is above. */
  top: number;
}

/** Reads more of one list or search than a page holds, and keeps all of it valid. */
export class Walk {
  readonly hits = new Map<string, Hit>();
  validities: Validity[] = [];
  readonly selection: t.Selection;
  /** The owner's id and era, on each page. */
  readonly #names = new Set<string>();
  /** By revision. */
  readonly #met = new Set<number>();
  #time = Infinity;
  #score?: number;
  #cursor: string | null = null;
  #passed = 0;
  #limit: number;
  #more = false;

  constructor(
    private readonly owner: string,
    private readonly read: Read,
    private readonly wanted: number,
    private readonly send: (read: Read) => Promise<t.Page>,
  ) {
    this.selection = "list" in read ? read.list : read.search;
    this.#limit = Math.min(wanted, MAX_LIMIT);
  }

  take(page: t.Page): this {
    const top = Math.max(...page.memories.map(({ revision }) => revision));
    for (const memory of page.memories) {
      const name = nameOf(memory);
      // An import keeps its dates, and writes change scores. So those only merge walks, and each keeps its order.
      this.#time = Math.min(this.#time, +memory.updatedAt);
      if (memory.score !== undefined) this.#score = Math.min(this.#score ?? Infinity, memory.score);
      // A memory that is rewritten between two pages may be on both.
      if (!this.hits.has(name)) this.hits.set(name, { memory, score: this.#score, time: this.#time, top });
      this.#met.add(memory.revision);
    }
    this.#note(page);
    this.#cursor = page.cursor;
    this.#passed += page.memories.length;
    this.#more = "list" in this.read ? page.cursor !== null : page.memories.length === this.#limit;
    return this;
  }

  async fill(): Promise<void> {
    const { read } = this;
    while (this.#more && this.hits.size < this.wanted) {
      const limit = Math.min(this.wanted - this.hits.size, MAX_LIMIT);
      if ("search" in read) this.take(await this.#overlapping(read.search, limit));
      else this.take(await this.send({ list: { ...read.list, limit, offset: 0, cursor: this.#cursor } }));
    }
  }

  /** Each memory that goes moves the later ones up. So a page counts only if it begins with one that was met. */
  async #overlapping(search: t.Search, count: number): Promise<t.Page> {
    for (let overlap = LEAST_OVERLAP; ; overlap *= 4) {
      const from = Math.max(this.#passed - overlap, 0);
      const limit = Math.min(count + this.#passed - from, MAX_LIMIT);
      const page = await this.send({ search: { ...search, limit, offset: (search.offset ?? 0) + from } });
      const [first] = page.memories;
      if (from === 0 || (first && this.#met.has(first.revision))) {
        [this.#passed, this.#limit] = [from, limit];
        return page;
      }
    }
  }

  /** Makes it valid again by one short reply, and drops what has gone. False means that it must begin anew. */
  async confirm(client: Lethe): Promise<boolean> {
    if (this.hits.size === 0) return true;
    const from = [...this.hits.values()].reduce((least, { memory }) => Math.min(least, memory.revision), Infinity);
    const live = await client
      .revisions({ owner: this.owner, namespace: this.selection.namespace, from }, { validForMs: MAX_VALIDITY_MS })
      .catch((error: unknown) => {
        // Store version 4 has no such call.
        if (!(error instanceof NeedsFloorError || error instanceof NotFoundError)) throw error;
      });
    if (!live || this.#names.add(namesOf(live)).size > 1) return false; // or a re-key has come between
    this.validities = [live.validity];
    const revisions = new Set<number>();
    for (const [first, last] of live.runs) for (let each = first; each <= last; each++) revisions.add(each);
    const gone = new Map([...this.hits].filter(([, { memory }]) => !revisions.has(memory.revision)));
    await this.#replace(gone);
    return true;
  }

  /** Those that were only rewritten are at the head of the list. They keep their places, but have no score. */
  async #replace(gone: Map<string, Hit>): Promise<void> {
    const since = [...gone.values()].reduce((least, { top }) => Math.min(least, top), Infinity);
    const { namespace, filter } = this.selection;
    for (let cursor: string | null = null; gone.size > 0;) {
      const page = await this.send({ list: { namespace, filter, limit: MAX_LIMIT, cursor } });
      this.#note(page);
      for (const memory of page.memories) {
        const name = nameOf(memory);
        if (gone.delete(name)) Object.assign(this.hits.get(name)!, { memory, top: memory.revision });
      }
      cursor = page.cursor;
      if (cursor === null || page.memories.some(({ revision }) => revision <= since)) break;
    }
    for (const name of gone.keys()) this.hits.delete(name);
  }

  #note(page: t.Page): void {
    this.#names.add(namesOf(page));
    if (page.memories.length > 0) this.validities.push(page.validity);
  }
}

const nameOf = ({ owner, namespace, key }: t.Memory) => JSON.stringify([owner, namespace, key]);

const namesOf = ({ ownerId, era }: t.Page | t.Revisions) => `${ownerId} ${era}`;
