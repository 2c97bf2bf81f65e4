// Reads one search in pages. Those have only offsets, and any write, erase or expiry can move a memory between two.
// So the pages count only if two readings in a row give the same revisions with the same scores. Then all of them lived
// between the two. And as the readings' pages end at different places, each edge has been seen within one page.

import { UnavailableError } from "../errors.js";
import type * as t from "../types.js";

export const MAX_LIMIT = 1000; // of a page, and of the operations in a batch
const MAX_READINGS = 6;

export async function steadyPages(
  first: t.Page,
  wanted: number,
  send: (passed: number, limit: number) => Promise<t.Page>,
): Promise<t.Page[]> {
  let before: string | undefined;
  for (let reading = 0; reading < MAX_READINGS; reading++) {
    let size = Math.min(wanted, reading % 2 ? MAX_LIMIT / 2 : MAX_LIMIT);
    const pages = [reading ? await send(0, size) : first];
    for (let passed = size; pages.at(-1)!.memories.length === size && passed < wanted; passed += size) {
      size = Math.min(wanted - passed, MAX_LIMIT);
      pages.push(await send(passed, size));
    }
    if (pages.length === 1) return pages;
    const ranking = pages.flatMap(({ memories }) => memories.map(({ revision, score }) => [revision, score])).join();
    if (ranking === before) return pages;
    before = ranking;
  }
  throw new UnavailableError(
    "the owner's items kept changing between the pages of a search by query; keep its offset and limit" +
      ` within ${MAX_LIMIT} together, or narrow it to a namespace or a filter that changes less`,
  );
}
