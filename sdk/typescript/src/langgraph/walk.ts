import type { Lethe } from "../client.js";
import { MAX_VALIDITY_MS, type Validity } from "../clock.js";
import { revisionsIn } from "../guard/evidence.js";
import type * as t from "../types.js";
import { MAX_LIMIT, steadyPages } from "./ranking.js";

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
  #time = Infinity;
  #cursor: string | null = null;

  constructor(
    private readonly owner: string,
    private readonly read: Read,
    private readonly wanted: number,
    private readonly send: (read: Read) => Promise<t.Page>,
  ) {
    this.selection = "list" in read ? read.list : read.search;
  }

  /** Reads all of a search. A list goes on in fill. */
  async begin(first: t.Page): Promise<void> {
    const { read } = this;
    let pages = [first];
    if ("search" in read) {
      const { search } = read;
      pages = await steadyPages(first, this.wanted, (passed, limit) =>
        this.send({ search: { ...search, limit, offset: (search.offset ?? 0) + passed } }),
      );
    }
    this.hits.clear();
    this.#names.clear();
    [this.validities, this.#time] = [[], Infinity];
    for (const page of pages) this.#take(page);
  }

  #take(page: t.Page): void {
    const top = Math.max(...page.memories.map(({ revision }) => revision));
    for (const memory of page.memories) {
      const name = nameOf(memory);
      // An import keeps its dates. So those only merge walks, and each keeps its order.
      this.#time = Math.min(this.#time, +memory.updatedAt);
      // A memory that is rewritten between two pages may be on both.
      if (!this.hits.has(name)) this.hits.set(name, { memory, score: memory.score, time: this.#time, top });
    }
    this.#note(page);
    this.#cursor = page.cursor;
  }

  async fill(): Promise<void> {
    const { read } = this;
    while ("list" in read && this.#cursor !== null && this.hits.size < this.wanted) {
      const limit = Math.min(this.wanted - this.hits.size, MAX_LIMIT);
      this.#take(await this.send({ list: { ...read.list, limit, offset: 0, cursor: this.#cursor } }));
    }
  }

  /** Makes it valid again by one short reply, and drops what has gone. False means that it must begin anew. */
  async confirm(client: Lethe): Promise<boolean> {
    if (this.hits.size === 0) return true;
    const from = [...this.hits.values()].reduce((least, { memory }) => Math.min(least, memory.revision), Infinity);
    const request = { owner: this.owner, namespace: this.selection.namespace, from };
    const live = await client.revisions(request, { validForMs: MAX_VALIDITY_MS });
    if (this.#names.add(namesOf(live)).size > 1) return false; // a re-key has come between
    this.validities = [live.validity];
    const revisions = revisionsIn(live);
    const gone = new Map([...this.hits].filter(([, { memory }]) => !revisions.has(memory.revision)));
    if (gone.size > 0 && "search" in this.read) await this.begin(await this.send(this.read));
    else await this.#replace(gone);
    return true;
  }

  /** Those that were only rewritten are at the head of the list. They keep their places. */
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
