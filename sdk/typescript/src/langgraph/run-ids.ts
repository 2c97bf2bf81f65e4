// The runId that a caller has given, by which its checkpoints can be deleted. LangChain hands it down to nothing.

import { AsyncLocalStorage } from "node:async_hooks";
import type { RunnableConfig } from "@langchain/core/runnables";

/** A stream of events makes up an id if it is given none. That must not hide the id of a call around it. */
const ids = new AsyncLocalStorage<{ given?: string; madeUp?: string }>();

/** Gives that of the config, or else of the nearest call around it that has one. */
export function runIdOf(config: RunnableConfig | undefined): string | undefined {
  const around = ids.getStore();
  return config?.runId && config.runId !== around?.madeUp ? config.runId : around?.given;
}

/** For a method that takes an input and a config. */
export function notingRunId(call: () => unknown, args: unknown[]): unknown {
  const given = runIdOf(args[1] as RunnableConfig | undefined);
  return given === ids.getStore()?.given ? call() : ids.run({ given }, call);
}

/** For streamEvents. It makes up the id before LangChain would, to know it from a caller's. */
export function makingUpRunId(call: () => unknown, args: unknown[]): unknown {
  const [config, given] = [args[1] as RunnableConfig | undefined, ids.getStore()?.given];
  if (config?.runId || !given) return notingRunId(call, args);
  const madeUp = crypto.randomUUID();
  args[1] = { ...config, runId: madeUp };
  return ids.run({ given, madeUp }, call);
}
