// What the saver must know of a graph's calls. LangGraph itself may not be installed, so this goes by its base class.

import type * as runnables from "@langchain/core/runnables";

const CONTINUES = "__lethe_continues";

type Graph = { config?: runnables.RunnableConfig };

/** Tells whether a graph is reading the checkpoint that its caller has named, or whose interrupt it answers. */
export const continues = ({ configurable = {} }: runnables.RunnableConfig): boolean =>
  CONTINUES in configurable && !configurable.checkpoint_ns && !configurable.__pregel_task_id;

export function markContinuations({ Runnable, ensureConfig }: typeof runnables): void {
  const stream = Reflect.get(Runnable.prototype, "stream");
  Runnable.prototype.stream = function (input?: { lg_name?: string; resume?: unknown }, options?) {
    if (!("bulkUpdateState" in this)) return stream.call(this, input, options);
    const config = ensureConfig<runnables.RunnableConfig>(options);
    const { checkpoint_id } = { ...(this as Graph).config?.configurable, ...config.configurable };
    if (checkpoint_id || (input?.lg_name === "Command" && input.resume != null))
      options = { ...config, configurable: { ...config.configurable, [CONTINUES]: true } };
    return stream.call(this, input, options);
  };
}

/** Reports the prototype that has bulkUpdateState, once. Every runnable's constructor reads the property below. */
export function onGraphClass({ Runnable }: typeof runnables, found: (prototype: object) => void): void {
  const [name, seen] = ["lc_serializable_keys", new WeakSet<object>()];
  const look = (at: object): void => {
    if (!Object.hasOwn(at, "bulkUpdateState")) return look(Reflect.getPrototypeOf(at)!);
    if (!seen.has(at)) found(at);
    seen.add(at);
  };
  Object.defineProperty(Runnable.prototype, name, {
    configurable: true,
    get(this: object): unknown {
      if ("bulkUpdateState" in this) look(this);
      return Reflect.get(Reflect.getPrototypeOf(Runnable.prototype)!, name, this);
    },
  });
}
