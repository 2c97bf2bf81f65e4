import type { Lethe } from "../client.js";
import { ConflictError, ForbiddenError, OutcomeUnknownError, StaleEpochError } from "../errors.js";
import type * as t from "../types.js";
import type { Guard, Notes } from "./notes.js";

/** A slow reply leaves it open whether an erase just before the run's start came before it. */
export const LOOKS = 8;

/** Sends one owner's batch under the guard of its run. Without one, as outside any run, it only sends. */
export class Sender {
  constructor(
    protected readonly client: Lethe,
    protected readonly guard: Guard | undefined,
    protected readonly owner: string,
    private readonly validForMs?: number,
  ) {}

  /** A read that has failed beside the writes has its error for a result. */
  async send(operations: t.Operation[]): Promise<unknown[]> {
    const { guard, owner } = this;
    if (!guard) return this.#batch(operations);
    const puts = operations.flatMap((op) => ("put" in op ? [op.put] : []));
    const deleted = operations.find((op) => "erase" in op)?.erase;
    // It may be a known owner's other name. A delete works where a get may not, as by a retired name.
    if (puts.length === 0 && deleted && guard.run.byId.size > 0 && !guard.owners.has(owner))
      await this.#look(guard, deleted).catch(() => {});
    const results = await (puts.length > 0 ? this.#put(guard, operations, puts) : this.#batch(operations));
    operations.forEach((op, i) => guard.note(owner, op, results[i]));
    return results;
  }

  async #put(guard: Guard, operations: t.Operation[], puts: t.Name[]): Promise<unknown[]> {
    const attempt = async (again: boolean) => {
      if (again) await this.#look(guard, puts[0]!);
      return this.attempt(await this.notes(guard, puts[0]!), operations, puts, again);
    };
    return (
      attempt(false)
        // By a re-key, the name stands for another owner, or the guard must be whole.
        .catch(on(ConflictError, () => attempt(true)))
        .catch(on(ForbiddenError, () => this.#putBlindly(guard, operations, puts)))
    );
  }

  protected attempt(notes: Notes, operations: t.Operation[], puts: t.Name[], whole: boolean): Promise<unknown[]> {
    return this.#batch(operations, notes.guard(puts, whole));
  }

  /** A run's input may be its user's data, so an erase counts from its start, whatever it has read. */
  async notes(guard: Guard, name: t.Name): Promise<Notes> {
    for (let looks = 0; looks < LOOKS && !guard.owners.get(this.owner)?.unerased; looks++)
      await this.#look(guard, name);
    return guard.owners.get(this.owner)!;
  }

  /** Reads the owner's id and epoch. The run does not see the item. */
  async #look(guard: Guard, { namespace, key }: t.Name): Promise<void> {
    guard.read(this.owner, await this.client.get({ owner: this.owner, namespace, key }), []);
  }

  /** The key cannot ask who the owner is, but the run may have read them with another. */
  async #putBlindly(guard: Guard, operations: t.Operation[], puts: t.Name[]): Promise<unknown[]> {
    for (const notes of [...guard.run.byId.values()].reverse()) {
      const results = await this.attempt(notes, operations, puts, true).catch(on(ConflictError, () => {}));
      if (!results) continue; // they are another owner's
      guard.owners.set(this.owner, notes);
      return results;
    }
    try {
      return await this.#batch(operations.map((op) => ("put" in op ? { put: { ...op.put, ifOwnerEpoch: 0 } } : op)));
    } catch (cause) {
      if (!(cause instanceof StaleEpochError)) throw cause;
      throw new StaleEpochError("the owner was erased, perhaps during the run; let the key read, to tell when", {
        cause,
      });
    }
  }

  async #batch(operations: t.Operation[], guard?: t.Guard): Promise<unknown[]> {
    const { client, owner, validForMs } = this;
    return client.batch({ owner, operations, guard }, { validForMs }).catch((error: unknown) => {
      if (error instanceof OutcomeUnknownError && error.results) return error.results;
      throw error;
    });
  }
}

/** Gives a handler for one kind of error. */
export const on =
  <T>(kind: new (...args: never[]) => Error, handle: () => T) =>
  (error: unknown): T => {
    if (error instanceof kind) return handle();
    throw error;
  };
