import { setMaxListeners } from "node:events";
import { InvalidRequestError, LetheError } from "./errors.js";
import type { CallOptions, Erased } from "./types.js";

const ABREAST = 48; // which leaves turns for the client's other calls

/** Erases owners side by side, and yields their results in their order. */
export async function* eraseEach(
  owners: Iterable<string> | AsyncIterable<string>,
  options: CallOptions | undefined,
  erase: (owner: string, options: CallOptions) => Promise<Erased>,
): AsyncGenerator<[string, Erased | LetheError], void> {
  if (typeof owners === "string") {
    throw new InvalidRequestError("owners is one string, of which each letter would be erased; give a list of names");
  }
  const signal = options?.signal && AbortSignal.any([options.signal]);
  if (signal) setMaxListeners(Infinity, signal); // or Node.js takes so many calls for a leak
  const attempt = async (owner: string): Promise<[string, Erased | LetheError]> => {
    try {
      return [owner, await erase(nameIn(owner), { ...options, signal })];
    } catch (error) {
      if (error instanceof LetheError) return [owner, error];
      throw error;
    }
  };
  const begun: ReturnType<typeof attempt>[] = [];
  for await (const owner of owners) {
    const running = attempt(owner);
    running.catch(() => undefined); // an abort is thrown in its turn, if that comes
    if (begun.push(running) === ABREAST) yield await begun.shift()!;
  }
  for (const running of begun) yield await running;
}

/** Refuses a raw line of a file, whose erase would succeed in vain. */
function nameIn(owner: string): string {
  if (!/^[\r\n\uFEFF]|[\r\n\uFEFF]$/.test(owner)) return owner;
  throw new InvalidRequestError(
    "the name has a file's line end or byte order mark; remove that, or use eraseOwner if it is part of the name",
  );
}
