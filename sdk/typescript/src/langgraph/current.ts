// Which run a call belongs to.
//
// No part of a config is new for each outermost run and reaches all of its parts: a tool does not get the graph's writer,
// and a graph's queue sends its nodes' operations on with no config at all. But every runnable enters LangChain's
// AsyncLocalStorage, of which a process has one, so this module wraps that entry.

import { AsyncLocalStorage } from "node:async_hooks";
import * as esBuild from "@langchain/core/runnables";
import { AsyncLocalStorageProviderSingleton as provider } from "@langchain/core/singletons";
import commonJs from "./commonjs.cjs";
import { Run } from "./runs.js";

const runs = new AsyncLocalStorage<Run>();

/** Outside any runnable, each call is a run of its own. */
export const currentRun = (): Run => runs.getStore() ?? new Run();

/** LangChain enters with a config, or with no trace. LangSmith enters with the trace of a function, which is no run. */
function isRunnable(trace: { extra?: object } = {}): boolean {
  return Symbol.for("lc:child_config") in (trace.extra ?? {}) || Object.keys(trace).length === 0;
}

provider.initializeGlobalInstance(new AsyncLocalStorage());
const storage = provider.getInstance();
const enter = storage.run.bind(storage);
storage.run = (trace: object | undefined, ...rest) =>
  runs.getStore() || !isRunnable(trace) ? enter(trace, ...rest) : runs.run(new Run(), () => enter(trace, ...rest));

// Two runnables enter it for each of their parts, and never as a whole: a sequence, and a function that streams.

type Method = (this: unknown, ...args: unknown[]) => unknown;

function wrap(target: object, name: string, around: (call: () => unknown) => unknown): void {
  const methods = target as Record<string, Method>;
  const method = methods[name]!;
  methods[name] = function (...args) {
    return around(() => method.apply(this, args));
  };
}

const commonJsBuild = commonJs.runnables ?? esBuild;

// Each build has classes of its own, unless a bundler has chosen one for both.
for (const sequence of new Set([esBuild.RunnableSequence, commonJsBuild.RunnableSequence]))
  for (const name of ["invoke", "batch"]) wrap(sequence.prototype, name, (call) => runs.run(currentRun(), call));

for (const lambda of new Set([esBuild.RunnableLambda, commonJsBuild.RunnableLambda]))
  wrap(lambda.prototype, "transform", (call) => {
    const [run, chunks] = [currentRun(), call() as AsyncGenerator];
    for (const name of ["next", "return", "throw"]) wrap(chunks, name, (resume) => runs.run(run, resume));
    return chunks;
  });
