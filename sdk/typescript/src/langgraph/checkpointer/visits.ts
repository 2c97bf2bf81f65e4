// A run saves nothing once a thread that it has read is deleted, even if that was empty.

import type { Lethe } from "../../client.js";
import { LetheError } from "../../errors.js";
import { EVER_SECONDS } from "../../guard/forgotten.js";
import { type Guard, HANDED_VISIT, memoriesOf, nameOf, type Notes, VISIT } from "../../guard/notes.js";
import { LOOKS } from "../../guard/sender.js";
import type * as t from "../../types.js";
import { type GraphCall, heldByGraphs } from "../graphs.js";

// In seconds.
const CLOCKS_DIFFER = 2;
const ON_THE_WAY = 10;
const WITH_RETRIES = 600;

/** One run's use of a thread. */
export class Visit {
  readonly #name: t.Name;
  readonly #key: string;

  constructor(
    private readonly client: Lethe,
    readonly guard: Guard,
    private readonly owner: string,
    namespace: t.Namespace,
  ) {
    [this.#name, this.#key] = [{ namespace, key: "-" }, `${VISIT}${JSON.stringify(namespace)}`];
  }

  /** Counts a reply as the read of an item in the thread, whatever it holds. */
  async note(reply: t.Found | t.Page): Promise<void> {
    this.guard.read(this.owner, reply, []);
    const notes = this.guard.owners.get(this.owner)!;
    const [seen] = memoriesOf(reply);
    if (seen && !notes.witnesses.has(this.#key)) {
      const { namespace, key, revision } = seen;
      notes.witnesses.set(this.#key, { namespace, key, revision, epoch: reply.epoch });
    }
    if (!notes.reads.has(this.#key)) {
      const epoch = Math.min(await this.#handedEpoch(notes), await this.#epochToGuardFrom(reply));
      if (epoch < (notes.reads.get(this.#key)?.epoch ?? Infinity)) this.#watchFrom(notes, { ...reply, epoch });
    }
  }

  /** Ties a graph's call to the thread as the run has read it by now. */
  beginFor(call: GraphCall): void {
    const notes = this.guard.owners.get(this.owner);
    const read = notes?.reads.get(this.#key);
    if (notes && read) call.visit = { ownerId: notes.ownerId, read };
  }

  /**
   * Notes the run's own delete, and tells whether the run may go on with what it has read there. It may not from
   * within a graph on that thread, nor if another's delete came first, nor if the look fails.
   */
  async excuse(erased: t.Erased): Promise<boolean> {
    if (this.guard.run.hasManyInputs) return false; // another input may hold what was deleted
    try {
      this.guard.read(this.owner, await this.client.get({ owner: this.owner, ...this.#name }), []);
      const notes = this.guard.owners.get(this.owner)!;
      if (heldByGraphs(notes.ownerId).some((read) => nameOf(read) === nameOf(this.#name))) return false;
      const since = notes.reads.get(this.#key)?.epoch ?? erased.epoch;
      const before = erased.epoch > since + 1 && (await this.#lastErase(WITH_RETRIES, erased.epoch));
      if (before && before.epoch > since) return false;
      if (erased.epoch >= since) this.#watchFrom(notes, erased);
      await this.#excuseHanded(notes, erased);
      return true;
    } catch (error) {
      if (error instanceof LetheError) return false;
      throw error;
    }
  }

  /** A worker may start over as the giver of its guard could, unless another's delete came first. */
  async #excuseHanded(notes: Notes, { epoch, era = 0 }: t.Erased): Promise<void> {
    for (const [key, read] of [...notes.reads]) {
      const isOfThis = key.startsWith(HANDED_VISIT) && nameOf(read) === nameOf(this.#name) && read.era === era;
      if (!isOfThis || read.epoch >= epoch) continue;
      const before = await this.#lastErase(EVER_SECONDS, epoch);
      if (before && before.epoch > read.epoch) continue;
      const anew = { ...read, epoch };
      notes.reads.delete(key);
      notes.reads.set(HANDED_VISIT + JSON.stringify(anew), anew);
    }
  }

  #watchFrom(notes: Notes, { epoch, era }: t.Read | t.Erased): void {
    notes.reads.set(this.#key, { ...this.#name, epoch, era: era ?? 0, revision: 1 });
  }

  /** A resumed run began with the one that gave the guard, or where that last knew the thread to be undeleted. */
  async #handedEpoch(notes: Notes): Promise<number> {
    const { handedAt, handedBegan: began } = notes;
    if (handedAt === Infinity) return Infinity;
    const known = [...notes.reads.values()].filter((read) => nameOf(read) === nameOf(this.#name));
    if (known.length > 0 || handedAt <= began.epoch) return Math.max(handedAt, ...known.map(({ epoch }) => epoch));
    // A delete may have come between that run's start and its first read.
    const age = () => Math.max(Date.now() / 1000 - began.at, 0);
    for (let looks = 0; looks < LOOKS; looks++) {
      const last = await this.#lastErase(age() + ON_THE_WAY + CLOCKS_DIFFER, handedAt + 1);
      if (!last || last.epoch <= began.epoch || last.secondsAgo > age()) return handedAt;
    }
    return began.epoch;
  }

  /** Gives that of the first read, or one from before a delete that may have come during the run. */
  async #epochToGuardFrom(first: t.Read): Promise<number> {
    const { start } = this.guard.run;
    const surelyBefore = start.epochOf(first.ownerId);
    if (first.epoch <= surelyBefore) return first.epoch;
    for (let looks = 0; looks < LOOKS; looks++) {
      const asked = start.age.ms;
      const last = await this.#lastErase(ON_THE_WAY + CLOCKS_DIFFER);
      const isClear = last
        ? last.epoch <= surelyBefore || 1000 * last.secondsAgo > start.age.ms
        : start.age.ms - asked < 1000 * ON_THE_WAY;
      if (isClear) return first.epoch;
    }
    return surelyBefore;
  }

  /** Looks back to some seconds before the run's start. */
  #lastErase(slack: number, erasedBeforeEpoch?: number): Promise<t.LastErase | null> {
    const erasedWithinSeconds = this.guard.run.start.age.ms / 1000 + slack;
    return this.client.lastErase({ owner: this.owner, ...this.#name, erasedWithinSeconds, erasedBeforeEpoch });
  }
}
