// A turn's saves come in bursts, and each request waits for a commit. So those of a burst go together.

import { setImmediate } from "node:timers/promises";
import type * as t from "../../types.js";
import { nameOf } from "../runs.js";

interface Parcel {
  operations: t.Operation[];
  /** By the name of each head in it, what lets the caller go on. */
  heads: Map<string, () => void>;
  /** The names of the heads that it has writes for. */
  written: Set<string>;
  sent: Promise<void>;
}

/**
 * Sends one run's saves to one thread, in order.
 *
 * LangGraph begins a checkpoint only once the call for the one before has ended. That call ends early if writes that follow
 * its checkpoint share its parcel: LangGraph has then gone on without it, waits for those writes, and fails if they do.
 */
export class Outbox {
  /** Resolves once all that it has been given is saved or has failed. */
  idle: Promise<void> = Promise.resolve();
  #open?: Parcel;

  constructor(private readonly send: (operations: t.Operation[]) => Promise<void>) {}

  /** The head is the last put. */
  checkpoint(puts: t.Put[], parent?: t.Name): Promise<void> {
    const [parcel, head] = [this.#add(puts, parent), nameOf(puts.at(-1)!)];
    if (parcel.written.has(head)) return Promise.resolve();
    return Promise.race([parcel.sent, new Promise<void>((resolve) => parcel.heads.set(head, resolve))]);
  }

  writes(puts: t.Put[], head: t.Name, mayPrecede: boolean): Promise<void> {
    const parcel = this.#add(puts, mayPrecede ? undefined : head);
    parcel.written.add(nameOf(head));
    parcel.heads.get(nameOf(head))?.();
    return parcel.sent;
  }

  #add(puts: t.Put[], needed?: t.Name): Parcel {
    const parcel: Parcel = (this.#open ??= {
      operations: [],
      heads: new Map(),
      written: new Set(),
      sent: this.#leave(),
    });
    this.idle = parcel.sent.catch(() => {});
    if (needed) parcel.operations.push({ check: needed });
    parcel.operations.push(...puts.map((put) => ({ put })));
    return parcel;
  }

  async #leave(): Promise<void> {
    await this.idle;
    await setImmediate();
    const { operations } = this.#open!;
    this.#open = undefined;
    await this.send(operations);
  }
}
