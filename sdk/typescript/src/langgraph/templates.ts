import { InvalidRequestError } from "../errors.js";

export const OWNER = "{owner}";
const ANY = "{any}";
const JOINT = ":"; // between the parts of an owner

/** An owner, and a namespace in Lethe. */
export interface Scope {
  owner: string;
  namespace: string[];
}

class Template {
  /** Of the owner's label, or of its parts. */
  readonly places: number[];
  readonly #wanted: (string | undefined)[];

  constructor(readonly text: string) {
    const labels = text.split("/");
    this.places = labels.flatMap((label, i) => (label !== ANY && /^\{\w+\}$/.test(label) ? [i] : []));
    if (labels.includes("") || this.places.length === 0 || labels.includes(OWNER) !== (this.places.length === 1)) {
      throw new TypeError(
        `the template "${text}" must have the label {owner} once, as in "memories/{owner}", ` +
          'or else its parts, as in "memories/{tenant}/{user}"',
      );
    }
    if (labels.slice(0, this.places.at(-1)).includes("*")) {
      throw new TypeError(
        `the template "${text}" gives one owner to namespaces that differ at the *, so an erase takes them all. ` +
          `Write ${ANY} for the * if that is meant, which also finds what is stored. ` +
          'To keep them apart, name the parts of the owner, as in "memories/{tenant}/{user}"',
      );
    }
    this.#wanted = labels.map((label, i) =>
      this.places.includes(i) || [ANY, "*"].includes(label) ? undefined : label,
    );
  }

  fits(labels: string[]): boolean {
    return labels.length >= this.#wanted.length && this.mayFit(labels);
  }

  mayFit(labels: string[], wildcards = false): boolean {
    return this.#wanted.every((want, i) => want === undefined || want === labels[i] || isOpen(labels, i, wildcards));
  }

  ownerOf(labels: string[]): string {
    const parts = this.places.map((place) => labels[place]!);
    if (parts.slice(0, -1).some((part) => part.includes(JOINT))) {
      throw new InvalidRequestError(
        `in ${JSON.stringify(labels)}, only the last part of the owner may have a "${JOINT}", which joins the parts`,
      );
    }
    return parts.join(JOINT);
  }

  /** Tells whether a namespace that begins with prefix can be the owner's. */
  admits(owner: string, prefix: string[], wildcards: boolean): boolean {
    const pieces = owner.split(JOINT);
    const last = this.places.length - 1;
    const parts = [...pieces.slice(0, last), pieces.slice(last).join(JOINT)];
    return (
      pieces.length > last && this.places.every((at, i) => isOpen(prefix, at, wildcards) || prefix[at] === parts[i])
    );
  }

  stored(labels: string[]): string[] {
    return labels.map((label, i) => (i === this.wholeAt ? OWNER : label));
  }

  /** The place of the owner's label, unless the owner has parts. */
  get wholeAt(): number {
    return this.places.length === 1 ? this.places[0]! : Infinity;
  }
}

/**
 * Maps LangGraph's namespaces to owners and Lethe's namespaces, as the gateway's store routes do.
 *
 * Under "memories/{owner}", ["memories", "ana", "facts"] is ana's ["memories", "{owner}", "facts"]. So one policy or
 * migration covers every user, and an owner can be renamed. Under "memories/{tenant}/{user}", ["memories", "acme", "42"]
 * belongs to "acme:42" and is stored as it is, since an erase or a policy that spelled it out would miss placeholders.
 * "{any}" is any one label, and the first template that fits wins.
 */
export class Templates {
  readonly #templates: Template[];

  constructor(templates: string | readonly string[] = []) {
    this.#templates = [templates].flat().map((text) => new Template(text));
    if (this.#templates.length === 0) {
      throw new TypeError('owner must be one or more templates, such as "memories/{owner}"');
    }
  }

  stored(namespace: string[]): Scope {
    const template = this.#templates.find((each) => each.fits(namespace));
    if (!template) throw this.noOwner(namespace);
    return { owner: template.ownerOf(namespace), namespace: template.stored(namespace) };
  }

  /** Undoes stored, also for a namespace that maxDepth has cut short. */
  shown({ owner, namespace }: Scope): string[] {
    const template = this.#templates.find((each) => namespace[each.wholeAt] === OWNER && each.mayFit(namespace));
    return template ? namespace.with(template.wholeAt, owner) : namespace;
  }

  /** Gives where all that begins with prefix lies, if that is with one owner. */
  scope(prefix: string[], wildcards: boolean): Scope | undefined {
    const [first, ...others] = this.#candidates(prefix, wildcards);
    if (!first || first.places.some((place) => isOpen(prefix, place, wildcards))) return undefined;
    if (others.some((other) => String(other.places) !== String(first.places))) return undefined;
    return { owner: first.ownerOf(prefix), namespace: first.stored(prefix) };
  }

  /** Gives where one owner may have something that begins with prefix. */
  scopesOf(owner: string, prefix: string[], wildcards: boolean): Scope[] {
    const namespaces = this.#candidates(prefix, wildcards)
      .filter((template) => template.admits(owner, prefix, wildcards))
      .map((template) => template.stored(prefix));
    return [...new Map(namespaces.map((namespace) => [JSON.stringify(namespace), { owner, namespace }])).values()];
  }

  noOwner(namespace: string[]): Error {
    const texts = this.#templates.map(({ text }) => text).join(" or ");
    return new InvalidRequestError(
      `the namespace ${JSON.stringify(namespace)} names no single owner; it must begin as ${texts} does`,
    );
  }

  /** Gives the templates that a namespace which begins with prefix can go by. */
  #candidates(prefix: string[], wildcards: boolean): Template[] {
    const last = this.#templates.findIndex((each) => each.fits(prefix)); // it leaves none to the others
    return this.#templates.filter((each, i) => (last < 0 || i <= last) && each.mayFit(prefix, wildcards));
  }
}

function isOpen(prefix: string[], place: number, wildcards: boolean): boolean {
  return place >= prefix.length || (wildcards && prefix[place] === "*");
}
