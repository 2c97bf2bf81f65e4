// Which run a call belongs to.
//
// No part of a config is new for each outermost run and reaches all of its parts: a tool does not get the graph's writer,
// and a graph's queue sends its nodes' operations on with no config at all. But every part enters LangChain's
// AsyncLocalStorage, of which a process has one, so this module wraps that entry.

import { AsyncLocalStorage } from "node:async_hooks";
import { createRequire } from "node:module";
import { setImmediate } from "node:timers";
import { fileURLToPath } from "node:url";
import * as managers from "@langchain/core/callbacks/manager";
import * as retrievers from "@langchain/core/retrievers";
import * as runnables from "@langchain/core/runnables";
import { AsyncLocalStorageProviderSingleton as provider } from "@langchain/core/singletons";
import * as tools from "@langchain/core/tools";
import { AsyncBatchedStore } from "@langchain/langgraph-checkpoint";
import type { Lethe } from "../client.js";
import { type Graph, heldByGraphs, noteAskers, noteCalls, onGraphClass } from "./graphs.js";
import { takeOver } from "./handover.js";
import { guardCaches } from "./node-cache.js";
import { makingUpRunId, notingRunId } from "./run-ids.js";
import { eachChunkIn, type Method, wrap } from "./wrapping.js";
import { type Guard, Run, Start } from "../guard/notes.js";

const runs = new AsyncLocalStorage<Run>();
const batches = new AsyncLocalStorage<{ start?: Start }>();

const currentStart = () => batches.getStore()?.start ?? new Start();

const newRun = (hasManyInputs = false, start = currentStart()) => new Run(start, hasManyInputs, heldByGraphs);

/** A call outside any run holds nothing from before it, and needs none. */
export const currentGuard = (client: Lethe): Guard | undefined => runs.getStore()?.through(client);

export const currentRun = (): Run => runs.getStore() ?? newRun();

/** Within a run, the guard joins that. Otherwise the work is a run of its own. */
export function resuming<T>(guard: string, work: () => T): T {
  const around = runs.getStore();
  const run = around ?? newRun(false, new Start());
  takeOver(run, guard, !around);
  return runs.run(run, work);
}

/** LangChain enters with a config, or with no trace. LangSmith enters with the trace of a function, which is no run. */
function isRunnable(trace: { extra?: object } = {}): boolean {
  return Symbol.for("lc:child_config") in (trace.extra ?? {}) || Object.keys(trace).length === 0;
}

provider.initializeGlobalInstance(new AsyncLocalStorage());
const storage = provider.getInstance();
const enter = storage.run.bind(storage);
storage.run = (trace: object | undefined, ...rest) =>
  runs.getStore() || !isRunnable(trace) ? enter(trace, ...rest) : runs.run(newRun(), () => enter(trace, ...rest));

// Many runnables enter it for each of their parts, or for each chunk, and never as a whole. So their calls begin the run too.

const inRun = (call: () => unknown) => runs.run(currentRun(), call);

function inOneRun(call: () => unknown, [inputs]: unknown[]): unknown {
  const hasManyInputs = (inputs as unknown[]).length > 1;
  return runs.run(runs.getStore() ?? newRun(hasManyInputs), call);
}

/** Each input of a batch is a run, and all begin at its call. What outlives the batch does not. */
async function startingTogether(call: () => unknown): Promise<unknown> {
  const batch: { start?: Start } = { start: currentStart() };
  try {
    return await batches.run(batch, call);
  } finally {
    delete batch.start;
  }
}

/** When each read of a state was called that has just ended, by the `configurable` of its config. */
const reads = new WeakMap<object, Start>();

const configurableOf = (config: unknown): object => (config as runnables.RunnableConfig)?.configurable ?? {};

/** An agent is no runnable, and with middleware it reads its state before it calls its graph with the same config. */
async function notingTheRead(call: () => unknown, [config]: unknown[]): Promise<unknown> {
  if (runs.getStore()) return call();
  const [start, configurable] = [currentStart(), configurableOf(config)];
  try {
    return await call();
  } finally {
    reads.set(configurable, start);
    setImmediate(() => reads.delete(configurable));
  }
}

/** A run that follows such a read at once begins with it. */
function inRunFromItsRead(call: () => unknown, [, config]: unknown[]): unknown {
  const start = reads.get(configurableOf(config));
  reads.delete(configurableOf(config));
  return runs.run(runs.getStore() ?? newRun(false, start), call);
}

const eachChunkInRun = (call: () => unknown) => eachChunkIn(runs, currentRun(), call() as AsyncGenerator);

/** Gives a stand-in for a handler, whose methods enter the run. The handler is not its target, as it may be frozen. */
function heardIn(run: Run, handler: object): object {
  return new Proxy(Object.create(handler) as object, {
    get(_, name) {
      const value: unknown = Reflect.get(handler, name);
      if (typeof value !== "function" || name === "constructor") return value;
      return (...args: unknown[]) => runs.run(run, () => (value as Method).apply(handler, args));
    },
    set: (_, name, value) => Reflect.set(handler, name, value),
  });
}

/**
 * LangChain calls the handlers of all runs from one queue, in whichever context that has. So a start binds them to its
 * run, and the manager that it returns keeps them so for the later events.
 */
function bindHandlers(methods: Record<string, Method>): void {
  for (const name of Object.getOwnPropertyNames(methods).filter((name) => name.startsWith("handle"))) {
    const method = methods[name]!;
    methods[name] = function (...args) {
      const [run, manager] = [currentRun(), this as managers.CallbackManager];
      // A copy of the list would lack the handlers that are added later.
      const value = new Proxy(manager.handlers, {
        get(handlers, at) {
          const found: unknown = Reflect.get(handlers, at);
          return found && typeof found === "object" ? heardIn(run, found) : found;
        },
      });
      return method.apply(Object.create(manager, { handlers: { value } }), args);
    };
  }
}

function noteRunIds(prototype: object): void {
  for (const name of ["invoke", "stream"]) if (Object.hasOwn(prototype, name)) wrap(prototype, name, notingRunId);
  if (Object.hasOwn(prototype, "streamEvents")) wrap(prototype, "streamEvents", makingUpRunId);
}

const followed = new WeakSet<object>();

type Build = typeof managers &
  typeof retrievers &
  typeof runnables &
  typeof tools & { AsyncBatchedStore: typeof AsyncBatchedStore };

/** Wraps the classes of one build of LangChain, once. */
export function follow(build: Build): void {
  if (followed.has(build.Runnable)) return;
  followed.add(build.Runnable);
  for (const kind of new Set<unknown>(Object.values(build))) {
    const prototype = (kind as { prototype?: object }).prototype ?? {};
    if (kind !== build.Runnable && !(prototype instanceof build.Runnable)) continue;
    if (Object.hasOwn(prototype, "invoke")) wrap(prototype, "invoke", inRun);
    noteRunIds(prototype);
    if (Object.hasOwn(prototype, "transform")) wrap(prototype, "transform", eachChunkInRun);
  }
  wrap(build.Runnable.prototype, "_callWithConfig", inRun); // which a program's own runnables use
  bindHandlers(build.CallbackManager.prototype as unknown as Record<string, Method>);
  wrap(build.Runnable.prototype, "batch", startingTogether);
  // A binding may wait for its config, which holds its message history, before it calls what it binds.
  wrap(build.RunnableBinding.prototype, "batch", startingTogether);
  for (const name of ["stream", "streamEvents"]) wrap(build.RunnableBinding.prototype, name, inRun);
  // Any other batch makes one call for each input, and so one run.
  for (const kind of [
    build.RunnableSequence,
    build.RunnableWithFallbacks,
    build.RunnableRetry,
    build.RunnableWithMessageHistory,
  ])
    wrap(kind.prototype, "batch", inOneRun);
  noteAskers(build.AsyncBatchedStore.prototype);
  onGraphClass(build.Runnable.prototype, followGraphs);
}

function followGraphs(graphs: object): void {
  if (followed.has(graphs)) return;
  followed.add(graphs);
  noteCalls(graphs as Graph);
  noteRunIds(graphs);
  guardCaches(graphs, currentRun);
  // These read or save a checkpoint before any part enters a run, or call their graph only once they are read.
  for (const name of ["invoke", "stream", "streamEvents"]) wrap(graphs, name, inRunFromItsRead);
  wrap(graphs, "bulkUpdateState", inRun);
  wrap(graphs, "getState", notingTheRead);
  wrap(graphs, "streamLog", eachChunkInRun);
}

follow({ ...managers, ...retrievers, ...runnables, ...tools, AsyncBatchedStore });
try {
  // The CommonJS build has classes of its own. Bundlers do not follow this require; they follow that of commonjs.cts.
  const load = createRequire(import.meta.url);
  const parts = ["callbacks/manager", "retrievers", "runnables", "tools"].map(
    (part) => load(`@langchain/core/${part}`) as object,
  );
  follow(Object.assign({}, ...parts, load("@langchain/langgraph-checkpoint")) as Build);
} catch {
  // A bundle cannot load that build.
}

// A bundle finds that class only as its first graph is made.
const PREGEL = "@langchain/langgraph/pregel";
for (const build of [() => PREGEL, () => fileURLToPath(import.meta.resolve(PREGEL))]) {
  try {
    followGraphs((createRequire(import.meta.url)(build()) as { Pregel: { prototype: object } }).Pregel.prototype);
  } catch {
    // It is not installed, or this is a bundle.
  }
}
