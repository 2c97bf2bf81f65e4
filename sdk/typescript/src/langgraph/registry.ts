// Has the cluster check the templates of a store or a saver once, since others would miss what is stored.

import { performance } from "node:perf_hooks";
import type { Lethe } from "../client.js";
import { OverloadedError, UnavailableError } from "../errors.js";

const ASK_AGAIN_AFTER_MS = 60_000; // if the cluster could not check

// When each list is next to be checked. It is kept by client, since some programs make a store for each request.
const dueByClient = new WeakMap<Lethe, Map<string, number>>();

/** The check of one store's or saver's templates. */
export class Registration {
  readonly #client: Lethe;
  readonly #templates: string[];
  readonly #saver: boolean;
  readonly #name: string;
  readonly #due: Map<string, number>;
  #underWay?: Promise<void>;

  constructor(client: Lethe, templates: string[], saver = false) {
    this.#saver = saver;
    this.#client = client;
    this.#templates = templates;
    this.#name = JSON.stringify([templates, saver]);
    this.#due = dueByClient.get(client) ?? new Map<string, number>();
    dueByClient.set(client, this.#due);
  }

  /** Gives the check to wait for, if one is due. */
  pending(): Promise<void> | undefined {
    if (performance.now() < (this.#due.get(this.#name) ?? -Infinity)) return undefined;
    return (this.#underWay ??= this.#check().finally(() => (this.#underWay = undefined)));
  }

  async #check(): Promise<void> {
    const hasServed = this.#due.has(this.#name);
    if (hasServed) this.#due.set(this.#name, performance.now() + ASK_AGAIN_AFTER_MS); // so that only this call waits
    let checked = false;
    try {
      checked = await this.#client.checkTemplates(this.#templates, { saver: this.#saver });
    } catch (error) {
      const isPassing = error instanceof UnavailableError || error instanceof OverloadedError;
      if (!isPassing || !hasServed) {
        this.#due.delete(this.#name);
        throw error;
      }
    }
    this.#due.set(this.#name, checked ? Infinity : performance.now() + ASK_AGAIN_AFTER_MS);
  }
}
