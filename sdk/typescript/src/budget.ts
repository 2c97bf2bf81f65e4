// What a client may send while it is being refused. journal/retry-budgets.md has the rule, which all clients share.

import { OverloadedError } from "./errors.js";

const FULL = 32; // attempts
const EARNED = 1.1; // by an attempt that is not refused, so ten of them pay for one that is
const PACE_MS = 20; // between the attempts that have nothing to pay with
const ROUNDING_MS = 1e-3; // or a sum of paces could overshoot the last place
const LINE_MS = 64 * PACE_MS + ROUNDING_MS; // so many callers that wait for their answers always find a place
// In a flood that line would never shrink, and would only make every call late.
const FLOODED_LINE_MS = 5 * PACE_MS + ROUNDING_MS;
const MEMORY_MS = 1000; // after which a refusal is forgotten

interface Account {
  scope: string | undefined;
  until: number;
  balance: number;
  lastPlace: number;
  floodedUntil: number;
}

/** Holds an account for each party that was refused lately. */
export class Budget {
  readonly #accounts = new Map<string, Account>(); // in the order of their ends

  /** While no refusal is remembered, calls need not ask. */
  get inUse(): boolean {
    return this.#accounts.size > 0;
  }

  /** Pays for an attempt, or gives the time until its place in line. An overtaken call gets neither. */
  take(parties: string[], now: number, patience: number, overtaken = false): number {
    for (const account of this.#open(parties, now)) {
      const sheds = account.scope !== "rate"; // under a key's rate the server has room, so that would relieve nobody
      if (account.balance >= 1 && !(sheds && overtaken)) {
        account.balance--;
        continue;
      }
      const wait = Math.min(Math.max(account.lastPlace + PACE_MS - now, 0), sheds ? Infinity : LINE_MS);
      const full = sheds && (overtaken || wait > (now < account.floodedUntil ? FLOODED_LINE_MS : LINE_MS));
      if (full) account.floodedUntil = now + MEMORY_MS;
      if (full || wait >= patience) {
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
    const account = this.#open([party], now)[0] ?? { balance: FULL, lastPlace: -Infinity, floodedUntil: 0 };
    this.#accounts.delete(party);
    this.#accounts.set(party, { ...account, scope, until: now + MEMORY_MS, balance: Math.min(account.balance, FULL) });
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
