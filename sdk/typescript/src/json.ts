// JSON that keeps every integer. One that a number would change is a bigint.

import { randomUUID } from "node:crypto";

/** Stands for a bigint while it passes as a string. */
const MARK = randomUUID();
const MARKED = new RegExp(`"${MARK}(-?\\d+)"`, "g");
const LONG_INTEGER = /[^\d."]\d{16}/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

const isRounded = (token: string) => /^-?\d{16,}$/.test(token) && String(Number(token)) !== token;

export function parse(text: string): unknown {
  if (!LONG_INTEGER.test(text)) return JSON.parse(text);
  const marked = text.replace(STRING_OR_NUMBER, (token) => (isRounded(token) ? `"${MARK}${token}"` : token));
  if (marked.length === text.length) return JSON.parse(text);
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
