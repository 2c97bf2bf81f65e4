// Puts code around the methods of others.

import type { AsyncLocalStorage } from "node:async_hooks";

export type Method = (this: unknown, ...args: unknown[]) => unknown;

export function wrap(target: object, name: string, around: (call: () => unknown, args: unknown[]) => unknown): void {
  const methods = target as Record<string, Method>;
  const method = methods[name]!;
  methods[name] = function (...args) {
    return around(() => method.apply(this, args), args);
  };
}

/** A generator's body runs in the context of whoever asks for a chunk, so each request enters anew. */
export function eachChunkIn<T>(storage: AsyncLocalStorage<T>, value: T, chunks: AsyncGenerator): AsyncGenerator {
  for (const name of ["next", "return", "throw"]) wrap(chunks, name, (resume) => storage.run(value, resume));
  return chunks;
}
