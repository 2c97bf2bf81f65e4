// Each put of a handle goes under a run's guard, and needs all that the handle holds to be unerased.

import type { Lethe } from "../client.js";
import { Stopwatch } from "../clock.js";
import { ConflictError, InvalidRequestError, LetheError, OutcomeUnknownError, StaleEpochError } from "../errors.js";
import { isWithin } from "../guard/evidence.js";
import { Guard, memoriesOf, Run, Start } from "../guard/notes.js";
import { Sender } from "../guard/sender.js";
import type * as t from "../types.js";
import { Held, type Kind, NO_REVISION, type Version } from "./held.js";

const PATIENCE_MS = 10_000;
/** Only an erase of the whole owner covers it. */
const NOWHERE: t.Name = { namespace: [], key: "-" };

/** That of a user's threads, and of the puts that give none. */
export type UserOptions =
  { ttlSeconds?: number; keepUntilErased?: never } | { keepUntilErased: true; ttlSeconds?: never };

/** A put that may leave its lifetime to the handle. */
export type UserPut = Omit<t.Put, keyof t.Lifetime> & Partial<t.Lifetime>;
export type UserOperation = Exclude<t.Operation, { put: t.Put }> | { put: UserPut };

/** Lists only the reads of derived memories, whose changed copies must keep their sources. Held has the rest. */
class Lineage extends Guard {
  /** Whom the name stood for at the first read. */
  #ownerId: string | undefined;

  override read(owner: string, reply: t.Read, memories: t.Memory[]): void {
    if (reply.ownerId !== (this.#ownerId ??= reply.ownerId))
      throw new StaleEpochError("a re-key has given the name to another owner; begin again with a new handle");
    super.read(
      owner,
      reply,
      memories.filter(({ derived }) => derived),
    );
  }

  /** The shard would take the handle's own erase of a namespace for another's. */
  forget(owner: string, namespace: t.Namespace): void {
    const reads = this.owners.get(owner)?.reads;
    for (const [form, read] of reads ?? []) if (isWithin(read.namespace, namespace)) reads?.delete(form);
  }

  override note(owner: string, op: t.Operation, result: unknown): void {
    if ("erase" in op ? this.owners.get(owner)?.reads.size : isRead(op)) super.note(owner, op, result);
  }
}

export const isRead = (op: UserOperation) => "get" in op || "list" in op || "search" in op;

function versionOf({ namespace, key, revision, derived }: t.Memory): Version {
  return { namespace, key, revision, kind: derived ? "derived" : "plain" };
}

/** A piece of a thread's message is derived only from that message, which is held too. */
const kindOf = (put: UserPut, kind: Kind): Kind => (put.derivedFrom?.length && kind === "plain" ? "derived" : kind);

/** One piece of work for one owner. Its guard begins now. */
export class Work {
  readonly #guard = new Lineage(new Run(new Start()));
  readonly #held: Held;
  readonly #sender: Sender;
  #turn: Promise<unknown> = Promise.resolve();

  constructor(
    readonly client: Lethe,
    readonly owner: string,
    private readonly lifetime: UserOptions,
  ) {
    if (lifetime.ttlSeconds !== undefined && lifetime.keepUntilErased)
      throw new InvalidRequestError("give only one of ttlSeconds and keepUntilErased");
    this.#held = new Held(client, owner);
    this.#sender = new Sender(client, this.#guard, owner);
  }

  /** Writes take turns. Otherwise one could meet the erase that another has made, before it is known as the handle's. */
  inTurn<T>(write: () => Promise<T>): Promise<T> {
    const result = this.#turn.then(write);
    this.#turn = result.catch(() => {});
    return result;
  }

  /** Notes a read that did not go through `batch`. */
  hold(reply: t.Read, records: Iterable<Version>): void {
    this.#guard.read(this.owner, reply, []);
    this.#held.read(reply.epoch, records);
  }

  async batch(operations: readonly UserOperation[], kind: Kind = "plain"): Promise<unknown[]> {
    const epoch = this.#held.latest;
    const results = await this.#send(operations.map((op) => this.#withLifetime(op))).catch((error: unknown) => {
      const wasRefused = error instanceof LetheError && !(error instanceof OutcomeUnknownError);
      if (!wasRefused) this.#holdUnanswered(operations, epoch, kind);
      throw error;
    });
    this.#note(operations, results, kind);
    const failure = results.find((result) => result instanceof LetheError);
    if (!failure) return results;
    const error = new OutcomeUnknownError(`the batch's writes were applied, but a read failed: ${failure.message}`);
    throw Object.assign(error, { results });
  }

  /** Throws StaleEpochError if a put would have been refused at the latest epoch that it has seen. */
  async vouch(): Promise<void> {
    const notes = await this.#sender.notes(this.#guard, NOWHERE);
    if (!notes.unerased && (await this.#held.wasErased(NOWHERE, notes.since())))
      throw new StaleEpochError("the owner was erased since this handle was made; begin again with a new handle");
    await this.#held.catchUp();
  }

  /** A stale handle erases nothing, since it could not save what it means to keep. */
  async eraseNamespace(namespace: t.Namespace): Promise<t.Erased> {
    if (this.#held.soundAt !== undefined) {
      await this.#look({ namespace, key: "-" });
      await this.vouch();
    }
    const erased = await this.client.eraseNamespace({ owner: this.owner, namespace });
    this.#held.erased(erased.epoch, namespace);
    this.#guard.forget(this.owner, namespace);
    return erased;
  }

  #withLifetime(op: UserOperation): t.Operation {
    if (!("put" in op) || (op.put.ttlSeconds ?? op.put.expiresAt) !== undefined || op.put.keepUntilErased)
      return op as t.Operation;
    return { put: { ...op.put, ...this.lifetime } as t.Put };
  }

  async #send(operations: t.Operation[]): Promise<unknown[]> {
    const first = operations.find((op) => "put" in op);
    if (!first) {
      const erase = operations.find((op) => "erase" in op && this.#held.hasPlain(op.erase));
      if (erase && "erase" in erase) await this.#catchUpBefore(erase.erase);
      return this.#sender.send(operations);
    }
    for (const waited = new Stopwatch(); waited.ms < PATIENCE_MS;) {
      await this.#held.catchUp();
      const epoch = this.#held.soundAt;
      if (epoch === undefined) return this.#sender.send(operations);
      const put = { ...first.put, ifEpoch: Math.min(epoch, first.put.ifEpoch ?? epoch) };
      try {
        return await this.#sender.send(operations.with(operations.indexOf(first), { put }));
      } catch (error) {
        if (!(error instanceof StaleEpochError)) throw error;
        await this.#look(put);
        if (this.#held.latest === epoch) throw error; // so it was the run's guard, or the caller's own condition
      }
    }
    throw new ConflictError("others kept erasing the owner's memories, and this call changed nothing; try again");
  }

  /** After its erase, nothing shows whether a memory had already gone with a source. A stale handle still erases. */
  async #catchUpBefore(erased: t.Name): Promise<void> {
    try {
      await this.#look(erased);
      await this.#held.catchUp();
    } catch (error) {
      if (!(error instanceof LetheError)) throw error;
    }
  }

  async #look({ namespace, key }: t.Name): Promise<void> {
    this.hold(await this.client.get({ owner: this.owner, namespace, key }), []);
  }

  /** The puts may have been applied. If one is then erased, its repeat must not bring it back. */
  #holdUnanswered(operations: readonly UserOperation[], epoch: number, kind: Kind): void {
    const notes = this.#guard.owners.get(this.owner);
    if (!notes) return; // no put is sent before the first read
    for (const op of operations) {
      if (!("put" in op)) continue;
      const heldAs = kindOf(op.put, kind) === "derived" ? "derived" : "sourceless";
      this.#held.read(Math.max(epoch, notes.epoch), [{ ...op.put, revision: NO_REVISION, kind: heldAs }]);
    }
  }

  /** A batch's reads see the state before its writes. */
  #note(operations: readonly UserOperation[], results: unknown[], kind: Kind): void {
    operations.forEach((op, i) => {
      const reply = results[i] as t.Found | t.Page | Error;
      if (isRead(op) && !(reply instanceof Error)) this.#held.read(reply.epoch, memoriesOf(reply).map(versionOf));
    });
    operations.forEach((op, i) => {
      const { epoch, revision } = results[i] as t.Written;
      if ("erase" in op) this.#held.erased(epoch, op.erase.namespace, op.erase.key);
      if ("put" in op) this.#held.saved(epoch, { ...op.put, revision, kind: kindOf(op.put, kind) });
    });
  }
}
