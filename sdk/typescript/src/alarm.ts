import { performance } from "node:perf_hooks";

/** A deadline that is set and lifted far more often than it passes. It keeps its timer, and no process alive. */
export class Alarm {
  #deadline = Infinity;
  #timerEnds = Infinity;
  #timer: NodeJS.Timeout | undefined;

  constructor(private readonly ring: () => void) {}

  set(ms: number): void {
    this.#deadline = performance.now() + ms;
    if (this.#deadline < this.#timerEnds) this.#startTimer();
  }

  lift(): void {
    this.#deadline = Infinity;
  }

  /** Lets go of the timer too. */
  close(): void {
    clearTimeout(this.#timer);
    this.#deadline = this.#timerEnds = Infinity;
  }

  #startTimer(): void {
    clearTimeout(this.#timer);
    this.#timerEnds = this.#deadline;
    this.#timer = setTimeout(() => this.#check(), Math.max(Math.ceil(this.#deadline - performance.now()), 1)).unref();
  }

  #check(): void {
    this.#timerEnds = Infinity;
    if (performance.now() >= this.#deadline) this.ring();
    else if (this.#deadline < Infinity) this.#startTimer();
  }
}
