export { Lethe } from "./client.js";
export type { Validity } from "./clock.js";
export * from "./errors.js";
export type * from "./types.js";
