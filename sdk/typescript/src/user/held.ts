// What a handle has read or saved, and whether another's erase has covered any of it.
//
// A run's guard lists its reads in each put, so a long thread would cost the square of its length. A handle instead
// names the last epoch at which all that it holds was unerased. Only if the owner has had an erase since does it look.

import type { Lethe } from "../client.js";
import { Stopwatch } from "../clock.js";
import { StaleEpochError } from "../errors.js";
import { isRewrite, isWithin, liveAmong } from "../guard/evidence.js";
import { nameOf } from "../guard/notes.js";
import type * as t from "../types.js";

/** More than a call may take, and clocks may differ. */
const SLACK_SECONDS = 900;
/** Each takes a request, to tell its expiry from an erase. */
const MOST_VANISHED = 200;

/** Stands for a name that had no record, or whose record the handle has erased. Its erase counts all the same. */
export const NO_REVISION = 0;

/**
 * A record that goes with a source leaves no trace under its name. So it matters whether it may have one. Another's put
 * may give a plain one a source. A thread's own records are sourceless, as are those known to have gone otherwise.
 */
export type Kind = "sourceless" | "plain" | "derived";

export interface Version extends t.Name {
  revision: number;
  kind: Kind;
}

/** With the epoch at which it was read or saved. */
type Dated = Version & { epoch: number };

const isDerived = ({ kind }: Version) => kind === "derived";

const stale = (cause: string) =>
  new StaleEpochError(`${cause}; drop what the work holds, and begin again with a new handle`);

/** Reads may be noted at any time. Writes, and `catchUp`, must come one at a time. */
export class Held {
  /** No erase by another up to this epoch has covered any of it. */
  soundAt: number | undefined;
  /** The highest epoch that a reply has shown. */
  latest = 0;
  readonly #age = new Stopwatch();
  /** By name, and then by revision. */
  readonly #versions = new Map<string, Map<number, Dated>>();
  /** Their epochs. */
  readonly #ownErases = new Set<number>();
  #lateReplies = 0;

  constructor(
    private readonly client: Lethe,
    private readonly owner: string,
  ) {}

  read(epoch: number, records: Iterable<Version>): void {
    if (epoch < this.latest) this.#lateReplies++;
    this.latest = Math.max(this.latest, epoch);
    for (const { namespace, key, revision, kind } of records) {
      const name = nameOf({ namespace, key });
      const versions = this.#versions.get(name) ?? new Map<number, Dated>();
      if (!versions.has(revision)) versions.set(revision, { namespace: [...namespace], key, revision, kind, epoch });
      this.#versions.set(name, versions);
      this.soundAt = Math.min(this.soundAt ?? epoch, epoch);
    }
  }

  saved(epoch: number, record: Version): void {
    let { kind } = record;
    const earlier = this.#versions.get(nameOf(record));
    if (earlier && epoch === this.soundAt) {
      // So the new version can stand for the earlier ones, but not for the sources of one that the handle has erased.
      for (const each of earlier.values()) {
        if (isDerived(each) && each.revision === NO_REVISION) continue;
        if (isDerived(each)) kind = "derived";
        earlier.delete(each.revision);
      }
    }
    this.read(epoch, [{ ...record, kind }]);
  }

  hasPlain(name: t.Name): boolean {
    return [...(this.#versions.get(nameOf(name))?.values() ?? [])].some(({ kind }) => kind === "plain");
  }

  /** Excuses an erase of the handle's own: of a key, or else of a namespace. The handle still holds the names. */
  erased(epoch: number, namespace: t.Namespace, key?: string): void {
    this.#ownErases.add(epoch);
    this.latest = Math.max(this.latest, epoch);
    // If another's came before it, that may have taken the same records.
    if (this.soundAt === undefined || !this.#madeAll(this.soundAt, epoch)) return;
    this.soundAt = Math.max(this.soundAt, epoch);
    const covered =
      key === undefined ? this.#all().filter((each) => isWithin(each.namespace, namespace)) : [{ namespace, key }];
    for (const name of covered) this.#keepOnlyName(name, epoch);
  }

  /** Makes it sound at the latest epoch, or throws StaleEpochError. */
  async catchUp(): Promise<void> {
    const [soundAt, epoch, lateReplies] = [this.soundAt, this.latest, this.#lateReplies];
    if (soundAt === undefined) return;
    if (!this.#madeAll(soundAt, epoch)) await this.#checkAll(soundAt);
    if (this.#lateReplies === lateReplies) this.soundAt = epoch;
  }

  /** By another, after that epoch. An erase of the handle's own excuses only itself. */
  async wasErased(name: t.Name, since: number): Promise<boolean> {
    const request = { owner: this.owner, ...name, erasedWithinSeconds: this.#age.ms / 1000 + SLACK_SECONDS };
    let last = await this.client.lastErase(request);
    while (last !== null && last.epoch > since) {
      if (!this.#ownErases.has(last.epoch)) return true;
      last = await this.client.lastErase({ ...request, erasedBeforeEpoch: last.epoch });
    }
    return false;
  }

  #madeAll(after: number, upTo: number): boolean {
    for (let epoch = after + 1; epoch <= upTo; epoch++) if (!this.#ownErases.has(epoch)) return false;
    return true;
  }

  async #checkAll(soundAt: number): Promise<void> {
    const held = [...this.#versions.values()].map((versions) => [...versions.values()]);
    const stored = held.flat().filter(({ revision }) => revision !== NO_REVISION);
    const live = stored.length > 0 ? (await liveAmong(this.client, this.owner, stored)).revisions : new Set();
    if (new Set(stored.filter(({ revision }) => !live.has(revision)).map(nameOf)).size > MOST_VANISHED)
      throw stale(`over ${MOST_VANISHED} records that this handle holds have gone, perhaps by an erase`);
    for (const versions of held) {
      const gone = versions.filter(({ revision }) => !live.has(revision));
      if (gone.length === 0) continue;
      const name = { namespace: gone[0]!.namespace, key: gone[0]!.key };
      const firstRead = gone.reduce((least, { epoch }) => Math.min(least, epoch), Infinity);
      if (await this.wasErased(name, Math.max(soundAt, firstRead)))
        throw stale("something that this handle has read or saved was erased since");
      await this.#checkSources(name, gone);
    }
  }

  async #checkSources(name: t.Name, gone: Dated[]): Promise<void> {
    if (gone.some(isDerived)) throw stale("a derived memory that this handle holds has gone, perhaps with a source");
    const plain = gone.filter(({ kind }) => kind === "plain");
    if (plain.length === 0) return;
    const { memory } = await this.client.get({ owner: this.owner, ...name });
    if (!plain.every(({ revision }) => isRewrite(memory, revision)))
      throw stale("a memory that this handle holds has gone, perhaps with a source that it was given since");
  }

  #all(): Dated[] {
    return [...this.#versions.values()].flatMap((versions) => [...versions.values()]);
  }

  #keepOnlyName(name: t.Name, before: number): void {
    const versions = this.#versions.get(nameOf(name));
    const taken = [...(versions?.values() ?? [])].filter(({ epoch }) => epoch < before);
    if (!versions || taken.length === 0) return;
    for (const { revision } of taken) versions.delete(revision);
    const kind = taken.some(isDerived) ? "derived" : "sourceless";
    versions.set(NO_REVISION, { ...taken[0]!, revision: NO_REVISION, kind, epoch: before });
  }
}
