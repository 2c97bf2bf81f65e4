/** Lets a bounded number of calls run at once, and the others in the order that they came. */
export class Turns {
  #free: number;
  readonly #waiting = new Set<() => void>();

  constructor(count: number) {
    this.#free = count;
  }

  takeIfFree(): boolean {
    if (this.#free === 0) return false;
    this.#free--;
    return true;
  }

  wait(signal?: AbortSignal): Promise<void> {
    return new Promise((resolve, reject) => {
      const begin = () => {
        signal?.removeEventListener("abort", leave);
        resolve();
      };
      const leave = () => {
        this.#waiting.delete(begin);
        reject(signal?.reason as Error);
      };
      signal?.addEventListener("abort", leave, { once: true });
      this.#waiting.add(begin);
    });
  }

  give(): void {
    if (this.#waiting.size === 0) return void this.#free++;
    const next = this.#waiting.values().next().value!;
    this.#waiting.delete(next);
    next();
  }
}
