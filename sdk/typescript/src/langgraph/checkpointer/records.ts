// The records of one thread: how they are made, and saved under a run's guard.

import { randomUUID } from "node:crypto";
import type { Lethe } from "../../client.js";
import { NotFoundError, StaleEpochError } from "../../errors.js";
import type * as t from "../../types.js";
import { Sender } from "../guarded.js";
import { type Guard, memoriesOf } from "../runs.js";
import { pack } from "./codec.js";

export const PAGE = 1000;

const PIECE_BYTES = 1_000_000;
const BATCH_BYTES = 6_000_000; // which leaves room for the guard
const BATCH_OPERATIONS = 500;

export type ReadOp = { get: t.Get } | { list: t.List };

/** Its content is packed in `js`, or in the pieces with those keys. Python's saver has no such field. */
export type Stored<Fields = object> = t.Memory<Fields & { js?: string | string[] }>;

export const gone = (cause?: unknown) =>
  new StaleEpochError("the checkpoint has been erased or has expired; drop what was read from it, and start anew", {
    cause,
  });

export const broken = () =>
  new NotFoundError(
    "the checkpoint has lost a record, so an erase or a policy has covered only a part of its thread; delete the thread",
  );

export const freshKey = () => randomUUID().slice(-12);

/** Reads from the last key down to the first, which costs nothing for those below. */
export const between = (namespace: string[], first: string | undefined, last: string, limit = PAGE) => ({
  list: { namespace, order: "-key" as const, start: first, end: last + "\0", limit },
});

/** A run has one for each thread. Outside a run, each call has its own. */
export class Records {
  /** The first record that it has read or saved. The guard knows nothing of expiry, so each save needs this to live. */
  anchor?: t.Name;

  constructor(
    readonly client: Lethe,
    readonly guard: Guard | undefined,
    readonly owner: string,
    readonly namespace: string[],
    private readonly lifetime: t.Lifetime,
  ) {}

  at(...labels: string[]): string[] {
    return [...this.namespace, ...labels];
  }

  /** From its first read on, a run saves nothing once the thread has been deleted, even if it was empty. */
  async read<Op extends ReadOp>(op: Op): Promise<t.ResultOf<Op>> {
    const [reply] = await this.client.batch({ owner: this.owner, operations: [op] });
    this.guard?.watch(this.owner, reply, this.namespace);
    this.anchor ??= memoriesOf(reply)[0];
    return reply;
  }

  /** Gives the puts of a record. Any pieces come first, under fresh names, so only the last put shows anything. */
  record(name: t.Name, fields: object, content: unknown): t.Put[] {
    const put = (name: t.Name, value: object): t.Put => ({
      ...name,
      ...this.lifetime,
      value,
      expiresWith: this.namespace,
      index: false,
    });
    const text = pack(content);
    if (text.length <= PIECE_BYTES / 2) return [put(name, { ...fields, js: text })];
    const pieces = Array.from({ length: Math.ceil(text.length / PIECE_BYTES) }, (_, i) =>
      put(
        { namespace: this.at("pieces"), key: randomUUID() },
        { js: text.slice(i * PIECE_BYTES, (i + 1) * PIECE_BYTES) },
      ),
    );
    return [...pieces, put(name, { ...fields, js: pieces.map(({ key }) => key) })];
  }

  /** Saves in order, so a head never shows before what it names. */
  async save(operations: t.Operation[]): Promise<void> {
    for (const batch of batches(operations)) {
      if (this.anchor) batch.unshift({ check: { namespace: this.anchor.namespace, key: this.anchor.key } });
      try {
        await new Sender(this.client, this.guard, this.owner).send(batch);
      } catch (error) {
        throw error instanceof NotFoundError ? gone(error) : error;
      }
      this.anchor ??= batch.find((op) => "put" in op)?.put;
    }
  }
}

function* batches(operations: t.Operation[]): Generator<t.Operation[]> {
  let [from, total] = [0, 0];
  for (const [at, op] of operations.entries()) {
    const size = Buffer.byteLength(JSON.stringify(op));
    if (at > from && (total + size > BATCH_BYTES || at - from === BATCH_OPERATIONS)) {
      yield operations.slice(from, at);
      [from, total] = [at, 0];
    }
    total += size;
  }
  yield operations.slice(from);
}
