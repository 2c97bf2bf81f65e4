import { performance } from "node:perf_hooks";

/** The longest that a reply can be relied on. */
export const MAX_VALIDITY_MS = 750;

/** Counts time while the process, or its whole machine, stands still. */
export class Stopwatch {
  // The monotonic clock stops during a suspend, and the wall clock may be set back. Each covers for the other.
  readonly start = performance.now();
  readonly #wall = Date.now();

  get ms(): number {
    return Math.max(performance.now() - this.start, Date.now() - this.#wall);
  }
}

/** How long a read can be relied on. No erase of what it holds is acknowledged sooner. */
export class Validity {
  readonly #sent: Stopwatch;
  readonly #ms: number;

  constructor(sent: Stopwatch, ms: number) {
    this.#sent = sent;
    this.#ms = ms;
  }

  /** If you work on a result before you pass it on, check this last, and read again if it is true. */
  get lapsed(): boolean {
    return this.#sent.ms >= this.#ms;
  }
}

/** Carries the gateways' time forward on the monotonic clock, since this machine's wall clock may be set at any moment. */
export class ClusterClock {
  #origin: number | undefined;
  #lastDate: string | undefined;

  /** Their time when performance.now() was zero. Until one has answered, the wall clock must do. */
  get origin(): number {
    return this.#origin ?? Date.now() - performance.now();
  }

  /** Moves only as far as a reply's date, which is cut to seconds, proves it wrong. So a slow reply does no harm. */
  observe(date: string | undefined, sent: Stopwatch): void {
    if (date === this.#lastDate) return; // it would tell less than a second more
    this.#lastDate = date;
    const least = Date.parse(date ?? "") - performance.now();
    if (!Number.isNaN(least)) this.#origin = Math.min(Math.max(this.origin, least), least + sent.ms + 1000);
  }
}
