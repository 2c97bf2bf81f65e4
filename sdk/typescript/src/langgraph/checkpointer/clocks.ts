// The latest checkpoint is the one with the highest id, and LangGraph makes ids from the clock of the app's server.

import { setTimeout as sleep } from "node:timers/promises";
import { uuid6 } from "@langchain/langgraph-checkpoint";
import { ConflictError } from "../../errors.js";

const PATIENCE_MS = 3000;
const TICKS_A_MS = 10_000;
const UUID6 = /^([0-9a-f]{8})-([0-9a-f]{4})-6([0-9a-f]{3})-[0-9a-f]{4}-[0-9a-f]{12}$/;

const ticksOf = (id: string) => BigInt(id.replace(UUID6, "0x$1$2$3"));

/** Returns once this process makes higher ids, or else a run's turn would be saved and never read. */
export async function waitPast(id: string): Promise<void> {
  while (UUID6.test(id)) {
    const behindMs = Number(ticksOf(id) - ticksOf(uuid6(0))) / TICKS_A_MS;
    if (behindMs < 0) return;
    if (behindMs > PATIENCE_MS) {
      throw new ConflictError(
        `this server's clock is ${Math.round(behindMs / 1000)} s behind that of the one that saved checkpoint ${id}, ` +
          "so a turn would be lost; set the clocks right, or try again after that time",
      );
    }
    await sleep(behindMs + 1);
  }
}
