import { InvalidRequestError } from "../errors.js";

export const OWNER = "{owner}";

/** An owner, and a namespace in Lethe. */
export interface Scope {
  owner: string;
  namespace: string[];
}

/**
 * Maps LangGraph's namespaces to owners and Lethe's namespaces, as the gateway's store routes do.
 *
 * Under "memories/{owner}", ["memories", "ana", "facts"] is ana's ["memories", "{owner}", "facts"]. So one policy or
 * migration covers every user, and an owner can be renamed. "*" is any one label, and the first template that fits wins.
 */
export class Templates {
  readonly #templates: string[][];

  constructor(templates: string | readonly string[] = []) {
    this.#templates = [templates].flat().map((text) => text.split("/"));
    const isValid = (labels: string[]) =>
      labels.filter((label) => label === OWNER).length === 1 && !labels.includes("");
    if (this.#templates.length === 0 || !this.#templates.every(isValid)) {
      throw new TypeError('owner must be templates that have the label {owner} once, such as "memories/{owner}"');
    }
  }

  stored(namespace: string[]): Scope {
    const template = this.#templates.find((each) => fits(each, namespace));
    if (!template) throw this.noOwner(namespace);
    const place = template.indexOf(OWNER);
    return { owner: namespace[place]!, namespace: namespace.with(place, OWNER) };
  }

  /** Undoes stored, also for a namespace that maxDepth has cut short. */
  shown({ owner, namespace }: Scope): string[] {
    const template = this.#templates.find(
      (each) => namespace[each.indexOf(OWNER)] === OWNER && mayFit(each, namespace),
    );
    return template ? namespace.with(template.indexOf(OWNER), owner) : namespace;
  }

  /** Gives where all that begins with prefix lies, if that is with one owner. */
  scope(prefix: string[], wildcards: boolean): Scope | undefined {
    const [place = Infinity, ...others] = this.#places(prefix, wildcards);
    const owner = prefix[place];
    if (others.length > 0 || owner === undefined || (wildcards && owner === "*")) return undefined;
    return { owner, namespace: prefix.with(place, OWNER) };
  }

  /** Gives where one owner may have something that begins with prefix. */
  scopesOf(owner: string, prefix: string[], wildcards: boolean): Scope[] {
    const places = new Set(this.#places(prefix, wildcards).map((place) => Math.min(place, prefix.length)));
    return [...places]
      .filter((place) => place === prefix.length || prefix[place] === owner || (wildcards && prefix[place] === "*"))
      .map((place) => ({ owner, namespace: prefix.map((label, i) => (i === place ? OWNER : label)) }));
  }

  noOwner(namespace: string[]): Error {
    const texts = this.#templates.map((labels) => labels.join("/")).join(" or ");
    return new InvalidRequestError(
      `the namespace ${JSON.stringify(namespace)} names no single owner; it must begin as ${texts} does`,
    );
  }

  /** Gives the places that the owner can have in a namespace that begins with prefix. */
  #places(prefix: string[], wildcards: boolean): number[] {
    const places = new Set<number>();
    for (const template of this.#templates) {
      if (mayFit(template, prefix, wildcards)) places.add(template.indexOf(OWNER));
      if (fits(template, prefix)) break; // it leaves none to the others
    }
    return [...places];
  }
}

function fits(template: string[], labels: string[]): boolean {
  return labels.length >= template.length && mayFit(template, labels);
}

function mayFit(template: string[], labels: string[], wildcards = false): boolean {
  return template.every(
    (want, i) => i >= labels.length || [OWNER, "*", labels[i]].includes(want) || (wildcards && labels[i] === "*"),
  );
}
