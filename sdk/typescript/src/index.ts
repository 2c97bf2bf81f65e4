export { Lethe } from "./client.js";
export type { Validity } from "./clock.js";
export * from "./errors.js";
export { type ReceiptKeys, verifyReceipt } from "./proofs.js";
export type { Thread, ThreadOptions } from "./thread/thread.js";
export type * from "./types.js";
