// Whose a thread is, and under which label it is stored.

import type { Lethe } from "../../client.js";
import { ConflictError, ForbiddenError, InvalidRequestError } from "../../errors.js";
import type * as t from "../../types.js";
import { Templates } from "../templates.js";

const SLASH = "{slash}";
const ANY_MORE = "/**";

const escaped = (label: string) => label.replaceAll("/", SLASH);

/** Builds a thread's id for LetheSaver from labels that may have a "/", as in threadId(user, "trip"). */
export function threadId(...labels: string[]): string {
  if (labels.some((label) => label.includes(SLASH)))
    throw new InvalidRequestError(`a label of a thread's id cannot have "${SLASH}", which stands for a "/"`);
  return labels.map(escaped).join("/");
}

export interface Place {
  owner: string;
  label: string;
}

/** Ids that name their owners, as a template such as "{owner}/*" says. */
export class IdTemplate {
  readonly labels: string;
  readonly #templates: Templates;

  constructor(private readonly text: string) {
    this.labels = text.endsWith(ANY_MORE) ? text.slice(0, -ANY_MORE.length) : text;
    this.#templates = new Templates(this.labels);
  }

  /** In the label, "{owner}" stands for the name, so a re-key can change that. */
  place(id: string): Place {
    try {
      const { owner, namespace } = this.#templates.stored(id.split("/"));
      return { owner: owner.replaceAll(SLASH, "/"), label: namespace.join("/") };
    } catch (error) {
      throw new InvalidRequestError(
        `the thread id "${id}", split at each /, has no owner: ${(error as Error).message}`,
      );
    }
  }

  idOf({ owner, label }: Place): string {
    return this.#templates.shown({ owner: escaped(owner), namespace: label.split("/") }).join("/");
  }

  /** Labels beyond the template's may be the rest of the owner, whose erase would then miss the thread. */
  checkLength(id: string): void {
    if (this.labels !== this.text || id.split("/").length <= this.text.split("/").length) return;
    throw new InvalidRequestError(
      `the thread id "${id}" has more labels than "${this.text}", so a "/" may have cut its owner short; ` +
        `build it with threadId, or end the template with "${ANY_MORE}" if no owner has a "/"`,
    );
  }

  /** Store version 6 knew no escape, so it kept this id's thread with an owner whose name has that text. */
  async checkNoNamesake(client: Lethe, owner: string, namespace: t.Namespace): Promise<void> {
    const namesake = escaped(owner);
    if (namesake === owner) return;
    try {
      if ((await client.list({ owner: namesake, namespace, limit: 1 })).memories.length === 0) return;
    } catch (error) {
      if (error instanceof ForbiddenError) return; // this key cannot have saved it
      throw error;
    }
    throw new ConflictError(
      `this thread is stored with the owner "${namesake}", but in an id "${SLASH}" now stands for a "/"; ` +
        `rename that owner to "${owner}" by a re-key`,
    );
  }
}
