// Refuses a LangGraph that the saver does not work with.

import { createRequire } from "node:module";
import type { RunnableConfig } from "@langchain/core/runnables";
import { currentCall } from "../graphs.js";

/** As among the peers in package.json, which some installers only warn of. CI runs the saver's tests on it. */
export const OLDEST_LANGGRAPH = "1.5.3";

export function checkVersion(version = installedVersion()): void {
  if (version && version.localeCompare(OLDEST_LANGGRAPH, "en", { numeric: true }) < 0)
    throw new TypeError(
      `LetheSaver does not work with @langchain/langgraph ${version}; install ${OLDEST_LANGGRAPH} or later`,
    );
}

function installedVersion(): string | undefined {
  try {
    return (createRequire(import.meta.url)("@langchain/langgraph/package.json") as { version: string }).version;
  } catch {
    return undefined; // it is not installed, or this is a bundle
  }
}

/** Only of a graph that it has wrapped does the saver know whether a call resumes, and so needs its checkpoint. */
export function checkIsWrapped(config: RunnableConfig): void {
  const isRootsRun = "writer" in config && !config.configurable?.__pregel_task_id;
  if (isRootsRun && !currentCall())
    throw new TypeError(
      "this graph comes from another copy of LangChain than LetheSaver has loaded, so an erase could be undone;" +
        " bundle both @lanternway/lethe and @langchain/*, or neither, and install one copy of each",
    );
}
