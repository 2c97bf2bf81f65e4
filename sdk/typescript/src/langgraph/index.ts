export { LetheSaver, type SaverOptions } from "./checkpointer/saver.js";
export * from "./store.js";
