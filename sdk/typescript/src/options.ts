// Without the types' help, a misspelt option would be dropped, and the call would go unguarded or to another cluster.

import { InvalidRequestError } from "./errors.js";
import type { CallOptions, ClientOptions } from "./types.js";
import type { UserOptions } from "./user/work.js";

type Names<T> = Readonly<Record<keyof T, true>>;

export const CLIENT_OPTIONS: Names<ClientOptions> = {
  endpoint: true,
  version: true,
  process: true,
  apiKey: true,
  ca: true,
  timeoutMs: true,
};
export const CALL_OPTIONS: Names<CallOptions> = {
  signal: true,
  validForMs: true,
  idempotencyKey: true,
  unhurried: true,
};
export const USER_OPTIONS: Names<UserOptions> = { ttlSeconds: true, keepUntilErased: true };

/** Inherited names count too, so a URL or a signal in place of the options is refused. */
export function checkOptions(options: object | undefined, known: object): void {
  if (options instanceof AbortController) return; // it serves as { signal }
  for (const name in options) {
    if (!Object.hasOwn(known, name))
      throw new InvalidRequestError(`${name} is not an option here; the options are ${Object.keys(known).join(", ")}`);
  }
}

/** An empty variable is what a failed lookup gives, so it never stands for the default. */
export function setting(variable: string): string | undefined {
  const value = process.env[variable];
  if (value === "") throw new TypeError(`${variable} is empty; give it a value, or unset it`);
  return value;
}
