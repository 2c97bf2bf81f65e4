// JSON that keeps every integer. One that a number would change is a bigint.

import { randomUUID } from "node:crypto";

/** Stands for a bigint while it passes as a string. */
const MARK = randomUUID();
const MARKED = new RegExp(`"${MARK}(-?\\d+)"`, "g");
const MAX_WALK_DEPTH = 100;
export const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

const isRounded = (token: string) => /^-?\d{16,}$/.test(token) && String(Number(token)) !== token;

/** Values are mostly text, so this looks at far less than a search for digits would. */
function mayBeRounded(part: unknown, depth: number): boolean {
  if (typeof part === "number") return part > Number.MAX_SAFE_INTEGER || part < Number.MIN_SAFE_INTEGER;
  if (typeof part !== "object" || part === null) return false;
  if (depth === MAX_WALK_DEPTH) return true;
  if (Array.isArray(part)) {
    for (const each of part) if (typeof each !== "string" && mayBeRounded(each, depth + 1)) return true;
    return false;
  }
  for (const name in part) {
    const each = (part as Record<string, unknown>)[name];
    if (typeof each !== "string" && mayBeRounded(each, depth + 1)) return true;
  }
  return false;
}

export function parse(text: string): unknown {
  const parsed: unknown = JSON.parse(text);
  if (!mayBeRounded(parsed, 0)) return parsed;
  const marked = text.replace(STRING_OR_NUMBER, (token) => (isRounded(token) ? `"${MARK}${token}"` : token));
  if (marked.length === text.length) return parsed;
  return JSON.parse(marked, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(MARK) ? BigInt(value.slice(MARK.length)) : value,
  );
}

export function stringify(value: unknown, replacer?: (field: string, value: unknown) => unknown): string {
  try {
    return JSON.stringify(value, replacer);
  } catch {
    const marking = (field: string, given: unknown) => {
      const part = replacer ? replacer(field, given) : given;
      return typeof part === "bigint" ? `${MARK}${part}` : part;
    };
    return JSON.stringify(value, marking).replace(MARKED, "$1");
  }
}
