// The latest erases of owners that this process has had confirmed. Work that begins later surely follows them.

import type { Erased } from "./types.js";

const KEPT = 1024;

let confirmed: readonly Erased[] = [];

export function noteErase(erased: Erased): Erased {
  confirmed = [...confirmed.slice(1 - KEPT), erased];
  return erased;
}

export const confirmedErases = () => confirmed;
