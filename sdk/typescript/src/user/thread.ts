// Every write of a thread depends on its head as it was read, which puts all writers in one order.

import { setTimeout as sleep } from "node:timers/promises";
import { Stopwatch } from "../clock.js";
import { ConflictError, InvalidRequestError, RevisionMismatchError, TooLargeError } from "../errors.js";
import type * as t from "../types.js";
import { NO_REVISION, type Version } from "./held.js";
import * as layout from "./layout.js";
import { HEAD, type Message } from "./layout.js";
import { MOST, readWhole } from "./reading.js";
import type { UserOperation, UserPut, Work } from "./work.js";

const PATIENCE_MS = 10_000;
const LONGEST_REST_MS = 250;

interface Head {
  /** 0 if there is none. */
  revision: number;
  /** The position of the next message. */
  next: number;
}

/** A thread as it was read. */
interface View {
  found: t.Found;
  head: Head;
  /** Oldest first. */
  messages: Message[];
}

export function checkNumber(given: number): number {
  if (given === Infinity || (Number.isInteger(given) && given >= 0)) return given;
  throw new InvalidRequestError("a limit or an offset must be a whole number that is not negative");
}

/** A conversation of a User, under that handle's guard. Its messages are taken on trust to be Ms. */
export class Thread<M = unknown> {
  readonly namespace: t.Namespace;
  readonly #work: Work;
  /** As it was last seen, which spares most appends a read. */
  #head: Head | undefined;

  constructor(
    work: Work,
    root: t.Namespace,
    readonly id: string,
  ) {
    if (typeof id !== "string" || !id)
      throw new InvalidRequestError("a thread's id must be a string that is not empty");
    [this.#work, this.namespace] = [work, layout.namespaceOf(root, id)];
  }

  /** Gives all messages, or so many of the latest, oldest first. */
  async messages(limit = Infinity): Promise<M[]> {
    const view = await this.#peek(checkNumber(limit));
    this.#hold(view, view.messages);
    return view.messages.map(({ content }) => content as M);
  }

  /** Saves all of these JSON values in a row, or none, and starts the thread's lifetime over. */
  async append(...messages: M[]): Promise<void> {
    if (messages.length === 0) return;
    await this.#race(async () => {
      if (!this.#head) await this.messages(0);
      await this.#advance(this.#head!, messages);
    });
  }

  /** Erases the latest message and gives it, or undefined if there is none. The thread keeps its deadline. */
  pop(): Promise<M | undefined> {
    return this.#race(async () => {
      const view = await this.#peek(1);
      this.#hold(view, []);
      const [last] = view.messages;
      if (!last) return undefined;
      await this.#work.vouch();
      const name = { namespace: this.namespace, key: last.key };
      const isLatest = { check: { ...name, key: HEAD, ifRevision: view.head.revision } };
      await this.#work.batch([isLatest, { check: { ...name, ifRevision: last.revision } }, { erase: name }]);
      this.#hold(view, [{ key: last.key, revision: NO_REVISION }]);
      return last.content as M;
    });
  }

  /** Erases the thread. Of the handles that have read it, only this one can save again. */
  clear(): Promise<t.Erased> {
    return this.#work.inTurn(() => this.#erase().finally(() => (this.#head = undefined)));
  }

  /** The store refuses the erase of an empty namespace that looks like a pattern. But an id is always plain text. */
  async #erase(): Promise<t.Erased> {
    const { namespace } = this;
    try {
      return await this.#work.eraseNamespace(namespace);
    } catch (error) {
      if (!(error instanceof InvalidRequestError) || !/[*{]/.test(this.id)) throw error;
    }
    const { client, owner } = this.#work;
    await client.put({ owner, namespace, key: "-", value: {}, ttlSeconds: 60, index: false });
    return { ...(await this.#work.eraseNamespace(namespace)), found: false };
  }

  /** Holds nothing. It reads at least one message, since the next position must lie beyond that. */
  async #peek(number: number): Promise<View> {
    const { namespace } = this;
    const { client, owner } = this.#work;
    const wanted = layout.latest(namespace, Math.max(number, 1));
    const view = await readWhole(client, owner, { namespace, key: HEAD }, wanted, (found, listed): View => {
      const records = layout.own(namespace, listed);
      const stored = found.memory;
      const next = Math.max(stored ? (layout.firstField(stored) as number) : 0, layout.positionAfter(records));
      const head = { revision: stored?.revision ?? NO_REVISION, next };
      return { found, head, messages: layout.messagesIn(records).slice(0, number).reverse() };
    });
    this.#head = view.head;
    return view;
  }

  /** The head is held too, so that the clear of an empty thread counts. */
  #hold({ found, head }: View, records: { key: string; revision: number }[]): void {
    const { namespace } = this;
    const held = [...records, { key: HEAD, revision: head.revision }];
    this.#work.hold(
      found,
      held.map(({ key, revision }): Version => ({ namespace, key, revision, kind: "sourceless" })),
    );
  }

  async #advance(head: Head, messages: unknown[]): Promise<void> {
    const { namespace } = this;
    const next = head.next + messages.length;
    const put = (record: Omit<UserPut, "namespace">) => ({
      put: { namespace, expiresWith: namespace, index: false, ...record } as UserPut,
    });
    const operations: UserOperation[] = [put({ key: HEAD, value: { next }, ifRevision: head.revision })];
    messages.forEach((message, i) => {
      const [record, ...pieces] = layout.recordsOf(message, head.next + i);
      operations.push(put({ ...record!, ifRevision: 0 }));
      operations.push(...pieces.map((piece) => put({ ...piece, derivedFrom: [{ namespace, key: record!.key }] })));
    });
    const count = operations.length;
    if (count > MOST)
      throw new TooLargeError(`the append takes ${count} records, and may take ${MOST}; append fewer at a time`);
    const [written] = await this.#work.batch(operations, "sourceless");
    this.#head = { revision: (written as t.Written).revision, next };
  }

  /** Tries again while others replace the head, with rests that spread the writers out. */
  #race<T>(write: () => Promise<T>): Promise<T> {
    return this.#work.inTurn(async () => {
      // The first loss is most often to a write of long ago, and needs no rest.
      for (let waited = new Stopwatch(), rest = 0; waited.ms < PATIENCE_MS; rest = 2 * rest || 20) {
        try {
          return await write();
        } catch (error) {
          if (!(error instanceof RevisionMismatchError)) throw error;
        }
        if (rest) await sleep(Math.random() * Math.min(rest, LONGEST_REST_MS));
        this.#head = undefined;
      }
      throw new ConflictError("others kept writing to the thread, and this call changed nothing; try again");
    });
  }
}
