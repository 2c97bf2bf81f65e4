// Where this process last saw each thread's latest checkpoint. From there one request can read the latest whole.
//
// A guess has only the keys of records and the names of channels, under a hash. So an erase leaves nothing to forget
// here, and a wrong guess costs only a second request.

import { createHash } from "node:crypto";
import type { Entry } from "./fields.js";
import type { Thread } from "./thread.js";

const THREADS = 4096;

interface Guess {
  id: string;
  channels: Record<string, Entry>;
}

const guesses = new Map<string, Guess>();

const keyOf = (thread: Thread, ns: string) =>
  createHash("sha256")
    .update(thread.key + ns)
    .digest("base64");

export const recall = (thread: Thread, ns: string) => guesses.get(keyOf(thread, ns));

export function note(thread: Thread, ns: string, guess: Guess): void {
  const key = keyOf(thread, ns);
  guesses.delete(key);
  guesses.set(key, guess);
  if (guesses.size > THREADS) guesses.delete(guesses.keys().next().value!);
}
