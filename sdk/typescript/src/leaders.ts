// Which of a client's gateways runs inside the node that leads an owner. Any gateway answers, but that one soonest.
// Such a gateway says in each reply which node it is, and which one leads. No address is ever taken from a reply.

const OWNERS = 1 << 14; // in each of two generations
const SHUNNED_FOR = 20; // times as long as a failed attempt took, so a gateway out of reach costs a twentieth of the time

export class Leaders {
  #recent = new Map<string, string>(); // the node by owner
  #earlier = new Map<string, string>();
  readonly #gateways = new Map<string, number>(); // by node
  readonly #strangers: Set<number>; // which have not answered yet
  readonly #shunnedUntil: number[];

  constructor(gateways: number) {
    this.#shunnedUntil = Array<number>(gateways).fill(0);
    this.#strangers = new Set(this.#shunnedUntil.keys());
  }

  gatewayFor(owner: string): number | undefined {
    const node = this.#recent.get(owner) ?? this.#earlier.get(owner);
    if (node === undefined) return undefined;
    const known = this.#gateways.get(node);
    for (const gateway of known === undefined ? this.#strangers : [known]) {
      const until = this.#shunnedUntil[gateway];
      if (!until || performance.now() >= until) return gateway;
    }
  }

  answered(gateway: number, owner: string, route: string | undefined): void {
    this.#strangers.delete(gateway);
    if (!route) return;
    const space = route.indexOf(" ");
    if (this.#recent.size >= OWNERS) [this.#recent, this.#earlier] = [new Map<string, string>(), this.#recent];
    this.#gateways.set(route.slice(0, space), gateway);
    this.#recent.set(owner, route.slice(space + 1));
  }

  failed(gateway: number, tookMs: number): void {
    this.#shunnedUntil[gateway] = performance.now() + Math.max(SHUNNED_FOR * tookMs, 1000);
  }
}
