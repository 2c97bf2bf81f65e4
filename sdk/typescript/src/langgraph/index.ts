// LangGraph's store and checkpointer on Lethe.

export type { PlainMessage } from "./checkpointer/plain.js";
export { threadId } from "./checkpointer/placement.js";
export { LetheSaver, type SaverOptions } from "./checkpointer/saver.js";
export * from "./store.js";
