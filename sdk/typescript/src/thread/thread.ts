// Every write replaces the thread's head as it was read, which puts all writers in one order.

import { setTimeout as sleep } from "node:timers/promises";
import type { Lethe } from "../client.js";
import { Stopwatch } from "../clock.js";
import * as errors from "../errors.js";
import type * as t from "../types.js";
import { HEAD, recordsOf, textOf } from "./layout.js";
import { type Place, read, type Snapshot } from "./snapshot.js";

const ROOT = "threads";
const MOST_OPERATIONS = 1000;
const LONGEST_REST_MS = 250;

/** The lifetime counts from the thread's last append or pop. */
export type ThreadOptions = t.Owned & { threadId: string } & Exclude<t.Lifetime, { expiresAt: Date }>;

/** Its revision is 0 if there is none. */
interface Head {
  revision: number;
  next: number;
}

const headOf = ({ head: { memory }, tail }: Snapshot): Head => ({
  revision: memory?.revision ?? 0,
  next: Math.max(memory?.value.next ?? 0, tail.end),
});

export async function openThread<M>(client: Lethe, options: ThreadOptions, timeoutMs: number): Promise<Thread<M>> {
  const { owner, threadId, ttlSeconds, keepUntilErased, ...others } = options;
  if (Object.keys(others).length > 0)
    throw new errors.InvalidRequestError(`a thread has no option ${Object.keys(others).join(" or ")}`);
  if (typeof threadId !== "string" || !threadId)
    throw new errors.InvalidRequestError("threadId must be a string that is not empty");
  if (ttlSeconds == null && !keepUntilErased)
    throw new errors.ExpiryRequiredError("a thread needs a lifetime; give ttlSeconds, or keepUntilErased: true");
  if (ttlSeconds != null && keepUntilErased)
    throw new errors.InvalidRequestError("give only one of ttlSeconds and keepUntilErased");
  const place = { client, owner, namespace: [ROOT, threadId], timeoutMs };
  return new Thread(place, keepUntilErased ? { keepUntilErased } : { ttlSeconds }, await read(place, 1));
}

/**
 * A conversation, as {@link Lethe.thread} opens it. Its messages are taken on trust to be Ms.
 * Once its owner is erased, or another handle clears it, all writes through this one throw StaleEpochError.
 */
export class Thread<M = unknown> {
  readonly #place: Place;
  readonly #lifetime: t.Lifetime;
  readonly #opened: t.Guard;
  /** After which an erase of the thread counts. Its own clear moves it. */
  #epoch: number;
  /** Only a guess, which spares most appends a read. */
  #head: Head;
  #turn: Promise<unknown> = Promise.resolve();

  constructor(place: Place, lifetime: t.Lifetime, first: Snapshot) {
    const { ownerId, epoch, era } = first.head;
    [this.#place, this.#lifetime, this.#head] = [place, lifetime, headOf(first)];
    [this.#opened, this.#epoch] = [{ ownerId, epoch, era }, epoch];
  }

  /** Gives all messages, or so many of the latest, oldest first. */
  async messages(limit = Infinity): Promise<M[]> {
    if (limit !== Math.floor(limit) || limit < 0)
      throw new errors.InvalidRequestError("limit must be a whole number that is not negative");
    const snapshot = await read(this.#place, Math.max(limit, 1));
    if (headOf(snapshot).revision > this.#head.revision) this.#head = headOf(snapshot);
    const latest = snapshot.tail.messages.slice(0, limit);
    return latest.reverse().map(({ content }) => content as M);
  }

  /** Saves all of these JSON values in a row, or none, and starts the thread's lifetime over. */
  async append(...messages: M[]): Promise<void> {
    const texts = messages.map(textOf); // now, since the caller may change them while this waits its turn
    if (texts.length === 0) return;
    await this.#race(async (again) => {
      if (again) this.#head = headOf(await read(this.#place, 1));
      await this.#advance(this.#head, texts);
    });
  }

  /** Erases the latest message and gives it, or undefined if there is none. */
  pop(): Promise<M | undefined> {
    return this.#race(async () => {
      const snapshot = await read(this.#place, 1);
      const [last] = snapshot.tail.messages;
      if (!last) return void (await this.#probe());
      const name = { namespace: this.#place.namespace, key: last.key };
      await this.#advance(headOf(snapshot), [], { check: { ...name, ifRevision: last.revision } }, { erase: name });
      return last.content as M;
    });
  }

  /** Erases the thread. Of the handles that are open, only this one can write again. */
  clear(): Promise<t.Erased> {
    const { client, owner, namespace } = this.#place;
    return this.#inTurn(async () => {
      let current = true;
      await this.#probe().catch((error: unknown) => {
        if (error instanceof errors.StaleEpochError) throw error;
        current = false; // as on a full disk, which must not stop an erase
      });
      const erased = await client.eraseNamespace({ owner, namespace });
      if (current || erased.epoch === this.#epoch + 1)
        [this.#epoch, this.#head] = [erased.epoch, { revision: 0, next: 0 }];
      return erased;
    });
  }

  /** Saves a memory of the owner's under this handle's guard. It needs a lifetime of its own. */
  put(put: t.Put, options?: t.CallOptions): Promise<t.Written> {
    return this.#send([{ put }], options);
  }

  async #advance({ revision, next }: Head, texts: string[], ...more: t.Operation[]): Promise<void> {
    const { namespace } = this.#place;
    const shared = { ...this.#lifetime, namespace, expiresWith: namespace, index: false };
    const puts: t.Put[] = [{ ...shared, key: HEAD, value: { next: next + texts.length }, ifRevision: revision }];
    for (const [at, text] of texts.entries()) {
      const [own, ...pieces] = recordsOf(text, next + at);
      puts.push({ ...shared, ...own, ifRevision: 0 });
      puts.push(...pieces.map((piece) => ({ ...shared, ...piece, derivedFrom: [{ namespace, key: own.key }] })));
    }
    if (puts.length > MOST_OPERATIONS) {
      throw new errors.TooLargeError(
        `the messages take ${puts.length - 1} records, and one append may have ${MOST_OPERATIONS - 1}; append fewer at a time`,
      );
    }
    const written = await this.#send([...puts.map((put) => ({ put })), ...more]);
    this.#head = { revision: written.revision, next: next + texts.length };
  }

  /** Throws if the guard is stale. Only a put is held to it, so this sends one that cannot apply. */
  async #probe(): Promise<void> {
    await this.#advance({ revision: Number.MAX_SAFE_INTEGER, next: 0 }, []).catch((error: unknown) => {
      if (!(error instanceof errors.RevisionMismatchError)) throw error;
    });
  }

  /** Its guard claims to have read a record in the thread, so that an erase counts even if that was empty. */
  async #send(operations: t.Operation[], options?: t.CallOptions): Promise<t.Written> {
    const { client, owner, namespace } = this.#place;
    const reads = [{ namespace, key: "-", epoch: this.#epoch, era: this.#opened.era, revision: 1 }];
    return (await client.batch({ owner, operations, guard: { ...this.#opened, reads } }, options))[0] as t.Written;
  }

  #inTurn<T>(write: () => Promise<T>): Promise<T> {
    const result = this.#turn.then(write);
    this.#turn = result.catch(() => {}).then(() => {}); // which holds on to no message
    return result;
  }

  /** Repeats a write that finds the head replaced, and spreads out the writers that keep doing so. */
  #race<T>(write: (again: boolean) => Promise<T>): Promise<T> {
    return this.#inTurn(async () => {
      const began = new Stopwatch();
      for (let losses = 0; losses < 2 || began.ms < this.#place.timeoutMs; losses++) {
        // The first loss is most often to a write of long ago.
        if (losses > 1) await sleep(Math.random() * Math.min(5 * 2 ** losses, LONGEST_REST_MS));
        try {
          return await write(losses > 0);
        } catch (error) {
          if (!(error instanceof errors.RevisionMismatchError)) throw error;
        }
      }
      throw new errors.ConflictError(
        "others kept writing to the thread until the timeout, and this call changed nothing",
      );
    });
  }
}
