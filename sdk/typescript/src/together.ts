// Sends the quick reads of one owner that begin together as one batch.
// This lies below the retries. Each call gets what it would have got alone, and judges that for itself.

import { nextTick } from "node:process";
import { setImmediate } from "node:timers";
import type { Gateway, Headers, NoReply, Reply } from "./http.js";
import { parse } from "./json.js";
import type { Json } from "./wire.js";

/** Of the usual size, these fit the 128 KiB that a gateway lets a read return without taking room and reading again. */
export const MAX_RECORDS = 200;

/** A request as an operation of a batch. It changes nothing, and is too cheap to hold up the others. */
export interface QuickRead {
  verb: "get" | "list";
  body: Json;
  /** The most that it returns. */
  records: number;
}

/** Undefined has the call go alone. */
type Share = Reply | NoReply | undefined;

interface Party {
  readonly reads: QuickRead[];
  readonly settles: ((share: Share) => void)[];
  records: number;
  /** How many calls have not been aborted. */
  waiting: number;
  /** Ends the request once none waits. */
  controller: AbortController | undefined;
}

export class Together {
  #gathering = new Map<string, Party>();

  /** A call that is aborted leaves at once, and the request goes on for the others. */
  join(gateway: Gateway, read: QuickRead, headers: Headers, timeoutMs: number, signal?: AbortSignal): Promise<Share> {
    const terms = `${gateway.url} ${timeoutMs} ${headers["lethe-valid-for-ms"]} ${read.body.owner as string}`;
    let party = this.#gathering.get(terms);
    if (!party?.waiting || party.records + read.records > MAX_RECORDS) {
      const founded = (party = {
        reads: [],
        settles: [],
        records: 0,
        waiting: 0,
        controller: signal && new AbortController(),
      });
      this.#gathering.set(terms, party);
      // From a microtask, the next tick comes once all the promises that are ready have run.
      void Promise.resolve().then(() => nextTick(() => void this.#leave(founded, gateway, headers, timeoutMs)));
    }
    party.reads.push(read);
    party.records += read.records;
    party.waiting++;
    return new Promise((resolve) => {
      const leave = () => {
        resolve({ cause: new Error("aborted"), sent: true, hopeless: false });
        if (--party.waiting === 0) party.controller?.abort();
      };
      signal?.addEventListener("abort", leave, { once: true });
      party.settles.push((share) => {
        signal?.removeEventListener("abort", leave);
        resolve(share);
      });
    });
  }

  async #leave(
    { reads, settles, controller }: Party,
    gateway: Gateway,
    headers: Headers,
    timeoutMs: number,
  ): Promise<void> {
    // A cleared map is linked to its later tables, which would keep every reply until a full collection.
    this.#gathering = new Map();
    let shares: Share[] = [];
    try {
      if (reads.length > 1) {
        const operations = reads.map(asOperation);
        const batch = JSON.stringify({ owner: reads[0]!.body.owner, operations });
        const outcome = await gateway.post("/v1/memories/batch", headers, batch, timeoutMs, controller?.signal);
        shares = shareOut(outcome, reads);
      }
    } catch {
      // Alone, each finds out what is wrong.
    }
    // A caller's code must follow its own check of the validity at once, and not after the code of the others.
    settles.forEach((settle, i) => (shares[i] ? setImmediate(settle, shares[i]) : settle(undefined)));
  }
}

function asOperation({ verb, body }: QuickRead): Json {
  const read = { ...body, owner: undefined };
  return verb === "get" ? { get: read } : { list: read };
}

/** Gives nothing if the batch may have failed because of one of its reads. */
function shareOut(outcome: Reply | NoReply, reads: QuickRead[]): Share[] {
  const count = reads.length;
  if ("cause" in outcome || outcome.status === 429 || outcome.status >= 500) return Array<Share>(count).fill(outcome);
  const { status, headers, body } = outcome;
  const results = status === 200 ? (parse(body) as { results: Json[] }).results : [];
  if (results.length !== count) return [];
  return results.map((parsed, i) => (isCrowdedOut(parsed, reads[i]!) ? undefined : { status, headers, body, parsed }));
}

/** The lists of a batch end once its reply is full, so alone this one might have been longer. */
function isCrowdedOut({ cursor, memories }: Json, read: QuickRead): boolean {
  return Boolean(cursor) && (memories as Json[]).length < read.records;
}
