// LangChain's CommonJS build, by a require that bundlers follow too.

let runnables: typeof import("@langchain/core/runnables") | undefined;
try {
  // eslint-disable-next-line @typescript-eslint/no-require-imports
  runnables = require("@langchain/core/runnables");
} catch {
  // An ES bundle cannot load that build, so its program has none to guard.
}

export = { runnables };
