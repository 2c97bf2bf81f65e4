// What a CommonJS program gets. It names LangChain's CommonJS build, so that the program's bundle has the guard on that too.

/* eslint-disable @typescript-eslint/no-require-imports */
require("./current.js").follow({
  ...require("@langchain/core/callbacks/manager"),
  ...require("@langchain/core/retrievers"),
  ...require("@langchain/core/runnables"),
  ...require("@langchain/core/tools"),
  ...require("@langchain/langgraph-checkpoint"),
});
module.exports = require("./index.js");
