// What a handle has read or saved, and whether another's erase has covered any of it.
//
// A run's guard lists its reads in each put, so a long thread would cost the square of its length. A handle instead
// names the last epoch at which all that it holds was unerased. Only if the owner has had an erase since does it look.

import type { Lethe } from "../client.js";
import { Stopwatch } from "../clock.js";
import { StaleEpochError } from "../errors.js";
import { isWithin, liveAmong } from "../guard/evidence.js";
import { nameOf } from "../guard/notes.js";
import type * as t from "../types.js";

/** More than a call may take, and clocks may differ. */
const SLACK_SECONDS = 900;

/** Stands for a name that had no record. Its erase counts all the same. */
export const NO_REVISION = 0;

export interface Version extends t.Name {
  revision: number;
  derived?: boolean;
}

/** With the epoch at which it was read or saved. */
type Dated = Version & { epoch: number };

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
    for (const { namespace, key, revision, derived } of records) {
      const name = nameOf({ namespace, key });
      const versions = this.#versions.get(name) ?? new Map<number, Dated>();
      if (!versions.has(revision)) versions.set(revision, { namespace: [...namespace], key, revision, derived, epoch });
      this.#versions.set(name, versions);
      this.soundAt = Math.min(this.soundAt ?? epoch, epoch);
    }
  }

  saved(epoch: number, record: Version): void {
    let { derived } = record;
    if (epoch === this.soundAt) {
      // So the earlier versions have nothing more to tell.
      derived ||= [...(this.#versions.get(nameOf(record))?.values() ?? [])].some((each) => each.derived);
      this.#versions.delete(nameOf(record));
    }
    this.read(epoch, [{ ...record, derived }]);
  }

  /** Excuses an erase of the handle's own: of a key, or else of a namespace. */
  erased(epoch: number, namespace: t.Namespace, key?: string): void {
    this.#ownErases.add(epoch);
    this.latest = Math.max(this.latest, epoch);
    if (this.soundAt !== epoch - 1) return; // another's came before it, and may have been of the same records
    this.soundAt = epoch;
    const covered =
      key === undefined ? this.#all().filter((each) => isWithin(each.namespace, namespace)) : [{ namespace, key }];
    for (const name of covered) this.#forget(name, epoch);
  }

  /** Makes it sound at the latest epoch, or throws StaleEpochError. */
  async catchUp(): Promise<void> {
    if (this.soundAt === undefined || this.soundAt >= this.latest) return;
    const [epoch, lateReplies] = [this.latest, this.#lateReplies];
    const held = [...this.#versions.values()].map((versions) => [...versions.values()]);
    const stored = held.flat().filter(({ revision }) => revision !== NO_REVISION);
    const live = stored.length > 0 ? (await liveAmong(this.client, this.owner, stored)).revisions : new Set();
    for (const versions of held) {
      const gone = versions.filter(({ revision }) => !live.has(revision));
      if (gone.length > 0) await this.#judge(gone[0]!, gone);
    }
    if (this.#lateReplies === lateReplies) this.soundAt = epoch;
  }

  /** They may as well have been rewritten, or have expired. */
  async #judge({ namespace, key }: t.Name, gone: Dated[]): Promise<void> {
    if (gone.some(({ derived }) => derived))
      throw stale("a derived memory that this handle holds has gone, perhaps with a source");
    const since = gone.reduce((least, { epoch }) => Math.min(least, epoch), Infinity);
    const request = { owner: this.owner, namespace, key, erasedWithinSeconds: this.#age.ms / 1000 + SLACK_SECONDS };
    const erases: number[] = []; // the earliest first
    for (;;) {
      const last = await this.client.lastErase({ ...request, erasedBeforeEpoch: erases[0] });
      if (last === null || last <= since) break;
      erases.unshift(last);
      // The first erase after a read is the one that took it. Only an erase of its own can excuse this one.
      if (![...this.#ownErases].some((own) => since < own && own <= last)) break;
    }
    const firsts = gone.flatMap(({ epoch }) => erases.find((each) => each > epoch) ?? []);
    if (!firsts.every((each) => this.#ownErases.has(each)))
      throw stale("something that this handle has read or saved was erased since");
    for (const epoch of new Set(firsts)) this.#forget({ namespace, key }, epoch);
  }

  #all(): Dated[] {
    return [...this.#versions.values()].flatMap((versions) => [...versions.values()]);
  }

  #forget(name: t.Name, before: number): void {
    const versions = this.#versions.get(nameOf(name));
    for (const { revision, epoch } of versions?.values() ?? []) if (epoch < before) versions?.delete(revision);
    if (versions?.size === 0) this.#versions.delete(nameOf(name));
  }
}
