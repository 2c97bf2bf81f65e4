// LangGraph.js's own suite for checkpointers, which needs Vitest.

import { deltaChannelHistoryTests, validate } from "@langchain/langgraph-checkpoint-validation";
import { LetheSaver } from "@lanternway/lethe/langgraph";
import { dev, newOwner } from "./harness.js";

let endpoint, stop;
const owners = new Map();
const initializer = {
  checkpointerName: "LetheSaver",
  beforeAllTimeout: 60_000,
  beforeAll: async () => void ({ endpoint } = await dev((end) => (stop = end))),
  afterAll: () => stop(),
  createCheckpointer() {
    const owner = newOwner();
    const saver = new LetheSaver({ client: endpoint, owner: () => owner, ttl: { defaultTtl: 5 }, scanOwners: 1 });
    owners.set(saver, owner);
    return saver;
  },
  destroyCheckpointer: (saver) => saver.client.eraseOwner({ owner: owners.get(saver) }),
};

validate(initializer);
deltaChannelHistoryTests(initializer);
