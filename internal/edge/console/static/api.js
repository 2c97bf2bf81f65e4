// The gateway's routes, and its rule that a reply with memories may be shown only while it is valid.

/** @import { Raise } from "../types.js" */

const patienceMs = 5000;
const longestValidityMs = 750;
const maxLapses = 3;

let key = "";

/** @param {string} typed */
export function useKey(typed) {
  key = typed;
}

export class Refusal extends Error {
  /** @param {string} code @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** @param {string} route @param {object} body @param {Record<string, string>} headers */
async function post(route, body, headers = {}) {
  let response;
  let text;
  try {
    response = await fetch(`v1/${route}`, {
      method: "POST",
      body: JSON.stringify(body),
      headers: key ? { ...headers, Authorization: `Bearer ${key}` } : headers,
      signal: AbortSignal.timeout(patienceMs),
    });
    text = await response.text();
  } catch (error) {
    const slow = error instanceof DOMException && error.name === "TimeoutError";
    throw new Refusal(
      "unavailable",
      slow ? "The cluster does not answer. `lethe node status` asks each node." : "The gateway cannot be reached.",
    );
  }
  if (response.ok) return { text, validMs: Number(response.headers.get("Lethe-Valid-For-Ms")) };
  if (response.headers.get("Content-Type") !== "application/json") {
    throw new Refusal("unavailable", `Something in front of the gateway answered ${response.status}.`);
  }
  const { error } = JSON.parse(text);
  throw new Refusal(error.code, error.message);
}

/** @param {string} route */
export async function admin(route, body = {}) {
  return JSON.parse((await post(`admin/${route}`, body)).text);
}

/**
 * Picks the lowest version that is open. A lower one would hold up a raise, and a higher one a rollback.
 * @returns {Promise<Record<string, string>>}
 */
async function leaseHeaders() {
  /** @type {Raise} */
  const floor = await admin("floor/get", { fleet: "app" });
  return { "Lethe-Protocol-Version": String(floor.target), "Lethe-Process": "console" };
}

/** @param {string} receipt */
export async function getReceipt(receipt) {
  return JSON.parse((await post("receipts/get", { receipt }, await leaseHeaders())).text);
}

/** Keeps a stored value's numbers as they were written. @param {string} text */
function parseExactly(text) {
  const { rawJSON } = /** @type {{ rawJSON?: (text: string) => unknown }} */ (JSON);
  return JSON.parse(text, (_, value, /** @type {{ source: string } | undefined} */ context = undefined) =>
    typeof value === "number" && rawJSON && context && context.source !== String(value)
      ? rawJSON(context.source)
      : value,
  );
}

/**
 * Reads memories, and presents the parts built from them only if the reply is then still valid.
 * @template T
 * @param {string} route @param {object} body @param {(reply: T) => Element[]} build
 * @param {(parts: Element[]) => void} present
 */
export async function read(route, body, build, present) {
  const headers = await leaseHeaders();
  for (let lapses = 0; lapses < maxLapses; lapses++) {
    // One of these clocks may stand still while the machine sleeps, and the other may be set back.
    const [wall, steady] = [Date.now(), performance.now()];
    const { text, validMs } = await post(route, body, headers);
    const parts = build(parseExactly(text));
    if (Math.max(Date.now() - wall, performance.now() - steady) < validMs) return present(parts);
    headers["Lethe-Valid-For-Ms"] = String(longestValidityMs);
  }
  throw new Refusal("unavailable", "Each reply lapsed before it could be shown, so it may hold what has been erased.");
}
