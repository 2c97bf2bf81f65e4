// LangChain's CommonJS build, by a require that bundlers follow too.

// eslint-disable-next-line @typescript-eslint/no-require-imports
import runnables = require("@langchain/core/runnables");

export = runnables;
