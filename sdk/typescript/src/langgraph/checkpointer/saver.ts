// The saver: its settings, and each of LangGraph's calls.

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
import { ExpiryRequiredError, InvalidRequestError, StaleEpochError } from "../../errors.js";
import type * as t from "../../types.js";
import { checkNumber } from "../../user/thread.js";
import type { ThreadInfo } from "../../user/user.js";
import { currentCall, type GraphCall, ownerKeys } from "../graphs.js";
import { noteClient } from "../node-cache.js";
import { refuseOthers, TTL_OPTIONS } from "../options.js";
import { Registration } from "../registry.js";
import * as answers from "./answers.js";
import { labelsOf, latestThreads, type Listed } from "./catalog.js";
import { waitPast } from "./clocks.js";
import { Codec } from "./codec.js";
import { emptied, runTag } from "./fields.js";
import { checkNew, find, findLatest, type Head, waitPastAll } from "./heads.js";
import { deltas, Listing, nextOf, replayStart } from "./history.js";
import { load, nextVersion } from "./loading.js";
import { IdTemplate, type Place } from "./placement.js";
import { type PlainMessage, plainMessages } from "./plain.js";
import { save } from "./saving.js";
import { checkIsWrapped, checkVersion } from "./support.js";
import { gone, nameIn, PAGE, Thread } from "./thread.js";
import * as writes from "./writes.js";

export type SaverOptions = {
  /** A client, or a gateway's URL. */
  client?: Lethe | string;
  ttl: {
    /** In minutes from a thread's last write. Infinity means "until erased". */
    defaultTtl: number;
    /** Counts it from each getTuple too. It is off by default for the reasons that LetheStore gives. */
    refreshOnRead?: boolean;
  };
  serde?: SerializerProtocol;
  /** Lets a call that names no thread read every owner, if the cluster has at most this many. */
  scanOwners?: number;
} & (
  | {
      /** Where a thread's id names its user, such as "{owner}/*", or a function from the id to the owner. */
      owner: string | ((threadId: string) => string);
      ownerFrom?: never;
    }
  | {
      /** The key of a config's `configurable` that names the user, such as "user_id". Then any thread id works. */
      ownerFrom: string;
      owner?: never;
    }
);

type Given = Record<string, unknown> & { thread_id?: string | number | null };

/** A LangGraph checkpointer whose threads expire, and go with their owner. Each call commits before it returns. */
export class LetheSaver extends BaseCheckpointSaver {
  readonly client: Lethe;
  readonly #options: SaverOptions;
  readonly #stockSerde: SerializerProtocol | undefined;
  readonly #template: IdTemplate | undefined;
  readonly #registration: Registration;
  readonly #lifetime: t.Lifetime;
  /** The owner that `of` has confined it to. */
  #only: string | undefined;

  /** Opens no connection yet. */
  constructor(options: SaverOptions) {
    super(options.serde);
    checkVersion();
    const { client, owner, ownerFrom, ttl } = options;
    refuseOthers("LetheSaver", options, ["client", "owner", "ownerFrom", "ttl", "serde", "scanOwners"]);
    refuseOthers("ttl", ttl, TTL_OPTIONS);
    if (!owner === !ownerFrom)
      throw new TypeError('give either owner, such as "{owner}/*", or ownerFrom, such as "user_id"');
    if (!(ttl?.defaultTtl > 0))
      throw new ExpiryRequiredError(
        'threads need a lifetime: give ttl: { defaultTtl: minutes }; Infinity means "until erased"',
      );
    this.client = typeof client === "object" ? client : new Lethe(client);
    noteClient(this.client);
    this.#options = { ...options, client: this.client };
    this.#stockSerde = options.serde ? undefined : this.serde;
    this.#template = typeof owner === "string" ? new IdTemplate(owner) : undefined;
    this.#registration = new Registration(this.client, [this.#template?.labels ?? "function"], true);
    this.#lifetime = ttl.defaultTtl === Infinity ? { keepUntilErased: true } : { ttlSeconds: 60 * ttl.defaultTtl };
    if (ownerFrom) ownerKeys.add(ownerFrom);
  }

  /** Gives a saver that reaches only this owner's threads, for the calls that have no config. */
  of(owner: string | number): LetheSaver {
    const confined = new LetheSaver(this.#options);
    if (this.serde !== this.#stockSerde) confined.serde = this.serde;
    confined.#only = this.#checked(this.#named(owner));
    return confined;
  }

  /** Gives the last written first: 20, unless there is a limit. Infinity gives all. Call it on `of(owner)`. */
  async threads({ limit = 20, offset = 0 }: { limit?: number; offset?: number } = {}): Promise<ThreadInfo[]> {
    const listed = await this.#latestThreads(checkNumber(offset) + checkNumber(limit));
    return listed.slice(offset).map(({ thread, updatedAt }) => ({ id: thread.address.thread_id, updatedAt }));
  }

  /** Yields each thread with the messages of its latest checkpoint. Call it on `of(owner)`. */
  async *export({ channel = "messages" } = {}): AsyncGenerator<ThreadInfo & { messages: PlainMessage[] }, void> {
    for (const { thread, updatedAt } of await this.#latestThreads(Infinity)) {
      const messages = await plainMessages(thread, channel);
      if (messages) yield { id: thread.address.thread_id, updatedAt, messages };
    }
  }

  /** Does nothing, for code that was written for a saver with tables to create. */
  async setup(): Promise<void> {}

  /** Versions are texts, as in Python. A graph's type asks for a saver of numbers, though it takes both. */
  override getNextVersion(current: number | undefined): number {
    return nextVersion(current) as never;
  }

  async getTuple(config: RunnableConfig): Promise<CheckpointTuple | undefined> {
    if (config.configurable?.thread_id == null) return undefined;
    checkIsWrapped(config);
    const call = currentCall();
    const begins = call?.begins();
    const { thread, ns, id, given } = await this.#place(config, call?.root?.owner);
    const isRoot = !ns && !given.__pregel_task_id;
    const resumes = isRoot && call?.purpose === "resume";
    const reruns = isRoot && call?.purpose === "rerun" && !id; // from a named checkpoint, all is asked again
    let head: Head | undefined, found: CheckpointTuple | false | undefined;
    while (!found && (head = await this.#find(thread, ns, id, call))) found = await load(thread, head);
    if (call && begins) thread.visit?.beginFor(call);
    if (call?.purpose === "state") await this.#checkNested(call, thread, head);
    if (head && found) {
      if (!(ns || id) || !thread.known.anchor) thread.known.anchor = nameIn(head.record);
      if (begins && (resumes || reruns)) await answers.claim(thread, head, tagOf(config), resumes);
      return found;
    }
    await this.#template?.checkNoNamesake(this.client, thread.owner, thread.namespace);
    if (!(ns || id)) await checkNew(thread);
    // LangGraph would start the graph anew, with an old snapshot or the answer to a question that has gone.
    if (begins && call?.purpose !== "state" && (id || resumes || call?.isForEndedTask))
      throw new StaleEpochError(
        "the checkpoint has been erased or has expired, so there is nothing to resume; start anew",
      );
    return undefined;
  }

  async #find(thread: Thread, ns: string, id: string | undefined, call?: GraphCall): Promise<Head | undefined> {
    const waitsForAll = !!thread.visit && (!ns || call?.purpose === "update");
    if (id && waitsForAll) await waitPastAll(thread);
    const head = id ? await find(thread, ns, id) : await findLatest(thread, ns, waitsForAll);
    if (head && thread.visit) await waitPast(head.record.key);
    if (head && this.#options.ttl.refreshOnRead) await thread.get({ ...nameIn(head.record), refreshTtl: true });
    return head;
  }

  /** A subgraph without a checkpoint has yet to begin, unless the root's has gone too. */
  async #checkNested(call: GraphCall, thread: Thread, head: Head | undefined): Promise<void> {
    const { root } = call;
    call.root ??= head?.record;
    if (root?.owner !== thread.owner || root.namespace[1] !== thread.namespace[1]) return;
    const now = await thread.get(nameIn(root));
    if (now?.createdAt.getTime() !== root.createdAt.getTime() || emptied(now) === "deleted") throw gone(root.key);
  }

  async *list(
    config: RunnableConfig,
    { filter, before, limit = Infinity }: CheckpointListOptions = {},
  ): AsyncGenerator<CheckpointTuple> {
    const given: Given = config.configurable ?? {};
    const [ns, id, bound] = [
      given.checkpoint_ns as string | undefined,
      getCheckpointId(config),
      before && getCheckpointId(before),
    ];
    const threads = given.thread_id == null ? await this.#allThreads(given) : [(await this.#place(config)).thread];
    if (given.__pregel_replay_state && ns && !id && bound && limit === 1 && currentCall()?.begins()) {
      const start = await replayStart(threads[0]!, ns, bound);
      if (start) yield start;
      return;
    }
    const [end] = [id && `${id}\0`, bound].filter((each): each is string => !!each).sort(writes.byBytes);
    const heads = ["heads", ...(ns == null ? [] : [ns])];
    const listings = threads.map(
      (thread) => new Listing(thread, { namespace: thread.at(...heads), start: id || undefined, end }, filter),
    );
    for (let left = limit, found; left > 0 && (found = await nextOf(listings)); left--) yield found;
  }

  async put(
    config: RunnableConfig,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    newVersions: ChannelVersions = checkpoint.channel_versions,
  ): Promise<RunnableConfig> {
    const { thread, ns, id: after } = await this.#placeToSave(config);
    await save(thread, { ns, after, checkpoint, metadata, newVersions, tag: tagOf(config, metadata) });
    return thread.configOf(ns, checkpoint.id);
  }

  async putWrites(config: RunnableConfig, pending: PendingWrite[], taskId: string, taskPath = ""): Promise<void> {
    const { thread, ns, id } = await this.#placeToSave(config);
    if (!id) throw new InvalidRequestError("the config names no checkpoint; give its checkpoint_id");
    await writes.save(thread, ns, id, [taskId, taskPath], pending, tagOf(config));
  }

  override async getDeltaChannelHistory({ config, channels }: { config: RunnableConfig; channels: string[] }) {
    if (channels.length === 0) return {};
    const { thread, ns, id } = await this.#place(config);
    for (let head; (head = await find(thread, ns, id));) {
      const histories = await deltas(thread, head, channels);
      if (histories) return histories;
    }
    if (id) throw gone(id); // its caller holds the rest of that checkpoint
    return Object.fromEntries(channels.map((name): [string, DeltaChannelHistory] => [name, { writes: [] }]));
  }

  /** Erases the thread. */
  async deleteThread(threadId: string): Promise<void> {
    const { thread } = await this.#place({ configurable: { thread_id: threadId } });
    await this.#template?.checkNoNamesake(this.client, thread.owner, thread.namespace);
    await thread.erase();
  }

  /** Only saves check the id's length, so that a thread which was saved under such an id can still be read and deleted. */
  async #placeToSave(config: RunnableConfig) {
    const place = await this.#place(config);
    this.#template?.checkLength(place.thread.address.thread_id);
    return place;
  }

  async #place(config: RunnableConfig, ownerAround?: unknown) {
    const given: Given = config.configurable ?? {};
    if (given.thread_id == null)
      throw new InvalidRequestError("the config names no thread; give { configurable: { thread_id } }");
    const [threadId, named] = [String(given.thread_id), this.#ownerIn(given) ?? ownerAround];
    const { owner } = this.#options;
    const place = this.#template?.place(threadId) ?? {
      owner: typeof owner === "function" ? owner(threadId) : this.#named(named),
      label: threadId,
    };
    this.#checked(place.owner);
    await this.#registration.pending();
    const [ns, id] = [(given.checkpoint_ns ?? "") as string, getCheckpointId(config) || undefined];
    return { thread: this.#thread(place, threadId, named), ns, id, given };
  }

  #ownerIn(given: Given): unknown {
    return this.#options.ownerFrom && given[this.#options.ownerFrom];
  }

  #named(owner: unknown = this.#only): string {
    if ((typeof owner === "string" && owner) || Number.isSafeInteger(owner)) return String(owner);
    const { ownerFrom } = this.#options;
    const where = ownerFrom ? `give "${ownerFrom}" in the config's configurable, or ` : "";
    throw new InvalidRequestError(`the call names no user as a text or a whole number; ${where}use saver.of(user)`);
  }

  #checked(owner: string): string {
    if (typeof owner !== "string" || !owner) throw new InvalidRequestError("an owner must be a text that is not empty");
    if (this.#only === undefined || owner === this.#only) return owner;
    throw new InvalidRequestError(`this saver reaches only the threads of "${this.#only}"`);
  }

  #thread(place: Place, threadId = this.#template?.idOf(place) ?? place.label, named: unknown = place.owner): Thread {
    const { ownerFrom } = this.#options;
    const settings = {
      client: this.client,
      codec: new Codec(this.serde, this.serde === this.#stockSerde),
      lifetime: this.#lifetime,
    };
    return new Thread(settings, place, { thread_id: threadId, ...(ownerFrom && { [ownerFrom]: named }) });
  }

  async #latestThreads(number: number): Promise<Listed[]> {
    const owner = this.#only;
    if (owner === undefined) throw new InvalidRequestError("the call names no user; use saver.of(user)");
    await this.#registration.pending();
    return latestThreads(this.client, owner, number, (label) => this.#thread({ owner, label }));
  }

  async #allThreads(given: Given): Promise<Thread[]> {
    await this.#registration.pending();
    const named = this.#ownerIn(given) ?? this.#only;
    const threads = [];
    for (const owner of named === undefined ? await this.#allOwners() : [this.#checked(this.#named(named))])
      for (const label of await labelsOf(this.client, owner)) threads.push(this.#thread({ owner, label }));
    return threads;
  }

  async #allOwners(): Promise<string[]> {
    const [most, owners] = [this.#options.scanOwners ?? 0, [] as string[]];
    for (let cursor: string | null | undefined; most > 0 && owners.length <= most;) {
      const page: t.Owners = await this.client.owners({ limit: PAGE, cursor });
      owners.push(...page.owners);
      if (!(cursor = page.cursor) && owners.length <= most) return owners;
    }
    throw new InvalidRequestError(
      `this call names no thread, so it must read every owner, and scanOwners allows ${most}`,
    );
  }
}

function tagOf(config: RunnableConfig, metadata: object = {}): string | null {
  const named: unknown = Reflect.get(metadata, "run_id") ?? config.metadata?.run_id ?? config.configurable?.run_id;
  const id = (named as string | undefined) ?? currentCall()?.runId;
  return runTag(id == null ? undefined : String(id));
}
