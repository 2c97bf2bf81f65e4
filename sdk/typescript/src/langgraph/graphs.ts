// What the saver must know of the call of a graph that it serves, and cannot tell from LangGraph's arguments.

import { AsyncLocalStorage } from "node:async_hooks";
import type { RunnableConfig } from "@langchain/core/runnables";
import { Lethe } from "../client.js";
import type * as t from "../types.js";
import { runIdOf } from "./run-ids.js";
import { eachChunkIn, wrap } from "./wrapping.js";

/** One call of a graph or a subgraph. */
export class GraphCall {
  /** The first read of its own thread. Even the run's own delete of that ends this call. */
  visit?: { ownerId: string; read: t.Seen };
  /** In a read of a state, the checkpoint that it began from. Those of subgraphs count only while that lives. */
  root?: t.Memory;
  /** It updates a subgraph by a task that the root no longer has, so only a checkpoint that is there will do. */
  isForEndedTask = false;
  #hasBegun = false;

  constructor(
    readonly outer: GraphCall | undefined,
    readonly purpose: "run" | "rerun" | "resume" | "update" | "state",
    readonly runId?: string,
  ) {}

  /** Tells whether a read is the one that the call starts from. */
  begins(): boolean {
    const isFirst = !this.#hasBegun;
    this.#hasBegun = true;
    return isFirst;
  }

  /** Gives itself and all that it lies within. */
  chain(): GraphCall[] {
    return [this, ...(this.outer?.chain() ?? [])];
  }
}

const calls = new AsyncLocalStorage<GraphCall>();

export const currentCall = () => calls.getStore();

/** A graph's queue sends all operations in that graph's call, also those that a graph within it has asked for. */
const askers = new WeakMap<object, GraphCall | undefined>();
const askersOfBatch = new AsyncLocalStorage<(GraphCall | undefined)[]>();

/** Wraps the prototype of those queues. */
export function noteAskers(queues: object): void {
  wrap(queues, "enqueueOperation", (enqueue, [operation]) => {
    askers.set(operation as object, currentCall());
    return enqueue();
  });
}

export function forAskers<T>(operations: object[], work: () => T): T {
  const others = operations.map((each) => askers.get(each)).filter((call) => call && call !== currentCall());
  return others.length > 0 ? askersOfBatch.run(others, work) : work();
}

/** Gives the first reads of the graphs that the caller is in. The run may have deleted those threads since. */
export const heldByGraphs = (ownerId: string): t.Seen[] =>
  [currentCall(), ...(askersOfBatch.getStore() ?? [])]
    .flatMap((call) => call?.chain() ?? [])
    .flatMap(({ visit }) => (visit?.ownerId === ownerId ? [visit.read] : []));

/** The keys of a config that savers take their owners from. */
export const ownerKeys = new Set<string>();

interface Snapshot {
  config: RunnableConfig;
  tasks: { id: string; name: string; state?: RunnableConfig | Snapshot }[];
}

/** LangGraph builds the configs of a state's subgraphs from the thread's id alone. */
function withOwners(snapshot: Snapshot): Snapshot {
  const owners = Object.entries(snapshot.config.configurable ?? {}).filter(([key]) => ownerKeys.has(key));
  for (const { state } of snapshot.tasks) {
    if (!state) continue;
    const config = "tasks" in state ? state.config : state;
    Object.assign(config.configurable!, Object.fromEntries(owners));
    if ("tasks" in state) withOwners(state);
  }
  return snapshot;
}

/** A subgraph's config without a checkpoint's id names only a task of the root, which may be of a former conversation. */
async function namesEndedTask(graph: Graph, config: RunnableConfig | undefined): Promise<boolean> {
  const given = config?.configurable ?? {};
  const isOurs = (graph.checkpointer as { client?: unknown } | undefined)?.client instanceof Lethe;
  const isOfTask = !!given.checkpoint_ns && !given.checkpoint_id;
  if (!isOurs || !isOfTask || given.__pregel_checkpointer) return false; // which a root hands down
  const [outermost] = String(given.checkpoint_ns).split("|");
  const root = await graph.getState({ ...config, configurable: { ...given, checkpoint_ns: "" } });
  return !root.tasks.some(({ id, name }) => outermost === name || outermost === `${name}:${id}`);
}

type Input = { lg_name?: string; resume?: unknown } | null | undefined;

function purposeOf(input: Input): GraphCall["purpose"] {
  if (input != null && input.lg_name !== "Command") return "run";
  return input?.resume == null ? "rerun" : "resume";
}

export interface Graph {
  checkpointer?: unknown;
  /** Every run goes through it. In a chain that streams, none goes through `stream`. */
  _streamIterator: (this: Graph, input: Input, config?: RunnableConfig) => AsyncGenerator;
  bulkUpdateState: (this: Graph, config?: RunnableConfig, ...args: unknown[]) => unknown;
  getState: (this: Graph, ...args: unknown[]) => Promise<Snapshot>;
  getStateHistory: (this: Graph, ...args: unknown[]) => AsyncIterable<Snapshot>;
}

/** Wraps the prototype of LangGraph's graphs. */
export function noteCalls(graphs: Graph): void {
  const { _streamIterator, bulkUpdateState, getState, getStateHistory } = graphs;
  graphs._streamIterator = function (input, config) {
    const call = new GraphCall(currentCall(), purposeOf(input), runIdOf(config) ?? currentCall()?.runId);
    const mayBeLent = !!call.outer || !!config?.configurable?.__pregel_checkpointer;
    const readsNothing = this.checkpointer === false || (!this.checkpointer && !mayBeLent);
    if (readsNothing) call.begins();
    return eachChunkIn(calls, call, _streamIterator.call(this, input, config));
  };
  graphs.bulkUpdateState = async function (config, ...args) {
    const outer = currentCall();
    const call = new GraphCall(outer, "update", runIdOf(config) ?? outer?.runId);
    call.isForEndedTask = outer?.isForEndedTask || (await namesEndedTask(this, config));
    return calls.run(call, () => bulkUpdateState.call(this, config, ...args));
  };
  graphs.getState = function (...args) {
    const outer = currentCall();
    const call = outer?.purpose === "state" ? outer : new GraphCall(outer, "state");
    return calls.run(call, () => getState.apply(this, args)).then(withOwners);
  };
  graphs.getStateHistory = async function* (...args) {
    for await (const snapshot of getStateHistory.apply(this, args)) yield withOwners(snapshot);
  };
}

/** A bundle cannot load LangGraph by its name. But the constructor of every runnable reads the property below. */
export function onGraphClass(runnables: object, found: (graphs: object) => void): void {
  const name = "lc_serializable_keys";
  const classOf = (at: object): object =>
    Object.hasOwn(at, "bulkUpdateState") ? at : classOf(Reflect.getPrototypeOf(at)!);
  Object.defineProperty(runnables, name, {
    configurable: true,
    get(this: object): unknown {
      if ("bulkUpdateState" in this) found(classOf(this));
      return Reflect.get(Reflect.getPrototypeOf(runnables)!, name, this);
    },
  });
}
