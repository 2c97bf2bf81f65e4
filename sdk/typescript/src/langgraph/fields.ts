import { stringify } from "../json.js";

/**
 * Gives the texts at a path such as `a.b`, `a[0]`, `a[*].b`, `*` or `{a,b.c}`; `$` is the whole value.
 * The function that LangGraph exports for this knows fewer paths than its own stores do.
 */
export function textsAt(value: unknown, path: string): string[] {
  return valuesAt(value, path).map((found) => (typeof found === "string" ? found : stringify(found)));
}

function valuesAt(value: unknown, path: string): unknown[] {
  const steps = path === "$" ? [] : (path.match(/\{[^}]*\}|\[[^\]]*\]|[^.[{]+/g) ?? []);
  const found = steps.reduce<unknown[]>((values, step) => values.flatMap((each) => follow(each, step)), [value]);
  return found.filter((each) => each !== undefined && each !== null);
}

function follow(value: unknown, step: string): unknown[] {
  if (typeof value !== "object" || value === null) return [];
  if (step === "*" || step === "[*]") return Object.values(value);
  const inside = step.slice(1, -1);
  if (step.startsWith("{")) return inside.split(",").flatMap((path) => valuesAt(value, path.trim()));
  if (step.startsWith("[")) return Array.isArray(value) ? [value.at(Number(inside))] : [];
  return Object.hasOwn(value, step) ? [(value as Record<string, unknown>)[step]] : [];
}

/** Says whether an item is indexed by a store that has no index of its own, and so takes all text or none. */
export function indexesAll(fields: false | string[] | undefined, value: object): boolean {
  if (fields === false || fields?.length === 0) return false;
  const field = leftOut([fields ?? "$"].flat(), value);
  if (field !== undefined) {
    throw new TypeError(
      `index leaves out the field ${field}, but a store without an index searches all of an item's text or none;` +
        ' give ["$"] or false, or give the store an index',
    );
  }
  return true;
}

/** Gives a field that may hold text, and is not among those named. */
export function leftOut(named: string[], value: object): string | undefined {
  const mayHoldText = (content: unknown) =>
    typeof content === "string" || (typeof content === "object" && content !== null);
  if (named.includes("$")) return undefined;
  return Object.entries(value).find(([field, content]) => mayHoldText(content) && !named.includes(field))?.[0];
}
