// LangGraph's node cache hands a run what an earlier one had read, and calls neither the node nor the store.
//
// So a graph sees its cache through a view. An entry keeps what its run had read. It is a miss once any of those owners
// has had an erase, or any of it has expired. Otherwise the reads become those of the run that hits it, whose guard
// covers them from then on. The entries of a run that has read nothing stay as LangGraph makes them.

import type { BaseCache, CacheFullKey, CacheNamespace } from "@langchain/langgraph-checkpoint";
import type { Lethe } from "../client.js";
import { LetheError } from "../errors.js";
import { isRewrite, notLivedOn } from "../guard/evidence.js";
import { isOfThread, nameOf, type Run } from "../guard/notes.js";
import type * as t from "../types.js";
import type { Method } from "./wrapping.js";

/** Of the keys of entries with reads, so that a process without the store never hits those. */
const SUFFIX = ":lethe";

/** What a run had read of one owner. */
interface Held {
  endpoints: string;
  owner: string;
  ownerId: string;
  /** Of its first read. */
  epoch: number;
  era: number;
  reads: t.Seen[];
  witnesses: [string, t.Seen][];
}

/** For each list of gateways, the client of this process's latest store or saver. */
const clients = new Map<string, Lethe>();

const endpointsOf = (client: Lethe) => client.endpoints.join(" ");

export const noteClient = (client: Lethe) => void clients.set(endpointsOf(client), client);

/** Wraps the prototype of LangGraph's graphs. Each run takes its cache from `_defaults`, among its other settings. */
export function guardCaches(graphs: object, currentRun: () => Run): void {
  const methods = graphs as Record<string, Method>;
  const defaults = methods._defaults!;
  methods._defaults = function (config, ...args) {
    const settings = defaults.call(this, config, ...args) as unknown[];
    const cache = (config as { cache?: BaseCache }).cache ?? (this as { cache?: BaseCache }).cache;
    return cache ? settings.map((each) => (each === cache ? new GuardedCache(cache, currentRun()) : each)) : settings;
  };
}

class GuardedCache {
  constructor(
    private readonly cache: BaseCache,
    private readonly run: Run,
  ) {}

  async get(keys: CacheFullKey[]): Promise<{ key: CacheFullKey; value: unknown }[]> {
    const hits = await this.cache.get(keys);
    if (clients.size === 0) return hits;
    const found = new Set(hits.map(({ key }) => JSON.stringify(key)));
    const missed = keys.filter((key) => !found.has(JSON.stringify(key)));
    for (const { key, value: entry } of missed.length > 0 ? await this.cache.get(missed.map(marked)) : []) {
      const [value, text] = entry as [unknown, string];
      const stand = await Promise.all((JSON.parse(text) as Held[]).map((held) => this.#takeOver(held)));
      if (!stand.includes(false)) hits.push({ key: [key[0], key[1].slice(0, -SUFFIX.length)], value });
    }
    return hits;
  }

  async set(pairs: { key: CacheFullKey; value: unknown; ttl?: number }[]): Promise<void> {
    if (this.run.byId.size === 0) return this.cache.set(pairs);
    const held = this.#held();
    // A guard that was handed over has no owner's name, so no hit could be checked.
    if ([...this.run.byId.keys()].some((id) => !held.some(({ ownerId }) => ownerId === id))) return;
    const text = JSON.stringify(held);
    return this.cache.set(pairs.map(({ key, value, ttl }) => ({ key: marked(key), value: [value, text], ttl })));
  }

  clear(namespaces: CacheNamespace[]): Promise<void> {
    return this.cache.clear(namespaces);
  }

  /** Takes all the run's reads and threads, since a node may get them through its input or a closure. */
  #held(): Held[] {
    return [...this.run.guards].flatMap(([client, guard]) =>
      [...guard.owners].map(([owner, notes]) => {
        const { ownerId, epoch, era } = notes;
        const [reads, witnesses] = [notes.allReads(), [...notes.witnesses]];
        return { endpoints: endpointsOf(client), owner, ownerId, epoch, era, reads, witnesses };
      }),
    );
  }

  /** Tells whether the reads still stand, and if so makes them the run's own. */
  async #takeOver(held: Held): Promise<boolean> {
    // An entry that another process has made may name gateways that no store or saver here uses.
    const own = [...this.run.guards.keys()].find((each) => endpointsOf(each) === held.endpoints);
    const client = own ?? clients.get(held.endpoints);
    const now = client && (await lookIfStanding(client, held));
    if (!now) return false;
    const guard = this.run.through(client);
    guard.read(held.owner, now, []);
    const notes = guard.owners.get(held.owner)!;
    const ownThreads = new Set([...notes.reads.values()].filter(isOfThread).map(nameOf)); // which the run may delete
    for (const read of held.reads) if (!ownThreads.has(nameOf(read))) notes.reads.set(JSON.stringify(read), read);
    for (const [thread, witness] of held.witnesses) notes.witnesses.set(thread, witness);
    return true;
  }
}

const marked = ([namespace, key]: CacheFullKey): CacheFullKey => [namespace, key + SUFFIX];

/** Gives a reply of now, unless the owner has had an erase, or something that was read has gone. */
async function lookIfStanding(client: Lethe, held: Held): Promise<t.Found | undefined> {
  const { owner, reads } = held;
  const get = ({ namespace, key }: t.Name) => client.get({ owner, namespace, key });
  try {
    const now = await get({ namespace: [], key: "-" });
    const isUnerased = [held, ...reads].every(({ epoch, era = 0 }) => epoch === now.epoch && era === (now.era ?? 0));
    if (now.ownerId !== held.ownerId || !isUnerased) return undefined;
    const items = reads.filter((read) => !isOfThread(read));
    if ((await notLivedOn(client, owner, items)).length > 0) return undefined;
    for (const [, witness] of held.witnesses)
      if (!isRewrite((await get(witness)).memory, witness.revision)) return undefined;
    // A derived item may lose a source without an erase, and the guard would then refuse every hit's put.
    for (const read of items.filter(({ derived }) => derived))
      if ((await get(read)).memory?.revision !== read.revision) return undefined;
    return now;
  } catch (error) {
    if (error instanceof LetheError) return undefined;
    throw error;
  }
}
