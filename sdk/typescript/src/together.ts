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

interface Rider {
  readonly gateway: Gateway;
  readonly read: QuickRead;
  readonly headers: Readonly<Headers>;
  readonly timeoutMs: number;
  readonly signal: AbortSignal | undefined;
  readonly settle: (share: Share) => void;
}

const ready = Promise.resolve();

export class Together {
  #gathered: Rider[] = [];

  /** A call that is aborted leaves at once, and the request goes on for the others. */
  join(
    gateway: Gateway,
    read: QuickRead,
    headers: Readonly<Headers>,
    timeoutMs: number,
    signal?: AbortSignal,
  ): Promise<Share> {
    if (this.#gathered.length === 0) void ready.then(this.#leaveNextTick);
    return new Promise((settle) => this.#gathered.push({ gateway, read, headers, timeoutMs, signal, settle }));
  }

  /** From a microtask, the next tick comes once all the promises that are ready have run. */
  readonly #leaveNextTick = () => nextTick(this.#leave);

  readonly #leave = () => {
    const riders = this.#gathered;
    this.#gathered = [];
    if (riders.length === 1) return riders[0]!.settle(undefined);
    for (const party of partiesOf(riders)) {
      if (party.length === 1) party[0]!.settle(undefined);
      else void travel(party);
    }
  };
}

function partiesOf(riders: Rider[]): Rider[][] {
  const parties: Rider[][] = [];
  const filling = new Map<string, { party: Rider[]; records: number }>();
  for (const rider of riders) {
    const { gateway, read, headers, timeoutMs, signal } = rider;
    if (signal?.aborted) {
      parties.push([rider]);
      continue;
    }
    const terms = `${gateway.url} ${timeoutMs} ${headers["lethe-valid-for-ms"]} ${read.body.owner as string}`;
    let open = filling.get(terms);
    if (!open || open.records + read.records > MAX_RECORDS) {
      open = { party: [], records: 0 };
      filling.set(terms, open);
      parties.push(open.party);
    }
    open.party.push(rider);
    open.records += read.records;
  }
  return parties;
}

async function travel(party: Rider[]): Promise<void> {
  const { gateway, read, headers, timeoutMs, signal } = party[0]!;
  const controller = signal && new AbortController(); // which ends the request once none waits
  let waiting = party.length;
  const settles = party.map(({ signal, settle }) => {
    if (!signal) return settle;
    const leave = () => {
      settle({ cause: new Error("aborted"), sent: true, hopeless: false });
      if (--waiting === 0) controller?.abort();
    };
    signal.addEventListener("abort", leave, { once: true });
    return (share: Share) => {
      signal.removeEventListener("abort", leave);
      settle(share);
    };
  });
  let shares: Share[] = [];
  try {
    const reads = party.map((rider) => rider.read);
    const batch = JSON.stringify({ owner: read.body.owner, operations: reads.map(asOperation) });
    shares = shareOut(await gateway.post("/v1/memories/batch", headers, batch, timeoutMs, controller?.signal), reads);
  } catch {
    // Alone, each finds out what is wrong.
  }
  // A caller's code must follow its own check of the validity at once, and not after the code of the others.
  settles.forEach((settle, i) => (shares[i] ? setImmediate(settle, shares[i]) : settle(undefined)));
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
