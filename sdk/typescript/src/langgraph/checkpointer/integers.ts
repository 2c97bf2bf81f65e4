// Python's integers beyond 2^53. A node sees them rounded, but JSON can hold their digits.

import { STRING_OR_NUMBER } from "../../json.js";

const isLong = (token: string) => /^-?\d{16,}$/.test(token);

/** The first look spares most texts the second. */
const longsIn = (json: string) => (/\d{16}/.test(json) ? (json.match(STRING_OR_NUMBER) ?? []).filter(isLong) : []);

/** Those that a run has read of one thread. */
export class LongIntegers {
  readonly #digits = new Map<number, Set<string>>();
  #hasRounded = false;

  get hasRounded(): boolean {
    return this.#hasRounded;
  }

  read(digits: string): number {
    const number = Number(digits);
    if (Number.isSafeInteger(number)) return number;
    this.#digits.set(number, (this.#digits.get(number) ?? new Set<string>()).add(digits));
    this.#hasRounded ||= String(number) !== digits;
    return number;
  }

  readAllIn(json: string): void {
    for (const digits of longsIn(json)) this.read(digits);
  }

  /** Gives each number the digits that it was read from. Throws if it may be any of several. */
  restoredIn(json: string): string {
    if (longsIn(json).length === 0) return json;
    return json.replace(STRING_OR_NUMBER, (token) => {
      const [digits = token, other] = (isLong(token) && this.#digits.get(Number(token))) || [];
      if (other === undefined) return digits;
      throw new RangeError(
        `Python has saved ${digits} and ${other}, which JavaScript rounds to one number; keep them as texts`,
      );
    });
  }
}

export const hasRoundedInteger = (json: string) => longsIn(json).some((digits) => String(Number(digits)) !== digits);
