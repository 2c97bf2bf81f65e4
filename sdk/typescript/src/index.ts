export { Lethe } from "./client.js";
export type { Validity } from "./clock.js";
export * from "./errors.js";
export type * from "./types.js";
export type { Thread } from "./user/thread.js";
export type { ThreadInfo, Under, User } from "./user/user.js";
export type { UserOperation, UserOptions, UserPut } from "./user/work.js";
