// LangGraph's checkpointer on Lethe: its settings, and which thread each call means.

import type { RunnableConfig } from "@langchain/core/runnables";
import {
  BaseCheckpointSaver,
  type ChannelVersions,
  type Checkpoint,
  type CheckpointListOptions,
  type CheckpointMetadata,
  type CheckpointTuple,
  type DeltaChannelHistory,
  getCheckpointId,
  type PendingWrite,
  type SerializerProtocol,
} from "@langchain/langgraph-checkpoint";
import { Lethe } from "../../client.js";
import { ExpiryRequiredError, InvalidRequestError } from "../../errors.js";
import type * as t from "../../types.js";
import { currentGuard } from "../current.js";
import { continues } from "../graphs.js";
import { refuseOthers, TTL_OPTIONS } from "../options.js";
import type { Guard } from "../runs.js";
import { Templates } from "../templates.js";
import { Checkpoints, noHistories } from "./checkpoints.js";
import { unlessOvertaken } from "./reading.js";
import { gone, PAGE, Records } from "./records.js";

const ROOT = "checkpoints";

export interface SaverOptions {
  /** A client, or a gateway's URL. */
  client?: Lethe | string;
  /** Where a thread's id names its user, such as "{owner}/*", or a function from the id to the owner. */
  owner: string | ((threadId: string) => string);
  ttl: {
    /** In minutes from a thread's last write, and Infinity means "until erased". */
    defaultTtl: number;
    // This and scanOwners are off by default for the reasons that LetheStore gives.
    /** Makes it count from each read of the thread's state too. */
    refreshOnRead?: boolean;
  };
  serde?: SerializerProtocol;
  /** Lets a list that names no thread read every owner, if the cluster has at most this many. */
  scanOwners?: number;
}

/** A LangGraph checkpointer whose threads expire, and go with their owner. */
export class LetheSaver extends BaseCheckpointSaver {
  readonly client: Lethe;
  readonly #owner: Templates | ((threadId: string) => string);
  readonly #lifetime: t.Lifetime;
  readonly #refresh?: true;
  readonly #scanOwners: number;
  readonly #byRun = new WeakMap<Guard, Map<string, Checkpoints>>();

  constructor({ client, owner, ttl, serde, scanOwners = 0, ...others }: SaverOptions) {
    super(serde);
    refuseOthers("LetheSaver", others);
    refuseOthers("ttl", ttl, TTL_OPTIONS);
    if (!(ttl?.defaultTtl > 0)) {
      throw new ExpiryRequiredError(
        'threads need a lifetime: give ttl: { defaultTtl: minutes }, or Infinity for "until erased"',
      );
    }
    this.client = typeof client === "object" ? client : new Lethe(client);
    this.#owner = typeof owner === "function" ? owner : new Templates(owner);
    this.#lifetime = ttl.defaultTtl === Infinity ? { keepUntilErased: true } : { ttlSeconds: ttl.defaultTtl * 60 };
    this.#refresh = ttl.refreshOnRead || undefined;
    this.#scanOwners = scanOwners;
  }

  /** Does nothing, for code that was written for a saver with tables to create. */
  async setup(): Promise<void> {}

  /** Closes the idle connections, as PostgresSaver's does. */
  end(): Promise<void> {
    return Promise.resolve(this.client.close());
  }

  async getTuple(config: RunnableConfig): Promise<CheckpointTuple | undefined> {
    if (config.configurable?.thread_id == null) return undefined;
    const [thread, ns, id] = this.#place(config);
    for (let found; (found = await thread.find(ns, id, this.#refresh));) {
      const tuple = await found.whileItLives(thread.load(found));
      if (tuple) return tuple;
    }
    // LangGraph would start the graph anew, with an old snapshot or the answer to a question that has gone.
    if (continues(config)) throw gone();
    return undefined;
  }

  /** Each checkpoint is loaded when it is due, so it is valid then. */
  async *list(config: RunnableConfig, options: CheckpointListOptions = {}): AsyncGenerator<CheckpointTuple> {
    const given = (config.configurable ?? {}) as Record<string, string | undefined>;
    const start = getCheckpointId(config) || undefined;
    const [end] = [start && start + "\0", getCheckpointId(options.before ?? {})].filter(Boolean).sort();
    const listings = [];
    for (const thread of given.thread_id == null ? await this.#allThreads() : [this.#thread(given.thread_id)]) {
      const rest = thread.all(given.checkpoint_ns, { start, end });
      listings.push({ thread, rest, next: (await rest.next()).value });
    }
    for (let left = options.limit ?? Infinity; left > 0 && listings.length > 0;) {
      const latest = listings.reduce((a, b) => ((b.next?.head.key ?? "") > (a.next?.head.key ?? "") ? b : a));
      const { thread, next: found } = latest;
      if (!found) return;
      if (!options.filter || (await unlessOvertaken(thread.matches(found, options.filter)))) {
        const tuple = await found.whileItLives(thread.load(found));
        if (tuple) yield tuple;
        if (tuple && --left <= 0) return;
      }
      latest.next = (await latest.rest.next()).value;
    }
  }

  async put(
    config: RunnableConfig,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    newVersions: ChannelVersions,
  ): Promise<RunnableConfig> {
    const [thread, ns, id] = this.#place(config);
    return thread.save(ns, id, checkpoint, metadata, newVersions);
  }

  async putWrites(config: RunnableConfig, writes: PendingWrite[], taskId: string, taskPath = ""): Promise<void> {
    const [thread, ns, id] = this.#place(config);
    if (!id) throw new InvalidRequestError("writes need a checkpoint; give configurable.checkpoint_id");
    return thread.saveWrites(ns, id, [taskId, taskPath], writes);
  }

  override async getDeltaChannelHistory(options: {
    config: RunnableConfig;
    channels: string[];
  }): Promise<Record<string, DeltaChannelHistory>> {
    if (options.channels.length === 0) return {};
    const [thread, ns, id] = this.#place(options.config);
    const found = await thread.find(ns, id);
    const histories = await found?.whileItLives(thread.deltas(found, options.channels));
    if (!histories && id) throw gone(); // its caller holds the rest of that checkpoint
    return histories ?? noHistories(options.channels);
  }

  async deleteThread(threadId: string): Promise<void> {
    const { owner, namespace } = this.#thread(threadId).records;
    await this.client.eraseNamespace({ owner, namespace });
  }

  #place(config: RunnableConfig): [Checkpoints, ns: string, id: string | undefined] {
    const given = (config.configurable ?? {}) as Record<string, string | undefined>;
    return [this.#thread(given.thread_id), given.checkpoint_ns ?? "", getCheckpointId(config) || undefined];
  }

  #thread(given: unknown): Checkpoints {
    if (typeof given !== "string" && typeof given !== "number")
      throw new InvalidRequestError('the call names no thread; give { configurable: { thread_id: "..." } }');
    const [id, guard] = [String(given), currentGuard(this.client)];
    const threads = (guard && this.#byRun.get(guard)) ?? new Map<string, Checkpoints>();
    if (guard) this.#byRun.set(guard, threads);
    if (!threads.has(id)) threads.set(id, this.#open(id, ...this.#stored(id), guard));
    return threads.get(id)!;
  }

  /** Under a template "{owner}" stands for the name in the label, so a re-key can change that. */
  #stored(id: string): [owner: string, label: string] {
    if (!(this.#owner instanceof Templates)) return [this.#owner(id), id];
    try {
      const { owner, namespace } = this.#owner.stored(id.split("/"));
      return [owner, namespace.join("/")];
    } catch (error) {
      throw new InvalidRequestError(
        `the thread id "${id}", split at each /, has no owner: ${(error as Error).message}`,
      );
    }
  }

  #open(id: string, owner: string, label: string, guard?: Guard): Checkpoints {
    return new Checkpoints(id, new Records(this.client, guard, owner, [ROOT, label], this.#lifetime), this.serde);
  }

  async #allThreads(): Promise<Checkpoints[]> {
    const [threads, guard] = [[] as Checkpoints[], currentGuard(this.client)];
    const refusal = `this call names no thread, so it must read every owner, and scanOwners allows ${this.#scanOwners}`;
    if (!this.#scanOwners) throw new InvalidRequestError(refusal);
    const owners: string[] = [];
    for await (const page of pages((cursor) => this.client.owners({ limit: PAGE, cursor })))
      if (owners.push(...page.owners) > this.#scanOwners) throw new InvalidRequestError(refusal);
    for (const owner of owners) {
      const request = { owner, prefix: [ROOT], maxDepth: 2, limit: PAGE };
      for await (const page of pages((cursor) => this.client.namespaces({ ...request, cursor }))) {
        for (const label of page.namespaces.flatMap((namespace) => namespace.slice(1))) {
          const scope = { owner, namespace: label.split("/") };
          const id = this.#owner instanceof Templates ? this.#owner.shown(scope).join("/") : label;
          threads.push(this.#open(id, owner, label, guard));
        }
      }
    }
    return threads;
  }
}

async function* pages<P extends { cursor: string | null }>(read: (cursor?: string) => Promise<P>): AsyncGenerator<P> {
  for (let page = await read(); ; page = await read(page.cursor)) {
    yield page;
    if (page.cursor === null) return;
  }
}
