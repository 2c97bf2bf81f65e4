// What a client may send while it is being refused. docs/retries.md has the rule, which all clients share.

import { OverloadedError } from "./errors.js";

const FULL = 32; // attempts
const EARNED = 1.1; // by an attempt that is not refused, so ten of them pay for one that is
const PACE_MS = 20; // between the attempts that have nothing to pay with
const LINE_MS = 64 * PACE_MS; // so many callers that wait for their answers always find a place
const MEMORY_MS = 1000; // after which a refusal is forgotten

interface Account {
  scope: string | undefined;
  until: number;
  balance: number;
  lastPlace: number;
}

/** Holds an account for each party that was refused lately. */
export class Budget {
  readonly #accounts = new Map<string, Account>(); // in the order of their ends

  /** Pays for an attempt, or gives the time until its place in line. With no patience it gets neither. */
  take(parties: string[], now: number, patience: number): number {
    for (const account of this.#open(parties, now)) {
      if (account.balance >= 1 && patience > 0) {
        account.balance--;
        continue;
      }
      const wait = Math.max(account.lastPlace + PACE_MS - now, 0);
      if (wait > LINE_MS || wait >= patience) {
        const error = new OverloadedError(
          "this client's calls are being refused, so it has not sent this one; slow down",
        );
        throw Object.assign(error, { scope: account.scope, retryAfterMs: wait });
      }
      account.lastPlace = now + wait;
      return wait;
    }
    return 0;
  }

  served(parties: string[], now: number): void {
    for (const account of this.#open(parties, now)) account.balance += EARNED;
  }

  refused(party: string, scope: string | undefined, now: number): void {
    const { balance = FULL, lastPlace = -Infinity } = this.#open([party], now)[0] ?? {};
    this.#accounts.delete(party);
    this.#accounts.set(party, { scope, until: now + MEMORY_MS, balance: Math.min(balance, FULL), lastPlace });
  }

  #open(parties: string[], now: number): Account[] {
    if (this.#accounts.size === 0) return [];
    for (const [party, { until }] of this.#accounts) {
      if (now < until) break;
      this.#accounts.delete(party);
    }
    return parties.flatMap((party) => this.#accounts.get(party) ?? []);
  }
}
